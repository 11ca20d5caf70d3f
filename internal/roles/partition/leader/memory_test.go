package leader

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// newNodeWithFreeBytes returns a Node whose forwardedBudget has only freeBytes left.
func newNodeWithFreeBytes(freeBytes int64) *Node {
	node := NewNode(nil, Config{})
	node.forwardedBudget.TryAcquire(0, maxForwardedBytes-freeBytes, 0)
	return node
}

func TestForwardedRequestReservesItsBodyAndRows(t *testing.T) {
	local := newSampleRequest()
	remote, expectedBytes := forwardRequest(t, local), int64(forwardedCopyCount*len(local.Body)+20*record.RowBytes)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := newNodeWithFreeBytes(expectedBytes-1).reserveFromBudget(canceled, remote); !status.Is(err, status.Unavailable) {
		t.Fatalf("reserveMemory() over budget = %v, expected Unavailable", err)
	}
	if byteCount, err := newNodeWithFreeBytes(expectedBytes).reserveFromBudget(t.Context(), remote); err != nil || byteCount != expectedBytes {
		t.Fatalf("reserveMemory() = %d, %v, expected %d", byteCount, err, expectedBytes)
	}
}

func TestLightCallerOutlastsAFloodAtItsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLeader(t, nil, state.Machine{})
		require.NoError(t, l.node.forwardedBudget.Acquire(t.Context(), 1, maxForwardedBytes, 0))
		reserveForCaller := func(callerHash uint32) error {
			sent, received := newSampleRequest(), new(protocol.AppendRequest)
			sent.CallerHash = callerHash
			encoded, err := sent.AppendBinary(nil)
			require.NoError(t, err)
			require.NoError(t, received.UnmarshalBinary(encoded))
			_, err = l.reserveAsLeader(t.Context(), received)
			return err
		}
		for range 2 {
			time.Sleep(time.Second)
			for range 64 {
				go func() {
					if err := reserveForCaller(1); !status.Is(err, status.Overloaded) {
						t.Errorf("the flood got %v, expected Overloaded", err)
					}
				}()
			}
		}
		synctest.Wait()
		time.AfterFunc(2*time.Second, func() { l.node.forwardedBudget.Release(1, maxForwardedBytes) })
		if err := reserveForCaller(2); err != nil {
			t.Errorf("the light caller got %v", err)
		}
		time.Sleep(time.Minute)
	})
}
