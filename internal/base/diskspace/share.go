package diskspace

import "sync"

// A Share is a quarter of the reserve, because rewrites take up to half and erasures need the rest.
// If other files have left less, it is half of that, but at least 1/minShareDivisor of the reserve.
const maxShareDivisor, minShareDivisor = 4, 64

// Share is the part of the reserve for files that must keep growing below it, until their source has stopped.
// It is charged only for their own growth, so it is not exhausted when another writer fills the disk.
type Share struct {
	disk *Monitor

	mutex sync.Mutex
	// unchargedBytes of the files are outside the reserve. After a start, the first call charges as much as is missing from that.
	unchargedBytes int64
}

// NewShare returns a Share of the reserve of disk.
func NewShare(disk *Monitor) *Share { return &Share{disk: disk} }

// IsExhausted records that the files have sizeBytes, and reports whether they have used up s. Call it regularly.
func (s *Share) IsExhausted(sizeBytes int64) bool {
	reserveBytes, availableBytes := s.disk.ReserveBytes(), s.disk.AvailableBytes()
	missingBytes := max(reserveBytes-availableBytes, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unchargedBytes = min(max(s.unchargedBytes, sizeBytes-missingBytes), sizeBytes)
	return sizeBytes-s.unchargedBytes > min(reserveBytes/maxShareDivisor, max(availableBytes, reserveBytes/minShareDivisor))
}
