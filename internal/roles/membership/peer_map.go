package membership

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// peerMapTimeout is the last part of the timeout of a heartbeat, in which the node also asks peerMapNodeCount random nodes.
	peerMapTimeout   = time.Second
	peerMapNodeCount = 4
)

// readMapMethod spreads the last map of unreachable controllers to the nodes that have missed it.
var readMapMethod = transport.NewMethod[readMapRequest, readMapResponse]("membership.read_map")

// readMapRequest identifies the map of the caller.
type readMapRequest struct {
	MapVersion          uint64 `json:"map_version"`
	RecoveredMapVersion uint64 `json:"recovered_map_version,omitempty"`
}

type readMapResponse struct {
	// MapDelta is the whole map as an encoded cluster.Delta, or empty.
	MapDelta []byte `json:"map_delta,omitempty"`
}

// handleReadMap returns a newer map only if a heartbeat could have brought it too. After
// a recovery of the controllers, a quarantine or a decommission, the caller needs a verdict instead.
func (a *Agent) handleReadMap(_ context.Context, from cluster.NodeID, request *readMapRequest) (*readMapResponse, error) {
	clusterMap := a.Map()
	caller := clusterMap.FindNode(from)
	if clusterMap.Version <= request.MapVersion || clusterMap.ProvisionalVersion != 0 || request.RecoveredMapVersion != a.recoveredMapVersion.Load() ||
		caller == nil || caller.Quarantined || caller.Decommissioned {
		return &readMapResponse{}, nil
	}
	encoded, err := cluster.EncodeDelta(cluster.Delta(*clusterMap))
	return &readMapResponse{MapDelta: encoded}, err
}

// fetchPeerMap returns the delta to the newest map of some random nodes. Its Version is 0 if none has a newer map.
func (a *Agent) fetchPeerMap(ctx context.Context) (newest cluster.Delta) {
	current := a.Map()
	request := &readMapRequest{MapVersion: current.Version, RecoveredMapVersion: a.recoveredMapVersion.Load()}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range cluster.SelectRandomNodes(a, peerMapNodeCount) {
		calls.Go(func() {
			response, err := readMapMethod.Call(ctx, a.transport, transport.To(node), request)
			if err != nil || len(response.MapDelta) == 0 {
				return
			}
			delta, err := cluster.DecodeDelta(response.MapDelta)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && delta.Version > newest.Version {
				newest = delta
			}
		})
	}
	calls.Wait()
	// An unchanged node must not replace a newer address from a probe.
	newest.Nodes = slices.DeleteFunc(newest.Nodes, func(node cluster.Node) bool { return reflect.DeepEqual(&node, current.FindNode(node.ID)) })
	return newest
}
