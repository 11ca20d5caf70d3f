package tombstone

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// MaxEntryLinkCount is the most link tombstones that one sequence has. A lookup reads one such entry.
const MaxEntryLinkCount = 1024

// Link is a link tombstone: it erases the records of one trace that are linked to an erased subject.
type Link struct {
	// Sequence is that of the link entry, and Erasure that of the erasure which dropped records count for.
	Sequence, Erasure logpos.Sequence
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
	// OmitsEarlierRounds is set if rounds before FirstRound may have records that an earlier link of the trace must remove.
	OmitsEarlierRounds bool
	// IsShared is true if Owner is not linked to the trace. Its records stay, and its link rows lose Owner.
	IsShared bool
	// IsVetoed is set with IsShared unless the cause is link.SharedTrace. The link rows then get no shared marker.
	IsVetoed bool
	// WasAlwaysVetoed is set with IsVetoed if no link row shows a round that has stored Owner, so that its erasure has removed no linked record.
	WasAlwaysVetoed bool
	// InvalidatesOwner is set with IsShared if the tombstone precedes the erasure of Owner, which would
	// remove the records that carry it. Those lose Owner.
	InvalidatesOwner bool
	// Protection is that of the trace against the erasure of Owner.
	Protection link.Protection
}

// SetVerdict sets IsShared and IsVetoed.
func (l *Link) SetVerdict(verdict link.Verdict) {
	l.IsShared, l.IsVetoed = verdict != link.Linked, verdict == link.Vetoed
}

// SharesKey reports whether l shows that its trace is shared for the subjects of key.
func (l *Link) SharesKey(groups link.KeyGroups, key record.KeyID) bool {
	return l.IsShared && !l.IsVetoed && groups.SharesKey(l.Owner.Key, key)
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
		// The release of a deferred link or of a merged owner is vetoed without a verdict.
		if l.InvalidatesOwner && l.IsVetoed {
			return false
		}
		// The tombstone of another erasure does not remove the affixed IDs of the subject of the marker.
		coversErasure := l.IsShared || link.GetMarkerNumber(owner) == uint64(l.Erasure)
		return coversErasure && owner.Key == l.Owner.Key && arrival <= l.SettledThrough
	}
	return owner == l.Owner
}

// The flags of an encoded Link.
const (
	linkHasHeader = 1 << iota
	linkHasRounds
	linkIsShared
	// linkFirstAccountKey is the lowest bit of link.ProtectsAccounts.
	linkFirstAccountKey
	linkInvalidatesOwner = linkFirstAccountKey << len(link.AccountKeyNames)
	// linkHasExtension is set if a second byte of flags follows. That has the three flags below and the other bits of Protection.
	linkHasExtension       = linkInvalidatesOwner << 1
	linkIsVetoed           = 1
	linkWasAlwaysVetoed    = 2
	linkOmitsEarlierRounds = 4
)

func (l *Link) encodeExtension() byte {
	return codec.EncodeBool(l.IsVetoed)*linkIsVetoed | codec.EncodeBool(l.WasAlwaysVetoed)*linkWasAlwaysVetoed |
		codec.EncodeBool(l.OmitsEarlierRounds)*linkOmitsEarlierRounds | byte(l.Protection&^link.ProtectsAccounts)
}

const (
	// headerNumberCount is the number of varints in the header of an encoded Link.
	headerNumberCount = 5
	usualLinkBytes    = 24
)

func (l *Link) hasSameHeader(other *Link) bool {
	return l.Erasure == other.Erasure && l.Sequence == other.Sequence && l.Owner == other.Owner &&
		l.SettledThrough == other.SettledThrough && l.CommittedRound == other.CommittedRound
}

func appendLinks(dst []byte, links []Link) []byte {
	dst = binary.AppendUvarint(slices.Grow(dst, len(links)*usualLinkBytes), uint64(len(links)))
	previous := new(Link)
	for index := range links {
		current := &links[index]
		hasHeader := !current.hasSameHeader(previous)
		hasRounds := current.FirstRound != 0 || current.LastRound != 0
		flags := codec.EncodeBool(hasHeader)*linkHasHeader | codec.EncodeBool(hasRounds)*linkHasRounds | codec.EncodeBool(current.IsShared)*linkIsShared
		flags |= codec.EncodeBool(current.InvalidatesOwner)*linkInvalidatesOwner | byte(current.Protection&link.ProtectsAccounts)*linkFirstAccountKey
		if extension := current.encodeExtension(); extension == 0 {
			dst = append(dst, flags)
		} else {
			dst = append(dst, flags|linkHasExtension, extension)
		}
		if hasHeader {
			for _, number := range [headerNumberCount]uint64{uint64(current.Sequence), uint64(current.Erasure), uint64(current.SettledThrough), uint64(current.CommittedRound), uint64(current.Owner.Key)} {
				dst = binary.AppendUvarint(dst, number)
			}
			dst, previous = append(dst, current.Owner.Digest[:]...), current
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
	linkCount := input.ReadCount(len(input.Data) / (1 + len(current.Trace)))
	dst = slices.Grow(dst, linkCount)
	for ; linkCount > 0 && !input.Failed; linkCount-- {
		current.decode(input)
		dst = append(dst, current)
	}
	return dst
}

// decode reads one tombstone. l must hold the header of the previous one.
func (l *Link) decode(input *codec.Decoder) {
	flags, extension := input.ReadUint8(), byte(0)
	if flags&linkHasExtension != 0 {
		extension = input.ReadUint8()
	}
	if flags&linkHasHeader != 0 {
		l.Sequence, l.Erasure = logpos.Sequence(input.ReadUvarint()), logpos.Sequence(input.ReadUvarint())
		l.SettledThrough, l.CommittedRound = time.Duration(input.ReadUvarint()), layout.Round(input.ReadUvarint())
		l.Owner.Key = record.KeyID(input.ReadCount(math.MaxUint32))
		copy(l.Owner.Digest[:], input.ReadBytes(uint64(digestBytes)))
	}
	copy(l.Trace[:], input.ReadBytes(uint64(len(l.Trace))))
	l.FirstRound, l.LastRound = 0, 0
	l.IsShared, l.IsVetoed, l.InvalidatesOwner = flags&linkIsShared != 0, extension&linkIsVetoed != 0, flags&linkInvalidatesOwner != 0
	l.WasAlwaysVetoed, l.OmitsEarlierRounds = extension&linkWasAlwaysVetoed != 0, extension&linkOmitsEarlierRounds != 0
	l.Protection = link.Protection(flags/linkFirstAccountKey)&link.ProtectsAccounts | link.Protection(extension)&^link.ProtectsAccounts
	if flags&linkHasRounds != 0 {
		l.LastRound = l.CommittedRound - layout.Round(input.ReadZigzag())
		l.FirstRound = l.LastRound - layout.Round(input.ReadZigzag())
	}
}

// countLinksThrough returns the number of links with at most sequence.
func countLinksThrough(links []Link, sequence logpos.Sequence) int {
	return sort.Search(len(links), func(index int) bool { return links[index].Sequence > sequence })
}
