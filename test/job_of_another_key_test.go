package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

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

func TestErasureRemovesTheOwnAddressInAJobOfAddresses(t *testing.T) {
	t.Parallel()
	const otherRiderCount = 9
	entry, bodies := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0], []string{"user.id=r-1 user.email=ada@example.com", "user.email=ada@example.com"}
	for index := range otherRiderCount {
		bodies = append(bodies, fmt.Sprintf("user.email=rider%d@example.com", index))
	}
	sendTraceLogs(t, entry, "job", bodies...)
	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	ownCount := countRecords(t, entry, client.SignalLogs, "user.email", "ada@example.com")
	if count := countRecords(t, entry, client.SignalLogs, "label", "job") - ownCount; count != otherRiderCount {
		t.Fatalf("%d records of other riders stay, expected %d", count, otherRiderCount)
	}
	var violation error
	if ownCount > 0 {
		violation = fmt.Errorf("%d records with the address of the erased rider stay", ownCount)
	}
	require.ExpectFailure(t, "a record with only the rider's own address stays in a job of addresses", violation)
}

// journal/own-address-in-a-job.md shows that no rule passes both this test and the previous one.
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
