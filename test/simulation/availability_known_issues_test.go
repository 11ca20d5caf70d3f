package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// sendBesideFrozenLeader sends a batch through a follower, which has a quorum with the third log.
func sendBesideFrozenLeader(r *partialFaultRun) {
	const maxDuration = 500 * time.Millisecond
	description := r.waitUntilHealthy()
	r.entry = r.findMachine(description, logFollower, nil)
	r.sendNewBatches(1)
	defer r.Pause(r.findMachine(description, partitionLeader, nil))()
	startedAt := time.Now()
	if r.sendNewBatches(1); time.Since(startedAt) > maxDuration {
		reportViolation(r.Injector, "a batch has taken %v, expected at most %v", time.Since(startedAt), maxDuration)
	}
}

// describeSlowLinks requires that the health names a storage node whose links have been slow for partialFaultTimeout.
func describeSlowLinks(r *partialFaultRun) {
	description := r.waitUntilHealthy()
	target := r.findMachine(description, storageReplica, nil)
	r.beginFault("slow links of %s", target.Name)
	defer r.Network.Heal()
	for _, other := range slices.DeleteFunc(r.ListMachines(), func(m *simulator.Machine) bool { return m == target }) {
		r.setLinkFault(target, other, partialLinkFaults["slow-link"])
	}
	r.checkTraffic(target)
	r.Sleep(partialFaultTimeout - time.Since(r.startedAt))
	r.RetryUntilSuccess("the health", func(ctx context.Context, _ *client.Client) (err error) {
		if description, err = r.entry.NewClient().GetCluster(ctx); err == nil && !strings.Contains(description.Health.Data.Description, " "+target.Name) {
			reportViolation(r.Injector, "the health is %+v, expected the slow links of %s", description.Health.Data, target.Name)
		}
		return err
	})
}

// sendBesidePartitionWithoutQuorum cuts the power of six collectors, and leaves two logs of one partition down.
func sendBesidePartitionWithoutQuorum(i simulator.Injector) {
	for len(i.ListMachinesWithRole(cluster.RoleCollector)) < 6 {
		i.AddMachine([]cluster.Role{cluster.RoleCollector})
	}
	i.Sleep(30 * time.Second)
	partitions, collectors := i.WaitUntilRepaired().Partitions, i.ListMachinesWithRole(cluster.RoleCollector)
	var down []*simulator.Machine
	isDown := func(m *simulator.Machine) bool { return slices.Contains(down, m) }
	countRunning := func(partition client.Partition) int {
		return len(slices.DeleteFunc(slices.Clone(partition.Log), func(replica client.Replica) bool { return isDown(i.FindMachine(replica.Node)) }))
	}
	findPartition := func(runningCount int) int {
		return slices.IndexFunc(partitions, func(partition client.Partition) bool { return countRunning(partition) == runningCount })
	}
	down = []*simulator.Machine{i.FindMachine(partitions[0].Log[0].Node), i.FindMachine(partitions[0].Log[1].Node)}
	// If the logs are on two disjoint groups of three collectors, only a third node leaves a partition with exactly two.
	if intact := findPartition(3); findPartition(2) < 0 && intact >= 0 {
		down = append(down, i.FindMachine(partitions[intact].Log[0].Node))
	}
	if findPartition(2) < 0 {
		i.Failf("no partition of %+v has exactly 2 running logs", partitions)
	}
	running := slices.DeleteFunc(collectors, isDown)
	defer simulator.CutPower(down)()
	simulator.CutPower(running)()
	i.Sleep(20 * time.Second)
	// Each partition gets about 20 of these batches.
	positions, series := make([]string, 20*len(partitions)), &batchSeries{Injector: i, entry: running[0]}
	ctx, cancel := context.WithTimeout(i.Ctx, 10*time.Second)
	defer cancel()
	var senders sync.WaitGroup
	for number := range positions {
		senders.Go(func() {
			ack, _ := series.sendUntilDone(ctx, number) // A refused batch has no position.
			positions[number] = ack.Position
		})
	}
	senders.Wait()
	for _, partition := range partitions {
		if countRunning(partition) >= 2 && !slices.ContainsFunc(positions, func(position string) bool { return strings.HasPrefix(position, fmt.Sprint(partition.ID, ":")) }) {
			reportViolation(i, "partition %d has %d running logs and acknowledges no batch", partition.ID, countRunning(partition))
		}
	}
}

// eraseBehindLongDiscovery files an erasure without records while the links of an earlier one are appended, as millions are for minutes.
func eraseBehindLongDiscovery(i simulator.Injector) {
	i.Sleep(time.Minute) // The erasures of the workload complete.
	sendLinkedRecord(i)
	sendNamingRecord(i)
	i.Sleep(15 * time.Second)
	held := make(chan func(), 1)
	go func() { held <- i.HoldStep("erasure.append_links") }()
	i.Sleep(time.Second)
	simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	defer (<-held)()
	laterID := simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "user.id", Value: "absent-rider-70000"})
	i.Sleep(time.Minute)
	i.RetryUntilSuccess("the later erasure", func(ctx context.Context, c *client.Client) error {
		later, err := c.GetErasure(ctx, laterID)
		if err == nil && later.State != client.ErasureCompleted {
			reportViolation(i, "the later erasure is %s after a minute (%s), expected %s", later.State, later.Reason, client.ErasureCompleted)
		}
		return err
	})
}

func init() {
	knownIssues["erasure-behind-a-long-discovery"] = "later erasures wait for one with millions of traces"
	scenarios["erasure-behind-a-long-discovery"] = simulator.Scenario{
		Configure: configureOnePartition, ClientDuration: 10 * time.Second, HasFixedRules: true, Run: eraseBehindLongDiscovery,
	}

	knownIssues["batch-beside-a-frozen-leader"] = "the batches of a partition wait for its frozen leader"
	addPartialFaultScenario("batch-beside-a-frozen-leader", sendBesideFrozenLeader)

	knownIssues["health-of-slow-links"] = "the health omits a link that is slow but alive"
	addPartialFaultScenario("health-of-slow-links", describeSlowLinks)

	knownIssues["batches-beside-a-partition-without-quorum"] = "after a power loss, partitions with a quorum wait for one without"
	scenarios["batches-beside-a-partition-without-quorum"] = simulator.Scenario{
		Configure:      func(c *config.Config) { configureOnePartition(c); c.Partitions = 6 },
		ClientDuration: 10 * time.Second, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: sendBesidePartitionWithoutQuorum,
	}
}
