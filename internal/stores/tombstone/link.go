package tombstone

import (
	"encoding/binary"
	"math"
	"sort"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// MaxEntryLinkCount is the most link tombstones that one sequence has. A lookup reads one such entry.
const MaxEntryLinkCount = 1024

// Link is a link tombstone: it erases the records of one trace that are linked to an erased subject.
type Link struct {
	// Sequence is that of the link entry, and Erasure that of the erasure which dropped records count for.
	Sequence, Erasure uint64
	// Owner is the erased subject or the pending marker, as the link rows hold it.
	Owner record.Owner
	// SettledThrough is the last arrival of a link row from which the tombstone removes
	// the pending marker of the key of Owner. See link.ComputeSettledThrough.
	SettledThrough time.Duration
	// CommittedRound is layout.Layout.Committed at the discovery. Rows of the trace
	// that lack Owner lie in later rounds, or in [FirstRound, LastRound].
	CommittedRound layout.Round

	// The fields above are encoded once for consecutive tombstones that share them.

	Trace record.TraceDigest
	// FirstRound and LastRound are 0 if no committed round has such a row.
	FirstRound, LastRound layout.Round
	// IsShared is true for a shared trace. Its records stay and lose Owner.
	IsShared bool
}

// NewSubjectLink returns the link tombstone that removes the digest of erased, under any key, from the link rows of all
// traces. Those that arrived after settledThrough get its pending marker. It has that digest as its Trace, and erases no record.
func NewSubjectLink(erased Tombstone, settledThrough time.Duration) Link {
	return Link{
		Erasure: erased.Sequence, Owner: record.Owner{Digest: erased.Digest}, SettledThrough: settledThrough, Trace: record.TraceDigest(erased.Digest), IsShared: true,
	}
}

// IsSubjectLink reports whether l is a result of NewSubjectLink.
func (l *Link) IsSubjectLink() bool {
	return l.IsShared && l.Owner == record.Owner{Digest: record.SubjectDigest(l.Trace)}
}

// MayMatchRounds reports whether the rounds in (after, through] can hold a record of the trace that lacks Owner.
func (l *Link) MayMatchRounds(after, through layout.Round) bool {
	return through > l.CommittedRound || l.FirstRound <= through && l.LastRound > after
}

// settles reports whether l settles owner in a link row of its trace with arrival. A subject is logged only before
// its erasure, so a later arrival comes from a collector whose uptime was ahead, and does not protect it.
func (l *Link) settles(owner record.Owner, arrival time.Duration) bool {
	if link.GetKind(owner) == link.Pending {
		return owner.Key == l.Owner.Key && arrival <= l.SettledThrough
	}
	return owner == l.Owner
}

// The flags of an encoded Link.
const (
	linkHasHeader = 1 << iota
	linkHasRounds
	linkIsShared
)

func appendLinks(dst []byte, links []Link) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(links)))
	var previousHeader Link
	for _, current := range links {
		header := Link{Sequence: current.Sequence, Erasure: current.Erasure, Owner: current.Owner, SettledThrough: current.SettledThrough, CommittedRound: current.CommittedRound}
		hasRounds := current.FirstRound != 0 || current.LastRound != 0
		dst = append(dst, codec.EncodeBool(header != previousHeader)*linkHasHeader|codec.EncodeBool(hasRounds)*linkHasRounds|codec.EncodeBool(current.IsShared)*linkIsShared)
		if header != previousHeader {
			for _, number := range [...]uint64{header.Sequence, header.Erasure, uint64(header.SettledThrough), uint64(header.CommittedRound), uint64(header.Owner.Key)} {
				dst = binary.AppendUvarint(dst, number)
			}
			dst, previousHeader = append(dst, header.Owner.Digest[:]...), header
		}
		dst = append(dst, current.Trace[:]...)
		if hasRounds {
			dst = codec.AppendZigzag(dst, uint64(current.CommittedRound-current.LastRound))
			dst = codec.AppendZigzag(dst, uint64(current.LastRound-current.FirstRound))
		}
	}
	return dst
}

func readLinks(dst []Link, input *codec.Decoder) []Link {
	var current Link
	for remaining := input.ReadUvarint(); remaining > 0 && !input.Failed; remaining-- {
		flags := input.ReadUint8()
		if flags&linkHasHeader != 0 {
			current.Sequence, current.Erasure = input.ReadUvarint(), input.ReadUvarint()
			current.SettledThrough, current.CommittedRound = time.Duration(input.ReadUvarint()), layout.Round(input.ReadUvarint())
			current.Owner.Key = record.KeyID(input.ReadCount(math.MaxUint32))
			copy(current.Owner.Digest[:], input.ReadBytes(uint64(digestBytes)))
		}
		copy(current.Trace[:], input.ReadBytes(uint64(len(current.Trace))))
		current.FirstRound, current.LastRound, current.IsShared = 0, 0, flags&linkIsShared != 0
		if flags&linkHasRounds != 0 {
			current.LastRound = current.CommittedRound - layout.Round(input.ReadZigzag())
			current.FirstRound = current.LastRound - layout.Round(input.ReadZigzag())
		}
		dst = append(dst, current)
	}
	return dst
}

// countLinksThrough returns the number of links with at most sequence.
func countLinksThrough(links []Link, sequence uint64) int {
	return sort.Search(len(links), func(index int) bool { return links[index].Sequence > sequence })
}
