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
func (x *expirer) computeReserveLocked() (sizeBytes int64) {
	for _, e := range x.store.entries {
		if e.hasIntactRecords() {
			header := e.file.Header()
			sizeBytes = max(sizeBytes, minReserveBytes+min(header.SizeBytes, reserveBytesPerLink*int64(header.Signals[record.Links-1].RowCount)))
		}
	}
	return sizeBytes
}

// resizeReserve grows or replaces the reserve, or deletes it if no segment needs one.
func (x *expirer) resizeReserve() {
	if x.store.options.Retention.Get() <= 0 || x.store.manager.config.LinkHorizon.Get() <= 0 {
		return
	}
	x.store.mutex.Lock()
	sizeBytes := x.computeReserveLocked()
	x.store.mutex.Unlock()
	path := x.store.directory.JoinPath(reserveFileName)
	var currentBytes int64
	info, err := x.store.env.FS.Stat(path)
	if err == nil {
		currentBytes = info.Size()
	}
	// The reserve holds no data, so an error is no fault of the store. The next call tries again.
	if err == nil && currentBytes >= maxReserveFactor*sizeBytes && x.store.directory.RemoveFile(path) == nil {
		currentBytes = 0
	}
	if sizeBytes > currentBytes {
		_ = x.growReserve(currentBytes, sizeBytes)
	}
}

// growReserve extends the reserve from currentBytes to sizeBytes, unless that takes over a quarter of the free space.
func (x *expirer) growReserve(currentBytes, sizeBytes int64) error {
	if usage, err := x.store.env.FS.GetDiskUsage(x.store.directory.Path); err == nil && usage.AvailBytes/4 < uint64(sizeBytes-currentBytes) {
		return nil
	}
	file, err := x.store.env.FS.OpenReadWrite(x.store.directory.JoinPath(reserveFileName), vfs.WriteCategoryUnspecified)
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
func (x *expirer) releaseReserve() bool {
	// A journaling filesystem reuses the blocks only after the removal is durable.
	return x.store.env.FS.Remove(x.store.directory.JoinPath(reserveFileName)) == nil && x.store.directory.Sync() == nil
}
