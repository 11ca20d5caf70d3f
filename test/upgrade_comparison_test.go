package test

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// Release 0.2.0 stored these two batches, and then erased ada@example.com:
//
//	no trace: "user.id=48213007 invited ada@example.com"; trace "job": "WHERE user_id > 48213007", "unnamed"
//	trace "own": "user.id=48213008 invited ada@example.com", "WHERE user_id > 48213008", "unnamed"
//
// Both traces now have the same records, owners and link rows, but for the ID. "own" must go with its rider, so "job" goes too.
func TestUpgradeCannotTellAStoredComparisonFromARemovedIdentity(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	extractArchive(t, "testdata/stored_comparisons.tar.gz", directory)
	entry := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory}).Nodes[0]
	waitForBackfill(t, entry)
	expectTraceLogCounts(t, entry, map[string]int{"job": 2, "own": 2})
	sendTraceLogs(t, entry, "later", "WHERE user_id > 48213007", "unnamed")
	eraseTogether(t, entry, client.Subject{Key: "user.id", Value: "48213007"}, client.Subject{Key: "user.id", Value: "48213008"})
	expectTraceLogCounts(t, entry, map[string]int{"own": 0, "later": 1})
	var violation error
	switch count := countRecords(t, entry, client.SignalLogs, "label", "job"); count {
	case 0:
		violation = errors.New(`trace "job" has 0 records, expected 1`)
	case 1:
	default:
		t.Fatalf(`trace "job" has %d records, expected at most 1`, count)
	}
	require.ExpectFailure(t, "a stored comparison links the unnamed records of its trace", violation)
}
