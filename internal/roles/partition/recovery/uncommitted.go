package recovery

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
)

// UncommittedEntries holds the entries that a later leader may overwrite. A replica learns of a commit after the
// response, so any of them may be acknowledged, and lost by the other replica that had it in a rollback.
type UncommittedEntries struct {
	// fileMutex guards file, and is acquired before mutex.
	fileMutex platform.Semaphore
	// file exists only while entries is not empty.
	file overwrittenFile
	// hasStoredBackups is set if file has the entries with isBackup too. fileMutex guards it.
	hasStoredBackups bool

	mutex sync.Mutex
	// entries is replaced, never modified.
	entries []entryCopy
	// hasNewEntries is set if file may lack one of entries.
	hasNewEntries bool
	// passedStamp is a stamp whose tombstones match none of entries.
	passedStamp watermark.Stamp
	changed     platform.Notifier
}

func compareEntries(first, second entryCopy) int {
	return cmp.Or(cmp.Compare(first.Term, second.Term), cmp.Compare(first.Offset, second.Offset),
		cmp.Compare(codec.EncodeBool(first.isBackup), codec.EncodeBool(second.isBackup)))
}

func (u *UncommittedEntries) addEntries(added []entryCopy) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entries := slices.Concat(u.entries, added)
	slices.SortFunc(entries, compareEntries)
	u.entries = slices.CompactFunc(entries, func(first, second entryCopy) bool { return compareEntries(first, second) == 0 })
	u.passedStamp, u.hasNewEntries = watermark.Stamp{}, true
	u.changed.Notify()
}

// StoreEntries implements multiraft.GroupConfig.StoreUncommitted.
func (u *UncommittedEntries) StoreEntries() error {
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	return u.writeFile(u.listEntries(), u.hasStoredBackups)
}

// storeBackups is StoreEntries with the backups, unless no entry was added since its last success.
func (u *UncommittedEntries) storeBackups() (err error) {
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	u.mutex.Lock()
	entries, hasNewEntries := u.entries, u.hasNewEntries
	u.hasNewEntries = false
	if u.mutex.Unlock(); hasNewEntries {
		err = u.writeFile(entries, true)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasNewEntries = u.hasNewEntries || err != nil
	return err
}

// writeFile replaces the content of the file with entries. The caller holds fileMutex.
func (u *UncommittedEntries) writeFile(entries []entryCopy, includesBackups bool) (err error) {
	if entries = slices.DeleteFunc(slices.Clone(entries), func(entry entryCopy) bool { return entry.isBackup && !includesBackups }); len(entries) == 0 {
		err = u.file.removeFile()
	} else {
		err = u.file.writeEntries(entries)
	}
	u.hasStoredBackups = err == nil && includesBackups && len(entries) > 0
	return err
}

// loadEntries initializes u with the entries of file.
func (u *UncommittedEntries) loadEntries(file overwrittenFile) (err error) {
	u.fileMutex, u.file = platform.NewSemaphore(1), file
	if u.entries, err = u.file.readEntries(); err != nil || len(u.entries) > 0 {
		return err
	}
	return u.file.removeFile()
}

// removeEntries removes finished, a sorted part of a result of listEntries. The file has records,
// so they leave it first: their removal lets the watermark rise.
func (u *UncommittedEntries) removeEntries(finished []entryCopy) error {
	if len(finished) == 0 {
		return nil
	}
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	isFinished := func(logEntry entryCopy) bool {
		_, isFinished := slices.BinarySearchFunc(finished, logEntry, compareEntries)
		return isFinished
	}
	if u.file.mayExist {
		if err := u.writeFile(slices.DeleteFunc(slices.Clone(u.listEntries()), isFinished), u.hasStoredBackups); err != nil {
			return err
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.entries = slices.DeleteFunc(slices.Clone(u.entries), isFinished)
	u.changed.Notify()
	return nil
}

// replaceEntries replaces checked, a result of listEntries, with scrubbed, in which no tombstone
// of stamp matches anything. It does nothing if u has changed since.
func (u *UncommittedEntries) replaceEntries(checked, scrubbed []entryCopy, stamp watermark.Stamp) error {
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	if !areIdentical(checked, u.listEntries()) {
		return nil
	}
	if u.file.mayExist && !areIdentical(checked, scrubbed) {
		if err := u.writeFile(scrubbed, u.hasStoredBackups); err != nil {
			return err
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if areIdentical(checked, u.entries) {
		u.entries, u.passedStamp = scrubbed, stamp
	}
	return nil
}

func areIdentical(first, second []entryCopy) bool {
	return slices.EqualFunc(first, second, func(a, b entryCopy) bool { return compareEntries(a, b) == 0 && bytes.Equal(a.Data, b.Data) })
}

// LimitStamp returns the part of stamp that the entries let their replica acknowledge.
func (u *UncommittedEntries) LimitStamp(stamp watermark.Stamp) watermark.Stamp {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.entries) == 0 {
		return stamp
	}
	return stamp.Min(u.passedStamp)
}

func (u *UncommittedEntries) listEntries() []entryCopy {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.entries
}
