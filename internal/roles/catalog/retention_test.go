package catalog

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
)

func TestPinnedWindowLosesItsRowsAndKeepsItsLinks(t *testing.T) {
	m := newModel(t, 3, 1)
	id, pin := m.runRound(smallRound).ID, NewLinkPin(&m.Layout.Layout)
	m.GetLastUnpinnedWindow = func() layout.WindowID { return pin.RowsExpiredThrough }
	m.Uptime += m.Retention
	m.RegroupedThrough = m.Uptime
	m.settle()
	window := m.Layout.FindWindow(id)
	if window == nil {
		t.Fatalf("window %d has expired, expected its link shards to stay", id)
	}
	for shardID, shard := range window.AllShards() {
		if isRowShard := shardID.Kind == layout.RowShard; shard.IsLost != isRowShard || (len(shard.Holders)+len(shard.Joining) == 0) != isRowShard {
			t.Errorf("shard %v is %+v, expected only link shards to have holders", shardID, shard)
		}
	}
	if counts := CheckHealth(m.Input)[0]; counts.LostCount != 0 || counts.ShardCount != len(window.Shards[layout.LinkShard]) {
		t.Errorf("CheckHealth = %+v, expected only the link shards and no loss", counts)
	}
	pin = NewLinkPin(&m.Layout.Layout)
	if m.settle(); len(m.Layout.Windows) != 0 || m.Layout.ExpiredThrough != id {
		t.Fatalf("the layout is %+v, expected a later export not to pin window %d", m.Layout.Layout, id)
	}
}

func TestExpiredWindowKeepsItsLinksWhileRoundsFail(t *testing.T) {
	for _, resumesRounds := range []bool{false, true} {
		m := newModel(t, 3, 1)
		window := m.runRound(smallRound)
		m.Uptime, m.RegroupedThrough = window.NewestArrival+m.Retention+m.LinkHorizon, window.NewestArrival
		if m.settle(); m.Layout.RowsExpiredThrough != window.ID || m.Layout.FindWindow(window.ID) == nil {
			t.Fatalf("the layout is %+v, expected window %d to have only its link shards", m.Layout.Layout, window.ID)
		}
		if resumesRounds {
			m.RegroupedThrough = m.Uptime
		} else {
			m.Uptime += time.Hour
		}
		if m.settle(); m.Layout.ExpiredThrough != window.ID {
			t.Errorf("resumesRounds %t: the layout is %+v, expected window %d to have expired", resumesRounds, m.Layout.Layout, window.ID)
		}
	}
}

func TestWindowBeforeARuleChangeKeepsItsLinksForTheExpiryDelay(t *testing.T) {
	m := newModel(t, 3, 1)
	commit := m.registerRound(smallRound)
	commit.Rules = 1
	m.applyDelta(CommitRound(m.Input, commit))
	window := m.Layout.FindOpenWindow()
	m.Uptime = window.NewestArrival + m.Retention
	m.RegroupedThrough = m.Uptime
	if m.settle(); m.Layout.RowsExpiredThrough != window.ID || m.Layout.FindWindow(window.ID) == nil {
		t.Fatalf("the layout is %+v, expected window %d to have only its link shards", m.Layout.Layout, window.ID)
	}
	m.Uptime += time.Hour
	if m.settle(); m.Layout.ExpiredThrough != window.ID {
		t.Errorf("the layout is %+v, expected window %d to have expired", m.Layout.Layout, window.ID)
	}
}
