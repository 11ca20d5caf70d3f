package query

import (
	"context"
	"slices"
	"sync"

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

func (s *positionSet) add(position record.Position) {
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

// rowReceiver passes each row of a stream to visit once. Copies store their rows in
// different orders, so a call that replaces a failed one starts again, and the rows of earlier
// calls are dropped. Calls may overlap in time only if their targets are disjoint.
type rowReceiver struct {
	// visit also gets the number of rows so far, rows included.
	visit func(rows []record.Row, deliveredCount int) error
	// admitLargeFrame, unless nil, precedes the decoding of rows above LargeFrameBytes. release follows their visit.
	admitLargeFrame func(context.Context) (release func(), err error)

	mutex     sync.Mutex
	delivered positionSet
}

func (r *rowReceiver) beginCall() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delivered.sort()
}

func (r *rowReceiver) deliverRows(rows []record.Row) error {
	r.mutex.Lock()
	rows = slices.DeleteFunc(rows, func(row record.Row) bool { return r.delivered.contains(row.Position) })
	for index := range rows {
		r.delivered.add(rows[index].Position)
	}
	deliveredCount := r.delivered.count
	r.mutex.Unlock()
	if len(rows) == 0 {
		return nil
	}
	return r.visit(rows, deliveredCount)
}
