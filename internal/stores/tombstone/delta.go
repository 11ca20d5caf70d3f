package tombstone

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

const (
	deltaVersion = 3
	digestBytes  = len(record.SubjectDigest{})
)

var errMalformedDelta = errors.New("tombstone delta is truncated or malformed")

// Tombstone is one subject of the erasure with Sequence.
type Tombstone struct {
	Sequence logpos.Sequence
	Digest   record.SubjectDigest
}

// RuleChange holds the complete matching rules that apply from Sequence on.
type RuleChange struct {
	Sequence logpos.Sequence
	Rules    subject.Rules
}

// Delta is the content of the ledger entries with a sequence in (After, Through].
// The lists are sorted by sequence.
type Delta struct {
	After       logpos.Sequence
	Through     logpos.Sequence
	Tombstones  []Tombstone
	RuleChanges []RuleChange
	// Links has at most MaxEntryLinkCount elements for one sequence.
	Links []Link
	// LinksExpiredThrough is a sequence through which the ledger has expired the link
	// tombstones, so that Links may lack them. It may exceed Through.
	LinksExpiredThrough logpos.Sequence

	// linkEntries stands for Links in the journal, which outlives them.
	linkEntries []linkEntrySize
}

// linkEntrySize is the number of link tombstones with sequence.
type linkEntrySize struct {
	sequence  logpos.Sequence
	linkCount int
}

// CountTombstones returns the number of tombstones and link tombstones of d.
func (d Delta) CountTombstones() int { return len(d.Tombstones) + len(d.Links) }

// selectVersion returns the lowest version that can express d, because a restore compares encodings.
func (d Delta) selectVersion() byte {
	switch {
	case slices.ContainsFunc(d.Links, func(current Link) bool { return current.encodeExtension() != 0 }):
		return deltaVersion
	case len(d.Links)+len(d.linkEntries) > 0 || d.LinksExpiredThrough > 0:
		return 2
	}
	return 1
}

// AppendBinary appends the encoding of d to dst.
func (d Delta) AppendBinary(dst []byte) ([]byte, error) {
	if err := d.validate(); err != nil {
		return nil, err
	}
	version := d.selectVersion()
	dst = append(dst, version)
	dst = binary.AppendUvarint(dst, uint64(d.After))
	dst = binary.AppendUvarint(dst, uint64(d.Through-d.After))
	dst = binary.AppendUvarint(dst, uint64(len(d.Tombstones)))
	previous := d.After
	for _, tombstone := range d.Tombstones {
		dst = binary.AppendUvarint(dst, uint64(tombstone.Sequence-previous))
		dst = append(dst, tombstone.Digest[:]...)
		previous = tombstone.Sequence
	}
	dst = binary.AppendUvarint(dst, uint64(len(d.RuleChanges)))
	for _, change := range d.RuleChanges {
		rules, err := json.Marshal(change.Rules)
		if err != nil {
			return nil, fmt.Errorf("encode rules of sequence %d: %w", change.Sequence, err)
		}
		dst = binary.AppendUvarint(dst, uint64(change.Sequence))
		dst = binary.AppendUvarint(dst, uint64(len(rules)))
		dst = append(dst, rules...)
	}
	if version == 1 {
		return dst, nil
	}
	dst = appendLinks(binary.AppendUvarint(dst, uint64(d.LinksExpiredThrough)), d.Links)
	dst = binary.AppendUvarint(dst, uint64(len(d.linkEntries)))
	for _, entry := range d.linkEntries {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(entry.sequence-d.After)), uint64(entry.linkCount))
	}
	return dst, nil
}

// UnmarshalBinary replaces d with the output of AppendBinary. d does not alias data.
func (d *Delta) UnmarshalBinary(data []byte) error {
	*d = Delta{}
	return d.decode(data)
}

// decode is UnmarshalBinary that reuses the capacity of d.Tombstones and d.Links.
func (d *Delta) decode(data []byte) error {
	input, err := d.decodeUpToLinks(data)
	if err != nil {
		return err
	}
	if data[0] > 1 {
		d.Links = readLinks(d.Links, &input)
		for remaining := input.ReadUvarint(); remaining > 0 && !input.Failed; remaining-- {
			d.linkEntries = append(d.linkEntries, linkEntrySize{d.After + logpos.Sequence(input.ReadUvarint()), input.ReadCount(MaxEntryLinkCount)})
		}
	}
	if input.Failed || len(input.Data) != 0 {
		return errMalformedDelta
	}
	return d.validate()
}

// decodeUpToLinks decodes the fields that precede the link tombstones, and returns the remainder.
func (d *Delta) decodeUpToLinks(data []byte) (codec.Decoder, error) {
	if len(data) == 0 || data[0] == 0 || data[0] > deltaVersion {
		return codec.Decoder{}, fmt.Errorf("tombstone delta does not have a version from 1 to %d", deltaVersion)
	}
	input := codec.Decoder{Data: data[1:]}
	d.After = logpos.Sequence(input.ReadUvarint())
	d.Through = d.After + logpos.Sequence(input.ReadUvarint())
	tombstoneCount := input.ReadUvarint()
	if tombstoneCount > uint64(len(input.Data)/(1+digestBytes)) {
		return input, errMalformedDelta
	}
	d.Tombstones = slices.Grow(d.Tombstones[:0], int(tombstoneCount))[:tombstoneCount]
	sequence := d.After
	for index := range d.Tombstones {
		sequence += logpos.Sequence(input.ReadUvarint())
		d.Tombstones[index].Sequence = sequence
		copy(d.Tombstones[index].Digest[:], input.ReadBytes(uint64(digestBytes)))
	}
	d.RuleChanges = nil
	for remaining := input.ReadUvarint(); remaining > 0; remaining-- {
		change := RuleChange{Sequence: logpos.Sequence(input.ReadUvarint())}
		if json.Unmarshal(input.ReadSized(), &change.Rules) != nil {
			return input, errMalformedDelta
		}
		d.RuleChanges = append(d.RuleChanges, change)
	}
	d.Links, d.LinksExpiredThrough, d.linkEntries = d.Links[:0], 0, nil
	if data[0] > 1 {
		d.LinksExpiredThrough = logpos.Sequence(input.ReadUvarint())
	}
	return input, nil
}

func (d Delta) validate() error {
	isValid := d.After <= d.Through
	previous := d.After
	for _, tombstone := range d.Tombstones {
		isValid = isValid && tombstone.Sequence > d.After && tombstone.Sequence >= previous && tombstone.Sequence <= d.Through
		previous = tombstone.Sequence
	}
	previous = d.After
	for _, change := range d.RuleChanges {
		isValid = isValid && change.Sequence > previous && change.Sequence <= d.Through
		previous = change.Sequence
	}
	previous = d.After
	for index := range d.Links {
		sequence := d.Links[index].Sequence
		if index >= MaxEntryLinkCount && d.Links[index-MaxEntryLinkCount].Sequence == sequence {
			return fmt.Errorf("sequence %d has more than %d link tombstones", sequence, MaxEntryLinkCount)
		}
		isValid = isValid && sequence > d.After && sequence >= previous && sequence <= d.Through && d.Links[index].Erasure != 0
		previous = sequence
	}
	if !isValid {
		return fmt.Errorf("tombstone delta (%d, %d] has a sequence that is out of order or out of range", d.After, d.Through)
	}
	return nil
}

// slice returns the part of d in (after, through], which must lie within d.
func (d Delta) slice(after, through logpos.Sequence) Delta {
	part := Delta{After: after, Through: through, Tombstones: d.Tombstones[countThrough(d.Tombstones, after):countThrough(d.Tombstones, through)]}
	part.Links, part.LinksExpiredThrough = d.Links[countLinksThrough(d.Links, after):countLinksThrough(d.Links, through)], d.LinksExpiredThrough
	for _, change := range d.RuleChanges {
		if change.Sequence > after && change.Sequence <= through {
			part.RuleChanges = append(part.RuleChanges, change)
		}
	}
	return part
}

// limit returns the longest prefix of whole sequences of d that has at most
// maxTombstoneCount tombstones, or the prefix through its first tombstone.
func (d Delta) limit(maxTombstoneCount int) Delta {
	maxTombstoneCount = max(maxTombstoneCount, 0)
	if len(d.Tombstones) <= maxTombstoneCount {
		return d
	}
	return d.slice(d.After, max(d.Tombstones[maxTombstoneCount].Sequence-1, d.Tombstones[0].Sequence))
}

// summarizeLinks returns d as the journal stores it.
func (d Delta) summarizeLinks() Delta {
	for len(d.Links) > 0 {
		entry := linkEntrySize{d.Links[0].Sequence, countLinksThrough(d.Links, d.Links[0].Sequence)}
		d.linkEntries, d.Links = append(d.linkEntries, entry), d.Links[entry.linkCount:]
	}
	return d
}

// countThrough returns the number of tombstones with at most sequence.
func countThrough(tombstones []Tombstone, sequence logpos.Sequence) int {
	return sort.Search(len(tombstones), func(index int) bool { return tombstones[index].Sequence > sequence })
}
