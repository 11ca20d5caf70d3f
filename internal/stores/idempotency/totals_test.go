package idempotency

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func generateIncrements(random *rand.Rand, logOffset logpos.Offset, count int, sequenceCount, serviceCount uint64) (increments []Drop) {
	for index := range count {
		increments = append(increments, Drop{
			Sequence: logpos.Sequence(1 + random.Uint64N(sequenceCount)), Service: random.Uint64N(serviceCount) * 0x9E3779B97F4A7C15,
			LogOffset: logOffset + logpos.Offset(index), Count: 1 + random.Uint64N(9), Seconds: uint64(logOffset),
		})
	}
	return increments
}

func TestListedDropTotalsEqualAModel(t *testing.T) {
	random, database := rand.New(rand.NewPCG(1, 2)), openDatabase(t, vfs.NewMem(), "tables")
	// The keys of the second table follow those of the first.
	tables, models := []*Table{startTable(t, database, 1), startTable(t, database, 2)}, []map[DropKey]Drop{{}, {}}
	for step := range 200 {
		table, model := tables[step%2], models[step%2]
		increments := generateIncrements(random, logpos.Offset(1+100*step), random.IntN(12), 20, 10)
		for _, increment := range increments {
			model[increment.GetKey()] = model[increment.GetKey()].Add(increment)
		}
		require.NoError(t, table.Write(nil, increments))
		if step%30 == 0 {
			require.NoError(t, database.Flush())
		}
		var keys []DropKey
		distinct := map[DropKey]bool{}
		for _, drop := range generateIncrements(random, 1, random.IntN(40), 22, 11) {
			keys, distinct[drop.GetKey()] = append(keys, drop.GetKey()), true
		}
		totals, err := table.ReadListedDropTotals(keys)
		require.NoError(t, err)
		for _, total := range totals {
			expected := model[total.GetKey()]
			if expected.Sequence, expected.Service = total.Sequence, total.Service; total != expected || !distinct[total.GetKey()] {
				t.Fatalf("step %d: total = %+v, expected %+v once and only for a key of %v", step, total, expected, keys)
			}
			delete(distinct, total.GetKey())
		}
		if len(distinct) > 0 {
			t.Fatalf("step %d: no total for the keys %v", step, distinct)
		}
	}
}

// BenchmarkWriteDrops counts the drops of a few seconds, by 1,000 erased senders in 4,000 services.
func BenchmarkWriteDrops(b *testing.B) {
	const incrementCount = 2000
	random, table := rand.New(rand.NewPCG(1, 2)), startTable(b, openDatabase(b, vfs.NewMem(), "tables"), 1)
	for logOffset := logpos.Offset(1); b.Loop(); logOffset += incrementCount {
		require.NoError(b, table.Write(nil, generateIncrements(random, logOffset, incrementCount, 1000, 4000)))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*incrementCount), "ns/increment")
}
