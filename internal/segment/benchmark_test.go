package segment

import (
	"context"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/otlp"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/require"
	"github.com/torvik/tombline/internal/subject"
	"github.com/torvik/tombline/internal/workload"
)

var benchmarkProfile = flag.String("segment.profile", string(workload.Lean), "workload profile")

// discardingOutput is the output of a Writer without the cost of a file.
type discardingOutput struct{ sizeBytes int }

func (o *discardingOutput) WriteAt(data []byte, _ int64) (int, error) {
	o.sizeBytes += len(data)
	return len(data), nil
}

// BenchmarkWriter measures encoding without I/O, on the batches of one of three partitions.
func BenchmarkWriter(b *testing.B) {
	const segmentCount, segmentRowCount = 12, 200_000
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(b, err)
	generator, random := workload.New(workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile)}).NewGenerator(0), rand.New(rand.NewPCG(1, 1))
	var request workload.Batch
	var batch record.Batch
	var files []*File
	builder, offset := NewBuilder(), uint64(0)
	for range segmentCount {
		for builder.Reset(); builder.RowCount() < segmentRowCount; offset++ {
			if generator.Next(&request, time.Unix(1_800_000_000, int64(offset)*1e6)); random.IntN(3) != 0 {
				continue
			}
			batch.Reset()
			_, err := otlp.Parse(&batch, request.Signal, request.Body)
			require.NoError(b, err)
			matcher.FillSubjects(&batch)
			for index := range batch.Rows {
				batch.Rows[index].Position = record.Position{Offset: offset / 3, Ordinal: uint32(index)}
			}
			builder.Add(batch.Rows)
		}
		files = append(files, mustOpenBytes(b, encodeSegment(b, 0, func(w *Writer) error { return w.AddBuilder(builder, nil) })))
	}
	options := WriterOptions{Pool: new(Pool)}
	run := func(name string, rowCount int, addRows func(*Writer) error) {
		b.Run(name, func(b *testing.B) {
			var output discardingOutput
			for b.Loop() {
				writer := NewWriter(context.Background(), &output, options)
				require.NoError(b, addRows(writer))
				require.NoError(b, writer.Finish(testMetadata))
				writer.Release()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
			b.ReportMetric(float64(output.sizeBytes)/float64(b.N*rowCount), "B/row")
		})
	}
	run("build", segmentRowCount, func(w *Writer) error { return w.AddBuilder(builder, nil) })
	run("merge", segmentCount*segmentRowCount, func(w *Writer) error { return w.AddFiles(files) })
}
