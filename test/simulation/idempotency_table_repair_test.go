package simulation

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func configureOnePartition(c *config.Config) {
	defaults := config.Default()
	c.Partitions, c.RepairDelay, c.SpillQuota, c.CutInterval = 1, defaults.RepairDelay, defaults.SpillQuota, defaults.CutInterval
}

// batchSeries sends numbered batches of one record each, beside those of the workload.
type batchSeries struct {
	simulator.Injector
	entry     *simulator.Machine
	positions []string
}

const seriesEventName = "numbered-batch"

// sendUntilDone repeats the batch with number until it is answered or ctx ends.
func (b *batchSeries) sendUntilDone(ctx context.Context, number int) (client.Ack, error) {
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{b.entry.GetURL()}, HTTPClient: b.HTTPClient}) // The URL is valid.
	defer sender.Close()
	body := otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: uint64(1 + number), Name: []byte(seriesEventName)}})
	return sender.Send(ctx, client.Batch{ID: fmt.Sprint(seriesEventName, number), Signal: client.SignalLogs, Body: body})
}

func (b *batchSeries) sendBatch(number int) (ack client.Ack) {
	b.RetryUntilSuccess("a numbered batch", func(ctx context.Context, _ *client.Client) (err error) {
		ack, err = b.sendUntilDone(ctx, number)
		return err
	})
	return ack
}

func (b *batchSeries) sendNewBatches(count int) {
	for range count {
		b.positions = append(b.positions, b.sendBatch(len(b.positions)).Position)
	}
}

func (b *batchSeries) checkRetries() {
	for number, expected := range b.positions {
		if ack := b.sendBatch(number); !ack.Replayed || ack.Position != expected {
			b.Failf("the retry of batch %d is answered with %+v, expected a replay of position %s", number, ack, expected)
		}
	}
}

// checkCount returns an error unless m counts each batch once.
func (b *batchSeries) checkCount(ctx context.Context, m *simulator.Machine) error {
	var request client.CountRequest
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: seriesEventName}}
	response, err := m.NewClient().Count(ctx, request)
	if err == nil && int(response.Count) != len(b.positions) {
		err = fmt.Errorf("%s counts %d records, expected %d", m.Name, response.Count, len(b.positions))
	}
	return err
}

// flipInLargestFile flips the byte at fraction of the largest file in directory whose name contains namePart.
func flipInLargestFile(i simulator.Injector, target *simulator.Machine, directory, namePart string, fraction float64) {
	target.Update(func() {
		var largest simdisk.DurableFile
		for _, file := range i.Disks.ListDurableFiles(target.Disk)[0] {
			_, err := target.Disk.Stat(file.Path) // Pebble does not sync a removal.
			if err == nil && strings.HasPrefix(file.Path, simulator.GetDirectoryPath(directory)) && strings.Contains(file.Path, namePart) && len(file.Data) >= len(largest.Data) {
				largest = file
			}
		}
		if !target.Disk.FlipByte(largest.Path, int(fraction*float64(len(largest.Data)))) {
			i.Failf("%s of %s has no file with %q in its name", directory, target.Name, namePart)
		}
	})
}

// fillDatabaseTables sends batchCount batches and restarts all nodes, which makes Pebble write its tables.
func fillDatabaseTables(i simulator.Injector, batchCount int) *batchSeries {
	series := &batchSeries{Injector: i, entry: i.ListMachines()[0]}
	series.sendNewBatches(batchCount)
	i.Sleep(15 * time.Second)
	simulator.CutPower(i.ListMachines())()
	i.Sleep(15 * time.Second)
	i.WaitUntilRepaired()
	return series
}

func damageIdempotencyTables(i simulator.Injector) {
	series := fillDatabaseTables(i, 400)
	damageOneBlockOfEachTable(i)
	series.checkRetries()
}

// damageOneBlockOfEachTable damages another block on each collector, so that none has an intact table.
func damageOneBlockOfEachTable(i simulator.Injector) {
	for index, target := range i.ListMachinesWithRole(cluster.RoleCollector) {
		flipInLargestFile(i, target, datadir.Idempotency, ".sst", 0.38+0.17*float64(index))
	}
}

func damageManifests(i simulator.Injector) {
	series := fillDatabaseTables(i, 5)
	description := i.WaitUntilRepaired()
	for directory, name := range map[string]string{datadir.Idempotency: description.Partitions[0].Leader, datadir.Control + "/state": description.ControllerLeader} {
		flipInLargestFile(i, i.FindMachine(name), directory, "MANIFEST", 0.99)
		i.FindMachine(name).HoldDown(simulator.StopKill)()
	}
	i.Sleep(15 * time.Second)
	series.checkRetries()
}

// loseAllTablesBeforePull removes every table while only the logs have the last batch and drop. Storage returns
// after the replicas have asked each other for a repair, and after a truncation has become due.
func loseAllTablesBeforePull(i simulator.Injector) {
	i.WaitUntilRepaired()
	erasure, series := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject), newBatchSeries(i)
	sendBatchAndDrop := func() {
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), linkedSubject.Key+"="+linkedSubject.Value)
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: uint64(1 + len(series.positions)), Body: body}})
		series.sendNewBatches(1)
	}
	i.Sleep(5 * time.Second) // The log gets the erasure entry.
	sendBatchAndDrop()
	i.Sleep(15 * time.Second)
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	sendBatchAndDrop()
	startCollectors := simulator.CutPower(collectors)
	for _, target := range collectors {
		removeFiles(i, target, datadir.Idempotency)
	}
	startCollectors()
	i.Sleep(12 * time.Second)
	// The second start reads the records from the logs again.
	simulator.CutPower(collectors)()
	i.Sleep(5 * time.Second)
	startStorage()
	i.Sleep(10 * time.Second)
	i.RecoverPartitions(len(collectors))
	series.checkRetries()
	requireDropCount(i, erasure, 2)
}

func init() {
	maps.Copy(scenarios, map[string]simulator.Scenario{
		// A collector exited at each read of the damaged block.
		"damaged-idempotency-tables": {Configure: configureOnePartition, Run: damageIdempotencyTables},
		// Pebble dropped the oldest records without an error, and retries were stored again.
		"damaged-manifests": {Configure: configureOnePartition, Run: damageManifests},
		// A replica without its table discarded the records of its log, and storage got no drop counts.
		"lost-all-tables-before-a-pull": {
			Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: loseAllTablesBeforePull,
		},
		// No collector started, and no recovery was possible.
		"lost-all-idempotency-directories": {
			Configure: configureOnePartition,
			Run:       func(i simulator.Injector) { removeEverywhereAndRecover(i, cluster.RoleCollector, datadir.Idempotency) },
		},
	})
}
