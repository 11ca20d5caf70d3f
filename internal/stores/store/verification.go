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

// verificationProgress belongs to the verification task.
type verificationProgress struct {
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
func (s *Set) runVerification(ctx context.Context) (time.Duration, error) {
	progress := &s.verification
	var oldest *entry
	delay := never
	s.mutex.Lock()
	if front := progress.queue.Front(); front != nil {
		oldest = front.Value.(*entry)
	}
	isUnsaved, saveInterval := progress.isUnsaved, verificationSaveInterval*time.Duration(1+len(s.segments)/1000)
	if oldest != nil && oldest.verifiedAt.Before(progress.openedAt) {
		delay = 0
	} else if oldest != nil {
		delay = s.manager.config.VerifyInterval - time.Since(oldest.verifiedAt)
	}
	s.mutex.Unlock()

	if isUnsaved {
		remaining := saveInterval - time.Since(progress.savedAt)
		if remaining <= 0 {
			progress.savedAt = time.Now()
			s.saveVerification()
			return 0, nil
		}
		delay = min(delay, remaining)
	}
	if delay > 0 {
		return delay, nil
	}
	// The segment is not pinned: its removal ends the verification.
	err := s.verifyEntry(oldest, func(readBytes int) error { return s.paceVerification(ctx, readBytes) })
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, os.ErrClosed) {
		return 0, nil
	}
	return 0, err
}

// paceVerification waits until readBytes are within the rate of the set: its share of
// Config.VerifyBytesPerSecond, or what it needs for a pass in maxPassDuration.
func (s *Set) paceVerification(ctx context.Context, readBytes int) error {
	s.manager.metrics.verifiedBytes.Add(float64(readBytes))
	share := float64(s.manager.config.VerifyBytesPerSecond) / float64(max(len(s.manager.listSets()), 1))
	bytesPerSecond := max(share, float64(s.Status().StoredBytes)/maxPassDuration.Seconds())
	progress := &s.verification
	if earliest := time.Now().Add(-time.Second); progress.nextReadTime.Before(earliest) {
		progress.nextReadTime = earliest
	}
	progress.nextReadTime = progress.nextReadTime.Add(time.Duration(float64(readBytes) / bytesPerSecond * float64(time.Second)))
	if pause := time.Until(progress.nextReadTime); pause >= minVerifyPause {
		return platform.Sleep(ctx, pause)
	}
	return ctx.Err()
}

func (s *Set) verifyEntry(e *entry, pace func(readBytes int) error) error {
	if err := e.file.Verify(pace); err != nil {
		return s.checkReadError(e, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.verifiedAt, s.verification.isUnsaved = time.Now(), true
	s.verification.queue.MoveToBack(e.queued)
	return nil
}

// getVerificationAge returns the longest time since the verification of an intact segment.
func (s *Set) getVerificationAge() (age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if front := s.verification.queue.Front(); front != nil {
		age = time.Since(front.Value.(*entry).verifiedAt)
	}
	return age
}

// saveVerification writes the verification file. An error, such as a full disk, only delays that.
func (s *Set) saveVerification() {
	s.mutex.Lock()
	records := make([]verificationRecord, 0, len(s.segments))
	for _, e := range s.segments {
		records = append(records, verificationRecord{ID: e.id, Age: time.Since(e.verifiedAt), IsCorrupt: e.isCorrupt})
	}
	s.verification.isUnsaved = false
	s.mutex.Unlock()
	payload, err := binary.Append(binary.LittleEndian.AppendUint64(nil, uint64(s.env.Now().UnixNano())), binary.LittleEndian, records)
	if err != nil || s.directory.WriteFile(verificationFileName, storedir.SealPayload(verificationMagic, payload)) != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.verification.isUnsaved = true
	}
}

// readVerification returns no records if the file is missing or unreadable.
func (s *Set) readVerification() (records []verificationRecord, savedAt time.Time) {
	payload, err := platform.ReadFile(s.env.FS, s.directory.JoinPath(verificationFileName))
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
func (s *Set) loadVerification(entries []*entry) {
	now := time.Now()
	s.verification.openedAt = now
	byID := map[SegmentID]*entry{}
	for _, e := range entries {
		byID[e.id], e.verifiedAt = e, now.Add(-s.manager.config.VerifyInterval)
	}
	records, savedAt := s.readVerification()
	// The lower bound makes each segment due, and makes Send verify it, whatever the wall clock says.
	downtime := max(s.env.Now().Sub(savedAt), sendVerifyInterval)
	for _, stored := range records {
		e := byID[stored.ID]
		if e == nil {
			continue
		}
		e.verifiedAt = now.Add(-stored.Age).Add(-downtime)
		if stored.IsCorrupt && !e.isCorrupt {
			e.isCorrupt = true
			s.reportCorruption(e, fmt.Errorf("%w: it was found damaged before the restart", segment.ErrCorrupt))
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int {
		return cmp.Or(a.verifiedAt.Compare(b.verifiedAt), cmp.Compare(b.offsets.Through, a.offsets.Through))
	})
}
