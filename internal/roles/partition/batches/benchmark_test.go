package batches

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkStages times each stage between the socket and the log on batches of the workload.
func BenchmarkStages(b *testing.B) {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	if err != nil {
		b.Fatal(err)
	}
	for _, profile := range []workload.Profile{workload.Lean, workload.Rich} {
		generator := workload.New(workload.Config{Seed: 1, Profile: profile}).NewGenerator(0)
		batches := make([]workload.Batch, 220)
		for index := range batches {
			generator.Next(&batches[index], time.Now())
		}
		var (
			parsed record.Batch
			buffer []byte
		)
		stages := []struct {
			name string
			run  func(batch *workload.Batch) error
		}{
			{"parse", func(batch *workload.Batch) error {
				_, err := otlp.Parse(&parsed, batch.Signal, batch.Body)
				return err
			}},
			{"match", func(*workload.Batch) error { return matcher.FillNamings(&parsed, nil, subject.MaxProbeCount) }},
			{"encode", func(*workload.Batch) error {
				buffer = record.AppendBatch(buffer[:0], parsed.Rows)
				return nil
			}},
			{"decode", func(*workload.Batch) error { return record.DecodeBatch(&parsed, buffer) }},
		}
		b.Run(string(profile), func(b *testing.B) {
			durations, recordCount, entryBytes := make([]time.Duration, len(stages)), 0, 0
			for index := 0; b.Loop(); index++ {
				batch := &batches[index%len(batches)]
				for stageIndex, stage := range stages {
					startedAt := time.Now()
					if err := stage.run(batch); err != nil {
						b.Fatal(err)
					}
					durations[stageIndex] += time.Since(startedAt)
				}
				recordCount, entryBytes = recordCount+len(parsed.Rows), entryBytes+len(buffer)
			}
			for stageIndex, stage := range stages {
				b.ReportMetric(float64(durations[stageIndex])/float64(recordCount), stage.name+"-ns/record")
			}
			b.ReportMetric(float64(entryBytes)/float64(recordCount), "entry-B/record")
		})
	}
}

// BenchmarkLinkCost times matching, filtering and adding a batch to a builder, alternately with
// and without what whole traces need, with 11 million link tombstones.
func BenchmarkLinkCost(b *testing.B) {
	set, links := openTombstones(b), make([]tombstone.Link, 100_000)
	for after := logpos.Sequence(0); after < 11_000; after += 100 {
		for index := range links {
			links[index].Sequence, links[index].Erasure = after+1+logpos.Sequence(index/1000), 1
			binary.LittleEndian.PutUint64(links[index].Trace[:], rand.Uint64())
		}
		require.NoError(b, set.Apply(tombstone.Delta{After: after, Through: after + 100, Links: links}))
	}
	time.Sleep(5 * time.Second) // The set merges its tables in the background.
	for _, profile := range []workload.Profile{workload.Lean, workload.Rich} {
		b.Run(string(profile), func(b *testing.B) {
			generator, view, builder := workload.New(workload.Config{Seed: 1, Profile: profile}).NewGenerator(0), set.View(), build.NewBuilder()
			var request workload.Batch
			var decoded Decoded
			var durations [2]time.Duration
			rowCount, linkRowCount := 0, 0
			for index := 0; b.Loop(); index++ {
				generator.Next(&request, time.Now())
				for _, variant := range [...]int{index % 2, 1 - index%2} {
					decoded.reset()
					builder.Reset()
					_, err := otlp.Parse(&decoded.Batch, request.Signal, request.Body)
					require.NoError(b, err)
					startedAt := time.Now()
					if decoded.linkRows = decoded.linkRows[:0]; variant == 0 {
						view.Matcher().FillSubjects(&decoded.Batch)
						decoded.sequences, _, err = view.FindErasures(decoded.sequences, decoded.Batch.Rows)
					} else if err = decoded.Filter(view, 0); err == nil {
						err = decoded.FillLinkRows(view.Digester(), 0, nil)
					}
					decoded.AddToBuilder(builder, 1)
					durations[variant] += time.Since(startedAt)
					require.NoError(b, err)
					linkRowCount += len(decoded.linkRows)
				}
				rowCount += len(decoded.Batch.Rows)
			}
			b.ReportMetric(float64(durations[0])/float64(rowCount), "without-ns/record")
			b.ReportMetric(float64(durations[1]-durations[0])/float64(rowCount), "added-ns/record")
			b.ReportMetric(float64(linkRowCount)/float64(rowCount), "link-rows/record")
		})
	}
}
