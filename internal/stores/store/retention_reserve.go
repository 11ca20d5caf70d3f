package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

// The reserve is a file of zeros. On a full disk, retention writes the link rows of an expired segment into it,
// and that segment becomes the next reserve.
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
	x.store.collector.reserveBytes.Store(sizeBytes)
	path := x.store.directory.JoinPath(reserveFileName)
	var currentBytes int64
	info, err := x.store.env.FS.Stat(path)
	if err == nil {
		currentBytes = info.Size()
		x.store.collector.recyclesFiles.Store(false)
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
	return errors.Join(writeZeros(file, currentBytes, sizeBytes), file.Close())
}

func writeZeros(file vfs.File, start, end int64) (err error) {
	zeros := make([]byte, minReserveBytes)
	for offset := start; offset < end && err == nil; offset += minReserveBytes {
		_, err = file.WriteAt(zeros[:min(minReserveBytes, end-offset)], offset)
	}
	return err
}

// createFile creates the file of d. On a full disk, the link rows of an expired segment get the blocks of the reserve.
func (p *pendingFileSet) createFile(d *pendingFile) (vfs.File, error) {
	fs := p.set.env.FS
	if d.mayUseReserve = d.mayUseReserve && p.set.collector.recyclesFiles.Load() && fs.Rename(p.set.directory.JoinPath(reserveFileName), d.paths[0]) == nil; d.mayUseReserve {
		// After a crash, the reserve must not return with rows.
		if err := p.set.directory.Sync(); err != nil {
			return nil, err
		}
		return fs.OpenReadWrite(d.paths[0], vfs.WriteCategoryUnspecified)
	}
	return fs.Create(d.paths[0], vfs.WriteCategoryUnspecified)
}

// removeFile deletes the obsolete file at path, or zeroes it durably and makes it the reserve if that is in use.
func (g *garbageCollector) removeFile(path string) error {
	directory, fs := g.set.directory, g.set.env.FS
	if !g.recyclesFiles.Load() && !g.hasTemporaryReserve {
		return directory.RemoveFile(path)
	}
	// A start deletes temporary files, so a crash leaves no record in the reserve.
	reservePath := directory.JoinPath(reserveFileName)
	temporaryPath := reservePath + platform.TemporarySuffix
	if _, err := fs.Stat(reservePath); err != nil && !g.hasTemporaryReserve && fs.Rename(path, temporaryPath) == nil && g.zeroFile(temporaryPath) == nil {
		_ = fs.Rename(temporaryPath, reservePath) // Otherwise it is deleted.
	}
	return errors.Join(directory.RemoveFile(path), g.removeTemporaryReserve())
}

// removeTemporaryReserve deletes what removeFile has left. After an error, every later removal fails until this has succeeded.
func (g *garbageCollector) removeTemporaryReserve() error {
	err := g.set.directory.RemoveFile(g.set.directory.JoinPath(reserveFileName + platform.TemporarySuffix))
	g.hasTemporaryReserve = err != nil
	return err
}

// zeroFile shortens the file at path to the size that a reserve needs, and overwrites it.
func (g *garbageCollector) zeroFile(path string) error {
	file, err := g.set.env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	platform.ShortenFile(file, g.reserveBytes.Load())
	info, err := file.Stat()
	if err == nil {
		err = writeZeros(file, 0, info.Size())
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// releaseReserve deletes the reserve and reports whether there was one.
func (x *expirer) releaseReserve() bool {
	// A journaling filesystem reuses the blocks only after the removal is durable.
	return x.store.env.FS.Remove(x.store.directory.JoinPath(reserveFileName)) == nil && x.store.directory.Sync() == nil
}
