package query

import (
	"encoding/binary"
	"iter"

	"github.com/torvik/tombline/internal/base/layout"
)

// shardList encodes row shards in about one byte each, as a sequence of uvarints. A 0 is
// followed by the ID of a window. Any other value is the distance from the previous index
// of that window, or from -1. It is immutable, and two lists can be concatenated.
type shardList []byte

// All iterates over the shards of l, up to any malformed value.
func (l shardList) All() iter.Seq[layout.ShardID] {
	return func(yield func(layout.ShardID) bool) {
		id, isWindowNext := layout.ShardID{Kind: layout.RowShard}, false
		for remaining := l; len(remaining) > 0; {
			value, size := binary.Uvarint(remaining)
			switch {
			case size <= 0:
				return
			case isWindowNext:
				id.Window, id.Index, isWindowNext = layout.WindowID(value), ^uint32(0), false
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

func (l shardList) getFirst() (first layout.ShardID) {
	for first = range l.All() {
		break
	}
	return first
}

// shardListBuilder builds a shardList. The zero value is ready for use.
type shardListBuilder struct {
	list shardList
	last layout.ShardID
	// windowShardCount is the number of shards that were added since the window last changed.
	windowShardCount int
}

func (b *shardListBuilder) add(id layout.ShardID) {
	if len(b.list) == 0 || id.Window != b.last.Window || id.Index <= b.last.Index {
		b.list = binary.AppendUvarint(append(b.list, 0), uint64(id.Window))
		b.last.Index, b.windowShardCount = ^uint32(0), 0
	}
	b.list = binary.AppendUvarint(b.list, uint64(id.Index-b.last.Index))
	b.last = id
	b.windowShardCount++
}
