package leader

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

type fixedView struct {
	cluster.View
	clusterMap *cluster.Map
}

func (v fixedView) Map() *cluster.Map { return v.clusterMap }

func (fixedView) LocalID() cluster.NodeID { return 1 }

// startEndedLeader returns a leader of partition 1 with all slots, whose every proposal fails with status.NotLeader.
func startEndedLeader(t *testing.T, fences state.Fences, ownerRecoveryCount uint64) *Leader {
	view := fixedView{clusterMap: &cluster.Map{Partitions: []cluster.Partition{{LogRecoveryCount: ownerRecoveryCount}, {ID: 1}}}}
	l := startLeader(t, &raftlog.Node{View: view, Clock: clusterclock.New(24 * time.Hour)}, state.Machine{
		Config: state.Config{Partition: 1}, State: state.State{OpenSlots: state.SlotSet{{Last: cluster.SlotCount - 1}}, Fences: fences},
	})
	l.log.Group, l.hasEnded = new(multiraft.Group), true
	return l
}

func TestBatchOfABindingFromBeforeARecoveryIsNotProposed(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	tombstones := tombstonetest.OpenSet(t, env, "/tombstones")
	for name, l := range map[string]*Leader{"fence": startEndedLeader(t, state.Fences{0: 2}, 0), "map": startEndedLeader(t, nil, 2)} {
		for recoveryCount, expected := range map[uint64]status.Code{1: status.Unavailable, 2: status.NotLeader} {
			a := appendAttempt{leader: l, request: newSampleRequest()}
			a.request.FollowBinding(&protocol.Binding{TargetSlot: 7, RecoveryCount: recoveryCount})
			decoded := &batches.Decoded{}
			require.NoError(t, decoded.Load(a.request, nil))
			decoded.View = tombstones.View()
			if err := a.tryToPropose(decoded); !status.Is(err, expected) {
				t.Errorf("with the %s, a binding after %d of 2 recoveries got %v, expected %s", name, recoveryCount, err, expected)
			}
		}
	}
}

func TestOldBindingIsLoggedAgain(t *testing.T) {
	l := startEndedLeader(t, nil, 0)
	for ageSeconds, mustPropose := range map[uint64]bool{0: false, idempotency.BindingMarginSeconds - 60: true} {
		a := appendAttempt{leader: l, request: newSampleRequest()}
		a.record = idempotency.NewBinding(a.request.ID, 7, l.log.GetArrivalSeconds()-ageSeconds)
		if err := a.renewBindingIfOld(); status.Is(err, status.NotLeader) != mustPropose || a.record.Diversion.OtherSlot != 7 {
			t.Errorf("a binding of %d s got %v and is %+v, expected slot 7 and a proposal: %t", ageSeconds, err, a.record, mustPropose)
		}
	}
}
