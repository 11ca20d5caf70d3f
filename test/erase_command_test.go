package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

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
