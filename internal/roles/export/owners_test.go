package export

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	testLookupLatency   = 2 * time.Second
	testBatchChunkCount = 100
)

// stageFixture is the resolver of a running ownerStage. Rows with a trace ID need owners.
type stageFixture struct {
	input       chan discovery.Chunk
	output      chan []record.Row
	result      chan error
	lookupCount atomic.Int64
	// lookupErrors holds the results of the first lookups.
	lookupErrors []error
}

func (*stageFixture) LoadHistory(context.Context) (time.Duration, error) { return 0, nil }

func (*stageFixture) GetIncompleteArrival() (time.Duration, bool) { return 0, false }

func (*stageFixture) NeedsOwners(row *record.Row) bool { return row.TraceID != [16]byte{} }

func (f *stageFixture) ResolveOwners(_ context.Context, _ *tombstone.View, chunks []discovery.Chunk) error {
	index := int(f.lookupCount.Add(1)) - 1
	time.Sleep(testLookupLatency)
	if index < len(f.lookupErrors) {
		return f.lookupErrors[index]
	}
	for _, chunk := range chunks {
		chunk.Rows[1].Owners = []record.Owner{{Key: 1}}
	}
	return nil
}

// makeChunk returns two rows, of which the second has trace.
func makeChunk(number int, trace byte) discovery.Chunk {
	return discovery.Chunk{Rows: []record.Row{{Time: uint64(number)}, {TraceID: [16]byte{trace}}}}
}

func startStage(t *testing.T, lookupErrors ...error) *stageFixture {
	f := &stageFixture{input: make(chan discovery.Chunk), output: make(chan []record.Row), result: make(chan error, 1), lookupErrors: lookupErrors}
	stage := &ownerStage{
		resolver: f, getView: func() *tombstone.View { return nil },
		getBatchBytes: func() int { return testBatchChunkCount * measureChunk(makeChunk(0, 1).Rows) },
	}
	go func() {
		defer close(f.output)
		f.result <- stage.resolveChunks(t.Context(), f.input, f.output)
	}()
	return f
}

func TestLookupsAreConcurrentAndBoundedDuringABlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = 4 * lookupConcurrency
		const chunkCount = batchCount*testBatchChunkCount - 1
		f := startStage(t)
		var sentCount atomic.Int64
		go func() {
			defer close(f.input)
			for number := range chunkCount {
				f.input <- makeChunk(number, 1)
				sentCount.Add(1)
			}
		}()
		time.Sleep(time.Minute)
		if actual, expected := sentCount.Load(), int64((lookupConcurrency+1)*testBatchChunkCount); actual != expected {
			t.Errorf("the stage holds %d chunks while its output is blocked, expected %d", actual, expected)
		}
		startedAt, counts := time.Now(), make([]int, chunkCount)
		for chunk := range f.output {
			counts[chunk[0].Time] += len(chunk[1].Owners)
		}
		require.NoError(t, <-f.result)
		if slices.Min(counts) != 1 || slices.Max(counts) != 1 {
			t.Errorf("chunks are delivered with owners %d to %d times, expected once", slices.Min(counts), slices.Max(counts))
		}
		if elapsed := time.Since(startedAt); f.lookupCount.Load() != batchCount || elapsed != 3*testLookupLatency {
			t.Errorf("%d lookups end after %v, expected %d and %v", f.lookupCount.Load(), elapsed, batchCount, 3*testLookupLatency)
		}
	})
}

func TestPartialBatchIsRetriedAndBlocksNoResolvedChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := startStage(t, errors.New("no copy answers")), time.Now()
		f.input <- makeChunk(1, 1)
		f.input <- makeChunk(0, 0)
		for number, expected := range []time.Duration{0, lookupDelay + retryDelay + 2*testLookupLatency} {
			if chunk := <-f.output; int(chunk[0].Time) != number || len(chunk[1].Owners) != number || time.Since(startedAt) != expected {
				t.Errorf("chunk %+v arrives after %v, expected chunk %d after %v", chunk, time.Since(startedAt), number, expected)
			}
		}
		close(f.input)
		require.NoError(t, <-f.result)
	})
}

func TestLostLinksEndTheStageWithoutOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startStage(t, discovery.ErrLinksLost)
		f.input <- makeChunk(0, 1)
		if chunk, err := <-f.output, <-f.result; chunk != nil || !errors.Is(err, discovery.ErrLinksLost) {
			t.Errorf("the stage delivers %v and returns %v, expected no chunk and %v", chunk, err, discovery.ErrLinksLost)
		}
	})
}
