package query

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
)

const typicalGroupBytes = 32

var groupKeySeed = maphash.MakeSeed()

// groupCounter is the aggregate of the rows of one group.
type groupCounter struct {
	count uint64
	// statistics is nil until a row has a number under task.Measure.
	statistics *Statistics
}

// groupCounts counts rows by an encoded key, within MaxGroupCount and MaxResultBytes. It allocates
// nothing for a single group, because a count by service passes thousands through each node.
type groupCounts struct {
	// keys holds the key of each of counters, up to its element of keyEnds.
	keys     []byte
	keyEnds  []uint32
	counters []groupCounter
	// slots is an open-addressing table of 1 plus the index of the first indexedCount groups.
	slots                         []uint32
	indexedCount, statisticsBytes int
}

func (g *groupCounts) getKey(index int) []byte {
	if index == 0 {
		return g.keys[:g.keyEnds[0]]
	}
	return g.keys[g.keyEnds[index-1]:g.keyEnds[index]]
}

// reserve makes room for groupCount further groups.
func (g *groupCounts) reserve(groupCount int) {
	g.keys, g.keyEnds, g.counters = slices.Grow(g.keys, groupCount*typicalGroupBytes), slices.Grow(g.keyEnds, groupCount), slices.Grow(g.counters, groupCount)
}

// findSlot returns the slot of key, which is 0 if g lacks it.
func (g *groupCounts) findSlot(key []byte) *uint32 {
	if 2*len(g.counters) >= len(g.slots) {
		g.slots, g.indexedCount = make([]uint32, 4<<bits.Len(uint(cap(g.counters)))), 0
	}
	for ; g.indexedCount < len(g.counters); g.indexedCount++ {
		*g.probeSlots(g.getKey(g.indexedCount)) = uint32(g.indexedCount + 1)
	}
	return g.probeSlots(key)
}

func (g *groupCounts) probeSlots(key []byte) *uint32 {
	for position := maphash.Bytes(groupKeySeed, key); ; position++ {
		if slot := &g.slots[position&uint64(len(g.slots)-1)]; *slot == 0 || bytes.Equal(g.getKey(int(*slot-1)), key) {
			return slot
		}
	}
}

// appendDistinct adds a group whose key g lacks.
func (g *groupCounts) appendDistinct(key []byte, counter groupCounter) error {
	g.keys, g.counters, g.statisticsBytes = append(g.keys, key...), append(g.counters, counter), g.statisticsBytes+counter.statistics.measure()
	g.keyEnds = append(g.keyEnds, uint32(len(g.keys)))
	return g.checkLimits()
}

func (g *groupCounts) checkLimits() error {
	if len(g.counters) > MaxGroupCount || len(g.keys)+g.statisticsBytes > MaxResultBytes {
		return status.Errorf(status.LimitExceeded,
			"the result has more than %d groups or %d bytes of group keys and statistics: add filters, group by fewer keys or raise step", MaxGroupCount, MaxResultBytes)
	}
	return nil
}

// findGroup returns the index of the group with key, which it creates if necessary.
func (g *groupCounts) findGroup(key []byte) (index int, err error) {
	slot := g.findSlot(key)
	if *slot == 0 {
		err = g.appendDistinct(key, groupCounter{})
		*slot, g.indexedCount = uint32(len(g.counters)), len(g.counters)
	}
	return int(*slot - 1), err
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
	index, err := g.findGroup(key)
	if err != nil {
		return err
	}
	return g.mergeCounter(&g.counters[index], added)
}

// merge adds the counts of other, which must not be used afterwards.
func (g *groupCounts) merge(other *groupCounts) (err error) {
	if len(g.counters) == 0 {
		*g = *other
		return nil
	}
	for index := 0; err == nil && index < len(other.counters); index++ {
		err = g.add(other.getKey(index), other.counters[index])
	}
	return err
}

func appendGroup(buffer, key []byte, counter groupCounter) []byte {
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

// addBinary adds the outputs of appendGroup for keys that g lacks.
func (g *groupCounts) addBinary(data []byte) error {
	for g.reserve(len(data) / typicalGroupBytes); len(data) > 0; {
		key, rest := cutSizedBytes(data)
		encodedStatistics, rest := cutSizedBytes(rest)
		count, countSize := binary.Uvarint(rest)
		statistics, err := decodeStatistics(encodedStatistics)
		if err != nil || countSize <= 0 {
			return errMalformedResponse
		}
		if err := g.appendDistinct(key, groupCounter{count, statistics}); err != nil {
			return err
		}
		data = rest[countSize:]
	}
	return nil
}
