package page

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	mentionSlotCount = 1 << 12
	// maxPageMentionCount is far above what the rows of a page can hold, and bounds what a decoder allocates.
	maxPageMentionCount = 1 << 26
)

// SubjectList is the fingerprints of one row: NamedCount named subjects, then its mentions.
type SubjectList struct {
	Fingerprints []uint64
	NamedCount   uint32
}

// GetNamed returns the fingerprints of the named subjects.
func (l SubjectList) GetNamed() []uint64 { return l.Fingerprints[:l.NamedCount] }

// GetMentions returns the fingerprints of the mentions.
func (l SubjectList) GetMentions() []uint64 { return l.Fingerprints[l.NamedCount:] }

// Retain returns a copy of l with only the fingerprints of subjects.
func (l SubjectList) Retain(subjects []record.SubjectDigest) (retained SubjectList) {
	remaining := encoding.SortDistinct(AppendFingerprints(nil, subjects))
	for index, fingerprint := range l.Fingerprints {
		if _, found := slices.BinarySearch(remaining, fingerprint); found {
			if retained.Fingerprints = append(retained.Fingerprints, fingerprint); index < int(l.NamedCount) {
				retained.NamedCount++
			}
		}
	}
	return retained
}

// AppendFingerprint appends the FingerprintBytes of fingerprint.
func AppendFingerprint(dst []byte, fingerprint uint64) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(fingerprint)), byte(fingerprint>>32))
}

// LoadFingerprint is the inverse of AppendFingerprint.
func LoadFingerprint(stored []byte) uint64 {
	return uint64(binary.LittleEndian.Uint32(stored)) | uint64(stored[4])<<32
}

// mentionEncoder collects the mention column of one page.
type mentionEncoder struct {
	// counts has an element for each row, and references one for each mention: 0 for
	// the next element of values, or how far from their end an earlier one is.
	counts, references, values []uint64
	// slots holds the index in values of the last fingerprint with the same low bits, or that of an earlier page.
	slots [mentionSlotCount]uint32
}

func (e *mentionEncoder) reset() {
	e.counts, e.references, e.values = e.counts[:0], e.references[:0], e.values[:0]
}

func (e *mentionEncoder) AddRow(mentions []uint64) {
	e.counts = append(e.counts, uint64(len(mentions)))
	for _, fingerprint := range mentions {
		var reference uint64
		if slot := &e.slots[fingerprint%mentionSlotCount]; int(*slot) < len(e.values) && e.values[*slot] == fingerprint {
			reference = uint64(len(e.values) - int(*slot))
		} else {
			*slot, e.values = uint32(len(e.values)), append(e.values, fingerprint)
		}
		e.references = append(e.references, reference)
	}
}

// AppendColumn appends nothing for a page without mentions.
func (e *mentionEncoder) AppendColumn(dst []byte) []byte {
	if len(e.values) == 0 {
		return dst
	}
	dst = encoding.AppendIntegers(encoding.AppendIntegers(dst, e.counts), e.references)
	for _, fingerprint := range e.values {
		dst = AppendFingerprint(dst, fingerprint)
	}
	return dst
}

// decodeMentions extends the subjects of each row, which are decoded, by its mentions.
func (p *Page) decodeMentions() (isValid bool) {
	d := &codec.Decoder{Data: p.Columns[StoredMentions]}
	if len(d.Data) == 0 {
		return true
	}
	counts, total := p.ReadByRow(d), uint64(0)
	for _, count := range counts {
		// The mentions of a row are distinct.
		if total += count; count > uint64(len(d.Data)/FingerprintBytes) || total > maxPageMentionCount {
			return false
		}
	}
	if p.deltas = encoding.ReadIntegers(d, p.deltas, int(total)); d.Failed {
		return false
	}
	references, valueCount, storedCount := p.deltas, uint64(0), uint64(len(d.Data)/FingerprintBytes)
	for index, count := range counts {
		if count == 0 {
			continue
		}
		r, start := &p.Rows[index], len(p.Subjects)
		p.Subjects = append(p.Subjects, p.GetSubjects(r)...)
		for _, reference := range references[:count] {
			if reference == 0 {
				valueCount, reference = valueCount+1, 1
			}
			if reference > valueCount || valueCount > storedCount {
				return false
			}
			p.Subjects = append(p.Subjects, LoadFingerprint(d.Data[(valueCount-reference)*FingerprintBytes:]))
		}
		r.Subjects, references = encoding.Span{Start: uint32(start), End: uint32(len(p.Subjects))}, references[count:]
	}
	return true
}
