package test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const (
	// An added backup has erased forkedRider, after the exemption of forkExemptKey that its history lacks.
	forkedRider   = "r-7100200"
	forkExemptKey = "order.id"
	// The link tombstone of jobTrace is shared under user.email. An uncertain value owns the records of uncertainTrace.
	// A read barrier, or in later fixtures a provisional entry, stands for the link tombstone of barrierTrace. Retention has removed expiredTrace.
	jobTrace       = "job-trace"
	uncertainTrace = "uncertain-trace"
	barrierTrace   = "barrier-trace"
	expiredTrace   = "expired-trace"
	uncertainRider = "ada"
)

var erasedPair = [2]client.Subject{{Key: "user.id", Value: "paired-rider"}, {Key: "device.id", Value: "paired-device"}}

// version3Manifest is the part of a fixtureManifest that version2Fixture lacks.
type version3Manifest struct {
	ForkedErasureID string
	ForkedReceipt   *client.Receipt
	// PairErasureID is the erasure of erasedPair.
	PairErasureID string
}

func TestVersion3FixtureOpensWithItsData(t *testing.T) {
	t.Parallel()
	directory, manifest := version3Fixture.extractFiles(t)
	expectVersion3Files(t, directory, `"matcher_version":3`, "erasure.append_barrier")
	// An older matcher has read the rows of both exports, and found the rider only in the late one.
	opened := openVersion2Data(t, directory, manifest, manifest.Export.ID)
	entry := opened.Nodes[0]
	rulesVersion := harness.Retry(t, entry.Client.GetRules).Version
	manifest.Rules = manifest.Rules.ApplyUpgrade(subject.Upgrade{Version: logpos.Sequence(rulesVersion), MatcherVersion: subject.MatcherVersion, ErasedKeys: []string{}, LegacyEnd: new(logpos.Sequence)})
	expectRemainingVersion3Data(t, opened, manifest)
}

// expectRemainingVersion3Data is expectRemainingVersion2Data for version3Fixture and later ones.
func expectRemainingVersion3Data(t *testing.T, opened *harness.Cluster, manifest *fixtureManifest) {
	entry, directory := opened.Nodes[0], opened.Directory
	actual := version3Manifest{ForkedErasureID: fileErasure(t, entry, forkedRider), PairErasureID: fileSubjects(t, entry, erasedPair[1], erasedPair[0])}
	actual.ForkedReceipt = getVerifiedReceipt(t, entry, manifest.Version3.ForkedErasureID, manifest.ReceiptKey)
	expectEqualJSON(t, actual, manifest.Version3)
	if ack := sendLabelledTrace(t, entry, "exempt", forkExemptKey, forkedRider, ""); ack.RejectedCount != 1 {
		t.Errorf("%d spans with %s=%s were rejected, expected 1", ack.RejectedCount, forkExemptKey, forkedRider)
	}
	if rejectedCount := sendTraceLogs(t, entry, jobTrace, "email=later@example.com", "Storgata 1"); rejectedCount != 1 {
		t.Errorf("%d later records of the job were rejected, expected 1", rejectedCount)
	}
	for trace, expectedCount := range map[string]int{jobTrace: link.MaxValueCount + 2, uncertainTrace: 2, barrierTrace: 0, expiredTrace: 0} {
		waitForCount(t, entry, client.SignalLogs, "label", trace, expectedCount)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, uncertainRider))
	waitForCount(t, entry, client.SignalLogs, "label", uncertainTrace, 0)
	// The command replaces only a backup whose head_digest is of this history.
	replacedPath := filepath.Join(t.TempDir(), fixtureBackupName)
	require.NoError(t, os.WriteFile(replacedPath, readFiles(t, directory, fixtureBackupName)[0], 0o600))
	exportLedger(t, entry, replacedPath)

	expectRemainingVersion2Data(t, opened, manifest)
}

// fileSubjects files one erasure of subjects, always with the same idempotency key.
func fileSubjects(t *testing.T, node *harness.Node, subjects ...client.Subject) (erasureID string) {
	t.Helper()
	return harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return node.Client.FileErasure(ctx, client.ErasureRequest{Subjects: subjects, IdempotencyKey: "erase-subjects"})
	}).ID
}

// expectVersion3Files fails unless directory has each file, key and field that version2Fixture lacks.
// lateLinkCommand is the control command that has recorded the late link of barrierTrace.
func expectVersion3Files(t *testing.T, directory, matcherField, lateLinkCommand string) {
	t.Helper()
	for pattern, texts := range map[string][]string{
		"n*/identity.generation": {"TLGEN\x00\x00\x03"}, "n*/downloads/*": {"TXD1"}, fixtureBackupName: {`"head_digest":"h-`},
		"n*/exports/*/manifest*": {matcherField, `"read_sequence"`}, "n*/tombstones/journal": {`"rematch_version"`},
		"n*/control/wal/*": {lateLinkCommand}, "n*/storage/*/outcomes-*": {"TOUT"},
	} {
		expectTexts(t, pattern, bytes.Join(readFiles(t, directory, pattern), nil), texts...)
	}
	expectTexts(t, "the control database", readControlDatabase(t, filepath.Join(directory, "n1")),
		"xn/", "e/merged/", "e/renumbered/", matcherField, `"rows_expired_through"`, `"withdrawn_revision_count"`, `"oldest_link_arrival"`,
		`"relocated"`, `"lists_later_downloads"`, `"key_uptimes"`, `"is_unconfirmed"`, `"counts_overlap_through"`)
}

func expectTexts(t *testing.T, name string, content []byte, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !bytes.Contains(content, []byte(text)) {
			t.Errorf("%s lacks %q", name, text)
		}
	}
}

// readControlDatabase returns the keys and values of the control database in dataDirectory, concatenated.
func readControlDatabase(t *testing.T, dataDirectory string) (content []byte) {
	t.Helper()
	database, err := pebble.Open(filepath.Join(dataDirectory, "control", "state"), &pebble.Options{ReadOnly: true})
	require.NoError(t, err)
	defer database.Close()
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		content = append(append(content, iterator.Key()...), iterator.Value()...)
	}
	require.NoError(t, iterator.Close())
	return content
}

// Only a recovery from lost disks writes these fields, so no archive has them.
func TestVersion3FixtureOfLossesDecodes(t *testing.T) {
	var header layout.Layout
	require.NoError(t, json.Unmarshal([]byte(`{"damaged_link_windows":[7],"salvages":[{"window":1,"after":2,"round":3,"lost":{"1":{"gap_after":4,"gap_through":5,"tail_after":6}}}]}`), &header))
	expectEqualJSON(t, header, layout.Layout{DamagedLinkWindows: []layout.WindowID{7}, Salvages: []layout.Salvage{
		{Window: 1, After: 2, Round: 3, Lost: map[cluster.PartitionID]layout.LostOffsets{1: {GapAfter: 4, GapThrough: 5, TailAfter: 6}}},
	}})
	var partition cluster.Partition
	require.NoError(t, json.Unmarshal([]byte(`{"gap_after":4,"gap_through":5}`), &partition))
	expectEqualJSON(t, partition, cluster.Partition{GapAfter: 4, GapThrough: 5})
}
