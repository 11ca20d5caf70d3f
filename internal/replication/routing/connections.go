package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// connectInterval spaces the probes of a node, and so its handshakes.
	connectInterval = 30 * time.Millisecond
	// A node keeps at most maxConnectedCount collectors connected. That takes twice as many
	// descriptors, with the incoming connections, and at most an eighth of those of the process.
	maxConnectedCount          = 512
	connectedDescriptorDivisor = 16
)

// KeepCollectorsConnected keeps a connection open to the other collectors until ctx ends. Otherwise a load that starts on
// an idle cluster makes every pair shake hands within seconds. journal/decisions/connections-before-the-load.md has the measurements.
func KeepCollectorsConnected(ctx context.Context, view cluster.View, t *transport.Transport) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for platform.Sleep(ctx, probeInterval) == nil {
		maxCount := min(maxConnectedCount, platform.GetDescriptorLimit()/connectedDescriptorDivisor)
		for _, node := range listNextCollectors(view.Map(), t.LocalID(), maxCount) {
			if target := transport.To(node); view.IsDown(node) || !t.NeedsDial(target) && !t.IsClosingSoon(target) {
				continue
			}
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				_, _ = probeMethod.Call(ctx, t, transport.To(node), &struct{}{}) // The next pass repeats a failed dial.
			})
			if platform.Sleep(ctx, connectInterval) != nil {
				return
			}
		}
	}
}

// listNextCollectors returns up to maxCount collectors that follow localID in clusterMap, cyclically, so that each is dialed
// by equally many. It returns none unless localID is a collector.
func listNextCollectors(clusterMap *cluster.Map, localID cluster.NodeID, maxCount int) []cluster.NodeID {
	var collectors []cluster.NodeID
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.HasRole(cluster.RoleCollector) && !node.Decommissioned {
			collectors = append(collectors, node.ID)
		}
	}
	localIndex := slices.Index(collectors, localID)
	if localIndex < 0 {
		return nil
	}
	return slices.Concat(collectors[localIndex+1:], collectors[:localIndex])[:min(len(collectors)-1, maxCount)]
}
