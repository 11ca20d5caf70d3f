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
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// The large batch fills several pages, which hold no record of the other clients.
const (
	largeBatchRowCount = 400
	largeBatchText     = "large-batch"
)

func isSegmentPath(path string) bool { return strings.HasSuffix(path, segment.FileSuffix) }

func configureForLargeBatch(c *config.Config) {
	defaults := config.Default()
	c.Partitions, c.CutInterval, c.SpillQuota, c.RebuildRate, c.RepairDelay = 1, defaults.CutInterval, defaults.SpillQuota, defaults.RebuildRate, defaults.RepairDelay
}

func (i injector) sendLargeBatch() {
	i.deliverLargeBatch()
	i.sleep(10 * time.Second)
}

func (i injector) deliverLargeBatch() {
	rows := make([]record.Row, largeBatchRowCount)
	for index := range rows {
		text := []byte(largeBatchText)
		for len(text) < 256 {
			text = append(text, byte('A'+i.random.IntN(26)))
		}
		// Body is an AnyValue with a string of 256 bytes.
		rows[index] = record.Row{Signal: record.Logs, Time: 1, Body: append([]byte{0x0a, 0x80, 0x02}, text...)}
	}
	i.deliverLogsWithID(string(rows[0].Body[3:40]), rows)
}

func (i injector) deliverLogs(rows []record.Row) { i.deliverLogsWithID("", rows) }

// deliverLogsWithID lets the sender draw an ID if ingestID is empty.
func (i injector) deliverLogsWithID(ingestID string, rows []record.Row) {
	i.deliverLogsTo(i.listMachines()[0], ingestID, rows)
}

func (i injector) deliverLogsTo(entry *machine, ingestID string, rows []record.Row) {
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.getURL()}, HTTPClient: entry.httpClient}) // The URL is valid.
	defer sender.Close()
	if err := sender.Deliver(i.ctx, client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: otlp.AppendRequest(nil, record.Logs, rows)}); err != nil {
		i.failf("send %d log records: %v", len(rows), err)
	}
}

// damageLargeSegment flips a bit at percent of the largest segment under directory on the node of replica.
func (i injector) damageLargeSegment(replica client.Replica, directory string, percent int) {
	target := i.findMachine(replica.Node)
	i.noteCorruption(target)
	target.update(func() {
		files := slices.DeleteFunc(i.disks.ListDurableFiles(target.disk)[0], func(file simdisk.DurableFile) bool {
			return !isSegmentPath(file.Path) || !strings.HasPrefix(file.Path, getDirectoryPath(directory))
		})
		file := slices.MaxFunc(files, func(a, b simdisk.DurableFile) int { return cmp.Compare(len(a.Data), len(b.Data)) })
		i.logf("operation: flip a bit at %d%% of the %d bytes of %s on %s", percent, len(file.Data), file.Path, target.name)
		target.disk.FlipBits(file.Path, len(file.Data)*percent/100, 1)
	})
}

// newLargeBatchCount returns a request that reads every page of the large batch.
func newLargeBatchCount() (request client.CountRequest) {
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "body", Op: "contains", Value: largeBatchText}}
	return request
}

// requireCount fails unless the first answer to request is expected.
func (i injector) requireCount(request client.CountRequest, expected int64) {
	i.retryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, request)
		if err == nil && int64(response.Count) != expected {
			i.failf("count is %d, expected %d", response.Count, expected)
		}
		return err
	})
}

func (i injector) damageDifferentPages() {
	i.sendLargeBatch()
	for index, replica := range i.waitUntilRepaired().Partitions[0].Storage {
		i.damageLargeSegment(replica, datadir.Storage, 30+40*index)
	}
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
	i.isCorruptionExposed = true
}

func (i injector) damageLastStorageCopy() {
	i.sendLargeBatch()
	description := i.waitUntilRepaired()
	replicas := description.Partitions[0].Storage
	lost := i.findMachine(replicas[1].Node)
	time.AfterFunc(time.Millisecond, lost.holdDown(stopKill))
	i.damageLargeSegment(replicas[0], datadir.Storage, 50)
	i.replaceDisks(description, []*machine{lost})
	i.retryUntilSuccess("the rebuild of the intact segments", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetCluster(ctx)
		if err == nil && !slices.ContainsFunc(current.Partitions[0].Storage, func(replica client.Replica) bool {
			return replica.NodeID != replicas[0].NodeID && replica.State == "active" && replica.Corrupt
		}) {
			err = fmt.Errorf("the storage replicas are %+v", current.Partitions[0].Storage)
		}
		return err
	})
	i.recoverDamagedPage()
}

func (i injector) damageEverySpillCopy() {
	replicas := i.waitUntilRepaired().Partitions[0].Log
	endStall := i.stallEverywhere(datadir.Storage)
	// Storage waits for the fsync of the segment that ends at this erasure, and reads no later one.
	ruleChange{injector: i}.fileErasure(inspect.Subject{Key: "device.id", Value: "d-1"})
	i.sleep(5 * time.Second)
	i.sendLargeBatch()
	for _, replica := range replicas {
		i.damageLargeSegment(replica, datadir.Log, 50)
	}
	endStall()
	i.sleep(10 * time.Second)
	i.recoverDamagedPage()
}

// recoverDamagedPage runs while one page of the large batch has no intact copy.
func (i injector) recoverDamagedPage() {
	outside := newLargeBatchCount()
	outside.Start = time.Unix(1, 0)
	i.requireCount(outside, 0)
	i.completeUnrelatedErasure()
	var lostCount int64
	i.retryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		recovery, err := c.RecoverPartition(ctx, 0)
		if err != nil {
			return err
		}
		if len(recovery.DamagedRanges) == 1 && recovery.DamagedRanges[0].MaxLostRecordCount != nil {
			lostCount = *recovery.DamagedRanges[0].MaxLostRecordCount
		}
		if lostCount == 0 || lostCount > largeBatchRowCount/2 {
			i.failf("the recovery reports %q, expected the loss of one page", recovery.Description)
		}
		return nil
	})
	i.requireCount(newLargeBatchCount(), largeBatchRowCount-lostCount)
	i.isCorruptionExposed = true
}

func (i injector) completeUnrelatedErasure() {
	erasure := ruleChange{injector: i}.fileErasure(inspect.Subject{Key: "device.id", Value: "d-2"})
	i.retryUntilSuccess("the erasure of a subject outside the damage", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetErasure(ctx, erasure)
		if err == nil && current.State != client.ErasureCompleted {
			err = errors.New(current.Reason)
		}
		return err
	})
}

// damageEveryHeader restarts both storage replicas with a segment whose stamp is unknown.
func (i injector) damageEveryHeader() {
	i.sendLargeBatch()
	i.completeUnrelatedErasure()
	var starts []func()
	for _, replica := range i.waitUntilRepaired().Partitions[0].Storage {
		starts = append(starts, i.findMachine(replica.Node).holdDown(stopKill))
		i.damageLargeSegment(replica, datadir.Storage, 0)
	}
	combineEnds(starts)()
	i.sleep(5 * time.Second)
	for _, m := range i.listMachines() {
		i.retryUntilSuccess("the readiness of "+m.name, func(ctx context.Context, _ *client.Client) error {
			return m.newClient().DoJSON(ctx, http.MethodGet, "/readyz", nil, nil)
		})
	}
	i.retryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		_, recoveryErr := c.RecoverPartition(ctx, 0)
		if _, err := c.Count(ctx, newLargeBatchCount()); err != nil {
			return errors.Join(recoveryErr, err)
		}
		return nil
	})
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
	i.isCorruptionExposed = true
}
