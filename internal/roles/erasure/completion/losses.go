package completion

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// checkDownloadsLost reports whether the next completion is the first after a loss of the records of downloads: the ledger
// is restored from a backup, or it has lost entries and a query node may not have reported all its downloads again.
func checkDownloadsLost(reader control.Reader, state ledger.State, registry *controller.Service) (bool, error) {
	if state.IsNewlyRestored() {
		return true, nil
	}
	gaps, err := ledger.ListGaps(reader, nil)
	if !slices.ContainsFunc(*gaps, state.IsNewLoss) {
		return false, err
	}
	// The directory of a controller is rolled back with its ledger, and no witness quarantines it.
	clusterMap := registry.Map()
	if registry.HasLostNode(cluster.RoleQuery) || slices.ContainsFunc(clusterMap.Nodes, func(node cluster.Node) bool {
		return node.HasRole(cluster.RoleQuery) && (node.Quarantined || node.HasRole(cluster.RoleController) && !node.Decommissioned)
	}) {
		return true, nil
	}
	return hasUncitedAttestation(reader, clusterMap, cluster.RoleQuery)
}

// hasUncitedAttestation reports whether the next completion is the first that relies on the attestation of a node with one of roles.
func hasUncitedAttestation(reader control.Reader, clusterMap *cluster.Map, roles ...cluster.Role) (bool, error) {
	attestations, err := controller.ListAttestations(reader)
	for _, attestation := range attestations {
		if node := clusterMap.FindNode(attestation.NodeID); node != nil && !slices.ContainsFunc(roles, node.HasRole) {
			continue
		}
		if _, isCited, err := reader.Get(ledger.MakeKey(ledger.AttestationPrefix, uint64(attestation.NodeID))); err != nil || !isCited {
			return err == nil, err
		}
	}
	return false, err
}

// checkControllersRecovered reports whether the next completion is the first after a restore, or after a recovery or rollback
// of the controllers. The registry may then lack a node that holds records.
func checkControllersRecovered(reader control.Reader, state ledger.State) (bool, error) {
	gaps, err := ledger.ListGaps(reader, nil)
	return state.IsNewlyRestored() || slices.ContainsFunc(*gaps, state.IsNewLoss), err
}

// checkLinksLost reports whether the next completion is the first after a possible loss of links:
//   - The ledger is restored from a backup, which has no link rows.
//   - It has lost entries after a rule change, and no node has a copy of the retained links.
//   - A disk is attested before the end of a backfill, and may have had the only copy of a derived link.
func checkLinksLost(reader control.Reader, state ledger.State, clusterMap *cluster.Map) (bool, error) {
	isRecovered, recoveryError := checkControllersRecovered(reader, state)
	rules, err := ledger.ReadRuleState(reader)
	switch err = cmp.Or(recoveryError, err); {
	case err != nil:
		return false, err
	case state.IsNewlyRestored(), isRecovered && len(rules.Versions) > 1: // The recovery appends one rule change itself.
		return true, nil
	case rules.HasKeyChangeAfter(state.Completed.Rules):
		return hasUncitedAttestation(reader, clusterMap, cluster.RoleCollector, cluster.RoleStorage)
	}
	return false, nil
}
