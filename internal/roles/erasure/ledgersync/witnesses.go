package ledgersync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const (
	// witnessValidity is how long after a call its response counts for later batches. It is shorter than the restore of a node.
	witnessValidity = 2 * time.Second
	// A WitnessReport spends up to maxReportedAge of that on the partition leader, and the rest on the node of the batch.
	maxReportedAge = time.Second
	// The leader asks the witnesses again at refreshAge, for up to maxRefreshCount partitions at a time.
	refreshAge      = 600 * time.Millisecond
	maxRefreshCount = 64
)

// WitnessReport is a result of GetWitnessedSequence on the leader of a partition. A node gets batches of
// all partitions, so without it nearly each one would make its own calls.
type WitnessReport struct {
	Sequence logpos.Sequence
	// RequestedAt is a time of this node before that call.
	RequestedAt time.Time
}

// Covers reports whether r replaces WaitForWitnesses for sequence.
func (r WitnessReport) Covers(sequence logpos.Sequence) bool {
	return r.Sequence >= sequence && time.Since(r.RequestedAt) < witnessValidity-maxReportedAge
}

// witnessResponse states that a node has had the ledger through sequence at or after time.
type witnessResponse struct {
	sequence logpos.Sequence
	time     time.Time
}

// storeEntriesMethod is served by every node. It returns the sequence that the tombstone set has durably, once that has reached the requested one.
var storeEntriesMethod = transport.NewMethod[ledger.SequenceRequest, ledger.SequenceRequest]("erasure.store_entries")

func (s *Syncer) handleStoreEntries(ctx context.Context, from cluster.NodeID, request *ledger.SequenceRequest) (*ledger.SequenceRequest, error) {
	for {
		syncContext, cancel := context.WithTimeout(ctx, parentTimeout)
		view, err := s.tombstones.WaitFor(syncContext, request.Sequence)
		if cancel(); err == nil {
			return &ledger.SequenceRequest{Sequence: view.Stamp().Sequence}, nil
		} else if ctx.Err() != nil {
			return nil, err
		}
		// This node may be cut off from the controllers, which the caller has just reached.
		if delta := s.fetchFromPeers(ctx, []cluster.NodeID{from}, fetchTimeout, &deltaRequest{After: s.tombstones.View().Stamp().Sequence}); delta != nil {
			if _, err := s.applyDelta(delta, nil); err != nil {
				return nil, err
			}
		}
	}
}

// WaitForWitnesses returns once ledger.WitnessCount log replicas of partition have stored the ledger through sequence.
// If the controllers are restored from older snapshots, every quorum of that log then has a node that proves it (I14).
func (s *Syncer) WaitForWitnesses(ctx context.Context, partition cluster.PartitionID, sequence logpos.Sequence) error {
	replicas, err := s.listLogReplicas(partition)
	if err != nil {
		return err
	}
	return s.waitForReplicas(ctx, replicas, sequence)
}

// GetWitnessedSequence returns WitnessReport.Sequence for partition, or 0. It never waits, and keeps the result current while it is called.
func (s *Syncer) GetWitnessedSequence(partition cluster.PartitionID) logpos.Sequence {
	replicas, _ := s.listLogReplicas(partition) // There is no witness without a replica.
	if s.findWitnessedSequence(replicas, refreshAge) == 0 {
		select {
		case s.stalePartitions <- partition:
		default:
		}
	}
	return s.findWitnessedSequence(replicas, maxReportedAge)
}

// runWitnessRefresh asks the witnesses of each of s.stalePartitions at most once in maxReportedAge-refreshAge.
func (s *Syncer) runWitnessRefresh(ctx context.Context) {
	deadlines := map[cluster.PartitionID]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case partition := <-s.stalePartitions:
			replicas, err := s.listLogReplicas(partition)
			if err != nil || time.Now().Before(deadlines[partition]) {
				continue
			}
			deadlines[partition] = time.Now().Add(maxReportedAge - refreshAge)
			s.goroutines.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, maxReportedAge)
				defer cancel()
				// A batch needs only the start of its epoch, so no witness has to fetch the newest entries.
				_ = s.callWitnesses(ctx, replicas, 0) // The node of a batch then calls them itself.
			})
		}
	}
}

func (s *Syncer) listLogReplicas(partition cluster.PartitionID) ([]cluster.Replica, error) {
	placement := s.agent.Map().FindPartition(partition)
	if placement == nil {
		return nil, fmt.Errorf("the map of this node lacks partition %d", partition)
	}
	return placement.Log, nil
}

// isNoWitness is false for a joining or leaving replica, which can be a voter, and the only one beside the leader that is up.
func isNoWitness(replica cluster.Replica) bool { return replica.State == cluster.ReplicaDestroying }

func (s *Syncer) waitForReplicas(ctx context.Context, replicas []cluster.Replica, sequence logpos.Sequence) error {
	if s.findWitnessedSequence(replicas, witnessValidity) >= max(sequence, 1) {
		return nil
	}
	return s.callWitnesses(ctx, replicas, sequence)
}

func (s *Syncer) callWitnesses(ctx context.Context, replicas []cluster.Replica, sequence logpos.Sequence) error {
	replicas = slices.DeleteFunc(slices.Clone(replicas), isNoWitness)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(replicas))
	for _, replica := range replicas {
		calls.Go(func() {
			// The response can arrive any time after the witness has sent it.
			calledAt := time.Now()
			stored, err := storeEntriesMethod.Call(ctx, s.transport, transport.To(replica.Node), &ledger.SequenceRequest{Sequence: sequence})
			if err == nil {
				s.witnesses.Store(replica.Node, witnessResponse{stored.Sequence, calledAt})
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
	// The map of this node can be so old that it has fewer replicas than a commit needs.
	return cmp.Or(errors.Join(errs...), status.Errorf(status.Unavailable, "the map of this node has %d log replicas, expected %d", len(replicas), ledger.WitnessCount))
}

// findWitnessedSequence returns the highest that ledger.WitnessCount of replicas have had within maxAge, or 0.
func (s *Syncer) findWitnessedSequence(replicas []cluster.Replica, maxAge time.Duration) logpos.Sequence {
	sequences := make([]logpos.Sequence, 0, 8)
	for _, replica := range replicas {
		if value, isFound := s.witnesses.Load(replica.Node); isFound && !isNoWitness(replica) && time.Since(value.(witnessResponse).time) < maxAge {
			sequences = append(sequences, value.(witnessResponse).sequence)
		}
	}
	if len(sequences) < ledger.WitnessCount {
		return 0
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-ledger.WitnessCount]
}
