package fanout

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// positionSet holds positions in 4 bytes each. Adding one only appends it: contains
// finds it after the next call of sort. The zero value is ready for use.
type positionSet struct {
	// groups is keyed by a position without the low 16 bits of its offset and its ordinal.
	groups map[record.Position]*positionGroup
	count  int
}

type positionGroup struct {
	lowBits     []uint32
	sortedCount int
}

func splitPosition(position record.Position) (key record.Position, lowBits uint32) {
	key = record.Position{Partition: position.Partition, Offset: position.Offset >> 16, Ordinal: position.Ordinal >> 16}
	return key, uint32(position.Offset)<<16 | position.Ordinal&0xFFFF
}

// RepeatablePosition is that of a row which a stream may deliver more than once. No record has it.
var RepeatablePosition = record.Position{Ordinal: math.MaxUint32}

func (s *positionSet) add(position record.Position) {
	if position == RepeatablePosition {
		return
	}
	key, lowBits := splitPosition(position)
	s.addToGroup(key, lowBits)
}

func (s *positionSet) addAll(other *positionSet) {
	for key, group := range other.groups {
		s.addToGroup(key, group.lowBits...)
	}
}

func (s *positionSet) addToGroup(key record.Position, lowBits ...uint32) {
	group := s.groups[key]
	if group == nil {
		if s.groups == nil {
			s.groups = map[record.Position]*positionGroup{}
		}
		group = new(positionGroup)
		s.groups[key] = group
	}
	group.lowBits = append(group.lowBits, lowBits...)
	s.count += len(lowBits)
}

func (s *positionSet) sort() {
	for _, group := range s.groups {
		if group.sortedCount < len(group.lowBits) {
			slices.Sort(group.lowBits)
			group.sortedCount = len(group.lowBits)
		}
	}
}

func (s *positionSet) contains(position record.Position) (isFound bool) {
	key, lowBits := splitPosition(position)
	if group := s.groups[key]; group != nil {
		_, isFound = slices.BinarySearch(group.lowBits[:group.sortedCount], lowBits)
	}
	return isFound
}
