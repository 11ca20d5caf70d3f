package idempotency

import (
	"math"

	"github.com/torvik/tombline/internal/base/logpos"
)

// ForEachRecord visits the records with log offsets in (after, through], in log order, until visit returns false.
func (t *Table) ForEachRecord(after, through logpos.Offset, visit func(*LoggedRecord) bool) error {
	return t.scanRecords(after, through, func(record *LoggedRecord) (bool, error) { return visit(record), nil })
}

// ListChangedDropKeys returns the key of each drop total that changed after the log offset after. It reads all totals.
func (t *Table) ListChangedDropKeys(after logpos.Offset) (keys []DropKey, err error) {
	err = t.scan(keyDropTotal, 0, math.MaxUint64, func(sequence uint64, value []byte) (bool, error) {
		total, err := decodeDropTotal(logpos.Sequence(sequence), value)
		if total.LogOffset > after {
			keys = append(keys, total.GetKey())
		}
		return true, err
	})
	return keys, err
}
