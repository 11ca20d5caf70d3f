package segment

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var benchmarkProfile = flag.String("segment.profile", string(workload.Lean), "workload profile")

// discardingOutput is the output of a Writer without the cost of a file.
type discardingOutput struct{ sizeBytes int }

func (o *discardingOutput) WriteAt(data []byte, _ int64) (int, error) {
	o.sizeBytes += len(data)
	return len(data), nil
}

const segmentCount, segmentRowCount = 12, 200_000

// generateCutSegments returns segments with the batches of one of three partitions, and the builder of the last.
func generateCutSegments(b *testing.B, matcher *subject.Matcher, visit func(*record.Row)) ([]*File, *Builder) {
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
				visit(&batch.Rows[index])
			}
			builder.Add(batch.Rows)
		}
		files = append(files, mustOpenBytes(b, encodeSegment(b, 0, func(w *Writer) error { return w.AddBuilder(builder, nil) })))
	}
	return files, builder
}

func newBenchmarkMatcher(b *testing.B) *subject.Matcher {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(b, err)
	return matcher
}

// BenchmarkExchange measures the row steps of a round without I/O, with runs of 600,000 rows.
func BenchmarkExchange(b *testing.B) {
	matcher, ownersByTrace := newBenchmarkMatcher(b), map[[16]byte][]record.Owner{}
	files, _ := generateCutSegments(b, matcher, func(row *record.Row) {
		if named := row.NamedSubjects(); len(named) > 0 {
			ownersByTrace[row.TraceID] = []record.Owner{{Digest: named[0]}}
		}
	})
	// The first pass records its lookups, which later ones repeat without the map.
	var lists []span
	var owners []record.Owner
	var durations [3]time.Duration
	var stream bytes.Buffer
	var output discardingOutput
	options, shardIndexes := WriterOptions{Pool: new(Pool), FindTokens: matcher.SetSubjects}, []uint32{0, 1, 2, 3}
	measure := func(step int, work func() error) {
		startedAt := time.Now()
		require.NoError(b, work())
		durations[step] += time.Since(startedAt)
	}
	runPass := func() {
		next, splitter := 0, newTestSplitter(len(shardIndexes), segmentCount*segmentRowCount)
		findOwners := func(traceID *[16]byte) ([]record.Owner, bool, error) {
			if next++; next > len(lists) {
				start := len(owners)
				owners = append(owners, ownersByTrace[*traceID]...)
				lists = append(lists, span{uint32(start), uint32(len(owners))})
			}
			return owners[lists[next-1].start:lists[next-1].end], false, nil
		}
		for _, file := range files {
			measure(0, func() error { return splitter.AddFile(&SplitInput{File: file, FindOwners: findOwners}) })
		}
		stream.Reset()
		measure(0, func() error { splitter.Finish(); return splitter.WriteSlices(&stream, shardIndexes) })
		var reader *SliceReader
		measure(1, func() (err error) {
			reader, err = NewSliceReader([]io.Reader{bytes.NewReader(stream.Bytes())})
			return err
		})
		for range shardIndexes {
			builder, writer := options.Pool.AcquireBuilder(), NewWriter(context.Background(), &output, options)
			measure(1, func() error { _, err := reader.Fill(builder, 1<<30); return err })
			measure(2, func() error { return errors.Join(writer.AddBuilder(builder, nil), writer.Finish(testMetadata)) })
			writer.Release()
			options.Pool.ReleaseBuilder(builder)
		}
	}
	runPass()
	durations, output = [3]time.Duration{}, discardingOutput{}
	for b.Loop() {
		runPass()
	}
	for step, unit := range [...]string{"split-ns/row", "fill-ns/row", "write-ns/row"} {
		b.ReportMetric(float64(durations[step])/float64(b.N*segmentCount*segmentRowCount), unit)
	}
	b.ReportMetric(float64(stream.Len())/(segmentCount*segmentRowCount), "slice-B/row")
	b.ReportMetric(float64(output.sizeBytes)/float64(b.N*segmentCount*segmentRowCount), "run-B/row")
}

// BenchmarkWriter measures encoding without I/O.
func BenchmarkWriter(b *testing.B) {
	files, builder := generateCutSegments(b, newBenchmarkMatcher(b), func(*record.Row) {})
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
