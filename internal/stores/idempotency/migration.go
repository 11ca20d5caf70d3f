package idempotency

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/logpos"
)

// Version 1 had two keys for each record.
const (
	version1KeyByID     = 'i' // ID: log offset
	version1KeyByOffset = 'o' // log offset, ID: Record

	migrationBatchRecordCount = 50_000
)

// Migrate moves the records of format version 1 into chunks. It must precede every
// other use of the records, and can be repeated after a crash.
func (t *Table) Migrate() error {
	for {
		var records []LoggedRecord
		if err := t.scan(version1KeyByOffset, 0, math.MaxUint64, func(logOffset uint64, value []byte) (bool, error) {
			record, _, err := DecodeRecord(value)
			records = append(records, LoggedRecord{LogOffset: logpos.Offset(logOffset), Record: record})
			return len(records) < migrationBatchRecordCount, err
		}); err != nil || len(records) == 0 {
			return err
		}
		if err := t.migrateRecords(records); err != nil {
			return err
		}
	}
}

// migrateRecords atomically replaces the first records of version 1.
func (t *Table) migrateRecords(records []LoggedRecord) error {
	batch := t.database.NewBatch()
	defer batch.Close()
	if err := t.setChunks(batch, records); err != nil {
		return err
	}
	last := &records[len(records)-1]
	end := append(append(t.appendNumberKey(nil, version1KeyByOffset, uint64(last.LogOffset)), last.ID[:]...), 0)
	// The range starts with the keys by ID, which the chunks do not need.
	_ = batch.DeleteRange(t.appendKey(nil, version1KeyByID), end, nil)
	return t.database.Commit(batch, pebble.Sync)
}
