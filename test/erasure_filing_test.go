package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestEraseCommandRefusesWhatWouldMissThePerson(t *testing.T) {
	t.Parallel()
	node := harness.StartCluster(t, harness.Options{}).Nodes[0]
	const logs = `{"resourceLogs": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "billing"}}]}, "scopeLogs": [{"logRecords": [
		{"timeUnixNano": "1", "attributes": [{"key": "user.id", "value": {"stringValue": "007"}}, {"key": "device.id", "value": {"stringValue": "d-1"}}]},
		{"timeUnixNano": "2", "attributes": [{"key": "user.id", "value": {"stringValue": "r-2"}}]},
		{"timeUnixNano": "2", "attributes": [{"key": "user.name", "value": {"stringValue": "Zo\u00eb Dahl"}}]},
		{"timeUnixNano": "2", "attributes": [{"key": "user.name", "value": {"stringValue": "Rene\u0301 Moe"}}]},
		{"timeUnixNano": "3", "body": {"stringValue": "{\"userId\":null}"}}]}]}]}`
	sendBatch(t, node, client.Batch{ID: "logs", Signal: client.SignalLogs, Body: convertLogsToProtobuf(t, logs)})
	waitForCount(t, node, client.SignalLogs, "service.name", "billing", 5)

	inputPath, resultsPath := filepath.Join(t.TempDir(), "input.csv"), filepath.Join(t.TempDir(), "results.csv")
	runErase := func(expectedExitCode int, expectedText string, arguments ...string) {
		t.Helper()
		output, exitCode := runCommand(t, append([]string{"erase", "--url", node.HTTPURL}, arguments...)...)
		if exitCode != expectedExitCode || !strings.Contains(string(output), expectedText) || strings.Contains(string(output), "grace") {
			t.Fatalf("erase %q: exit code %d with\n%s\nexpected %d with %q and no address", arguments, exitCode, output, expectedExitCode, expectedText)
		}
	}
	for _, argument := range []string{"user.id=null", "user.id=r-2,r-3", "user.id=r–2", "user.email=mailto:grace@example.com"} {
		runErase(2, "", argument)
	}
	runErase(0, "1 records match", "user.id=007", "device.id=d-1", "--dry-run")

	const content = "user.id,reference\n007,0042\n\"r-2; r-3\",B\nr-4,=1+1\nr-5,grace@example.com\n"
	require.NoError(t, os.WriteFile(inputPath, []byte(content), 0o600))
	runErase(1, `"match_count": 1`, "--file", inputPath, "--dry-run", "--json")
	runErase(2, "", "--file", inputPath, "--results", inputPath)
	waitForCount(t, node, client.SignalLogs, "service.name", "billing", 5)
	runErase(1, "several identifiers", "--file", inputPath, "--json")
	waitForCount(t, node, client.SignalLogs, "service.name", "billing", 4)

	require.NoError(t, os.WriteFile(inputPath, []byte(strings.NewReplacer("; r-3", "", "grace@example.com", "C").Replace(content)), 0o600))
	runErase(0, "", "--file", inputPath, "--wait", "--results", resultsPath)
	results, err := os.ReadFile(resultsPath)
	require.NoError(t, err)
	const expected = "\ufeffline,state,id,replayed,reference,match_count,error\n" + `2,completed,er-1,true,"=""0042""",,` + "\n3,completed,er-3,false,B,,\n" +
		`4,completed,er-2,true,"=""=1+1""",,` + "\n5,completed,er-4,false,C,,\n"
	if actual := regexp.MustCompile(`(er-\d+)-\w+`).ReplaceAllString(string(results), "$1"); actual != expected {
		t.Errorf("results = %q, expected %q", actual, expected)
	}
	waitForCount(t, node, client.SignalLogs, "service.name", "billing", 3)
	runErase(0, "er-5-", "user.id=guest", "--literal")

	// Each name has the other normalization form than its record.
	require.NoError(t, os.WriteFile(inputPath, []byte("user.name\nZoe\u0308 Dahl\nRen\u00e9 Moe\n"), 0o600))
	runErase(0, "", "--file", inputPath)
	waitForCount(t, node, client.SignalLogs, "service.name", "billing", 1)
}

func convertLogsToProtobuf(t *testing.T, logsJSON string) []byte {
	t.Helper()
	logs, err := (&plog.JSONUnmarshaler{}).UnmarshalLogs([]byte(logsJSON))
	require.NoError(t, err)
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	return body
}

func TestDryRunCountsWhatTheErasureRemoves(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	job := []string{"user.id=r-1", "summary"}
	for index := range 8 {
		job = append(job, fmt.Sprint("user.id=other-", index))
	}
	sendTraceLogs(t, entry, "job", job...)
	sendTraceLogs(t, entry, "pooled", "user.id=r-1", "user.id=r-2", "Storgata 1")
	sendTraceLogs(t, entry, "other", "user.id=r-2", "Storgata 2")
	sendTraceLogs(t, entry, "trip", "user.id=r-1", "device.id=d-1", "user.id=anonymous", "session.id=s-1")
	regroupRecords(t, entry)
	sendTraceLogs(t, entry, "trip", "Storgata 1")
	waitForCount(t, entry, client.SignalLogs, "label", "trip", 5)
	sendLabelledTrace(t, entry, "spans", "label", "trip", "", "")
	waitForCount(t, entry, client.SignalTraces, "label", "trip", 2)

	expectCommandOutput(t, entry, "erase user.id=r-1 device.id=d-1 --dry-run", "4 records match", "of the person's traces: 6.")
	erasure := runJSONCommand[*client.Erasure](t, entry, "erase", "user.id=r-1", "device.id=d-1", "--wait")
	if count := erasure.RemovedRecordCount; count != nil && !erasure.RemovedRecordCountIsLowerBound {
		expectExactRemovedCount(t, erasure, 4+6)
	}
}

func TestDryRunSkipsALargeSharedTrace(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const riderCount, batchCount = 1000, 100
	node := harness.StartCluster(t, harness.Options{}).Nodes[0]
	var riders, namings, children []string
	for index := range riderCount {
		rider := fmt.Sprint("r-", index)
		riders, namings, children = append(riders, rider), append(namings, "user.id="+rider), append(children, "step")
	}
	sendTraceLogs(t, node, "job", namings...)
	for index := range batchCount {
		children[0] = strings.Repeat("a", 1+index) // The ingest ID depends on the size.
		sendTraceLogs(t, node, "job", children...)
	}
	waitForCount(t, node, client.SignalLogs, "label", "job", (1+batchCount)*riderCount)
	// Reading the trace for each row takes minutes.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	response, err := node.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte("user.id\n" + strings.Join(riders, "\n")), DryRun: true, CountMatches: true})
	require.NoError(t, err)
	if len(response.Rows) != riderCount {
		t.Fatalf("%d rows, expected %d", len(response.Rows), riderCount)
	}
	for _, row := range response.Rows {
		if *row.MatchCount != 1 || *row.LinkedCount != 0 || row.LinkedCountIsLowerBound {
			t.Fatalf("line %d has %d matching and %d linked records, lower bound %t; expected exactly 1 and 0", row.Line, *row.MatchCount, *row.LinkedCount, row.LinkedCountIsLowerBound)
		}
	}
}
