package erasure

import (
	"bytes"
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func fileOneErasure(s *Service, tx *control.Tx) error {
	_, err := s.applyFile(tx, &fileRequest{Filings: []filing{{Digests: make([]byte, digestBytes)}}})
	return err
}

func updateLedger(s *Service, tx *control.Tx, update func(*ledgerWriter) error) error {
	w, err := newLedgerWriter(tx)
	return errors.Join(err, update(w), s.commit(w))
}

func TestRestoredErasureWaitsForTheLinksOfTheBackup(t *testing.T) {
	var pairs []control.Pair
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		links, entryCount, err := encodeLinks([]tombstone.Link{{Erasure: 1}})
		appendLinks := func(w *ledgerWriter) error {
			return w.appendLinks(&appendLinksRequest{Links: links, EntryCount: entryCount})
		}
		return errors.Join(err, fileOneErasure(s, tx), updateLedger(s, tx, appendLinks), ScanBackup(tx, func(pair control.Pair) error {
			pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		}))
	})
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		mergeError := errors.Join(s.BeginRestore(tx, "", true), s.MergeBackup(tx, pairs))
		_, err := s.FinishRestore(tx, false)
		return errors.Join(mergeError, err, updateLedger(s, tx, func(w *ledgerWriter) error {
			discoveryError := w.advanceDiscovered(&discoveredRequest{Through: w.state.Head.Sequence, LogsHash: 1})
			completed, err := computeCompleted(tx, w.state, w.state.Head, 1)
			if queueID, _ := findQueueID(tx); queueID == nil || completed.Sequence != 0 {
				t.Errorf("the queue starts at %v and the completed stamp is %v, expected the links of the backup and no completion", queueID, completed)
			}
			return errors.Join(discoveryError, err)
		}))
	})
}

func TestSubjectLinkOfAnotherLedgerIsNotQueued(t *testing.T) {
	runOnEmptyLedger(t, func(_ *Service, tx *control.Tx) error {
		err := enqueueLinks(tx, []tombstone.Link{tombstone.NewSubjectLink(tombstone.Tombstone{Sequence: 1, Digest: record.SubjectDigest{1}}, 0)})
		if queueID, _ := findQueueID(tx); queueID != nil {
			t.Error("the queue has the subject link, expected none: it would hide the link rows from the discovery")
		}
		return err
	})
}

func TestReplayedCompletionKeepsItsReceipt(t *testing.T) {
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		fileError := fileOneErasure(s, tx)
		_, completeError := s.applyComplete(tx, &completeRequest{Stamp: watermark.Stamp{Sequence: 1}})
		startError := updateLedger(s, tx, func(w *ledgerWriter) error { return w.startLinks(nil) })
		receipts, err := readReceipts(tx, &sequencesRequest{Sequences: []uint64{1}})
		if receipt := (*receipts)[0]; err == nil && (receipt.LinkedSince != nil || receipt.LateLinks != "" || receipt.RemovedRecordCount != nil) {
			t.Errorf("receipt = %+v, expected no statement about linked records and no count", receipt)
		}
		return errors.Join(fileError, completeError, startError, err)
	})
}
