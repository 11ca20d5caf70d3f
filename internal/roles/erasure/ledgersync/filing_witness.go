package ledgersync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// Recovered controllers serve reads once they have adopted the tombstones of every collector and storage node, and wait
// for other controllers only if one of those is lost. So an erasure is accepted only when one of those nodes has it.

// filingWitnessCount nodes are asked at once, and the first response counts.
const filingWitnessCount = 3

func isAwaitedByReads(node *cluster.Node) bool {
	return (node.HasRole(cluster.RoleCollector) || node.HasRole(cluster.RoleStorage)) && !node.Decommissioned && !node.Quarantined
}

// WaitForFilingWitness runs on the controller leader, and returns nil once a collector or storage node has stored
// its ledger through sequence. After status.Unavailable, another call asks other nodes.
func WaitForFilingWitness(ctx context.Context, components ledger.Components, t *transport.Transport, isDown func(cluster.NodeID) bool, sequence logpos.Sequence) error {
	members := components.Controller.Map().Nodes
	if !slices.ContainsFunc(members, func(node cluster.Node) bool {
		return node.ID != t.LocalID() && node.HasRole(cluster.RoleController) && !node.Decommissioned
	}) {
		return nil // No other controller can be recovered.
	}
	var up, down []cluster.NodeID
	for _, node := range members {
		switch {
		case !isAwaitedByReads(&node):
		case node.ID == t.LocalID():
			return nil // Its control log is merged before it joins a recovery.
		case isDown(node.ID):
			down = append(down, node.ID)
		default:
			up = append(up, node.ID)
		}
	}
	for _, nodes := range [...][]cluster.NodeID{up, down} {
		rand.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	}
	candidates := slices.Concat(up, down)[:min(len(up)+len(down), filingWitnessCount)]
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	results := make(chan error, len(candidates))
	for _, node := range candidates {
		calls.Go(func() {
			stored, err := storeEntriesMethod.Call(ctx, t, transport.To(node), &ledger.SequenceRequest{Sequence: sequence})
			// A recovery skips sequences.
			if err == nil && stored.Sequence > components.Ledger.Head() {
				err = fmt.Errorf("node %v has sequence %d of other controllers", node, stored.Sequence)
			}
			results <- err
		})
	}
	var errs []error
	for range candidates {
		err := <-results
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return status.Errorf(status.Unavailable, "no collector or storage node has stored sequence %d: %v", sequence, errors.Join(errs...))
}
