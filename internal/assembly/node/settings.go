package node

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/roles/controller"
)

// getSettings returns the newest settings that the node knows. A controller
// can advance the uptime, and run its tasks, before its agent has their map.
func (n *node) getSettings() settings.Committed {
	newest := n.agent.Map()
	if service := n.controllerService.Load(); service != nil && service.Map().Version > newest.Version {
		newest = service.Map()
	}
	return newest.GetSettings()
}

func (n *node) getRetention() time.Duration {
	uptime := n.identity.Clock().GetUptime()
	return n.getSettings().GetRetention(uptime)
}

func (n *node) getLinkHorizon() time.Duration { return n.getSettings().GetLinkHorizon() }

func (n *node) getLinkRowHorizon() time.Duration {
	uptime := n.identity.Clock().GetUptime()
	return n.getSettings().GetLinkRowHorizon(uptime)
}

func (n *node) getMaxExpiryDelay() time.Duration {
	return link.ComputeMaxExpiryDelay(n.getRetention())
}

// waitForSettings returns once the settings in the map of the agent satisfy condition, or with the error of ctx.
func (n *node) waitForSettings(ctx context.Context, condition func(settings.Committed) bool) error {
	for changed := n.agent.MapChanged(); !condition(n.agent.Map().Settings); changed = n.agent.MapChanged() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// logSettingDifferences compares the file with each final version of the settings, until ctx ends.
func (n *node) logSettingDifferences(ctx context.Context) {
	var logged settings.Values
	for n.waitForSettings(ctx, func(current settings.Committed) bool { return current.IsFinal && current.Values != logged }) == nil {
		logged = n.agent.Map().Settings.Values
		for _, difference := range logged.ListDifferences(n.fileSettings) {
			n.env.Logger.Warn("the configuration file differs from the cluster, whose value applies",
				"setting", difference.Name, "file_value", difference.FileValue, "cluster_value", difference.ClusterValue)
		}
	}
}

// countRecords serves controller.CountRecordsMethod.
func (n *node) countRecords(ctx context.Context, _ cluster.NodeID, request *controller.CountRecordsRequest) (*int64, error) {
	snapshot, _, err := n.OpenStorage(ctx, request.Partition, 0)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	return new(snapshot.CountRecordsThrough(request.Frontier, request.Arrival)), nil
}
