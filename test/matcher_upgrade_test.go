package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// docs/format/README.md describes the archive. Its records have the attribute person=erased or person=kept.
func TestUpgradeErasesWhatTheFirstMatcherMissed(t *testing.T) {
	t.Parallel()
	const erasedCount, keptCount = 10, 11
	directory := t.TempDir()
	extractArchive(t, "testdata/missed_spellings.tar.gz", directory)
	var manifest struct {
		Request            json.RawMessage
		Subjects           []client.Subject
		ErasureID, Receipt string
	}
	encoded, err := os.ReadFile(filepath.Join(directory, fixtureManifestName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	for _, erased := range manifest.Subjects {
		if report, exitCode := runCommand(t, "inspect", "--data-dir", directory, "--subject", erased.Key+"="+erased.Value); exitCode != 1 {
			t.Fatalf("the archive holds no missed record of %v: %s", erased, report)
		}
	}

	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory})
	entry := cluster.Nodes[0]
	for _, lookup := range []struct {
		key, value    string
		expectedCount int
	}{{"person", "erased", 0}, {"person", "kept", keptCount}, {"user.id", "48213008", 6}, {"device.id", "7c9e6679-7425-40de-944b-e07fc1f90ae8", 2}} {
		if count := countRecords(t, entry, "logs", lookup.key, lookup.value); count != lookup.expectedCount {
			t.Errorf("%d records have %s=%s, expected %d", count, lookup.key, lookup.value, lookup.expectedCount)
		}
	}
	harness.WaitUntil(t, "the backfill is done", func() error {
		rules, err := entry.Client.GetRules(t.Context())
		if err == nil && rules.BackfilledVersion < rules.Version {
			err = fmt.Errorf("backfilled_version = %d, expected %d", rules.BackfilledVersion, rules.Version)
		}
		return err
	})
	var replay struct {
		PartialSuccess struct {
			RejectedLogRecords int `json:",string"`
		}
	}
	harness.Retry(t, func(ctx context.Context) (any, error) {
		return nil, entry.Client.DoJSON(ctx, http.MethodPost, "/v1/logs", manifest.Request, &replay, client.WithIdempotencyKey("replay"))
	})
	if rejectedCount := replay.PartialSuccess.RejectedLogRecords; rejectedCount != erasedCount {
		t.Errorf("%d late records were rejected, expected %d", rejectedCount, erasedCount)
	}
	for _, node := range cluster.Nodes {
		if matchCount, report := node.InspectSubjects(manifest.Subjects); matchCount > 0 {
			t.Errorf("%s still holds the erased person: %s", node.Name, report)
		}
	}
	receipt := harness.Retry(t, func(ctx context.Context) (receipt json.RawMessage, err error) {
		err = entry.Client.DoJSON(ctx, http.MethodGet, "/api/v1/erasures/"+manifest.ErasureID+"/receipt", nil, &receipt)
		return receipt, err
	})
	if string(receipt) != strings.TrimSpace(manifest.Receipt) {
		t.Errorf("receipt = %s, expected %s", receipt, manifest.Receipt)
	}
}
