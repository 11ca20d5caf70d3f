package partition

import (
	"bytes"
	"context"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func newSampleRequest() *AppendRequest {
	var batch workload.Batch
	workload.New(workload.Config{Seed: 1, BatchSize: 20}).NewGenerator(0).Next(&batch, time.Unix(1e9, 0))
	return &AppendRequest{RecordCount: 20, Partition: 3, Signal: batch.Signal, ID: Digest{1}, IDIsDerived: true, PayloadDigest: Digest{2}, Body: batch.Body}
}

func forwardRequest(t testing.TB, request *AppendRequest) *AppendRequest {
	data, err := request.AppendBinary([]byte("prefix"))
	received := new(AppendRequest)
	if err == nil {
		err = received.UnmarshalBinary(data[len("prefix"):])
	}
	if err != nil {
		t.Fatal(err)
	}
	return received
}

func TestForwardedRequestBecomesTheSameEntry(t *testing.T) {
	local := newSampleRequest()
	remote := forwardRequest(t, forwardRequest(t, local))
	var entries [2][]byte
	for index, request := range []*AppendRequest{local, remote} {
		var inspected inspection
		if err := inspected.load(request); err != nil || len(inspected.batch.Rows) != 20 {
			t.Fatalf("load() gave %d rows and %v, expected 20", len(inspected.batch.Rows), err)
		}
		entries[index] = inspected.encodeEntry(request, &idempotency.Record{ID: request.ID, PayloadDigest: request.PayloadDigest})

		inspected.batch.Rows, inspected.erasedCount = inspected.batch.Rows[1:], 1
		inspected.isModified = true
		var logged record.Batch
		if err := DecodeEntryRows(&logged, inspected.encodeEntry(request, &idempotency.Record{})); err != nil || len(logged.Rows) != 19 {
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

func TestForwardedRequestReservesItsBodyAndRows(t *testing.T) {
	local := newSampleRequest()
	remote, expectedBytes := forwardRequest(t, local), int64(forwardedCopyCount*len(local.Body)+20*record.RowBytes)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := remote.reserveMemory(canceled, semaphore.NewWeighted(expectedBytes-1), new(waiterLimiter), forwardedWaitTimeout); !status.Is(err, status.Unavailable) {
		t.Fatalf("reserveMemory() over budget = %v, expected Unavailable", err)
	}
	if byteCount, err := remote.reserveMemory(t.Context(), semaphore.NewWeighted(expectedBytes), new(waiterLimiter), forwardedWaitTimeout); err != nil || byteCount != expectedBytes {
		t.Fatalf("reserveMemory() = %d, %v, expected %d", byteCount, err, expectedBytes)
	}
}

func FuzzForwardedRequest(f *testing.F) {
	data, _ := newSampleRequest().AppendBinary(nil)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request AppendRequest
		if request.UnmarshalBinary(data) != nil {
			return
		}
		if again := forwardRequest(t, &request); !reflect.DeepEqual(*again, request) {
			t.Fatalf("forwarding %+v gave %+v", request, again)
		}
		_ = new(inspection).load(&request)
	})
}

// movingView has slot 256 on its way from partition 0, which node 2 leads, to partition 3.
type movingView struct{ cluster.View }

func (movingView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 2 }
func (movingView) IsDown(cluster.NodeID) bool                     { return false }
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
		appendMovedMethod.Handle(startTransport(2), func(context.Context, cluster.NodeID, *AppendRequest) (*AppendResponse, error) {
			if arrivalCount.Add(1) == 1 {
				network.ResetConnections(cluster.NodeID(2).String())
			}
			return &AppendResponse{}, nil
		})
		r := &replica{partition: 3, host: &Host{Config: Config{View: movingView{}, Router: routing.NewRouter(movingView{}), Transport: startTransport(1)}}}
		if _, err := r.forwardMoving(t.Context(), newSampleRequest(), nil); !status.Is(err, status.Unavailable) || arrivalCount.Load() != 1 {
			t.Fatalf("forwardMoving() = %v after %d arrivals, expected unavailable after 1", err, arrivalCount.Load())
		}
	})
}
