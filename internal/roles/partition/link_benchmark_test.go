package partition

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkLinkCost times matching, filtering and adding a batch to a builder, alternately with
// and without what whole traces need, with 11 million link tombstones.
func BenchmarkLinkCost(b *testing.B) {
	set, links := openTombstones(b), make([]tombstone.Link, 100_000)
	for after := uint64(0); after < 11_000; after += 100 {
		for index := range links {
			links[index].Sequence, links[index].Erasure = after+1+uint64(index/1000), 1
			binary.LittleEndian.PutUint64(links[index].Trace[:], rand.Uint64())
		}
		require.NoError(b, set.Apply(tombstone.Delta{After: after, Through: after + 100, Links: links}))
	}
	time.Sleep(5 * time.Second) // The set merges its tables in the background.
	for _, profile := range []workload.Profile{workload.Lean, workload.Rich} {
		b.Run(string(profile), func(b *testing.B) {
			generator, view, builder := workload.New(workload.Config{Seed: 1, Profile: profile}).NewGenerator(0), set.View(), build.NewBuilder()
			var request workload.Batch
			var inspected inspection
			var durations [2]time.Duration
			rowCount, linkRowCount := 0, 0
			for index := 0; b.Loop(); index++ {
				generator.Next(&request, time.Now())
				for _, variant := range [...]int{index % 2, 1 - index%2} {
					inspected.reset()
					builder.Reset()
					_, err := otlp.Parse(&inspected.batch, request.Signal, request.Body)
					require.NoError(b, err)
					startedAt := time.Now()
					if inspected.linkRows = inspected.linkRows[:0]; variant == 0 {
						view.Matcher().FillSubjects(&inspected.batch)
						inspected.sequences, _, err = view.FindErasures(inspected.sequences, inspected.batch.Rows)
					} else if err = inspected.filter(view, 0); err == nil {
						err = inspected.fillLinkRows(view.Digester(), 0, nil)
					}
					inspected.addToBuilder(builder, 1)
					durations[variant] += time.Since(startedAt)
					require.NoError(b, err)
					linkRowCount += len(inspected.linkRows)
				}
				rowCount += len(inspected.batch.Rows)
			}
			b.ReportMetric(float64(durations[0])/float64(rowCount), "without-ns/record")
			b.ReportMetric(float64(durations[1]-durations[0])/float64(rowCount), "added-ns/record")
			b.ReportMetric(float64(linkRowCount)/float64(rowCount), "link-rows/record")
		})
	}
}
