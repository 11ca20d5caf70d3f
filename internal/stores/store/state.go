package store

import (
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/storedir"
	"github.com/torvik/tombline/internal/stores/tombstone"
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
	payload, err := storedir.UnsealPayload(stateMagic, data)
	if err == nil {
		_, err = binary.Decode(payload, binary.LittleEndian, &decoded)
	}
	return decoded, err
}

// writeStateFile replaces the state file with data. A drop must free a full disk, so the
// file is then overwritten in place: its length is fixed and within one sector.
func (s *Set) writeStateFile(data []byte) error {
	replaceError := s.directory.WriteFile(stateFileName, data)
	if !s.isStateStored || !storedir.IsDiskFull(replaceError) {
		return replaceError
	}
	file, err := s.env.FS.OpenReadWrite(s.directory.JoinPath(stateFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(replaceError, err)
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = s.directory.SyncFile(file)
	}
	return errors.Join(err, file.Close())
}

// writeState durably records start, at least through, and the current stamp. The caller holds commitLock.
func (s *Set) writeState(start, through uint64) error {
	s.mutex.Lock()
	view := s.manager.tombstones.View()
	next := state{Start: start, Through: through, LastID: s.lastID, Stamp: s.status.Scrubbed}
	if c := s.chains[""]; c != nil {
		next.Through = max(through, c.through)
	}
	if next.Stamp == watermark.Unbounded {
		next.Stamp = view.Stamp() // It applies to no file.
	}
	storedSequence, unblocksLinks := next.Stamp.Sequence, s.hasUnstoredLinksLocked(view.Truncate(next.Stamp.Sequence))
	// A damaged file without a stamp must not lower those of the others.
	if storedSequence < min(s.state.Stamp.Sequence, s.floor.Sequence) {
		next.LastID, next.Stamp = s.state.LastID, s.state.Stamp
	}
	s.mutex.Unlock()
	payload, err := binary.Append(nil, binary.LittleEndian, &next)
	if err == nil {
		err = s.writeStateFile(storedir.SealPayload(stateMagic, payload))
	}
	if err != nil {
		return err
	}
	s.state, s.isStateStored = next, true
	s.mutex.Lock()
	s.storedSequence = storedSequence
	s.mutex.Unlock()
	if unblocksLinks {
		s.manager.changed.Notify()
	}
	return nil
}

// hasUnstoredLinksLocked reports whether a restart could find a file whose stamp is below a link entry of view.
func (s *Set) hasUnstoredLinksLocked(view *tombstone.View) bool {
	return len(s.segments)+len(s.drafts) > 0 && view.LastLinkSequence() > s.storedSequence
}

// recordStamp writes the state file if its stamp is too old.
func (s *Set) recordStamp(ctx context.Context) error {
	if err := s.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitLock.Release(1)
	s.mutex.Lock()
	view, recorded := s.manager.tombstones.View(), s.state.Stamp
	stamp := s.status.Scrubbed.Min(view.Stamp())
	isBehind := stamp.Rules > recorded.Rules ||
		stamp.Sequence > recorded.Sequence && view.CountAfter(recorded.Sequence)-view.CountAfter(stamp.Sequence) > maxUnrecordedTombstoneCount
	isDue := isBehind && stamp.Sequence >= recorded.Sequence && s.status.SegmentCount > 0 || s.hasUnstoredLinksLocked(view.Truncate(stamp.Sequence))
	s.mutex.Unlock()
	if !isDue {
		return nil
	}
	return s.writeState(s.state.Start, s.state.Through)
}

// storeDraftStamps writes the state file if drafts, whose IDs are assigned, have passed a link entry that
// their headers lack, or if there is none: an old copy of the directory must not look like one that has
// lost that file. It returns the sequence that a restart would find for them. The caller holds commitLock.
func (s *Set) storeDraftStamps(drafts []*draft) (sequence uint64, err error) {
	sequence = math.MaxUint64
	isNeeded := !s.isStateStored
	s.mutex.Lock()
	for _, d := range drafts {
		stored := d.file.Header().Stamp.Sequence
		sequence, isNeeded = min(sequence, stored), isNeeded || s.manager.tombstones.View().Truncate(d.stamp.Sequence).LastLinkSequence() > stored
	}
	s.mutex.Unlock()
	if !isNeeded {
		return sequence, nil
	}
	err = s.writeState(s.state.Start, s.state.Through)
	return max(sequence, s.state.Stamp.Sequence), err
}
