package simulation

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

func init() {
	maps.Copy(scenarios, map[string]scenario{
		// A collector exited at each read of the damaged block.
		"damaged-idempotency-tables": {configure: configureOnePartition, run: injector.damageIdempotencyTables},
		// Pebble dropped the oldest records without an error, and retries were stored again.
		"damaged-manifests": {configure: configureOnePartition, run: injector.damageManifests},
		// No collector started, and no recovery was possible.
		"lost-all-idempotency-directories": {
			configure: configureOnePartition,
			run:       func(i injector) { i.removeEverywhereAndRecover(cluster.RoleCollector, datadir.Idempotency) },
		},
	})
}

func configureOnePartition(c *config.Config) {
	defaults := config.Default()
	c.Partitions, c.RepairDelay, c.SpillQuota, c.CutInterval = 1, defaults.RepairDelay, defaults.SpillQuota, defaults.CutInterval
}

// batchSeries sends numbered batches of one record each, beside those of the workload.
type batchSeries struct {
	injector
	entry     *machine
	positions []string
}

const seriesEventName = "numbered-batch"

// sendUntilDone repeats the batch with number until it is answered or ctx ends.
func (b *batchSeries) sendUntilDone(ctx context.Context, number int) (client.Ack, error) {
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{b.entry.getURL()}, HTTPClient: b.httpClient}) // The URL is valid.
	defer sender.Close()
	body := otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: uint64(1 + number), Name: []byte(seriesEventName)}})
	return sender.Send(ctx, client.Batch{ID: fmt.Sprint(seriesEventName, number), Signal: client.SignalLogs, Body: body})
}

func (b *batchSeries) sendBatch(number int) (ack client.Ack) {
	b.retryUntilSuccess("a numbered batch", func(ctx context.Context, _ *client.Client) (err error) {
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
			b.failf("the retry of batch %d is answered with %+v, expected a replay of position %s", number, ack, expected)
		}
	}
}

// checkCount returns an error unless m counts each batch once.
func (b *batchSeries) checkCount(ctx context.Context, m *machine) error {
	var request client.CountRequest
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: seriesEventName}}
	response, err := m.newClient().Count(ctx, request)
	if err == nil && int(response.Count) != len(b.positions) {
		err = fmt.Errorf("%s counts %d records, expected %d", m.name, response.Count, len(b.positions))
	}
	return err
}

// flipInLargestFile flips the byte at fraction of the largest file in directory whose name contains namePart.
func (i injector) flipInLargestFile(target *machine, directory, namePart string, fraction float64) {
	target.update(func() {
		var largest simdisk.DurableFile
		for _, file := range i.disks.ListDurableFiles(target.disk)[0] {
			_, err := target.disk.Stat(file.Path) // Pebble does not sync a removal.
			if err == nil && strings.HasPrefix(file.Path, getDirectoryPath(directory)) && strings.Contains(file.Path, namePart) && len(file.Data) >= len(largest.Data) {
				largest = file
			}
		}
		if !target.disk.FlipByte(largest.Path, int(fraction*float64(len(largest.Data)))) {
			i.failf("%s of %s has no file with %q in its name", directory, target.name, namePart)
		}
	})
}

// fillDatabaseTables sends batchCount batches and restarts all nodes, which makes Pebble write its tables.
func (i injector) fillDatabaseTables(batchCount int) *batchSeries {
	series := &batchSeries{injector: i, entry: i.listMachines()[0]}
	series.sendNewBatches(batchCount)
	i.sleep(15 * time.Second)
	cutPower(i.listMachines())()
	i.sleep(15 * time.Second)
	i.waitUntilRepaired()
	return series
}

func (i injector) damageIdempotencyTables() {
	series := i.fillDatabaseTables(400)
	i.damageOneBlockOfEachTable()
	series.checkRetries()
}

// damageOneBlockOfEachTable damages another block on each collector, so that none has an intact table.
func (i injector) damageOneBlockOfEachTable() {
	for index, target := range i.listMachinesWithRole(cluster.RoleCollector) {
		i.flipInLargestFile(target, datadir.Idempotency, ".sst", 0.38+0.17*float64(index))
	}
}

func (i injector) damageManifests() {
	series := i.fillDatabaseTables(5)
	description := i.waitUntilRepaired()
	for directory, name := range map[string]string{datadir.Idempotency: description.Partitions[0].Leader, datadir.Control + "/state": description.ControllerLeader} {
		i.flipInLargestFile(i.findMachine(name), directory, "MANIFEST", 0.99)
		i.findMachine(name).holdDown(stopKill)()
	}
	i.sleep(15 * time.Second)
	series.checkRetries()
}
