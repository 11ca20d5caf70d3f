package split_test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPointsOfAResourceShareAShardUnlessItIsBusy(t *testing.T) {
	const rowCount, batchRowCount, quietCount = 20_000, 20, 100
	rows := make([]record.Row, rowCount)
	for index := range rows {
		batch, pod := index/batchRowCount, "busy"
		if batch%2 == 0 {
			pod = fmt.Sprint(batch / 2 % quietCount)
		}
		rows[index] = record.Row{
			Signal: record.Metrics, Position: record.Position{Offset: logpos.Offset(1 + batch), Ordinal: uint32(index % batchRowCount)},
			Resource: wire.AppendBytes(nil, 1, segmenttest.EncodeAttribute("pod", pod)), Name: []byte(pod),
		}
	}
	splitter := split.NewSplitter(split.Options{
		ShardCount: 4, ExpectedRowCount: rowCount, Pace: func() error { return nil },
		RouteKey: func(key uint64) uint32 { return uint32(key * 0x9e3779b97f4a7c15 >> 62) },
	})
	require.NoError(t, splitter.AddFile(&split.Input{File: segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 2000))}))
	splitter.Finish()
	for shard, run := range buildRuns(t, []*split.Splitter{splitter}, []uint32{0, 1, 2, 3}, 1<<24) {
		counts := map[string]int{}
		for _, r := range segmenttest.CollectRows(t, run.ForEachRow) {
			counts[string(r.Name)]++
		}
		if counts["busy"] < rowCount/2/8 {
			t.Errorf("shard %d has %d points of the busy resource, expected at least an eighth", shard, counts["busy"])
		}
		for pod, count := range counts {
			if pod != "busy" && count != rowCount/2/quietCount {
				t.Errorf("shard %d has %d points of resource %s, expected all %d", shard, count, pod, rowCount/2/quietCount)
			}
		}
	}
}
