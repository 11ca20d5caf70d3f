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

func TestSetOperationsEqualTheirDefinitions(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	generateValues := func() (values []uint64) {
		for range random.IntN(20) {
			values = append(values, random.Uint64N(16))
		}
		return values
	}
	for range 2000 {
		values, other := generateValues(), generateValues()
		original, excluded := slices.Clone(other), SortDistinct(other)
		if expected := slices.Compact(slices.Sorted(slices.Values(original))); !slices.Equal(excluded, expected) || !slices.Equal(other, original) {
			t.Fatalf("SortDistinct(%v) = %v and left %v, expected %v", original, excluded, other, expected)
		}
		for _, values := range [][]uint64{values, SortDistinct(values)} {
			expected := slices.DeleteFunc(slices.Clone(values), func(value uint64) bool { return slices.Contains(excluded, value) })
			if actual := SubtractSorted(values, excluded); !slices.Equal(actual, expected) {
				t.Fatalf("SubtractSorted(%v, %v) = %v, expected %v", values, excluded, actual, expected)
			}
		}
	}
}
