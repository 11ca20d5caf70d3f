package simulation

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// retryAfterDropOfService repeats an acknowledged batch that has lost records, after an operator has dropped its service.
func retryAfterDropOfService(i simulator.Injector) {
	deliverMixedBatch(i)
	i.Sleep(20 * time.Second)
	i.RetryUntilSuccess("the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.DropService(ctx, client.ServiceDropRequest{Digest: settings.NameDigest(0).String()})
		return err
	})
	declarePagesLost(i, datadir.Storage, 20, 50, 70)
	deliverMixedBatch(i)
	i.Sleep(10 * time.Second)
	withoutTrace := newLargeBatchCount()
	withoutTrace.Filters = append(withoutTrace.Filters, client.Filter{Key: "trace_id", Op: "not_exists"})
	requireCount(i, withoutTrace, largeBatchRowCount/2)
	i.RetryUntilSuccess("the end of the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.LiftServiceDrop(ctx, settings.NameDigest(0).String())
		return err
	})
	i.Sleep(5 * time.Second)
}

// retryBatchWithDroppedRecords repeats a partly lost batch, from which a service drop has removed three records at its arrival.
func retryBatchWithDroppedRecords(i simulator.Injector) {
	const droppedName = "dropped-record"
	appendField := func(dst []byte, number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), value)
	}
	resource := appendField(nil, 1, appendField(nil, 1, appendField(appendField(nil, 1, []byte("service.name")), 2, appendField(nil, 1, []byte("kept")))))
	rows := slices.Repeat([]record.Row{{Signal: record.Logs, Time: 1, Name: []byte(droppedName)}}, 3)
	for range largeBatchRowCount {
		text := []byte(largeBatchText)
		for len(text) < 1024 {
			text = append(text, byte('A'+i.Random.IntN(26)))
		}
		rows = append(rows, record.Row{Signal: record.Logs, Time: 1, Resource: resource, Body: appendField(nil, 1, text)})
	}
	i.WaitForRuleChanges() // Their batches have no service either.
	i.RetryUntilSuccess("the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.DropService(ctx, client.ServiceDropRequest{Digest: settings.NameDigest(0).String()})
		return err
	})
	i.Sleep(5 * time.Second)
	deliverLogsWithID(i, "partly-dropped", rows)
	i.RetryUntilSuccess("the end of the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.LiftServiceDrop(ctx, settings.NameDigest(0).String())
		return err
	})
	i.Sleep(20 * time.Second)
	declarePagesLost(i, datadir.Storage, 20, 50, 70)
	deliverLogsWithID(i, "partly-dropped", rows)
	i.Sleep(10 * time.Second)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	requireCount(i, newEventCount(droppedName), 0)
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"retry-of-a-partly-lost-batch-of-a-dropped-service": retryAfterDropOfService,
		"retry-of-a-partly-lost-batch-with-dropped-records": retryBatchWithDroppedRecords,
	} {
		scenarios[name] = simulator.Scenario{HasTwoStorageNodes: true, Run: run, Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.RegroupInterval = 1, 0
		}}
	}
}
