package store

import (
	"cmp"
	"container/list"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/storedir"
)

const (
	// maxPassDuration is the longest time that a set plans for verifying all of its segments.
	// It leaves over half of a week for downtime and for a disk that is slower than planned.
	maxPassDuration = 3 * 24 * time.Hour
	// verificationSaveInterval is the least time between two writes of the verification file, for each 1,000 segments.
	verificationSaveInterval = 10 * time.Second
	// minVerifyPause is the shortest pause between two reads of a verification.
	minVerifyPause = 100 * time.Millisecond
)

// verifier checks the checksums of the segments of a Set in the background.
type verifier struct {
	set *Set

	// The verification task owns the next three fields.
	// A segment that was last verified before openedAt is due.
	openedAt, savedAt time.Time
	// nextReadTime is when the bytes that were read so far are within the rate.
	nextReadTime time.Time

	// Set.mutex guards the fields below.
	// queue holds the intact segments of the chains, the least recently verified first.
	queue list.List
	// isUnsaved is set while the verification file lacks a result.
	isUnsaved bool
}

// verificationRecord is the stored state of one segment.
type verificationRecord struct {
	ID SegmentID
	// Age is the time from the last verification to the write of the file.
	Age       time.Duration
	IsCorrupt bool
}

// runVerification verifies the segment whose last verification is the oldest, if it is due.
func (v *verifier) runVerification(ctx context.Context) (time.Duration, error) {
	var oldest *entry
	delay := never
	v.set.mutex.Lock()
	if front := v.queue.Front(); front != nil {
		oldest = front.Value.(*entry)
	}
	isUnsaved, saveInterval := v.isUnsaved, verificationSaveInterval*time.Duration(1+len(v.set.segments)/1000)
	if oldest != nil && oldest.verifiedAt.Before(v.openedAt) {
		delay = 0
	} else if oldest != nil {
		delay = v.set.manager.config.VerifyInterval - time.Since(oldest.verifiedAt)
	}
	v.set.mutex.Unlock()

	if isUnsaved {
		remaining := saveInterval - time.Since(v.savedAt)
		if remaining <= 0 {
			v.savedAt = time.Now()
			v.saveVerification()
			return 0, nil
		}
		delay = min(delay, remaining)
	}
	if delay > 0 {
		return delay, nil
	}
	// The segment is not pinned: its removal ends the verification.
	err := v.verifyEntry(oldest, func(readBytes int) error { return v.paceVerification(ctx, readBytes) })
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, os.ErrClosed) {
		return 0, nil
	}
	return 0, err
}

// paceVerification waits until readBytes are within the rate of the set: its share of
// Config.VerifyBytesPerSecond, or what it needs for a pass in maxPassDuration.
func (v *verifier) paceVerification(ctx context.Context, readBytes int) error {
	v.set.manager.metrics.verifiedBytes.Add(float64(readBytes))
	share := float64(v.set.manager.config.VerifyBytesPerSecond) / float64(max(len(v.set.manager.listSets()), 1))
	bytesPerSecond := max(share, float64(v.set.Status().StoredBytes)/maxPassDuration.Seconds())
	if earliest := time.Now().Add(-time.Second); v.nextReadTime.Before(earliest) {
		v.nextReadTime = earliest
	}
	v.nextReadTime = v.nextReadTime.Add(time.Duration(float64(readBytes) / bytesPerSecond * float64(time.Second)))
	if pause := time.Until(v.nextReadTime); pause >= minVerifyPause {
		return platform.Sleep(ctx, pause)
	}
	return ctx.Err()
}

func (v *verifier) verifyEntry(e *entry, pace func(readBytes int) error) error {
	if err := cmp.Or(e.file.Verify(pace), v.checkDirectoryEntry(e)); err != nil {
		return v.set.checkReadError(e, err)
	}
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	e.verifiedAt, v.isUnsaved = time.Now(), true
	v.queue.MoveToBack(e.queued)
	return nil
}

// checkDirectoryEntry returns segment.ErrCorrupt if another program has deleted the file of e, which only its descriptor then keeps.
func (v *verifier) checkDirectoryEntry(e *entry) error {
	_, err := v.set.env.FS.Stat(v.set.getPath(e))
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	if errors.Is(err, os.ErrNotExist) && !e.isRetired {
		return fmt.Errorf("%w: its file was deleted while it was open", segment.ErrCorrupt)
	}
	return nil
}

// getVerificationAge returns the longest time since the verification of an intact segment.
func (v *verifier) getVerificationAge() (age time.Duration) {
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	if front := v.queue.Front(); front != nil {
		age = time.Since(front.Value.(*entry).verifiedAt)
	}
	return age
}

// saveVerification writes the verification file. An error, such as a full disk, only delays that.
func (v *verifier) saveVerification() {
	v.set.mutex.Lock()
	records := make([]verificationRecord, 0, len(v.set.segments))
	for _, e := range v.set.segments {
		records = append(records, verificationRecord{ID: e.id, Age: time.Since(e.verifiedAt), IsCorrupt: e.isCorrupt})
	}
	v.isUnsaved = false
	v.set.mutex.Unlock()
	payload, err := binary.Append(binary.LittleEndian.AppendUint64(nil, uint64(v.set.env.Now().UnixNano())), binary.LittleEndian, records)
	if err != nil || v.set.directory.WriteFile(verificationFileName, storedir.SealPayload(verificationMagic, payload)) != nil {
		v.set.mutex.Lock()
		defer v.set.mutex.Unlock()
		v.isUnsaved = true
	}
}

// readVerification returns no records if the file is missing or unreadable.
func (v *verifier) readVerification() (records []verificationRecord, savedAt time.Time) {
	payload, err := platform.ReadFile(v.set.env.FS, v.set.directory.JoinPath(verificationFileName))
	if err == nil {
		payload, err = storedir.UnsealPayload(verificationMagic, payload)
	}
	if err != nil || len(payload) < 8 {
		return nil, time.Time{}
	}
	records = make([]verificationRecord, (len(payload)-8)/binary.Size(verificationRecord{}))
	_, _ = binary.Decode(payload[8:], binary.LittleEndian, records) // The payload has that many records.
	return records, time.Unix(0, int64(binary.LittleEndian.Uint64(payload)))
}

// loadVerification sorts entries into the order of the pass that a restart has interrupted, and
// restores the damage that it had found. A segment without a record counts as just due.
func (v *verifier) loadVerification(entries []*entry) {
	now := time.Now()
	v.openedAt = now
	byID := map[SegmentID]*entry{}
	for _, e := range entries {
		byID[e.id], e.verifiedAt = e, now.Add(-v.set.manager.config.VerifyInterval)
	}
	records, savedAt := v.readVerification()
	// The lower bound makes each segment due, and makes Send verify it, whatever the wall clock says.
	downtime := max(v.set.env.Now().Sub(savedAt), sendVerifyInterval)
	for _, stored := range records {
		e := byID[stored.ID]
		if e == nil {
			continue
		}
		e.verifiedAt = now.Add(-stored.Age).Add(-downtime)
		if stored.IsCorrupt && !e.isCorrupt {
			e.isCorrupt = true
			v.set.reportCorruption(e, fmt.Errorf("%w: it was found damaged before the restart", segment.ErrCorrupt))
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int {
		return cmp.Or(a.verifiedAt.Compare(b.verifiedAt), cmp.Compare(b.offsets.Through, a.offsets.Through))
	})
}
