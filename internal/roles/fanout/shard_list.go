package fanout

import (
	"encoding/binary"
	"iter"

	"github.com/torvik/tombline/internal/base/layout"
)

// ShardList encodes shards in about one byte each, as a sequence of uvarints. A 0 is
// followed by twice the ID of a window plus the kind. Any other value is the distance from the
// previous index of that window and kind, or from -1. It is immutable, and two lists can be concatenated.
type ShardList []byte

// All iterates over the shards of l, up to any malformed value.
func (l ShardList) All() iter.Seq[layout.ShardID] {
	return func(yield func(layout.ShardID) bool) {
		id, isWindowNext := layout.ShardID{}, false
		for remaining := l; len(remaining) > 0; {
			value, size := binary.Uvarint(remaining)
			switch {
			case size <= 0:
				return
			case isWindowNext:
				id, isWindowNext = layout.ShardID{Window: layout.WindowID(value >> 1), Kind: layout.ShardKind(value & 1), Index: ^uint32(0)}, false
			case value == 0:
				isWindowNext = true
			case value > uint64(^(id.Index + 1)): // The index would reach or pass the value that stands for -1.
				return
			default:
				if id.Index += uint32(value); !yield(id) {
					return
				}
			}
			remaining = remaining[size:]
		}
	}
}

// GetFirst returns the first shard of l, or the zero value.
func (l ShardList) GetFirst() (first layout.ShardID) {
	for first = range l.All() {
		break
	}
	return first
}

// ShardListBuilder builds a ShardList. The zero value is ready for use.
type ShardListBuilder struct {
	List ShardList
	last layout.ShardID
	// windowShardCount is the number of shards that were added since the window last changed.
	windowShardCount int
}

// Add appends id to b.List.
func (b *ShardListBuilder) Add(id layout.ShardID) {
	if len(b.List) == 0 || id.Window != b.last.Window || id.Kind != b.last.Kind || id.Index <= b.last.Index {
		b.List = binary.AppendUvarint(append(b.List, 0), uint64(id.Window)<<1|uint64(id.Kind))
		b.last.Index, b.windowShardCount = ^uint32(0), 0
	}
	b.List = binary.AppendUvarint(b.List, uint64(id.Index-b.last.Index))
	b.last = id
	b.windowShardCount++
}
