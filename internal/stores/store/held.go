package store

import (
	"sync"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

type heldKey struct {
	partition uint32
	through   uint64
}

type heldRows struct {
	*build.Held
	stamp watermark.Stamp
}

// held maps a heldKey to the heldRows of the segment that has only their link rows.
var held sync.Map

func (s *Set) findHeld(e *entry) *heldRows {
	if s.partition != nil {
		if rows, found := held.Load(heldKey{*s.partition, e.offsets.Through}); found {
			return rows.(*heldRows)
		}
	}
	return nil
}

// ReleaseHeld frees the rows of partition through offset.
func ReleaseHeld(partition uint32, offset uint64) {
	held.Range(func(key, value any) bool {
		if key := key.(heldKey); key.partition == partition && key.through <= offset {
			held.Delete(key)
			builder := value.(*heldRows).Builder
			builder.Pool.ReleaseBuilder(builder)
		}
		return true
	})
}
