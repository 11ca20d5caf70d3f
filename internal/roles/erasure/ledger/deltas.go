package ledger

import (
	"cmp"
	"fmt"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// MaxDeltaTombstoneCount keeps a delta near 0.5 MB.
const MaxDeltaTombstoneCount = 32 << 10

// tombstoneBytes is the least encoded size of a tombstone or a link tombstone.
const tombstoneBytes = 17

// ScanDeltas visits the stored deltas that end above the sequence after, in order, until visit returns false. They have no links.
func ScanDeltas(reader control.Reader, after logpos.Sequence, visit func(*tombstone.Delta) (bool, error)) error {
	var visitError error
	err := reader.Scan(MakeKey(DeltaPrefix, uint64(after+1)), control.PrefixEnd([]byte(DeltaPrefix)), false, func(_, encoded []byte) (continues bool) {
		var part tombstone.Delta
		if visitError = part.UnmarshalBinary(encoded); visitError == nil && part.After > after {
			visitError = fmt.Errorf("the ledger has a gap after sequence %d", after)
		}
		if after = part.Through; visitError == nil {
			continues, visitError = visit(&part)
		}
		return continues && visitError == nil
	})
	return cmp.Or(err, visitError)
}

// ReadDelta returns whole chunks, link entries and rule changes that follow sequence after. The
// result can start before after.
func ReadDelta(reader control.Reader, after logpos.Sequence) (*tombstone.EncodedDelta, error) {
	encoded, linkBytes := &tombstone.EncodedDelta{Delta: tombstone.Delta{After: after, Through: after}}, 0
	result := &encoded.Delta
	scanError := ScanDeltas(reader, after, func(part *tombstone.Delta) (bool, error) {
		result.After, result.Through = min(result.After, part.After), part.Through
		result.Tombstones = append(result.Tombstones, part.Tombstones...)
		result.RuleChanges = append(result.RuleChanges, part.RuleChanges...)
		if len(part.Tombstones) == 0 {
			links, isStored, err := reader.Get(MakeKey(LinkPrefix, uint64(part.Through)))
			if err != nil {
				return false, err
			} else if isStored {
				encoded.LinkParts, linkBytes = append(encoded.LinkParts, tombstone.LinkPart{Through: part.Through, Encoded: links}), linkBytes+len(links)
			}
		}
		return len(result.Tombstones)+linkBytes/tombstoneBytes < MaxDeltaTombstoneCount && len(part.RuleChanges) == 0, nil
	})
	// This is read last, so that it covers an entry that expired during the scan.
	state, err := ReadState(reader)
	result.LinksExpiredThrough = state.Links.ExpiredThrough
	return encoded, cmp.Or(scanError, err)
}

// ScanTombstones visits the tombstones with a sequence in (after, through].
func ScanTombstones(reader control.Reader, after, through logpos.Sequence, visit func(tombstone.Tombstone) error) error {
	return ScanDeltas(reader, after, func(part *tombstone.Delta) (bool, error) {
		for _, erased := range part.Tombstones {
			if erased.Sequence > after && erased.Sequence <= through {
				if err := visit(erased); err != nil {
					return false, err
				}
			}
		}
		return part.Through < through, nil
	})
}
