package segment

// secondRange is the seconds since the Unix epoch in [first, end).
type secondRange struct{ first, end uint64 }

var allSeconds = secondRange{0, secondLimit}

func (r secondRange) contains(second uint64) bool { return second >= r.first && second < r.end }

func (r secondRange) isEmpty() bool { return r.first >= r.end }

func (r secondRange) countSeconds() uint64 { return r.end - min(r.first, r.end) }

func (r secondRange) intersect(other secondRange) secondRange {
	return secondRange{max(r.first, other.first), min(r.end, other.end)}
}

func (r secondRange) getTimes() TimeRange {
	switch {
	case r.isEmpty() || r.first >= secondLimit:
		return noTimes
	case r.end >= secondLimit:
		return TimeRange{r.first * nanosecondsPerSecond, allTimes.MaxTime}
	}
	return TimeRange{r.first * nanosecondsPerSecond, r.end*nanosecondsPerSecond - 1}
}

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
	lastSecond := maxTime / nanosecondsPerSecond
	for _, time := range times {
		second := time / nanosecondsPerSecond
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

// canHaveSecond reports whether a row of the page can have a time in second. It requires isVersion1.
func (e *pageEntry) canHaveSecond(second uint64) bool {
	lastSecond := e.maxTime / nanosecondsPerSecond
	if second > lastSecond || second < e.minTime/nanosecondsPerSecond {
		return false
	}
	if age := lastSecond - second; age < recentSecondCount {
		return e.filter[age/64]&(1<<(age%64)) != 0
	}
	firstBit, secondBit := hashOldSecond(second)
	return e.filter[len(e.filter)-2]&firstBit != 0 && e.filter[len(e.filter)-1]&secondBit != 0
}

// maxSecondProbeCount bounds the seconds that are tested to narrow the times of one page.
const maxSecondProbeCount = 64

// narrowMaxTime returns an upper bound of the times of the page in [startTime, maxTime].
// isPossible is false if it has none.
func (e *pageEntry) narrowMaxTime(startTime, maxTime uint64) (_ uint64, isPossible bool) {
	startTime, maxTime = max(startTime, e.minTime), min(maxTime, e.maxTime)
	for count := 0; e.isVersion1 && count < maxSecondProbeCount && maxTime >= max(startTime, nanosecondsPerSecond) && !e.canHaveSecond(maxTime/nanosecondsPerSecond); count++ {
		maxTime -= maxTime%nanosecondsPerSecond + 1
	}
	return maxTime, maxTime >= startTime
}
