package partition

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// entryVersion is the first byte of every entry; docs/format/partition-log.md has the layout.
const entryVersion = 2

type entryKind byte

const (
	// kindBatch holds records, their idempotency record and their drop counts.
	kindBatch entryKind = iota + 1
	// kindDrops holds the drop counts of a duplicate batch.
	kindDrops
	// kindCut ends a segment range and a log file.
	kindCut
	// kindErasure is a cut that carries tombstones.
	kindErasure
	// kindUpdate changes the durable offset, the map version or the open slots.
	kindUpdate
	// kindImport holds idempotency records of slots that move to this partition.
	kindImport
	// kindStoredBatch is a batch without its rows, which storage holds already. It decodes as kindBatch.
	kindStoredBatch
)

var errMalformedEntry = errors.New("malformed log entry")

// update is the content of kindCut and kindUpdate entries. Each number raises
// the field of state with the same name.
type update struct {
	Durable           uint64             `json:"durable,omitempty"`
	MapVersion        uint64             `json:"map_version,omitempty"`
	RecoveryCount     uint64             `json:"recovery_count,omitempty"`
	Seal              *cluster.SlotRange `json:"seal,omitempty"`
	Open              *cluster.SlotRange `json:"open,omitempty"`
	Replicated        uint64             `json:"replicated,omitempty"`
	ImportedTailCount int                `json:"imported_tail_count,omitempty"`
	// TermTag is the partitionrpc.Term.Tag of the term of the entry.
	TermTag uint64 `json:"term_tag,omitempty"`
}

// entry is a decoded log entry. Its slices alias the encoded entry.
type entry struct {
	kind entryKind

	// answer is the idempotency record of a batch, without its position.
	outcome idempotency.Record
	// isDeduplicated is false for a batch that is never deduplicated.
	isDeduplicated bool
	drops          []dropCount
	// isStored marks a kindStoredBatch.
	isStored bool
	rowCount uint64
	// droppedLinks is the encoded link rows of the dropped records of a batch, or empty.
	droppedLinks []byte
	// payload is the argument of decodePayload for a batch, or the tombstone.Delta of an erasure.
	payload []byte

	erased   watermark.Stamp
	update   update
	imported []idempotency.Record
}

// hasContent reports whether e adds a row or a link row to a segment.
func (e *entry) hasContent() bool { return e.rowCount > 0 || len(e.droppedLinks) > 0 }

func isBoundary(data []byte) bool {
	return len(data) >= 2 && (entryKind(data[1]) == kindCut || entryKind(data[1]) == kindErasure)
}

// appendBatchHeader appends a batch entry up to its encoded rows.
func appendBatchHeader(dst []byte, outcome *idempotency.Record, isDeduplicated bool, drops []dropCount, droppedLinks []byte, rowCount int) []byte {
	dst = append(dst, entryVersion, byte(kindBatch), codec.EncodeBool(isDeduplicated))
	dst = appendDrops(idempotency.AppendRecord(dst, outcome), drops)
	return binary.AppendUvarint(codec.AppendSized(dst, droppedLinks), uint64(rowCount))
}

// encodeStoredBatch returns batch as a kindStoredBatch.
func encodeStoredBatch(batch *entry) []byte {
	data := appendBatchHeader(nil, &batch.outcome, batch.isDeduplicated, batch.drops, nil, 0)
	data[1] = byte(kindStoredBatch)
	return data
}

func encodeDropsEntry(drops []dropCount) []byte {
	return appendDrops([]byte{entryVersion, byte(kindDrops)}, drops)
}

func encodeUpdateEntry(kind entryKind, content update) []byte {
	encoded, _ := json.Marshal(content) // An update holds only numbers.
	return append([]byte{entryVersion, byte(kind)}, encoded...)
}

func encodeErasureEntry(erased watermark.Stamp, delta *tombstone.Delta) ([]byte, error) {
	data := []byte{entryVersion, byte(kindErasure)}
	return delta.AppendBinary(binary.AppendUvarint(binary.AppendUvarint(data, erased.Sequence), erased.Rules))
}

func encodeImportEntry(records []idempotency.LoggedRecord) []byte {
	data := []byte{entryVersion, byte(kindImport)}
	for index := range records {
		data = idempotency.AppendRecord(data, &records[index].Record)
	}
	return data
}

func readRecord(d *codec.Decoder) idempotency.Record {
	outcome, rest, err := idempotency.DecodeRecord(d.Data)
	if d.Data = rest; err != nil {
		d.Fail()
	}
	return outcome
}

func decodeEntry(data []byte) (entry, error) {
	if len(data) < 2 {
		return entry{}, errMalformedEntry
	}
	if data[0] == 0 || data[0] > entryVersion {
		return entry{}, fmt.Errorf("log entry has version %d, expected 1 to %d", data[0], entryVersion)
	}
	decoded := entry{kind: entryKind(data[1])}
	decoder := codec.Decoder{Data: data[2:]}
	switch decoded.kind {
	case kindBatch, kindStoredBatch:
		decoded.isStored, decoded.kind = decoded.kind == kindStoredBatch, kindBatch
		decoded.isDeduplicated = decoder.ReadUvarint() != 0
		decoded.outcome = readRecord(&decoder)
		decoded.drops = readDrops(&decoder, data[0])
		if data[0] > 1 {
			decoded.droppedLinks = decoder.ReadSized()
		}
		decoded.rowCount = decoder.ReadUvarint()
		decoded.payload = decoder.Data
	case kindDrops:
		decoded.drops = readDrops(&decoder, data[0])
	case kindErasure:
		decoded.erased = watermark.Stamp{Sequence: decoder.ReadUvarint(), Rules: decoder.ReadUvarint()}
		decoded.payload = decoder.Data
	case kindCut, kindUpdate:
		if err := json.Unmarshal(decoder.Data, &decoded.update); err != nil {
			return entry{}, err
		}
	case kindImport:
		for len(decoder.Data) > 0 {
			decoded.imported = append(decoded.imported, readRecord(&decoder))
		}
	default:
		return entry{}, fmt.Errorf("log entry has the unknown kind %d", decoded.kind)
	}
	if decoder.Failed {
		return entry{}, errMalformedEntry
	}
	return decoded, nil
}

// DecodeEntryRows replaces the rows of batch with the rows and link rows of a log entry, for
// an offline audit. An entry that is no batch has none.
func DecodeEntryRows(batch *record.Batch, entryData []byte) error {
	batch.Reset()
	decoded, err := decodeEntry(entryData)
	if err == nil && decoded.rowCount > 0 {
		err = decodePayload(batch, decoded.payload)
	}
	if err == nil && len(decoded.droppedLinks) > 0 {
		var links record.Batch
		err = record.DecodeBatch(&links, decoded.droppedLinks)
		batch.Rows = append(batch.Rows, links.Rows...)
	}
	return err
}
