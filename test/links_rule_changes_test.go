package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestRecordsBeforeARuleChangeLinkAndShareTheirTraces(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{"segments": "regroup_interval: 0s\n", "shards": "regroup_interval: 200ms\nregroup_delay: 0s\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testRecordsBeforeARuleChange(t, harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n" + config}).Nodes[0], name == "shards")
		})
	}
}

func testRecordsBeforeARuleChange(t *testing.T, entry *harness.Node, isRegrouped bool) {
	const alias = laterAlias
	listJobBodies := func(otherRiderCount int, bodies ...string) []string {
		for index := range otherRiderCount {
			bodies = append(bodies, fmt.Sprintf("%s=other-%d", alias, index))
		}
		return append(bodies, "summary")
	}
	retried := map[string][]string{"retry-of-12": listJobBodies(11, alias+"=r-1"), "retry-of-9": listJobBodies(8, alias+"=r-1")}
	retried["retry-of-erased"] = listJobBodies(7, alias+"=r-1 "+alias+"=r-3")
	for trace, bodies := range retried {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	for trace, bodies := range map[string][]string{
		"erased-before": listJobBodies(0, alias+"=r-1"), "erased-after": listJobBodies(0, alias+"=r-2"),
		"job-of-8": listJobBodies(7, alias+"=r-2"), "job-of-9": listJobBodies(8, alias+"=r-2"),
		"late-eighth": listJobBodies(7), "late-ninth": listJobBodies(8), "later-rider": listJobBodies(9),
	} {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	if sendTraceLogs(t, entry, "unrelated", "summary"); isRegrouped {
		regroupRecords(t, entry)
	}
	fileErasure(t, entry, "r-3")
	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	addLaterAlias(t, entry)
	expectTraceLogCounts(t, entry, map[string]int{"erased-before": 0, "retry-of-12": 12, "retry-of-9": 9, "retry-of-erased": 8})

	for trace, bodies := range retried {
		sendTraceLogs(t, entry, trace, bodies...)
	}
	sendTraceLogs(t, entry, "late-eighth", "user.id=r-1")
	sendTraceLogs(t, entry, "late-ninth", "user.id=r-1")
	if sendTraceLogs(t, entry, "later-rider", "user.id=r-2", "second summary"); isRegrouped {
		regroupRecords(t, entry)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, "r-2"))
	expectTraceLogCounts(t, entry, map[string]int{
		"retry-of-12": 12, "retry-of-9": 9, "retry-of-erased": 8, "erased-after": 0,
		"job-of-8": 7, "job-of-9": 9, "late-eighth": 7, "late-ninth": 9, "later-rider": 11, "unrelated": 1,
	})
}

const laterAlias = "passenger.number"

func addLaterAlias(t *testing.T, entry *harness.Node) {
	t.Helper()
	harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.id", Aliases: []string{laterAlias}}}})
	})
	waitForBackfill(t, entry)
}

// sendAliasedJob sends otherBodies, a summary, and a record for each of riderCount riders under laterAlias. It returns those riders.
func sendAliasedJob(t *testing.T, entry *harness.Node, trace string, riderCount int, otherBodies ...string) (riders []client.Subject) {
	t.Helper()
	for index := range riderCount {
		riders = append(riders, client.Subject{Key: "user.id", Value: fmt.Sprint(trace, "-", index)})
		otherBodies = append(otherBodies, laterAlias+"="+riders[index].Value)
	}
	sendTraceLogs(t, entry, trace, append(otherBodies, "summary")...)
	return riders
}

// eraseTogether files one erasure of riders, and waits for its completion.
func eraseTogether(t *testing.T, entry *harness.Node, riders ...client.Subject) {
	t.Helper()
	waitUntilErased(t, entry, harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return entry.Client.FileErasure(ctx, client.ErasureRequest{Subjects: riders, IdempotencyKey: "erase-" + riders[0].Value})
	}).ID)
}

func expectTraceLogCounts(t *testing.T, entry *harness.Node, expectedCounts map[string]int) {
	t.Helper()
	for trace, expectedCount := range expectedCounts {
		if count := countRecords(t, entry, client.SignalLogs, "label", trace); count != expectedCount {
			t.Errorf("trace %q has %d records, expected %d", trace, count, expectedCount)
		}
	}
}

func TestJobBeforeARuleChangeStaysSharedWhileItsRidersAreErased(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{"segments": "regroup_interval: 0s\n", "shards": "regroup_interval: 200ms\nregroup_delay: 0s\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n" + config}).Nodes[0]
			earlier, together, successive := sendAliasedJob(t, entry, "earlier", 10), sendAliasedJob(t, entry, "together", 10), sendAliasedJob(t, entry, "successive", 10)
			unshared := sendAliasedJob(t, entry, "unshared", 8)
			if name == "shards" {
				regroupRecords(t, entry)
			}
			eraseTogether(t, entry, earlier[:5]...)
			addLaterAlias(t, entry)
			eraseTogether(t, entry, append(together[:5], unshared[:5]...)...)
			for _, rider := range successive[:3] {
				eraseTogether(t, entry, rider)
			}
			expectTraceLogCounts(t, entry, map[string]int{"earlier": 6, "together": 6, "successive": 8, "unshared": 3})
		})
	}
}

// The archive has the traces "job", of the riders r-0 to r-11, and "own", of r-8, each with a summary. r-0 to r-7 are erased.
func TestUpgradeKeepsAJobWhoseRidersTheFirstReleaseHasErased(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	extractArchive(t, "testdata/unlinked_job.tar.gz", directory)
	entry := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory}).Nodes[0]
	waitForBackfill(t, entry)
	// These records have no time, which precedes the upgrade.
	sendTraceLogs(t, entry, "pooled", "user.id=r-8", "user.id=r-9", "summary")
	waitUntilErased(t, entry, fileErasure(t, entry, "r-8"))
	expectTraceLogCounts(t, entry, map[string]int{"job": 4, "own": 0, "pooled": 1})
}

func TestReceiptListsTheDownloadOfARoundWithoutOwners(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	sendTraceLogs(t, entry, "trip", "user.id=r-1", "session.id=s-1")
	addLaterAlias(t, entry)
	regroupRecords(t, entry)
	selection := client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "session.id", Op: "eq", Value: "s-1"}}}
	exportID := downloadAndDeleteExport(t, entry, client.ExportRequest{Selection: selection})
	erasureID := fileErasure(t, entry, "r-1")
	waitUntilErased(t, entry, erasureID)
	receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey))
	if len(receipt.DownloadedExports) != 1 || receipt.DownloadedExports[0].ExportID != exportID {
		t.Errorf("the receipt has the downloads %v and the unchecked %v, expected the download of %s", receipt.DownloadedExports, receipt.UncheckedExports, exportID)
	}
}

func TestOwnerOfARoundBeforeARuleChangeKeepsItsSharedTrace(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{"segments": "regroup_interval: 0s\n", "shards": "regroup_interval: 200ms\nregroup_delay: 0s\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n" + config}).Nodes[0]
			sendAliasedJob(t, entry, "job", 9, "user.id=r-1")
			sendAliasedJob(t, entry, "session", 9, "session.id=s-1")
			sendAliasedJob(t, entry, "unshared", 7, "user.id=r-1")
			together := sendAliasedJob(t, entry, "together", 8, "user.id=r-1")
			if sendAliasedJob(t, entry, "own", 0, "user.id=r-1"); name == "shards" {
				regroupRecords(t, entry)
			}
			exportID := createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
			waitUntilExportIsReady(t, entry, exportID)
			addLaterAlias(t, entry)
			eraseTogether(t, entry, client.Subject{Key: "user.id", Value: "r-1"}, client.Subject{Key: "session.id", Value: "s-1"}, together[0])
			expectTraceLogCounts(t, entry, map[string]int{"job": 10, "session": 10, "unshared": 7, "together": 8, "own": 0})
			if export := waitUntilExportIsReady(t, entry, exportID); export.RowCount != 35 {
				t.Errorf("the export has %d rows, expected 35", export.RowCount)
			}
		})
	}
}

func TestOwnerBeforeAnAliasOfAddressesKeepsTheRecipients(t *testing.T) {
	t.Parallel()
	const recipientCount = 12
	runInSegmentsAndShards(t, func(t *testing.T, entry *harness.Node, settle func()) {
		bodies := []string{"user.id=r-1", "summary"}
		for index := range recipientCount {
			bodies = append(bodies, fmt.Sprintf("recipient_ref=rider%d@example.com", index))
		}
		sendTraceLogs(t, entry, "job", bodies...)
		settle()
		exportID := createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
		waitUntilExportIsReady(t, entry, exportID)
		harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
			return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.email", Aliases: []string{"recipient_ref"}}}})
		})
		waitForBackfill(t, entry)
		waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
		expectTraceLogCounts(t, entry, map[string]int{"job": recipientCount})
		if export := waitUntilExportIsReady(t, entry, exportID); export.RowCount != recipientCount {
			t.Errorf("the export has %d rows, expected %d", export.RowCount, recipientCount)
		}
	})
}

// The trace "job" of the archive still names r-8 to r-11. One request makes those the IDs of one person.
func TestRequestWithAllIDsErasesATraceOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	extractArchive(t, "testdata/unlinked_job.tar.gz", directory)
	entry := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory}).Nodes[0]
	waitForBackfill(t, entry)
	selection := client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "label", Op: "eq", Value: "job"}, {Key: "body", Op: "eq", Value: "summary"}}}
	exportID := downloadAndDeleteExport(t, entry, client.ExportRequest{Selection: selection})
	var subjects []client.Subject
	for _, value := range []string{"r-8", "r-9", "r-10", "r-11"} {
		subjects = append(subjects, client.Subject{Key: "user.id", Value: value})
	}
	if count := countRecords(t, entry, client.SignalLogs, "body", "summary"); count != 2 {
		t.Fatalf("the archive has %d summaries, expected 2", count)
	}
	erasureID := fileSubjects(t, entry, subjects...)
	waitUntilErased(t, entry, erasureID)
	expectTraceLogCounts(t, entry, map[string]int{"job": 0})
	receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey))
	if len(receipt.DownloadedExports) != 1 {
		t.Errorf("the receipt has the downloads %v and the unchecked %v, expected the download of %s", receipt.DownloadedExports, receipt.UncheckedExports, exportID)
	}
}
