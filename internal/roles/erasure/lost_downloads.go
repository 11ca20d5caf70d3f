package erasure

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
)

// checkDownloadsLost reports whether the next completion is the first after a loss of the records of downloads: the ledger
// is restored from a backup, or it has lost entries and a query node may not have reported all its downloads again.
func checkDownloadsLost(reader control.Reader, state ledgerState, clusterMap *cluster.Map) (bool, error) {
	if state.isNewlyRestored() {
		return true, nil
	}
	gaps, err := listGaps(reader, nil)
	if !slices.ContainsFunc(*gaps, state.isNewLoss) {
		return false, err
	}
	// The directory of a controller is rolled back with its ledger, and no witness quarantines it.
	if slices.ContainsFunc(clusterMap.Nodes, func(node cluster.Node) bool {
		return node.HasRole(cluster.RoleQuery) && (node.Quarantined || node.HasRole(cluster.RoleController) && !node.Decommissioned)
	}) {
		return true, nil
	}
	attestations, err := controller.ListAttestations(reader)
	for _, attestation := range attestations {
		if node := clusterMap.FindNode(attestation.NodeID); node != nil && !node.HasRole(cluster.RoleQuery) {
			continue
		}
		if _, isCited, err := reader.Get(makeKey(attestationPrefix, uint64(attestation.NodeID))); err != nil || !isCited {
			return err == nil, err
		}
	}
	return false, err
}

// isNewlyRestored reports whether nothing beyond the last restore is completed.
func (s ledgerState) isNewlyRestored() bool {
	return s.RestoredSequence > 0 && s.Completed.Sequence <= s.RestoredSequence
}

// isNewLoss reports whether gap is confirmed, and nothing beyond it is completed.
func (s ledgerState) isNewLoss(gap sequenceGap) bool {
	return !gap.IsUnconfirmed && gap.Through >= s.Completed.Sequence
}
