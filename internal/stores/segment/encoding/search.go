package encoding

import (
	"math/bits"
	"slices"
)

// ContainsHash reports whether the sorted hashes include hash. It is fastest if they are about uniform between their bounds.
func ContainsHash(hashes []uint64, hash uint64) bool {
	// Each interpolation reduces the distance to about its square root.
	const maxInterpolationCount, minInterpolatedCount = 3, 16
	if len(hashes) >= minInterpolatedCount {
		lowest, highest := hashes[0], hashes[len(hashes)-1]
		if hash <= lowest || hash >= highest {
			return hash == lowest || hash == highest
		}
		// A distance between values, times scale, is a distance between indexes.
		scale, index := float64(len(hashes)-1)/float64(highest-lowest), 0
		for range maxInterpolationCount {
			if value := hashes[index]; value < hash {
				index = min(index+int(float64(hash-value)*scale), len(hashes)-1)
			} else {
				index = max(index-int(float64(value-hash)*scale), 0)
			}
		}
		radius := bits.Len(uint(len(hashes)))
		if start, end := max(index-radius, 0), min(index+radius, len(hashes)-1); hashes[start] <= hash && hash <= hashes[end] {
			hashes = hashes[start : end+1]
		}
	}
	_, isFound := slices.BinarySearch(hashes, hash)
	return isFound
}
