package catalog

import (
	"reflect"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/placement"
)

func TestCommitIsRefused(t *testing.T) {
	for name, interfere := range map[string]func(*model, *Commit){
		"later attempt":   func(m *model, _ *Commit) { m.registerRound(smallRound) },
		"repeated commit": func(m *model, commit *Commit) { m.applyDelta(CommitRound(m.Input, commit)) },
		"closed window":   func(m *model, _ *Commit) { m.applyDelta(CloseWindow(m.Layout), nil) },
		"recovered controllers": func(m *model, _ *Commit) {
			m.applyDelta(SkipNumbers(m.Layout, func(last uint64) uint64 { return last + 100 }), nil)
		},
		"one copy": func(_ *model, commit *Commit) {
			commit.Runs[layout.LinkShard][0].Holders = commit.Runs[layout.LinkShard][0].Holders[:1]
		},
		"unlisted node": func(_ *model, commit *Commit) {
			holders := commit.Runs[layout.RowShard][0].Holders
			commit.Runs[layout.RowShard][0].Holders = []cluster.NodeID{holders[0], 6 - holders[0] - holders[1]}
		},
		"missing run":        func(_ *model, commit *Commit) { commit.Runs[layout.RowShard] = nil },
		"quarantined holder": func(m *model, commit *Commit) { m.Nodes[commit.Runs[layout.RowShard][0].Holders[1]].Unusable = true },
		"old stamp":          func(_ *model, commit *Commit) { commit.Stamp.Sequence-- },
		"lower frontier":     func(_ *model, commit *Commit) { commit.Frontier[0] = 0 },
		"missing partition":  func(_ *model, commit *Commit) { commit.Frontier = nil },
	} {
		m := newModel(t, 3, 1)
		m.runRound(smallRound)
		commit := m.registerRound(smallRound)
		if _, err := CommitRound(m.Input, commit); err != nil {
			t.Fatal(err)
		}
		interfere(m, commit)
		if _, err := CommitRound(m.Input, commit); err == nil {
			t.Errorf("%s: the round commits, expected an error", name)
		}
	}
}

func TestRegistrationIsRefused(t *testing.T) {
	m := newModel(t, 2, 1)
	m.runRound(smallRound)
	delta, reservation, err := ReserveRound(m.Input, smallRound)
	m.applyDelta(delta, err)
	for name, registration := range map[string]Registration{
		"an old frontier": {Reservation: reservation}, "a used number": {After: 1, Reservation: Reservation{Round: 1}}, "no reservation": {After: 1, Reservation: Reservation{Round: 3}},
	} {
		if _, err := RegisterRound(m.Input, registration, watermark.Stamp{}); !status.Is(err, status.Conflict) {
			t.Errorf("a round with %s gets %v, expected a conflict", name, err)
		}
	}
	m.Nodes[1].NodeCondition = placement.NodeCondition{Down: true}
	if _, _, err := ReserveRound(m.Input, smallRound); !status.Is(err, status.Unavailable) {
		t.Errorf("a round on one node gets %v, expected unavailable", err)
	}
}

func TestWindowCloses(t *testing.T) {
	for name, change := range map[string]func(m *model, holder *Node){
		"age":         func(m *model, _ *Node) { m.Uptime += m.Window },
		"size":        func(_ *model, holder *Node) { holder.Report.CapacityBytes = smallRound.SizeBytes },
		"quarantined": func(_ *model, holder *Node) { holder.Quarantined, holder.Unusable = true, true },
		"draining":    func(_ *model, holder *Node) { holder.Draining = true },
		"full":        func(_ *model, holder *Node) { holder.Report.FreeBytes = 1 << 30 },
	} {
		m := newModel(t, 3, 1)
		holder := m.Nodes[m.runRound(smallRound).Shards[layout.RowShard][0].Holders[1]]
		if m.planStep() {
			t.Fatal("the layout of a healthy cluster changes")
		}
		change(m, holder)
		m.planStep()
		if m.Layout.FindOpenWindow() != nil {
			t.Errorf("%s: the window is open", name)
		}
		if _, isHolder := sumBytesByNode(m.runRound(smallRound))[holder.ID]; isHolder && !holder.acceptsShards() {
			t.Errorf("%s: the next window uses the node", name)
		}
	}
}

func TestSuspectsCloseAWindowOnlyIfAShardHasNoOtherHolder(t *testing.T) {
	m := newModel(t, 4, 1)
	round := smallRound
	holders := m.runRound(round).Shards[layout.RowShard][0].Holders
	if round.SuspectNodes = holders[:1]; m.runRound(round).ID != 1 {
		t.Fatal("one suspect has closed the window")
	}
	round.SuspectNodes = holders
	window := m.runRound(round)
	if sizes := sumBytesByNode(window); sizes[holders[0]]+sizes[holders[1]] > 0 || window.ID != 2 || m.runRound(round).ID != window.ID {
		t.Fatalf("the windows are %+v, expected one more, without %v", m.Layout.Windows, holders)
	}
}

func TestRoundThatOutlastsItsWindowCommits(t *testing.T) {
	m := newModel(t, 3, 1)
	commit := m.registerRound(smallRound)
	m.Uptime += m.Window
	m.planStep()
	m.applyDelta(CommitRound(m.Input, commit))
}

func TestRoundThatNearlyFillsAHolderCommits(t *testing.T) {
	m := newModel(t, 3, 1)
	commit := m.registerRound(smallRound)
	m.Nodes[m.Layout.FindOpenWindow().Shards[layout.RowShard][0].Holders[0]].Report.FreeBytes = 1 << 30
	m.planStep()
	m.applyDelta(CommitRound(m.Input, commit))
}

func TestShardCountsFollowTheVolume(t *testing.T) {
	for _, test := range []struct {
		nodeCount int
		round     Registration
		expected  [2]int
	}{
		{3, smallRound, [2]int{1, 1}},
		{3, Registration{RowCount: 1e6, SizeBytes: 46e6}, [2]int{3, 3}},
		{3, Registration{RowCount: 1e6, SizeBytes: 200e6}, [2]int{9, 3}},
		{28, largeRound, [2]int{196, 28}},
		{1000, smallRound, [2]int{1, 125}},
		{1000, Registration{RowCount: 600e6, SizeBytes: 27e9}, [2]int{3000, 1000}},
	} {
		m := newModel(t, test.nodeCount, 3)
		m.runRound(smallRound)
		window := m.runRound(test.round)
		if actual := [2]int{len(window.Shards[layout.RowShard]), len(window.Shards[layout.LinkShard])}; actual != test.expected {
			t.Errorf("%+v: the shard counts are %v", test, actual)
		}
	}
}

func TestLinkShardsOfASmallRoundFollowItsLookahead(t *testing.T) {
	window := newModel(t, 175, 3).runRound(Registration{RowCount: 42_700, SizeBytes: 2e6, LaterRowCount: 300e6})
	if actual := len(window.Shards[layout.LinkShard]); actual != 175 {
		t.Errorf("the window has %d link shards, expected 175", actual)
	}
}

func TestLinksAndWindowsExpire(t *testing.T) {
	m := newModel(t, 3, 1)
	m.Uptime = time.Hour
	window := m.runRound(smallRound)
	for _, step := range []struct {
		age, regroupedAge time.Duration
		exportRound       layout.Round
		isExpired         bool
	}{
		{100 * time.Hour, 13*time.Hour - 1, window.Through, false},
		{100 * time.Hour, 100 * time.Hour, window.Through - 1, false},
		{m.Retention - 1, 13 * time.Hour, window.Through, true},
	} {
		m.Uptime, m.RegroupedThrough, m.exportRound = time.Hour+step.age, time.Hour+step.regroupedAge, step.exportRound
		m.settle()
		if m.Layout.Windows[0].HasExpiredLinks != step.isExpired {
			t.Fatalf("%+v: HasExpiredLinks differs", step)
		}
	}
	m.Uptime++
	m.settle()
	if len(m.Layout.Windows) != 0 || m.Layout.ExpiredThrough != window.ID || m.runRound(smallRound).ID != window.ID+1 {
		t.Fatalf("the layout is %+v, expected window %d to be expired and its ID to stay unused", m.Layout.Layout, window.ID)
	}
}

func FuzzDecodeWindow(f *testing.F) {
	f.Add(encodeWindow(newModel(f, 3, 1).runRound(smallRound)))
	f.Fuzz(func(t *testing.T, data []byte) {
		window, err := decodeWindow(data)
		if err != nil {
			return
		}
		if again, err := decodeWindow(encodeWindow(window.Window)); err != nil || !reflect.DeepEqual(again.Window, window.Window) {
			t.Fatalf("the window %+v changes when it is encoded again: %v", window.Window, err)
		}
	})
}

func TestWindowOfAnUnknownVersionIsRefused(t *testing.T) {
	data := encodeWindow(newModel(t, 3, 1).runRound(smallRound))
	data[0] = windowFormatVersion + 1
	if _, err := decodeWindow(data); err == nil {
		t.Fatalf("decodeWindow accepted version %d", data[0])
	}
}
