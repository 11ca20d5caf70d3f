package segment_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	benchmarkProfile   = flag.String("segment.profile", string(workload.Lean), "workload profile")
	benchmarkLogs      = flag.Bool("segment.logs", false, "send mostly log records")
	benchmarkPageBytes = flag.Int("segment.page-bytes", 0, "size of a page")
)

// discardingOutput is the output of a Writer without the cost of a file.
type discardingOutput struct{ sizeBytes int }

func (o *discardingOutput) WriteAt(data []byte, _ int64) (int, error) {
	o.sizeBytes += len(data)
	return len(data), nil
}

const (
	// The pipeline has roundCount rounds of roundSegmentCount cut segments, for pipelineShardCount shards.
	roundCount, roundSegmentCount, segmentRowCount, pipelineShardCount = 4, 5, 200_000, 2
	pipelineRowCount                                                   = roundCount * roundSegmentCount * segmentRowCount
)

// The stages of BenchmarkPipeline.
const (
	stageAdd = iota
	stageCut
	stageSplit
	stageFill
	stageRun
	stageMerge
	stageCount
)

var stageNames = [stageCount]string{"add", "cut", "split", "fill", "run", "merge"}

// pipeline takes the rows of one of three partitions from the builder of their leader to their block.
type pipeline struct {
	b       *testing.B
	matcher *subject.Matcher
	options build.WriterOptions
	// requests holds the batches of each cut segment.
	requests      [roundCount * roundSegmentCount][]workload.Batch
	ownersByTrace map[[16]byte][]record.Owner
	// The first pass records its lookups in ownerLists, which later ones repeat without the map.
	ownerLists    []encoding.Span
	owners        []record.Owner
	nextOwnerList int
	output        segmenttest.MemoryFile
	stream        bytes.Buffer
	durations     [stageCount]time.Duration
	sizeBytes     [stageCount]int
}

func newPipeline(b *testing.B) *pipeline {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(b, err)
	p := &pipeline{b: b, matcher: matcher, ownersByTrace: map[[16]byte][]record.Owner{}}
	p.options = build.WriterOptions{Pool: new(build.Pool), FindTokens: matcher.SetSubjects, IndexKey: segmenttest.IndexKey, PageBytes: *benchmarkPageBytes}
	config := workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile), Traits: workload.Traits{NamesRootOnly: true}, ReplayFraction: 0.02}
	if *benchmarkLogs {
		config.Mix = workload.Mix{Spans: 10, Logs: 90, Points: 10}
	}
	generator, random := workload.New(config).NewGenerator(0), rand.New(rand.NewPCG(1, 1))
	for index, now := 0, time.Unix(1_800_000_000, 0); index < len(p.requests); index++ {
		for rowCount := 0; rowCount < segmentRowCount; now = now.Add(time.Millisecond) {
			var request workload.Batch
			generator.Next(&request, now)
			batch := p.parseRequest(&request, new(record.Batch))
			for _, row := range batch.Rows {
				if named := row.NamedSubjects(); len(named) > 0 {
					p.ownersByTrace[row.TraceID] = []record.Owner{{Digest: named[0]}}
				}
			}
			if random.IntN(3) == 0 {
				p.requests[index], rowCount = append(p.requests[index], request), rowCount+len(batch.Rows)
			}
		}
	}
	return p
}

func (p *pipeline) parseRequest(request *workload.Batch, batch *record.Batch) *record.Batch {
	batch.Reset()
	_, err := otlp.Parse(batch, request.Signal, request.Body)
	require.NoError(p.b, err)
	p.matcher.FillSubjects(batch)
	return batch
}

func (p *pipeline) measureStage(stage int, work func() error) {
	startedAt := time.Now()
	pprof.Do(p.b.Context(), pprof.Labels("stage", stageNames[stage]), func(context.Context) { require.NoError(p.b, work()) })
	p.durations[stage] += time.Since(startedAt)
}

func (p *pipeline) writeSegment(stage int, addRows func(*build.Writer) error) *segment.File {
	p.output.Data = p.output.Data[:0]
	p.measureStage(stage, func() error {
		options := p.options
		options.Lifetime = [stageCount]build.Lifetime{stageCut: build.UntilRound, stageRun: build.UntilMerge}[stage]
		writer := build.NewWriter(p.b.Context(), &p.output, options)
		defer writer.Release()
		return errors.Join(addRows(writer), writer.Finish(segmenttest.Metadata))
	})
	p.sizeBytes[stage] += len(p.output.Data)
	return segmenttest.MustOpenBytes(p.b, p.output.Data)
}

func (p *pipeline) buildCutSegment(index int) *segment.File {
	var batch record.Batch
	builder := p.options.Pool.AcquireBuilder()
	defer p.options.Pool.ReleaseBuilder(builder)
	for offset := range p.requests[index] {
		rows := p.parseRequest(&p.requests[index][offset], &batch).Rows
		for ordinal := range rows {
			rows[ordinal].Position = record.Position{Offset: logpos.Offset(index*len(p.requests[0]) + offset), Ordinal: uint32(ordinal)}
		}
		p.measureStage(stageAdd, func() error { builder.Add(rows); return nil })
	}
	return p.writeSegment(stageCut, func(w *build.Writer) error { return w.AddBuilder(builder, nil) })
}

func (p *pipeline) findOwners(traceID *[16]byte) ([]record.Owner, bool, error) {
	if p.nextOwnerList++; p.nextOwnerList > len(p.ownerLists) {
		start := len(p.owners)
		p.owners = append(p.owners, p.ownersByTrace[*traceID]...)
		p.ownerLists = append(p.ownerLists, encoding.Span{Start: uint32(start), End: uint32(len(p.owners))})
	}
	list := p.ownerLists[p.nextOwnerList-1]
	return p.owners[list.Start:list.End], false, nil
}

func (p *pipeline) runRound(round int, runs *[pipelineShardCount][]*segment.File) {
	splitter, shardIndexes := segmenttest.NewSplitter(pipelineShardCount, roundSegmentCount*segmentRowCount), []uint32{0, 1}
	defer splitter.Release()
	for index := range roundSegmentCount {
		file := p.buildCutSegment(round*roundSegmentCount + index)
		p.measureStage(stageSplit, func() error {
			return splitter.AddFile(&split.Input{File: file, Partition: uint32(index % 3), FindOwners: p.findOwners})
		})
	}
	p.stream.Reset()
	p.measureStage(stageSplit, func() error { splitter.Finish(); return splitter.WriteSlices(&p.stream, shardIndexes) })
	p.sizeBytes[stageSplit] += p.stream.Len()
	var reader *split.SliceReader
	p.measureStage(stageFill, func() (err error) {
		reader, err = split.NewSliceReader([]io.Reader{&p.stream}, build.MaxLargeValueBytes)
		return err
	})
	for shard := range runs {
		builder := p.options.Pool.AcquireBuilder()
		p.measureStage(stageFill, func() error { _, err := reader.Fill(builder, 1<<30); return err })
		runs[shard] = append(runs[shard], p.writeSegment(stageRun, func(w *build.Writer) error { return w.AddBuilder(builder, nil) }))
		p.options.Pool.ReleaseBuilder(builder)
	}
}

func (p *pipeline) runWindow() {
	var runs [pipelineShardCount][]*segment.File
	p.nextOwnerList = 0
	for round := range roundCount {
		p.runRound(round, &runs)
	}
	for _, files := range runs {
		p.writeSegment(stageMerge, func(w *build.Writer) error { return w.AddFiles(files) })
	}
}

// BenchmarkPipeline measures each pass over a row without I/O. A CPU profile has the label "stage".
func BenchmarkPipeline(b *testing.B) {
	p := newPipeline(b)
	p.runWindow()
	p.durations, p.sizeBytes = [stageCount]time.Duration{}, [stageCount]int{}
	for b.Loop() {
		p.runWindow()
	}
	var total time.Duration
	for stage, name := range stageNames {
		total += p.durations[stage]
		if b.ReportMetric(float64(p.durations[stage])/float64(b.N*pipelineRowCount), name+"-ns/row"); p.sizeBytes[stage] > 0 {
			b.ReportMetric(float64(p.sizeBytes[stage])/float64(b.N*pipelineRowCount), name+"-B/row")
		}
	}
	b.ReportMetric(float64(total)/float64(b.N*pipelineRowCount), "total-ns/row")
}
