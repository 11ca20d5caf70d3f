package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// newJSONLogBatch returns a log record for each of records, a JSON object of attributes. The members
// body, severityText, resource, scope and service.name set those fields instead. An integer stays one.
func newJSONLogBatch(t *testing.T, ingestID string, records ...string) client.Batch {
	t.Helper()
	logs, now := plog.NewLogs(), time.Now()
	for _, text := range records {
		var attributes map[string]any
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		require.NoError(t, decoder.Decode(&attributes))
		resourceLogs := logs.ResourceLogs().AppendEmpty()
		resourceLogs.Resource().Attributes().PutStr("service.name", "trips")
		logRecord := resourceLogs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		logRecord.SetTimestamp(pcommon.NewTimestampFromTime(now))
		for key, value := range attributes {
			if number, isNumber := value.(json.Number); isNumber {
				value, _ = number.Int64()
			}
			switch key {
			case "body":
				require.NoError(t, logRecord.Body().FromRaw(value))
			case "severityText":
				logRecord.SetSeverityText(value.(string))
			case "resource":
				require.NoError(t, resourceLogs.Resource().Attributes().FromRaw(value.(map[string]any)))
			case "scope":
				require.NoError(t, resourceLogs.ScopeLogs().At(0).Scope().Attributes().FromRaw(value.(map[string]any)))
			case "service.name":
				resourceLogs.Resource().Attributes().PutStr(key, value.(string))
			default:
				require.NoError(t, logRecord.Attributes().PutEmpty(key).FromRaw(value))
			}
		}
		logRecord.Attributes().PutStr("batch", ingestID)
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	return client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: body}
}

// relatedCases has the records, the row of a file and its expected related identifiers. Each "#" becomes a number of the case.
var relatedCases = []struct{ name, records, row, expected string }{
	{"spellings", `{"user.id": "a#", "http.request.header.x-device-id": ["p1-#"], "riderDeviceId": "p2-#", "device": {"id": "p3-#"}, "device_ids": ["p4-#"], "session.id": #}`,
		`{"user.id": "a#"}`, "# none, p1-# none, p2-# none, p3-# none, p4-# none"},
	{"undeclared service", `{"service.name": "mobile", "user.id": "a#", "device.id": "p#"} {"service.name": "mobile", "user.id": "a#", "device.id": "q#"} {"user.id": "a#", "device.id": "q#"}`,
		`{"user.id": "a#"}`, "p# unknown, q# none"},
	{"account from an undeclared service", `{"service.name": "mobile", "user.id": "b#", "user.email": "a#@x.org"} {"user.email": "a#@x.org", "device.id": "p#"}`,
		`{"user.email": "a#@x.org"}`, "b# unknown, p# unknown"},
	{"database driver with a digit", `{"user.id": "a#", "device.id": "p#", "telemetry": "{\"driver\":\"sqlite3\"}"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"structured body", `{"body": {"user": {"id": "a#", "email": "a#@x.org"}}}`, `{"user.id": "a#"}`, "a#@x.org none"},
	{"placeholder", `{"user.id": "a#", "device.id": "p#", "session.id": "null"} {"user.id": "anonymous", "device.id": "p#"}`, `{"user.id": "a#"}`, "p# none"},
	{"word in a text", `{"user.id": "a#", "device.id": "p#"} {"body": "user_id=someone", "device.id": "p#"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"rider's phone names the driver", `{"user.id": "a#", "device.id": "p#"} {"user.id": "a#", "device.id": "p#", "courier.id": "c#"}`, `{"user.id": "a#"}`, "c# others, p# none"},
	{"phone of another party", `{"user.id": "a#", "courier.id": "c#", "device.id": "p#"} {"courier.id": "c#", "device.id": "p#"}`, `{"user.id": "a#"}`, "c# others, p# others"},
	{"phone of a driver without a rule", `{"user.id": "a#", "device.id": "p#"} {"driver.id": "d#", "device.id": "p#"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"only beside a driver", `{"user.id": "a#", "driver.id": "d#", "device.id": "p#"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"driver under the key of a program", `{"user.id": "a#", "device.id": "p#", "vehicle.telemetry": "/drivers/d#"} {"user.id": "a#", "device.id": "q#", "process.command_line": "app --driver-id d#"} ` +
		`{"user.id": "a#", "device.id": "r#", "exception.stacktrace": "Error\nCaused by: driverId=d# is offline"} {"user.id": "a#", "device.id": "s#", "is_driver": true}`,
		`{"user.id": "a#"}`, "p# unknown, q# unknown, r# unknown, s# unknown"},
	{"driver in other notations", `{"user.id": "a#", "device.id": "p#", "telemetry": "{\"driver\":\"d#\"}"} {"user.id": "a#", "device.id": "q#", "is_driver": "true"} ` +
		`{"user.id": "a#", "device.id": "r#", "exception.stacktrace": "Traceback:\n  File a.py\nValueError: driver d# is offline"}`, `{"user.id": "a#"}`, "p# unknown, q# unknown, r# unknown"},
	{"flag about a driver", `{"user.id": "a#", "device.id": "p#", "has_driver": true} {"device.id": "p#", "driver_arrived": true}`, `{"user.id": "a#"}`, "p# none"},
	{"database driver", `{"user.id": "a#", "device.id": "p#", "is_driver": false, "process.command_line": "-Ddriver=org.h2.Driver -cp /m2/driver/4.1/a.jar", ` +
		`"exception.stacktrace": "Error\n at org.h2.Driver.connect(Driver.java:59)"}`, `{"user.id": "a#"}`, "p# none"},
	{"named type of Go", `{"user.id": "a#", "device.id": "unhandled: (main.DeviceID) p#"}`, `{"user.id": "a#"}`, "p# none"},
	{"driver in a scope", `{"user.id": "a#", "device.id": "p#"} {"scope": {"driver.id": "d#"}, "device.id": "p#"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"driver in a text", `{"user.id": "a#", "device.id": "p#", "url.path": "/drivers/d#/pickup"} {"user.id": "a#", "device.id": "q#"} {"body": "driverId=d#", "device.id": "q#"}`,
		`{"user.id": "a#"}`, "p# unknown, q# unknown"},
	{"driver in JSON", `{"user.id": "a#", "device.id": "p#", "body": "{\"driver\":{\"id\":\"d#\"}}"} {"user.id": "a#", "device.id": "q#"} {"payload": "{\"driver\":{\"name\":\"Dag\"}}", "device.id": "q#"}`,
		`{"user.id": "a#"}`, "p# unknown, q# unknown"},
	{"driver outside of attributes", `{"user.id": "a#", "device.id": "p#", "severityText": "driver_id=d#"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"driver in a sentence", `{"user.id": "a#", "device.id": "p#", "body": "Driver Dag accepted"} {"user.id": "a#", "device.id": "q#"} {"body": "waiting for a driver", "device.id": "q#"}`,
		`{"user.id": "a#"}`, "p# unknown, q# none"},
	{"role as a value", `{"user.id": "a#", "device.id": "p#", "app.mode": "driver"} {"user.id": "a#", "device.id": "q#", "process.command_line": "java -cp mongodb-driver-4.1.jar:app.jar"}`,
		`{"user.id": "a#"}`, "p# unknown, q# none"},
	{"name of a driver", `{"user.id": "a#", "device.id": "p#", "db.driver.name": "pgx"} {"user.id": "a#", "device.id": "q#", "driver.name": "Dag"}`, `{"user.id": "a#"}`, "p# none, q# unknown"},
	{"service of a driver", `{"service.name": "driverapp", "user.id": "a#", "device.id": "p#"}`, `{"user.id": "a#"}`, "p# unknown"},
	{"second address on a device", `{"user.id": "a#", "user.email": "a#@x.org", "device.id": "p#"} {"user.email": "b#@x.org", "device.id": "p#"} ` +
		`{"user.id": "a#", "device.id": "q#"} {"email": "a#@x.org", "device.id": "q#"}`, `{"user.id": "a#"}`, "a#@x.org none, p# unknown, q# none"},
	{"two addresses", `{"user.id": "a#", "user.email": ["a#@x.org", "b#@x.org"]}`, `{"user.id": "a#"}`, "a#@x.org unknown, b#@x.org unknown"},
	{"device with two names", `{"device.id": "p#", "user.name": "ada#", "session.id": "s#"} {"device.id": "p#", "user.name": "bo#"}`, `{"device.id": "p#"}`, "ada# unknown, bo# unknown, s# unknown"},
	{"address in the resource", `{"resource": {"service.name": "trips", "user.email": "b#@x.org", "device.id": "p#"}, "user.id": "a#"}`, `{"user.id": "a#"}`, "b#@x.org unknown, p# unknown"},
	{"account in the resource", `{"resource": {"service.name": "trips", "user.id": "b#"}, "user.email": "a#@x.org"}`, `{"user.email": "a#@x.org"}`, "b# unknown"},
	{"session of an agent", `{"service.name": "support-console", "user.id": "a#", "session.id": "s#"}`, `{"user.id": "a#"}`, "s# unknown"},
	{"qualified keys", `{"user.id": "a#", "driver.email": "d#@x.org", "driver.device.id": "p#", "support.email": "s#@x.org"}`, `{"user.id": "a#"}`,
		"d#@x.org unknown as driver.email, p# unknown as driver.device.id, s#@x.org unknown as support.email"},
	{"unknown qualifier", `{"user.id": "a#", "cardholder.device.id": "p#", "email": "f#@x.org"}`, `{"user.id": "a#"}`, "f#@x.org unknown as email, p# unknown as cardholder.device.id"},
	{"referral link", `{"user.id": "b#", "session.id": "s#", "url.full": "/invite?ref=r-1000#"}`, `{"user.id": "r-1000#"}`, "b# others, s# others"},
	{"referral link before a login", `{"session.id": "s#", "url.full": "/invite?user_id=a#"} {"session.id": "t#", "referrer.user.id": "a#"}`, `{"user.id": "a#"}`, "s# unknown, t# unknown"},
	{"invitation", `{"user.id": "b#", "device.id": "p#", "body": "invited a#@x.org"} {"user.id": "c#", "email": "a#@x.org"}`, `{"user.email": "a#@x.org"}`, "b# unknown, c# unknown, p# unknown"},
	{"address of an account", `{"user.id": "a#", "user.email": "a#@x.org", "device.id": "p#"} {"user.id": "a#", "device.id": "p#"} {"user.id": "b#", "body": "invited a#@x.org"}`,
		`{"user.email": "a#@x.org"}`, "a# none, b# others, p# none"},
	{"account with another address", `{"user.id": "b#", "user.email": "a#@x.org", "device.id": "p#"} {"user.id": "b#", "user.email": "b#@x.org"}`, `{"user.email": "a#@x.org"}`, "b# others, p# unknown"},
	{"kiosk", `{"user.id": "a#", "device.id": "k#", "session.id": "s#"} {"user.id": "b#", "device.id": "k#"} {"device.id": "k#", "session.id": "t#"} {"user.id": "a#", "device.id": "p#"}`,
		`{"user.id": "a#", "device.id": "k#"}`, "b# others, p# none, s# none, t# unknown"},
	{"passenger of a courier", `{"courier.id": "c#", "user.id": "a#"} {"courier.id": "c#", "user.email": "a#@x.org"} {"courier.id": "c#", "device.id": "p#"}`,
		`{"courier.id": "c#"}`, "a# others, a#@x.org unknown, p# unknown"},
}

func TestRelatedIdentifiersAreUnsharedOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	node := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\nmatching: {other_party_keys: [courier.id]}\n"}).Nodes[0]
	// A wrong declaration must not override the evidence of the records.
	declareRiderServices(t, node, "trips", "driverapp", "support-console")
	expand := func(text string, index int) string { return strings.ReplaceAll(text, "#", fmt.Sprint(100+index)) }
	var records, rows []string
	for index, test := range relatedCases {
		records = append(records, strings.Split(strings.ReplaceAll(expand(test.records, index), "} {", "}\n{"), "\n")...)
		rows = append(rows, expand(test.row, index))
	}
	sendBatch(t, node, newJSONLogBatch(t, "related", records...))
	waitForCount(t, node, client.SignalLogs, "batch", "related", len(records))
	response := harness.Retry(t, func(ctx context.Context) (*client.ErasureFileResponse, error) {
		return node.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte(strings.Join(rows, "\n")), DryRun: true, CountMatches: true, FindRelated: true})
	})
	for index, test := range relatedCases {
		var found []string
		for _, related := range response.Rows[index].Related {
			found = append(found, strings.TrimSuffix(fmt.Sprint(related.Value, " ", related.Sharing, " as ", related.Attribute), " as "))
		}
		slices.Sort(found)
		if actual, expected := strings.Join(found, ", "), expand(test.expected, index); actual != expected {
			t.Errorf("%s: related identifiers %q, expected %q; error %q", test.name, actual, expected, response.Rows[index].Error)
		}
	}
}

func declareRiderServices(t *testing.T, node *harness.Node, names ...string) {
	t.Helper()
	for _, name := range names {
		harness.Retry(t, func(ctx context.Context) (*client.RiderServiceList, error) {
			return node.Client.DeclareRiderService(ctx, name)
		})
	}
}

// expectCommandResult runs tombline with the words of command and with input, and checks its exit code and both of its outputs.
func expectCommandResult(t *testing.T, node *harness.Node, command, input string, expectedExitCode int, expectedTexts ...string) {
	t.Helper()
	process := exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline"), append(strings.Fields(command), "--url", node.HTTPURL)...)
	process.Stdin = strings.NewReader(input)
	output, err := process.CombinedOutput()
	text := strings.Join(strings.Fields(string(output)), " ")
	if process.ProcessState.ExitCode() != expectedExitCode || slices.ContainsFunc(expectedTexts, func(expected string) bool { return !strings.Contains(text, expected) }) {
		t.Errorf("tombline %s: %v, output\n%s\nexpected exit code %d and %q", command, err, output, expectedExitCode, expectedTexts)
	}
}

func TestIncludeRelatedTakesIdentifiersOnlyFromRiderServices(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\n"})
	node, otherNode := cluster.Nodes[0], cluster.Nodes[1]
	records := []string{
		`{"service.name": "mobile", "user.id": "r-1", "device.id": "car-phone", "app.mode": "captain"}`,
		`{"service.name": "apps/rider", "user.id": "r-1", "device.id": "rider-phone"}`,
	}
	sendBatch(t, node, newJSONLogBatch(t, "phones", records...))
	waitForCount(t, node, client.SignalLogs, "batch", "phones", len(records))
	const eraseCommand, explanation = "erase user.id=r-1 --include-related", "tombline rider-services declare"

	expectCommandResult(t, node, eraseCommand, "", 2, explanation, "Nothing was erased")
	expectCommandResult(t, node, "erase --dry-run --file - --related "+filepath.Join(t.TempDir(), "related.jsonl"), "user.id\nr-1\n", 2, explanation)
	expectCommandResult(t, node, "erase user.id=r-1 --dry-run", "", 0, "rider-phone 0 unknown (not a rider service: apps/rider)", explanation)
	expectCommandResult(t, otherNode, "rider-services declare mobile", "", 0, "mobile")
	expectCommandResult(t, otherNode, "rider-services revoke mobil", "", 1, "is not declared")
	expectCommandResult(t, otherNode, "rider-services revoke mobile", "", 0, "No service is declared")
	expectCommandResult(t, node, eraseCommand, "", 2, explanation)
	expectErased(t, node, false, "user.id", "r-1")

	declareRiderServices(t, otherNode, "apps/rider", "apps/rider")
	expectCommandResult(t, node, eraseCommand, "", 0, "included: 1 of 2", "device.id car-phone 0 unknown (not a rider service: mobile)")
	expectErased(t, node, true, "device.id", "rider-phone")
	expectErased(t, node, false, "device.id", "car-phone")

	var log struct{ Events []audit.Event }
	require.NoError(t, node.Client.DoJSON(t.Context(), http.MethodGet, "/api/v1/audit", nil, &log))
	var changes []string
	for _, event := range slices.Backward(log.Events) {
		if change, isChange := strings.CutPrefix(string(event.Action), "rider_service."); isChange {
			changes = append(changes, change+" "+event.Target+" by "+event.Caller)
		}
	}
	if expected := []string{"declare mobile by dev", "revoke mobile by dev", "declare apps/rider by dev"}; !slices.Equal(changes, expected) {
		t.Errorf("the audit log has %q, expected %q", changes, expected)
	}
}
