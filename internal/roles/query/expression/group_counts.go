package expression

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	typicalGroupBytes = 32
	// groupOverheadBytes is the memory of a group besides its key.
	groupOverheadBytes = 128
)

var errMalformedGroups = errors.New("malformed groups in a query response")

var groupKeySeed = maphash.MakeSeed()

// GroupCounter is the aggregate of the rows of one group.
type GroupCounter struct {
	Count uint64
	// Statistics is nil until a row has a number under task.Count.Measure.
	Statistics *Statistics
}

// GroupCounts counts rows by an encoded key, within MaxGroupCount and MaxResultBytes. It allocates
// nothing for a single group, because a count by service passes thousands through each node.
type GroupCounts struct {
	// Keys holds the key of each of counters, up to its element of keyEnds.
	Keys     []byte
	keyEnds  []uint32
	Counters []GroupCounter
	// slots is an open-addressing table of 1 plus the index of the first indexedCount groups.
	slots                         []uint32
	indexedCount, StatisticsBytes int
}

// GetKey returns the encoded key of the group with index.
func (g *GroupCounts) GetKey(index int) []byte {
	if index == 0 {
		return g.Keys[:g.keyEnds[0]]
	}
	return g.Keys[g.keyEnds[index-1]:g.keyEnds[index]]
}

// Reserve makes room for groupCount further groups.
func (g *GroupCounts) Reserve(groupCount int) {
	g.Keys, g.keyEnds, g.Counters = slices.Grow(g.Keys, groupCount*typicalGroupBytes), slices.Grow(g.keyEnds, groupCount), slices.Grow(g.Counters, groupCount)
}

// findSlot returns the slot of key, which is 0 if g lacks it.
func (g *GroupCounts) findSlot(key []byte) *uint32 {
	if 2*len(g.Counters) >= len(g.slots) {
		g.slots, g.indexedCount = make([]uint32, 4<<bits.Len(uint(cap(g.Counters)))), 0
	}
	for ; g.indexedCount < len(g.Counters); g.indexedCount++ {
		*g.probeSlots(g.GetKey(g.indexedCount)) = uint32(g.indexedCount + 1)
	}
	return g.probeSlots(key)
}

func (g *GroupCounts) probeSlots(key []byte) *uint32 {
	for position := maphash.Bytes(groupKeySeed, key); ; position++ {
		if slot := &g.slots[position&uint64(len(g.slots)-1)]; *slot == 0 || bytes.Equal(g.GetKey(int(*slot-1)), key) {
			return slot
		}
	}
}

// appendDistinct adds a group whose key g lacks.
func (g *GroupCounts) appendDistinct(key []byte, counter GroupCounter) error {
	g.Keys, g.Counters, g.StatisticsBytes = append(g.Keys, key...), append(g.Counters, counter), g.StatisticsBytes+counter.Statistics.measure()
	g.keyEnds = append(g.keyEnds, uint32(len(g.Keys)))
	return g.checkLimits()
}

func (g *GroupCounts) checkLimits() error {
	if len(g.Counters) > MaxGroupCount || len(g.Keys)+g.StatisticsBytes > MaxResultBytes {
		return status.Errorf(status.LimitExceeded,
			"the result has more than %d groups or %d bytes of group keys and statistics: add filters, group by fewer keys or raise step", MaxGroupCount, MaxResultBytes)
	}
	return nil
}

// findGroup returns the index of the group with key, which it creates if necessary.
func (g *GroupCounts) findGroup(key []byte) (index int, err error) {
	slot := g.findSlot(key)
	if *slot == 0 {
		err = g.appendDistinct(key, GroupCounter{})
		*slot, g.indexedCount = uint32(len(g.Counters)), len(g.Counters)
	}
	return int(*slot - 1), err
}

// addNumber adds count occurrences of value to the statistics of counter, which belongs to g.
func (g *GroupCounts) addNumber(counter *GroupCounter, value float64, remainder int16, count uint64) error {
	previousBytes := counter.Statistics.measure()
	if counter.Statistics == nil {
		counter.Statistics = newStatistics()
	}
	counter.Statistics.add(value, remainder, count)
	if counter.Statistics.measure() == previousBytes {
		return nil
	}
	g.StatisticsBytes += counter.Statistics.measure() - previousBytes
	return g.checkLimits()
}

// mergeCounter adds other, which must not be used afterwards, to counter, which belongs to g.
func (g *GroupCounts) mergeCounter(counter *GroupCounter, other GroupCounter) error {
	previousBytes := counter.Statistics.measure()
	if counter.Count += other.Count; counter.Statistics == nil {
		counter.Statistics = other.Statistics
	} else if other.Statistics != nil {
		counter.Statistics.merge(other.Statistics)
	}
	g.StatisticsBytes += counter.Statistics.measure() - previousBytes
	return g.checkLimits()
}

// Add merges added into the group with key.
func (g *GroupCounts) Add(key []byte, added GroupCounter) error {
	index, err := g.findGroup(key)
	if err != nil {
		return err
	}
	return g.mergeCounter(&g.Counters[index], added)
}

// Merge adds the counts of other, which must not be used afterwards.
func (g *GroupCounts) Merge(other *GroupCounts) (err error) {
	if len(g.Counters) == 0 {
		*g = *other
		return nil
	}
	for index := 0; err == nil && index < len(other.Counters); index++ {
		err = g.Add(other.GetKey(index), other.Counters[index])
	}
	return err
}

// AppendGroup appends one group in the form that AddBinary reads.
func AppendGroup(buffer, key []byte, counter GroupCounter) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
	buffer = counter.Statistics.appendBinary(binary.AppendUvarint(buffer, uint64(counter.Statistics.measure())))
	return binary.AppendUvarint(buffer, counter.Count)
}

// cutSizedBytes splits data after a size (uvarint) and that many bytes. rest is nil if data is too short.
func cutSizedBytes(data []byte) (content, rest []byte) {
	size, start := binary.Uvarint(data)
	if start <= 0 || size > uint64(len(data)-start) {
		return nil, nil
	}
	return data[start : start+int(size)], data[start+int(size):]
}

// AddBinary adds the outputs of appendGroup for keys that g lacks.
func (g *GroupCounts) AddBinary(data []byte) error {
	for g.Reserve(len(data) / typicalGroupBytes); len(data) > 0; {
		key, rest := cutSizedBytes(data)
		encodedStatistics, rest := cutSizedBytes(rest)
		count, countSize := binary.Uvarint(rest)
		statistics, err := decodeStatistics(encodedStatistics)
		if err != nil || countSize <= 0 {
			return errMalformedGroups
		}
		if err := g.appendDistinct(key, GroupCounter{count, statistics}); err != nil {
			return err
		}
		data = rest[countSize:]
	}
	return nil
}

// Measure approximates the memory of g and of its frame, in bytes.
func (g *GroupCounts) Measure() int {
	return 2*len(g.Keys) + g.StatisticsBytes + groupOverheadBytes*len(g.Counters)
}
