package idempotency

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
)

// DeleteRecords durably deletes the records with a log offset in (after, through], and lowers
// the result of ReadThrough to after. Drop totals stay. It must precede RunIndexer.
func (t *Table) DeleteRecords(after, through logpos.Offset) error {
	t.writeLock.AcquireUninterruptibly()
	defer t.writeLock.Release()
	batch := t.database.NewBatch()
	defer batch.Close()
	err := t.useChunks(after, through, func(chunks chunkIterator) (err error) {
		var records []LoggedRecord
		for isValid := chunks.First(); isValid; isValid = chunks.Next() {
			if records, err = chunks.appendRecords(records[:0]); err != nil {
				return err
			}
			kept := slices.DeleteFunc(records, func(record LoggedRecord) bool { return after < record.LogOffset && record.LogOffset <= through })
			if len(kept) == 0 {
				_ = batch.Delete(chunks.Key(), nil)
			} else if len(kept) < len(records) {
				_ = batch.Set(chunks.Key(), appendChunk(nil, chunks.getID(), kept), nil)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	storedThrough, err := t.ReadThrough()
	if err != nil {
		return err
	}
	if !batch.Empty() || after < storedThrough && storedThrough <= through {
		_ = batch.Set(t.appendKey(nil, keyThrough), binary.BigEndian.AppendUint64(nil, uint64(min(storedThrough, after))), nil)
		if err := t.database.CommitIfSpace(batch); err != nil {
			return err
		}
	}
	return t.deleteInvalidRuns()
}

// deleteInvalidRuns deletes the runs that cover more than ReadThrough. After the next
// write they would count as valid, although they lack the entries of its records.
func (t *Table) deleteInvalidRuns() error {
	m := &indexer{Table: NewTable(t.database, t.epoch)}
	defer m.closeRuns()
	return m.openRuns()
}
