package test

import (
	"context"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

// A log replica that lags at the upgrade builds link rows that no other copy has, so discovery may never read them.
func TestErasureAfterAnUpgradeSettlesLinkRowsThatDiscoveryHasNotRead(t *testing.T) {
	t.Parallel()
	directory, _ := extractUpgradeArchive(t, "testdata/missed_spellings.tar.gz")
	entry := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory}).Nodes[0]
	waitForBackfill(t, entry)
	erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return entry.Client.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "77001234"}}, IdempotencyKey: "unread"})
	})
	waitUntilErased(t, entry, erasure.ID)
	if head := harness.Retry(t, entry.Client.GetCluster).ErasureSequence; head <= erasure.Sequence {
		t.Errorf("the ledger ends at sequence %d, expected a link entry for all traces after the erasure %d", head, erasure.Sequence)
	}
}
