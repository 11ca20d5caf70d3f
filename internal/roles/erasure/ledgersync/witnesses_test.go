package ledgersync

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// witnessCluster has a caller, and the witnesses 1 to 4, each of which has the ledger through its element of sequences.
type witnessCluster struct {
	*testing.T
	network   *simnet.Network
	caller    *Syncer
	sequences [5]atomic.Uint64
	// responseDelay is the time.Duration between the check of a witness and its response.
	responseDelay atomic.Int64
}

func runWitnessTest(t *testing.T, run func(*witnessCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &witnessCluster{T: t, network: simnet.New(1)}
		for id := range cluster.NodeID(len(c.sequences)) {
			endpoint := peertest.OpenTransport(t, c.network.AddHost(peertest.GetHostName(id+1)).NewEnv(vfs.NewMem()), id+1)
			defer endpoint.Close()
			c.caller = &Syncer{transport: endpoint}
			c.sequences[id].Store(10)
			storeEntriesMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *ledger.SequenceRequest) (*ledger.SequenceRequest, error) {
				stored := c.sequences[id].Load()
				if stored < uint64(request.Sequence) {
					return nil, status.Errorf(status.Conflict, "the witness lacks sequence %d", request.Sequence)
				}
				time.Sleep(time.Duration(c.responseDelay.Load()))
				return &ledger.SequenceRequest{Sequence: logpos.Sequence(stored)}, nil
			})
		}
		run(c)
	})
}

func (c *witnessCluster) rollBack(nodes ...cluster.NodeID) {
	for _, node := range nodes {
		c.sequences[node-1].Store(0)
	}
}

func (c *witnessCluster) checkWitnessed(isExpected bool, sequence logpos.Sequence, replicas []cluster.Replica) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	if err := c.caller.waitForReplicas(ctx, replicas, sequence); (err == nil) != isExpected {
		c.Errorf("waitForReplicas(%v, %d) = %v, expected success: %t", replicas, sequence, err, isExpected)
	}
}

func listReplicas(nodes ...cluster.NodeID) (replicas []cluster.Replica) {
	for _, node := range nodes {
		replicas = append(replicas, cluster.Replica{Node: node, State: cluster.ReplicaActive})
	}
	return replicas
}

func TestCachedWitnessCountsOnlyForItsSequenceAndItsLog(t *testing.T) {
	runWitnessTest(t, func(c *witnessCluster) {
		c.rollBack(3, 4)
		c.checkWitnessed(true, 10, listReplicas(1, 2, 3))
		c.checkWitnessed(false, 11, listReplicas(1, 2, 3))
		c.checkWitnessed(false, 10, listReplicas(1, 3, 4))
		leaving := listReplicas(1, 2, 3)
		leaving[1].State = cluster.ReplicaDestroying
		c.checkWitnessed(false, 10, leaving)

		c.network.Isolate(peertest.GetHostName(c.caller.transport.LocalID()))
		c.checkWitnessed(true, 10, listReplicas(1, 2, 4))
		c.checkWitnessed(true, 9, listReplicas(1, 2, 3))
	})
}

func TestUseOfACachedWitnessDoesNotExtendItsValidity(t *testing.T) {
	runWitnessTest(t, func(c *witnessCluster) {
		c.rollBack(3)
		c.checkWitnessed(true, 10, listReplicas(1, 2, 3))
		c.rollBack(2)
		time.Sleep(witnessValidity / 2)
		c.checkWitnessed(true, 10, listReplicas(1, 2, 3))
		time.Sleep(witnessValidity / 2)
		c.checkWitnessed(false, 10, listReplicas(1, 2, 3))
	})
}

func TestLateResponseOfARolledBackWitnessIsNotCached(t *testing.T) {
	runWitnessTest(t, func(c *witnessCluster) {
		c.responseDelay.Store(int64(witnessValidity))
		time.AfterFunc(witnessValidity/2, func() { c.rollBack(1, 2, 3) })
		c.checkWitnessed(true, 10, listReplicas(1, 2, 3))
		c.checkWitnessed(false, 10, listReplicas(1, 2, 3))
	})
}

func TestReportOfALeaderEndsWithTheValidityOfItsWitnesses(t *testing.T) {
	for age := time.Duration(0); age < 2*witnessValidity; age += witnessValidity / 8 {
		runWitnessTest(t, func(c *witnessCluster) {
			c.rollBack(3)
			c.checkWitnessed(true, 10, listReplicas(1, 2, 3))
			witnessedAt := time.Now()
			time.Sleep(age)
			report := WitnessReport{RequestedAt: time.Now(), Sequence: c.caller.findWitnessedSequence(listReplicas(1, 2, 3), maxReportedAge)}
			if report.Covers(11) || age < refreshAge && !report.Covers(10) {
				c.Errorf("the report %+v at the age %s, expected one that covers sequence 10 and not 11", report, age)
			}
			if time.Sleep(witnessValidity - time.Since(witnessedAt)); report.Covers(10) {
				c.Errorf("the report at the age %s outlasts its witnesses", age)
			}
		})
	}
}

func TestRefreshReportsWhatTwoWitnessesHaveWithoutAWait(t *testing.T) {
	runWitnessTest(t, func(c *witnessCluster) {
		c.sequences[0].Store(30)
		c.sequences[1].Store(20)
		require.NoError(c, c.caller.callWitnesses(c.Context(), listReplicas(1, 2), 0))
		if sequence := c.caller.findWitnessedSequence(listReplicas(1, 2), maxReportedAge); sequence != 20 {
			c.Errorf("the witnessed sequence is %d, expected 20", sequence)
		}
	})
}

func TestOneReplicaIsNoQuorumOfWitnesses(t *testing.T) {
	runWitnessTest(t, func(c *witnessCluster) {
		c.checkWitnessed(false, 0, listReplicas(2))
		c.checkWitnessed(false, 0, nil)
	})
}
