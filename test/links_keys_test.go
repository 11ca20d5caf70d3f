package test

import (
	"context"
	"fmt"
	"slices"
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

func TestErasureKeepsRidersThatAJobNamesOnlyByEmail(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{"segments": "regroup_interval: 0s\n", "shards": "regroup_interval: 200ms\nregroup_delay: 0s\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testJobOfAnotherKey(t, harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n" + config}).Nodes[0], name == "shards")
		})
	}
}

func testJobOfAnotherKey(t *testing.T, entry *harness.Node, isRegrouped bool) {
	const otherRiderCount = 12
	var addresses, names []string
	for index := range otherRiderCount {
		addresses, names = append(addresses, fmt.Sprintf("email=rider%d@example.com", index)), append(names, fmt.Sprintf(`user.name="rider%d"`, index))
	}
	ownRecords := []string{"user.id=r-1", "Storgata 1", "session.id=s-1"}
	job := slices.Concat(addresses, ownRecords, []string{`user.name="ada"`, "from_email=ada@example.com to_email=rider0@example.com"})
	sendTraceLogs(t, entry, "names", slices.Concat(names, ownRecords, []string{"email=ada@example.com"})...)
	sendTraceLogs(t, entry, "invitations", slices.Concat(addresses[:8], ownRecords)...)
	if sendTraceLogs(t, entry, "job", job...); isRegrouped {
		regroupRecords(t, entry)
	}
	exportID := createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
	waitUntilExportIsReady(t, entry, exportID)

	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	if rejectedCount := sendTraceLogs(t, entry, "later-job", job...); rejectedCount != len(job)-otherRiderCount {
		t.Errorf("%d records of a later job are dropped, expected %d", rejectedCount, len(job)-otherRiderCount)
	}
	if rejectedCount := sendTraceLogs(t, entry, "job", "email=later@example.com", "Storgata 1"); rejectedCount != 1 {
		t.Errorf("%d later records of the job are dropped, expected 1", rejectedCount)
	}
	// The completion proves that every copy has applied the link tombstone of the later job.
	waitUntilErased(t, entry, fileErasure(t, entry, "r-2"))
	for trace, expectedCount := range map[string]int{"job": otherRiderCount + 1, "names": otherRiderCount, "later-job": otherRiderCount, "invitations": 0} {
		if count := countRecords(t, entry, client.SignalLogs, "label", trace); count != expectedCount {
			t.Errorf("trace %q has %d records, expected %d", trace, count, expectedCount)
		}
	}
	if export := waitUntilExportIsReady(t, entry, exportID); export.RowCount != 2*otherRiderCount {
		t.Errorf("the export has %d rows, expected %d", export.RowCount, 2*otherRiderCount)
	}
}

func TestOwnAddressInAJobOfAddressesIsReportedAndNeedsItsOwnErasure(t *testing.T) {
	t.Parallel()
	const otherRiderCount = 9
	entry, bodies := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0], []string{"user.id=r-1 user.email=ada@example.com", "user.email=ada@example.com"}
	for index := range otherRiderCount {
		bodies = append(bodies, fmt.Sprintf("user.email=rider%d@example.com", index))
	}
	sendTraceLogs(t, entry, "job", bodies...)
	waitForCount(t, entry, client.SignalLogs, "label", "job", len(bodies))
	keptCount := *runDryRun(t, entry, "r-1").KeptSharedTraceCount
	erasureID := fileErasure(t, entry, "r-1")
	waitUntilErased(t, entry, erasureID)
	ownCount := countRecords(t, entry, client.SignalLogs, "user.email", "ada@example.com")
	if count := countRecords(t, entry, client.SignalLogs, "label", "job") - ownCount; count != otherRiderCount {
		t.Fatalf("%d records of other riders stay, expected %d", count, otherRiderCount)
	}
	if ownCount != 1 || keptCount != 1 {
		t.Errorf("%d records with the address of the erased rider stay in %d kept traces, expected 1 in 1", ownCount, keptCount)
	}
	eraseTogether(t, entry, client.Subject{Key: "user.email", Value: "ada@example.com"})
	expectTraceLogCounts(t, entry, map[string]int{"job": otherRiderCount})
}

func TestKeyMergeRemovesTheOtherDigestOfAnErasedSubject(t *testing.T) {
	t.Parallel()
	const rider = "48213007"
	for _, key := range []string{"user.id", "user.hash"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 30s\n"})
			entry := cluster.Nodes[0]
			addKey := func(rule client.KeyRule) {
				harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
					return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{rule}})
				})
				eraseTogether(t, entry, client.Subject{Key: rule.Key, Value: fmt.Sprint(11110000 + len(rule.Aliases))})
			}
			addKey(client.KeyRule{Key: laterAlias})
			for _, stage := range []string{"regrouped", "cut"} {
				sendTraceLogs(t, entry, stage, laterAlias+"="+rider, "address", laterAlias+"=59990001")
				if sendAliasedJob(t, entry, stage+"-job", 8); stage == "regrouped" {
					sendTraceLogs(t, entry, "regrouped-job", laterAlias+"="+rider)
					regroupRecords(t, entry)
				}
			}
			sendTraceLogs(t, entry, "cut-job", laterAlias+"="+rider)
			eraseTogether(t, entry, client.Subject{Key: key, Value: rider})
			addKey(client.KeyRule{Key: key, Aliases: []string{laterAlias}})
			expectTraceLogCounts(t, entry, map[string]int{"regrouped": 1, "cut": 1, "regrouped-job": 9, "cut-job": 9})
			for _, node := range cluster.Nodes {
				if matchCount, report := node.Inspect(key, rider); matchCount > 0 {
					t.Errorf("inspect finds %d matches: %s", matchCount, report)
				}
			}
		})
	}
}

// journal/bugs/digest-after-a-key-merge.md shows that no node can relate the two digests without the value.
func TestKeyMergeKeepsTheDigestOfARemovedRecordUntilASecondErasure(t *testing.T) {
	t.Parallel()
	const rider, otherRider = "48213007", "59990001"
	cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 200ms\nregroup_delay: 0s\n"})
	entry := cluster.Nodes[0]
	addKey := func(rule client.KeyRule) {
		harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
			return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{rule}})
		})
		eraseTogether(t, entry, client.Subject{Key: "user.id", Value: fmt.Sprint(11110000 + len(rule.Aliases))})
	}
	countMatches := func() (sum int) {
		for _, node := range cluster.Nodes {
			matchCount, _ := node.Inspect("user.id", rider)
			sum += matchCount
		}
		return sum
	}
	addKey(client.KeyRule{Key: laterAlias})
	sendTraceLogs(t, entry, "ride", "user.id="+otherRider+" "+laterAlias+"="+rider, "user.id=59990002")
	eraseTogether(t, entry, client.Subject{Key: "user.id", Value: otherRider}, client.Subject{Key: "user.id", Value: rider})
	addKey(client.KeyRule{Key: "user.id", Aliases: []string{laterAlias}})
	expectTraceLogCounts(t, entry, map[string]int{"ride": 1})
	if countMatches() == 0 {
		t.Error("inspect finds no digest after the merge, expected the limit of docs/guarantees.md")
	}
	eraseTogether(t, entry, client.Subject{Key: "user.id", Value: rider})
	if matchCount := countMatches(); matchCount > 0 {
		t.Errorf("inspect finds %d matches after the second erasure, expected 0", matchCount)
	}
	expectTraceLogCounts(t, entry, map[string]int{"ride": 1})
}

// journal/bugs/own-address-in-a-job.md shows that the address of the previous test cannot be told from that of this one.
func TestErasureOfAnOperatorKeepsTheRiderBesideTheirID(t *testing.T) {
	t.Parallel()
	const riderCount = 10
	entry, bodies := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0], []string{"user.id=op-1 user.email=rider0@example.com"}
	for index := range riderCount {
		bodies = append(bodies, fmt.Sprintf("user.email=rider%d@example.com", index))
	}
	sendTraceLogs(t, entry, "job", bodies...)
	waitUntilErased(t, entry, fileErasure(t, entry, "op-1"))
	expectTraceLogCounts(t, entry, map[string]int{"job": riderCount})
}

func TestErasureKeepsAJobOfProbableRiders(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const otherRiderCount = 9
	entry, job := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 200ms\nregroup_delay: 0s\n"}).Nodes[0], []string{"user.id=r-1"}
	for index := range otherRiderCount {
		job = append(job, fmt.Sprintf(`Sending receipt for user: {"id":%d}`, 4821300+index))
	}
	sendTraceLogs(t, entry, "job", job...)
	sendTraceLogs(t, entry, "trip", job[:2]...)
	sendTraceLogs(t, entry, "next-round", job[1:]...)
	sendTraceLogs(t, entry, "late-link", job[1:]...)
	regroupRecords(t, entry)
	sendTraceLogs(t, entry, "next-round", job[0])
	regroupRecords(t, entry)
	exportID := createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
	waitUntilExportIsReady(t, entry, exportID)

	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	sendTraceLogs(t, entry, "later-job", job...)
	sendTraceLogs(t, entry, "late-link", job[0])
	// The completion proves that every copy has applied the link tombstones of the later batches.
	waitUntilErased(t, entry, fileErasure(t, entry, "r-2"))
	expectTraceLogCounts(t, entry, map[string]int{"job": otherRiderCount, "trip": 0, "next-round": otherRiderCount, "late-link": otherRiderCount, "later-job": otherRiderCount})
	if export := waitUntilExportIsReady(t, entry, exportID); export.RowCount != 3*otherRiderCount {
		t.Errorf("the export has %d rows, expected %d", export.RowCount, 3*otherRiderCount)
	}
}
