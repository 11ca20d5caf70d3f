package simulation

import (
	"context"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// findLogMachines returns the leader and a follower of the only partition, once each replica has applied an entry.
func findLogMachines(i simulator.Injector) (leader, follower *simulator.Machine) {
	i.WaitUntilRepaired()
	partition := i.WaitForCluster("the start of every log", func(description *client.Cluster) bool {
		partition := description.Partitions[0]
		return partition.Leader != "" && !slices.ContainsFunc(partition.Log, func(replica client.Replica) bool { return replica.Offset == 0 })
	}).Partitions[0]
	index := slices.IndexFunc(partition.Log, func(replica client.Replica) bool { return replica.Node != partition.Leader })
	return i.FindMachine(partition.Leader), i.FindMachine(partition.Log[index].Node)
}

// countConfChangesAfter returns the number of entries of changeType above index in the log of target.
func countConfChangesAfter(i simulator.Injector, target *simulator.Machine, index uint64, changeType raftpb.ConfChangeType) (count int) {
	for _, entry := range readPartitionLog(i, target).Entries {
		var change raftpb.ConfChange
		if entry.GetIndex() > index && entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil && change.GetType() == changeType {
			count++
		}
	}
	return count
}

// hasPromotionAfter reports whether the log of target has an entry above index that adds a voter.
func hasPromotionAfter(i simulator.Injector, target *simulator.Machine, index uint64) bool {
	return countConfChangesAfter(i, target, index, raftpb.ConfChangeAddNode) > 0
}

// killReplacement replaces the log of a follower that is down, and kills the replacement before or after the follower's removal.
func killReplacement(i simulator.Injector, waitsForRemoval bool) {
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.WaitUntilRegistered(i.ListMachines())
	leader, follower := findLogMachines(i)
	series, earlier := &batchSeries{Injector: i, entry: leader}, i.WaitUntilRepaired().Partitions[0].Log
	series.sendNewBatches(3)
	content := readPartitionLog(i, leader)
	lastIndex := content.Snapshot.GetMetadata().GetIndex() + uint64(len(content.Entries))
	defer follower.HoldDown(simulator.StopKill)()
	for i.Ctx.Err() == nil && !hasPromotionAfter(i, leader, lastIndex) {
		i.Sleep(50 * time.Millisecond)
	}
	var replacement *simulator.Machine
	i.WaitForCluster("the replacement", func(description *client.Cluster) bool {
		isRemoved := true
		for _, replica := range description.Partitions[0].Log {
			if !slices.ContainsFunc(earlier, func(other client.Replica) bool { return other.Node == replica.Node }) {
				replacement = i.FindMachine(replica.Node)
			}
			isRemoved = isRemoved && (replica.Node != follower.Name || replica.State != string(cluster.ReplicaActive))
		}
		return replacement != nil && (isRemoved || !waitsForRemoval)
	})
	if i.Ctx.Err() != nil {
		return
	}
	if waitsForRemoval {
		i.Sleep(5 * time.Second)
	}
	restart := replacement.HoldDown(simulator.StopKill)
	ctx, cancel := context.WithTimeout(i.Ctx, 20*time.Second)
	defer cancel()
	if _, err := series.sendUntilDone(ctx, len(series.positions)); err != nil {
		i.Failf("a batch with two of three voters: %v", err)
	}
	restart()
	series.sendNewBatches(3)
	series.checkResent()
}

// hasDemotionAfter reports whether the log of target has two entries above index that add a learner: the replacement, and the silent voter.
func hasDemotionAfter(i simulator.Injector, target *simulator.Machine, index uint64) bool {
	return countConfChangesAfter(i, target, index, raftpb.ConfChangeAddLearnerNode) >= 2
}

// stopLeaderAfterDemotion kills a follower, sends a batch after its demotion while storage is down, and cuts the power of the leader.
// isPromoted is set if the promotion of the replacement has reached a log by then. startAll starts the stopped machines.
func stopLeaderAfterDemotion(i simulator.Injector, series *batchSeries) (isPromoted bool, startAll func()) {
	leader, follower := findLogMachines(i)
	series.entry = leader
	series.sendNewBatches(3)
	content := readPartitionLog(i, leader)
	lastIndex := content.Snapshot.GetMetadata().GetIndex() + uint64(len(content.Entries))
	others := removeMachine(removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), leader), follower)
	startFollower := follower.HoldDown(simulator.StopKill)
	for i.Ctx.Err() == nil && !hasDemotionAfter(i, leader, lastIndex) && !hasPromotionAfter(i, leader, lastIndex) {
		i.Sleep(10 * time.Millisecond)
	}
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	series.sendNewBatches(1)
	startLeader := leader.HoldDown(simulator.StopPowerLoss)
	i.Sleep(time.Second)
	isPromoted = slices.ContainsFunc(others, func(other *simulator.Machine) bool { return hasPromotionAfter(i, other, lastIndex) })
	return isPromoted, simulator.CombineEnds([]func(){startFollower, startLeader, startStorage})
}

// loseLeaderBeforePromotion destroys the disk of the leader after the demotion of a follower that is down, and before the promotion
// of its replacement. The follower then returns. The batches must survive, also the one that only the two voters have acknowledged.
func loseLeaderBeforePromotion(i simulator.Injector) {
	// In about 1 of 15 attempts the promotion precedes the response to the batch.
	const maxAttemptCount = 6
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.WaitUntilRegistered(i.ListMachines())
	series, description := &batchSeries{Injector: i}, i.WaitUntilRepaired()
	isPromoted, startAll := stopLeaderAfterDemotion(i, series)
	for attemptCount := 1; isPromoted && attemptCount < maxAttemptCount; attemptCount++ {
		startAll()
		i.Sleep(20 * time.Second)
		isPromoted, startAll = stopLeaderAfterDemotion(i, series)
	}
	targets := []*simulator.Machine{series.entry}
	startLeader, removedDisks := i.RemoveDisks(targets)
	startAll()
	startLeader()
	i.AttestDisks(description, targets, removedDisks)
	i.Sleep(20 * time.Second)
	i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		_, err := c.RecoverPartition(ctx, 0)
		if err == nil {
			reportViolation(i, "partition 0 was recovered after the loss of one disk, expected a 409")
		} else if !client.HasStatus(err, http.StatusConflict) {
			return err
		}
		return nil
	})
	i.WaitUntilRepaired()
	series.checkResent()
}

// restartFollowerWithinItsReserve starts a follower that needs a snapshot, while its free space is below the reserve.
func restartFollowerWithinItsReserve(i simulator.Injector) {
	leader, follower := findLogMachines(i)
	series := &batchSeries{Injector: i, entry: leader}
	restart := follower.HoldDown(simulator.StopKill)
	content := readPartitionLog(i, follower)
	lastIndex := content.Snapshot.GetMetadata().GetIndex() + uint64(len(content.Entries))
	for i.Ctx.Err() == nil && readPartitionLog(i, leader).Snapshot.GetMetadata().GetIndex() <= lastIndex {
		series.sendNewBatches(1)
		i.Sleep(3 * time.Second)
	}
	defer simulator.SetFault(follower, &follower.Faults.IsLow, true)()
	restart()
	// The completion needs the acknowledgement of every log replica.
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: "d-reserve"}))
	if index := readPartitionLog(i, follower).Snapshot.GetMetadata().GetIndex(); index <= lastIndex {
		i.Failf("the log of %s starts at index %d, expected a snapshot above %d", follower.Name, index, lastIndex)
	}
	series.checkResent()
}

func init() {
	configure := func(c *config.Config) { configureOnePartition(c); c.RepairDelay = 8 * time.Second }
	for name, waitsForRemoval := range map[string]bool{"replacement-log-killed-at-its-promotion": false, "replacement-log-killed-after-the-removal": true} {
		scenarios[name] = simulator.Scenario{
			Configure: configure, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { killReplacement(i, waitsForRemoval) },
		}
	}
	scenarios["disk-lost-before-a-promotion"] = simulator.Scenario{
		Configure: configure, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: loseLeaderBeforePromotion,
	}
	knownIssues["disk-lost-before-a-promotion"] = "a log has two voters between a demotion and the promotion of the replacement"
	scenarios["snapshot-within-the-reserve"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: restartFollowerWithinItsReserve,
	}
}
