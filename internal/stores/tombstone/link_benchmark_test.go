package tombstone

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkLinkTombstones loads link tombstones into a temporary directory (up to 800 MB)
// and measures the heap, Open, misses and hits.
func BenchmarkLinkTombstones(b *testing.B) {
	const entryLinkCount, deltaEntryCount = 1000, 100
	for _, entryCount := range []logpos.Sequence{11_000, 45_000} {
		b.Run(fmt.Sprint(entryCount*entryLinkCount), func(b *testing.B) {
			env, directory, initialHeap := platform.NewSystemEnv(), b.TempDir(), measureHeapMegabytes()
			set, err := Open(env, directory, [32]byte{})
			require.NoError(b, err)
			var maxApplyTime time.Duration
			for after := logpos.Sequence(0); after < entryCount; after += deltaEntryCount {
				delta := makeLinkDelta(after, after+deltaEntryCount, entryLinkCount)
				start := time.Now()
				require.NoError(b, set.Apply(delta))
				maxApplyTime = max(maxApplyTime, time.Since(start))
			}
			require.NoError(b, set.Close())
			start := time.Now()
			set, err = Open(env, directory, [32]byte{})
			require.NoError(b, err)
			defer set.Close()
			openTime, heapMegabytes := time.Since(start), measureHeapMegabytes()-initialHeap

			b.Run("Miss", func(b *testing.B) {
				rows, sequences := make([]record.Row, 500), []logpos.Sequence(nil)
				for b.Loop() {
					for index := range rows {
						rows[index].Signal = record.Traces
						binary.LittleEndian.PutUint64(rows[index].TraceID[:], rand.Uint64())
					}
					sequences, _, err = set.View().CheckRows(sequences, rows)
					require.NoError(b, err)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/trace")
				b.Logf("slowest Apply %v, Open %v, heap %.0f MB", maxApplyTime, openTime, heapMegabytes)
			})
			b.Run("Hit", func(b *testing.B) {
				for b.Loop() {
					if found, err := set.View().FindLinks(makeTrace(entryLinkCount + rand.Uint64N(uint64(entryCount*(entryLinkCount-1))))); len(found) == 0 {
						b.Fatalf("FindLinks() finds nothing: %v", err)
					}
				}
			})
		})
	}
}
