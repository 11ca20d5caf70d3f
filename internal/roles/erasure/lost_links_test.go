package erasure

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/replication/control"
)

func TestFirstCompletionAfterARestoreHasLostLinks(t *testing.T) {
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		beginError := s.BeginRestore(tx, "", true)
		_, finishError := s.FinishRestore(tx, false)
		state, stateError := readState(tx)
		hasLostLinks, err := checkLinksLost(tx, state)
		if !hasLostLinks {
			t.Error("checkLinksLost = false after a restore, expected true")
		}
		return errors.Join(beginError, finishError, stateError, err)
	})
}
