package receipt

import (
	"bytes"
	"errors"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/testsupport/ledgertest"
)

func TestReplayedCompletionKeepsItsReceipt(t *testing.T) {
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		fileError := ledgertest.FileOneErasure(r, tx)
		_, completeError := r.ApplyComplete(tx, &ledger.CompleteRequest{Stamp: watermark.Stamp{Sequence: 1}})
		startError := ledgertest.UpdateLedger(r, tx, func(w *ledger.Writer) error { return w.StartLinks(nil) })
		receipts, err := readReceipts(tx, &ledger.SequencesRequest{Sequences: []logpos.Sequence{1}})
		if receipt := (*receipts)[0]; err == nil && (receipt.LinkedSince != nil || receipt.LateLinks != "" || receipt.RemovedRecordCount != nil) {
			t.Errorf("receipt = %+v, expected no statement about linked records and no count", receipt)
		}
		return errors.Join(fileError, completeError, startError, err)
	})
}

func TestAddedDownloadIsUncheckedAfterARuleChangeThatItsHistoryLacks(t *testing.T) {
	addAlias := func(r *ledger.Replica, tx *control.Tx, key, alias string) error {
		_, err := r.ApplyAddRules(tx, &ledger.RulesRequest{Addition: subject.Rules{Keys: []subject.KeyRule{{Key: key, Aliases: []string{alias}}}}})
		return err
	}
	var pairs []control.Pair
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		changeError := errors.Join(ledgertest.FileOneErasure(r, tx), addAlias(r, tx, "device.id", "handset"))
		_, err := ledger.ApplyRecordDownload(tx, &ledger.DownloadReport{Export: client.DownloadedExport{ExportID: "x-1"}, Rules: 2})
		return errors.Join(changeError, err, restore.ScanBackup(tx, func(pair control.Pair) error {
			pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		}))
	})
	var unchecked []client.DownloadedExport
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		mergeError := errors.Join(addAlias(r, tx, "user.id", "passenger"), restore.NewRestorer(r).BeginRestore(tx, "", true), restore.NewRestorer(r).MergeBackup(tx, pairs))
		_, finishError := restore.NewRestorer(r).FinishRestore(tx, false)
		outcome, err := r.ApplyFile(tx, &ledger.FileRequest{
			Token: ledger.IdempotencyToken{Key: []byte("later")}, Filings: []ledger.Filing{{Keys: []string{"user.id"}, Digests: make([]byte, ledger.DigestBytes)}},
		})
		if err := errors.Join(mergeError, finishError, err); err != nil {
			return err
		}
		erasure, findError := (&ledger.ErasureFinder{Reader: tx}).Find(outcome.Sequences[0])
		_, unchecked, err = listReceiptDownloads(tx, erasure)
		return errors.Join(findError, err)
	})
	if len(unchecked) != 1 {
		t.Errorf("unchecked = %+v, expected the download that was matched without the alias passenger", unchecked)
	}
}
