package control

import (
	"cmp"
	"encoding/json"
	"fmt"
)

// GetJSON decodes the value of key into value, which it leaves unchanged if key is absent.
func GetJSON(reader Reader, key []byte, value any) (found bool, err error) {
	encoded, found, err := reader.Get(key)
	if err == nil && found {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil {
		return false, fmt.Errorf("read %q: %w", key, err)
	}
	return found, nil
}

// ScanJSON is Reader.Scan with decoded values. visit may keep its argument.
func ScanJSON[Value any](reader Reader, lower, upper []byte, reverse bool, visit func(*Value) bool) error {
	var decodeError error
	err := reader.Scan(lower, upper, reverse, func(key, encoded []byte) bool {
		value := new(Value)
		if err := json.Unmarshal(encoded, value); err != nil {
			decodeError = fmt.Errorf("read %q: %w", key, err)
		}
		return decodeError == nil && visit(value)
	})
	return cmp.Or(err, decodeError)
}

// SetJSON sets key to the encoding of value.
func (tx *Tx) SetJSON(key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %q: %w", key, err)
	}
	tx.Set(key, encoded)
	return nil
}
