package erasure

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// runOnEmptyLedger calls apply as the first command of a new control group.
func runOnEmptyLedger(t *testing.T, apply func(*Service, *control.Tx) error) {
	synctest.Test(t, func(t *testing.T) {
		method := transport.NewMethod[struct{}, struct{}]("test")
		var applyError error
		client := controltest.Start(t, simnet.New(1), func(group *control.Group) {
			control.HandleCommand(group, method, func(tx *control.Tx, request *struct{}) (*struct{}, error) {
				applyError = apply(&Service{controller: &controller.Service{}}, tx)
				return request, nil
			})
		})
		_, err := control.Call(t.Context(), client, method, &struct{}{})
		require.NoError(t, errors.Join(err, applyError))
	})
}

func TestMergeKeepsUnknownKeysAndTheFirstCompletion(t *testing.T) {
	const unknownKey = "e/unknown"
	completeThrough := func(s *Service, tx *control.Tx, sequence uint64) error {
		_, err := s.applyComplete(tx, &completeRequest{Stamp: watermark.Stamp{Sequence: sequence}})
		return err
	}
	var pairs []control.Pair
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		tx.Set([]byte(unknownKey), []byte("value"))
		item := filing{Digests: make([]byte, digestBytes)}
		_, err := s.applyFile(tx, &fileRequest{Filings: []filing{item, item}})
		return errors.Join(err, completeThrough(s, tx, 2), ScanBackup(tx, func(pair control.Pair) error {
			pairs = append(pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		}))
	})
	var first completion
	var value []byte
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) (err error) {
		mergeError := errors.Join(s.BeginRestore(tx, "", true), s.MergeBackup(tx, pairs))
		_, err = s.FinishRestore(tx, false)
		// The older disks scrub one erasure at a time.
		if err := errors.Join(mergeError, err, completeThrough(s, tx, 1)); err != nil {
			return err
		}
		if value, _, err = tx.Get([]byte(unknownKey)); err == nil {
			first, err = findFirstCompletion(tx, erasureRecord{sequence: 1})
		}
		return err
	})
	if first.Stamp.Sequence != 2 || string(value) != "value" {
		t.Fatalf("erasure 1 cites completion %d and %s = %q, expected 2 and the value of the backup", first.Stamp.Sequence, unknownKey, value)
	}
}
