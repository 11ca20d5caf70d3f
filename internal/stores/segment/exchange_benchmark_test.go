package segment_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkExchange measures the split and the fill of one node among many. The streams that it writes for the nodes stand for those that it reads.
func BenchmarkExchange(b *testing.B) {
	p := newPipeline(b)
	var files []*segment.File
	for index := range roundSegmentCount {
		files = append(files, p.buildCutSegment(index))
	}
	for _, size := range []struct{ nodeCount, shardsPerNode int }{{3, 1}, {400, 1}, {400, 3}} {
		b.Run(fmt.Sprintf("nodes=%d/shards=%d", size.nodeCount, size.nodeCount*size.shardsPerNode), func(b *testing.B) {
			var splitTime, writeTime, symbolTime, fillTime time.Duration
			var rowCount, streamBytes int64
			for b.Loop() {
				p.nextOwnerList = 0
				startedAt, splitter := time.Now(), segmenttest.NewSplitter(size.nodeCount*size.shardsPerNode, roundSegmentCount*segmentRowCount)
				for _, file := range files {
					require.NoError(b, splitter.AddFile(&split.Input{File: file, FindOwners: p.findOwners}))
				}
				splitter.Finish()
				splitTime, rowCount, startedAt = splitTime+time.Since(startedAt), rowCount+splitter.RowCount(), time.Now()
				symbols, blocks := make([]bytes.Buffer, size.nodeCount), make([]bytes.Buffer, size.nodeCount*size.shardsPerNode)
				for node := range symbols {
					var shards []uint32
					for shard := node * size.shardsPerNode; len(shards) < size.shardsPerNode; shard++ {
						require.NoError(b, splitter.WriteBlocks(&blocks[shard], []uint32{uint32(shard)}))
						shards, streamBytes = append(shards, uint32(shard)), streamBytes+int64(blocks[shard].Len())
					}
					require.NoError(b, splitter.WriteSymbols(&symbols[node], shards))
					streamBytes += int64(symbols[node].Len())
				}
				writeTime += time.Since(startedAt)
				for rank := range size.shardsPerNode {
					var streams []io.Reader
					for node := range symbols {
						streams = append(streams, bytes.NewReader(slices.Concat(symbols[node].Bytes(), blocks[node*size.shardsPerNode+rank].Bytes())))
					}
					startedAt = time.Now()
					reader, err := split.NewSliceReader(streams, build.MaxLargeValueBytes)
					require.NoError(b, err)
					symbolTime, startedAt = symbolTime+time.Since(startedAt), time.Now()
					builder := p.options.Pool.AcquireBuilder()
					_, err = reader.Fill(builder, 1<<30)
					require.NoError(b, err)
					fillTime += time.Since(startedAt)
					p.options.Pool.ReleaseBuilder(builder)
				}
			}
			for name, total := range map[string]time.Duration{"split": splitTime, "write": writeTime, "symbols": symbolTime, "fill": fillTime} {
				b.ReportMetric(float64(total)/float64(rowCount), name+"-ns/row")
			}
			b.ReportMetric(float64(streamBytes)/float64(rowCount), "B/row")
		})
	}
}
