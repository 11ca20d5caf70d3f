package completion

import (
	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const causeLedgerMissing = "ledger_missing"

// SetLedgerCheck makes s complete no erasure while isLedgerMissing returns true. The disks
// of the earlier cluster may then still exist, and they are no consumers. Call it before the group starts.
func (m *Monitor) SetLedgerCheck(isLedgerMissing func(control.Reader) (bool, error)) {
	m.isLedgerMissing = isLedgerMissing
}

func (m *Monitor) checkLedgerMissing(reader control.Reader) (bool, error) {
	if m.isLedgerMissing == nil {
		return false, nil
	}
	return m.isLedgerMissing(reader)
}

// addMissingLedgerBlocker puts the missing ledger before the blockers of summary, which lists at most limit.
func (m *Monitor) addMissingLedgerBlocker(summary *blockerSummary, requestedAt int64, limit int) {
	id := m.Controller.LocalID()
	blocker := client.Blocker{
		Consumer: string(cluster.ConsumerIndex), Node: m.Controller.Map().GetNodeName(id), NodeID: id.String(), Cause: causeLedgerMissing, Since: ledger.ConvertTime(requestedAt),
		Action: `start the nodes on their earlier data directories or restore the ledger, and file the erasure again; or give up the earlier ledger with "tombline ledger fresh-start"`,
	}
	summary.Reason, summary.NeedsOperator = "the cluster was formed again without its erasure ledger", true
	summary.Blockers, summary.BlockerCount = append([]client.Blocker{blocker}, summary.Blockers[:min(len(summary.Blockers), limit-1)]...), summary.BlockerCount+1
}
