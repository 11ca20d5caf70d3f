package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
)

// recomputedCommands are those that the leader of the control group issues again by itself.
var recomputedCommands = []string{
	"controller.change", "erasure.complete", "erasure.apply_trace_lookup", "erasure.upgrade_matcher", "token.mark_ledger_missing",
	"erasure.start_links", "erasure.append_links", "erasure.advance_discovered", "erasure.set_unscanned_since", "erasure.expire_links", "erasure.hold_completions",
}

// handleControlDivergence stops the node if only its control log holds a request of a
// user. Its tombstones may then differ from the ledger, and a wipe would lose the request.
// Otherwise the directory is replaced, once its replicas hold no only copy.
func (n *node) handleControlDivergence(ctx context.Context, divergence *multiraft.DivergenceError) {
	names := slices.DeleteFunc(control.ListDivergedCommands(divergence), func(name string) bool { return slices.Contains(recomputedCommands, name) })
	if len(names) > 0 {
		n.env.Fail(fmt.Errorf("another controller was restored from an old copy, and the cluster has lost the requests %q: "+
			"repeat them, then start this node on an empty data directory: %w", names, divergence))
		return
	}
	for !n.isStarted.Load() {
		if platform.Sleep(ctx, minRepairRetryDelay) != nil {
			return
		}
	}
	if (n.collector == nil || n.collector.WaitUntilRedundant(ctx) == nil) && (n.storage == nil || n.storage.WaitUntilRedundant(ctx) == nil) {
		n.agent.RequestQuarantine(divergence)
	}
}
