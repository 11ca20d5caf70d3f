// Package diskspace keeps a reserve of free space on the disk of a node. New
// records are refused below the reserve, so that erasure entries, scrubbing and
// the control log can continue.
package diskspace

import (
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	refreshInterval = 200 * time.Millisecond
	// The default reserve is this share of the disk, up to maxDefaultReserveBytes.
	defaultReserveDivisor  = 10
	maxDefaultReserveBytes = 4 << 30
	// A disk is nearly full within this share of its capacity above the reserve. maxMarginBytes
	// bounds that, because a large filesystem may be shared with other programs.
	marginDivisor  = 50
	maxMarginBytes = 16 << 30
	// A disk is critical with this share of its reserve left, at most maxCriticalBytes.
	criticalDivisor  = 4
	maxCriticalBytes = 256 << 20
	// A backfill leaves this share of the reserve free. Derived links may use as much, at most maxLinkBacklogBytes.
	smallShareDivisor   = 16
	maxLinkBacklogBytes = 16 << 20
	// The deposits of all spills take several times that in the control log and database, so a critical disk has this limit.
	maxCriticalLinkBacklogBytes = 256 << 10
)

// ComputeSpareBytes returns what a disk can take before it is nearly full. freeBytes and capacityBytes exclude the reserve.
func ComputeSpareBytes(freeBytes, capacityBytes int64) int64 {
	return freeBytes - min(capacityBytes/marginDivisor, maxMarginBytes)
}

// Monitor caches the free space of one filesystem.
type Monitor struct {
	fs           vfs.FS
	directory    string
	reserveBytes int64

	mutex  sync.Mutex
	readAt time.Time
	usage  vfs.DiskUsage
}

// NewMonitor returns a monitor of the filesystem that holds directory. A
// reserveBytes of 0 selects the default.
func NewMonitor(fs vfs.FS, directory string, reserveBytes int64) *Monitor {
	return &Monitor{fs: fs, directory: directory, reserveBytes: reserveBytes}
}

func (m *Monitor) readUsage() vfs.DiskUsage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readAt) > refreshInterval {
		usage, err := m.fs.GetDiskUsage(m.directory)
		if err != nil {
			// The size of this filesystem is unknown; its writes still fail when it is full.
			usage = vfs.DiskUsage{AvailBytes: math.MaxInt64, TotalBytes: math.MaxInt64}
		}
		m.usage, m.readAt = usage, time.Now()
	}
	return m.usage
}

// AvailableBytes returns the free space, the reserve included.
func (m *Monitor) AvailableBytes() int64 { return int64(m.readUsage().AvailBytes) }

// TotalBytes returns the size of the filesystem.
func (m *Monitor) TotalBytes() int64 { return int64(m.readUsage().TotalBytes) }

// ReserveBytes returns the free space below which new records are refused.
func (m *Monitor) ReserveBytes() int64 {
	if m.reserveBytes != 0 {
		return m.reserveBytes
	}
	return int64(min(m.readUsage().TotalBytes/defaultReserveDivisor, maxDefaultReserveBytes))
}

// SpareBytes returns the result of ComputeSpareBytes for the filesystem.
func (m *Monitor) SpareBytes() int64 {
	return ComputeSpareBytes(m.AvailableBytes()-m.ReserveBytes(), m.TotalBytes()-m.ReserveBytes())
}

// CanRewrite reports whether a temporary copy of sizeBytes leaves half of the reserve free.
func (m *Monitor) CanRewrite(sizeBytes int64) bool {
	return m.AvailableBytes()-sizeBytes >= m.ReserveBytes()/2
}

// CanBackfill is CanRewrite for a copy that erasures wait for, which may use most of the reserve.
func (m *Monitor) CanBackfill(sizeBytes int64) bool {
	return m.AvailableBytes()-sizeBytes >= m.ReserveBytes()/smallShareDivisor
}

// GetLinkBacklogLimit returns how many bytes of derived links the stores, and also the control database, may hold.
func (m *Monitor) GetLinkBacklogLimit() int64 {
	if !m.IsLow() {
		return math.MaxInt64
	}
	if m.IsCritical() {
		return min(m.ReserveBytes()/smallShareDivisor, maxCriticalLinkBacklogBytes)
	}
	return min(m.ReserveBytes()/smallShareDivisor, maxLinkBacklogBytes)
}

// IsCritical reports whether the logs and databases need the remaining space, so that large erasures must wait.
func (m *Monitor) IsCritical() bool {
	return m.AvailableBytes() < min(m.ReserveBytes()/criticalDivisor, maxCriticalBytes)
}

// IsLow reports whether the free space is below the reserve.
func (m *Monitor) IsLow() bool { return m.AvailableBytes() < m.ReserveBytes() }
