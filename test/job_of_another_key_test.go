package test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// journal/job-that-names-riders-by-email.md has the cause.
func TestErasureKeepsRidersThatAJobNamesOnlyByEmail(t *testing.T) {
	t.Parallel()
	const otherRiderCount = 12
	entry := harness.StartCluster(t, harness.Options{}).Nodes[0]
	bodies := []string{"user.id=r-1"}
	for index := range otherRiderCount {
		bodies = append(bodies, fmt.Sprintf("email=rider%d@example.com", index))
	}
	sendTraceLogs(t, entry, "job", bodies...)
	waitUntilErased(t, entry, fileErasure(t, entry, "r-1"))
	var violation error
	if count := countRecords(t, entry, client.SignalLogs, "label", "job"); count != otherRiderCount {
		violation = fmt.Errorf("the job has %d records, expected those of %d other riders", count, otherRiderCount)
	}
	require.ExpectFailure(t, "an erasure removes the riders that a job names only by email", violation)
}
