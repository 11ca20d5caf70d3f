package hashindex

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSkipBelowMatchesABinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for count := range 200 {
		values := make([]uint64, count)
		for index := range values {
			values[index] = random.Uint64N(64) << 58
		}
		slices.Sort(values)
		for minValue := range uint64(128) {
			if start, _ := slices.BinarySearch(values, minValue<<57); !slices.Equal(skipBelow(values, minValue<<57), values[start:]) {
				t.Fatalf("skipBelow(%x, %x) = %x, expected %x", values, minValue<<57, skipBelow(values, minValue<<57), values[start:])
			}
		}
	}
}
