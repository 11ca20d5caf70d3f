package expression

import (
	"encoding/binary"
	"math"
	"slices"
)

// A bucket of a Statistics is one uint64. Its high bits are those of the order-preserving form
// of a double: the sign, the exponent and 5 bits of the mantissa. The others are the count.
// The middle of a bucket is thus within 1/64 of each of its values.
const (
	bucketCountBits       = 64 - 1 - 11 - 5
	bucketCountMask       = 1<<bucketCountBits - 1
	statisticsHeaderBytes = 4 * 8
	remaindersBytes       = 2 * 2
	// A double holds each integer of a lower magnitude than minRoundedInteger.
	minRoundedInteger = 1 << 53
)

// Statistics describes the finite numbers under one key.
type Statistics struct {
	// Count is at least 1.
	Count uint64
	// Sum is infinite or NaN after an overflow.
	Sum, Min, Max float64
	// The remainders are the exact bounds less Min and Max.
	minRemainder, maxRemainder int16
	// buckets is sorted.
	buckets []uint64
	// denseIndex is the index of a bucket whose neighbors probably exist.
	denseIndex int
}

func getBucketKey(value float64) uint64 {
	bits := math.Float64bits(value)
	if value == 0 {
		bits = 0 // -0 shares the bucket of 0.
	}
	return (bits ^ (uint64(int64(bits)>>63) | 1<<63)) &^ bucketCountMask
}

func getBucketValue(bucket uint64) float64 {
	if bucket&^bucketCountMask == getBucketKey(0) {
		return 0
	}
	middle := bucket&^bucketCountMask | 1<<(bucketCountBits-1)
	return math.Float64frombits(middle ^ (uint64(int64(^middle)>>63) | 1<<63))
}

func newStatistics() *Statistics { return &Statistics{Min: math.Inf(1), Max: math.Inf(-1)} }

// measure returns the size of s, which may be nil, in bytes.
func (s *Statistics) measure() int {
	if s == nil {
		return 0
	}
	if s.hasRemainders() {
		return statisticsHeaderBytes + 8*len(s.buckets) + remaindersBytes
	}
	return statisticsHeaderBytes + 8*len(s.buckets)
}

func (s *Statistics) hasRemainders() bool { return s.minRemainder != 0 || s.maxRemainder != 0 }

// convertToInteger returns rounded, whose magnitude is at most 2^63, modulo 2^64.
func convertToInteger(rounded float64) int64 {
	if rounded == 1<<63 {
		return math.MinInt64
	}
	return int64(rounded)
}

// computeRemainder returns integer less its nearest double, which is from -512 to 512.
func computeRemainder(integer int64) int16 {
	return int16(integer - convertToInteger(float64(integer)))
}

// GetIntegerBounds returns the exact minimum and maximum. Each is 0 unless it is an int64 with a magnitude of at least 2^53.
func (s *Statistics) GetIntegerBounds() (minInteger, maxInteger int64) {
	restore := func(rounded float64, remainder int16) int64 {
		if magnitude := math.Abs(rounded); magnitude < minRoundedInteger || magnitude > 1<<63 || rounded == 1<<63 && remainder >= 0 {
			return 0
		}
		return convertToInteger(rounded) + int64(remainder)
	}
	return restore(s.Min, s.minRemainder), restore(s.Max, s.maxRemainder)
}

// extendBounds relies on rounding being monotonic: the remainders order only equal doubles.
func (s *Statistics) extendBounds(lower, upper float64, lowerRemainder, upperRemainder int16) {
	if lower < s.Min || lower == s.Min && lowerRemainder < s.minRemainder {
		s.minRemainder = lowerRemainder
	}
	if upper > s.Max || upper == s.Max && upperRemainder > s.maxRemainder {
		s.maxRemainder = upperRemainder
	}
	s.Min, s.Max = min(s.Min, lower), max(s.Max, upper)
}

// add adds count occurrences of value, which is finite, plus remainder.
func (s *Statistics) add(value float64, remainder int16, count uint64) {
	s.Count, s.Sum = s.Count+count, s.Sum+value*float64(count)
	s.extendBounds(value, value, remainder, remainder)
	key := getBucketKey(value)
	if len(s.buckets) > 0 {
		// Most values are in a range without an empty bucket, where the key gives the index.
		index := s.denseIndex + int(key>>bucketCountBits) - int(s.buckets[s.denseIndex]>>bucketCountBits)
		if uint(index) < uint(len(s.buckets)) && s.buckets[index]&^bucketCountMask == key {
			s.buckets[index] += count
			return
		}
	}
	index, _ := slices.BinarySearch(s.buckets, key)
	if s.denseIndex = index; index < len(s.buckets) && s.buckets[index]&^bucketCountMask == key {
		s.buckets[index] += count
	} else {
		s.buckets = slices.Insert(s.buckets, index, key+count)
	}
}

func (s *Statistics) merge(other *Statistics) {
	s.Count, s.Sum = s.Count+other.Count, s.Sum+other.Sum
	s.extendBounds(other.Min, other.Max, other.minRemainder, other.maxRemainder)
	index := 0
	for _, bucket := range other.buckets {
		key := bucket &^ bucketCountMask
		for index < len(s.buckets) && s.buckets[index] < key {
			index++
		}
		if index < len(s.buckets) && s.buckets[index]&^bucketCountMask == key {
			s.buckets[index] += bucket - key
		} else {
			s.buckets = slices.Insert(s.buckets, index, bucket)
		}
	}
}

// EstimatePercentile returns, within 1.6%, the least value that percent of the values do not exceed.
func (s *Statistics) EstimatePercentile(percent uint64) float64 {
	return s.estimateValue((s.Count*percent + 99) / 100)
}

// EstimateQuantile interpolates between the estimates of the two values around quantile, which is from 0 to 1.
func (s *Statistics) EstimateQuantile(quantile float64) float64 {
	index, weight := math.Modf(quantile * float64(s.Count-1))
	lower := s.Min
	if index > 0 {
		lower = s.estimateValue(uint64(index) + 1)
	}
	return lower*(1-weight) + s.estimateValue(uint64(index)+2)*weight
}

// MergeStatistics returns the statistics of the numbers of all parts.
func MergeStatistics(parts []*Statistics) *Statistics {
	merged := newStatistics()
	for _, part := range parts {
		merged.merge(part)
	}
	return merged
}

// estimateValue returns the value with rank, counted from 1.
func (s *Statistics) estimateValue(rank uint64) float64 {
	var passedCount uint64
	for _, bucket := range s.buckets {
		if passedCount += bucket & bucketCountMask; passedCount >= rank && rank < s.Count {
			return min(max(getBucketValue(bucket), s.Min), s.Max)
		}
	}
	return s.Max
}

// appendBinary appends measure() bytes: Count, Sum, Min, Max and the buckets, in 8 little-endian bytes each,
// and then the remainders in 2 each, unless both are 0.
func (s *Statistics) appendBinary(buffer []byte) []byte {
	if s == nil {
		return buffer
	}
	for _, words := range [][]uint64{{s.Count, math.Float64bits(s.Sum), math.Float64bits(s.Min), math.Float64bits(s.Max)}, s.buckets} {
		for _, word := range words {
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
		}
	}
	if s.hasRemainders() {
		buffer = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(buffer, uint16(s.minRemainder)), uint16(s.maxRemainder))
	}
	return buffer
}

// decodeStatistics is the inverse of appendBinary.
func decodeStatistics(data []byte) (*Statistics, error) {
	if len(data) == 0 {
		return nil, nil
	} else if len(data) < statisticsHeaderBytes || len(data)%remaindersBytes != 0 {
		return nil, errMalformedGroups
	}
	words := make([]uint64, len(data)/8)
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(data[8*index:])
	}
	s := &Statistics{Count: words[0], Sum: math.Float64frombits(words[1]), Min: math.Float64frombits(words[2]), Max: math.Float64frombits(words[3]), buckets: words[4:]}
	if remainders := data[8*len(words):]; len(remainders) > 0 {
		s.minRemainder, s.maxRemainder = int16(binary.LittleEndian.Uint16(remainders)), int16(binary.LittleEndian.Uint16(remainders[2:]))
	}
	return s, nil
}
