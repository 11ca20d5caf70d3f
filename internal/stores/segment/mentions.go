package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	mentionSlotCount = 1 << 12
	// maxPageMentionCount is far above what the rows of a page can hold, and bounds what a decoder allocates.
	maxPageMentionCount = 1 << 26
)

// subjectList is the fingerprints of one row: namedCount named subjects, then its mentions.
type subjectList struct {
	fingerprints []uint64
	namedCount   uint32
}

func (l subjectList) getNamed() []uint64 { return l.fingerprints[:l.namedCount] }

func (l subjectList) getMentions() []uint64 { return l.fingerprints[l.namedCount:] }

// retain returns a copy of l with only the fingerprints of subjects.
func (l subjectList) retain(subjects []record.SubjectDigest) (retained subjectList) {
	remaining := sortDistinct(appendFingerprints(nil, subjects))
	for index, fingerprint := range l.fingerprints {
		if _, found := slices.BinarySearch(remaining, fingerprint); found {
			if retained.fingerprints = append(retained.fingerprints, fingerprint); index < int(l.namedCount) {
				retained.namedCount++
			}
		}
	}
	return retained
}

func appendFingerprint(dst []byte, fingerprint uint64) []byte {
	return append(littleEndian.AppendUint32(dst, uint32(fingerprint)), byte(fingerprint>>32))
}

func loadFingerprint(stored []byte) uint64 {
	return uint64(littleEndian.Uint32(stored)) | uint64(stored[4])<<32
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

func (e *mentionEncoder) addRow(mentions []uint64) {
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

// appendColumn appends nothing for a page without mentions.
func (e *mentionEncoder) appendColumn(dst []byte) []byte {
	if len(e.values) == 0 {
		return dst
	}
	dst = appendIntegers(appendIntegers(dst, e.counts), e.references)
	for _, fingerprint := range e.values {
		dst = appendFingerprint(dst, fingerprint)
	}
	return dst
}

// decodeMentions extends the subjects of each row, which are decoded, by its mentions.
func (p *page) decodeMentions() (isValid bool) {
	d := &codec.Decoder{Data: p.columns[storedMentions]}
	if len(d.Data) == 0 {
		return true
	}
	counts, total := p.readByRow(d), uint64(0)
	for _, count := range counts {
		// The mentions of a row are distinct.
		if total += count; count > uint64(len(d.Data)/fingerprintBytes) || total > maxPageMentionCount {
			return false
		}
	}
	if p.deltas = readIntegers(d, p.deltas, int(total)); d.Failed {
		return false
	}
	references, valueCount, storedCount := p.deltas, uint64(0), uint64(len(d.Data)/fingerprintBytes)
	for index, count := range counts {
		if count == 0 {
			continue
		}
		r, start := &p.rows[index], len(p.subjects)
		p.subjects = append(p.subjects, p.getSubjects(r)...)
		for _, reference := range references[:count] {
			if reference == 0 {
				valueCount, reference = valueCount+1, 1
			}
			if reference > valueCount || valueCount > storedCount {
				return false
			}
			p.subjects = append(p.subjects, loadFingerprint(d.Data[(valueCount-reference)*fingerprintBytes:]))
		}
		r.subjects, references = span{uint32(start), uint32(len(p.subjects))}, references[count:]
	}
	return true
}
