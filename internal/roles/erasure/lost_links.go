package erasure

import (
	"slices"

	"github.com/torvik/tombline/internal/replication/control"
)

// checkLinksLost reports whether the next completion is the first after a loss of links: the ledger is restored from a
// backup, which has no link rows, or it has lost entries after a rule change, and no node has a copy of retained links.
func checkLinksLost(reader control.Reader, state ledgerState) (bool, error) {
	if state.isNewlyRestored() {
		return true, nil
	}
	gaps, err := listGaps(reader, nil)
	if !slices.ContainsFunc(*gaps, state.isNewLoss) {
		return false, err
	}
	rules, err := readRuleState(reader)
	// The recovery appends one rule change itself.
	return len(rules.Versions) > 1, err
}
