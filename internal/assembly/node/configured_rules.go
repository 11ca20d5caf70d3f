package node

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	rulesRetryDelay = time.Second
	// rulesDecisionTimeout bounds the wait of a starting node for others that start with the same rules.
	rulesDecisionTimeout = 10 * time.Second
)

// addConfiguredRules adds the matching rules of the file once a majority has started with the same.
// Rules that keep records are added before it returns, if that is so already: no replica may filter a batch,
// and no erasure be filed, before them. Otherwise they are added in the background.
// It fails if they contradict the rules of the cluster, so that a rolling restart ends at its first node.
func (n *node) addConfiguredRules(ctx context.Context, stop func(error)) error {
	digest := n.fileSettings.MatchingDigest
	if digest == "" {
		return ctx.Err()
	}
	if err := n.erasures.CheckRules(n.Config.Matching); err != nil {
		return newRulesConflictError(err)
	}
	isAgreed := func(current settings.Committed) bool { return current.MatchingDigest == digest }
	if keepsRecords := len(n.Config.Matching.ExemptKeys)+len(n.Config.Matching.OtherPartyKeys) > 0; keepsRecords {
		limited, cancel := context.WithTimeout(ctx, rulesDecisionTimeout)
		defer cancel()
		// After the timeout, the node starts as one whose file differs.
		if n.waitForSettings(limited, isAgreed) == nil {
			n.ensureRules(ctx, stop)
			return ctx.Err()
		}
	}
	n.workers.Go(func() {
		if n.waitForSettings(ctx, isAgreed) == nil {
			n.ensureRules(ctx, stop)
		}
	})
	return ctx.Err()
}

// ensureRules adds the matching rules of the configuration file to the ledger. It calls stop if the ledger refuses them.
func (n *node) ensureRules(ctx context.Context, stop func(error)) {
	for {
		err := n.erasures.EnsureRules(ctx, n.Config.Matching)
		if err == nil || ctx.Err() != nil {
			return
		}
		if status.Is(err, status.InvalidArgument) {
			stop(newRulesConflictError(err))
			return
		}
		n.env.Logger.Error("the matching rules of the configuration are not in effect", "error", err)
		if platform.Sleep(ctx, rulesRetryDelay) != nil {
			return
		}
	}
}

func newRulesConflictError(err error) error {
	return fmt.Errorf("matching in the configuration file contradicts the rules of the cluster, which only grow: %w", err)
}
