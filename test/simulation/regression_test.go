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
	"github.com/torvik/tombline/test/harness"
)

// scenario replaces the random cluster and faults of a seed with those that once
// showed a bug or that are rarely drawn, so that it does not depend on the draws.
// It has three controllers and three other collectors; all six store and export.
type scenario struct {
	// seed is the one that TestRegressions uses.
	seed      uint64
	configure func(*config.Config)
	run       func(injector)
	// finish, unless nil, follows the final audit.
	finish func(injector)
	// clientDuration, unless 0, replaces the limit on the time for which clients run.
	clientDuration time.Duration
	// hasTwoStorageNodes leaves the storage role to one controller and one collector.
	hasTwoStorageNodes bool
	// hasDedicatedControllers leaves the controllers without another role.
	hasDedicatedControllers bool
	// hasDedicatedCollectors leaves the collectors without another role. With hasDedicatedControllers it adds two storage nodes.
	hasDedicatedCollectors bool
}

var scenarios = map[string]scenario{
	// The recovered log acknowledged batches on one disk. And the durable offset
	// waited for a new batch, which the full spill refused.
	"recovery-with-full-spill": {
		configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 1, 1 },
		run: func(i injector) {
			i.sleep(3 * time.Second)
			endStall := i.stallEverywhere(datadir.Storage)
			i.sleep(15 * time.Second)
			time.AfterFunc(time.Second, endStall)
			i.loseLogQuorum()
		},
	},
	// With this seed, the recovered log lacked the entry that opened its slots, and refused them for ever.
	"lost-log-quorum": {seed: 16, run: injector.loseLogQuorum},
	// Without a log replica there was no recovery, and erasures were blocked for ever.
	"lost-all-log-disks": {
		configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 2, config.Default().SpillQuota },
		run: func(i injector) {
			i.sleep(15 * time.Second)
			collectors := i.listMachinesWithRole(cluster.RoleCollector)
			i.replaceDisks(i.waitUntilRepaired(), collectors)
			i.recoverPartitions(len(collectors))
		},
	},
	// Here the new log must wait until a collector has destroyed its failed replica.
	"lost-all-log-directories": {
		configure: func(c *config.Config) { c.SpillQuota = config.Default().SpillQuota },
		run:       func(i injector) { i.removeEverywhereAndRecover(cluster.RoleCollector, datadir.Log) },
	},
	// Two emptied storage replicas counted as survivors, so the recovery was refused.
	"lost-all-storage-directories": {run: func(i injector) { i.removeEverywhereAndRecover(cluster.RoleStorage, datadir.Storage) }},
	// The nodes deleted the partitions that the survivor had missed, and a new node waited for lost rules.
	"stale-surviving-controller": {run: injector.recoverFromStaleSurvivor},
	// Erasures completed in the ledger of another cluster, and queries read its head.
	"foreign-controllers": {hasDedicatedControllers: true, run: injector.addForeignControllers},
	// No witness detects this rollback. The nodes followed the old map, and sequences were issued again.
	"rolled-back-controllers": {hasDedicatedControllers: true, run: injector.rollBackControllers},
	// The erasure got a sequence that the nodes had acknowledged, and completed without a tombstone.
	"rolled-back-ledger": {hasDedicatedControllers: true, run: injector.eraseAfterLedgerRollback},
	// Only the layout of the nodes shows this rollback.
	"rolled-back-layout":   {hasDedicatedControllers: true, configure: configureShortWindows, run: injector.rollBackLayout},
	"stopped-storage-node": {configure: configureShortWindows, run: injector.stopStorageNode},
	"three-copies":         {configure: func(c *config.Config) { configureShortWindows(c); c.StorageCopies = 3 }, run: injector.loseTwoOfThreeCopies},
	// The old partition had sealed slots that the recovered map still routed to it.
	"lost-slot-move": {hasDedicatedControllers: true, configure: func(c *config.Config) { c.Partitions = 1 }, run: injector.loseSlotMove},
	// Few seeds have five controllers, and no random operation bounds the duration of a query.
	"lost-controller-quorum": {run: injector.loseControllerQuorum},
	"destroyed-machines":     {run: injector.queryBesideDestroyedMachines},
	// The quarantine lasted, and blocked erasures, until a third storage node joined.
	"rollback-without-spare-storage": {
		hasTwoStorageNodes: true,
		run: func(i injector) {
			i.sleep(10 * time.Second)
			for _, target := range i.listMachinesWithRole(cluster.RoleStorage) {
				i.rollBackDirectory(target)
			}
		},
	},
	// A storage replica dropped every record when its clock was ahead, and both dropped those that a late clock had stamped.
	// Every record expired when all nodes started with clocks that were ahead.
	"wrong-clock": {
		run: func(i injector) {
			const year = 365 * 24 * time.Hour
			setClocks := func(skew time.Duration, machines ...*machine) {
				for _, m := range machines {
					m.update(func() { m.faults.clockSkew = skew })
				}
			}
			partition := i.waitUntilRepaired().Partitions[0]
			leader, storage := i.findMachine(partition.Leader), i.findMachine(partition.Storage[0].Node)
			setClocks(-year, leader)
			i.sleep(10 * time.Second)
			setClocks(0, leader)
			setClocks(year, storage)
			storage.holdDown(stopKill)()
			i.sleep(15 * time.Second)
			setClocks(year, i.listMachines()...)
			i.sleep(10 * time.Second)
			cutPower(i.listMachines())()
			i.sleep(15 * time.Second)
		},
	},
	// A first member of a log that had lost its directory started the log anew and voted for a replica that lagged.
	"missing-log-directory": {
		configure: func(c *config.Config) { c.Partitions, c.RepairDelay = 1, config.Default().RepairDelay },
		run:       func(i injector) { i.removeFilesOfVoter(datadir.Log) },
	},
	// Likewise if the marker of its bootstrap was lost too.
	"missing-log-and-idempotency-directories": {
		configure: func(c *config.Config) { c.Partitions, c.RepairDelay = 1, config.Default().RepairDelay },
		run:       func(i injector) { i.removeFilesOfVoter(datadir.Log, datadir.Idempotency) },
	},
	// A leader whose database had lost its newest file stored retries again.
	"missing-idempotency-file": {
		configure: func(c *config.Config) { c.Partitions, c.RepairDelay = 1, config.Default().RepairDelay },
		run: func(i injector) {
			i.sleep(15 * time.Second)
			leader := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader)
			start := leader.holdDown(stopKill)
			i.removeFiles(leader, datadir.Idempotency+"/*.log")
			start()
			i.sleep(30 * time.Second)
		},
	},
	// A node repairs every other part of its directory by itself.
	"missing-other-directories": {
		run: func(i injector) {
			i.sleep(10 * time.Second)
			for _, pattern := range []string{datadir.Tombstones, datadir.Exports, datadir.Storage, datadir.Control + "/state", datadir.Control + "/wal"} {
				target := i.findMachine(i.waitUntilRepaired().Partitions[0].Storage[0].Node)
				if strings.HasPrefix(pattern, datadir.Control) {
					target = i.listMachinesWithRole(cluster.RoleController)[0]
				}
				start := target.holdDown(stopKill)
				i.removeFiles(target, pattern)
				start()
				i.sleep(5 * time.Second)
			}
		},
	},
	// The new partition never acknowledged the rule version.
	"partition-added-during-backfill": {
		configure: func(c *config.Config) { c.Partitions, c.CutInterval = 1, 200*time.Millisecond },
		run:       injector.addPartitionDuringBackfill,
	},
	// A node that had been cut off answered from its old map, without the records of the new partitions.
	"partitions-added-during-isolation": {
		configure: func(c *config.Config) {
			c.Partitions, c.RepairDelay, c.SpillQuota = 1, config.Default().RepairDelay, config.Default().SpillQuota
		},
		run: injector.addPartitionsDuringIsolation,
	},
	// A log replica that had lost its spill still counted as a copy of it.
	"missing-spill-directory": {
		configure: func(c *config.Config) { c.Partitions, c.SpillQuota = 1, config.Default().SpillQuota },
		run:       injector.loseSpillDirectory, hasDedicatedCollectors: true,
	},
	// Few random faults last longer than the 30 seconds after which a record must be queryable.
	"long-storage-stall": {
		configure: func(c *config.Config) { c.SpillQuota = config.Default().SpillQuota },
		run: func(i injector) {
			i.sleep(5 * time.Second)
			defer i.stallEverywhere(datadir.Storage)()
			i.sleep(faultDuration)
		},
	},
	// An export is the last consumer to acknowledge only while its disk stalls.
	"stalled-exports": {
		run: func(i injector) {
			i.sleep(20 * time.Second)
			defer i.stallEverywhere(datadir.Exports)()
			i.sleep(20 * time.Second)
		},
	},
	// Random flips damage only one node, so an intact copy is always left.
	"different-damage-in-both-copies": {configure: configureForLargeBatch, run: injector.damageDifferentPages},
	"damage-in-the-last-storage-copy": {configure: configureForLargeBatch, run: injector.damageLastStorageCopy},
	"damage-in-every-spill-copy":      {configure: configureForLargeBatch, run: injector.damageEverySpillCopy},
	"damage-in-every-header":          {configure: configureForLargeBatch, run: injector.damageEveryHeader},
	// A few seeds draw only some kinds of files.
	"bit-flip-in-every-kind-of-file": {run: injector.flipEveryKindOfFile},
	"damaged-tombstone-runs":         {run: injector.damageTombstoneRuns},
	// The audit could not judge a part whose two files were damaged.
	"damaged-export-parts": {clientDuration: 20 * time.Second, run: injector.damageExportParts},
	// Few random flips hit a page that a query reads before a merge or a scrub does.
	"corrupt-storage-replica": {
		run: func(i injector) {
			i.sleep(20 * time.Second)
			i.corruptFiles(i.findMachine(i.waitUntilRepaired().Partitions[0].Storage[0].Node), isSegmentPath, 50)
			i.sleep(20 * time.Second)
		},
	},
}

func (s *simulation) findMachine(name string) *machine {
	machines := s.listMachines()
	return machines[slices.IndexFunc(machines, func(m *machine) bool { return m.name == name })]
}

// removeFiles removes entries of the data directory of the stopped target. The
// last element of a pattern may have wildcards.
func (i injector) removeFiles(target *machine, patterns ...string) {
	i.noteCorruption(target)
	target.update(func() {
		for _, pattern := range patterns {
			directory, namePattern := path.Split(dataDirectory + "/" + pattern)
			names, err := target.disk.List(directory)
			names = slices.DeleteFunc(names, func(name string) bool {
				isMatch, _ := path.Match(namePattern, name) // An invalid pattern matches nothing, which fails below.
				return !isMatch
			})
			for _, name := range names {
				err = errors.Join(err, platform.RemoveDirectory(target.disk, directory+name))
			}
			if err != nil || len(names) == 0 {
				i.failf("remove the %d matches of %s on %s: %v", len(names), pattern, target.name, err)
			}
		}
	})
}

// removeEverywhereAndRecover removes the directory name from each node with role.
func (i injector) removeEverywhereAndRecover(role cluster.Role, name string) {
	i.sleep(15 * time.Second)
	targets := i.listMachinesWithRole(role)
	restorePower := cutPower(targets)
	for _, target := range targets {
		i.removeFiles(target, name)
	}
	restorePower()
	i.sleep(10 * time.Second)
	i.recoverPartitions(len(targets))
}

// removeFilesOfVoter leaves a follower without its files together with one that lags.
func (i injector) removeFilesOfVoter(patterns ...string) {
	i.sleep(5 * time.Second)
	partition := i.waitUntilRepaired().Partitions[0]
	followers := slices.DeleteFunc(partition.Log, func(replica client.Replica) bool { return replica.Node == partition.Leader })
	lagging, damaged := i.findMachine(followers[0].Node), i.findMachine(followers[1].Node)
	startLagging := lagging.holdDown(stopKill)
	i.sleep(8 * time.Second)
	startLeader, startDamaged := i.findMachine(partition.Leader).holdDown(stopKill), damaged.holdDown(stopKill)
	i.removeFiles(damaged, patterns...)
	startLagging()
	startDamaged()
	i.sleep(15 * time.Second)
	startLeader()
}

func (i injector) addPartitionDuringBackfill() {
	i.sleep(20 * time.Second)
	// Every record has the new key, so the backfill rewrites each segment of this slow replica.
	slow := i.findMachine(i.waitUntilRepaired().Partitions[0].Storage[0].Node)
	endFault := setFault(slow, &slow.faults.maxSyncDelay, 400*time.Millisecond)
	var rules *client.RuleSet
	i.retryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) (err error) {
		rules, err = c.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: recordIDKey}}})
		return err
	})
	// This erasure does not need the new rule, so its sequence completes before the backfill.
	ruleChange{injector: i}.fileErasure(inspect.Subject{Key: "device.id", Value: "d-1"})
	i.retryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil && description.CompletedSequence < rules.Version {
			err = fmt.Errorf("completed sequence is %d, expected %d", description.CompletedSequence, rules.Version)
		}
		if err != nil {
			return err
		}
		return c.SetPartitionCount(ctx, i.config.Partitions+1)
	})
	endFault()
	i.retryUntilSuccess("the backfill", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetRules(ctx)
		if err == nil && current.BackfilledVersion < rules.Version {
			err = fmt.Errorf("backfilled version is %d, expected %d", current.BackfilledVersion, rules.Version)
		}
		return err
	})
}

// addPartitionsDuringIsolation counts new records through a node at the moment at which it is reconnected.
func (i injector) addPartitionsDuringIsolation() {
	const batchCount, eventName = 16, "sent-during-isolation"
	i.waitUntilRepaired()
	others := i.listMachines()
	i.addMachine([]cluster.Role{cluster.RoleQuery})
	i.waitUntilRepaired()
	target, entry := i.listMachines()[len(others)], others[0]
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.getURL()}, HTTPClient: entry.httpClient}) // The URL is valid.
	defer sender.Close()
	body := otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: 1, Name: []byte(eventName)}})
	var request client.CountRequest
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: eventName}}

	var ends []func()
	for _, other := range others {
		ends = append(ends, i.blockLink(target.name, other.name), i.blockLink(other.name, target.name))
	}
	i.sleep(10 * time.Second)
	err := entry.newClient().SetPartitionCount(i.ctx, 2)
	i.sleep(5 * time.Second)
	for range batchCount {
		err = errors.Join(err, sender.Deliver(i.ctx, client.Batch{Signal: client.SignalLogs, Body: body}))
	}
	if err != nil {
		i.failf("add a partition and send batches: %v", err)
	}
	i.sleep(10 * time.Second)
	time.AfterFunc(time.Second, combineEnds(ends))
	i.retryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error {
		response, err := target.newClient().Count(ctx, request)
		if err == nil && response.Count != batchCount {
			i.failf("%s counts %d records, expected %d", target.name, response.Count, batchCount)
		}
		return err
	})
}

func TestRegressions(t *testing.T) {
	harness.SkipUnlessSlow(t)
	for name, fixed := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectKnownIssue(t, name, runSeedProcess(t, fixed.seed, name))
		})
	}
}

func (s scenario) listRoles() (roles [][]cluster.Role) {
	for _, role := range []cluster.Role{cluster.RoleController, cluster.RoleCollector} {
		for index := range 3 {
			nodeRoles := []cluster.Role{role, cluster.RoleStorage, cluster.RoleQuery}
			if s.hasTwoStorageNodes && index > 0 {
				nodeRoles = []cluster.Role{role, cluster.RoleQuery}
			}
			if s.hasDedicatedControllers && role == cluster.RoleController || s.hasDedicatedCollectors && role == cluster.RoleCollector {
				nodeRoles = nodeRoles[:1]
			}
			roles = append(roles, nodeRoles)
		}
	}
	if s.hasDedicatedControllers && s.hasDedicatedCollectors {
		roles = append(roles, []cluster.Role{cluster.RoleStorage, cluster.RoleQuery}, []cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	}
	return roles
}
