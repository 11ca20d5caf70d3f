package encoding

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortHashesSortsSkewedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 300 {
		values := make([]uint64, count)
		for index := range values {
			values[index] = random.Uint64() >> (count % 7 * random.IntN(11))
		}
		expected := slices.Sorted(slices.Values(values))
		if actual, _ := SortHashesWithScratch(values, nil); !slices.Equal(actual, expected) {
			t.Fatalf("sortHashes() = %v, expected %v", actual, expected)
		}
	}
}
