package test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const sdkRiderID = "73100592"

// sdkRecord is a span or log record that names value under key, unless key is empty.
type sdkRecord struct {
	signal            client.Signal
	trace, key, value string
	isErased          bool
	label             string
}

var (
	sdkLabelPattern = regexp.MustCompile(`sdk-label-[a-z]+`)
	sdkEventTime    = pcommon.NewTimestampFromTime(time.Now())
)

func (r sdkRecord) getTraceID() pcommon.TraceID {
	hash := sha256.Sum256([]byte(r.trace))
	return pcommon.TraceID(hash[:16])
}

// listSDKRecords returns traces as instrumentation sends them: few of their records name anybody.
func listSDKRecords() (records []sdkRecord) {
	addRecord := func(signal client.Signal, trace, key, value string, isErased bool) {
		label := fmt.Sprintf("sdk-label-%c%c", 'a'+len(records)/26, 'a'+len(records)%26)
		records = append(records, sdkRecord{signal, trace, key, value, isErased, label})
	}
	addTrace := func(trace string, isLinked bool, riderIDs ...string) {
		for _, riderID := range riderIDs {
			addRecord(client.SignalTraces, trace, "user.id", riderID, riderID == sdkRiderID)
		}
		for index := range 5 {
			addRecord(allSignals[index%2], trace, "", "", isLinked)
		}
	}
	for index := range 6 {
		addTrace(fmt.Sprint("own-", index), true, sdkRiderID)
		addTrace(fmt.Sprint("other-", index), false, "73100593")
	}
	addRecord(client.SignalLogs, "own-0", "session.id", "17", true)
	addTrace("with-driver", true, sdkRiderID)
	addRecord(client.SignalTraces, "with-driver", "driver.id", "41", false)
	addRecord(client.SignalLogs, "with-driver", "driver.id", "41", false)
	addTrace("two-riders", true, sdkRiderID, "73100593")
	addTrace("batch-job", false, sdkRiderID, "1", "2", "3", "4", "5", "6", "7", "8")
	return records
}

// sendSDKRecords sends records in random order, at most three in a batch.
func sendSDKRecords(t *testing.T, cluster *harness.Cluster, records []sdkRecord, seed uint64) (rejectedCount int64) {
	shuffled, now := slices.Clone(records), sdkEventTime
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(shuffled), func(first, second int) { shuffled[first], shuffled[second] = shuffled[second], shuffled[first] })
	for index := 0; len(shuffled) > 0; index++ {
		traces, logs := ptrace.NewTraces(), plog.NewLogs()
		resourceSpans, resourceLogs := traces.ResourceSpans().AppendEmpty(), logs.ResourceLogs().AppendEmpty()
		resourceSpans.Resource().Attributes().PutStr("service.name", "booking")
		resourceSpans.Resource().CopyTo(resourceLogs.Resource())
		batch := client.Batch{ID: fmt.Sprint("sdk-", seed, "-", index), Signal: shuffled[0].signal}
		for ; len(shuffled) > 0 && shuffled[0].signal == batch.Signal && traces.SpanCount() < 3; shuffled = shuffled[1:] {
			current, span, logRecord := shuffled[0], resourceSpans.ScopeSpans().AppendEmpty().Spans().AppendEmpty(), resourceLogs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
			span.SetTraceID(current.getTraceID())
			span.SetSpanID(pcommon.SpanID([]byte(current.label[len(current.label)-8:])))
			span.SetName(current.label)
			span.SetStartTimestamp(now)
			span.SetEndTimestamp(now + 1000)
			logRecord.SetTraceID(current.getTraceID())
			logRecord.SetTimestamp(now)
			logRecord.Body().SetStr(current.label)
			if current.key != "" {
				span.Attributes().PutStr(current.key, current.value)
				logRecord.Attributes().PutStr(current.key, current.value)
			}
		}
		var err error
		if batch.Body, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces); batch.Signal == client.SignalLogs {
			batch.Body, err = new(plog.ProtoMarshaler).MarshalLogs(logs)
		}
		require.NoError(t, err)
		rejectedCount += sendBatch(t, cluster.Nodes[index%len(cluster.Nodes)], batch).RejectedCount
	}
	return rejectedCount
}

// readSDKLabels returns the distinct labels of the records that each API and the exports return.
func readSDKLabels(t *testing.T, node *harness.Node, records []sdkRecord, exportIDs []string) map[string][]string {
	texts := map[string]string{}
	for _, signal := range allSignals[:2] {
		texts["query"] += sendRaw(t, node, http.MethodPost, "/api/v1/query", fmt.Sprintf(`{"signal": %q, "limit": 1000}`, signal), "Content-Type", "application/json").body
	}
	for _, current := range slices.CompactFunc(slices.Clone(records), func(first, second sdkRecord) bool { return first.trace == second.trace }) {
		texts["trace lookup and Loki"] += sendRaw(t, node, http.MethodGet, "/api/v1/traces/"+current.getTraceID().String(), "").body
		texts["Jaeger and Loki"] += sendRaw(t, node, http.MethodGet, "/jaeger/api/traces/"+current.getTraceID().String(), "").body
	}
	logLines := sendRaw(t, node, http.MethodGet, "/loki/api/v1/query_range?limit=1000&query="+url.QueryEscape(`{service_name="booking"}`), "").body
	texts["trace lookup and Loki"] += logLines
	texts["Jaeger and Loki"] += logLines + sendRaw(t, node, http.MethodGet, "/jaeger/api/services/booking/operations", "").body
	for _, exportID := range exportIDs {
		directory := t.TempDir()
		export := downloadExport(t, node, exportID, directory, nil)
		for _, part := range export.Parts {
			content, err := os.ReadFile(filepath.Join(directory, client.GetPartFileName(export, part)))
			require.NoError(t, err)
			texts["export"] += string(content)
		}
	}
	labels := map[string][]string{}
	for name, text := range texts {
		labels[name] = slices.Compact(slices.Sorted(slices.Values(sdkLabelPattern.FindAllString(text, -1))))
	}
	return labels
}

// listStoredTraces returns those of records whose trace ID is in the raw bytes of a file of node.
func listStoredTraces(t *testing.T, node *harness.Node, records []sdkRecord) (traces []string) {
	node.Pause()
	defer node.Resume()
	require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		for _, current := range records {
			if traceID := current.getTraceID(); current.key != "" && (bytes.Contains(content, traceID[:]) || bytes.Contains(content, []byte(traceID.String()))) {
				traces = append(traces, current.trace+" in "+path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return traces
}

func TestErasureRemovesWholeTracesFromEveryAPIExportAndDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Config: "matching: {other_party_keys: [driver.id]}\n"})
	entry, records := cluster.Nodes[0], listSDKRecords()
	harness.WaitUntil(t, "the configured rules apply", func() error {
		if rules := sendRaw(t, entry, http.MethodGet, "/api/v1/rules", "").body; !strings.Contains(rules, "other_party_keys") {
			return fmt.Errorf("rules = %s", rules)
		}
		return nil
	})
	sendSDKRecords(t, cluster, records, 1)
	queryableAt := time.Now().Add(verify.QueryableDelay)
	var exportIDs []string
	for _, signal := range []string{"traces", "logs", "logs"} {
		exportIDs = append(exportIDs, createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: signal}, Format: client.FormatOTLPJSON}))
	}
	expectLabels := func(stage string, isErased bool) {
		t.Helper()
		var expected []string
		for _, current := range records {
			if !isErased || !current.isErased {
				expected = append(expected, current.label)
			}
		}
		for name, actual := range readSDKLabels(t, entry, records, exportIDs) {
			if !slices.Equal(actual, expected) {
				t.Fatalf("%s, %s returns %q, expected %q", stage, name, actual, expected)
			}
		}
	}
	for _, signal := range allSignals[:2] {
		sent := slices.DeleteFunc(slices.Clone(records), func(current sdkRecord) bool { return current.signal != signal })
		harness.WaitUntil(t, "the records are queryable", func() error {
			isDue := time.Now().After(queryableAt)
			count := countRecords(t, entry, signal, "service.name", "booking")
			if count == len(sent) {
				return nil
			}
			err := fmt.Errorf("the count of %s is %d, expected %d", signal, count, len(sent))
			if isDue || count > len(sent) {
				t.Fatal(err)
			}
			return err
		})
	}
	expectLabels("before the erasure", false)
	erased := slices.DeleteFunc(slices.Clone(records), func(current sdkRecord) bool { return !current.isErased })
	ownRecords := slices.DeleteFunc(slices.Clone(records), func(current sdkRecord) bool { return !strings.HasPrefix(current.trace, "own-") })
	if _, report := entry.Inspect("user.id", sdkRiderID); len(listStoredTraces(t, entry, ownRecords)) == 0 || !regexp.MustCompile(`"link_count": [1-9]`).MatchString(report) {
		t.Fatalf("the audits find no trace ID or no link row before the erasure: %s", report)
	}
	// No log record names the rider, so only their owners connect this download to the erasure.
	deletedID := exportIDs[2]
	exportIDs = exportIDs[:2]
	harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return entry.Client.DeleteExport(ctx, deletedID) })

	expectErased := func(stage string) {
		t.Helper()
		for _, node := range cluster.Nodes {
			if traces := listStoredTraces(t, node, ownRecords); len(traces) > 0 {
				t.Fatalf("%s, the disk holds the IDs of %q", stage, traces)
			}
			values := []string{sdkRiderID}
			for _, current := range erased {
				values = append(values, current.label)
			}
			if matchCount, report := node.Inspect("user.id", values...); matchCount != 0 || !strings.Contains(report, `"occurrence_count": 0`) {
				t.Fatalf("%s, inspect finds the rider or a linked record on %s: %s", stage, node.Name, report)
			}
		}
		expectLabels(stage, true)
	}
	erasureID := fileErasure(t, entry, sdkRiderID)
	waitUntilErased(t, entry, erasureID)
	expectErased("at completion")
	receipt := harness.Retry(t, func(ctx context.Context) (*client.SignedReceipt, error) {
		return entry.Client.GetReceipt(ctx, erasureID)
	})
	if !bytes.Contains(receipt.Receipt, []byte(deletedID)) {
		t.Errorf("the receipt does not list the download of export %s: %s", deletedID, receipt.Receipt)
	}
	// The first replay repeats the ingest IDs, and so gets the first answers.
	for index, expectedCount := range []int{0, len(erased)} {
		if rejectedCount := sendSDKRecords(t, cluster, records, uint64(index+1)); int(rejectedCount) != expectedCount {
			t.Errorf("replay %d has %d rejected records, expected %d", index+1, rejectedCount, expectedCount)
		}
	}
	// An export flushes the replayed records.
	exportIDs = append(exportIDs, createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}, Format: client.FormatOTLPJSON}))
	waitUntilExportIsReady(t, entry, exportIDs[2])
	expectErased("after the replays")
	if drops := sendRaw(t, entry, http.MethodGet, "/api/v1/erasures/"+erasureID+"/drops", "").body; !strings.Contains(drops, fmt.Sprint(2*len(erased))) {
		t.Errorf("drops = %s, expected %d", drops, 2*len(erased))
	}
}
