package partition

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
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
