package test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/test/harness"
)

// postOversizedTrace sends one trace as a gateway does: logs with the bodies first, otlp.MaxRowCount that name nobody, and those with last.
func postOversizedTrace(t *testing.T, node *harness.Node, traceNumber int, first, last []string) {
	var rows []record.Row
	for _, body := range slices.Concat(first, slices.Repeat([]string{"step"}, otlp.MaxRowCount), last) {
		rows = append(rows, record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{1, byte(traceNumber)}, Body: wire.AppendBytes(nil, 1, body)})
	}
	body := otlp.AppendRequest(nil, record.Logs, rows)
	harness.WaitUntil(t, "the trace is accepted", func() error {
		if answer := postOnce(t.Context(), node, "/v1/logs", body, "Content-Type", "application/x-protobuf", "Tombline-Split-Oversized", "true"); answer.statusCode != http.StatusOK {
			return fmt.Errorf("the response is %+v", answer)
		}
		return nil
	})
}

func TestPartsOfAnOversizedTraceGetTheVerdictOfTheWhole(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	identity, mention := []string{"user.id=48213007"}, []string{"cache miss user_48213007"}
	var riders []string
	for index := range link.MaxValueCount + 1 {
		riders = append(riders, fmt.Sprint("user.id=", 59990030+index))
	}
	cluster := harness.StartCluster(t, harness.Options{})
	entry := cluster.Nodes[0]
	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	countLogs := func() int { return countSelection(t, entry, client.Selection{Signal: "logs"}) }
	totalCount := 0
	waitForAddedLogs := func(description string, addedCount int) {
		totalCount += addedCount
		harness.WaitUntil(t, description, func() error {
			if count := countLogs(); count != totalCount {
				return fmt.Errorf("%d records are stored, expected %d", count, totalCount)
			}
			return nil
		})
	}
	for index, current := range []struct {
		name        string
		first, last []string
		keptCount   int
	}{
		{"nine identities last", identity, riders, otlp.MaxRowCount + len(riders)},
		{"no veto", nil, mention, 0},
		{"eight identities", identity, []string{"user.id=1", "user.id=2", "user.id=3", "user.id=4", "user.id=5", "user.id=6", "user.id=7", "user.id=8"}, link.MaxValueCount},
		{"nine identities first", riders, identity, otlp.MaxRowCount + len(riders)},
		{"veto", mention, riders[:1], otlp.MaxRowCount + 1},
	} {
		postOversizedTrace(t, cluster.Nodes[index%len(cluster.Nodes)], index, current.first, current.last)
		waitForAddedLogs(current.name, current.keptCount)
	}
	// After an erasure and a rule change, a retry has other evidence and the same parts.
	waitUntilErased(t, entry, fileErasure(t, entry, "59990031"))
	addLaterAlias(t, entry)
	postOversizedTrace(t, entry, 0, identity, riders)
	sendTraceLogs(t, entry, "last", "step")
	waitForAddedLogs("retry", 1-2)
}
