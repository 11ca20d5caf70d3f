package keystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// Pebble repeats a failed compaction without a delay. After each
	// corruptionBurstCount reads of damaged blocks, the reader waits corruptionRetryDelay.
	corruptionBurstCount = 32
	corruptionRetryDelay = time.Second

	// A read error counts as damage only if it outlasts these retries. Shared storage can fail on all nodes at once.
	readRetryCount = 30
	readRetryDelay = 2 * time.Second

	// The verifier reads every key about once in verificationInterval. It waits
	// verificationDelay after each verificationKeyCount keys, about 1 MB.
	verificationInterval = 12 * time.Hour
	verificationKeyCount = 10_000
	verificationDelay    = 50 * time.Millisecond
)

// Damaged returns a channel that is closed once a read, a compaction or the
// verifier has met a damaged block. Reads of such a block fail; all others stay right.
func (d *Database) Damaged() <-chan struct{} { return d.damaged }

// IsDamaged reports whether the channel of Damaged is closed.
func (d *Database) IsDamaged() bool { return d.corruptionCount.Load() > 0 }

// IsRetryingReads reports whether a read has failed and waits for its next attempt.
func (d *Database) IsRetryingReads() bool { return d.readErrors.waitingCount.Load() > 0 }

// HasReadError reports whether a read error has outlasted its retries. The files of a damaged database may then be intact.
func (d *Database) HasReadError() bool { return d.readErrors.hasFailed.Load() }

// VerifyAllKeys reads every key and value.
func (d *Database) VerifyAllKeys(ctx context.Context) error {
	nextKey, err := d.verifyKeys(nil)
	for nextKey != nil && err == nil && ctx.Err() == nil {
		nextKey, err = d.verifyKeys(nextKey)
	}
	return errors.Join(err, ctx.Err())
}

func (d *Database) recordCorruption(info pebble.DataCorruptionInfo) {
	switch count := d.corruptionCount.Add(1); {
	case count == 1:
		d.env.Logger.Error("a database file is damaged", "path", info.Path, "error", info.Details.Error())
		close(d.damaged)
	case count%corruptionBurstCount == 0:
		time.Sleep(corruptionRetryDelay)
	}
}

func (d *Database) logBackgroundError(err error) {
	if !pebble.IsCorruptionError(err) || !d.IsDamaged() {
		d.env.Logger.Error("database error", "error", err.Error())
	}
}

// isDamageAtOpen reports whether err, from pebble.Open, is caused by the content
// of the files. Pebble does not mark all such errors as corruption, so this excludes
// the other causes: a failed system call, a newer format and a database that is open.
func isDamageAtOpen(err error) bool {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return errno == syscall.ENOENT
	}
	return !strings.Contains(err.Error(), "unknown format major version") && !strings.Contains(err.Error(), "lock held by current process")
}

// runVerifier finds damage to rarely read keys while other nodes still hold them.
func (d *Database) runVerifier(ctx context.Context) {
	var nextKey []byte
	for delay := platform.AddJitter(verificationInterval); platform.Sleep(ctx, delay) == nil; {
		var err error
		if nextKey, err = d.verifyKeys(nextKey); err != nil {
			d.logBackgroundError(err)
		}
		if delay = verificationDelay; nextKey == nil {
			delay = verificationInterval
		}
	}
}

// verifyKeys reads verificationKeyCount keys from firstKey on. nextKey is nil after the last key.
func (d *Database) verifyKeys(firstKey []byte) (nextKey []byte, err error) {
	iterator, err := d.NewIter(&pebble.IterOptions{LowerBound: firstKey})
	if err != nil {
		return nil, err
	}
	isValid := iterator.First()
	for keyCount := 0; isValid && err == nil && keyCount < verificationKeyCount; keyCount++ {
		_, err = iterator.ValueAndErr()
		isValid = iterator.Next()
	}
	if isValid && err == nil {
		nextKey = bytes.Clone(iterator.Key())
	}
	return nextKey, errors.Join(err, iterator.Close())
}

// readErrorFS makes Pebble treat an unreadable sector like a wrong checksum.
type readErrorFS struct {
	vfs.FS
	state *readErrorState
}

type readErrorState struct {
	// hasFailed is set once a read has returned EIO to Pebble, which does not wrap every error.
	hasFailed atomic.Bool
	// retriesReads is set from the end of Open, which has its own retries, until an error has outlasted them.
	retriesReads atomic.Bool
	// waitingCount is the number of reads that wait for a retry.
	waitingCount atomic.Int32
}

func (f readErrorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return readErrorFile{file, f.state}, nil
}

func (f readErrorFS) Unwrap() vfs.FS { return f.FS }

type readErrorFile struct {
	vfs.File
	*readErrorState
}

func (f readErrorFile) Read(buffer []byte) (int, error) { return f.markReadError(f.File.Read(buffer)) }

func (f readErrorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for retryCount := 0; ; retryCount++ {
		byteCount, err := f.File.ReadAt(buffer, offset)
		if !errors.Is(err, syscall.EIO) {
			return byteCount, err
		}
		if retryCount == readRetryCount {
			f.retriesReads.Store(false)
		}
		if !f.retriesReads.Load() {
			return f.markReadError(byteCount, err)
		}
		f.waitingCount.Add(1)
		time.Sleep(readRetryDelay)
		f.waitingCount.Add(-1)
	}
}

func (f readErrorFile) markReadError(byteCount int, err error) (int, error) {
	if errors.Is(err, syscall.EIO) {
		f.hasFailed.Store(true)
		err = fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
	}
	return byteCount, err
}
