package token

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// A node that the controllers do not answer asks askedPeerCount others for their revocations.
	askedPeerCount = 4
	peerTimeout    = 2 * time.Second
)

// peerRevocationsMethod returns the revocations that the callee has beyond the sorted ones of the request.
var peerRevocationsMethod = transport.NewMethod[[]ID, []ID]("token.peer_revocations")

// peerGroup is the other nodes of the cluster.
type peerGroup struct {
	transport *transport.Transport
	view      cluster.View
}

// JoinCluster makes a accept no token until it has read the revocations of the controllers, since its cache
// may be old. Afterwards it learns revocations from other nodes while it does not reach the controllers.
func (a *Authorizer) JoinCluster(t *transport.Transport, view cluster.View) {
	a.peers.Store(&peerGroup{transport: t, view: view})
	peerRevocationsMethod.Handle(t, func(_ context.Context, _ cluster.NodeID, known *[]ID) (*[]ID, error) {
		var missing []ID
		if list := a.revoked.Load(); list != nil {
			missing = slices.DeleteFunc(slices.Clone(list.IDs), func(id ID) bool {
				_, isKnown := slices.BinarySearch(*known, id)
				return isKnown
			})
		}
		return &missing, nil
	})
}

// getCurrentList returns nil until a may accept tokens.
func (a *Authorizer) getCurrentList() *revocationList {
	if !a.hasRefreshed.Load() && a.peers.Load() != nil {
		return nil
	}
	return a.revoked.Load()
}

// refreshFromPeers adds the revocations of some random nodes.
func (a *Authorizer) refreshFromPeers(ctx context.Context) {
	peers, known := a.peers.Load(), a.revoked.Load()
	if peers == nil || known == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range cluster.SelectRandomNodes(peers.view, askedPeerCount) {
		calls.Go(func() {
			if missing, err := peerRevocationsMethod.Call(ctx, peers.transport, transport.To(node), &known.IDs); err == nil && len(*missing) > 0 {
				a.merge(&revocationList{Version: known.Version, IDs: *missing})
			}
		})
	}
	calls.Wait()
}
