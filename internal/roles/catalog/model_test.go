package catalog

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const terabyte = 1e12

var (
	smallRound = Registration{RowCount: 1000, SizeBytes: 46_000}
	// largeRound is 30 s of 3.3 million rows a second.
	largeRound  = Registration{RowCount: 100e6, SizeBytes: 4.6e9}
	upCondition = placement.NodeCondition{Up: true, Stable: true}
)

// model is a cluster whose nodes do what the layout says.
type model struct {
	Input
	t           testing.TB
	exportRound layout.Round
}

func newModel(t testing.TB, nodeCount, zoneCount int) *model {
	m := &model{t: t, exportRound: math.MaxUint64, Input: Input{
		Config: Config{CopyCount: 2, RoundInterval: 30 * time.Second, Window: time.Hour, LinkHorizon: 12 * time.Hour, Retention: 720 * time.Hour},
		Layout: new(Snapshot), Nodes: map[cluster.NodeID]*Node{},
	}}
	for index := range nodeCount {
		m.addNode(fmt.Sprint("zone-", index%zoneCount), 32*terabyte)
	}
	return m
}

func (m *model) addNode(zone string, capacityBytes int64) cluster.NodeID {
	id := cluster.NodeID(len(m.Nodes) + 1)
	m.Nodes[id] = &Node{
		Node: &cluster.Node{ID: id, Epoch: cluster.Epoch(id), Zone: zone}, NodeCondition: upCondition,
		Report: &NodeReport{FreeBytes: capacityBytes, CapacityBytes: capacityBytes},
	}
	return id
}

func (m *model) retireNode(id, successor cluster.NodeID) {
	m.Nodes[id].Decommissioned, m.Nodes[id].Successor, m.Nodes[id].NodeCondition = true, successor, placement.NodeCondition{Down: true, Unusable: true}
}

func (m *model) applyDelta(delta *Delta, err error) {
	m.t.Helper()
	require.NoError(m.t, err)
	if delta != nil {
		m.Layout, err = m.Layout.Apply(delta)
		require.NoError(m.t, err)
	}
}

// registerRound returns the commit of a round in which every holder has succeeded.
func (m *model) registerRound(round Registration) *Commit {
	m.t.Helper()
	round.After = m.Layout.Committed
	delta, reservation, err := ReserveRound(m.Input, round)
	m.applyDelta(delta, err)
	round.Reservation = reservation
	m.applyDelta(RegisterRound(m.Input, round, watermark.Stamp{Sequence: 5}))
	commit := &Commit{
		Round: m.Layout.Attempt, Frontier: []logpos.Offset{m.Layout.GetFrontier(0) + 1}, RowCount: round.RowCount,
		OldestArrival: m.Uptime, NewestArrival: m.Uptime, Stamp: watermark.Stamp{Sequence: 5},
	}
	window := m.Layout.FindOpenWindow()
	for id, shard := range window.AllShards() {
		run := Run{Holders: shard.Holders}
		if id.Kind == layout.RowShard {
			run.SizeBytes = round.SizeBytes / int64(len(window.Shards[id.Kind]))
		}
		commit.Runs[id.Kind] = append(commit.Runs[id.Kind], run)
	}
	return commit
}

func (m *model) runRound(round Registration) *layout.Window {
	m.t.Helper()
	commit := m.registerRound(round)
	m.applyDelta(CommitRound(m.Input, commit))
	return m.Layout.FindOpenWindow()
}

// runHour commits the merged size of an hour of largeRound at once.
func (m *model) runHour() *layout.Window {
	m.RegroupedThrough = m.Uptime
	commit := m.registerRound(largeRound)
	for index := range commit.Runs[layout.RowShard] {
		commit.Runs[layout.RowShard][index].SizeBytes *= 105
	}
	m.applyDelta(CommitRound(m.Input, commit))
	windows := m.Layout.Windows
	m.Uptime += time.Hour
	m.planStep()
	addUsedBytes := func(window *layout.Window, sign int64) {
		for node, sizeBytes := range sumBytesByNode(window) {
			m.Nodes[node].Report.FreeBytes -= sign * sizeBytes
		}
	}
	addUsedBytes(windows[len(windows)-1], 1)
	for _, expired := range windows[:len(windows)-len(m.Layout.Windows)] {
		addUsedBytes(expired, -1)
	}
	return windows[len(windows)-1]
}

func sumBytesByNode(windows ...*layout.Window) map[cluster.NodeID]int64 {
	sums := map[cluster.NodeID]int64{}
	for _, window := range windows {
		for _, shard := range window.AllShards() {
			for _, node := range shard.Holders {
				sums[node] += shard.SizeBytes
			}
		}
	}
	return sums
}

// planStep reports whether the layout has changed.
func (m *model) planStep() bool {
	m.t.Helper()
	delta := PlanStep(m.Input, func() layout.Round { return m.exportRound })
	m.applyDelta(delta, nil)
	return delta != nil
}

// reportCopies replaces the reports with those of the joining nodes that isCopied accepts.
func (m *model) reportCopies(isCopied func(layout.ShardID, *layout.Shard, cluster.NodeID) bool) {
	for _, node := range m.Nodes {
		node.Report.LayoutVersion, node.Report.Shards = m.Layout.Version, nil
	}
	for _, window := range m.Layout.encoded {
		if !window.hasJoining {
			continue
		}
		for id, shard := range window.AllShards() {
			for _, node := range shard.Joining {
				if report := m.Nodes[node].Report; isCopied(id, shard, node) {
					report.Shards = append(report.Shards, layout.ShardReport{ID: id, Version: window.Version, IsCopied: true})
				}
			}
		}
	}
}

// settle lets every copy succeed until the layout stops changing.
func (m *model) settle() {
	m.t.Helper()
	for range 100 {
		m.reportCopies(func(layout.ShardID, *layout.Shard, cluster.NodeID) bool { return true })
		if !m.planStep() {
			return
		}
	}
	m.t.Fatal("the layout still changes after 100 steps")
}

func (m *model) countUnhealthy() (underReplicatedCount, unreadableCount int) {
	for _, health := range CheckHealth(m.Input) {
		underReplicatedCount, unreadableCount = underReplicatedCount+health.UnderReplicatedCount, unreadableCount+health.UnreadableCount
	}
	return underReplicatedCount, unreadableCount
}

// countMaxPartners also requires the holders of each shard to be in different zones, if isZoned.
func (m *model) countMaxPartners(isZoned bool) (maxCount int) {
	partners := map[cluster.NodeID][]cluster.NodeID{}
	for _, window := range m.Layout.Windows {
		for id, shard := range window.AllShards() {
			for _, node := range shard.Holders {
				for _, other := range shard.Holders {
					if other == node || slices.Contains(partners[node], other) {
						continue
					}
					if isZoned && m.Nodes[node].Zone == m.Nodes[other].Zone {
						m.t.Fatalf("shard %v has the holders %v, expected different zones", id, shard.Holders)
					}
					partners[node] = append(partners[node], other)
					maxCount = max(maxCount, len(partners[node]))
				}
			}
		}
	}
	return maxCount
}
