package ledgersync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// witnessValidity is how long after a call its response counts for later batches. It is shorter than the restore of a node.
const witnessValidity = 2 * time.Second

// witnessResponse states that a node has had the ledger through sequence at or after time.
type witnessResponse struct {
	sequence uint64
	time     time.Time
}

// storeEntriesMethod is served by every node. It returns once the tombstone set has the sequence durably.
var storeEntriesMethod = transport.NewMethod[ledger.SequenceRequest, struct{}]("erasure.store_entries")

func (s *Syncer) handleStoreEntries(ctx context.Context, from cluster.NodeID, request *ledger.SequenceRequest) (*struct{}, error) {
	for {
		syncContext, cancel := context.WithTimeout(ctx, parentTimeout)
		_, err := s.tombstones.WaitFor(syncContext, request.Sequence)
		if cancel(); err == nil || ctx.Err() != nil {
			return &struct{}{}, err
		}
		// This node may be cut off from the controllers, which the caller has just reached.
		if delta := s.fetchFromPeers(ctx, []cluster.NodeID{from}, fetchTimeout, &deltaRequest{After: s.tombstones.View().Stamp().Sequence}); delta != nil {
			if err := s.tombstones.Apply(*delta); err != nil {
				return nil, err
			}
		}
	}
}

// WaitForWitnesses returns once ledger.WitnessCount log replicas of partition have stored the ledger through sequence.
// If the controllers are restored from older snapshots, every quorum of that log then has a node that proves it (I14).
func (s *Syncer) WaitForWitnesses(ctx context.Context, partition cluster.PartitionID, sequence uint64) error {
	placement := s.agent.Map().FindPartition(partition)
	if placement == nil {
		return fmt.Errorf("the map of this node lacks partition %d", partition)
	}
	return s.waitForReplicas(ctx, placement.Log, sequence)
}

func (s *Syncer) waitForReplicas(ctx context.Context, replicas []cluster.Replica, sequence uint64) error {
	// A joining or leaving replica can be a voter, and the only one beside the leader that is up.
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica cluster.Replica) bool { return replica.State == cluster.ReplicaDestroying })
	if s.countRecentWitnesses(replicas, sequence) >= ledger.WitnessCount {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(replicas))
	for _, replica := range replicas {
		calls.Go(func() {
			// The response can arrive any time after the witness has sent it.
			calledAt := time.Now()
			_, err := storeEntriesMethod.Call(ctx, s.transport, transport.To(replica.Node), &ledger.SequenceRequest{Sequence: sequence})
			if err == nil {
				s.witnesses.Store(replica.Node, witnessResponse{sequence, calledAt})
			}
			results <- err
		})
	}
	var errs []error
	for resultCount := 1; resultCount <= len(replicas); resultCount++ {
		if err := <-results; err != nil {
			errs = append(errs, err)
		} else if resultCount-len(errs) == ledger.WitnessCount {
			return nil
		}
	}
	return errors.Join(errs...)
}

func (s *Syncer) countRecentWitnesses(replicas []cluster.Replica, sequence uint64) (count int) {
	for _, replica := range replicas {
		if value, isFound := s.witnesses.Load(replica.Node); isFound && value.(witnessResponse).sequence >= sequence && time.Since(value.(witnessResponse).time) < witnessValidity {
			count++
		}
	}
	return count
}
