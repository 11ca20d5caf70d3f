package partition

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

func TestRecoveredLogIgnoresEarlierDurableOffsets(t *testing.T) {
	seed, recoveredOffset := &replica{host: new(Host), recoveryCount: 1}, partitionrpc.ComputeOffset(1, 2)
	for index, step := range []struct {
		data            []byte
		expectedDurable uint64
	}{
		{encodeUpdateEntry(kindUpdate, update{Durable: 1}), 0},
		{encodeUpdateEntry(kindCut, update{}), 0},
		{encodeUpdateEntry(kindUpdate, update{Durable: recoveredOffset}), recoveredOffset},
	} {
		if seed.Apply([]multiraft.Entry{{Index: uint64(index + 1), Data: step.data}}); seed.state.Durable != step.expectedDurable {
			t.Fatalf("Durable = %d after entry %d, expected %d", seed.state.Durable, index+1, step.expectedDurable)
		}
	}
}

func TestSpillOfRecoveredLogIsNotCurrentBeforeItsFirstCut(t *testing.T) {
	seed := &replica{ctx: t.Context(), host: new(Host), recoveryCount: 1, state: state{CutOffset: 28}}
	seed.leadership = seed.newLeadership(2)
	seed.leadership.confirmedAt = time.Now()
	for spillThrough, expected := range map[uint64]bool{28: false, partitionrpc.ComputeOffset(1, 30): true} {
		if actual := seed.isSpillCurrentLocked(seed.leadership, spillThrough); actual != expected {
			t.Errorf("isSpillCurrentLocked(%d) = %v, expected %v", spillThrough, actual, expected)
		}
	}
}
