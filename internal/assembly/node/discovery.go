package node

import (
	"cmp"
	"context"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/links"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func (n *node) newLinkConfig(registry *controller.Service) links.Config {
	clock, horizon := n.identity.Clock(), n.getLinkHorizon
	finder := discovery.NewFinder(discovery.Config{
		Transport: n.transport, View: n.agent, GetMap: registry.Map, GetLayout: registry.Layout, FindSpillBelow: registry.FindSpillBelow, Clock: clock, Horizon: horizon, Retention: n.getRetention,
		MaxDirectCallCount: n.MaxDirectCallCount,
	})
	return links.Config{
		Finder: finder, Clock: clock, Horizon: horizon, Retention: n.getRetention, CommitReplicatedLinks: n.commitReplicatedLinks,
		View: n.agent, MaxDirectCallCount: n.MaxDirectCallCount, MaxProvisionalCount: n.MaxProvisionalCount,
		CoreCount: cmp.Or(n.ControllerCoreCount, platform.GetCoreCount()),
	}
}

// newReadFinder returns a Finder for the reads of link rows that any node can make.
func (n *node) newReadFinder() *discovery.Finder {
	return discovery.NewFinder(discovery.Config{
		Transport: n.transport, View: n.agent, GetLayout: n.layouts.Layout, ReadHistory: n.erasures.ReadLinkHistory, ReadHead: n.waitForLedgerHead,
		Clock: n.identity.Clock(), Horizon: n.getLinkHorizon, Retention: n.getRetention, MaxDirectCallCount: n.MaxDirectCallCount,
	})
}

// waitForLedgerHead implements discovery.Config.ReadHead.
func (n *node) waitForLedgerHead(ctx context.Context) (*tombstone.View, error) {
	head, err := n.erasures.ReadHead(ctx)
	if err != nil {
		return nil, err
	}
	return n.tombstones.WaitFor(ctx, head)
}
