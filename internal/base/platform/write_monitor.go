package platform

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteStallTimeout is the time after which pending writes count as stalled if none of them has returned.
const WriteStallTimeout = 10 * time.Second

// WriteMonitor is a filesystem that finds the writes which do not return. It judges each entry of one root directory by
// itself, because each can be a mount point. A busy disk is not stalled, however long its queue is, while any write returns.
type WriteMonitor struct {
	vfs.FS
	// rootPrefix starts the cleaned paths within the root directory. It is empty for ".".
	rootPrefix string
	// directories maps the name of an entry of the root directory, or "" for all other paths, to its *directoryProgress.
	directories sync.Map
}

// WriteStall describes the stalled writes under one directory.
type WriteStall struct {
	// Directory is the name of an entry of the root directory, or "" for the files of that itself.
	Directory string
	Age       time.Duration
}

func (s WriteStall) String() string {
	return fmt.Sprintf("no write under %q in the data directory has returned for %s", "/"+s.Directory, s.Age.Round(time.Second))
}

// directoryProgress separates syncs, because writes to the page cache continue while a device hangs.
type directoryProgress struct{ writes, syncs callProgress }

type callProgress struct {
	mutex        sync.Mutex
	pendingCount int
	// progressAt is when a call last returned, or pendingCount left 0.
	progressAt time.Time
}

func (p *callProgress) beginCall() *callProgress {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCount++; p.pendingCount == 1 {
		p.progressAt = time.Now()
	}
	return p
}

func (p *callProgress) endCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCount--; p.pendingCount > 0 {
		p.progressAt = time.Now()
	}
}

func (p *callProgress) getWaitTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCount == 0 {
		return 0
	}
	return time.Since(p.progressAt)
}

// NewWriteMonitor returns a monitor of the calls that change filesystem.
func NewWriteMonitor(filesystem vfs.FS, rootDirectory string) *WriteMonitor {
	return &WriteMonitor{FS: filesystem, rootPrefix: strings.TrimSuffix(filepath.Join(rootDirectory, "x"), "x")}
}

// ListStalls returns the directories in which no pending write, or no pending sync, has returned for WriteStallTimeout.
func (m *WriteMonitor) ListStalls() (stalls []WriteStall) {
	for name, value := range m.directories.Range {
		progress := value.(*directoryProgress)
		if age := max(progress.writes.getWaitTime(), progress.syncs.getWaitTime()); age >= WriteStallTimeout {
			stalls = append(stalls, WriteStall{Directory: name.(string), Age: age})
		}
	}
	return stalls
}

func (m *WriteMonitor) findProgress(path string) *directoryProgress {
	relativePath, isInRoot := strings.CutPrefix(path, m.rootPrefix)
	name, _, isInDirectory := strings.Cut(relativePath, "/")
	if !isInRoot || !isInDirectory {
		name = ""
	}
	progress, found := m.directories.Load(name)
	if !found {
		progress, _ = m.directories.LoadOrStore(strings.Clone(name), new(directoryProgress))
	}
	return progress.(*directoryProgress)
}

func (m *WriteMonitor) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	progress := m.findProgress(path)
	defer progress.writes.beginCall().endCall()
	file, err := open()
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, progress: progress}, nil
}

// Create implements vfs.FS.
func (m *WriteMonitor) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (m *WriteMonitor) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.FS.OpenReadWrite(path, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (m *WriteMonitor) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.FS.ReuseForWrite(oldPath, path, category) })
}

// OpenDir implements vfs.FS. Opening a directory changes nothing, so it does not count as progress.
func (m *WriteMonitor) OpenDir(path string) (vfs.File, error) {
	file, err := m.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, progress: m.findProgress(path + "/")}, nil
}

// Remove implements vfs.FS.
func (m *WriteMonitor) Remove(path string) error {
	defer m.findProgress(path).writes.beginCall().endCall()
	return m.FS.Remove(path)
}

// Rename implements vfs.FS.
func (m *WriteMonitor) Rename(oldPath, path string) error {
	defer m.findProgress(path).writes.beginCall().endCall()
	return m.FS.Rename(oldPath, path)
}

// Unwrap implements vfs.FS.
func (m *WriteMonitor) Unwrap() vfs.FS { return m.FS }

type monitoredFile struct {
	vfs.File
	progress *directoryProgress
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.progress.writes.beginCall().endCall()
	return f.File.Write(data)
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.progress.writes.beginCall().endCall()
	return f.File.WriteAt(data, offset)
}

func (f *monitoredFile) Sync() error {
	defer f.progress.syncs.beginCall().endCall()
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.progress.syncs.beginCall().endCall()
	return f.File.SyncData()
}
