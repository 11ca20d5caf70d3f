package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestDryRunSkipsALargeSharedTrace(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const riderCount, batchCount = 1000, 100
	node := harness.StartCluster(t, harness.Options{}).Nodes[0]
	var riders, namings, children []string
	for index := range riderCount {
		rider := fmt.Sprint("r-", index)
		riders, namings, children = append(riders, rider), append(namings, "user.id="+rider), append(children, "step")
	}
	sendTraceLogs(t, node, "job", namings...)
	for index := range batchCount {
		children[0] = strings.Repeat("a", 1+index) // The ingest ID depends on the size.
		sendTraceLogs(t, node, "job", children...)
	}
	waitForCount(t, node, client.SignalLogs, "label", "job", (1+batchCount)*riderCount)
	// Reading the trace for each row takes minutes.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	response, err := node.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte("user.id\n" + strings.Join(riders, "\n")), DryRun: true, CountMatches: true})
	require.NoError(t, err)
	if len(response.Rows) != riderCount {
		t.Fatalf("%d rows, expected %d", len(response.Rows), riderCount)
	}
	for _, row := range response.Rows {
		if *row.MatchCount != 1 || *row.LinkedCount != 0 || row.LinkedCountIsLowerBound {
			t.Fatalf("line %d has %d matching and %d linked records, lower bound %t; expected exactly 1 and 0", row.Line, *row.MatchCount, *row.LinkedCount, row.LinkedCountIsLowerBound)
		}
	}
}
