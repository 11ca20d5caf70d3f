package otel

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// pipeline is one Collector and the record of what it has accepted.
type pipeline struct {
	name     string
	sender   *client.Sender
	workload *workload.Workload
	// totals and tally count the accepted records.
	totals map[record.Signal]int64
	tally  *workload.Tally
}

func newPipeline(t *testing.T, name, address string, seed int) *pipeline {
	sender, err := client.NewSender(client.SenderConfig{URLs: []string{"http://" + address}, AttemptTimeout: harness.Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	return &pipeline{
		name: name, sender: sender, workload: workload.New(workload.Config{Seed: uint64(seed), RiderCount: 20}),
		totals: map[record.Signal]int64{}, tally: workload.NewTally(func(workload.Rider) bool { return true }),
	}
}

func (p *pipeline) sendBatch(t *testing.T, batch workload.Batch) {
	signal := client.Signal(batch.Signal.String())
	_, err := p.sender.Send(t.Context(), client.Batch{Signal: signal, Body: batch.Body})
	require.NoError(t, err)
	p.totals[batch.Signal] += int64(len(batch.Riders))
	p.tally.AddBatch(&batch)
}

// sendGeneratedBatches sends one batch of each signal.
func (p *pipeline) sendGeneratedBatches(t *testing.T, profile workload.Profile, recordCount int) {
	for mixIndex, mix := range []workload.Mix{{Spans: 1}, {Logs: 1}, {Points: 1}} {
		config := p.workload.Config()
		config.Profile, config.Mix, config.BatchSize = profile, mix, recordCount
		var batch workload.Batch
		workload.New(config).NewGenerator(uint64(recordCount+mixIndex)).Next(&batch, time.Now())
		p.sendBatch(t, batch)
	}
}

// sendRepetitiveLogs sends one stack trace recordCount times, as a service does in a crash loop.
func (p *pipeline) sendRepetitiveLogs(t *testing.T, recordCount int) {
	logs, batch := plog.NewLogs(), workload.Batch{Signal: record.Logs}
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr(workload.RunKey, p.workload.RunID())
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for index := range recordCount {
		rider, logRecord := workload.Rider(index%p.workload.Config().RiderCount), records.AppendEmpty()
		logRecord.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		logRecord.Body().SetStr(strings.Repeat("\tat example.dispatch.Matcher.findDriver(Matcher.java:42)\n", 20))
		logRecord.Attributes().PutStr(workload.RiderKey, p.workload.RiderID(rider))
		batch.Riders = append(batch.Riders, rider)
		batch.Traces = append(batch.Traces, workload.Trace{Riders: [2]workload.Rider{workload.NoRider, workload.NoRider}})
	}
	var err error
	batch.Body, err = (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	p.sendBatch(t, batch)
}

// checkCounts compares the stored records with the accepted ones that neither name nor are linked to one of erasedRiders.
func (p *pipeline) checkCounts(ctx context.Context, node *harness.Node, erasedRiders []workload.Rider) error {
	for signal, total := range p.totals {
		expectedCount := total - p.tally.CountErased(signal, func(rider workload.Rider) bool { return slices.Contains(erasedRiders, rider) })
		filters := []client.Filter{{Key: workload.RunKey, Op: "eq", Value: p.workload.RunID()}}
		response, err := node.Client.Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: signal.String(), Filters: filters}}})
		if err != nil {
			return err
		}
		if int64(response.Count) != expectedCount {
			return fmt.Errorf("%s: %d records of %s, expected %d", p.name, response.Count, signal, expectedCount)
		}
	}
	return nil
}

// Each round files the erasure of one rider of every pipeline, and sends one kind of batch while it completes.
func TestCollectorsDeliverExactCountsDuringErasures(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	gatewayAddress, configURIs := configureGateway(t, cluster.Nodes[2])
	runCollector(t, configURIs...)
	pipelines := []*pipeline{newPipeline(t, "gateway.yaml", gatewayAddress, 1)}
	for _, config := range listExporterConfigs(node) {
		address := startCollector(t, config.exporterName, config.endpoint+config.options+", retry_on_failure: {initial_interval: 200ms, max_interval: 1s}")
		pipelines = append(pipelines, newPipeline(t, config.exporterName+" "+config.options, address, len(pipelines)+1))
	}

	var erasedRiders []workload.Rider
	for roundIndex, sendBatches := range []func(*pipeline){
		func(p *pipeline) { p.sendGeneratedBatches(t, workload.Lean, 2000) },
		func(p *pipeline) { p.sendGeneratedBatches(t, workload.Rich, 1500) },
		func(p *pipeline) { p.sendRepetitiveLogs(t, 300); p.sendRepetitiveLogs(t, 4000) },
	} {
		rider := workload.Rider(roundIndex)
		request := client.ErasureRequest{IdempotencyKey: fmt.Sprint("round-", roundIndex)}
		for _, p := range pipelines {
			request.Subjects = append(request.Subjects, client.Subject{Key: workload.RiderKey, Value: p.workload.RiderID(rider)})
		}
		erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return node.Client.FileErasure(ctx, request) })
		erasedRiders = append(erasedRiders, rider)
		for _, p := range pipelines {
			sendBatches(p)
		}
		harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return node.Client.WaitForErasure(ctx, erasure.ID) })
		for _, p := range pipelines {
			harness.WaitUntil(t, "the stored counts are exact", func() error { return p.checkCounts(t.Context(), node, erasedRiders) })
		}
	}
}
