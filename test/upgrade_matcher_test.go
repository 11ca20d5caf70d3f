package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// upgradeManifest describes an archive of docs/internals/format/README.md with one completed erasure. Request replays records.
type upgradeManifest struct {
	Request            json.RawMessage
	Subjects           []client.Subject
	ErasureID, Receipt string
}

func extractUpgradeArchive(t *testing.T, path string) (directory string, manifest upgradeManifest) {
	t.Helper()
	directory = t.TempDir()
	extractArchive(t, path, directory)
	encoded, err := os.ReadFile(filepath.Join(directory, fixtureManifestName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	return directory, manifest
}

// The records of the archive have the attribute person=erased or person=kept.
func TestUpgradeErasesWhatTheFirstMatcherMissed(t *testing.T) {
	t.Parallel()
	const erasedCount, keptCount = 10, 11
	directory, manifest := extractUpgradeArchive(t, "testdata/missed_spellings.tar.gz")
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
	waitForBackfill(t, entry)
	expectUpgradedErasure(t, cluster, manifest, erasedCount)
}

// The attribute person is "linked" for the records that the erasure kept in its trace, "named" for those with a
// spelling that it missed, "later" for the trace of another rider, and "kept" for a pooled rider and a service with the UID 1000.
func TestUpgradeErasesWhatTheSecondMatcherKept(t *testing.T) {
	t.Parallel()
	const batchCount, linkedCount, namedCount, keptCount = 3, 3, 4, 2
	directory, manifest := extractUpgradeArchive(t, "testdata/kept_links.tar.gz")
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory})
	entry := cluster.Nodes[0]
	expectCounts := func(key string, expectedCounts map[string]int) {
		t.Helper()
		for value, expectedCount := range expectedCounts {
			if count := countRecords(t, entry, "logs", key, value); count != expectedCount {
				t.Errorf("%d records have %s=%s, expected %d", count, key, value, expectedCount)
			}
		}
	}
	expectCounts("person", map[string]int{"root": 0, "named": 0})
	expectCounts("user.id", map[string]int{"1000": 0})
	waitForBackfill(t, entry)
	expectCounts("person", map[string]int{"root": 0, "named": 0, "linked": 0, "later": 1 + batchCount, "kept": batchCount * keptCount})
	expectUpgradedErasure(t, cluster, manifest, linkedCount+namedCount)

	for _, userID := range []string{"48213008", "1000"} {
		waitUntilErased(t, entry, fileErasure(t, entry, userID))
	}
	expectCounts("person", map[string]int{"root": 0, "named": 0, "linked": 0, "later": 0, "kept": (batchCount + 1) * keptCount})
	versionAfterUpgrade := harness.Retry(t, entry.Client.GetRules).Version
	cluster.KillAll()
	cluster.RestartAll()
	if rules := harness.Retry(t, entry.Client.GetRules); rules.Version != versionAfterUpgrade || len(rules.Upgrade.ErasedKeys) > 0 {
		t.Errorf("rules after a restart = %+v, expected version %d and no erased keys", rules, versionAfterUpgrade)
	}
}

// The attribute person is "missed" for the records in which the erasure missed its rider, and "later" for the same forms of another
// rider and for the trace of a mention. It is "kept" for near misses, of which an erasure of a legacy matcher would remove one.
func TestUpgradeErasesWhatTheThirdMatcherMissed(t *testing.T) {
	t.Parallel()
	const batchCount, missedCount, keptCount = 2, 6, 3
	directory, manifest := extractUpgradeArchive(t, "testdata/missed_mentions.tar.gz")
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory})
	entry := cluster.Nodes[0]
	expectCounts := func(expectedCounts map[string]int) {
		t.Helper()
		for person, expectedCount := range expectedCounts {
			if count := countRecords(t, entry, "logs", "person", person); count != expectedCount {
				t.Errorf("%d records have person=%s, expected %d", count, person, expectedCount)
			}
		}
	}
	expectCounts(map[string]int{"missed": 0, "later": batchCount * (missedCount + 1), "kept": batchCount * keptCount})
	waitForBackfill(t, entry)
	// The replay also has the record that the erasure has removed.
	expectUpgradedErasure(t, cluster, manifest, missedCount+1)
	waitUntilErased(t, entry, fileErasure(t, entry, "48213008"))
	expectCounts(map[string]int{"missed": 0, "later": 0, "kept": (batchCount + 1) * keptCount})
}

func waitForBackfill(t *testing.T, entry *harness.Node) {
	t.Helper()
	harness.WaitUntil(t, "the backfill is done", func() error {
		rules, err := entry.Client.GetRules(t.Context())
		if err == nil && rules.BackfilledVersion < rules.Version {
			err = fmt.Errorf("backfilled_version = %d, expected %d", rules.BackfilledVersion, rules.Version)
		}
		return err
	})
}

// expectUpgradedErasure replays the records of manifest, and checks the disks and the bytes of the receipt.
func expectUpgradedErasure(t *testing.T, cluster *harness.Cluster, manifest upgradeManifest, erasedCount int) {
	t.Helper()
	entry := cluster.Nodes[0]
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

func TestRestoreOfAVersion2BackupUpgradesTheMatcherOnce(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	fixtureDirectory, manifest := version2Fixture.extractFiles(t)
	backupPath := filepath.Join(fixtureDirectory, fixtureBackupName)
	var ruleVersions []uint64
	for _, rider := range listRiders("restored", 2) {
		directory := t.TempDir()
		require.NoError(t, os.Link(filepath.Join(fixtureDirectory, "secret"), filepath.Join(directory, "secret")))
		cluster := harness.StartCluster(t, harness.Options{Directory: directory, LedgerBackupPath: backupPath})
		node := cluster.Nodes[0]
		erasureID := fileErasure(t, node, rider)
		waitUntilErased(t, node, erasureID)
		listed := getVerifiedReceipt(t, node, erasureID, manifest.ReceiptKey).UncheckedExports
		if !slices.ContainsFunc(listed, func(download client.DownloadedExport) bool {
			return download.ExportID == manifest.Version2.LateExportID
		}) {
			t.Errorf("the receipt lists the unchecked downloads %+v, expected that of export %s", listed, manifest.Version2.LateExportID)
		}
		ruleVersions = append(ruleVersions, harness.Retry(t, node.Client.GetRules).Version)
		exportLedger(t, node, backupPath)
		cluster.KillAll()
	}
	if ruleVersions[1] != ruleVersions[0] {
		t.Errorf("the rule versions are %v, expected no change by the restore of a current backup", ruleVersions)
	}
}
