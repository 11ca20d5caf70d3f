package idempotency

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

// BindingMarginSeconds is the time by which a binding outlives another record of the same arrival.
const BindingMarginSeconds = 2 * 60 * 60

// DiversionKind is the role of a record in the diversion of a batch.
type DiversionKind uint8

// The values of DiversionKind.
const (
	NotDiverted DiversionKind = iota
	// Binding is a record without a response. The batch of its ID has the ID ReplaceSlot(ID, OtherSlot).
	Binding
	// Diverted is the record of such a batch. Its binding has the ID ReplaceSlot(ID, OtherSlot).
	Diverted
)

// Diversion relates the two records of a diverted batch. It is zero below cluster version 3.
type Diversion struct {
	Kind      DiversionKind
	OtherSlot cluster.Slot
}

// ReplaceSlot returns id with slot.
func ReplaceSlot(id [16]byte, slot cluster.Slot) [16]byte {
	binary.BigEndian.PutUint16(id[:], uint16(slot))
	return id
}

// NewBinding returns the record, without a position, that binds id to slot.
func NewBinding(id [16]byte, slot cluster.Slot, arrivalSeconds uint64) Record {
	// A chunk omits a payload digest that equals the ID.
	return Record{ID: id, PayloadDigest: id, ArrivalSeconds: arrivalSeconds, Diversion: Diversion{Kind: Binding, OtherSlot: slot}}
}

// IsBinding reports whether r has the kind Binding.
func (r *Record) IsBinding() bool { return r.Diversion.Kind == Binding }

// GetOriginalID returns the ID that the sender of the batch of r has used.
func (r *Record) GetOriginalID() [16]byte {
	if r.Diversion.Kind == Diverted {
		return ReplaceSlot(r.ID, r.Diversion.OtherSlot)
	}
	return r.ID
}

// isExpired reports whether r is among the records that arrived before arrivalSeconds, less the margin of a binding.
func (r *Record) isExpired(arrivalSeconds uint64) bool {
	if r.IsBinding() {
		return r.ArrivalSeconds+BindingMarginSeconds < arrivalSeconds
	}
	return r.ArrivalSeconds < arrivalSeconds
}

// findOffsetBefore returns the log offset of a batch that arrived before arrivalSeconds, close to the last one, or 0.
// It ignores imported records, which can be of any age.
func (t *Table) findOffsetBefore(arrivalSeconds uint64, through logpos.Offset) (offset logpos.Offset, err error) {
	err = t.useChunks(0, through, func(chunks chunkIterator) (err error) {
		var records []LoggedRecord
		for isValid := chunks.Last(); isValid && offset == 0; isValid = chunks.Prev() {
			if chunks.getID().bucket != 0 {
				continue
			}
			if records, err = chunks.appendRecords(records[:0]); err != nil {
				return err
			}
			if len(records) > 0 && records[0].ArrivalSeconds < arrivalSeconds {
				offset = records[0].LogOffset
			}
		}
		return nil
	})
	return offset, err
}
