package restore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/ledgertest"
)

// writeHistory appends an empty delta through each of ends, and a tombstone for each 0. The negation of a negative one is CompactedThrough.
func writeHistory(r *ledger.Replica, tx *control.Tx, ends []int) (err error) {
	for _, end := range ends {
		err = errors.Join(err, ledgertest.UpdateLedger(r, tx, func(w *ledger.Writer) error {
			if end < 0 {
				w.State.Links.CompactedThrough = logpos.Sequence(-end)
				return nil
			} else if end > 0 {
				return w.SkipSequences(logpos.Sequence(end))
			}
			w.State.Head.Sequence++
			head := w.State.Head.Sequence
			return w.WriteDelta(tombstone.Delta{After: head - 1, Through: head, Tombstones: []tombstone.Tombstone{{Sequence: head}}})
		}))
	}
	return err
}

func TestCompactionOfEitherCopyIsNoFork(t *testing.T) {
	const gapEnd = 2 * ledger.MinSequenceGap
	compacted, uncompacted := []int{-5, 0, 5, 0}, []int{0, 2, 3, 5, 0}
	for name, test := range map[string]struct {
		ledger, backup []int
		isFork         bool
		tombstoneCount int
	}{
		"older backup":                  {compacted, uncompacted, false, 2},
		"backup that ends in the range": {compacted, []int{0, 2, 3}, false, 2},
		"compacted backup":              {uncompacted, compacted, false, 2},
		"ledger that ends in the range": {[]int{0, 2, 3}, compacted, false, 2},
		"erasure of the ledger there":   {[]int{0, 2, 0, 5, 6}, compacted, true, 3},
		"erasure of the backup there":   {compacted, []int{0, 2, 0}, true, 3},
		"gap of the ledger there":       {[]int{0, 2, gapEnd}, compacted, true, 2},
	} {
		var pairs []control.Pair
		ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
			return errors.Join(writeHistory(r, tx, test.backup), ScanBackup(tx, func(pair control.Pair) error {
				pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
				return nil
			}))
		})
		ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
			mergeError := errors.Join(writeHistory(r, tx, test.ledger), NewRestorer(r).BeginRestore(tx, "", true), NewRestorer(r).MergeBackup(tx, pairs))
			isCompacted, compactionError := IsHistoryCompacted(tx)
			if !isCompacted && !test.isFork {
				t.Errorf("%s: the ledger is not marked as compacted, so an export cannot replace the backup", name)
			}
			isFork, forkError := ledger.HasKeys(tx, movedDeltaPrefix)
			state, stateError := ledger.ReadState(tx)
			tombstoneCount := 0
			err := ledger.ScanTombstones(tx, 0, state.Head.Sequence, func(tombstone.Tombstone) error { tombstoneCount++; return nil })
			if isFork != test.isFork || tombstoneCount != test.tombstoneCount {
				t.Errorf("%s: fork = %t with %d tombstones, expected %t with %d", name, isFork, tombstoneCount, test.isFork, test.tombstoneCount)
			}
			return errors.Join(mergeError, compactionError, forkError, stateError, err)
		})
	}
}
