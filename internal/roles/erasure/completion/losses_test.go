package completion

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/testsupport/ledgertest"
)

func TestFirstCompletionAfterARestoreHasLostLinks(t *testing.T) {
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		beginError := restore.NewRestorer(r).BeginRestore(tx, "", true)
		_, finishError := restore.NewRestorer(r).FinishRestore(tx, false)
		state, stateError := ledger.ReadState(tx)
		hasLostLinks, err := checkLinksLost(tx, state, &cluster.Map{})
		if !hasLostLinks {
			t.Error("checkLinksLost = false after a restore, expected true")
		}
		return errors.Join(beginError, finishError, stateError, err)
	})
}
