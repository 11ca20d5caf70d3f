package erasure

import (
	"bytes"
	"errors"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
)

func TestAddedDownloadIsUncheckedAfterARuleChangeThatItsHistoryLacks(t *testing.T) {
	addAlias := func(s *Service, tx *control.Tx, key, alias string) error {
		_, err := s.applyAddRules(tx, &rulesRequest{Addition: subject.Rules{Keys: []subject.KeyRule{{Key: key, Aliases: []string{alias}}}}})
		return err
	}
	var pairs []control.Pair
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		changeError := errors.Join(fileOneErasure(s, tx), addAlias(s, tx, "device.id", "handset"))
		_, err := applyRecordDownload(tx, &DownloadReport{Export: client.DownloadedExport{ExportID: "x-1"}, Rules: 2})
		return errors.Join(changeError, err, ScanBackup(tx, func(pair control.Pair) error {
			pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		}))
	})
	var unchecked []client.DownloadedExport
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		mergeError := errors.Join(addAlias(s, tx, "user.id", "passenger"), s.BeginRestore(tx, "", true), s.MergeBackup(tx, pairs))
		_, finishError := s.FinishRestore(tx, false)
		outcome, err := s.applyFile(tx, &fileRequest{
			Token: idempotencyToken{Key: []byte("later")}, Filings: []filing{{Keys: []string{"user.id"}, Digests: make([]byte, digestBytes)}},
		})
		if err := errors.Join(mergeError, finishError, err); err != nil {
			return err
		}
		erasure, findError := (&recordFinder{reader: tx}).find(outcome.Sequences[0])
		_, unchecked, err = listReceiptDownloads(tx, erasure)
		return errors.Join(findError, err)
	})
	if len(unchecked) != 1 {
		t.Errorf("unchecked = %+v, expected the download that was matched without the alias passenger", unchecked)
	}
}

func TestUpgradeWaitsForARestore(t *testing.T) {
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		err := errors.Join(tx.SetJSON([]byte("m/header"), map[string]int{"cluster_id": 1}), s.BeginRestore(tx, "", true))
		if request, err := prepareUpgrade(tx); !errors.Is(err, errRestoring) {
			t.Errorf("prepareUpgrade = %+v, %v during a restore, expected %v", request, err, errRestoring)
		}
		return err
	})
}
