package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const droppedEventName = "dropped-copy"

// recoverBesideHolder destroys the disks of lost, calls startHolder and recovers. It reports a violation if fewer than expectedCount records return.
func recoverBesideHolder(i simulator.Injector, lost []*simulator.Machine, startHolder func(), expectedCount uint64) {
	description := i.WaitForCluster("the nodes", func(*client.Cluster) bool { return true })
	restorePower, removedDisks := i.RemoveDisks(lost)
	restorePower()
	i.Sleep(10 * time.Second)
	startHolder()
	i.Sleep(40 * time.Second)
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	i.Sleep(30 * time.Second)
	if count := readCount(i, newEventCount(droppedEventName)); count > expectedCount {
		i.Failf("the count is %d after the recovery, expected %d", count, expectedCount)
	} else if count < expectedCount {
		reportViolation(i, "the count is %d after the recovery, expected %d", count, expectedCount)
	}
}

// loseStorageBesideLargeSpill destroys both storage disks while the spill of a stopped follower has 80 MiB of records.
func loseStorageBesideLargeSpill(i simulator.Injector) {
	const batchCount, rowsPerBatch, bodyBytes, bytesValueField = 80, 16, 64 << 10, 7
	i.Sleep(20 * time.Second)
	leader, follower := findLogMachines(i)
	var rows []record.Row
	for range rowsPerBatch {
		// The limit counts compressed bytes.
		value := make([]byte, bodyBytes)
		for index := range value {
			value[index] = byte(0x80 + i.Random.IntN(0x80))
		}
		body := protowire.AppendBytes(protowire.AppendTag(nil, bytesValueField, protowire.BytesType), value)
		rows = append(rows, record.Row{Signal: record.Logs, Time: 1, Name: []byte(droppedEventName), Body: body})
	}
	endStall := stallStorage(i, true)
	for number := range batchCount {
		deliverLogsTo(i, leader, fmt.Sprint(droppedEventName, number), rows)
	}
	startHolder := stopHolder(i, follower, true)
	endStall()
	i.Sleep(25 * time.Second)
	recoverBesideHolder(i, i.ListMachinesWithRole(cluster.RoleStorage), startHolder, batchCount*rowsPerBatch)
}

// loseShardsBesideStaleStorage destroys the shards of a batch that a storage replica has, which was stopped before the round.
func loseShardsBesideStaleStorage(i simulator.Injector) {
	for range 2 {
		i.AddMachine([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	}
	i.Sleep(20 * time.Second)
	leader, _ := findLogMachines(i)
	stale := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Storage[0].Node)
	deliverLogsTo(i, leader, droppedEventName, []record.Row{{Signal: record.Logs, Time: 1, Name: []byte(droppedEventName)}})
	for i.Ctx.Err() == nil && !hasText(i, stale, datadir.Storage, droppedEventName) {
		i.Sleep(100 * time.Millisecond)
	}
	i.Sleep(time.Second)
	startHolder := stale.HoldDown(simulator.StopKill)
	i.Sleep(90 * time.Second)
	lost := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleStorage), func(m *simulator.Machine) bool { return !hasText(i, m, datadir.Shards, droppedEventName) })
	if len(lost) == 0 || slices.Contains(lost, stale) || !hasText(i, stale, datadir.Storage, droppedEventName) {
		i.Failf("the shards of %d machines have the batch, expected it in a storage replica of %s and in the shards of others", len(lost), stale.Name)
	}
	recoverBesideHolder(i, lost, startHolder, 1)
}

func init() {
	knownIssues["lost-storage-beside-a-large-spill"] = "a running log replica returns at most 64 MiB of its spill"
	scenarios["lost-storage-beside-a-large-spill"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, HasFixedRules: true, Run: loseStorageBesideLargeSpill,
		Configure: func(c *config.Config) {
			configureOnePartition(c)
			c.RegroupInterval = 0
		},
	}
	knownIssues["lost-shards-beside-a-stale-storage-replica"] = "a stale storage replica drops the rows of lost shards"
	scenarios["lost-shards-beside-a-stale-storage-replica"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, HasFixedRules: true, Run: loseShardsBesideStaleStorage,
		Configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.RegroupDelay, c.Window, c.LinkHorizon = 10*time.Second, time.Hour, 12*time.Hour
		},
	}
}
