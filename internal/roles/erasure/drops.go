package erasure

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const maxConcurrentDropCalls = 32

// ServiceLister returns the service names of the stored records that view does not erase, as far as it can read them.
type ServiceLister func(ctx context.Context, view *tombstone.View) []string

// GetDrops returns the arriving records that the erasure with id has dropped, or that all erasures have if id is
// empty. It calls listServices if a partition lacks the name of a service. The error is status.Unavailable if one cannot be read.
func (c *Client) GetDrops(ctx context.Context, id string, listServices ServiceLister) (*client.ErasureDrops, error) {
	var erasureSequence, sequence logpos.Sequence
	if id != "" {
		var err error
		if erasureSequence, err = c.ids.parse(id); err != nil {
			return nil, err
		}
		statuses, err := ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, getStatusMethod, &ledger.SequenceRequest{Sequence: erasureSequence})
		if err != nil {
			return nil, err
		}
		sequence = erasureSequence + statuses.Entries[0].Shift
	}
	view, err := c.readCurrentView(ctx) // The map then has every partition.
	if err != nil {
		return nil, err
	}
	counters := dropCounters{sequences: []logpos.Sequence{partitionrpc.AllErasures}}
	if id != "" {
		if counters, err = c.findDropCounters(ctx, view, erasureSequence, sequence); err != nil {
			return nil, err
		}
	}
	services := map[tombstone.ServiceID]*partitionrpc.ServiceDrops{}
	for _, counted := range counters.sequences {
		if err := c.readServiceDrops(ctx, counted, view.Stamp().Sequence, services); err != nil {
			return nil, err
		}
	}
	c.fetchServiceNames(ctx, services, view.Stamp().Sequence)
	if len(listUnnamedServices(services)) > 0 {
		for _, name := range listServices(ctx, view) {
			if service := services[view.DigestService([]byte(name))]; service != nil {
				service.Name = name
			}
		}
	}
	drops := summarizeDrops(services)
	drops.EarlierErasures = counters.earlierIDs
	return drops, nil
}

// readServiceDrops adds to services what the partitions have counted under sequence.
func (c *Client) readServiceDrops(ctx context.Context, sequence, head logpos.Sequence, services map[tombstone.ServiceID]*partitionrpc.ServiceDrops) error {
	ctx, cancel := context.WithTimeout(ctx, ledger.ReadTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDropCalls)
	var mutex sync.Mutex
	for _, placement := range c.agent.Map().Partitions {
		request := &partitionrpc.DropCountRequest{Partition: placement.ID, Sequence: sequence, Head: head}
		group.Go(func() error {
			var response *partitionrpc.DropCountResponse
			if err := c.router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
				response, err = partitionrpc.DropCountMethod.Call(ctx, c.transport, transport.To(leader), request)
				return err
			}); err != nil {
				return status.Errorf(status.Unavailable, "read the drop count of partition %d: %v", request.Partition, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, added := range response.Services {
				addServiceDrops(services, added.ID, added)
			}
			return nil
		})
	}
	return group.Wait()
}

func addServiceDrops[Key comparable](services map[Key]*partitionrpc.ServiceDrops, key Key, added partitionrpc.ServiceDrops) {
	total := cmp.Or(services[key], &partitionrpc.ServiceDrops{ID: added.ID})
	total.Name, total.Count, total.LastSeconds = cmp.Or(total.Name, added.Name), total.Count+added.Count, max(total.LastSeconds, added.LastSeconds)
	services[key] = total
}

// summarizeDrops combines the services without a name into one.
func summarizeDrops(services map[tombstone.ServiceID]*partitionrpc.ServiceDrops) *client.ErasureDrops {
	byName := map[string]*partitionrpc.ServiceDrops{}
	for _, service := range services {
		addServiceDrops(byName, service.Name, *service)
	}
	drops := &client.ErasureDrops{Services: []client.ServiceDrops{}}
	for name, service := range byName {
		described := client.ServiceDrops{ServiceName: name, DroppedRecordCount: service.Count}
		if service.LastSeconds != 0 {
			described.LastDroppedAt = time.Unix(int64(service.LastSeconds), 0).UTC()
		}
		drops.DroppedRecordCount, drops.Services = drops.DroppedRecordCount+service.Count, append(drops.Services, described)
	}
	slices.SortFunc(drops.Services, func(a, b client.ServiceDrops) int {
		return cmp.Or(cmp.Compare(b.DroppedRecordCount, a.DroppedRecordCount), cmp.Compare(a.ServiceName, b.ServiceName))
	})
	return drops
}
