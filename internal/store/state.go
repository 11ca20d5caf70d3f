package store

import (
	"context"
	"encoding/binary"

	"github.com/torvik/tombline/internal/watermark"
)

// The stamp in the state file spares a restart a longer sweep, and may lag by this many tombstones.
const maxUnrecordedTombstoneCount = 64

// state is the content of the state file.
type state struct {
	// Start and Through are those of a Store.
	Start uint64
	// Through is a lower bound, which reveals the loss of the newest files.
	Through uint64
	// Stamp holds for every file with an ID of at most LastID.
	LastID SegmentID
	Stamp  watermark.Stamp
}

func decodeState(data []byte) (state, error) {
	var decoded state
	payload, err := unsealPayload(stateMagic, data)
	if err == nil {
		_, err = binary.Decode(payload, binary.LittleEndian, &decoded)
	}
	return decoded, err
}

// writeState durably records start, through and the current stamp. The caller holds commitSlot.
func (s *Set) writeState(start, through uint64) error {
	s.mutex.Lock()
	next := state{Start: start, Through: through, LastID: s.lastID, Stamp: s.status.Scrubbed}
	if c := s.chains[""]; c != nil {
		next.Through = max(through, c.through)
	}
	s.mutex.Unlock()
	// An empty store says nothing about later files, so its stamp is never used.
	next.Stamp = next.Stamp.Min(s.manager.tombstones.View().Stamp())
	payload, err := binary.Append(nil, binary.LittleEndian, &next)
	if err == nil {
		err = s.writeFile(stateFileName, sealPayload(stateMagic, payload))
	}
	if err == nil {
		s.state = next
	}
	return err
}

// recordStamp writes the state file if its stamp is too old.
func (s *Set) recordStamp(ctx context.Context) error {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitSlot.Release(1)
	current, view, recorded := s.Status(), s.manager.tombstones.View(), s.state.Stamp
	stamp := current.Scrubbed.Min(view.Stamp())
	isStale := stamp.Rules > recorded.Rules ||
		stamp.Sequence > recorded.Sequence && view.CountAfter(recorded.Sequence)-view.CountAfter(stamp.Sequence) > maxUnrecordedTombstoneCount
	if current.SegmentCount == 0 || !isStale {
		return nil
	}
	return s.writeState(s.state.Start, s.state.Through)
}
