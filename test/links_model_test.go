package test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// This file states the table of docs/reference/linked-records.md without the code of records/link.

var linkModelSeed = flag.Uint64("link-model-seed", 1, "seed of TestLinkedRecordsMatchModel")

const (
	maxModelValueCount = 8
	// The first storedBatchCount batches precede the erasures.
	storedBatchCount, modelBatchCount = 3, 5
	modelTraceCount                   = 120
)

// modelSyntax is the format of a log body with one value.
type modelSyntax string

const (
	syntaxNone           modelSyntax = "pickup at pier %d"
	syntaxServiceAccount modelSyntax = "user_id=guest-%d"
	syntaxKey            modelSyntax = "user_id=%d"
	syntaxNamespace      modelSyntax = "app.user.id=%d"
	syntaxLongerKey      modelSyntax = "driver_user_id=%d"
	syntaxOtherParty     modelSyntax = "courier_user_id=%d"
	syntaxMention        modelSyntax = `Loaded trip for user: {"id":%d}`
	syntaxComparison     modelSyntax = "SELECT 1 FROM trips WHERE user_id > %d"
)

// modelCounters maps a syntax to the count that its values are part of.
var modelCounters = map[modelSyntax]modelSyntax{
	syntaxKey: syntaxKey, syntaxNamespace: syntaxKey, syntaxLongerKey: syntaxLongerKey, syntaxMention: syntaxMention, syntaxComparison: syntaxMention,
}

type modelRecord struct {
	syntax       modelSyntax
	value, batch int
	label        string
}

func (r modelRecord) isMention() bool { return modelCounters[r.syntax] == syntaxMention }

func (r modelRecord) isCountedIdentity() bool { return modelCounters[r.syntax] != "" && !r.isMention() }

// modelTrace has its own rider, who is erased.
type modelTrace struct {
	rider   int
	records []modelRecord
}

func generateModelTrace(random *rand.Rand, rider int, syntaxes []modelSyntax) modelTrace {
	trace := modelTrace{rider: rider}
	firstBatch := random.IntN(modelBatchCount) * random.IntN(2)
	batchCount := 1 + random.IntN(modelBatchCount-firstBatch)
	addRecords := func(syntax modelSyntax, firstValue, count int) {
		batch, isSplit := firstBatch+random.IntN(batchCount), random.IntN(3) == 0
		for value := firstValue; value < firstValue+count; value++ {
			if isSplit {
				batch = firstBatch + random.IntN(batchCount)
			}
			trace.records = append(trace.records, modelRecord{syntax, value, batch, fmt.Sprintf("(%d %d)", rider/1000, len(trace.records))})
		}
	}
	for range 1 + random.IntN(4)/3 {
		addRecords([]modelSyntax{syntaxKey, syntaxKey, syntaxLongerKey, syntaxMention, syntaxMention, syntaxMention, syntaxComparison}[random.IntN(7)], rider, 1)
	}
	for range 4 {
		addRecords(syntaxNone, 1, 1)
	}
	for range random.IntN(4) {
		addRecords(syntaxes[random.IntN(len(syntaxes))], rider+1+len(trace.records), []int{1, 1, 4, 7, 8, 9}[random.IntN(6)])
	}
	random.Shuffle(len(trace.records), func(first, second int) {
		trace.records[first], trace.records[second] = trace.records[second], trace.records[first]
	})
	return trace
}

// selectBatches returns the part of m in the batches below endBatch.
func (m modelTrace) selectBatches(endBatch int) modelTrace {
	return modelTrace{m.rider, slices.DeleteFunc(slices.Clone(m.records), func(r modelRecord) bool { return r.batch >= endBatch })}
}

func (m modelTrace) exceedsLimit(counter modelSyntax) bool {
	values := map[int]bool{}
	for _, current := range m.records {
		if modelCounters[current.syntax] == counter {
			// A bound is another value than the ID that it equals.
			values[map[bool]int{false: current.value, true: -current.value}[current.syntax == syntaxComparison]] = true
		}
	}
	return len(values) > maxModelValueCount
}

func (m modelTrace) isShared() bool {
	return m.exceedsLimit(syntaxKey) || m.exceedsLimit(syntaxLongerKey)
}

func (m modelTrace) namesRider(r modelRecord) bool {
	return r.value == m.rider && r.syntax != syntaxComparison
}

// removesRecord applies the table to target. The values of counted count, and getVetoing returns the records that can veto a mention.
func (m modelTrace) removesRecord(target modelRecord, counted modelTrace, getVetoing func(mention modelRecord) modelTrace) bool {
	if target.value == m.rider {
		return true
	}
	hasManyMentions := counted.exceedsLimit(syntaxMention)
	if target.isCountedIdentity() || target.syntax == syntaxOtherParty || target.isMention() && hasManyMentions || counted.isShared() {
		return false
	}
	return slices.ContainsFunc(m.records, func(naming modelRecord) bool {
		return m.namesRider(naming) && (!naming.isMention() || !hasManyMentions && !slices.ContainsFunc(getVetoing(naming).records, modelRecord.isCountedIdentity))
	})
}

// mustRemove decides with all records of m, and mayRemove with only those that are sure to count for target.
func (m modelTrace) mustRemove(target modelRecord) bool {
	return m.removesRecord(target, m, func(modelRecord) modelTrace { return m })
}

func (m modelTrace) mayRemove(target modelRecord) bool {
	counted := m.selectBatches(target.batch + 1)
	if target.batch >= storedBatchCount {
		counted.records = nil
	}
	return m.removesRecord(target, counted, func(mention modelRecord) modelTrace { return m.selectBatches(mention.batch + 1) })
}

// computeDryRun returns the match_count, linked_count, mention_count and kept_shared_trace_count of m.
// A record that the table only allows to go counts if storedText, the result of a query after the erasure, lacks it.
func (m modelTrace) computeDryRun(storedText string) (counts [4]uint64) {
	for _, current := range m.records {
		matches := current.value == m.rider
		isRemoved := m.mustRemove(current) || m.mayRemove(current) && !strings.Contains(storedText, current.label)
		for index, isCounted := range []bool{matches, !matches && isRemoved, matches && current.isMention()} {
			if isCounted {
				counts[index]++
			}
		}
	}
	if slices.ContainsFunc(m.records, m.namesRider) && (m.isShared() || m.exceedsLimit(syntaxMention)) {
		counts[3] = 1
	}
	return counts
}

func sendModelBatch(t *testing.T, entry *harness.Node, traces []modelTrace, batch int) {
	logs := plog.NewLogs()
	logRecords := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for _, trace := range traces {
		for _, current := range trace.records {
			if current.batch == batch {
				logRecord := logRecords.AppendEmpty()
				logRecord.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(trace.rider))))
				logRecord.Body().SetStr(fmt.Sprintf(string(current.syntax), current.value))
				logRecord.Attributes().PutStr("label", current.label)
			}
		}
	}
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	sendBatch(t, entry, client.Batch{ID: fmt.Sprint("model-", batch), Signal: client.SignalLogs, Body: encoded})
}

// expectModelRecords checks the labels in text, which is from source, for the batches below endBatch.
func expectModelRecords(t *testing.T, traces []modelTrace, endBatch int, source, text string) {
	t.Helper()
	for _, trace := range traces {
		trace = trace.selectBatches(endBatch)
		for _, current := range trace.records {
			if isKept := strings.Contains(text, current.label); isKept && trace.mustRemove(current) || !isKept && !trace.mayRemove(current) {
				t.Errorf("after %d batches %s has %v = %t in the trace %v", endBatch, source, current, isKept, trace)
				break
			}
		}
	}
}

func readExportText(t *testing.T, node *harness.Node, exportID string) (text string) {
	directory := t.TempDir()
	export := downloadExport(t, node, exportID, directory, nil)
	for _, part := range export.Parts {
		content, err := os.ReadFile(filepath.Join(directory, client.GetPartFileName(export, part)))
		require.NoError(t, err)
		text += string(content)
	}
	return text
}

func queryModelRecords(t *testing.T, entry *harness.Node) string {
	return sendRaw(t, entry, http.MethodPost, "/api/v1/query", `{"signal": "logs", "limit": 10000}`, "Content-Type", "application/json").body
}

// eraseModelRiders checks the dry run, the status and the receipt of each rider.
func eraseModelRiders(t *testing.T, entry *harness.Node, traces []modelTrace, riders []string) {
	sendFile := func(isDryRun bool) []client.ErasureFileRow {
		return harness.Retry(t, func(ctx context.Context) (*client.ErasureFileResponse, error) {
			return entry.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte("user.id\n" + strings.Join(riders, "\n")), DryRun: isDryRun, CountMatches: isDryRun})
		}).Rows
	}
	dryRun, filed, receiptKey := sendFile(true), sendFile(false), harness.Retry(t, entry.Client.GetReceiptKey)
	for _, row := range filed {
		waitUntilErased(t, entry, row.ID)
	}
	storedText := queryModelRecords(t, entry)
	for index, trace := range traces {
		trace, row := trace.selectBatches(storedBatchCount), dryRun[index]
		expected := trace.computeDryRun(storedText)
		if actual := [...]uint64{*row.MatchCount, *row.LinkedCount, *row.MentionCount, *row.KeptSharedTraceCount}; actual != expected && !row.LinkedCountIsLowerBound {
			t.Errorf("the dry run has the counts %v, expected %v for the trace %v", actual, expected, trace)
		}
		status, receipt := getErasure(t, entry, filed[index].ID), getVerifiedReceipt(t, entry, filed[index].ID, receiptKey)
		if status.KeptSharedTraceCount != expected[3] || receipt.KeptSharedTraceCount != expected[3] {
			t.Errorf("the status and the receipt count %d and %d kept traces, expected %d for the trace %v", status.KeptSharedTraceCount, receipt.KeptSharedTraceCount, expected[3], trace)
		}
	}
}

func TestLinkedRecordsMatchModel(t *testing.T) {
	t.Parallel()
	for stream, hasRuleChange := range []bool{false, true} {
		t.Run(fmt.Sprint("rule_change=", hasRuleChange), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 30s\n"})
			entry, random := cluster.Nodes[0], rand.New(rand.NewPCG(*linkModelSeed, uint64(stream)))
			syntaxes := []modelSyntax{syntaxServiceAccount, syntaxKey, syntaxNamespace, syntaxLongerKey, syntaxMention, syntaxMention, syntaxComparison}
			if hasRuleChange {
				syntaxes = append(syntaxes, syntaxOtherParty)
				harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
					return entry.Client.AddRules(ctx, client.Rules{OtherPartyKeys: []string{"courier_user_id"}})
				})
				// The completion proves that every partition has logged the rule.
				waitUntilErased(t, entry, fileErasure(t, entry, "r-0"))
			}
			var traces []modelTrace
			var riders []string
			storedCount := 0
			for index := range modelTraceCount {
				trace := generateModelTrace(random, 48_000_317+1000*index, syntaxes)
				traces, riders, storedCount = append(traces, trace), append(riders, fmt.Sprint(trace.rider)), storedCount+len(trace.selectBatches(storedBatchCount).records)
			}
			for batch := range storedBatchCount {
				if sendModelBatch(t, entry, traces, batch); batch < storedBatchCount-1 {
					regroupRecords(t, entry)
				}
			}
			harness.WaitUntil(t, "all records are queryable", func() error {
				if count := countSelection(t, entry, client.Selection{Signal: "logs"}); count != storedCount {
					return fmt.Errorf("count = %d, expected %d", count, storedCount)
				}
				return nil
			})
			exportID := createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}, Format: client.FormatOTLPJSON})
			waitUntilExportIsReady(t, entry, exportID)
			eraseModelRiders(t, entry, traces, riders)

			expectQuery := func(endBatch int) {
				expectModelRecords(t, traces, endBatch, "the query", queryModelRecords(t, entry))
			}
			expectQuery(storedBatchCount)
			expectModelRecords(t, traces, storedBatchCount, "the export", readExportText(t, entry, exportID))
			// The stored batches are retries.
			for batch := range modelBatchCount {
				sendModelBatch(t, entry, traces, batch)
			}
			regroupRecords(t, entry)
			expectQuery(modelBatchCount)
			waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
			for _, node := range cluster.Nodes {
				if matchCount, report := node.Inspect("user.id", riders...); matchCount > 0 {
					t.Errorf("inspect finds %d matches of erased riders: %s", matchCount, report)
				}
			}
		})
	}
}
