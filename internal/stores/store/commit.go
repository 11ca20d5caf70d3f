package store

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/storedir"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The stamp in the state file spares a restart a longer sweep, and may lag by this many tombstones.
const maxUnrecordedTombstoneCount = 64

// committer turns the pending files of a Set into segments, and writes its state file.
type committer struct {
	set *Set
	// lock serializes the additions to the directory, and guards lastID, state and isStateStored.
	lock          *semaphore.Weighted
	lastID        SegmentID
	state         state
	isStateStored bool
	// storedSequence is at most the sequence that a restart would find for each segment. Set.mutex guards it.
	storedSequence logpos.Sequence
}

// state is the content of the state file.
type state struct {
	// Start and Through are those of a Store.
	Start logpos.Offset
	// Through is a lower bound, which reveals the loss of the newest files.
	Through logpos.Offset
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
func (c *committer) writeStateFile(data []byte) error {
	replaceError := c.set.directory.WriteFile(stateFileName, data)
	if !c.isStateStored || !storedir.IsDiskFull(replaceError) {
		return replaceError
	}
	file, err := c.set.env.FS.OpenReadWrite(c.set.directory.JoinPath(stateFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(replaceError, err)
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = c.set.directory.SyncFile(file)
	}
	return errors.Join(err, file.Close())
}

// writeState durably records start, at least through, and the current stamp. The caller holds committer.lock.
func (c *committer) writeState(start, through logpos.Offset) error {
	c.set.mutex.Lock()
	view := c.set.manager.tombstones.View()
	next := state{Start: start, Through: through, LastID: c.lastID, Stamp: c.set.status.Scrubbed}
	if c := c.set.chains[""]; c != nil {
		next.Through = max(through, c.through)
	}
	if next.Stamp == watermark.Unbounded {
		next.Stamp = view.Stamp() // It applies to no file.
	}
	storedSequence, unblocksLinks := next.Stamp.Sequence, c.hasUnstoredLinksLocked(view.Truncate(next.Stamp.Sequence))
	// A damaged file without a stamp must not lower those of the others.
	if storedSequence < min(c.state.Stamp.Sequence, c.set.minWatermark.Sequence) {
		next.LastID, next.Stamp = c.state.LastID, c.state.Stamp
	}
	c.set.mutex.Unlock()
	payload, err := binary.Append(nil, binary.LittleEndian, &next)
	if err == nil {
		err = c.writeStateFile(storedir.SealPayload(stateMagic, payload))
	}
	if err != nil {
		return err
	}
	c.state, c.isStateStored = next, true
	c.set.mutex.Lock()
	c.storedSequence = storedSequence
	c.set.mutex.Unlock()
	if unblocksLinks {
		c.set.manager.changed.Notify()
	}
	return nil
}

// hasUnstoredLinksLocked reports whether a restart could find a file whose stamp is below a link entry of view.
func (c *committer) hasUnstoredLinksLocked(view *tombstone.View) bool {
	return len(c.set.segments)+len(c.set.pending.files) > 0 && view.LastLinkSequence() > c.storedSequence
}

// recordStamp writes the state file if its stamp is too old.
func (c *committer) recordStamp(ctx context.Context) error {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	c.set.mutex.Lock()
	view, recorded := c.set.manager.tombstones.View(), c.state.Stamp
	stamp := c.set.status.Scrubbed.Min(view.Stamp())
	isBehind := stamp.Rules > recorded.Rules ||
		stamp.Sequence > recorded.Sequence && view.CountAfter(recorded.Sequence)-view.CountAfter(stamp.Sequence) > maxUnrecordedTombstoneCount
	isDue := isBehind && stamp.Sequence >= recorded.Sequence && c.set.status.SegmentCount > 0 || c.hasUnstoredLinksLocked(view.Truncate(stamp.Sequence))
	c.set.mutex.Unlock()
	if !isDue {
		return nil
	}
	return c.writeState(c.state.Start, c.state.Through)
}

// storePendingStamps writes the state file if pendingFiles, whose IDs are assigned, have passed a link entry that
// their headers lack, or if there is none: an old copy of the directory must not look like one that has
// lost that file. It returns the sequence that a restart would find for them. The caller holds committer.lock.
func (c *committer) storePendingStamps(pendingFiles []*pendingFile) (sequence logpos.Sequence, err error) {
	sequence = math.MaxUint64
	isNeeded := !c.isStateStored
	c.set.mutex.Lock()
	for _, d := range pendingFiles {
		stored := d.file.Header().Stamp.Sequence
		sequence, isNeeded = min(sequence, stored), isNeeded || c.set.manager.tombstones.View().Truncate(d.stamp.Sequence).LastLinkSequence() > stored
	}
	c.set.mutex.Unlock()
	if !isNeeded {
		return sequence, nil
	}
	err = c.writeState(c.state.Start, c.state.Through)
	return max(sequence, c.state.Stamp.Sequence), err
}

var errSuperseded = status.Errorf(status.OutOfRange, "the segments of the store changed during the operation")

// publishFiles turns pendingFiles, which are durable, into segments of chain and passes them to
// installLocked. It fails unless isCurrentLocked, which runs first, returns true.
func (c *committer) publishFiles(ctx context.Context, chain *Chain, pendingFiles []*pendingFile, isCurrentLocked func() bool, installLocked func(...*entry)) error {
	if err := c.set.StoreDerivedLinks(); err != nil {
		return err
	}
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	c.set.mutex.Lock()
	isValid := c.set.chains[chain.name] == chain && isCurrentLocked()
	c.set.mutex.Unlock()
	if !isValid {
		return errSuperseded
	}
	entries := make([]*entry, len(pendingFiles))
	for index, d := range pendingFiles {
		c.lastID++
		entries[index] = &entry{id: c.lastID, chain: chain, offsets: d.file.Header().Offsets, file: d.file, verifiedAt: time.Now()}
	}
	storedSequence, err := c.storePendingStamps(pendingFiles)
	if err != nil {
		return err
	}
	for index, d := range pendingFiles {
		d.paths = append(d.paths, c.set.getPath(entries[index]))
		if err := c.set.env.FS.Rename(d.paths[0], d.paths[1]); err != nil {
			return err
		}
	}
	if err := c.set.directory.Sync(); err != nil {
		return err
	}
	for _, d := range pendingFiles {
		d.handle.commit(d.paths[1])
		c.set.manager.addedRows.addRows(d.file.Header().RowCount())
	}
	c.set.update(func() {
		if len(c.set.segments) == 0 || storedSequence < c.storedSequence {
			c.storedSequence = storedSequence
		}
		for index, d := range pendingFiles {
			entries[index].stamp = d.stamp
			c.set.addEntryLocked(entries[index])
			delete(c.set.pending.files, d)
		}
		installLocked(entries...)
	})
	return nil
}
