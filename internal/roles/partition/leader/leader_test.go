package leader

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/spill"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// startLeader returns the leader of a log without a Raft group.
func startLeader(t *testing.T, node *raftlog.Node, machine state.Machine) *Leader {
	log := &raftlog.Log{Node: node, Context: t.Context(), Machine: machine}
	l := NewNode(nil, Config{}).StartTermLocked(log, nil, spill.NewWriter(log, nil, nil, new(spill.Limits)), 2)
	close(l.isConfirmed)
	return l
}

func newSampleRequest() *protocol.AppendRequest {
	var batch workload.Batch
	workload.New(workload.Config{Seed: 1, BatchSize: 20}).NewGenerator(0).Next(&batch, time.Unix(1e9, 0))
	return &protocol.AppendRequest{RecordCount: 20, Partition: 3, Signal: batch.Signal, ID: protocol.Digest{1}, IDIsDerived: true, PayloadDigest: protocol.Digest{2}, Body: batch.Body}
}

func forwardRequest(t testing.TB, request *protocol.AppendRequest) *protocol.AppendRequest {
	data, err := request.AppendBinary([]byte("prefix"))
	received := new(protocol.AppendRequest)
	if err == nil {
		err = received.UnmarshalBinary(data[len("prefix"):])
	}
	if err != nil {
		t.Fatal(err)
	}
	return received
}

func TestSpillOfRecoveredLogIsNotCurrentBeforeItsFirstCut(t *testing.T) {
	seed := startLeader(t, nil, state.Machine{Config: state.Config{RecoveryCount: 1}, State: state.State{CutOffset: 28}})
	seed.confirmedAt = time.Now()
	for spillThrough, expected := range map[logpos.Offset]bool{28: false, partitionrpc.ComputeOffset(1, 30): true} {
		if actual := seed.isSpillCurrentLocked(spillThrough); actual != expected {
			t.Errorf("isSpillCurrentLocked(%d) = %v, expected %v", spillThrough, actual, expected)
		}
	}
}

// movingView has slot 256 on its way from partition 0, which node 2 leads, to partition 3.
type movingView struct{ cluster.View }

func (movingView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 2 }

func (movingView) IsDown(cluster.NodeID) bool { return false }

func (movingView) Map() *cluster.Map {
	return &cluster.Map{Slots: []cluster.SlotAssignment{{SlotRange: cluster.SlotRange{First: 256, Last: 256}, Partition: 3, MovingFrom: new(cluster.PartitionID)}}}
}

func TestBatchOfAMovingSlotIsNotResentAfterAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret := simnet.New(1), security.GenerateSecret()
		startTransport := func(id cluster.NodeID) *transport.Transport {
			started, err := transport.New(network.AddHost(id.String()).NewEnv(nil), transport.Config{
				LocalID: id, ListenAddress: id.String() + ":1", Secret: secret,
				ResolveAddress: func(id cluster.NodeID) (string, bool) { return id.String() + ":1", true },
			})
			require.NoError(t, err)
			t.Cleanup(func() { _ = started.Close() })
			return started
		}
		var arrivalCount atomic.Int32
		protocol.AppendMethod.Handle(startTransport(2), func(context.Context, cluster.NodeID, *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			if arrivalCount.Add(1) == 1 {
				network.ResetConnections(cluster.NodeID(2).String())
			}
			return &protocol.AppendResponse{}, nil
		})
		node := &raftlog.Node{View: movingView{}, Router: routing.NewRouter(movingView{}), Transport: startTransport(1)}
		l := startLeader(t, node, state.Machine{Config: state.Config{Partition: 3}})
		l.log.Group = new(multiraft.Group)
		if _, err := l.handleAppend(t.Context(), newSampleRequest()); !status.Is(err, status.Unavailable) || arrivalCount.Load() != 1 {
			t.Fatalf("handleAppend() = %v after %d arrivals, expected unavailable after 1", err, arrivalCount.Load())
		}
	})
}

func TestForwardedRequestBecomesTheSameEntry(t *testing.T) {
	local := newSampleRequest()
	remote := forwardRequest(t, forwardRequest(t, local))
	var entries [2][]byte
	for index, request := range []*protocol.AppendRequest{local, remote} {
		var decoded batches.Decoded
		if err := decoded.Load(request, nil); err != nil || len(decoded.Batch.Rows) != 20 {
			t.Fatalf("load() gave %d rows and %v, expected 20", len(decoded.Batch.Rows), err)
		}
		entries[index] = decoded.EncodeEntry(request, &idempotency.Record{ID: request.ID, PayloadDigest: request.PayloadDigest})

		decoded.Batch.Rows, decoded.ErasedCount = decoded.Batch.Rows[1:], 1
		decoded.IsModified = true
		var logged record.Batch
		if err := logentry.DecodeRows(&logged, decoded.EncodeEntry(request, &idempotency.Record{})); err != nil || len(logged.Rows) != 19 {
			t.Fatalf("the entry after a drop has %d rows and %v, expected 19", len(logged.Rows), err)
		}
	}
	if !bytes.Equal(entries[0], entries[1]) || remote.Partition != 3 || remote.Signal != local.Signal || !remote.IDIsDerived {
		t.Fatalf("forwarded request %+v gives another entry than the local one", remote)
	}
	local.Body = local.Body[:10]
	if _, err := local.AppendBinary(nil); !status.Is(err, status.InvalidArgument) {
		t.Fatalf("AppendBinary() of a truncated body = %v, expected InvalidArgument", err)
	}
}
