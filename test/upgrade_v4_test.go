package test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/test/harness"
)

const (
	// mentionedRider is erased. It was an identity in sharedTrace and mentionJobTrace, and a mention in vetoedTrace.
	mentionedRider  = "48213007"
	sharedTrace     = "shared-trace"
	mentionJobTrace = "mention-job"
	vetoedTrace     = "vetoed-trace"
	// laterRider is not erased. It is a mention in vetoedTrace, a bound in comparedTrace and an identity in longerKeyTrace.
	laterRider     = "48213999"
	comparedTrace  = "compared-trace"
	longerKeyTrace = "longer-key-trace"

	// filteredBody is that of one regrouped record, whose page has a filter of its digits.
	filteredBody       = "order 20270110553 is paid"
	droppedService     = "noisy-service"
	patternKey         = "loyalty.number"
	fixtureLinkHorizon = "13h"
)

// version4Manifest is the part of a fixtureManifest that version3Fixture lacks.
type version4Manifest struct {
	MentionErasureID string
	MentionReceipt   *client.Receipt
	// DroppedBatch has one record of droppedService.
	DroppedBatch fixtureBatch
	Cluster      clusterSummary
}

// clusterSummary is the committed state that no configuration file changes.
type clusterSummary struct {
	Retention, LinkHorizon string
	RiderServices          *client.RiderServiceList
	IngestRules            *client.IngestRules
}

func readClusterSummary(t *testing.T, node *harness.Node) clusterSummary {
	t.Helper()
	settings, rules := harness.Retry(t, node.Client.GetCluster).Settings, harness.Retry(t, node.Client.GetIngestRules)
	for index := range rules.ServiceDrops {
		rules.ServiceDrops[index].Name = "" // It is never stored.
	}
	return clusterSummary{settings.Retention, settings.LinkHorizon, harness.Retry(t, node.Client.ListRiderServices), rules}
}

func getFlushedTrace(index int) string { return fmt.Sprint("flushed-", index) }

func TestVersion4FixtureOpensWithItsData(t *testing.T) {
	t.Parallel()
	directory, manifest := version4Fixture.extractFiles(t)
	expectVersion3Files(t, directory, `"matcher_version":4`, "erasure.add_provisional")
	expectVersion4Files(t, directory, `"cluster_version":2`)
	expectRemainingVersion3Data(t, openVersion4Data(t, directory, manifest, longerKeyTrace), manifest)
}

// openVersion4Data is openVersion2Data for version4Fixture and later ones. laterRider is an identity in linkedTrace.
func openVersion4Data(t *testing.T, directory string, manifest *fixtureManifest, linkedTrace string) *harness.Cluster {
	linkRuns := readFiles(t, directory, "n*/tombstones/*.traces")
	opened := openVersion2Data(t, directory, manifest)
	entry, expected := opened.Nodes[0], manifest.Version4
	if !slices.EqualFunc(readFiles(t, directory, "n*/tombstones/*.traces"), linkRuns, bytes.Equal) {
		t.Error("a node has discarded a link run")
	}

	expectEqualJSON(t, readClusterSummary(t, entry), expected.Cluster)
	expectEqualJSON(t, getVerifiedReceipt(t, entry, expected.MentionErasureID, manifest.ReceiptKey), expected.MentionReceipt)
	if expected.MentionReceipt.KeptSharedTraceCount == 0 {
		t.Error("the receipt counts no kept trace")
	}
	expectFirstAnswer(t, entry, expected.DroppedBatch.Batch, expected.DroppedBatch.Ack)
	if ack := sendBatch(t, entry, newDroppedServiceBatch(t, "later")); ack.RejectedCount != 1 {
		t.Errorf("%d records of the dropped service were rejected, expected 1", ack.RejectedCount)
	}
	for _, filter := range []client.Filter{{Key: "body", Op: "contains", Value: "20270110553"}, {Key: "body", Op: "eq", Value: filteredBody}} {
		if count := countSelection(t, entry, client.Selection{Signal: "logs", Filters: []client.Filter{filter}}); count != 1 {
			t.Errorf("%d records match %+v, expected 1", count, filter)
		}
	}

	// Each stored link tombstone decides for later records as it did for the earlier ones.
	for trace, expectedCount := range map[string]int{getFlushedTrace(0): 2, getFlushedTrace(flushedRiderCount - 1): 2, mentionJobTrace: 1, sharedTrace: 0, vetoedTrace: 0} {
		if count := sendTraceLogs(t, entry, trace, "user_55509999", "Storgata 22"); count != expectedCount {
			t.Errorf("%d later records of %s were rejected, expected %d", count, trace, expectedCount)
		}
	}
	waitUntilErased(t, entry, fileErasure(t, entry, laterRider))
	for trace, expectedCount := range map[string]int{
		mentionJobTrace: link.MaxValueCount + 2, sharedTrace: link.MaxValueCount + 3, vetoedTrace: 4, comparedTrace: 1, linkedTrace: 0,
	} {
		waitForCount(t, entry, client.SignalLogs, "label", trace, expectedCount)
	}
	return opened
}

// expectVersion4Files fails unless directory has each file, frame, key and field that version3Fixture lacks.
func expectVersion4Files(t *testing.T, directory, clusterVersionField string) {
	t.Helper()
	const frameVersionOffset = 12 - len("TLSG")
	segments := bytes.Join(readFiles(t, directory, "n4/shards/*.rows.*.seg"), nil)
	if !slices.ContainsFunc(bytes.Split(segments, []byte("TLSG"))[1:], func(frame []byte) bool { return bytes.HasPrefix(frame[frameVersionOffset:], []byte{3, 10}) }) {
		t.Error("no shard has a frame of version 3 with value filters")
	}
	if count := len(readFiles(t, directory, "n*/tombstones/*.traces")); count < fixtureNodeCount {
		t.Errorf("%d link runs exist, expected one on each node", count)
	}
	expectTexts(t, "the tombstone journal", readFiles(t, directory, "n1/tombstones/journal")[0], `"value_pattern"`)
	expectTexts(t, "the control database", readControlDatabase(t, filepath.Join(directory, "n1")),
		"rs/rider-app", "provisional/state", clusterVersionField, `"settings"`, `"uptime_origin"`, `"release"`, `"token_limits"`, `"service_drops"`,
		`"reserved"`, `"key_horizons"`, `"controllers_recovered_at"`, `"kept_trace_count"`)
}
