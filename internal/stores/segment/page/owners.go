package page

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	// DigestBytes is the stored size of the digest of an owner.
	DigestBytes = len(record.SubjectDigest{})
	// OwnerBytes is the size of an owner in memory.
	OwnerBytes     = int(unsafe.Sizeof(record.Owner{}))
	ownerSlotCount = 1 << 10
	// maxPageOwnerCount is far above what the rows of a page can hold, and bounds what a decoder allocates.
	maxPageOwnerCount = 1 << 24
)

// FindClusteringKey is segment.FindClusteringKey for a stored row.
func (t *Table) FindClusteringKey(r *Row) (fingerprint uint64, isFound bool) {
	if r.Owners.Length() > 0 {
		return FingerprintSubject(t.Owners[r.Owners.Start].Digest), true
	}
	if r.NamedCount > 0 {
		return t.Subjects[r.Subjects.Start], true
	}
	return 0, false
}

// AppendOwnerFingerprints appends the FingerprintSubject of each of owners.
func AppendOwnerFingerprints(dst []uint64, owners []record.Owner) []uint64 {
	for index := range owners {
		dst = append(dst, FingerprintSubject(owners[index].Digest))
	}
	return dst
}

// AppendOwners is append, which is slow for one or two elements of 20 bytes.
func AppendOwners(dst, owners []record.Owner) []record.Owner {
	start := len(dst)
	dst = slices.Grow(dst, len(owners))[:start+len(owners)]
	for index := range owners {
		dst[start+index].Digest = owners[index].Digest
		dst[start+index].Key = owners[index].Key
	}
	return dst
}

func isSameOwner(first, second *record.Owner) bool {
	return first.Digest == second.Digest && first.Key == second.Key
}

// ownerEncoder collects the owner column of one page. An owner run is adjacent rows with equal owners.
type ownerEncoder struct {
	// lengths and counts hold the rows and the owners of each run. references has an element
	// for each of those owners: 0 for the next element of values, or how far from their end an earlier one is.
	lengths, counts, references []uint64
	Values, last                []record.Owner
	keys, keyIndexes            []uint64
	// slots holds the index in values of the last owner with the same hash, or that of an earlier page.
	slots [ownerSlotCount]uint32
}

func (e *ownerEncoder) reset() {
	e.lengths, e.counts, e.references, e.Values = e.lengths[:0], e.counts[:0], e.references[:0], e.Values[:0]
}

func (e *ownerEncoder) AddRow(owners []record.Owner) {
	isRepeated := len(e.lengths) > 0 && len(owners) == len(e.last)
	for index := 0; isRepeated && index < len(owners); index++ {
		isRepeated = isSameOwner(&owners[index], &e.last[index])
	}
	if isRepeated {
		e.lengths[len(e.lengths)-1]++
		return
	}
	e.lengths, e.counts, e.last = append(e.lengths, 1), append(e.counts, uint64(len(owners))), AppendOwners(e.last[:0], owners)
	for index := range owners {
		owner, reference := &owners[index], uint64(0)
		slot := &e.slots[(binary.LittleEndian.Uint64(owner.Digest[:])^binary.LittleEndian.Uint64(owner.Digest[8:]))%ownerSlotCount]
		if int(*slot) < len(e.Values) && isSameOwner(&e.Values[*slot], owner) {
			reference = uint64(len(e.Values) - int(*slot))
		} else {
			*slot, e.Values = uint32(len(e.Values)), append(e.Values, *owner)
		}
		e.references = append(e.references, reference)
	}
}

// appendColumn appends nothing for a page without owners.
func (e *ownerEncoder) appendColumn(dst []byte) []byte {
	if len(e.Values) == 0 {
		return dst
	}
	return encoding.AppendIntegers(encoding.AppendIntegers(encoding.AppendIntegers(encoding.AppendCount(e.appendValues(dst), len(e.lengths)), e.lengths), e.counts), e.references)
}

func (e *ownerEncoder) appendValues(dst []byte) []byte {
	dst, e.keys, e.keyIndexes = encoding.AppendCount(dst, len(e.Values)), e.keys[:0], encoding.Resize(e.keyIndexes, len(e.Values))
	for index := range e.Values {
		owner := &e.Values[index]
		keyIndex := slices.Index(e.keys, uint64(owner.Key))
		if keyIndex < 0 {
			keyIndex, e.keys = len(e.keys), append(e.keys, uint64(owner.Key))
		}
		dst, e.keyIndexes[index] = append(dst, owner.Digest[:]...), uint64(keyIndex)
	}
	return encoding.AppendIntegers(encoding.AppendIntegers(encoding.AppendCount(dst, len(e.keys)), e.keys), e.keyIndexes)
}

// decodeOwners fills p.Owners with the stored values, and then with the list of each run that has several.
func (p *Page) decodeOwners(d *codec.Decoder) {
	if p.Owners = p.Owners[:0]; len(d.Data) == 0 {
		for index := range p.Rows {
			p.Rows[index].Owners = encoding.Span{}
		}
	} else if !p.decodeOwnerValues(d) || !p.decodeOwnerRuns(d) {
		d.Fail()
	}
	p.StoredOwnerCount = len(p.Owners)
}

func (p *Page) decodeOwnerValues(d *codec.Decoder) (isValid bool) {
	digests := d.ReadBytes(uint64(d.ReadCount(len(d.Data)) * DigestBytes))
	p.Owners = encoding.Resize(p.Owners, len(digests)/DigestBytes)
	p.keys = encoding.ReadIntegers(d, p.keys, d.ReadCount(len(p.Owners)))
	p.values = encoding.ReadIntegers(d, p.values, len(p.Owners))
	for index, keyIndex := range p.values {
		if keyIndex >= uint64(len(p.keys)) {
			return false
		}
		p.Owners[index].Digest, p.Owners[index].Key = record.SubjectDigest(digests[index*DigestBytes:]), record.KeyID(p.keys[keyIndex])
	}
	return !d.Failed
}

func (p *Page) decodeOwnerRuns(d *codec.Decoder) (isValid bool) {
	p.heads = encoding.ReadIntegers(d, p.heads, d.ReadCount(len(p.Rows)))
	p.values = encoding.ReadIntegers(d, p.values, len(p.heads))
	var total uint64
	for _, count := range p.values {
		total += min(count, maxPageOwnerCount+1)
	}
	if total > maxPageOwnerCount {
		return false
	}
	p.deltas = encoding.ReadIntegers(d, p.deltas, int(total))
	rows, references, valueCount, storedCount := p.Rows, p.deltas, uint64(0), uint64(len(p.Owners))
	for run, count := range p.values {
		list := encoding.Span{Start: uint32(len(p.Owners)), End: uint32(len(p.Owners)) + uint32(count)}
		for _, reference := range references[:count] {
			if reference == 0 {
				valueCount, reference = valueCount+1, 1
			}
			if reference > valueCount || valueCount > storedCount {
				return false
			}
			if index := uint32(valueCount - reference); count == 1 {
				list = encoding.Span{Start: index, End: index + 1}
			} else {
				p.Owners = append(p.Owners, p.Owners[index])
			}
		}
		if p.heads[run] > uint64(len(rows)) {
			return false
		}
		for index := range rows[:p.heads[run]] {
			rows[index].Owners = list
		}
		rows, references = rows[p.heads[run]:], references[count:]
	}
	return len(rows) == 0
}
