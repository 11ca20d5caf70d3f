package export

import (
	"slices"
	"sync"

	"github.com/minio/minlz"

	"github.com/torvik/tombline/internal/records/record"
)

// maxPassCount bounds the scans of an export. The last one takes all remaining resources.
const maxPassCount = 8

// passSelector assigns each large resource to one of several scans of the same rows, so that those of one scan fit
// the resourceSorter. The first scan has all other rows. It is safe for concurrent use within a scan.
type passSelector struct {
	// maxBytes bounds the compressed resources of a scan.
	maxBytes int

	mutex        sync.Mutex
	pass         int
	passesByHash map[record.ValueHash]int
	// sizeBytes only grows during a scan, so a resource that it has skipped stays skipped.
	sizeBytes  int
	hasSkipped bool
}

// selectRows removes the rows of other scans from rows.
func (s *passSelector) selectRows(rows []record.Row) []record.Row {
	var resource []byte
	isSelected := s.pass == 0
	return slices.DeleteFunc(rows, func(row record.Row) bool {
		if !record.EqualBytes(row.Resource, resource) {
			resource, isSelected = row.Resource, s.selectResource(row.Resource)
		}
		return !isSelected
	})
}

func (s *passSelector) selectResource(resource []byte) bool {
	if len(resource) <= largeValueBytes || len(resource) > minlz.MaxBlockSize {
		return s.pass == 0
	}
	hash := record.HashValue(resource)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pass, isAssigned := s.passesByHash[hash]; isAssigned {
		return pass == s.pass
	} else if s.pass == maxPassCount-1 {
		return true
	} else if s.sizeBytes >= s.maxBytes {
		s.hasSkipped = true
		return false
	}
	compressed, _ := minlz.Encode(nil, resource, minlz.LevelFastest) // It fails only above MaxBlockSize.
	s.passesByHash[hash], s.sizeBytes = s.pass, s.sizeBytes+len(compressed)+record.RowBytes
	return true
}

// advancePass follows a scan, and reports whether another is needed.
func (s *passSelector) advancePass() bool {
	isNeeded := s.hasSkipped
	s.pass, s.sizeBytes, s.hasSkipped = s.pass+1, 0, false
	return isNeeded
}
