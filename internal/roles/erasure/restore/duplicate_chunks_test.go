package restore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/ledgertest"
)

func TestErasureThatAnEarlierReleaseRenumberedIsListedOnce(t *testing.T) {
	fileErasure := func(r *ledger.Replica, tx *control.Tx, reference string) error {
		_, err := r.ApplyFile(tx, &ledger.FileRequest{Filings: []ledger.Filing{{Reference: reference, Digests: bytes.Repeat([]byte(reference), ledger.DigestBytes)}}})
		// The clock of every new control group is the same.
		var filed ledger.Chunk
		_, readError := ledger.ReadValue(tx, ledger.MakeKey(ledger.EntryPrefix, 1), &filed)
		filed.RequestedAt += int64(reference[0])
		return errors.Join(err, readError, ledger.WriteValue(tx, ledger.MakeKey(ledger.EntryPrefix, 1), filed))
	}
	exportPairs := func(tx *control.Tx, pairs *[]control.Pair) error {
		return ScanBackup(tx, func(pair control.Pair) error {
			*pairs = append(*pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		})
	}
	addBackup := func(r *ledger.Replica, tx *control.Tx, pairs []control.Pair, tracksRenumbering bool) error {
		mergeError := errors.Join(NewRestorer(r).BeginRestore(tx, "", tracksRenumbering), NewRestorer(r).MergeBackup(tx, pairs))
		_, err := NewRestorer(r).FinishRestore(tx, false)
		return errors.Join(mergeError, err)
	}
	var original, renumbered []control.Pair
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		return errors.Join(fileErasure(r, tx, "A"), exportPairs(tx, &original))
	})
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		return errors.Join(fileErasure(r, tx, "B"), addBackup(r, tx, original, false), exportPairs(tx, &renumbered))
	})
	for _, backups := range [][2][]control.Pair{{original, renumbered}, {renumbered, original}} {
		var references []string
		ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
			mergeError := errors.Join(addBackup(r, tx, backups[0], true), addBackup(r, tx, backups[1], true))
			erasures, _, err := ledger.SelectPage(tx, &ledger.ListRequest{Through: 1 << 62, Limit: 10})
			for _, erasure := range erasures {
				references = append(references, erasure.Reference)
			}
			return errors.Join(mergeError, err)
		})
		if slices.Sort(references); !slices.Equal(references, []string{"A", "B"}) {
			t.Errorf("the listed references are %q, expected A and B", references)
		}
	}
}
