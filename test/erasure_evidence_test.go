package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// newServiceBatch returns a log record of service for each of records, which holds attributes as "KEY=VALUE KEY=VALUE".
// The key body sets the body instead.
func newServiceBatch(t *testing.T, ingestID, service string, records ...string) client.Batch {
	t.Helper()
	logs := plog.NewLogs()
	resourceLogs := logs.ResourceLogs().AppendEmpty()
	resourceLogs.Resource().Attributes().PutStr("service.name", service)
	logRecords := resourceLogs.ScopeLogs().AppendEmpty().LogRecords()
	for _, attributes := range records {
		logRecord := logRecords.AppendEmpty()
		logRecord.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		for attribute := range strings.FieldsSeq(attributes) {
			if key, value, _ := strings.Cut(attribute, "="); key == "body" {
				logRecord.Body().SetStr(value)
			} else {
				logRecord.Attributes().PutStr(key, value)
			}
		}
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	return client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: body}
}

// sendRiderWithDevices stores 3 records of riderID, 2 of its own device from before the login, and one of
// another rider on a kiosk that both use.
func sendRiderWithDevices(t *testing.T, node *harness.Node, riderID string) {
	t.Helper()
	declareRiderServices(t, node, "rider-app")
	phone, kiosk := "device.id="+riderID+"-phone", "device.id="+riderID+"-kiosk"
	sendBatch(t, node, newServiceBatch(t, riderID, "rider-app", phone, phone,
		"user.id="+riderID+" "+phone, "user.id="+riderID+" app.sessionId="+riderID+"-session "+phone, "user.id="+riderID+" session.id=anonymous "+kiosk,
		"body=user_id=r-2000077 "+kiosk))
	waitForCount(t, node, client.SignalLogs, "user.id", riderID, 3)
}

// runJSONCommand returns the --json output of tombline with arguments on node.
func runJSONCommand[Output any](t *testing.T, node *harness.Node, arguments ...string) (output Output) {
	t.Helper()
	encoded, exitCode := runCommand(t, append(arguments, "--json", "--url", node.HTTPURL)...)
	if err := json.Unmarshal(encoded, &output); err != nil || exitCode != 0 {
		t.Fatalf("tombline %q: exit code %d, output %s", arguments, exitCode, encoded)
	}
	return output
}

func expectCommandOutput(t *testing.T, node *harness.Node, command string, expectedTexts ...string) {
	t.Helper()
	output, exitCode := runCommand(t, append(strings.Fields(command), "--url", node.HTTPURL)...)
	text := strings.Join(strings.Fields(string(output)), " ")
	if exitCode != 0 || slices.ContainsFunc(expectedTexts, func(expected string) bool { return !strings.Contains(text, expected) }) {
		t.Errorf("tombline %s: exit code %d, output\n%s\nexpected %q", command, exitCode, output, expectedTexts)
	}
}

func expectExactRemovedCount(t *testing.T, erasure *client.Erasure, expectedCount uint64) {
	t.Helper()
	if count := erasure.RemovedRecordCount; count == nil || *count != expectedCount || erasure.RemovedRecordCountIsLowerBound {
		encoded, _ := json.Marshal(erasure)
		t.Errorf("status = %s, expected exactly %d removed records", encoded, expectedCount)
	}
}

func TestEvidenceOfErasures(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\n"})
	node := cluster.Nodes[0]
	sendRiderWithDevices(t, node, "ada")
	expectCommandOutput(t, node, "erase user.id=ada --dry-run", "3 records match", "also removes the other spans and logs",
		"device.id ada-phone 2 no device.id ada-kiosk 1 yes session.id ada-session 0 no Pass --include-related")
	expectCommandOutput(t, node, "erase device.id=ada-phone --dry-run", "user.id ada 1 yes")
	inputPath, relatedPath := filepath.Join(t.TempDir(), "input.csv"), filepath.Join(t.TempDir(), "related.jsonl")
	require.NoError(t, os.WriteFile(inputPath, []byte("user.id,reference\nada,CASE-1\n"), 0o600))
	expectCommandOutput(t, node, "erase --dry-run --file "+inputPath+" --related "+relatedPath, "dry_run 3 CASE-1")
	expectCommandOutput(t, node, "erase --dry-run --file "+relatedPath, "dry_run 4 CASE-1")

	mistyped := runJSONCommand[*client.Erasure](t, node, "erase", "user.id=adda", "--reference", "CASE-1041", "--wait")
	expectExactRemovedCount(t, mistyped, 0)
	// This record is still in the log when the erasure is filed.
	sendBatch(t, node, newServiceBatch(t, "last", "rider-app", "user.id=ada"))
	first := runJSONCommand[*client.Erasure](t, node, "erase", "user.id=ada", "--include-related", "--reference", "CASE-1042", "--wait")
	expectExactRemovedCount(t, first, 6)
	waitForCount(t, node, client.SignalLogs, "service.name", "rider-app", 1)
	repeated := runJSONCommand[*client.Erasure](t, node, "erase", "userId=ada", "--reference", "Case 1042/b", "--wait")
	expectExactRemovedCount(t, repeated, 0)

	expectCommandOutput(t, node, "erase user.id=ada --dry-run", "Already erased by "+first.ID)
	lookup := runJSONCommand[struct{ Results []client.SubjectErasures }](t, node, "erase", "lookup", "user.id=ada", "device.id=ada-phone", "device.id=ada-kiosk")
	for index, expectedIDs := range [][]string{{first.ID, repeated.ID}, {first.ID}, nil} {
		if result := lookup.Results[index]; !slices.Equal(listIDs(result.Erasures), expectedIDs) || result.IsErased != (expectedIDs != nil) {
			t.Errorf("lookup of subject %d = %+v, expected the erasures %q", index, result, expectedIDs)
		}
	}
	checkPeriod(t, node, mistyped, first, repeated)
	checkDropsByService(t, cluster, first.ID, repeated.ID)
	expectExactRemovedCount(t, getErasure(t, node, first.ID), 6)
	expectCommandOutput(t, node, "rules add --key trip.rider --alias user.id=rider_id --after user.id=/riders/", "rider_id", `after "/riders/"`, "trip.rider")
	expectCommandOutput(t, node, "rules list", "rider_id", "Version ")
}

func listIDs(erasures []client.Erasure) (ids []string) {
	for _, erasure := range erasures {
		ids = append(ids, erasure.ID)
	}
	return ids
}

func checkPeriod(t *testing.T, node *harness.Node, mistyped, first, repeated *client.Erasure) {
	firstTime := first.RequestedAt.Format(time.RFC3339Nano)
	for flags, expectedIDs := range map[string][]string{
		"--reference case-1042": {first.ID},
		"--reference CASE-104":  nil,
		"--search case1042":     {repeated.ID, first.ID},
		"--since " + firstTime:  {repeated.ID, first.ID},
		"--until " + firstTime:  {mistyped.ID},
	} {
		if page := runJSONCommand[client.ErasurePage](t, node, strings.Fields("erase list "+flags)...); !slices.Equal(listIDs(page.Erasures), expectedIDs) {
			t.Errorf("erase list %s = %q, expected %q", flags, listIDs(page.Erasures), expectedIDs)
		}
	}
	expectCommandOutput(t, node, "erase summary --since "+firstTime, "Erasures: 2 Completed: 2 Completed without a record: 1 Removed records: 6")

	keyPath, receiptsPath := filepath.Join(t.TempDir(), "key.json"), filepath.Join(t.TempDir(), "receipts.jsonl")
	key, _ := runCommand(t, "receipt", "key", "--url", node.HTTPURL)
	receipts, _ := runCommand(t, "receipt", "download", "--since", firstTime, "--url", node.HTTPURL)
	require.NoError(t, os.WriteFile(keyPath, key, 0o600))
	require.NoError(t, os.WriteFile(receiptsPath, receipts, 0o600))
	expectCommandOutput(t, node, "receipt verify "+receiptsPath+" --key-file "+keyPath, repeated.ID, first.ID, "Removed records: 0", "Removed records: 6")
	require.NoError(t, os.WriteFile(receiptsPath, bytes.Replace(receipts, []byte(`_count":6`), []byte(`_count":7`), 1), 0o600))
	if output, exitCode := runCommand(t, "receipt", "verify", receiptsPath, "--key-file", keyPath); exitCode != 1 || len(output) > 0 {
		t.Errorf("receipt verify with a changed second receipt: exit code %d, output %s, expected 1 and none", exitCode, output)
	}
}

func checkDropsByService(t *testing.T, cluster *harness.Cluster, firstID, repeatedID string) {
	node := cluster.Nodes[0]
	// Only the first service has stored records, and the name of the last holds the subject.
	for index, service := range []string{"rider-app", "legacy-billing", "phone-of-ada"} {
		sendBatch(t, node, newServiceBatch(t, service, service, slices.Repeat([]string{"user.id=ada"}, 4>>index)...))
	}
	expectDrops := func(id, expected string) {
		t.Helper()
		var actual []string
		for _, service := range harness.Retry(t, func(ctx context.Context) (*client.ErasureDrops, error) { return node.Client.GetDrops(ctx, id) }).Services {
			if actual = append(actual, fmt.Sprintf("%s:%d", service.ServiceName, service.DroppedRecordCount)); time.Since(service.LastDroppedAt).Abs() > time.Hour {
				t.Errorf("last_dropped_at = %v, expected a recent time", service.LastDroppedAt)
			}
		}
		if strings.Join(actual, " ") != expected {
			t.Errorf("drops of erasure %q = %q, expected %s", id, actual, expected)
		}
	}
	expectDrops(firstID, "rider-app:4 legacy-billing:2 :1")
	expectCommandOutput(t, node, "erase drops", "7 later records", "legacy-billing 2", "(unnamed) 1")
	// A later erasure takes the name from the memory of the leader too.
	fileErasure(t, node, "legacy")
	expectDrops(firstID, "rider-app:4 :3")
	expectCommandOutput(t, node, "erase status --drops "+repeatedID, "0 later records", "count for "+firstID)
	cluster.KillAll()
	for _, stopped := range cluster.Nodes {
		require.NoError(t, filepath.WalkDir(stopped.DataDirectory, func(path string, _ os.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("legacy-billing")) || bytes.Contains(content, []byte("phone-of-ada")) {
				t.Errorf("%s holds the service name of a dropped record", path)
			}
			return err
		}))
	}
	cluster.RestartAll()
	waitForCount(t, node, client.SignalLogs, "service.name", "rider-app", 1)
	expectDrops("", "rider-app:4 :3") // The stored records supply the name.
}
