package query

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/status"
)

const maxReservedGroupCount, maxCounterBatchSize = 1 << 13, 256

// groupCounter is the aggregate of the rows of one group.
type groupCounter struct {
	count uint64
	// statistics is nil until a row has a number under task.Measure.
	statistics *Statistics
}

// groupCounts counts rows by an encoded key, within MaxGroupCount and MaxResultBytes.
type groupCounts struct {
	counts                    map[string]*groupCounter
	keyBytes, statisticsBytes int
	// unusedCounters is the rest of the last allocation of counters.
	unusedCounters []groupCounter
}

// reserve sizes an empty g for groupCount groups. Growing to that size costs more than filling it.
func (g *groupCounts) reserve(groupCount int) {
	if len(g.counts) == 0 {
		g.counts = make(map[string]*groupCounter, min(groupCount, maxReservedGroupCount))
	}
}

func (g *groupCounts) checkLimits() error {
	if len(g.counts) > MaxGroupCount || g.keyBytes+g.statisticsBytes > MaxResultBytes {
		return status.Errorf(status.LimitExceeded,
			"the result has more than %d groups or %d bytes of group keys and statistics: add filters, group by fewer keys or raise step", MaxGroupCount, MaxResultBytes)
	}
	return nil
}

// findCounter returns the counter of key, which it creates if necessary.
func (g *groupCounts) findCounter(key []byte) (*groupCounter, error) {
	if counter := g.counts[string(key)]; counter != nil {
		return counter, nil
	}
	if g.counts == nil {
		g.counts = map[string]*groupCounter{}
	}
	if len(g.unusedCounters) == 0 {
		g.unusedCounters = make([]groupCounter, min(len(g.counts)+1, maxCounterBatchSize))
	}
	counter := &g.unusedCounters[0]
	g.unusedCounters = g.unusedCounters[1:]
	g.counts[string(key)], g.keyBytes = counter, g.keyBytes+len(key)
	return counter, g.checkLimits()
}

// addNumber adds count occurrences of value to the statistics of counter, which belongs to g.
func (g *groupCounts) addNumber(counter *groupCounter, value float64, count uint64) error {
	previousBytes := counter.statistics.measure()
	if counter.statistics == nil {
		counter.statistics = newStatistics()
	}
	counter.statistics.add(value, count)
	g.statisticsBytes += counter.statistics.measure() - previousBytes
	return g.checkLimits()
}

// mergeCounter adds other, which must not be used afterwards, to counter, which belongs to g.
func (g *groupCounts) mergeCounter(counter *groupCounter, other groupCounter) error {
	previousBytes := counter.statistics.measure()
	if counter.count += other.count; counter.statistics == nil {
		counter.statistics = other.statistics
	} else if other.statistics != nil {
		counter.statistics.merge(other.statistics)
	}
	g.statisticsBytes += counter.statistics.measure() - previousBytes
	return g.checkLimits()
}

func (g *groupCounts) add(key []byte, added groupCounter) error {
	counter, err := g.findCounter(key)
	if err != nil {
		return err
	}
	return g.mergeCounter(counter, added)
}

// merge adds the counts of other, which must not be used afterwards.
func (g *groupCounts) merge(other *groupCounts) (err error) {
	if len(g.counts) == 0 {
		*g = *other
		return nil
	}
	for key, counter := range other.counts {
		if existing := g.counts[key]; existing != nil {
			err = g.mergeCounter(existing, *counter)
		} else {
			err = g.add([]byte(key), *counter)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func appendGroup(buffer []byte, key string, counter groupCounter) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
	buffer = counter.statistics.appendBinary(binary.AppendUvarint(buffer, uint64(counter.statistics.measure())))
	return binary.AppendUvarint(buffer, counter.count)
}

// cutSizedBytes splits data after a size (uvarint) and that many bytes. rest is nil if data is too short.
func cutSizedBytes(data []byte) (content, rest []byte) {
	size, start := binary.Uvarint(data)
	if start <= 0 || size > uint64(len(data)-start) {
		return nil, nil
	}
	return data[start : start+int(size)], data[start+int(size):]
}

// addBinary adds the outputs of appendGroup.
func (g *groupCounts) addBinary(data []byte) error {
	const typicalGroupBytes = 32
	for g.reserve(len(data) / typicalGroupBytes); len(data) > 0; {
		key, rest := cutSizedBytes(data)
		encodedStatistics, rest := cutSizedBytes(rest)
		count, countSize := binary.Uvarint(rest)
		statistics, err := decodeStatistics(encodedStatistics)
		if err != nil || countSize <= 0 {
			return errMalformedResponse
		}
		if err := g.add(key, groupCounter{count, statistics}); err != nil {
			return err
		}
		data = rest[countSize:]
	}
	return nil
}
