package test

import (
	"context"
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func changeSettings(t *testing.T, node *harness.Node, request client.SettingsRequest) {
	t.Helper()
	request.Confirm = true
	harness.Retry(t, func(ctx context.Context) (*client.SettingsChange, error) {
		return node.Client.ChangeSettings(ctx, request)
	})
}

// addMentions stores an owner of each level, and erases mentionedRider.
func (m *version4Manifest) addMentions(t *testing.T, node *harness.Node, key *client.ReceiptKey) {
	t.Helper()
	jobBodies, sharedBodies := []string{"user.id=" + mentionedRider}, []string{"user.id=" + mentionedRider}
	for index := range link.MaxValueCount + 1 {
		jobBodies, sharedBodies = append(jobBodies, fmt.Sprint("user_5550000", index)), append(sharedBodies, fmt.Sprint("user.id=5560000", index))
	}
	sendAndWaitForRound(t, node, func() {
		sendTraceLogs(t, node, mentionJobTrace, jobBodies...)
		sendTraceLogs(t, node, sharedTrace, sharedBodies...)
		sendTraceLogs(t, node, vetoedTrace, "user.id=59990001", "user_"+mentionedRider, "user_"+laterRider, filteredBody)
		sendTraceLogs(t, node, comparedTrace, "SELECT 1 FROM trips WHERE user_id > "+laterRider, "Storgata 1")
		sendTraceLogs(t, node, payerTrace, "payer_user_id="+laterRider, "Storgata 1")
	})
	m.MentionErasureID = fileErasure(t, node, mentionedRider)
	waitUntilErased(t, node, m.MentionErasureID)
	m.MentionReceipt = getVerifiedReceipt(t, node, m.MentionErasureID, key)
}

// addIngestRules declares a rider service, limits a token, and drops droppedService and one batch of it.
func (m *version4Manifest) addIngestRules(t *testing.T, node *harness.Node) {
	t.Helper()
	_, err := node.Client.DeclareRiderService(t.Context(), "rider-app")
	require.NoError(t, err)
	_, err = node.Client.LimitToken(t.Context(), client.TokenLimitRequest{Name: "valid", RecordsPerSecond: 1000})
	require.NoError(t, err)
	_, err = node.Client.DropService(t.Context(), client.ServiceDropRequest{Name: droppedService})
	require.NoError(t, err)
	attemptCount := 0
	harness.WaitUntil(t, "a batch of the service is dropped", func() error {
		attemptCount++
		batch := newDroppedServiceBatch(t, fmt.Sprint("dropped-", attemptCount))
		if m.DroppedBatch = (fixtureBatch{batch, sendBatch(t, node, batch)}); m.DroppedBatch.Ack.RejectedCount != 1 {
			return fmt.Errorf("response = %+v", m.DroppedBatch.Ack)
		}
		return nil
	})
}

// newDroppedServiceBatch returns one log record of droppedService.
func newDroppedServiceBatch(t *testing.T, ingestID string) client.Batch {
	t.Helper()
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", droppedService)
	resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Body().SetStr(ingestID)
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	return client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: encoded}
}

// sendFlushedTraces gives each flushed rider a trace, so that their erasure has enough link tombstones for a link run.
func sendFlushedTraces(t *testing.T, node *harness.Node) {
	t.Helper()
	for index, rider := range listRiders("flushed", flushedRiderCount) {
		sendTraceLogs(t, node, getFlushedTrace(index), "user.id="+rider)
	}
}
