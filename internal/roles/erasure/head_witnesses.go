package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
)

// witnessCount is the number of log replicas that commit a batch.
const witnessCount = 2

// storeEntriesMethod is served by every node. It returns once the tombstone set has the sequence durably.
var storeEntriesMethod = transport.NewMethod[sequenceRequest, struct{}]("erasure.store_entries")

func (c *Client) handleStoreEntries(ctx context.Context, from cluster.NodeID, request *sequenceRequest) (*struct{}, error) {
	for {
		syncContext, cancel := context.WithTimeout(ctx, parentTimeout)
		_, err := c.tombstones.WaitFor(syncContext, request.Sequence)
		if cancel(); err == nil || ctx.Err() != nil {
			return &struct{}{}, err
		}
		// This node may be cut off from the controllers, which the caller has just reached.
		if delta := c.fetchFromPeers(ctx, []cluster.NodeID{from}, fetchTimeout, &deltaRequest{After: c.tombstones.View().Stamp().Sequence}); delta != nil {
			if err := c.tombstones.Apply(*delta); err != nil {
				return nil, err
			}
		}
	}
}

// waitForWitnesses returns once witnessCount log replicas of partition have stored the ledger through sequence.
// If the controllers are restored from older snapshots, every quorum of that log then has a node that proves it (I14).
func (c *Client) waitForWitnesses(ctx context.Context, partition cluster.PartitionID, sequence uint64) error {
	placement := c.agent.Map().FindPartition(partition)
	if placement == nil {
		return fmt.Errorf("the map of this node lacks partition %d", partition)
	}
	// A joining or leaving replica can be a voter, and the only one beside the leader that is up.
	replicas := slices.DeleteFunc(slices.Clone(placement.Log), func(replica cluster.Replica) bool { return replica.State == cluster.ReplicaDestroying })
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(replicas))
	for _, replica := range replicas {
		calls.Go(func() {
			_, err := storeEntriesMethod.Call(ctx, c.transport, transport.To(replica.Node), &sequenceRequest{Sequence: sequence})
			results <- err
		})
	}
	var errs []error
	for resultCount := 1; resultCount <= len(replicas); resultCount++ {
		if err := <-results; err != nil {
			errs = append(errs, err)
		} else if resultCount-len(errs) == witnessCount {
			return nil
		}
	}
	return errors.Join(errs...)
}

// waitForRollbackCheck is controller.Service.WaitForRollbackCheck. lacksWitnesses is set if the controllers
// may have lost the entry of an acknowledged late link, and only silent nodes could prove it.
func (s *Service) waitForRollbackCheck(ctx context.Context) (isConfirmed, lacksWitnesses bool, err error) {
	if isConfirmed, err = s.controller.WaitForRollbackCheck(ctx); isConfirmed || err != nil {
		return isConfirmed, false, err
	}
	silentCount, err := s.controller.CountSilentLogReplicas(ctx)
	return false, silentCount >= witnessCount, err
}
