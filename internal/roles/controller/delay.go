package controller

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/placement"
)

// Time is divided into buckets. A collector is late in a bucket if other nodes report that it acknowledged
// many of their appends late, or if its own probes are late. journal/decisions/late-leaders.md has the measurements.
const (
	delayBucketDuration = 500 * time.Millisecond
	// In a late bucket, the share of late appends exceeds minLateShare plus lateShareFactor times that of the other leaders.
	minLateCallCount = 2
	minLateShare     = 0.2
	lateShareFactor  = 2
	// A probe is late above slowProbeDelay, slowProbeFactor times the median of the cluster, and
	// slowProbeWaitFactor times the median wait of the appends, which rises when the whole cluster is saturated.
	slowProbeWaitFactor = 4
	slowProbeDelay      = 40 * time.Millisecond
	slowProbeFactor     = 8

	// An episode is late buckets with gaps of at most maxEpisodeGap. One shorter than minEpisodeDuration is a single pause.
	maxEpisodeGap      = time.Minute
	minEpisodeDuration = 1500 * time.Millisecond
	// After lastingBucketCount late buckets, the cause is not the backlog of a handover.
	lastingBucketCount = 16
	// The reports of a collector reflect the loss of a leadership after reportLag.
	reportLag = 6 * time.Second
	// A new leader is late for up to takeoverDuration with the backlog, the retries and the unbuilt ranges of its predecessor.
	takeoverDuration = 8 * time.Second

	// At saturation, the backlog of the senders gathers at one leader after another, whose peers would do no better. The CPU
	// time of such a collector over cpuRatePeriod is within equalCPUFactor of the median. It also has a standing queue, or
	// more than one in commonLatenessDivisor of the others have been late within commonLatenessPeriod. Dedicated machines
	// whose median utilization is below minSaturatedUtilization are not saturated.
	minSaturatedUtilization = 0.75
	cpuRatePeriod           = 2 * time.Second
	equalCPUFactor          = 1.33
	commonLatenessDivisor   = 16
	commonLatenessPeriod    = 15 * time.Second

	// A burst of the senders raises the median utilization by minBurstRise, and makes ordinary machines late. They are not delayed,
	// unless they stay late for maxBurstDuration, or their probes take pausedProbeFactor times the limit.
	minBurstRise      = 0.03
	maxBurstDuration  = 15 * time.Second
	maxBurstGap       = 2 * time.Second
	pausedProbeFactor = 3

	// A collector stays delayed for a hold time after its last late bucket. That time doubles with each relapse.
	minDelayedHoldTime = time.Minute
	maxDelayedHoldTime = 16 * time.Minute
	overloadHoldTime   = 3 * time.Minute

	// A collector sheds the connections of senders above minSheddingUtilization and sheddingMargin
	// over the median, and while its probes are late. journal/decisions/shedding-connections.md has the measurements.
	minSheddingUtilization = 0.8
	sheddingMargin         = 0.05
)

// delayState is what the late buckets of one collector have shown.
type delayState struct {
	// The process had used cpuSeconds at cpuSampledAt, and cpuRate cores in the period before.
	cpuSeconds, cpuRate float64
	cpuSampledAt        time.Time
	// Until saturatedUntil, the lateness of the node counts as that of a saturated cluster.
	saturatedUntil time.Time
	// The current episode has lateCount late buckets, from firstLate to lastLate.
	firstLate, lastLate time.Time
	lateCount           int
	// The late buckets since lateSince have had no gap above maxBurstGap.
	lateSince time.Time
	// busyAt is when the node last reported CPUs without idle time in a burst, and no long pauses.
	busyAt time.Time
	// tookOverAt is when the node last reported a leadership that another had.
	tookOverAt time.Time
	// lastSurplus and lastLeading are when the node last led more than its share of the partitions, and any.
	lastSurplus, lastLeading                    time.Time
	delayedUntil, stalledUntil, overloadedUntil time.Time
	holdTime                                    time.Duration
	// isContended is placement.NodeCondition.Contended.
	isContended bool
	// shedsConnections is HeartbeatResponse.ShedsConnections.
	shedsConnections bool
}

func (d *delayState) observeCPUTime(reportedAt time.Time, cpuSeconds float64) {
	if elapsed := reportedAt.Sub(d.cpuSampledAt); elapsed >= cpuRatePeriod {
		d.cpuRate, d.cpuSeconds, d.cpuSampledAt = (cpuSeconds-d.cpuSeconds)/elapsed.Seconds(), cpuSeconds, reportedAt
	}
}

// observeSaturation takes the evidence that the cluster is saturated, unless the node uses unusually many or few cores.
func (d *delayState) observeSaturation(now time.Time, hasEvidence bool, medianCPURate float64) {
	if d.cpuRate >= medianCPURate*equalCPUFactor || medianCPURate >= d.cpuRate*equalCPUFactor {
		d.saturatedUntil = time.Time{}
	} else if hasEvidence {
		d.saturatedUntil = now.Add(reportLag)
	}
}

// isUnexplained reports whether the node has recently been late, without being delayed or having a surplus.
func (d *delayState) isUnexplained(now time.Time) bool {
	return now.Sub(d.lastLate) < commonLatenessPeriod && now.After(d.delayedUntil) && now.Sub(d.lastSurplus) >= commonLatenessPeriod
}

func (d *delayState) observeLeaderships(now time.Time, leaderCount, fairCount int) {
	hadSurplus, hasSurplus := now.Sub(d.lastSurplus) < reportLag, leaderCount > fairCount
	// What a node has shown with a surplus says nothing about it without, and the reverse.
	if hasSurplus && !hadSurplus || hadSurplus && !hasSurplus {
		d.lateCount = 0
	}
	if hasSurplus {
		d.lastSurplus = now
	}
	if leaderCount > 0 {
		d.lastLeading = now
	}
}

// observeOutage ends a delay that was only the start of one outage, so that the node takes its share again when it returns.
func (d *delayState) observeOutage() {
	if d.lastLate.Sub(d.firstLate) < reportLag && d.holdTime == minDelayedHoldTime {
		d.delayedUntil, d.holdTime = time.Time{}, 0
	}
}

// addLateBucket records the late bucket that starts at start. isProbe is set if the probes of the node are late.
func (d *delayState) addLateBucket(now, start time.Time, isProbe bool) {
	if start.After(d.lastLate) {
		if d.lateCount == 0 || start.Sub(d.lastLate) > maxEpisodeGap {
			d.firstLate, d.lateCount = start, 0
		}
		if start.Sub(d.lastLate) > maxBurstGap {
			d.lateSince = start
		}
		d.lastLate = start
		d.lateCount++
	} else if !isProbe {
		return
	}
	isStalled := isProbe && now.Sub(d.lastLeading) > reportLag
	isInBurst := now.Sub(d.busyAt) < reportLag && d.lastLate.Sub(d.lateSince) < maxBurstDuration
	switch {
	case now.Sub(d.lastSurplus) < reportLag:
		if d.lateCount >= lastingBucketCount {
			d.overloadedUntil = now.Add(overloadHoldTime)
		}
	case (now.Before(d.saturatedUntil) || now.Sub(d.tookOverAt) < takeoverDuration || isInBurst) && now.After(d.delayedUntil) && !isStalled:
		d.lateCount = 0
	case isProbe || d.lastLate.Sub(d.firstLate) >= minEpisodeDuration: // A probe delay is the mean of several seconds.
		if sinceHold := now.Sub(d.delayedUntil); sinceHold > maxDelayedHoldTime {
			d.holdTime = minDelayedHoldTime
		} else if sinceHold > 0 {
			d.holdTime = min(2*d.holdTime, maxDelayedHoldTime)
		}
		if d.delayedUntil = now.Add(d.holdTime); isStalled {
			d.stalledUntil = now.Add(minDelayedHoldTime)
		}
	}
}

func (d *delayState) addToCondition(now time.Time, condition *placement.NodeCondition) {
	condition.Delayed, condition.Stalled, condition.Overloaded = now.Before(d.delayedUntil), now.Before(d.stalledUntil), now.Before(d.overloadedUntil)
	condition.Contended = d.isContended
	condition.HasLastingDelay = condition.Delayed && d.lateCount >= 2*lastingBucketCount && now.Sub(d.lastLate) < reportLag
}

// lateBucket counts the late appends that have ended in one bucket.
type lateBucket struct {
	totalCount    int
	countByLeader map[cluster.NodeID]int
}

// loadSummary combines the last reports of the collectors.
type loadSummary struct {
	unexplainedCount       int
	cpuRates, utilizations []float64
	stolenShares           []float64
	// utilizationRises has each recent utilization less its mean.
	utilizationRises         []float64
	callsPerSecond           float64
	probeDelays, appendWaits []time.Duration
	// buckets is keyed by the time since liveness.start.
	buckets map[time.Duration]*lateBucket
}

func (l *liveness) summarizeLoadsLocked(now time.Time) loadSummary {
	summary := loadSummary{buckets: map[time.Duration]*lateBucket{}}
	for _, c := range l.contacts {
		if !c.isUp() || c.report == nil {
			continue
		}
		load := &c.report.Load
		if load.ProbeDelay > 0 {
			summary.probeDelays = append(summary.probeDelays, load.ProbeDelay)
		}
		if load.Appends == nil {
			continue
		}
		if c.delay.isUnexplained(now) {
			summary.unexplainedCount++
		}
		c.delay.observeCPUTime(c.lastHeard, c.report.CPUSeconds)
		summary.cpuRates, summary.utilizations = append(summary.cpuRates, c.delay.cpuRate), append(summary.utilizations, float64(load.Utilization))
		summary.stolenShares = append(summary.stolenShares, float64(load.StolenShare))
		summary.utilizationRises = append(summary.utilizationRises, float64(load.RecentUtilization-load.Utilization))
		if summary.callsPerSecond += float64(load.Appends.CallsPerSecond); load.Appends.CallsPerSecond > 0 {
			summary.appendWaits = append(summary.appendWaits, load.Appends.MedianWait)
		}
		for _, calls := range load.Appends.Late {
			offset := (c.lastHeard.Sub(l.start) - time.Duration(calls.AgeMilliseconds)*time.Millisecond).Truncate(delayBucketDuration)
			if summary.buckets[offset] == nil {
				summary.buckets[offset] = &lateBucket{countByLeader: map[cluster.NodeID]int{}}
			}
			summary.buckets[offset].totalCount += calls.Count
			summary.buckets[offset].countByLeader[calls.Leader] += calls.Count
		}
	}
	return summary
}

// isLate reports whether b is late for leader, which gets trafficShare of the callCount calls of a bucket.
func (b *lateBucket) isLate(leader cluster.NodeID, trafficShare, callCount float64) bool {
	lateCount := b.countByLeader[leader]
	otherShare := float64(b.totalCount-lateCount) / max((1-trafficShare)*callCount, 1)
	return lateCount >= minLateCallCount && float64(lateCount) > (minLateShare+lateShareFactor*otherShare)*trafficShare*callCount
}

// detectDelaysLocked updates the delayState of each collector.
func (l *liveness) detectDelaysLocked(clusterMap *cluster.Map, now time.Time) {
	summary, isDedicated := l.summarizeLoadsLocked(now), findDedicatedCollectors(clusterMap)
	offsets := slices.Sorted(maps.Keys(summary.buckets))
	maxProbeDelay := max(slowProbeDelay, slowProbeFactor*findMedian(summary.probeDelays), slowProbeWaitFactor*findMedian(summary.appendWaits))
	medianCPURate, medianUtilization := findMedian(summary.cpuRates), findMedian(summary.utilizations)
	medianStolenShare := findMedian(summary.stolenShares)
	isBurst := findMedian(summary.utilizationRises) > minBurstRise
	partitionCount := max(len(clusterMap.Partitions), 1)
	fairCount := placement.ComputeFairLeaderCount(float64(partitionCount) / float64(max(len(summary.probeDelays), 1)))
	for id, c := range l.contacts {
		if c.isDown {
			c.delay.observeOutage()
		}
		if !c.isUp() || c.report == nil {
			continue
		}
		c.delay.observeLeaderships(now, len(c.report.Leaders), fairCount)
		if c.report.Load.ProbeDelay > pausedProbeFactor*maxProbeDelay {
			c.delay.busyAt = time.Time{}
		} else if isDedicated[id] && isBurst && c.report.Load.RecentUtilization > placement.HighUtilization {
			c.delay.busyAt = now
		}
		otherLateCount := summary.unexplainedCount
		if c.delay.isUnexplained(now) {
			otherLateCount--
		}
		hasStandingQueue := slices.ContainsFunc(c.report.Leaders, func(report cluster.LeaderReport) bool { return report.HasStandingQueue })
		hasIdleTime := isDedicated[id] && medianUtilization > 0 && medianUtilization < minSaturatedUtilization
		c.delay.observeSaturation(now, !hasIdleTime && (hasStandingQueue || otherLateCount > len(summary.cpuRates)/commonLatenessDivisor), medianCPURate)
		// On a saturated host, the backlog of its collectors gathers at any one of them.
		if isDedicated[id] || c.report.Load.Utilization < placement.HighUtilization {
			trafficShare := float64(max(len(c.report.Leaders), 1)) / float64(partitionCount)
			for _, offset := range offsets {
				if summary.buckets[offset].isLate(id, trafficShare, summary.callsPerSecond*delayBucketDuration.Seconds()) {
					c.delay.addLateBucket(now, l.start.Add(offset), false)
				}
			}
		}
		if c.report.Load.ProbeDelay > maxProbeDelay {
			c.delay.addLateBucket(now, l.start.Add(now.Sub(l.start).Truncate(delayBucketDuration)), true)
		}
		if isDedicated[id] {
			c.delay.observeStolenShare(float64(c.report.Load.StolenShare), medianStolenShare, medianUtilization)
		} else {
			c.delay.isContended = false
		}
		c.delay.shedsConnections = c.delay.isContended || c.report.Load.ProbeDelay > maxProbeDelay ||
			isDedicated[id] && float64(c.report.Load.Utilization) > max(minSheddingUtilization, medianUtilization+sheddingMargin)
	}
}

func (l *liveness) mustShedConnections(id cluster.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getContactLocked(id).delay.shedsConnections
}

// findDedicatedCollectors returns the collectors whose host has no other.
func findDedicatedCollectors(clusterMap *cluster.Map) map[cluster.NodeID]bool {
	byHost, isDedicated := map[string]cluster.NodeID{}, map[cluster.NodeID]bool{}
	for _, node := range clusterMap.Nodes {
		if host, _, err := net.SplitHostPort(node.PeerAddress); err == nil && node.HasRole(cluster.RoleCollector) && !node.Decommissioned {
			other, isShared := byHost[host]
			byHost[host], isDedicated[node.ID], isDedicated[other] = node.ID, !isShared, false
		}
	}
	return isDedicated
}

// logDelays logs each collector whose delay in nodes differs from that in previous.
func (l *leadership) logDelays(clusterMap *cluster.Map, previous, nodes map[cluster.NodeID]placement.NodeCondition) {
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if old, current := previous[node.ID], nodes[node.ID]; old.Delayed != current.Delayed || old.Stalled != current.Stalled || old.Overloaded != current.Overloaded {
			l.env.Logger.Warn("the latency of a collector has changed", "collector", node.Name, "is_delayed", current.Delayed, "is_stalled", current.Stalled, "is_overloaded", current.Overloaded)
		}
	}
}

// handOverIfDelayed passes the leadership of the control group on, because late links wait for its commits.
// It does so once this node is delayed or has a slow disk, and clusterMap has moved its partitions.
func (l *leadership) handOverIfDelayed(clusterMap *cluster.Map, nodes map[cluster.NodeID]placement.NodeCondition) {
	raftStatus := l.group.Raft().Status()
	self := cluster.NodeID(raftStatus.Leader)
	if !nodes[self].Delayed && !nodes[self].Slow || slices.ContainsFunc(clusterMap.Partitions, func(partition cluster.Partition) bool { return partition.GetPreferredNode() == self }) {
		return
	}
	for _, voter := range raftStatus.Voters {
		if condition := nodes[cluster.NodeID(voter)]; condition.Stable && !condition.Delayed && slices.Contains(raftStatus.CaughtUp, voter) {
			l.group.Raft().TransferLeadership(voter)
			return
		}
	}
}
