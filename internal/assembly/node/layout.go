package node

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// openLayouts sets n.layouts. Only storage nodes store the layout, because only they delete by it.
func (n *node) openLayouts() {
	var path string
	if n.hasRole(cluster.RoleStorage) {
		path = n.getPath(datadir.Layout)
	}
	n.layouts = catalog.OpenFollower(n.env, path)
}

// reportShards implements membership.Config.ReportShards.
func (n *node) reportShards() *catalog.NodeReport {
	if !n.isStarted.Load() || !n.hasRole(cluster.RoleStorage) {
		return nil
	}
	reserveBytes := n.disk.ReserveBytes()
	return &catalog.NodeReport{
		LayoutVersion: n.layouts.Layout().Version, FreeBytes: n.disk.AvailableBytes() - reserveBytes, CapacityBytes: n.disk.TotalBytes() - reserveBytes,
		Shards: n.shards.ListReports(), HasFailedRun: n.shards.HasFailedRun(),
	}
}
