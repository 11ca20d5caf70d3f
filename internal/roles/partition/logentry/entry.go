// Package logentry encodes and decodes the entries of a partition log.
package logentry

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Version is the first byte of every entry; docs/internals/format/partition-log.md has the layout.
const Version = 2

// Kind is the second byte of every entry.
type Kind byte

const (
	// KindBatch holds records, their idempotency record and their drop counts.
	KindBatch Kind = iota + 1
	// KindDrops holds the drop counts of a duplicate batch.
	KindDrops
	// KindCut ends a segment range and a log file.
	KindCut
	// KindErasure is a cut that carries tombstones.
	KindErasure
	// KindUpdate changes the durable offset, the map version or the open slots.
	KindUpdate
	// KindImport holds idempotency records of slots that move to this partition.
	KindImport
	// KindStoredBatch is a batch without its rows, which storage holds already. It decodes as KindBatch.
	KindStoredBatch
)

var errMalformedEntry = errors.New("malformed log entry")

// Update is the content of KindCut and KindUpdate entries. Each number raises
// the field of state.State with the same name.
type Update struct {
	Durable           logpos.Offset      `json:"durable,omitempty"`
	MapVersion        uint64             `json:"map_version,omitempty"`
	RecoveryCount     uint64             `json:"recovery_count,omitempty"`
	Seal              *cluster.SlotRange `json:"seal,omitempty"`
	Open              *cluster.SlotRange `json:"open,omitempty"`
	Replicated        logpos.Offset      `json:"replicated,omitempty"`
	ImportedTailCount int                `json:"imported_tail_count,omitempty"`
	// TermTag is the partitionrpc.Term.Tag of the term of the entry.
	TermTag uint64 `json:"term_tag,omitempty"`
	// These need cluster.DiversionGate.
	Fence         *Fence `json:"fence,omitempty"`
	ReboundCount  uint64 `json:"rebound_count,omitempty"`
	ConfirmedTerm uint64 `json:"confirmed_term,omitempty"`
}

// Fence excludes the batches that Owner has diverted before its log recovery with the number RecoveryCount.
type Fence struct {
	Owner         cluster.PartitionID `json:"owner"`
	RecoveryCount uint64              `json:"recovery_count"`
}

// Entry is a decoded log entry. Its slices alias the encoded entry.
type Entry struct {
	Kind Kind

	// Record is the idempotency record of a batch, without its position.
	Record idempotency.Record
	// IsDeduplicated is false for a batch that is never deduplicated.
	IsDeduplicated bool
	Drops          []DropCount
	// IsStored marks a KindStoredBatch.
	IsStored bool
	RowCount uint64
	// DroppedLinks is the encoded link rows of the dropped records of a batch, or empty.
	DroppedLinks []byte
	// Payload is the argument of DecodePayload for a batch, or the tombstone.Delta of an erasure.
	Payload []byte

	Erased   watermark.Stamp
	Update   Update
	Imported []idempotency.Record
}

// HasContent reports whether e adds a row or a link row to a segment.
func (e *Entry) HasContent() bool { return e.RowCount > 0 || len(e.DroppedLinks) > 0 }

// IsBoundary reports whether the entry data ends a segment range and a log file.
func IsBoundary(data []byte) bool {
	return len(data) >= 2 && (Kind(data[1]) == KindCut || Kind(data[1]) == KindErasure)
}

// AppendBatchHeader appends a batch entry up to its encoded rows.
func AppendBatchHeader(dst []byte, idempotencyRecord *idempotency.Record, isDeduplicated bool, drops []DropCount, droppedLinks []byte, rowCount int) []byte {
	dst = append(dst, Version, byte(KindBatch), codec.EncodeBool(isDeduplicated))
	dst = AppendDrops(idempotency.AppendRecord(dst, idempotencyRecord), drops)
	return binary.AppendUvarint(codec.AppendSized(dst, droppedLinks), uint64(rowCount))
}

// EncodeStoredBatch returns batch as a KindStoredBatch.
func EncodeStoredBatch(batch *Entry) []byte {
	data := AppendBatchHeader(nil, &batch.Record, batch.IsDeduplicated, batch.Drops, nil, 0)
	data[1] = byte(KindStoredBatch)
	return data
}

// EncodeMarkers returns the entry of a duplicate batch whose drops leave pendingMarkers: a batch without rows or an ID.
func EncodeMarkers(drops []DropCount, pendingMarkers string, arrivalSeconds uint64) []byte {
	return AppendBatchHeader(nil, &idempotency.Record{ArrivalSeconds: arrivalSeconds}, false, drops, []byte(pendingMarkers), 0)
}

// EncodeDrops returns a KindDrops entry.
func EncodeDrops(drops []DropCount) []byte {
	return AppendDrops([]byte{Version, byte(KindDrops)}, drops)
}

// EncodeUpdate returns a KindCut or KindUpdate entry.
func EncodeUpdate(kind Kind, content Update) []byte {
	encoded, _ := json.Marshal(content) // An update holds only numbers.
	return append([]byte{Version, byte(kind)}, encoded...)
}

// EncodeErasure returns the KindErasure entry that raises the log to erased.
func EncodeErasure(erased watermark.Stamp, delta *tombstone.Delta) ([]byte, error) {
	data := []byte{Version, byte(KindErasure)}
	return delta.AppendBinary(binary.AppendUvarint(binary.AppendUvarint(data, uint64(erased.Sequence)), uint64(erased.Rules)))
}

// EncodeImport returns a KindImport entry.
func EncodeImport(records []idempotency.LoggedRecord) []byte {
	data := []byte{Version, byte(KindImport)}
	for index := range records {
		data = idempotency.AppendRecord(data, &records[index].Record)
	}
	return data
}

func readRecord(d *codec.Decoder) idempotency.Record {
	idempotencyRecord, rest, err := idempotency.DecodeRecord(d.Data)
	if d.Data = rest; err != nil {
		d.Fail()
	}
	return idempotencyRecord
}

// Decode returns the entry data without decoding its rows.
func Decode(data []byte) (Entry, error) {
	if len(data) < 2 {
		return Entry{}, errMalformedEntry
	}
	if data[0] == 0 || data[0] > Version {
		return Entry{}, fmt.Errorf("log entry has version %d, expected 1 to %d", data[0], Version)
	}
	decoded := Entry{Kind: Kind(data[1])}
	decoder := codec.Decoder{Data: data[2:]}
	switch decoded.Kind {
	case KindBatch, KindStoredBatch:
		decoded.IsStored, decoded.Kind = decoded.Kind == KindStoredBatch, KindBatch
		decoded.IsDeduplicated = decoder.ReadUvarint() != 0
		decoded.Record = readRecord(&decoder)
		decoded.Drops = ReadDrops(&decoder, data[0])
		if data[0] > 1 {
			decoded.DroppedLinks = decoder.ReadSized()
		}
		decoded.RowCount = decoder.ReadUvarint()
		decoded.Payload = decoder.Data
	case KindDrops:
		decoded.Drops = ReadDrops(&decoder, data[0])
	case KindErasure:
		decoded.Erased = watermark.Stamp{Sequence: logpos.Sequence(decoder.ReadUvarint()), Rules: logpos.Sequence(decoder.ReadUvarint())}
		decoded.Payload = decoder.Data
	case KindCut, KindUpdate:
		var update Update // A pointer into decoded would move every entry to the heap.
		if err := json.Unmarshal(decoder.Data, &update); err != nil {
			return Entry{}, err
		}
		decoded.Update = update
	case KindImport:
		for len(decoder.Data) > 0 {
			decoded.Imported = append(decoded.Imported, readRecord(&decoder))
		}
	default:
		return Entry{}, fmt.Errorf("log entry has the unknown kind %d", decoded.Kind)
	}
	if decoder.Failed {
		return Entry{}, errMalformedEntry
	}
	return decoded, nil
}

// DecodeRows replaces the rows of batch with the rows and link rows of a log entry, for
// an offline audit. An entry that is no batch has none.
func DecodeRows(batch *record.Batch, entryData []byte) error {
	batch.Reset()
	decoded, err := Decode(entryData)
	if err == nil && decoded.RowCount > 0 {
		err = DecodePayload(batch, decoded.Payload)
	}
	if err == nil && len(decoded.DroppedLinks) > 0 {
		var links record.Batch
		err = record.DecodeBatch(&links, decoded.DroppedLinks)
		batch.Rows = append(batch.Rows, links.Rows...)
	}
	return err
}
