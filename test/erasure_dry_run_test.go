package test

import (
	"context"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func runDryRun(t *testing.T, node *harness.Node, userID string) client.ErasureFileRow {
	t.Helper()
	return harness.Retry(t, func(ctx context.Context) (*client.ErasureFileResponse, error) {
		return node.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte("user.id\n" + userID), DryRun: true, CountMatches: true})
	}).Rows[0]
}

func TestDryRunListsUndeclaredKeysWithoutIdentifiers(t *testing.T) {
	t.Parallel()
	const rider = "48213007"
	entry, logs := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0], plog.NewLogs()
	resourceLogs := logs.ResourceLogs().AppendEmpty()
	resourceLogs.Resource().Attributes().PutStr("account", rider)
	logRecord := resourceLogs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	require.NoError(t, logRecord.Body().FromRaw(map[string]any{"booking": map[string]any{"passengers": []any{1, 48213007}}}))
	require.NoError(t, logRecord.Attributes().FromRaw(map[string]any{
		"label": "trip", "rider_id": rider, "friends.59990001.best": rider, "inviter.ada@example.com": rider,
		"user.id": rider, "app.userId": rider, "user_ids": []any{rider}, "fare": "148213007", "note": "call " + rider,
	}))
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	sendBatch(t, entry, client.Batch{ID: "trip", Signal: client.SignalLogs, Body: encoded})
	waitForCount(t, entry, client.SignalLogs, "label", "trip", 1)
	if keys, expected := runDryRun(t, entry, rider).UndeclaredKeys, []string{"*", "account", "booking.passengers", "friends.*.best", "rider_id"}; !slices.Equal(keys, expected) {
		t.Errorf("undeclared_keys = %q, expected %q", keys, expected)
	}
	// Only the sample finds a value without a match.
	if row := runDryRun(t, entry, "148213007"); *row.MatchCount != 0 || !slices.Equal(row.UndeclaredKeys, []string{"fare"}) && !row.UndeclaredKeysArePartial {
		t.Errorf("match_count = %d and undeclared_keys = %q, expected 0 and fare", *row.MatchCount, row.UndeclaredKeys)
	}
}
