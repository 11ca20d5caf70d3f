package segment

import (
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	digestBytes    = len(record.SubjectDigest{})
	ownerBytes     = int(unsafe.Sizeof(record.Owner{}))
	ownerSlotCount = 1 << 10
	// maxPageOwnerCount is far above what the rows of a page can hold, and bounds what a decoder allocates.
	maxPageOwnerCount = 1 << 24
)

// FindClusteringKey returns the fingerprint by which row is sorted and assigned to a
// shard: that of its first owner, else that of its first named subject.
func FindClusteringKey(row *record.Row) (fingerprint uint64, isFound bool) {
	if len(row.Owners) > 0 {
		return FingerprintSubject(row.Owners[0].Digest), true
	}
	if named := row.NamedSubjects(); len(named) > 0 {
		return FingerprintSubject(named[0]), true
	}
	return 0, false
}

// findClusteringKey is FindClusteringKey for a stored row.
func (t *table) findClusteringKey(r *row) (fingerprint uint64, isFound bool) {
	if r.owners.length() > 0 {
		return FingerprintSubject(t.owners[r.owners.start].Digest), true
	}
	if r.namedCount > 0 {
		return t.subjects[r.subjects.start], true
	}
	return 0, false
}

func appendOwnerFingerprints(dst []uint64, owners []record.Owner) []uint64 {
	for index := range owners {
		dst = append(dst, FingerprintSubject(owners[index].Digest))
	}
	return dst
}

func (p *Predicate) hasCandidateOwner(owners []record.Owner) bool {
	for index := 0; index < len(owners) && !p.IgnoresOwners; index++ {
		if p.isCandidate([]uint64{FingerprintSubject(owners[index].Digest)}) {
			return true
		}
	}
	return false
}

// matchOwners is hasCandidateOwner, narrowed by MatchOwner.
func (p *Predicate) matchOwners(signal record.Signal, owners []record.Owner) (isMatch bool, err error) {
	for index := 0; index < len(owners) && !isMatch && err == nil; index++ {
		if isMatch = p.hasCandidateOwner(owners[index : index+1]); isMatch && p.MatchOwner != nil && signal != record.Links {
			isMatch, err = p.MatchOwner(owners[index])
		}
	}
	return isMatch, err
}

// appendOwners is append, which is slow for one or two elements of 20 bytes.
func appendOwners(dst, owners []record.Owner) []record.Owner {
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
	values, last                []record.Owner
	keys, keyIndexes            []uint64
	// slots holds the index in values of the last owner with the same hash, or that of an earlier page.
	slots [ownerSlotCount]uint32
}

func (e *ownerEncoder) reset() {
	e.lengths, e.counts, e.references, e.values = e.lengths[:0], e.counts[:0], e.references[:0], e.values[:0]
}

func (e *ownerEncoder) addRow(owners []record.Owner) {
	isRepeated := len(e.lengths) > 0 && len(owners) == len(e.last)
	for index := 0; isRepeated && index < len(owners); index++ {
		isRepeated = isSameOwner(&owners[index], &e.last[index])
	}
	if isRepeated {
		e.lengths[len(e.lengths)-1]++
		return
	}
	e.lengths, e.counts, e.last = append(e.lengths, 1), append(e.counts, uint64(len(owners))), appendOwners(e.last[:0], owners)
	for index := range owners {
		owner, reference := &owners[index], uint64(0)
		slot := &e.slots[(littleEndian.Uint64(owner.Digest[:])^littleEndian.Uint64(owner.Digest[8:]))%ownerSlotCount]
		if int(*slot) < len(e.values) && isSameOwner(&e.values[*slot], owner) {
			reference = uint64(len(e.values) - int(*slot))
		} else {
			*slot, e.values = uint32(len(e.values)), append(e.values, *owner)
		}
		e.references = append(e.references, reference)
	}
}

// appendColumn appends nothing for a page without owners.
func (e *ownerEncoder) appendColumn(dst []byte) []byte {
	if len(e.values) == 0 {
		return dst
	}
	return appendIntegers(appendIntegers(appendIntegers(appendCount(e.appendValues(dst), len(e.lengths)), e.lengths), e.counts), e.references)
}

func (e *ownerEncoder) appendValues(dst []byte) []byte {
	dst, e.keys, e.keyIndexes = appendCount(dst, len(e.values)), e.keys[:0], resize(e.keyIndexes, len(e.values))
	for index := range e.values {
		owner := &e.values[index]
		keyIndex := slices.Index(e.keys, uint64(owner.Key))
		if keyIndex < 0 {
			keyIndex, e.keys = len(e.keys), append(e.keys, uint64(owner.Key))
		}
		dst, e.keyIndexes[index] = append(dst, owner.Digest[:]...), uint64(keyIndex)
	}
	return appendIntegers(appendIntegers(appendCount(dst, len(e.keys)), e.keys), e.keyIndexes)
}

// decodeOwners fills p.owners with the stored values, and then with the list of each run that has several.
func (p *page) decodeOwners(d *codec.Decoder) {
	if p.owners = p.owners[:0]; len(d.Data) == 0 {
		for index := range p.rows {
			p.rows[index].owners = span{}
		}
	} else if !p.decodeOwnerValues(d) || !p.decodeOwnerRuns(d) {
		d.Fail()
	}
	p.storedOwnerCount = len(p.owners)
}

func (p *page) decodeOwnerValues(d *codec.Decoder) (isValid bool) {
	digests := d.ReadBytes(uint64(d.ReadCount(len(d.Data)) * digestBytes))
	p.owners = resize(p.owners, len(digests)/digestBytes)
	p.keys = readIntegers(d, p.keys, d.ReadCount(len(p.owners)))
	p.values = readIntegers(d, p.values, len(p.owners))
	for index, keyIndex := range p.values {
		if keyIndex >= uint64(len(p.keys)) {
			return false
		}
		p.owners[index].Digest, p.owners[index].Key = record.SubjectDigest(digests[index*digestBytes:]), record.KeyID(p.keys[keyIndex])
	}
	return !d.Failed
}

func (p *page) decodeOwnerRuns(d *codec.Decoder) (isValid bool) {
	p.heads = readIntegers(d, p.heads, d.ReadCount(len(p.rows)))
	p.values = readIntegers(d, p.values, len(p.heads))
	var total uint64
	for _, count := range p.values {
		total += min(count, maxPageOwnerCount+1)
	}
	if total > maxPageOwnerCount {
		return false
	}
	p.deltas = readIntegers(d, p.deltas, int(total))
	rows, references, valueCount, storedCount := p.rows, p.deltas, uint64(0), uint64(len(p.owners))
	for run, count := range p.values {
		list := span{uint32(len(p.owners)), uint32(len(p.owners)) + uint32(count)}
		for _, reference := range references[:count] {
			if reference == 0 {
				valueCount, reference = valueCount+1, 1
			}
			if reference > valueCount || valueCount > storedCount {
				return false
			}
			if index := uint32(valueCount - reference); count == 1 {
				list = span{index, index + 1}
			} else {
				p.owners = append(p.owners, p.owners[index])
			}
		}
		if p.heads[run] > uint64(len(rows)) {
			return false
		}
		for index := range rows[:p.heads[run]] {
			rows[index].owners = list
		}
		rows, references = rows[p.heads[run]:], references[count:]
	}
	return len(rows) == 0
}
