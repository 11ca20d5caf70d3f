package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
)

// The reserve is a file of zeros. On a full disk, retention deletes it to write the link rows of an expired segment.
const (
	reserveFileName = "retention-reserve"
	// The reserve has minReserveBytes, and reserveBytesPerLink for each link row up to the size of the segment.
	minReserveBytes     = 64 << 10
	reserveBytesPerLink = 128
	// A reserve of maxReserveFactor times the required size is replaced.
	maxReserveFactor = 16
)

// computeReserveLocked returns the size of the reserve that suffices for each segment.
func (s *Store) computeReserveLocked() (sizeBytes int64) {
	for _, e := range s.entries {
		if e.hasIntactRecords() {
			header := e.file.Header()
			sizeBytes = max(sizeBytes, minReserveBytes+min(header.SizeBytes, reserveBytesPerLink*int64(header.Signals[record.Links-1].RowCount)))
		}
	}
	return sizeBytes
}

// resizeReserve grows or replaces the reserve, or deletes it if no segment needs one.
func (s *Store) resizeReserve() {
	if s.options.Retention <= 0 || s.manager.config.LinkHorizon <= 0 {
		return
	}
	s.mutex.Lock()
	sizeBytes := s.computeReserveLocked()
	s.mutex.Unlock()
	path := s.directory.JoinPath(reserveFileName)
	var currentBytes int64
	info, err := s.env.FS.Stat(path)
	if err == nil {
		currentBytes = info.Size()
	}
	// The reserve holds no data, so an error is no fault of the store. The next call tries again.
	if err == nil && currentBytes >= maxReserveFactor*sizeBytes && s.directory.RemoveFile(path) == nil {
		currentBytes = 0
	}
	if sizeBytes > currentBytes {
		_ = s.growReserve(currentBytes, sizeBytes)
	}
}

// growReserve extends the reserve from currentBytes to sizeBytes, unless that takes over a quarter of the free space.
func (s *Store) growReserve(currentBytes, sizeBytes int64) error {
	if usage, err := s.env.FS.GetDiskUsage(s.directory.Path); err == nil && usage.AvailBytes/4 < uint64(sizeBytes-currentBytes) {
		return nil
	}
	file, err := s.env.FS.OpenReadWrite(s.directory.JoinPath(reserveFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, minReserveBytes)
	for offset := currentBytes; offset < sizeBytes && err == nil; offset += minReserveBytes {
		_, err = file.WriteAt(zeros[:min(minReserveBytes, sizeBytes-offset)], offset)
	}
	return errors.Join(err, file.Close())
}

// releaseReserve deletes the reserve and reports whether there was one.
func (s *Store) releaseReserve() bool {
	// A journaling filesystem reuses the blocks only after the removal is durable.
	return s.env.FS.Remove(s.directory.JoinPath(reserveFileName)) == nil && s.directory.Sync() == nil
}
