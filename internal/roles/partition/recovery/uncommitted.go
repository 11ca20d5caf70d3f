package recovery

import (
	"cmp"
	"slices"
	"sync"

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

	mutex sync.Mutex
	// entries is replaced, never modified.
	entries []entryCopy
	// passedStamp is a stamp whose tombstones match none of entries.
	passedStamp watermark.Stamp
	changed     platform.Notifier
}

func compareEntries(first, second entryCopy) int {
	return cmp.Or(cmp.Compare(first.Term, second.Term), cmp.Compare(first.Offset, second.Offset))
}

func (u *UncommittedEntries) addEntries(added []entryCopy) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entries := slices.Concat(u.entries, added)
	slices.SortFunc(entries, compareEntries)
	u.entries = slices.CompactFunc(entries, func(first, second entryCopy) bool { return compareEntries(first, second) == 0 })
	u.passedStamp = watermark.Stamp{}
	u.changed.Notify()
}

// StoreEntries implements multiraft.GroupConfig.StoreUncommitted.
func (u *UncommittedEntries) StoreEntries() error {
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	if entries := u.listEntries(); len(entries) > 0 {
		return u.file.writeEntries(entries)
	}
	return nil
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
func (u *UncommittedEntries) removeEntries(finished []entryCopy) (err error) {
	if len(finished) == 0 {
		return nil
	}
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	isFinished := func(logEntry entryCopy) bool {
		_, isFinished := slices.BinarySearchFunc(finished, logEntry, compareEntries)
		return isFinished
	}
	if remaining := slices.DeleteFunc(slices.Clone(u.listEntries()), isFinished); len(remaining) == 0 {
		err = u.file.removeFile()
	} else if u.file.mayExist {
		err = u.file.writeEntries(remaining)
	}
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.entries = slices.DeleteFunc(slices.Clone(u.entries), isFinished)
	u.changed.Notify()
	return nil
}

// setPassedStamp records that no tombstone of stamp matches checked, a result of listEntries, unless u has changed since.
func (u *UncommittedEntries) setPassedStamp(checked []entryCopy, stamp watermark.Stamp) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if slices.EqualFunc(checked, u.entries, func(first, second entryCopy) bool { return compareEntries(first, second) == 0 }) {
		u.passedStamp = stamp
	}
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
