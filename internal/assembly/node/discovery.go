package node

import (
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

func (n *node) newLinkConfig(registry *controller.Service) erasure.LinkConfig {
	clock, horizon := n.identity.Clock(), n.getLinkHorizon
	finder := discovery.NewFinder(discovery.Config{
		Transport: n.transport, View: n.agent, GetLayout: registry.Layout, FindSpillBelow: registry.FindSpillBelow, Clock: clock, Horizon: horizon, Retention: n.getRetention,
	})
	return erasure.LinkConfig{Finder: finder, Clock: clock, Horizon: horizon, Retention: n.getRetention, SettleDeposits: n.settleDeposits}
}
