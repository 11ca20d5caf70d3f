package ledger

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/replication/control"
)

// KeyPrefix starts every key of the ledger in the control group.
const KeyPrefix = "e/"

// The keys of the ledger. docs/internals/format/ledger.md describes them.
const (
	StateKey                = "e/state"
	RulesKey                = "e/rules"
	AttestationPrefix       = "e/a/"
	BatchPrefix             = "e/b/"
	CompletionPrefix        = "e/c/"
	DownloadPrefix          = "e/d/"
	EntryPrefix             = "e/e/"
	IdempotencyPrefix       = "e/i/"
	recordedDownloadPrefix  = "e/p/"
	downloadedSubjectPrefix = "e/s/"
	ReferencePrefix         = "e/r/"
	DeltaPrefix             = "e/t/"
	DownloadRulesPrefix     = "e/v/"
)

// valueVersion is the first byte of every JSON value of the ledger. Version 1 only lacks some fields.
const valueVersion = 2

// MakeKey returns prefix followed by numbers in big-endian byte order.
func MakeKey(prefix string, numbers ...uint64) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// GetLastNumber returns the last of the numbers that MakeKey has put in key.
func GetLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// HashReference returns the number that follows ReferencePrefix.
func HashReference(reference string) uint64 { return xxh3.HashString(reference) }

// EncodeValue returns value as JSON after its version byte. key only appears in the error.
func EncodeValue(key []byte, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("encode ledger value %q: %w", key, err)
	}
	return append([]byte{valueVersion}, encoded...), nil
}

// WriteValue sets key to the result of EncodeValue.
func WriteValue(tx *control.Tx, key []byte, value any) error {
	encoded, err := EncodeValue(key, value)
	if err == nil {
		tx.Set(key, encoded)
	}
	return err
}

func hasKnownVersion(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] != 0 && encoded[0] <= valueVersion
}

// DecodeValue is the inverse of EncodeValue.
func DecodeValue(key, encoded []byte, value any) error {
	if !hasKnownVersion(encoded) {
		return fmt.Errorf("ledger value %q does not have a version from 1 to %d", key, valueVersion)
	}
	if err := json.Unmarshal(encoded[1:], value); err != nil {
		return fmt.Errorf("decode ledger value %q: %w", key, err)
	}
	return nil
}

// ReadValue leaves value unchanged if key does not exist.
func ReadValue(reader control.Reader, key []byte, value any) (found bool, err error) {
	encoded, found, err := reader.Get(key)
	if err != nil || !found {
		return false, err
	}
	return true, DecodeValue(key, encoded, value)
}

// ScanValues visits the values from key lower to the end of prefix until visit returns false.
func ScanValues[Value any](reader control.Reader, prefix, lower []byte, visit func(*Value) bool) error {
	var decodeError error
	err := reader.Scan(lower, control.PrefixEnd(prefix), false, func(key, encoded []byte) bool {
		value := new(Value)
		decodeError = DecodeValue(key, encoded, value)
		return decodeError == nil && visit(value)
	})
	return cmp.Or(err, decodeError)
}

// WriteIfAbsent is WriteValue, unless key exists.
func WriteIfAbsent(tx *control.Tx, key []byte, value any) (isNew bool, err error) {
	if _, found, err := tx.Get(key); err != nil || found {
		return false, err
	}
	return true, WriteValue(tx, key, value)
}

// ConvertTime returns a time of the ledger in UTC.
func ConvertTime(unixNanoseconds int64) time.Time { return time.Unix(0, unixNanoseconds).UTC() }

// HasKeys reports whether a key starts with prefix.
func HasKeys(reader control.Reader, prefix string) (exists bool, err error) {
	err = reader.Scan([]byte(prefix), control.PrefixEnd([]byte(prefix)), false, func(_, _ []byte) bool {
		exists = true
		return false
	})
	return exists, err
}
