package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// The large batch fills several pages, which hold no record of the other clients.
const (
	largeBatchRowCount = 400
	largeBatchText     = "large-batch"
)

func configureForLargeBatch(c *config.Config) {
	defaults := config.Default()
	c.Partitions, c.CutInterval, c.SpillQuota, c.RebuildRate, c.RepairDelay = 1, defaults.CutInterval, defaults.SpillQuota, defaults.RebuildRate, defaults.RepairDelay
}

func sendLargeBatch(i simulator.Injector) {
	deliverLargeBatch(i)
	i.Sleep(10 * time.Second)
}

func deliverLargeBatch(i simulator.Injector) simulator.SentBatch {
	rows := make([]record.Row, largeBatchRowCount)
	for index := range rows {
		text := []byte(largeBatchText)
		for len(text) < 256 {
			text = append(text, byte('A'+i.Random.IntN(26)))
		}
		// Body is an AnyValue with a string of 256 bytes.
		rows[index] = record.Row{Signal: record.Logs, Time: 1, Body: append([]byte{0x0a, 0x80, 0x02}, text...)}
	}
	return deliverLogsWithID(i, string(rows[0].Body[3:40]), rows)
}

func deliverLogs(i simulator.Injector, rows []record.Row) { deliverLogsWithID(i, "", rows) }

// deliverLogsWithID lets the sender draw an ID if ingestID is empty.
func deliverLogsWithID(i simulator.Injector, ingestID string, rows []record.Row) simulator.SentBatch {
	return deliverLogsTo(i, i.ListMachines()[0], ingestID, rows)
}

func deliverLogsTo(i simulator.Injector, entry *simulator.Machine, ingestID string, rows []record.Row) simulator.SentBatch {
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.GetURL()}, HTTPClient: entry.HTTPClient}) // The URL is valid.
	defer sender.Close()
	sentAt := time.Now()
	ack, err := sender.Send(i.Ctx, client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: otlp.AppendRequest(nil, record.Logs, rows)})
	if err != nil || ack.Position == "" {
		i.Failf("send %d log records: position %q, error %v", len(rows), ack.Position, err)
	}
	return simulator.SentBatch{Position: ack.Position, SentAt: sentAt, AcknowledgedAt: time.Now()}
}

// damageLargeSegment flips a bit at percent of the largest segment under directory on the node of replica.
func damageLargeSegment(i simulator.Injector, replica client.Replica, directory string, percent int) {
	target := i.FindMachine(replica.Node)
	i.RecordCorruption(target)
	target.Update(func() {
		files := slices.DeleteFunc(i.Disks.ListDurableFiles(target.Disk)[0], func(file simdisk.DurableFile) bool {
			return !simulator.IsSegmentPath(file.Path) || !strings.HasPrefix(file.Path, simulator.GetDirectoryPath(directory))
		})
		file := slices.MaxFunc(files, func(a, b simdisk.DurableFile) int { return cmp.Compare(len(a.Data), len(b.Data)) })
		i.Logf("operation: flip a bit at %d%% of the %d bytes of %s on %s", percent, len(file.Data), file.Path, target.Name)
		target.Disk.FlipBits(file.Path, len(file.Data)*percent/100, 1)
	})
}

// newLargeBatchCount returns a request that reads every page of the large batch.
func newLargeBatchCount() (request client.CountRequest) {
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "body", Op: "contains", Value: largeBatchText}}
	return request
}

// requireCount fails unless the first answer to request is expected.
func requireCount(i simulator.Injector, request client.CountRequest, expected int64) {
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, request)
		if err == nil && int64(response.Count) != expected {
			i.Failf("count is %d, expected %d", response.Count, expected)
		}
		return err
	})
}

func damageDifferentPages(i simulator.Injector) {
	sendLargeBatch(i)
	for index, replica := range i.WaitUntilRepaired().Partitions[0].Storage {
		damageLargeSegment(i, replica, datadir.Storage, 30+40*index)
	}
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	i.IsCorruptionExposed = true
}

func damageLastStorageCopy(i simulator.Injector) {
	sendLargeBatch(i)
	description := i.WaitUntilRepaired()
	replicas := description.Partitions[0].Storage
	lost := i.FindMachine(replicas[1].Node)
	time.AfterFunc(time.Millisecond, lost.HoldDown(simulator.StopKill))
	damageLargeSegment(i, replicas[0], datadir.Storage, 50)
	i.ReplaceDisks(description, []*simulator.Machine{lost})
	i.RetryUntilSuccess("the rebuild of the intact segments", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetCluster(ctx)
		if err == nil && !slices.ContainsFunc(current.Partitions[0].Storage, func(replica client.Replica) bool {
			return replica.NodeID != replicas[0].NodeID && replica.State == "active" && replica.Corrupt
		}) {
			err = fmt.Errorf("the storage replicas are %+v", current.Partitions[0].Storage)
		}
		return err
	})
	recoverDamagedPage(i)
}

func damageEverySpillCopy(i simulator.Injector) {
	replicas := i.WaitUntilRepaired().Partitions[0].Log
	endStall := i.StallEverywhere(datadir.Storage)
	// Storage waits for the fsync of the segment that ends at this erasure, and reads no later one.
	simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: "d-1"})
	i.Sleep(5 * time.Second)
	sendLargeBatch(i)
	for _, replica := range replicas {
		damageLargeSegment(i, replica, datadir.Log, 50)
	}
	endStall()
	i.Sleep(10 * time.Second)
	recoverDamagedPage(i)
}

// recoverDamagedPage runs while one page of the large batch has no intact copy.
func recoverDamagedPage(i simulator.Injector) {
	outside := newLargeBatchCount()
	outside.Start = time.Unix(1, 0)
	requireCount(i, outside, 0)
	completeUnrelatedErasure(i)
	var lostCount int64
	i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		recovery, err := c.RecoverPartition(ctx, 0)
		if err != nil {
			return err
		}
		if len(recovery.DamagedRanges) == 1 && recovery.DamagedRanges[0].MaxLostRecordCount != nil {
			lostCount = *recovery.DamagedRanges[0].MaxLostRecordCount
		}
		if lostCount == 0 || lostCount > largeBatchRowCount/2 {
			i.Failf("the recovery reports %q, expected the loss of one page", recovery.Description)
		}
		return nil
	})
	requireCount(i, newLargeBatchCount(), largeBatchRowCount-lostCount)
	i.IsCorruptionExposed = true
}

func completeUnrelatedErasure(i simulator.Injector) {
	erasure := simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: "d-2"})
	i.RetryUntilSuccess("the erasure of a subject outside the damage", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetErasure(ctx, erasure)
		if err == nil && current.State != client.ErasureCompleted {
			err = errors.New(current.Reason)
		}
		return err
	})
}

// damageEveryHeader restarts both storage replicas with a segment whose stamp is unknown.
func damageEveryHeader(i simulator.Injector) {
	sendLargeBatch(i)
	completeUnrelatedErasure(i)
	var starts []func()
	for _, replica := range i.WaitUntilRepaired().Partitions[0].Storage {
		starts = append(starts, i.FindMachine(replica.Node).HoldDown(simulator.StopKill))
		damageLargeSegment(i, replica, datadir.Storage, 0)
	}
	simulator.CombineEnds(starts)()
	i.Sleep(5 * time.Second)
	for _, m := range i.ListMachines() {
		i.RetryUntilSuccess("the readiness of "+m.Name, func(ctx context.Context, _ *client.Client) error {
			return m.NewClient().DoJSON(ctx, http.MethodGet, "/readyz", nil, nil)
		})
	}
	i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		_, recoveryErr := c.RecoverPartition(ctx, 0)
		if _, err := c.Count(ctx, newLargeBatchCount()); err != nil {
			return errors.Join(recoveryErr, err)
		}
		return nil
	})
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	i.IsCorruptionExposed = true
}

// damageOnlySpilledCopy damages the newest spill segment of the leader while storage lacks its
// range and the followers have it only in their Raft logs. No recovery may destroy its rows.
func damageOnlySpilledCopy(i simulator.Injector) {
	const pollInterval = 100 * time.Millisecond
	i.Sleep(10 * time.Second)
	partition := i.WaitUntilRepaired().Partitions[0]
	leader := i.FindMachine(partition.Leader)
	waitForSpill := func(isEmpty bool) {
		for i.Ctx.Err() == nil && (len(i.ListSegmentPaths(leader, datadir.Log)) == 0) != isEmpty {
			i.Sleep(pollInterval)
		}
	}
	waitForSpill(true)
	restoreStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	deliverLargeBatch(i)
	waitForSpill(false)
	for _, replica := range partition.Log {
		if replica.Node == partition.Leader {
			damageLargeSegment(i, replica, datadir.Log, 50)
		}
	}
	restoreStorage()
	i.Sleep(time.Second)
	// The count fails, and its read makes the leader detect the corruption.
	ctx, cancel := context.WithTimeout(i.Ctx, 2*time.Second)
	_, _ = i.ListMachinesWithRole(cluster.RoleQuery)[0].NewClient().Count(ctx, newLargeBatchCount())
	cancel()
	for deadline := time.Now().Add(12 * time.Second); i.Ctx.Err() == nil && time.Now().Before(deadline); i.Sleep(pollInterval) {
		if recovery, err := leader.NewClient().RecoverPartition(i.Ctx, 0); err == nil {
			// The count shows whether the reported loss is real.
			defer i.Failf("the recovery reports %q after damage to one disk, expected a 409", recovery.Description)
			break
		}
	}
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	i.IsCorruptionExposed = true
}

func init() {
	scenarios["damage-in-the-only-spilled-copy"] = simulator.Scenario{
		Configure: configureForLargeBatch, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: damageOnlySpilledCopy,
	}
}
