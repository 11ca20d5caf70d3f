package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

const (
	// downIntervalCount is the heartbeat intervals of silence after which a node is down.
	// It allows for one heartbeat that times out and the search for a new leader.
	downIntervalCount = 4
	// stableDelay is how long a node is up before load moves to it.
	stableDelay = 5 * time.Second
	// The nodes of one outage return within returnSpread of each other.
	returnSpread = 30 * time.Second
	// A node is slow while an fsync takes longer than both slowSyncLatency and
	// slowSyncFactor times the median of the cluster, and for slowHoldTime after.
	slowSyncLatency = 200 * time.Millisecond
	slowSyncFactor  = 10
	slowHoldTime    = 30 * time.Second
)

// The values of NodeStatus.State.
const (
	StateUp             = client.NodeUp
	StateDown           = client.NodeDown
	StateRecovering     = client.NodeRecovering
	StateDraining       = client.NodeDraining
	StateDecommissioned = client.NodeDecommissioned
)

// NodeStatus is what the leader knows about a node.
type NodeStatus struct {
	// Report is nil unless this leader has received it from the current boot of
	// the node. It stays set while the node is down. The caller must not modify it.
	Report *cluster.Report
	// LastHeard is for time.Since. It is zero if this leader has not heard from the node.
	LastHeard time.Time
	State     string
	// Replaced is set while the node is down and another directory has its name.
	Replaced    bool
	Quarantined bool
	// IsCutOff is set if the node sends heartbeats, but is the likely cause of a broken link.
	IsCutOff bool
}

// contact is what one leadership has heard from one node.
type contact struct {
	boot, sequence, generation   uint64
	mapVersion, storedMapVersion uint64
	report                       *cluster.Report
	shardReport                  *catalog.NodeReport
	syncLatency                  time.Duration
	delay                        delayState
	// lastHeard is zero until the first call; upSince is the end of the last outage.
	lastHeard, upSince, lastSlow, lastDiskDefect time.Time
	isDown, isQuarantined                        bool
	// replacedAt is when another node last reported that it was elected in place of this one.
	replacedAt time.Time
	// returnedAt is zero unless this leader has counted the node as down.
	returnedAt time.Time
	// No heartbeat has been overdue, and the node has not restarted, since punctualSince.
	punctualSince time.Time
	// unreachablePeers lists the broken links from the node. It is replaced, never modified.
	unreachablePeers []cluster.NodeID
	// downCounter is the value of liveness.version.Counter when either last changed.
	downCounter uint64
}

func (c *contact) isUp() bool { return !c.isDown && !c.lastHeard.IsZero() }

// getReport returns the last report if it is valid for record.
func (c *contact) getReport(record *nodeRecord) *cluster.Report {
	if c.boot != record.Boot || record.Quarantined || record.Decommissioned {
		return nil
	}
	return c.report
}

// leaderHint is the last reported leader of a partition.
type leaderHint struct {
	node                         cluster.NodeID
	recoveryCount, term, counter uint64
	// lowerTerm has been reported from lowerSince to lowerUntil without a gap, and term has not.
	lowerTerm              uint64
	lowerSince, lowerUntil time.Time
}

// recordLowerTerm records a report of term, which is below h.term, and reports whether it has outlasted
// any deposed leader. A voter with an undetected rollback has then elected it.
func (h *leaderHint) recordLowerTerm(term uint64, maxGap time.Duration) (isLasting bool) {
	const minDuration = 5 * time.Second
	if term != h.lowerTerm || time.Since(h.lowerUntil) > maxGap {
		h.lowerTerm, h.lowerSince = term, time.Now()
	}
	h.lowerUntil = time.Now()
	return time.Since(h.lowerSince) > max(minDuration, maxGap)
}

// liveness holds the heartbeats that one leadership has received. A node that it
// has not heard from is neither up nor down until its heartbeat is overdue.
type liveness struct {
	start time.Time

	mutex    sync.Mutex
	contacts map[cluster.NodeID]*contact
	leaders  map[cluster.PartitionID]leaderHint
	version  HintVersion
}

func newLiveness() *liveness {
	return &liveness{
		start:    time.Now(),
		contacts: map[cluster.NodeID]*contact{},
		leaders:  map[cluster.PartitionID]leaderHint{},
		version:  HintVersion{Leadership: platform.RandomUint64() | 1},
	}
}

// getContactLocked returns the contact of id. The caller holds the mutex.
func (l *liveness) getContactLocked(id cluster.NodeID) *contact {
	if l.contacts[id] == nil {
		l.contacts[id] = &contact{}
	}
	return l.contacts[id]
}

// setDownLocked sets c.isDown. The caller holds the mutex.
func (l *liveness) setDownLocked(c *contact, isDown bool) {
	if c.isDown != isDown {
		l.version.Counter++
		c.isDown, c.downCounter = isDown, l.version.Counter
		if !isDown {
			c.returnedAt = time.Now()
		}
	}
}

// recordContactLocked records a sign of life. The caller holds the mutex.
func (l *liveness) recordContactLocked(c *contact, isServing bool) {
	now := time.Now()
	if !c.isUp() || !isServing {
		c.upSince = now
	}
	c.lastHeard = now
	l.setDownLocked(c, false)
}

// recordQuarantine records a call of a node that is up but answers nothing.
func (l *liveness) recordQuarantine(id cluster.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.getContactLocked(id)
	l.recordContactLocked(c, false)
	if !c.isQuarantined {
		l.version.Counter++
		c.isQuarantined, c.downCounter = true, l.version.Counter
	}
}

func (l *liveness) recordJoin(id cluster.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordContactLocked(l.getContactLocked(id), false)
}

// recordReplacement marks id as down until its next heartbeat.
func (l *liveness) recordReplacement(id cluster.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setDownLocked(l.getContactLocked(id), true)
}

// recordHeartbeat records request, unless a later one has overtaken it. It reports whether request is the first to show an election.
func (l *liveness) recordHeartbeat(clusterMap *cluster.Map, id cluster.NodeID, request *HeartbeatRequest) (hasElection bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.getContactLocked(id)
	if slices.Compare([]uint64{request.Boot, request.Sequence}, []uint64{c.boot, c.sequence}) < 0 {
		return false
	}
	_, interval := GetHeartbeatTiming(len(clusterMap.Nodes))
	if !c.isUp() || c.boot != request.Boot || l.isOverdueLocked(c, interval) {
		c.punctualSince = time.Now()
	}
	l.recordContactLocked(c, request.Report != nil && request.Report.Serving)
	c.boot, c.sequence, c.report, c.syncLatency = request.Boot, request.Sequence, request.Report, request.SyncLatency
	c.generation, c.shardReport = max(c.generation, request.Generation), request.ShardReport
	if c.mapVersion = request.MapVersion; !request.IsMapUnstored {
		c.storedMapVersion = request.StoredMapVersion
	}
	if l.updateBrokenLinksLocked(c, interval); request.Report == nil {
		return false
	}
	if request.Report.IsDiskLow || len(request.Report.WriteErrors) > 0 {
		c.lastDiskDefect = time.Now()
	}
	for _, report := range request.Report.Leaders {
		partition := clusterMap.FindPartition(report.Partition)
		if partition == nil || !hasLogReplica(partition, id) {
			continue
		}
		// A recovery can lower the term.
		hint := l.leaders[partition.ID]
		if report.Term < hint.term && hint.recoveryCount == partition.LogRecoveryCount {
			if !hint.recordLowerTerm(report.Term, 3*interval) {
				l.leaders[partition.ID] = hint
				continue
			}
		}
		if hint.node != id && hint.node != 0 && report.Term > hint.term {
			if c.delay.tookOverAt = time.Now(); report.HasReplacedLeader {
				l.getContactLocked(hint.node).replacedAt, hasElection = time.Now(), true
			}
		}
		// A new leadership would otherwise send every leader to every node.
		if hint.node != id && (hint.node != 0 || id != partition.GetPreferredNode()) {
			l.version.Counter++
			hint.counter = l.version.Counter
		}
		l.leaders[partition.ID] = leaderHint{node: id, recoveryCount: partition.LogRecoveryCount, term: report.Term, counter: hint.counter}
	}
	return hasElection
}

// hasSeenPartitionLeader reports whether any heartbeat has named its sender as the leader of a partition.
func (l *liveness) hasSeenPartitionLeader() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.leaders) > 0
}

// listLastTerms returns placement.Input.LastTerms, which only a recovery needs.
func (l *liveness) listLastTerms(clusterMap *cluster.Map) map[cluster.PartitionID]uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	terms := map[cluster.PartitionID]uint64{}
	for id, hint := range l.leaders {
		if partition := clusterMap.FindPartition(id); partition != nil && hint.node != 0 && hint.recoveryCount == partition.LogRecoveryCount {
			terms[id] = hint.term
		}
	}
	return terms
}

// listOutgoingLeaders returns the leaders of the partitions whose preferred leader next changes to another node than them.
func (l *liveness) listOutgoingLeaders(previous, next *cluster.Map) (nodes []cluster.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range previous.Partitions {
		partition := &next.Partitions[index]
		if leader := l.leaders[partition.ID].node; partition.PreferredLeader != previous.Partitions[index].PreferredLeader &&
			leader != 0 && leader != partition.GetPreferredNode() && !slices.Contains(nodes, leader) {
			nodes = append(nodes, leader)
		}
	}
	return nodes
}

func hasLogReplica(partition *cluster.Partition, id cluster.NodeID) bool {
	return slices.ContainsFunc(partition.Log, func(replica cluster.Replica) bool {
		return replica.Node == id && replica.State != cluster.ReplicaDestroying
	})
}

// getContactCopy returns what has been heard from id.
func (l *liveness) getContactCopy(id cluster.NodeID) contact {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c := l.contacts[id]; c != nil {
		return *c
	}
	return contact{}
}

// buildHints returns the hints that have changed since known.
func (l *liveness) buildHints(known HintVersion) Hints {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hints := Hints{Version: l.version}
	if known == l.version {
		return hints
	}
	if known.Leadership != l.version.Leadership {
		known.Counter = 0
	}
	hints.Leaders, hints.Down = map[cluster.PartitionID]cluster.NodeID{}, map[cluster.NodeID]bool{}
	for id, hint := range l.leaders {
		if hint.counter > known.Counter {
			hints.Leaders[id] = hint.node
		}
	}
	for id, c := range l.contacts {
		if isDown := c.isDown || c.isQuarantined; c.downCounter > known.Counter && (isDown || known.Counter > 0) {
			hints.Down[id] = isDown
		}
	}
	return hints
}

// getSilenceLocked returns for how long c has certainly not called. The caller holds the mutex.
func (l *liveness) getSilenceLocked(c *contact) time.Duration {
	if c.lastHeard.IsZero() {
		return time.Since(l.start)
	}
	return time.Since(c.lastHeard)
}

// isOverdueLocked reports whether c is up and has missed a heartbeat. The caller holds the mutex.
func (l *liveness) isOverdueLocked(c *contact, heartbeatInterval time.Duration) bool {
	return c.isUp() && l.getSilenceLocked(c) > heartbeatInterval*3/2
}

// detectFailures marks the silent nodes as down and the slow ones as slow. It
// reports whether every node is known to be up or down.
func (l *liveness) detectFailures(current *state) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isComplete := true
	_, interval := GetHeartbeatTiming(len(current.nodes))
	var latencies []time.Duration
	for id, record := range current.nodes {
		c := l.getContactLocked(id)
		if record.Decommissioned || l.getSilenceLocked(c) > downIntervalCount*interval {
			l.setDownLocked(c, true)
		}
		if c.isUp() {
			latencies = append(latencies, c.syncLatency)
		}
		isComplete = isComplete && (c.isDown || c.isUp())
	}
	maxLatency := max(slowSyncLatency, slowSyncFactor*findMedian(latencies))
	for _, c := range l.contacts {
		if c.isUp() && c.syncLatency > maxLatency {
			c.lastSlow = time.Now()
		}
	}
	l.detectDelaysLocked(current.clusterMap, time.Now())
	return isComplete
}

// findMedian sorts values, and returns 0 if there is none.
func findMedian[Value time.Duration | float64](values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (l *liveness) listStatuses(current *state) map[cluster.NodeID]NodeStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statuses, links := make(map[cluster.NodeID]NodeStatus, len(current.nodes)), l.listBrokenLinksLocked(current)
	for id, record := range current.nodes {
		c := l.getContactLocked(id)
		nodeStatus := NodeStatus{Report: c.getReport(record), LastHeard: c.lastHeard, State: StateUp, Replaced: record.Replaced && !c.isUp(), Quarantined: record.Quarantined, IsCutOff: links.IsLikelyCause(id)}
		switch {
		case record.Decommissioned:
			nodeStatus.State = StateDecommissioned
		case c.isDown || nodeStatus.Replaced:
			nodeStatus.State = StateDown
		case record.IsDecommissionRequested:
			nodeStatus.State = StateDraining
		case nodeStatus.Report == nil || !nodeStatus.Report.Serving:
			nodeStatus.State = StateRecovering
		}
		statuses[id] = nodeStatus
	}
	return statuses
}

// buildInput returns what package placement needs to know about current.
func (l *liveness) buildInput(current *state, repairDelay time.Duration) placement.Input {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	input := placement.Input{
		Map:            current.clusterMap,
		NextEpoch:      current.NextEpoch,
		RepairDelay:    repairDelay,
		WriteErrorAges: map[cluster.Epoch]time.Duration{},
		Nodes:          make(map[cluster.NodeID]placement.NodeCondition, len(current.nodes)),
		Replicas:       make(map[cluster.Epoch]cluster.ReplicaReport, len(current.clusterMap.Partitions)*(placement.LogReplicaCount+placement.StorageReplicaCount)),
		Leaders:        make(map[cluster.PartitionID]placement.Leader, len(current.clusterMap.Partitions)),
	}
	_, interval := GetHeartbeatTiming(len(current.nodes))
	isDedicated := findDedicatedCollectors(current.clusterMap)
	for id, record := range current.nodes {
		c := l.getContactLocked(id)
		condition := placement.NodeCondition{
			Overdue:  l.isOverdueLocked(c, interval),
			Up:       c.isUp(),
			Down:     c.isDown,
			Slow:     !c.lastSlow.IsZero() && time.Since(c.lastSlow) < slowHoldTime || c.replacedAt.After(c.lastHeard),
			Draining: record.IsDecommissionRequested,
			Lost:     c.isDown && l.getSilenceLocked(c) > repairDelay,
			Unusable: record.Quarantined || record.Decommissioned || (record.Replaced && !c.isUp()),
		}
		c.delay.addToCondition(time.Now(), &condition)
		if report := c.getReport(record); condition.Up && report != nil {
			condition.Stable = report.Serving && !condition.Slow && time.Since(c.upSince) > stableDelay && !l.mayHaveBrokenLinkLocked(c)
			condition.HasJustReturned = time.Since(c.returnedAt) < returnSpread
			condition.AvailableBytes, condition.DiskLow = report.DiskAvailableBytes, report.IsDiskLow
			condition.HadDiskDefect = !c.lastDiskDefect.IsZero() && time.Since(c.lastDiskDefect) < slowHoldTime
			for _, writeError := range report.WriteErrors {
				input.WriteErrorAges[writeError.Epoch] = max(input.WriteErrorAges[writeError.Epoch], writeError.Age)
			}
			if isDedicated[id] {
				condition.Load = report.Load
			}
			for _, replica := range report.Replicas {
				input.Replicas[replica.Epoch] = replica
			}
			for _, leader := range report.Leaders {
				if hint := l.leaders[leader.Partition]; hint.node == id && hint.term == leader.Term {
					input.Leaders[leader.Partition] = placement.Leader{Node: id, Report: leader}
				}
			}
		}
		input.Nodes[id] = condition
	}
	input.BrokenLinks = l.listBrokenLinksLocked(current)
	return input
}
