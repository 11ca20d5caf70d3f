package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

// inviter is a distinctive value, so it matches without a key and then links nothing.
const inviter = "3f2b8c1e-7a44-4d09-9b5e-0c6d21f8a7b3"

// runInSegmentsAndShards calls test with and without rounds. settle brings the records so far to their final stage.
func runInSegmentsAndShards(t *testing.T, test func(t *testing.T, entry *harness.Node, settle func())) {
	for name, interval := range map[string]string{"segments": "0s", "shards": "200ms"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_delay: 0s\nregroup_interval: " + interval}).Nodes[0]
			test(t, entry, func() {
				if name == "shards" {
					regroupRecords(t, entry)
				}
			})
		})
	}
}

func formatInvitation(rider string) string {
	return laterAlias + "=" + rider + ", voucher from " + inviter
}

func TestErasedRecordKeepsTheLinksOfItsRidersUnderALaterAlias(t *testing.T) {
	t.Parallel()
	runInSegmentsAndShards(t, func(t *testing.T, entry *harness.Node, settle func()) {
		for _, rider := range []string{"later-1", "concurrent-1", "kept-1"} {
			sendTraceLogs(t, entry, rider, formatInvitation(rider), "address")
		}
		sendTraceLogs(t, entry, "sessions", laterAlias+"=later-1 session.id=s-1", "session.id=s-2", "address")
		sendAliasedJob(t, entry, "job", 8, formatInvitation("later-1"))
		otherJobRiders := sendAliasedJob(t, entry, "other-job", 8, formatInvitation("kept-1"))
		settle()
		addLaterAlias(t, entry)
		fileSubjects(t, entry, client.Subject{Key: "user.id", Value: inviter}, client.Subject{Key: "session.id", Value: "s-1"})
		waitUntilErased(t, entry, fileErasure(t, entry, "concurrent-1"))
		expectTraceLogCounts(t, entry, map[string]int{"later-1": 1, "concurrent-1": 0, "kept-1": 1, "sessions": 1, "job": 9, "other-job": 9})
		eraseTogether(t, entry, client.Subject{Key: "user.id", Value: "later-1"}, otherJobRiders[0])
		expectTraceLogCounts(t, entry, map[string]int{"later-1": 0, "kept-1": 1, "sessions": 0, "job": 9, "other-job": 8})
	})
}

func requestTraceExport(trace string) client.ExportRequest {
	return client.ExportRequest{Selection: client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "label", Op: "eq", Value: trace}}}}
}

func TestReceiptListsDownloadsThatALaterAliasLinks(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nlink_horizon: 10s\n"}).Nodes[0]
	sendTraceLogs(t, entry, "trip", formatInvitation("r-1"), "address")
	sendTraceLogs(t, entry, "unrelated", laterAlias+"=r-2", "address")
	regroupRecords(t, entry)
	earlierID := createExport(t, entry, requestTraceExport("trip"))
	addLaterAlias(t, entry)
	waitUntilErased(t, entry, fileErasure(t, entry, inviter))
	downloadExport(t, entry, earlierID, t.TempDir(), nil)
	harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return entry.Client.DeleteExport(ctx, earlierID) })
	laterID, unrelatedID := downloadAndDeleteExport(t, entry, requestTraceExport("trip")), downloadAndDeleteExport(t, entry, requestTraceExport("unrelated"))
	time.Sleep(32 * time.Second) // The final lookup is due 10 s after the horizon, and the leader checks every 5 s.

	erasureID := fileErasure(t, entry, "r-1")
	waitUntilErased(t, entry, erasureID)
	receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey))
	hasExport := func(downloads []client.DownloadedExport, id string) bool {
		return slices.ContainsFunc(downloads, func(download client.DownloadedExport) bool { return download.ExportID == id })
	}
	if all := slices.Concat(receipt.DownloadedExports, receipt.UncheckedExports); !hasExport(receipt.DownloadedExports, laterID) || !hasExport(all, earlierID) || hasExport(all, unrelatedID) {
		t.Errorf("the receipt has the downloads %v and the unchecked %v, expected the download %s, %s in either, and not %s",
			receipt.DownloadedExports, receipt.UncheckedExports, laterID, earlierID, unrelatedID)
	}
}

const shortRetentionConfig = "cut_interval: 100ms\nretention: 60s\n"

// waitForLogExpiry waits until retention has removed the files of the log records with label.
func waitForLogExpiry(t *testing.T, entry *harness.Node, label string, sentAt time.Time, remainingCount int) {
	t.Helper()
	time.Sleep(time.Until(sentAt.Add(time.Minute)))
	harness.WaitUntil(t, "the records have expired", func() error {
		if count := countRecords(t, entry, client.SignalLogs, "label", label); count != remainingCount {
			return fmt.Errorf("%d records have the label %q, expected %d", count, label, remainingCount)
		}
		return nil
	})
	time.Sleep(10 * time.Second) // The holders delete the files.
}

func TestExportLosesRowsThatALaterAliasLinksAfterTheirExpiry(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry, sentAt := harness.StartCluster(t, harness.Options{Config: shortRetentionConfig}).Nodes[0], time.Now()
	sendTraceLogs(t, entry, "trip", laterAlias+"=r-1", "address")
	sendTraceLogs(t, entry, "with-owner", laterAlias+"=r-1", "session.id=s-1", "address")
	jobRiders := sendAliasedJob(t, entry, "job", 8, laterAlias+"=r-1")
	regroupRecords(t, entry)
	request := client.ExportRequest{Selection: client.Selection{Signal: "logs"}}
	earlierID := downloadExport(t, entry, createExport(t, entry, request), t.TempDir(), nil).ID
	addLaterAlias(t, entry)
	laterID := downloadExport(t, entry, createExport(t, entry, request), t.TempDir(), nil).ID
	waitForLogExpiry(t, entry, "trip", sentAt, 0)

	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	if rowCount := downloadExport(t, entry, laterID, t.TempDir(), nil).RowCount; int(rowCount) != len(jobRiders)+1 {
		t.Errorf("the export after the alias has %d rows, expected the %d other riders of the job and its summary", rowCount, len(jobRiders))
	}
	if earlier := harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return entry.Client.GetExport(ctx, earlierID) }); earlier.State != client.ExportFailed {
		t.Errorf("the export before the alias is %s with %d rows, expected %s", earlier.State, earlier.RowCount, client.ExportFailed)
	}
}

func TestExpiredRecordKeepsItsLinkUnderALaterAlias(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry, sentAt := harness.StartCluster(t, harness.Options{Config: shortRetentionConfig}).Nodes[0], time.Now()
	sendTraceLogs(t, entry, "trip", laterAlias+"=r-1")
	regroupRecords(t, entry)
	addLaterAlias(t, entry)
	time.Sleep(time.Until(sentAt.Add(50 * time.Second)))
	sendTraceLogs(t, entry, "trip", "address")
	regroupRecords(t, entry)
	waitForLogExpiry(t, entry, "trip", sentAt, 1)
	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	expectTraceLogCounts(t, entry, map[string]int{"trip": 0})
}

func TestRecordRemovedBeforeItsAliasLinksNothingAndTheDryRunListsItsKey(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	sendTraceLogs(t, entry, "trip", laterAlias+"="+inviter, "address")
	jobRiders := sendAliasedJob(t, entry, "job", 8, laterAlias+"="+inviter)
	waitForCount(t, entry, client.SignalLogs, "label", "trip", 2)
	sendLabelledTrace(t, entry, "attribute", laterAlias, inviter, "")
	waitForCount(t, entry, client.SignalTraces, laterAlias, inviter, 1)
	if keys := runDryRun(t, entry, inviter).UndeclaredKeys; !slices.Equal(keys, []string{laterAlias}) {
		t.Errorf("undeclared_keys = %q, expected %s", keys, laterAlias)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, inviter))
	addLaterAlias(t, entry)
	erasureID := fileSubjects(t, entry, jobRiders[0])
	waitUntilErased(t, entry, erasureID)
	// The removed records were the link of the trip and the ninth value of the job.
	expectTraceLogCounts(t, entry, map[string]int{"trip": 1, "job": len(jobRiders) - 1})
	if receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey)); !receipt.LinkedSince.After(receipt.CompletedAt) {
		t.Errorf("linked_since = %v, expected a time after the completion at %v", receipt.LinkedSince, receipt.CompletedAt)
	}
}

func TestNewAliasLinksEarlierNamingRecords(t *testing.T) {
	t.Parallel()
	const alias, rider = "passenger.number", "r-1"
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\n"}).Nodes[0]
	addAlias := func(name string) {
		rules := harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
			return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.id", Aliases: []string{name}}}})
		})
		harness.WaitUntil(t, "the backfill is done", func() error {
			if current := harness.Retry(t, entry.Client.GetRules); current.BackfilledVersion < rules.Version {
				return fmt.Errorf("backfilled_version = %d, expected %d", current.BackfilledVersion, rules.Version)
			}
			return nil
		})
	}
	eraseRider := func(value string) (linkedSince time.Time) {
		erasureID := fileErasure(t, entry, value)
		waitUntilErased(t, entry, erasureID)
		return *getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey)).LinkedSince
	}
	addAlias("traveller.number")
	if linkedSince := eraseRider("r-2"); linkedSince.After(time.Now()) {
		t.Errorf("linked_since = %v after a rule change of an empty cluster, expected a time in the past", linkedSince)
	}

	// The label of the root is the ID of its trace and, under the alias, of its rider.
	sendLabelledTrace(t, entry, "root", alias, rider, "")
	waitForCount(t, entry, client.SignalTraces, alias, rider, 1)
	addAlias(alias)
	sendLabelledTrace(t, entry, "child", "trip.label", rider, "")
	waitForCount(t, entry, client.SignalTraces, "trip.label", rider, 1)
	eraseRider(rider)
	if count := countRecords(t, entry, client.SignalTraces, "trip.label", rider); count != 0 {
		t.Errorf("%d spans of the trace remain, expected 0", count)
	}
}
