package idempotency

import "slices"

// DeleteRecords durably deletes the records with a log offset in (after, through]. Drop totals stay.
func (t *Table) DeleteRecords(after, through uint64) error {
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
	if err != nil || batch.Empty() {
		return err
	}
	return t.database.CommitIfSpace(batch)
}
