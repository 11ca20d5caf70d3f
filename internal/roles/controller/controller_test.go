package controller

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/placement"
)

// commitDraft returns the state after prepare, without a control group.
func commitDraft(t testing.TB, base *state, prepare func(*mapBuilder)) *state {
	t.Helper()
	d := &mapBuilder{base: base, change: change{Header: base.header, Nodes: map[cluster.NodeID]*nodeRecord{}}}
	prepare(d)
	d.assignVersions()
	next, err := base.apply(&d.change)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// newPlacedState returns nodes 1 to nodeCount at boot 1, all up, with their first placement.
func newPlacedState(t testing.TB, nodeCount int) (*state, *liveness) {
	l := newLiveness()
	registered := commitDraft(t, newEmptyState(), func(d *mapBuilder) {
		for id := cluster.NodeID(1); int(id) <= nodeCount; id++ {
			*d.editNode(id) = nodeRecord{Node: cluster.Node{ID: id, Roles: cluster.AllRoles}, Boot: 1}
			l.recordJoin(id)
		}
		d.Header.NextEpoch = 1
	})
	return commitDraft(t, registered, func(d *mapBuilder) {
		plan, err := placement.AddPartitions(l.buildInput(registered, time.Minute), 0)
		if err != nil {
			t.Fatal(err)
		}
		d.setPlan(plan)
	}), l
}

// newTestLeadership returns a leadership without a control group, which can only receive heartbeats.
func newTestLeadership(current *state, heard *liveness) *leadership {
	l := &leadership{Service: &Service{config: Config{Clock: clusterclock.New(0), LedgerHead: func() logpos.Sequence { return 42 }}}, liveness: heard, mapBandwidth: newBandwidth(mapBytesPerSecond)}
	l.state.Store(current)
	l.completed.Store(&current.clusterMap.Partitions[0].InitialStamp)
	return l
}

func TestDeltaFromEveryVersionYieldsCurrentMap(t *testing.T) {
	placed, _ := newPlacedState(t, 9)
	rebooted := commitDraft(t, placed, func(d *mapBuilder) { d.editNode(2).Boot++ })
	if rebooted.MapVersion != placed.MapVersion || rebooted.RegistryVersion != placed.RegistryVersion+1 {
		t.Fatalf("header after a boot = %+v, expected only the registry version of %+v to rise", rebooted.header, placed.header)
	}
	retired := commitDraft(t, rebooted, func(d *mapBuilder) { d.retireNode(3) })
	current := commitDraft(t, retired, func(d *mapBuilder) { d.editNode(4).PeerAddress = "moved:7000" })
	if delta := current.buildDelta(retired.MapVersion); len(delta.Nodes) != 1 || len(delta.Partitions) != 0 || len(delta.Slots) != 0 {
		t.Fatalf("delta = %+v, expected one node", delta)
	}
	var cache deltaCache
	for _, known := range []*state{newEmptyState(), placed, retired, placed} {
		encoded, err := cache.encodeDelta(current, known.MapVersion)
		if err != nil {
			t.Fatal(err)
		}
		delta, err := cluster.DecodeDelta(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := known.clusterMap.Apply(delta); err != nil || !reflect.DeepEqual(actual, current.clusterMap) {
			t.Fatalf("map from version %d = %+v, %v, expected %+v", known.MapVersion, actual, err, current.clusterMap)
		}
	}
}

func TestDelayedHeartbeatsAreIgnored(t *testing.T) {
	current, l := newPlacedState(t, 3)
	send := func(id cluster.NodeID, sequence, term uint64) {
		l.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Sequence: sequence, Report: &cluster.Report{Leaders: []cluster.LeaderReport{{Term: term}}}})
	}
	send(1, 2, 5)
	send(1, 1, 4)
	send(2, 1, 3)
	if leader := l.buildInput(current, time.Minute).Leaders[0]; leader.Node != 1 || leader.Report.Term != 5 {
		t.Fatalf("leader = %+v, expected node 1 in term 5", leader)
	}
	known := l.buildHints(HintVersion{}).Version
	send(3, 1, 6)
	if hints := l.buildHints(known); !reflect.DeepEqual(hints.Leaders, map[cluster.PartitionID]cluster.NodeID{0: 3}) {
		t.Fatalf("hints = %+v, expected node 3 as the leader of partition 0", hints)
	}
}

func TestSilentAndSlowNodesAreDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, l := newPlacedState(t, 4)
		for sequence := range uint64(10) {
			time.Sleep(time.Second)
			for id, latency := range map[cluster.NodeID]time.Duration{1: time.Millisecond, 2: time.Millisecond, 3: time.Second} {
				l.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Sequence: sequence, SyncLatency: latency, Report: &cluster.Report{Serving: true}})
			}
			l.detectFailures(current)
		}
		expected := map[cluster.NodeID]placement.NodeCondition{1: {Up: true, Stable: true}, 2: {Up: true, Stable: true}, 3: {Up: true, Slow: true}, 4: {Down: true, Lost: true}}
		if actual := l.buildInput(current, 8*time.Second).Nodes; !reflect.DeepEqual(actual, expected) {
			t.Fatalf("conditions = %+v, expected %+v", actual, expected)
		}
	})
}

func TestDrainCountsAReplacedNodeOnlyWhileItIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		placed, l := newPlacedState(t, 4)
		// Node 4 has booted under the name of node 3.
		current := commitDraft(t, placed, func(d *mapBuilder) { d.editNode(3).Replaced = true })
		if err := checkRemainingNodes(current, l.listStatuses(current), current.nodes[4], 2); err != nil {
			t.Fatalf("drain while node 3 is up: %v", err)
		}
		for sequence := range uint64(10) {
			time.Sleep(time.Second)
			for _, id := range []cluster.NodeID{1, 2, 4} {
				l.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Sequence: sequence, Report: &cluster.Report{}})
			}
			l.detectFailures(current)
		}
		if err := checkRemainingNodes(current, l.listStatuses(current), current.nodes[4], 2); !status.Is(err, status.Conflict) {
			t.Fatalf("drain while node 3 is down: error = %v, expected a conflict", err)
		}
	})
}

func TestSelectControlMembers(t *testing.T) {
	current, l := newPlacedState(t, 6)
	for name, test := range map[string]struct {
		conditions        map[cluster.NodeID]placement.NodeCondition
		members, expected []uint64
	}{
		"grows to five":                      {nil, []uint64{4, 5, 6}, []uint64{1, 2, 4, 5, 6}},
		"keeps an unregistered voter":        {nil, []uint64{1, 2, 99}, []uint64{1, 2, 3, 4, 99}},
		"keeps a member that is down":        {map[cluster.NodeID]placement.NodeCondition{1: {}}, []uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4, 5}},
		"replaces a lost member":             {map[cluster.NodeID]placement.NodeCondition{1: {Lost: true}}, []uint64{1, 2, 3, 4, 5}, []uint64{2, 3, 4, 5, 6}},
		"removes a replaced member of three": {map[cluster.NodeID]placement.NodeCondition{1: {Lost: true}, 5: {}, 6: {}}, []uint64{1, 2, 3}, []uint64{2, 3, 4}},
		"keeps it without a successor":       {map[cluster.NodeID]placement.NodeCondition{1: {Lost: true}, 6: {}}, []uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4, 5}},
	} {
		input := l.buildInput(current, time.Minute)
		for id, condition := range test.conditions {
			input.Nodes[id] = condition
		}
		if actual := slices.Sorted(slices.Values(selectControlMembers(current, input, test.members, true))); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: members = %v, expected %v", name, actual, test.expected)
		}
	}
}

// BenchmarkHeartbeat measures the work of the leader of 1,000 nodes for one
// heartbeat with 5 replicas, including both codecs but not the network.
func BenchmarkHeartbeat(b *testing.B) {
	current, heard := newPlacedState(b, 1000)
	l := newTestLeadership(current, heard)
	report := &cluster.Report{
		Acknowledgements: slices.Repeat([]cluster.Acknowledgement{{Kind: cluster.ConsumerStorage, Epoch: 1234}}, 12),
		Replicas:         slices.Repeat([]cluster.ReplicaReport{{Epoch: 1234, Through: 1 << 30, StoredBytes: 1 << 30}}, 5),
		Leaders:          []cluster.LeaderReport{{Members: make([]cluster.Epoch, 3), Synced: make([]cluster.Epoch, 5), OpenSlots: make([]cluster.SlotRange, 1)}},
	}
	encoded, err := transport.AppendEncoded(nil, &HeartbeatRequest{Boot: 1, Report: report, MapVersion: current.MapVersion}, 0)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		request, err := transport.Decode[HeartbeatRequest](encoded)
		if err != nil {
			b.Fatal(err)
		}
		request.HintVersion = heard.version
		response, err := l.receiveHeartbeat(b.Context(), 1, request)
		if err == nil {
			_, err = transport.AppendEncoded(nil, response, 0)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(encoded)), "request-bytes")
}
