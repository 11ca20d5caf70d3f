package test

import (
	"context"
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// sendTraceLogs sends a log record of trace for each of bodies, with trace as its attribute "label".
func sendTraceLogs(t *testing.T, node *harness.Node, trace string, bodies ...string) (rejectedCount int) {
	t.Helper()
	logs := plog.NewLogs()
	records := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for _, body := range bodies {
		var traceID pcommon.TraceID
		copy(traceID[:], trace)
		logRecord := records.AppendEmpty()
		logRecord.SetTraceID(traceID)
		logRecord.Body().SetStr(body)
		logRecord.Attributes().PutStr("label", trace)
	}
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	return int(sendBatch(t, node, client.Batch{ID: fmt.Sprint(trace, "-", len(encoded)), Signal: client.SignalLogs, Body: encoded}).RejectedCount)
}

func TestLinksFollowPeopleAcrossKeys(t *testing.T) {
	t.Parallel()
	const riderCount = 12
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 200ms\nregroup_delay: 0s\n"}).Nodes[0]
	addKey := func(rule client.KeyRule) {
		harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
			return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{rule}})
		})
	}
	formatBodies := func(format string) (bodies []string) {
		for index := range riderCount {
			bodies = append(bodies, fmt.Sprintf(format, index))
		}
		return append(bodies, "summary")
	}
	addKey(client.KeyRule{Key: "customer.id"})
	// The completion proves that every partition has logged the key.
	waitUntilErased(t, entry, fileErasure(t, entry, "r-0"))
	sendTraceLogs(t, entry, "former-key", "customer.id=r-1", "Storgata 1")
	sendTraceLogs(t, entry, "former-key-job", formatBodies("customer.id=c-%d")...)
	sendTraceLogs(t, entry, "mixed-job", append(formatBodies("customer.id=c-%d"), "user.id=r-1")...)
	sendTraceLogs(t, entry, "sessions", append(formatBodies("session.id=s-%d"), "user.id=r-1")...)
	sendTraceLogs(t, entry, "job", append(formatBodies("user.id=j-%d"), "user.id=r-1 email=ada@example.com")...)
	sendTraceLogs(t, entry, "pooled", "user.id=r-1 email=ada@example.com", "user.id=r-2", "Storgata 1")
	sendAndWaitForRound(t, entry, func() {
		sendTraceLogs(t, entry, "joins", append(formatBodies("ON t.user_id = t%d.owner"), "user.id=r-1")...)
	})
	addKey(client.KeyRule{Key: "user.id", Aliases: []string{"customer.id"}})
	sendAndWaitForRound(t, entry, func() { sendTraceLogs(t, entry, "former-key-job", "customer.id=r-1", "second summary") })

	waitUntilErased(t, entry, harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return entry.Client.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "r-1"}, {Key: "user.email", Value: "ada@example.com"}}})
	}).ID)
	for trace, expectedCount := range map[string]int{"former-key": 0, "former-key-job": riderCount + 2, "mixed-job": riderCount + 1, "sessions": 0, "job": riderCount + 1, "pooled": 1, "joins": 0} {
		if count := countRecords(t, entry, client.SignalLogs, "label", trace); count != expectedCount {
			t.Errorf("trace %q has %d records, expected %d", trace, count, expectedCount)
		}
		if isDropped, isShared := sendTraceLogs(t, entry, trace, "later") > 0, expectedCount > riderCount; isDropped == isShared {
			t.Errorf("a later record of trace %q is dropped = %t, expected %t", trace, isDropped, !isShared)
		}
	}
}
