package page

// recentSecondCount is about the span of a merged segment of a busy partition.
const recentSecondCount = 256

// secondFilter is a superset of the seconds in which a page of version 1 has a row. Bit N below
// recentSecondCount is exact for N seconds before the newest row. The other 128 bits
// are a Bloom filter of the older seconds, which late replays make.
type secondFilter [recentSecondCount/64 + 2]uint64

// hashOldSecond returns the bit of second in each of the last two words of a secondFilter.
func hashOldSecond(second uint64) (firstBit, secondBit uint64) {
	hash := second * 0x9E3779B97F4A7C15
	return 1 << (hash >> 58), 1 << (hash >> 52 & 63)
}

// newSecondFilter returns the filter of times, of which the highest is maxTime.
func newSecondFilter(times []uint64, maxTime uint64) (filter secondFilter) {
	lastSecond := maxTime / NanosecondsPerSecond
	for _, time := range times {
		second := time / NanosecondsPerSecond
		if age := lastSecond - second; age < recentSecondCount {
			filter[age/64] |= 1 << (age % 64)
			continue
		}
		firstBit, secondBit := hashOldSecond(second)
		filter[len(filter)-2] |= firstBit
		filter[len(filter)-1] |= secondBit
	}
	return filter
}

// CanHaveSecond reports whether a row of the page can have a time in second. It requires IsVersion1.
func (e *Entry) CanHaveSecond(second uint64) bool {
	lastSecond := e.MaxTime / NanosecondsPerSecond
	if second > lastSecond || second < e.MinTime/NanosecondsPerSecond {
		return false
	}
	if age := lastSecond - second; age < recentSecondCount {
		return e.Filter[age/64]&(1<<(age%64)) != 0
	}
	firstBit, secondBit := hashOldSecond(second)
	return e.Filter[len(e.Filter)-2]&firstBit != 0 && e.Filter[len(e.Filter)-1]&secondBit != 0
}

// MaxSecondProbeCount bounds the seconds that are tested to narrow the times of one page.
const MaxSecondProbeCount = 64

// NarrowMaxTime returns an upper bound of the times of the page in [startTime, maxTime].
// isPossible is false if it has none.
func (e *Entry) NarrowMaxTime(startTime, maxTime uint64) (_ uint64, isPossible bool) {
	startTime, maxTime = max(startTime, e.MinTime), min(maxTime, e.MaxTime)
	for count := 0; e.IsVersion1 && count < MaxSecondProbeCount && maxTime >= max(startTime, NanosecondsPerSecond) && !e.CanHaveSecond(maxTime/NanosecondsPerSecond); count++ {
		maxTime -= maxTime%NanosecondsPerSecond + 1
	}
	return maxTime, maxTime >= startTime
}
