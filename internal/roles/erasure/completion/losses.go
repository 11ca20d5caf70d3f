package completion

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// checkDownloadsLost reports whether the next completion is the first after a loss of the records of downloads: the ledger
// is restored from a backup, or it has lost entries and a query node may not have reported all its downloads again.
func checkDownloadsLost(reader control.Reader, state ledger.State, clusterMap *cluster.Map) (bool, error) {
	if state.IsNewlyRestored() {
		return true, nil
	}
	gaps, err := ledger.ListGaps(reader, nil)
	if !slices.ContainsFunc(*gaps, state.IsNewLoss) {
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
		if _, isCited, err := reader.Get(ledger.MakeKey(ledger.AttestationPrefix, uint64(attestation.NodeID))); err != nil || !isCited {
			return err == nil, err
		}
	}
	return false, err
}

// checkLinksLost reports whether the next completion is the first after a loss of links: the ledger is restored from a
// backup, which has no link rows, or it has lost entries after a rule change, and no node has a copy of retained links.
func checkLinksLost(reader control.Reader, state ledger.State) (bool, error) {
	if state.IsNewlyRestored() {
		return true, nil
	}
	gaps, err := ledger.ListGaps(reader, nil)
	if !slices.ContainsFunc(*gaps, state.IsNewLoss) {
		return false, err
	}
	rules, err := ledger.ReadRuleState(reader)
	// The recovery appends one rule change itself.
	return len(rules.Versions) > 1, err
}
