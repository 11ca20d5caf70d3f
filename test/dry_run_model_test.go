package test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// sendPartlyDroppedTraces sends traces in one batch, with a random third of the records in droppedService.
func sendPartlyDroppedTraces(t *testing.T, entry *harness.Node, random *rand.Rand, traces []modelTrace) (storedCount int) {
	logs := plog.NewLogs()
	stored, dropped := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords(), logs.ResourceLogs().AppendEmpty()
	dropped.Resource().Attributes().PutStr("service.name", droppedService)
	targets := []plog.LogRecordSlice{stored, stored, dropped.ScopeLogs().AppendEmpty().LogRecords()}
	for _, trace := range traces {
		for _, current := range trace.records {
			logRecord := targets[random.IntN(len(targets))].AppendEmpty()
			logRecord.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(trace.rider))))
			logRecord.Body().SetStr(fmt.Sprintf(string(current.syntax), current.value))
			logRecord.Attributes().PutStr("label", current.label)
		}
	}
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	sendBatch(t, entry, client.Batch{ID: "model", Signal: client.SignalLogs, Body: encoded})
	return stored.Len()
}

// dropServiceAndWait returns once the partitions drop the records of droppedService.
func dropServiceAndWait(t *testing.T, entry *harness.Node) {
	harness.Retry(t, func(ctx context.Context) (*client.IngestRules, error) {
		return entry.Client.DropService(ctx, client.ServiceDropRequest{Name: droppedService})
	})
	// Each partition leader applies the rule with its next heartbeat.
	for attemptCount, droppedCount := 0, 0; droppedCount < 30; attemptCount++ {
		if droppedCount++; sendBatch(t, entry, newDroppedServiceBatch(t, fmt.Sprint("probe-", attemptCount))).RejectedCount == 0 {
			droppedCount = 0
		}
	}
}

func TestDryRunMatchesTheErasureOfPartlyDroppedTraces(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	for stream, isRegrouped := range []bool{false, true} {
		t.Run(fmt.Sprint("regrouped=", isRegrouped), func(t *testing.T) {
			t.Parallel()
			entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 30s\n"}).Nodes[0]
			dropServiceAndWait(t, entry)
			random := rand.New(rand.NewPCG(*linkModelSeed, uint64(stream)))
			syntaxes := []modelSyntax{syntaxServiceAccount, syntaxKey, syntaxNamespace, syntaxLongerKey, syntaxMention, syntaxComparison}
			var traces []modelTrace
			file := "user.id"
			for index := range modelTraceCount {
				traces = append(traces, generateModelTrace(random, 48_000_317+1000*index, syntaxes))
				file += fmt.Sprint("\n", traces[index].rider)
			}
			storedCount := sendPartlyDroppedTraces(t, entry, random, traces)
			countLabels := func() (counts []int, total int) {
				body := sendRaw(t, entry, http.MethodPost, "/api/v1/query", `{"signal": "logs", "limit": 10000}`, "Content-Type", "application/json").body
				for index, trace := range traces {
					counts = append(counts, strings.Count(body, fmt.Sprintf(`"(%d `, trace.rider/1000)))
					total += counts[index]
				}
				return counts, total
			}
			var countsBefore []int
			harness.WaitUntil(t, "all records are queryable", func() error {
				var total int
				if countsBefore, total = countLabels(); total < storedCount {
					return fmt.Errorf("count = %d, expected %d", total, storedCount)
				}
				return nil
			})
			if isRegrouped {
				regroupRecords(t, entry)
			}
			sendFile := func(isDryRun bool) []client.ErasureFileRow {
				return harness.Retry(t, func(ctx context.Context) (*client.ErasureFileResponse, error) {
					return entry.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte(file), DryRun: isDryRun, CountMatches: isDryRun})
				}).Rows
			}
			dryRun := sendFile(true)
			for _, row := range sendFile(false) {
				waitUntilErased(t, entry, row.ID)
			}
			countsAfter, _ := countLabels()
			unmatchedCount := 0
			for index, row := range dryRun {
				predicted, removed := int(*row.MatchCount+*row.LinkedCount), countsBefore[index]-countsAfter[index]
				if predicted != removed && !row.LinkedCountIsLowerBound {
					t.Errorf("the dry run counts %d + %d records, and the erasure removes %d of the trace %v", *row.MatchCount, *row.LinkedCount, removed, traces[index])
				}
				if *row.MatchCount == 0 && *row.LinkedCount > 0 {
					unmatchedCount++
				}
			}
			if unmatchedCount == 0 {
				t.Error("no row has linked records without a match, expected those whose naming records are dropped")
			}
		})
	}
}
