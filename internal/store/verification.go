package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/segment"
)

const (
	// maxPassDuration is the longest time that a store plans for verifying all of its segments.
	// It leaves over half of a week for downtime and for a disk that is slower than planned.
	maxPassDuration = 3 * 24 * time.Hour
	// verificationSaveInterval is the least time between two writes of the verification file.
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
	isUnsaved    bool
	// savedCorruptCount is the number of corrupt segments in the verification file.
	savedCorruptCount int
}

// verificationRecord is the stored state of one segment.
type verificationRecord struct {
	Number uint64
	// Age is the time from the last verification to the write of the file.
	Age       time.Duration
	IsCorrupt bool
}

// runVerification verifies the segment whose last verification is the oldest, if it is due.
func (s *Store) runVerification(ctx context.Context) (time.Duration, error) {
	progress := &s.verification
	var oldest *entry
	corruptCount, delay := 0, never
	s.mutex.Lock()
	for _, e := range s.chain {
		if e.isCorrupt {
			corruptCount++
		} else if oldest == nil || !oldest.verifiedAt.Before(e.verifiedAt) {
			oldest = e
		}
	}
	if oldest != nil && oldest.verifiedAt.Before(progress.openedAt) {
		delay = 0
	} else if oldest != nil {
		delay = s.manager.config.VerifyInterval - time.Since(oldest.verifiedAt)
	}
	s.mutex.Unlock()

	if progress.isUnsaved || corruptCount != progress.savedCorruptCount {
		if remaining := verificationSaveInterval - time.Since(progress.savedAt); remaining > 0 {
			delay = min(delay, remaining)
		} else {
			// A full disk must not end the verification.
			progress.savedAt, progress.savedCorruptCount = time.Now(), corruptCount
			progress.isUnsaved = s.saveVerification() != nil
			return 0, nil
		}
	}
	if delay > 0 {
		return delay, nil
	}
	// The segment is not pinned: its removal ends the verification.
	err := s.verifyEntry(oldest, func(readBytes int) error { return s.paceVerification(ctx, readBytes) })
	progress.isUnsaved = true
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, os.ErrClosed) {
		return 0, nil
	}
	return 0, err
}

// paceVerification waits until readBytes are within the rate of the store: its share of
// Config.VerifyBytesPerSecond, or what it needs for a pass in maxPassDuration.
func (s *Store) paceVerification(ctx context.Context, readBytes int) error {
	s.manager.metrics.verifiedBytes.Add(float64(readBytes))
	share := float64(s.manager.config.VerifyBytesPerSecond) / float64(max(len(s.manager.listStores()), 1))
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

func (s *Store) verifyEntry(e *entry, pace func(readBytes int) error) error {
	if err := e.file.Verify(pace); err != nil {
		return s.checkReadError(e, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.verifiedAt = time.Now()
	return nil
}

// getVerificationAge returns the longest time since the verification of an intact segment.
func (s *Store) getVerificationAge() (age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.chain {
		if !e.isCorrupt {
			age = max(age, time.Since(e.verifiedAt))
		}
	}
	return age
}

func (s *Store) saveVerification() error {
	s.mutex.Lock()
	records := make([]verificationRecord, len(s.chain))
	for index, e := range s.chain {
		records[index] = verificationRecord{Number: e.number, Age: time.Since(e.verifiedAt), IsCorrupt: e.isCorrupt}
	}
	s.mutex.Unlock()
	payload, err := binary.Append(binary.LittleEndian.AppendUint64(nil, uint64(s.env.Now().UnixNano())), binary.LittleEndian, records)
	if err != nil {
		return err
	}
	return s.writeFile(verificationFileName, sealPayload(verificationMagic, payload))
}

// readVerification returns no records if the file is missing or unreadable.
func (s *Store) readVerification() (records []verificationRecord, savedAt time.Time) {
	payload, err := platform.ReadFile(s.env.FS, s.joinPath(verificationFileName))
	if err == nil {
		payload, err = unsealPayload(verificationMagic, payload)
	}
	if err != nil || len(payload) < 8 {
		return nil, time.Time{}
	}
	records = make([]verificationRecord, (len(payload)-8)/binary.Size(verificationRecord{}))
	_, _ = binary.Decode(payload[8:], binary.LittleEndian, records) // The payload has that many records.
	return records, time.Unix(0, int64(binary.LittleEndian.Uint64(payload)))
}

// loadVerification restores the order of the pass that a restart has interrupted, and the
// damage that it had found. A segment without a record counts as just due.
func (s *Store) loadVerification() {
	now := time.Now()
	s.verification.openedAt = now
	byNumber := map[uint64]*entry{}
	for _, e := range s.chain {
		byNumber[e.number], e.verifiedAt = e, now.Add(-s.manager.config.VerifyInterval)
	}
	records, savedAt := s.readVerification()
	// The lower bound makes each segment due, and makes Send verify it, whatever the wall clock says.
	downtime := max(s.env.Now().Sub(savedAt), sendVerifyInterval)
	for _, stored := range records {
		e := byNumber[stored.Number]
		if e == nil {
			continue
		}
		e.verifiedAt = now.Add(-stored.Age).Add(-downtime)
		if stored.IsCorrupt && !e.isCorrupt {
			e.isCorrupt = true
			s.reportCorruption(e, fmt.Errorf("%w: it was found damaged before the restart", segment.ErrCorrupt))
		}
	}
}
