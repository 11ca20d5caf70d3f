package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLargeResourcesAreStoredOnceAndErased(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		const podCount, rowCount = 12, 240
		var classPath strings.Builder
		for index := range 550 {
			fmt.Fprintf(&classPath, "/app%s/netty-4.1.%d.jar:", strings.Repeat("/libraries", 8), 100+index)
		}
		for range 4 {
			rows := make([]record.Row, rowCount)
			for index := range rows {
				rows[index].Resource = encodeResource("process.command_line", classPath.String()+" "+formatKeylessID(index%podCount))
				rows[index].Attributes = encodeAttributes("user.id", fmt.Sprint("r-", index))
			}
			rows[0].Attributes = encodeAttributes("message", classPath.String())
			f.appendRows(rows, true)
		}
		waitForBackgroundWork()
		f.requireSegmentCount(1)
		header := f.entries[0].file.Header()
		if maxBytes := int64(podCount * classPath.Len() / 2); header.SizeBytes > maxBytes || header.Dictionaries[0].Count != 2 {
			t.Fatalf("the segment has %d bytes and %d blocks of resources, expected at most %d and 2", header.SizeBytes, header.Dictionaries[0].Count, maxBytes)
		}
		for pod := 1; pod < podCount; pod++ {
			f.ledger.erase(f.ledger.digestSubject("user.id", formatKeylessID(pod)))
			if count, expected := countStore(t, f.Store), 4*rowCount/podCount*(podCount-pod); count != expected {
				t.Fatalf("%d rows are left after the erasure of pod %d, expected %d", count, pod, expected)
			}
			waitForBackgroundWork()
		}
		f.requireScrubbed()
	})
}

func TestMergeEndsWhereItsLargeValuesExceedTheLimit(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		for _, letter := range "aabcd" {
			name := []byte(strings.Repeat(string(letter), build.MaxLargeValueBytes/3))
			f.appendRows(slices.Repeat([]record.Row{{Name: name}}, 3), false)
		}
		waitForBackgroundWork()
		f.requireSegmentCount(2)
		if count := countStore(t, f.Store); count != 15 {
			t.Errorf("the store has %d rows, expected 15", count)
		}
	})
}

func TestMetricsShareTheTextAndTheTokensOfALargeScope(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		const metricCount, tokenCount, scopeAttributesField, metricField, descriptionField = 200, 1000, 3, 2, 2
		var tokens strings.Builder
		for index := range tokenCount {
			tokens.WriteString(formatKeylessID(index) + " ")
		}
		attribute := wire.FindPayload(encodeAttributes("note", tokens.String()), 1)
		scope := slices.Clip(wire.AppendBytes(nil, 1, wire.AppendBytes(nil, scopeAttributesField, attribute)))
		view, rows := f.ledger.set.View(), make([]record.Row, metricCount)
		for index := range rows {
			rows[index] = record.Row{
				Signal: record.Metrics, Kind: record.MetricGauge, Position: record.Position{Offset: 1, Ordinal: uint32(index)},
				Scope: wire.AppendBytes(scope, metricField, wire.AppendBytes(nil, descriptionField, "of "+formatKeylessID(tokenCount+index))),
			}
			view.Matcher().SetSubjects(&rows[index])
		}
		require.NoError(t, buildRows(f.Store, rows, 1, view.Stamp()))
		f.rows = rows
		if sizeBytes, maxBytes := f.entries[0].file.Header().SizeBytes, int64(metricCount*len(scope)/10); sizeBytes > maxBytes {
			t.Fatalf("the segment has %d bytes, expected at most %d", sizeBytes, maxBytes)
		}
		for _, step := range []struct{ token, expectedCount int }{{tokenCount + 7, metricCount - 1}, {7, 0}} {
			f.ledger.erase(f.ledger.digestSubject("user.id", formatKeylessID(step.token)))
			if count := countStore(t, f.Store); count != step.expectedCount {
				t.Fatalf("%d rows are left after the erasure of token %d, expected %d", count, step.token, step.expectedCount)
			}
			waitForBackgroundWork()
			f.requireScrubbed()
		}
	})
}
