package raftlog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// An idempotency record outlives the retention of its data by expiryMargin,
	// which covers the arrival times within a merged segment and clock skew.
	expiryMargin   = 48 * time.Hour
	expiryInterval = time.Hour
)

// ErrTableIncomplete is the error of a replica whose table has lost records.
var ErrTableIncomplete = status.Errorf(status.Unavailable, "the idempotency records of the log replica are being repaired")

// Table is the idempotency records and drop counts of a Log: those on disk, and the unwritten ones of its state.
type Table struct {
	log    *Log
	Stored *idempotency.Table
}

// NewTable returns the Table of log.
func NewTable(log *Log, stored *idempotency.Table) *Table { return &Table{log: log, Stored: stored} }

// Write makes every applied idempotency record and drop durable in the
// table, and returns the offset through which it holds them. If the table is
// incomplete, it discards those that storage has and returns ErrTableIncomplete.
func (t *Table) Write() (through logpos.Offset, err error) {
	t.log.Mutex.Lock()
	// Apply only appends to these slices, and releaseUnwritten only shortens them.
	records, drops, through := t.log.Unwritten.Records, t.log.Unwritten.Drops, t.log.State.Offset
	if !t.log.Unwritten.IsTableComplete() {
		defer t.log.Mutex.Unlock()
		t.log.ReleaseUnwritten(min(through, t.log.State.Durable))
		return 0, ErrTableIncomplete
	}
	t.log.Mutex.Unlock()
	if err := t.Stored.Write(records, drops); err != nil {
		return 0, err
	}
	t.log.Mutex.Lock()
	t.log.Unwritten.CopiedThrough = max(t.log.Unwritten.CopiedThrough, through)
	t.log.ReleaseUnwritten(through)
	t.log.Mutex.Unlock()
	return through, nil
}

// FindLogOffset returns the offset of the entry with the newest record of id.
func (t *Table) FindLogOffset(ctx context.Context, id protocol.Digest) (logpos.Offset, error) {
	// Reading memory first misses nothing that moves to the table meanwhile.
	t.log.Mutex.Lock()
	unwritten, isComplete := t.log.Unwritten.Records, t.log.Unwritten.IsTableComplete()
	t.log.Mutex.Unlock()
	if !isComplete {
		return 0, ErrTableIncomplete
	}
	logged, _, err := t.Stored.FindLogged(ctx, id)
	for _, newer := range unwritten {
		if newer.ID == id {
			logged = newer
		}
	}
	return logged.LogOffset, err
}

// ReadDropTotals returns the arriving records of each service that the erasure with sequence has dropped.
func (t *Table) ReadDropTotals(sequence logpos.Sequence) ([]idempotency.Drop, error) {
	// Reading memory first misses nothing that moves to the table meanwhile.
	var increments []idempotency.Drop
	t.log.Mutex.Lock()
	if !t.log.Unwritten.IsTableComplete() {
		t.log.Mutex.Unlock()
		return nil, ErrTableIncomplete
	}
	for _, drop := range t.log.Unwritten.Drops {
		if drop.Sequence == sequence {
			increments = append(increments, drop)
		}
	}
	t.log.Mutex.Unlock()
	totals, err := t.Stored.ReadDropTotals(sequence)
	for _, increment := range increments {
		totals[increment.Service] = totals[increment.Service].Add(increment)
	}
	return slices.Collect(maps.Values(totals)), err
}

// DeleteRecordsWithoutRows is for the seed of a recovery, whose spill ends at spillThrough.
// It must precede every write of the table. The log supplies its own records again.
func (t *Table) DeleteRecordsWithoutRows(spillThrough logpos.Offset) error {
	t.log.Mutex.Lock()
	after := max(t.log.Checkpoint.Offset, spillThrough)
	t.log.Mutex.Unlock()
	for _, tail := range t.log.StorageSuffixes {
		after = max(after, tail.Through)
	}
	if through := t.log.GetOffset(0); after < through {
		if err := t.Stored.DeleteRecords(after, through); !t.log.Database.IsDamaged() {
			return err
		}
	}
	return nil
}

// RunExpiry deletes the idempotency records whose data has left retention.
func (t *Table) RunExpiry() {
	for platform.Sleep(t.log.Context, platform.AddJitter(expiryInterval)) == nil {
		cutoff := t.log.Clock.GetExpiryTime().Add(-t.log.Retention.Get() - expiryMargin).Unix()
		if err := t.Stored.Expire(uint64(max(cutoff, 0))); err != nil {
			t.log.Logger.Error("expiry of idempotency records failed", "error", err)
		}
	}
}
