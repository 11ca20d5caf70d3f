package idempotency

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/logpos"
)

// AllErasures is the Drop.Sequence of the sum over all erasures.
const AllErasures = math.MaxUint64

// setIncrements keeps the drops of each entry, because a total does not show which part of it a diverged log must resend.
func (t *Table) setIncrements(batch *pebble.Batch, increments []Drop) {
	var key, value []byte
	for _, increment := range increments {
		if increment.Sequence != AllErasures {
			value = binary.BigEndian.AppendUint64(value[:0], uint64(increment.Sequence))
			key = binary.BigEndian.AppendUint64(append(t.appendNumberKey(key[:0], keyDropIncrement, uint64(increment.LogOffset)), value...), increment.Service)
			_ = batch.Set(key, appendDropTotal(value, increment), nil)
		}
	}
}

// ReadNextIncrements returns the increments of the first entry in (after, through] for which Write has got any, without AllErasures.
func (t *Table) ReadNextIncrements(after, through logpos.Offset) (increments []Drop, err error) {
	err = t.scan(keyDropIncrement, uint64(after), uint64(through), func(logOffset uint64, value []byte) (bool, error) {
		if len(increments) > 0 && logOffset != uint64(increments[0].LogOffset) {
			return false, nil
		}
		if len(value) < 8 {
			return false, ErrMalformed
		}
		increment, err := decodeDropTotal(logpos.Sequence(binary.BigEndian.Uint64(value)), value[8:])
		increments = append(increments, increment)
		return true, err
	})
	return increments, err
}

// expireIncrements deletes the increments that precede every record.
func (t *Table) expireIncrements() error {
	through, err := t.ReadThrough()
	if err == nil {
		err = t.ForEachRecord(0, through, func(oldest *LoggedRecord) bool {
			through = oldest.LogOffset - 1
			return false
		})
	}
	if err != nil {
		return err
	}
	if expired, err := t.ReadNextIncrements(0, through); len(expired) == 0 {
		return err
	}
	batch := t.database.NewBatch()
	defer batch.Close()
	_ = batch.DeleteRange(t.appendKey(nil, keyDropIncrement), t.appendNumberKey(nil, keyDropIncrement, uint64(through+1)), nil)
	return t.database.CommitIfSpace(batch)
}
