package erasure

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// serviceNamesTimeout bounds the delay that a silent node adds to the drop counts, which are complete without the names.
const serviceNamesTimeout = 3 * time.Second

// findServiceNamesMethod is served by every node from the names in its memory.
var findServiceNamesMethod = transport.NewMethod[serviceNamesRequest, serviceNamesResponse]("erasure.find_service_names")

type serviceNamesRequest struct {
	IDs []tombstone.ServiceID `json:"ids"`
	// Head is the ledger sequence against which the names are checked.
	Head logpos.Sequence `json:"head"`
}

type serviceNamesResponse struct {
	Names map[tombstone.ServiceID]string `json:"names"`
}

func (c *Client) handleFindServiceNames(ctx context.Context, _ cluster.NodeID, request *serviceNamesRequest) (*serviceNamesResponse, error) {
	view, err := c.tombstones.WaitFor(ctx, request.Head)
	if err != nil {
		return nil, err
	}
	response := &serviceNamesResponse{Names: map[tombstone.ServiceID]string{}}
	for _, id := range request.IDs {
		if name := view.FindServiceName(id); name != "" {
			response.Names[id] = name
		}
	}
	return response, nil
}

func listUnnamedServices(services map[tombstone.ServiceID]*partitionrpc.ServiceDrops) (ids []tombstone.ServiceID) {
	for id, service := range services {
		if service.Name == "" && id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// fetchServiceNames asks the collectors for the names that services lacks. Only the node that has dropped
// a record knows its service, and that node may have ceased to lead the partition, or to be its replica.
func (c *Client) fetchServiceNames(ctx context.Context, services map[tombstone.ServiceID]*partitionrpc.ServiceDrops, head logpos.Sequence) {
	request := &serviceNamesRequest{IDs: listUnnamedServices(services), Head: head}
	if len(request.IDs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, serviceNamesTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentDropCalls)
	upNodes := cluster.ListUpNodes(c.agent)
	for _, node := range c.agent.Map().Nodes {
		if !node.HasRole(cluster.RoleCollector) || !slices.Contains(upNodes, node.ID) {
			continue
		}
		group.Go(func() error {
			response, err := findServiceNamesMethod.Call(ctx, c.transport, transport.To(node.ID), request)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, id := range request.IDs {
				if name := response.Names[id]; name != "" {
					services[id].Name = name
				}
			}
			return nil
		})
	}
	_ = group.Wait() // The services that only a failed node knows stay unnamed.
}
