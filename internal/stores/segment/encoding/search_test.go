package encoding

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestContainsHashEqualsBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 200 {
		hashes := make([]uint64, random.IntN(10*index+1))
		for position := range hashes {
			// Every other list is far from uniform, and has duplicates.
			hashes[position] = random.Uint64() >> (index % 2 * random.IntN(64))
		}
		slices.Sort(hashes)
		for _, hash := range append(slices.Clone(hashes), 0, random.Uint64()) {
			for _, probe := range []uint64{hash - 1, hash, hash + 1} {
				if _, expected := slices.BinarySearch(hashes, probe); ContainsHash(hashes, probe) != expected {
					t.Fatalf("ContainsHash(%d) = %t in list %d", probe, !expected, index)
				}
			}
		}
	}
}
