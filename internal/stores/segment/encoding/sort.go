package encoding

import (
	"math/bits"
	"slices"
)

// SortByHighBits sorts values stably by their bits from lowBit up. It returns the
// sorted slice and the spare one, which are values and scratch in some order.
func SortByHighBits(values, scratch []uint64, lowBit uint) (sorted, spare []uint64) {
	const maxDigitBits = 11
	passCount := (64 - lowBit + maxDigitBits - 1) / maxDigitBits
	digitBits := (64 - lowBit + passCount - 1) / passCount
	mask := uint64(1)<<digitBits - 1
	scratch = Resize(scratch, len(values))
	for shift := lowBit; shift < 64 && len(values) > 1; shift += digitBits {
		var starts [1 << maxDigitBits]uint32
		for _, value := range values {
			starts[value>>(shift&63)&mask%uint64(len(starts))]++
		}
		var total uint32
		for digit, count := range starts[:mask+1] {
			starts[digit], total = total, total+count
		}
		for _, value := range values {
			start := &starts[value>>(shift&63)&mask%uint64(len(starts))]
			scratch[*start] = value
			*start++
		}
		values, scratch = scratch, values
	}
	return values, scratch
}

// SortHashes returns values, which it overwrites and which are about uniform between their bounds, in order.
func SortHashes(values []uint64) []uint64 {
	sorted, _ := SortHashesWithScratch(values, nil)
	return sorted
}

// SortHashesWithScratch sorts values, which are about uniform between their bounds. Its results are those of SortByHighBits.
func SortHashesWithScratch(values, scratch []uint64) (sorted, spare []uint64) {
	if slices.IsSorted(values) {
		return values, scratch
	}
	lowest, highest := FindBounds(values)
	scale := uint(bits.LeadingZeros64(highest - lowest))
	for index, value := range values {
		values[index] = (value - lowest) << (scale & 63)
	}
	// The radix sort leaves few ties.
	lowBit := uint(64 - 3 - bits.Len(uint(len(values))))
	values, scratch = SortByHighBits(values, scratch, lowBit)
	for index := 1; index < len(values); index++ {
		if values[index] >= values[index-1] {
			continue
		}
		start, prefix := index-1, values[index]>>lowBit
		for start > 0 && values[start-1]>>lowBit == prefix {
			start--
		}
		for index < len(values) && values[index]>>lowBit == prefix {
			index++
		}
		slices.Sort(values[start:index])
	}
	for index, value := range values {
		values[index] = value>>(scale&63) + lowest
	}
	return values, scratch
}

// SortDistinct returns a sorted copy of values without duplicates.
func SortDistinct(values []uint64) []uint64 {
	// Adjacent rows repeat their values.
	distinct := slices.Compact(append([]uint64(nil), values...))
	slices.Sort(distinct)
	return slices.Compact(distinct)
}

// SubtractSorted returns the elements of values that the sorted excluded lacks.
func SubtractSorted(values, excluded []uint64) []uint64 {
	nextIndex := 0
	return slices.DeleteFunc(slices.Clone(values), func(value uint64) bool {
		// Two sorted lists that are nearly equal need few searches.
		isExcluded := nextIndex < len(excluded) && excluded[nextIndex] == value
		if !isExcluded {
			nextIndex, isExcluded = slices.BinarySearch(excluded, value)
		}
		if isExcluded {
			nextIndex++
		}
		return isExcluded
	})
}
