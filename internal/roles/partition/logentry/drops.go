package logentry

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// DropCount is the number of records of one service in a batch that one erasure dropped at the Unix time seconds.
type DropCount struct {
	Sequence logpos.Sequence
	Count    uint64
	Service  tombstone.ServiceID
	Seconds  uint64
}

// NewDropCount returns drop without its log offset.
func NewDropCount(drop idempotency.Drop) DropCount {
	return DropCount{Sequence: drop.Sequence, Count: drop.Count, Service: tombstone.ServiceID(drop.Service), Seconds: drop.Seconds}
}

// AppendDrops appends the encoding of drops to dst.
func AppendDrops(dst []byte, drops []DropCount) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(drops)))
	for _, drop := range drops {
		for _, number := range [...]uint64{uint64(drop.Sequence), drop.Count, uint64(drop.Service), drop.Seconds} {
			dst = binary.AppendUvarint(dst, number)
		}
	}
	return dst
}

// ReadDrops reads the drops of an entry with version.
func ReadDrops(d *codec.Decoder, version byte) (drops []DropCount) {
	for remaining := d.ReadUvarint(); remaining > 0 && !d.Failed; remaining-- {
		drop := DropCount{Sequence: logpos.Sequence(d.ReadUvarint()), Count: d.ReadUvarint()}
		if version > 1 {
			drop.Service, drop.Seconds = tombstone.ServiceID(d.ReadUvarint()), d.ReadUvarint()
		}
		drops = append(drops, drop)
	}
	return drops
}

// CombineDrops returns one DropCount for each sequence and service of drops, reusing its memory.
func CombineDrops(drops []DropCount) []DropCount {
	if len(drops) == 0 {
		return drops
	}
	compare := func(a, b DropCount) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Service, b.Service))
	}
	slices.SortFunc(drops, compare)
	combined := drops[:1]
	for _, drop := range drops[1:] {
		if last := &combined[len(combined)-1]; compare(*last, drop) == 0 {
			last.Count += drop.Count
		} else {
			combined = append(combined, drop)
		}
	}
	return combined
}
