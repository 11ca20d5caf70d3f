package store

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// limitedFS fails a WriteAt with ENOSPC if the files of storeDirectory would exceed capacityBytes.
type limitedFS struct {
	vfs.FS
	capacityBytes atomic.Int64
}

type limitedFile struct {
	vfs.File
	fs *limitedFS
}

func (fs *limitedFS) sumUsedBytes() (usedBytes int64) {
	names, _ := fs.List(storeDirectory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(storeDirectory, name)); err == nil {
			usedBytes += info.Size()
		}
	}
	return usedBytes
}

func (fs *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, fs.capacityBytes.Load()-fs.sumUsedBytes()))}, nil
}

func (fs *limitedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return limitedFile{file, fs}, err
}

func (fs *limitedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return limitedFile{file, fs}, err
}

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if addedBytes := offset + int64(len(data)) - info.Size(); addedBytes > 0 && addedBytes > f.fs.capacityBytes.Load()-f.fs.sumUsedBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// expireOnFullDisk sets the capacity of a disk when its records have the age fillAge, and returns an error if any outlives the retention.
func expireOnFullDisk(t *testing.T, fillAge time.Duration, computeCapacity func(usedBytes int64) int64) (violation error) {
	config, options := Config{LinkHorizon: settings.Fixed(30 * time.Minute)}, Options{Retention: settings.Fixed(time.Hour), GetExpiryTime: time.Now}
	runWithStore(t, config, options, func(t *testing.T, f *fixture) {
		fs, linkCount := &limitedFS{FS: f.fs}, 0
		reopen := func(capacityBytes int64) {
			require.NoError(t, f.Close())
			fs.capacityBytes.Store(capacityBytes)
			f.Store = openStore(t, fs, f.ledger, config, options)
		}
		reopen(math.MaxInt64)
		for offset := logpos.Offset(1); offset <= 3; offset++ {
			spans, linkRows := f.ledger.listTraceRows(offset)
			require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), offset, watermark.Stamp{}))
			linkCount += len(linkRows)
		}
		time.Sleep(fillAge)
		reopen(computeCapacity(fs.sumUsedBytes()))
		time.Sleep(options.Retention.Get() - fillAge + time.Minute)
		synctest.Wait()
		spanCount, ownerCount := f.countStoredRows(storeDirectory)
		if ownerCount != linkCount {
			t.Errorf("%d link rows remain after the retention, expected %d", ownerCount, linkCount)
		}
		if spanCount > 0 {
			violation = fmt.Errorf("%d spans remain after the retention, expected 0", spanCount)
		}
		time.Sleep(config.LinkHorizon.Get() + options.Retention.Get()/10)
		if usedBytes := fs.sumUsedBytes(); len(listSegmentPaths(t, f.fs)) > 0 || usedBytes > 1<<10 {
			t.Errorf("%d bytes remain after the link horizon, expected no segment and no reserve", usedBytes)
		}
	})
	return violation
}

func TestRecordsExpireOnAFullDiskAndKeepTheirLinks(t *testing.T) {
	for _, fillAge := range []time.Duration{time.Millisecond, 15 * time.Minute} {
		require.NoError(t, expireOnFullDisk(t, fillAge, func(usedBytes int64) int64 { return usedBytes }))
	}
}

func TestRecordsExpireIfAnotherWriterTakesAllFreedSpace(t *testing.T) {
	require.NoError(t, expireOnFullDisk(t, 15*time.Minute, func(int64) int64 { return 0 }))
}
