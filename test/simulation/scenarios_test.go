package simulation

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
	"github.com/torvik/tombline/test/harness"
)

var scenarios = map[string]simulator.Scenario{
	// The recovered log acknowledged batches on one disk. And the durable offset
	// waited for a new batch, which the full spill refused.
	"recovery-with-full-spill": {
		Configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 1, 1 },
		Run: func(i simulator.Injector) {
			i.Sleep(3 * time.Second)
			endStall := i.StallEverywhere(datadir.Storage)
			i.Sleep(15 * time.Second)
			time.AfterFunc(time.Second, endStall)
			i.LoseLogQuorum()
		},
	},
	// With this seed, the recovered log lacked the entry that opened its slots, and refused them for ever.
	"lost-log-quorum": {Seed: 16, Run: simulator.Injector.LoseLogQuorum},
	// Without a log replica there was no recovery, and erasures were blocked for ever.
	"lost-all-log-disks": {
		Configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 2, config.Default().SpillQuota },
		Run: func(i simulator.Injector) {
			i.Sleep(15 * time.Second)
			collectors := i.ListMachinesWithRole(cluster.RoleCollector)
			i.ReplaceDisks(i.WaitUntilRepaired(), collectors)
			i.RecoverPartitions(len(collectors))
		},
	},
	// Here the new log must wait until a collector has destroyed its failed replica.
	"lost-all-log-directories": {
		Configure: func(c *config.Config) { c.SpillQuota = config.Default().SpillQuota },
		Run:       func(i simulator.Injector) { removeEverywhereAndRecover(i, cluster.RoleCollector, datadir.Log) },
	},
	// Two emptied storage replicas counted as survivors, so the recovery was refused.
	"lost-all-storage-directories": {Run: func(i simulator.Injector) { removeEverywhereAndRecover(i, cluster.RoleStorage, datadir.Storage) }},
	// The nodes deleted the partitions that the survivor had missed, and a new node waited for lost rules.
	"stale-surviving-controller": {Run: simulator.Injector.RecoverFromStaleSurvivor},
	// Erasures completed in the ledger of another cluster, and queries read its head.
	"foreign-controllers": {HasDedicatedControllers: true, Run: simulator.Injector.AddForeignControllers},
	// No witness detects this rollback. The nodes followed the old map, and sequences were issued again.
	"rolled-back-controllers": {HasDedicatedControllers: true, Run: rollBackControllers},
	// The erasure got a sequence that the nodes had acknowledged, and completed without a tombstone.
	"rolled-back-ledger": {HasDedicatedControllers: true, Run: eraseAfterLedgerRollback},
	// Only the layout of the nodes shows this rollback.
	"rolled-back-layout":   {HasDedicatedControllers: true, Configure: configureShortWindows, Run: rollBackLayout},
	"stopped-storage-node": {Configure: configureShortWindows, Run: stopStorageNode},
	"three-copies":         {Configure: func(c *config.Config) { configureShortWindows(c); c.StorageCopies = 3 }, Run: loseTwoOfThreeCopies},
	// The old partition had sealed slots that the recovered map still routed to it.
	"lost-slot-move": {HasDedicatedControllers: true, Configure: func(c *config.Config) { c.Partitions = 1 }, Run: loseSlotMove},
	// Few seeds have five controllers, and no random operation bounds the duration of a query.
	"lost-controller-quorum": {Run: loseControllerQuorum},
	"destroyed-machines":     {Run: queryBesideDestroyedMachines},
	// The quarantine lasted, and blocked erasures, until a third storage node joined.
	"rollback-without-spare-storage": {
		HasTwoStorageNodes: true,
		Run: func(i simulator.Injector) {
			i.Sleep(10 * time.Second)
			for _, target := range i.ListMachinesWithRole(cluster.RoleStorage) {
				i.RollBackDirectory(target)
			}
		},
	},
	// A storage replica dropped every record when its clock was ahead, and both dropped those that a late clock had stamped.
	// Every record expired when all nodes started with clocks that were ahead.
	"wrong-clock": {
		Run: func(i simulator.Injector) {
			const year = 365 * 24 * time.Hour
			setClocks := func(skew time.Duration, machines ...*simulator.Machine) {
				for _, m := range machines {
					m.Update(func() { m.Faults.ClockSkew = skew })
				}
			}
			partition := i.WaitUntilRepaired().Partitions[0]
			leader, storage := i.FindMachine(partition.Leader), i.FindMachine(partition.Storage[0].Node)
			setClocks(-year, leader)
			i.Sleep(10 * time.Second)
			setClocks(0, leader)
			setClocks(year, storage)
			storage.HoldDown(simulator.StopKill)()
			i.Sleep(15 * time.Second)
			setClocks(year, i.ListMachines()...)
			i.Sleep(10 * time.Second)
			simulator.CutPower(i.ListMachines())()
			i.Sleep(15 * time.Second)
		},
	},
	// A first member of a log that had lost its directory started the log anew and voted for a replica that lagged.
	"missing-log-directory": {
		Configure: func(c *config.Config) { c.Partitions, c.RepairDelay = 1, config.Default().RepairDelay },
		Run:       func(i simulator.Injector) { removeFilesOfVoter(i, datadir.Log) },
	},
	// Likewise if the marker of its bootstrap was lost too.
	"missing-log-and-idempotency-directories": {
		Configure: func(c *config.Config) { c.Partitions, c.RepairDelay = 1, config.Default().RepairDelay },
		Run:       func(i simulator.Injector) { removeFilesOfVoter(i, datadir.Log, datadir.Idempotency) },
	},
	// A leader whose database had lost its newest file stored retries again.
	"missing-idempotency-file": {
		Configure: func(c *config.Config) { c.Partitions, c.RepairDelay = 1, config.Default().RepairDelay },
		Run: func(i simulator.Injector) {
			i.Sleep(15 * time.Second)
			leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
			start := leader.HoldDown(simulator.StopKill)
			removeFiles(i, leader, datadir.Idempotency+"/*.log")
			start()
			i.Sleep(30 * time.Second)
		},
	},
	// A node repairs every other part of its directory by itself.
	"missing-other-directories": {
		Run: func(i simulator.Injector) {
			i.Sleep(10 * time.Second)
			for _, pattern := range []string{datadir.Tombstones, datadir.Exports, datadir.Storage, datadir.Control + "/state", datadir.Control + "/wal"} {
				target := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Storage[0].Node)
				if strings.HasPrefix(pattern, datadir.Control) {
					target = i.ListMachinesWithRole(cluster.RoleController)[0]
				}
				start := target.HoldDown(simulator.StopKill)
				removeFiles(i, target, pattern)
				start()
				i.Sleep(5 * time.Second)
			}
		},
	},
	// The new partition never acknowledged the rule version.
	"partition-added-during-backfill": {
		Configure: func(c *config.Config) { c.Partitions, c.CutInterval = 1, 200*time.Millisecond },
		Run:       addPartitionDuringBackfill,
	},
	// A node that had been cut off answered from its old map, without the records of the new partitions.
	"partitions-added-during-isolation": {
		Configure: func(c *config.Config) {
			c.Partitions, c.RepairDelay, c.SpillQuota = 1, config.Default().RepairDelay, config.Default().SpillQuota
		},
		Run: addPartitionsDuringIsolation,
	},
	// A log replica that had lost its spill still counted as a copy of it.
	"missing-spill-directory": {
		Configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 1, config.Default().SpillQuota },
		Run:       loseSpillDirectory, HasDedicatedCollectors: true,
	},
	// Few random faults last longer than the 30 seconds after which a record must be queryable.
	"long-storage-stall": {
		Configure: func(c *config.Config) { c.SpillQuota = config.Default().SpillQuota },
		Run: func(i simulator.Injector) {
			i.Sleep(5 * time.Second)
			defer i.StallEverywhere(datadir.Storage)()
			i.Sleep(simulator.FaultDuration)
		},
	},
	// An export is the last consumer to acknowledge only while its disk stalls.
	"stalled-exports": {
		Run: func(i simulator.Injector) {
			i.Sleep(20 * time.Second)
			defer i.StallEverywhere(datadir.Exports)()
			i.Sleep(20 * time.Second)
		},
	},
	// Random flips damage only one node, so an intact copy is always left.
	"different-damage-in-both-copies": {Configure: configureForLargeBatch, Run: damageDifferentPages},
	"damage-in-the-last-storage-copy": {Configure: configureForLargeBatch, Run: damageLastStorageCopy},
	"damage-in-every-spill-copy":      {Configure: configureForLargeBatch, Run: damageEverySpillCopy},
	"damage-in-every-header":          {Configure: configureForLargeBatch, Run: damageEveryHeader},
	// A few seeds draw only some kinds of files.
	"bit-flip-in-every-kind-of-file": {Run: flipEveryKindOfFile},
	"damaged-tombstone-runs":         {Run: damageTombstoneRuns},
	// The audit could not judge a part whose two files were damaged.
	"damaged-export-parts": {ClientDuration: 20 * time.Second, Run: damageExportParts},
	// Few random flips hit a page that a query reads before a merge or a scrub does.
	"corrupt-storage-replica": {
		Run: func(i simulator.Injector) {
			i.Sleep(20 * time.Second)
			i.CorruptFiles(i.FindMachine(i.WaitUntilRepaired().Partitions[0].Storage[0].Node), simulator.IsSegmentPath, 50)
			i.Sleep(20 * time.Second)
		},
	},
}

// removeFiles removes entries of the data directory of the stopped target. The
// last element of a pattern may have wildcards.
func removeFiles(i simulator.Injector, target *simulator.Machine, patterns ...string) {
	i.RecordCorruption(target)
	target.Update(func() {
		for _, pattern := range patterns {
			directory, namePattern := path.Split(simulator.DataDirectory + "/" + pattern)
			names, err := target.Disk.List(directory)
			names = slices.DeleteFunc(names, func(name string) bool {
				isMatch, _ := path.Match(namePattern, name) // An invalid pattern matches nothing, which fails below.
				return !isMatch
			})
			for _, name := range names {
				err = errors.Join(err, platform.RemoveDirectory(target.Disk, directory+name))
			}
			if err != nil || len(names) == 0 {
				i.Failf("remove the %d matches of %s on %s: %v", len(names), pattern, target.Name, err)
			}
		}
	})
}

// removeEverywhereAndRecover removes the directory name from each node with role.
func removeEverywhereAndRecover(i simulator.Injector, role cluster.Role, name string) {
	i.Sleep(15 * time.Second)
	targets := i.ListMachinesWithRole(role)
	restorePower := simulator.CutPower(targets)
	for _, target := range targets {
		removeFiles(i, target, name)
	}
	restorePower()
	i.Sleep(10 * time.Second)
	i.RecoverPartitions(len(targets))
}

// removeFilesOfVoter leaves a follower without its files together with one that lags.
func removeFilesOfVoter(i simulator.Injector, patterns ...string) {
	i.Sleep(5 * time.Second)
	partition := i.WaitUntilRepaired().Partitions[0]
	followers := slices.DeleteFunc(partition.Log, func(replica client.Replica) bool { return replica.Node == partition.Leader })
	lagging, damaged := i.FindMachine(followers[0].Node), i.FindMachine(followers[1].Node)
	startLagging := lagging.HoldDown(simulator.StopKill)
	i.Sleep(8 * time.Second)
	startLeader, startDamaged := i.FindMachine(partition.Leader).HoldDown(simulator.StopKill), damaged.HoldDown(simulator.StopKill)
	removeFiles(i, damaged, patterns...)
	startLagging()
	startDamaged()
	i.Sleep(15 * time.Second)
	startLeader()
}

func addPartitionDuringBackfill(i simulator.Injector) {
	i.Sleep(20 * time.Second)
	// Every record has the new key, so the backfill rewrites each segment of this slow replica.
	slow := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Storage[0].Node)
	endFault := simulator.SetFault(slow, &slow.Faults.MaxSyncDelay, 400*time.Millisecond)
	var rules *client.RuleSet
	i.RetryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) (err error) {
		rules, err = c.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: simulator.RecordIDKey}}})
		return err
	})
	// This erasure does not need the new rule, so its sequence completes before the backfill.
	simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: "d-1"})
	i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil && description.CompletedSequence < rules.Version {
			err = fmt.Errorf("completed sequence is %d, expected %d", description.CompletedSequence, rules.Version)
		}
		if err != nil {
			return err
		}
		return c.SetPartitionCount(ctx, i.Config.Partitions+1)
	})
	endFault()
	i.RetryUntilSuccess("the backfill", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetRules(ctx)
		if err == nil && current.BackfilledVersion < rules.Version {
			err = fmt.Errorf("backfilled version is %d, expected %d", current.BackfilledVersion, rules.Version)
		}
		return err
	})
}

// addPartitionsDuringIsolation counts new records through a node at the moment at which it is reconnected.
func addPartitionsDuringIsolation(i simulator.Injector) {
	const batchCount, eventName = 16, "sent-during-isolation"
	i.WaitUntilRepaired()
	others := i.ListMachines()
	i.AddMachine([]cluster.Role{cluster.RoleQuery})
	i.WaitUntilRepaired()
	target, entry := i.ListMachines()[len(others)], others[0]
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.GetURL()}, HTTPClient: entry.HTTPClient}) // The URL is valid.
	defer sender.Close()
	body := otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: 1, Name: []byte(eventName)}})
	var request client.CountRequest
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: eventName}}

	var ends []func()
	for _, other := range others {
		ends = append(ends, i.BlockLink(target.Name, other.Name), i.BlockLink(other.Name, target.Name))
	}
	i.Sleep(10 * time.Second)
	err := entry.NewClient().SetPartitionCount(i.Ctx, 2)
	i.Sleep(5 * time.Second)
	for range batchCount {
		err = errors.Join(err, sender.Deliver(i.Ctx, client.Batch{Signal: client.SignalLogs, Body: body}))
	}
	if err != nil {
		i.Failf("add a partition and send batches: %v", err)
	}
	i.Sleep(10 * time.Second)
	time.AfterFunc(time.Second, simulator.CombineEnds(ends))
	i.RetryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error {
		response, err := target.NewClient().Count(ctx, request)
		if err == nil && response.Count != batchCount {
			i.Failf("%s counts %d records, expected %d", target.Name, response.Count, batchCount)
		}
		return err
	})
}

func TestRegressions(t *testing.T) {
	harness.SkipUnlessSlow(t)
	for name, fixed := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectReportedViolation(t, name, runSeedProcess(t, fixed.Seed, name))
		})
	}
}
