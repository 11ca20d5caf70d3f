package restore

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/ledgertest"
)

func TestRestoredErasureWaitsForTheLinksOfTheBackup(t *testing.T) {
	var pairs []control.Pair
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		links, entryCount, err := ledger.EncodeLinks([]tombstone.Link{{Erasure: 1}})
		appendLinks := func(w *ledger.Writer) error {
			return w.AppendLinks(&ledger.AppendLinksRequest{Links: links, EntryCount: entryCount})
		}
		return errors.Join(err, ledgertest.FileOneErasure(r, tx), ledgertest.UpdateLedger(r, tx, appendLinks), ScanBackup(tx, func(pair control.Pair) error {
			pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		}))
	})
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		mergeError := errors.Join(NewRestorer(r).BeginRestore(tx, "", true), NewRestorer(r).MergeBackup(tx, pairs))
		_, err := NewRestorer(r).FinishRestore(tx, false)
		return errors.Join(mergeError, err, ledgertest.UpdateLedger(r, tx, func(w *ledger.Writer) error {
			discoveryError := w.AdvanceDiscovered(&ledger.DiscoveredRequest{Through: w.State.Head.Sequence, LogsHash: 1})
			completed, err := ledger.ComputeCompleted(tx, w.State, w.State.Head, 1)
			if queueID, _ := ledger.FindQueueID(tx); queueID == nil || completed.Sequence != 0 {
				t.Errorf("the queue starts at %v and the completed stamp is %v, expected the links of the backup and no completion", queueID, completed)
			}
			return errors.Join(discoveryError, err)
		}))
	})
}

func TestNoSequenceIsSkippedOrAdoptedDuringARestore(t *testing.T) {
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		if err := NewRestorer(r).BeginRestore(tx, "", true); err != nil {
			return err
		}
		_, skipError := r.ApplySkip(tx, &ledger.SkipRequest{RespectsRestore: true})
		_, fillError := (&Recoverer{Components: ledger.Components{Ledger: r}}).applyGapEntries(tx, &tombstone.Delta{})
		if !errors.Is(skipError, ledger.ErrRestoring) || !errors.Is(fillError, ledger.ErrRestoring) {
			return fmt.Errorf("a skip and an adoption returned %w, expected %w for both", errors.Join(skipError, fillError), ledger.ErrRestoring)
		}
		// Logs of earlier releases replay as they applied.
		_, err := r.ApplySkip(tx, &ledger.SkipRequest{})
		return err
	})
}

func TestMergeKeepsUnknownKeysAndTheFirstCompletion(t *testing.T) {
	const unknownKey = "e/unknown"
	completeThrough := func(r *ledger.Replica, tx *control.Tx, sequence logpos.Sequence) error {
		_, err := r.ApplyComplete(tx, &ledger.CompleteRequest{Stamp: watermark.Stamp{Sequence: sequence}})
		return err
	}
	var pairs []control.Pair
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		tx.Set([]byte(unknownKey), []byte("value"))
		item := ledger.Filing{Digests: make([]byte, ledger.DigestBytes)}
		_, err := r.ApplyFile(tx, &ledger.FileRequest{Filings: []ledger.Filing{item, item}})
		return errors.Join(err, completeThrough(r, tx, 2), ScanBackup(tx, func(pair control.Pair) error {
			pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		}))
	})
	var first ledger.Completion
	var value []byte
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) (err error) {
		mergeError := errors.Join(NewRestorer(r).BeginRestore(tx, "", true), NewRestorer(r).MergeBackup(tx, pairs))
		_, err = NewRestorer(r).FinishRestore(tx, false)
		// The older disks scrub one erasure at a time.
		if err := errors.Join(mergeError, err, completeThrough(r, tx, 1)); err != nil {
			return err
		}
		if value, _, err = tx.Get([]byte(unknownKey)); err == nil {
			first, err = ledger.FindFirstCompletion(tx, ledger.Erasure{Sequence: 1})
		}
		return err
	})
	if first.Stamp.Sequence != 2 || string(value) != "value" {
		t.Fatalf("erasure 1 cites completion %d and %s = %q, expected 2 and the value of the backup", first.Stamp.Sequence, unknownKey, value)
	}
}
