// Package simdisk is an in-memory filesystem for tests that knows which bytes
// and directory entries are durable. It starts no goroutine.
//
// Unlike vfs.NewCrashableMem, it can model the death of a process (Clone keeps
// unsynced changes unsynced), lets unsynced removals survive a power loss, tears
// writes at sectors, and reads the durable state of many disks at one instant.
package simdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
)

const (
	sectorBytes = 512
	// TotalBytes is the size that GetDiskUsage reports.
	TotalBytes = 1 << 40
)

// Group is a set of disks whose operations are totally ordered. The zero value is ready for use.
type Group struct{ mutex sync.Mutex }

// Disk implements vfs.FS.
type Disk struct {
	group *Group
	root  *inode
	locks map[string]bool
	// faults is nil on a disk that is fast and never fails.
	faults Faults
}

// OperationKind is a class of filesystem calls.
type OperationKind int

// The kinds of calls that change a disk.
const (
	// Allocate creates a file or a directory, or writes past the end of a file.
	Allocate OperationKind = iota
	// Modify overwrites bytes, renames or removes.
	Modify
	Sync
)

// Faults decides the behavior of a disk. Its methods are called without a lock.
type Faults interface {
	// Intercept runs before a call that changes the disk, and may block. Its error fails the call.
	Intercept(kind OperationKind, path string) error
	// AvailableBytes returns the free space.
	AvailableBytes() uint64
}

// inode is a file, or a directory if entries is not nil.
type inode struct {
	// data is copied before a write while isShared is set. syncedData is immutable.
	data, syncedData []byte
	isShared         bool

	entries, syncedEntries map[string]*inode
	// changes lists the unsynced changes of entries. Each is atomic; a nil inode is a removal.
	changes []map[string]*inode
	// listing, unless nil, caches syncedEntries in order, for the directory at listedPath.
	listing    []listedEntry
	listedPath string
}

type listedEntry struct {
	path  string
	inode *inode
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

func applyChange(entries, change map[string]*inode) {
	for name, child := range change {
		if child == nil {
			delete(entries, name)
		} else {
			entries[name] = child
		}
	}
}

func (n *inode) changeEntries(change map[string]*inode) {
	applyChange(n.entries, change)
	n.changes = append(n.changes, change)
}

func (n *inode) writeAt(data []byte, offset int) {
	end := offset + len(data)
	if n.isShared && end <= len(n.data) {
		n.data, n.isShared = bytes.Clone(n.data), false
	} else if n.isShared {
		n.data, n.isShared = append(make([]byte, 0, end), n.data...), false
	}
	if end > len(n.data) {
		n.data = append(n.data, make([]byte, end-len(n.data))...)
	}
	copy(n.data[offset:], data)
}

func (n *inode) sync() {
	n.syncedData, n.isShared = n.data, true
	n.syncedEntries, n.changes, n.listing = maps.Clone(n.entries), nil, nil
}

// NewDisk returns an empty disk.
func (g *Group) NewDisk() *Disk { return g.newDisk(newDirectory()) }

func (g *Group) newDisk(root *inode) *Disk {
	return &Disk{group: g, root: root, locks: map[string]bool{}}
}

// SetFaults installs faults. Call it before the disk is in use.
func (d *Disk) SetFaults(faults Faults) { d.faults = faults }

// Clone returns what the next process finds after the death of the current one:
// the same content, durable to the same extent, without locks and faults.
func (d *Disk) Clone() *Disk {
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	return d.group.newDisk(cloneInode(d.root, map[*inode]*inode{}))
}

func cloneInode(source *inode, clones map[*inode]*inode) *inode {
	if source == nil || clones[source] != nil {
		return clones[source]
	}
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = cloneInode(child, clones)
		}
		return entries
	}
	source.isShared = true
	clone := &inode{
		data: source.data, syncedData: source.syncedData, isShared: true,
		entries: cloneEntries(source.entries), syncedEntries: cloneEntries(source.syncedEntries),
	}
	for _, change := range source.changes {
		clone.changes = append(clone.changes, cloneEntries(change))
	}
	clones[source] = clone
	return clone
}

// CrashClone returns a state of the disk after a power loss. Each unsynced sector
// and each unsynced change of a directory survives with a probability of
// keptPercent, drawn from seed.
func (d *Disk) CrashClone(keptPercent int, seed uint64) *Disk {
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	return d.group.newDisk(crashInode(d.root, func() bool { return random.IntN(100) < keptPercent }))
}

func crashInode(source *inode, isKept func() bool) *inode {
	clone := &inode{data: source.syncedData, isShared: true, entries: maps.Clone(source.syncedEntries)}
	for offset := 0; offset < len(source.data); offset += sectorBytes {
		end := min(offset+sectorBytes, len(source.data))
		isSynced := end <= len(source.syncedData) && bytes.Equal(source.data[offset:end], source.syncedData[offset:end])
		if !isSynced && isKept() {
			clone.writeAt(source.data[offset:end], offset)
		}
	}
	for _, change := range source.changes {
		if isKept() {
			applyChange(clone.entries, change)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(clone.entries)) {
		clone.entries[name] = crashInode(clone.entries[name], isKept)
	}
	clone.sync()
	return clone
}

// DurableFile is a file as it would be after a power loss that keeps nothing unsynced.
type DurableFile struct {
	Path string
	// Data is immutable.
	Data []byte
}

// ListDurableFiles returns the files of each of disks at one instant, sorted by path.
func (g *Group) ListDurableFiles(disks ...*Disk) [][]DurableFile {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	files := make([][]DurableFile, len(disks))
	for index, disk := range disks {
		files[index] = appendDurableFiles(nil, "/", disk.root)
	}
	return files
}

func appendDurableFiles(files []DurableFile, directoryPath string, directory *inode) []DurableFile {
	if directory.listing == nil || directory.listedPath != directoryPath {
		directory.listing, directory.listedPath = make([]listedEntry, 0, len(directory.syncedEntries)), directoryPath
		for _, name := range slices.Sorted(maps.Keys(directory.syncedEntries)) {
			directory.listing = append(directory.listing, listedEntry{path.Join(directoryPath, name), directory.syncedEntries[name]})
		}
	}
	for _, entry := range directory.listing {
		if entry.inode.entries == nil {
			files = append(files, DurableFile{Path: entry.path, Data: entry.inode.syncedData})
		} else {
			files = appendDurableFiles(files, entry.path, entry.inode)
		}
	}
	return files
}

// FlipBits inverts the bits of mask in the durable byte at offset of the file at filePath, also for
// open handles. It reports false if there is no such byte.
func (d *Disk) FlipBits(filePath string, offset int, mask byte) bool {
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	n := d.findLocked(filePath)
	if n == nil || offset >= len(n.syncedData) {
		return false
	}
	n.writeAt([]byte{n.data[offset] ^ mask}, offset)
	n.syncedData = slices.Clone(n.syncedData)
	n.syncedData[offset] ^= mask
	return true
}

// FlipByte is FlipBits for all bits.
func (d *Disk) FlipByte(filePath string, offset int) bool { return d.FlipBits(filePath, offset, 0xff) }
