// Package ledgertest applies ledger commands without a cluster.
package ledgertest

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/controltest"
)

// RunOnEmptyLedger calls apply as the first command of a new control group.
func RunOnEmptyLedger(t *testing.T, apply func(*ledger.Replica, *control.Tx) error) {
	controltest.RunFirstCommand(t, func(tx *control.Tx) error { return apply(ledger.NewReplica(&controller.Service{}), tx) })
}

// FileOneErasure files an erasure of the zero digest.
func FileOneErasure(replica *ledger.Replica, tx *control.Tx) error {
	_, err := replica.ApplyFile(tx, &ledger.FileRequest{Filings: []ledger.Filing{{Digests: make([]byte, ledger.DigestBytes)}}})
	return err
}

// UpdateLedger calls update and commits its writer.
func UpdateLedger(replica *ledger.Replica, tx *control.Tx, update func(*ledger.Writer) error) error {
	w, err := ledger.NewWriter(tx)
	return errors.Join(err, update(w), replica.Commit(w))
}
