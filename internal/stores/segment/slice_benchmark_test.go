package segment

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkExchange measures what 2 million rows cost one node of a cluster, as a source and as a builder.
// The streams that it writes for all builders stand in for those that it reads from all sources.
func BenchmarkExchange(b *testing.B) {
	const shardsPerNode, fileCount = 3, 10
	p, files := newPipeline(b), make([]*File, fileCount)
	for index := range files {
		p.output = memoryFile{}
		files[index] = p.buildCutSegment(index)
	}
	exchangeRows := func(streams []bytes.Buffer) {
		splitter, readers := newTestSplitter(shardsPerNode*len(streams), fileCount*segmentRowCount), make([]io.Reader, len(streams))
		p.nextOwnerList = 0
		for _, file := range files {
			p.measureStage(stageSplit, func() error { return splitter.AddFile(&SplitInput{File: file, FindOwners: p.findOwners}) })
		}
		p.measureStage(stageSplit, func() error { splitter.Finish(); return nil })
		for node := range uint32(len(streams)) {
			streams[node].Reset()
			p.measureStage(stageSplit, func() error { return splitter.WriteSlices(&streams[node], []uint32{3 * node, 3*node + 1, 3*node + 2}) })
			readers[node], p.sizeBytes[stageSplit] = &streams[node], p.sizeBytes[stageSplit]+streams[node].Len()
		}
		p.sizeBytes[stageFill] += int(splitter.SizeBytes())
		p.measureStage(stageFill, func() error {
			reader, err := NewSliceReader(readers)
			for index := 0; err == nil && index < shardsPerNode; index++ {
				builder := p.options.Pool.AcquireBuilder()
				_, err = reader.Fill(builder, 1<<30)
				p.options.Pool.ReleaseBuilder(builder)
			}
			require.NoError(b, err)
			return nil
		})
	}
	for _, nodeCount := range []int{3, 54, 100, 350} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			streams := make([]bytes.Buffer, nodeCount)
			exchangeRows(streams)
			p.durations, p.sizeBytes = [stageCount]time.Duration{}, [stageCount]int{}
			b.ReportAllocs()
			for b.Loop() {
				exchangeRows(streams)
			}
			rowCount := float64(b.N * fileCount * segmentRowCount)
			b.ReportMetric(float64(p.durations[stageSplit])/rowCount, "split-ns/row")
			b.ReportMetric(float64(p.durations[stageFill])/rowCount, "fill-ns/row")
			b.ReportMetric(float64(p.sizeBytes[stageSplit])/rowCount, "stream-B/row")
			b.ReportMetric(float64(p.sizeBytes[stageFill])/rowCount, "block-B/row")
		})
	}
}
