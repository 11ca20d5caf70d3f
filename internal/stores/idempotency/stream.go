package idempotency

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

// A stream is a sequence of items: itemRecord and a log offset or keyDropTotal and
// a sequence, the length of the value, and the value.
const (
	itemRecord        = 'o'
	itemHeaderBytes   = 1 + 8 + 4
	maxItemValueBytes = 64 << 10
	streamBufferBytes = 256 << 10
	// chunkItemCount bounds the items that a receiver handles at once.
	chunkItemCount = 10_000
)

// Selection selects what Table.Send writes.
type Selection struct {
	// After and Through bound the log offsets of the records: (After, Through].
	After   logpos.Offset `json:"after"`
	Through logpos.Offset `json:"through"`
	// Slots restricts the stream to the records of these slots. Without it, the
	// stream also holds the drop totals that changed after After.
	Slots *cluster.SlotRange `json:"slots,omitempty"`
	// Diverted, unless nil, restricts the stream to some records of diverted batches.
	Diverted *DivertedSelection `json:"diverted,omitempty"`
}

// DivertedSelection is the batches that were diverted from OriginalSlots. It may omit those that arrived before ArrivalSeconds.
type DivertedSelection struct {
	OriginalSlots  []cluster.SlotRange `json:"original_slots"`
	ArrivalSeconds uint64              `json:"arrival_seconds"`
}

func (s *Selection) containsRecord(record *Record) bool {
	if s.Diverted != nil {
		return record.Diversion.Kind == Diverted &&
			slices.ContainsFunc(s.Diverted.OriginalSlots, func(slots cluster.SlotRange) bool { return slots.Contains(record.Diversion.OtherSlot) })
	}
	return s.Slots == nil || s.Slots.Contains(GetSlot(record.ID))
}

// Send writes selection to destination, the records in log order.
func (t *Table) Send(destination io.Writer, selection Selection) error {
	if selection.Diverted != nil {
		after, err := t.findOffsetBefore(selection.Diverted.ArrivalSeconds, selection.Through)
		if err != nil {
			return err
		}
		selection.After = max(selection.After, after)
	}
	writer := bufio.NewWriterSize(destination, streamBufferBytes)
	var item []byte
	writeItem := func(kind byte, number uint64, value []byte) (bool, error) {
		item = binary.BigEndian.AppendUint64(append(item[:0], kind), number)
		item = append(binary.BigEndian.AppendUint32(item, uint32(len(value))), value...)
		_, err := writer.Write(item)
		return true, err
	}
	var value []byte
	err := t.scanRecords(selection.After, selection.Through, func(record *LoggedRecord) (bool, error) {
		if !selection.containsRecord(&record.Record) {
			return true, nil
		}
		value = AppendRecord(value[:0], &record.Record)
		return writeItem(itemRecord, uint64(record.LogOffset), value)
	})
	if err == nil && selection.Slots == nil && selection.Diverted == nil {
		err = t.scan(keyDropTotal, 0, math.MaxUint64, func(sequence uint64, value []byte) (bool, error) {
			if total, err := decodeDropTotal(logpos.Sequence(sequence), value); err != nil || total.LogOffset <= selection.After {
				return true, err
			}
			return writeItem(keyDropTotal, sequence, value)
		})
	}
	// The receiver can use the records before a damaged block.
	return errors.Join(err, writer.Flush())
}

// ReadStream passes the output of Table.Send to consume in chunks, also the items
// before a read error. consume must not keep the slices.
func ReadStream(source io.Reader, consume func(records []LoggedRecord, totals []Drop) error) error {
	reader := bufio.NewReaderSize(source, streamBufferBytes)
	var (
		records []LoggedRecord
		totals  []Drop
		header  [itemHeaderBytes]byte
	)
	abort := func(err error) error {
		if len(records) > 0 {
			err = errors.Join(err, consume(records, nil))
		}
		return fmt.Errorf("read idempotency stream: %w", err)
	}
	buffer := make([]byte, maxItemValueBytes)
	for {
		if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.EOF) {
			return consume(records, totals)
		} else if err != nil {
			return abort(err)
		}
		number, valueBytes := binary.BigEndian.Uint64(header[1:]), binary.BigEndian.Uint32(header[9:])
		if valueBytes > maxItemValueBytes {
			return ErrMalformed
		}
		value := buffer[:valueBytes]
		if _, err := io.ReadFull(reader, value); err != nil {
			return abort(err)
		}
		switch header[0] {
		case itemRecord:
			record, _, err := DecodeRecord(value)
			if err != nil {
				return err
			}
			records = append(records, LoggedRecord{LogOffset: logpos.Offset(number), Record: record})
		case keyDropTotal:
			total, err := decodeDropTotal(logpos.Sequence(number), value)
			if err != nil {
				return err
			}
			totals = append(totals, total)
		default:
			return ErrMalformed
		}
		if len(records)+len(totals) == chunkItemCount {
			if err := consume(records, totals); err != nil {
				return err
			}
			records, totals = records[:0], totals[:0]
		}
	}
}

// Merge durably stores records and totals that another replica of the same
// partition has sent. The newer of two totals wins. Call RaiseThrough after the last chunk.
func (t *Table) Merge(records []LoggedRecord, totals []Drop) error {
	batch := t.database.NewBatch()
	defer batch.Close()
	return t.write(batch, records, totals, 0, func(stored, received Drop) Drop {
		if received.LogOffset > stored.LogOffset {
			return received
		}
		return stored
	})
}
