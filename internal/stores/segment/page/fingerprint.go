package page

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// FingerprintBytes is the stored size of a fingerprint. An index entry is fingerprint<<NumberBits | page number.
	FingerprintBytes = 5
	// FingerprintBits and NumberBits divide the 64 bits of an index entry.
	FingerprintBits = 8 * FingerprintBytes
	fingerprintMask = 1<<FingerprintBits - 1
	// NumberBits is the size of a page number.
	NumberBits = 64 - FingerprintBits
	// MaxCount exceeds every page number.
	MaxCount = 1 << NumberBits
	// FirstBlockNumber exceeds every page number. In the subject index, the numbers from it on are dictionary blocks.
	FirstBlockNumber = MaxCount - TokenColumnCount*MaxDictionaryBlockCount
)

// ForEachRowFingerprint visits the named subjects, the mentions and the owners of each row.
func (e *Encoder) ForEachRowFingerprint(visit func(rowIndex int, fingerprint uint64)) {
	var named []uint64
	pending := e.subjects
	for rowIndex, code := range e.getValues(ValueSubjectCode) {
		if code > CodeRepeat {
			named, pending = pending[:code-1], pending[code-1:]
		}
		for index := 0; code != CodeAbsent && index < len(named); index++ {
			visit(rowIndex, named[index])
		}
	}
	references, valueCount := e.Mentions.references, uint64(0)
	takeValueIndex := func() uint64 {
		distance := references[0]
		if references = references[1:]; distance == 0 {
			valueCount, distance = valueCount+1, 1
		}
		return valueCount - distance
	}
	for rowIndex, count := range e.Mentions.counts {
		for range count {
			visit(rowIndex, e.Mentions.values[takeValueIndex()])
		}
	}
	references, valueCount = e.Owners.references, 0
	firstRow := 0
	for run, length := range e.Owners.lengths {
		for range e.Owners.counts[run] {
			fingerprint := FingerprintSubject(e.Owners.Values[takeValueIndex()].Digest)
			for index := range int(length) {
				visit(firstRow+index, fingerprint)
			}
		}
		firstRow += int(length)
	}
}

// FingerprintSubject returns the key of digest in a subject index.
func FingerprintSubject(digest record.SubjectDigest) uint64 {
	return binary.LittleEndian.Uint64(digest[:]) & fingerprintMask
}

// FingerprintTrace returns the key of a trace hash in an index that drops the low shift bits.
func FingerprintTrace(hash uint64, shift uint32) uint64 {
	return hash >> NumberBits &^ (1<<(shift&63) - 1)
}

// AppendFingerprints appends the fingerprints under which the subject index lists the page, with duplicates.
func (e *Encoder) AppendFingerprints(dst []uint64) []uint64 {
	return AppendOwnerFingerprints(append(append(dst, e.subjects...), e.Mentions.values...), e.Owners.Values)
}

// AppendFingerprints appends the FingerprintSubject of each of digests.
func AppendFingerprints(dst []uint64, digests []record.SubjectDigest) []uint64 {
	for _, digest := range digests {
		dst = append(dst, FingerprintSubject(digest))
	}
	return dst
}

// HashRowTrace returns the hash of the trace of a row with signal and traceID.
func HashRowTrace(signal record.Signal, traceID *[16]byte, indexKey uint64) uint64 {
	if signal == record.Links {
		return record.TraceDigest(*traceID).Hash()
	}
	return record.HashTrace(traceID, indexKey)
}
