package export

import (
	"encoding/binary"
	"runtime/debug"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// At maxDigestsPerWord, about 1% of the probes of a layer hit by chance.
	maxDigestsPerWord = 5
	minWordCount      = 64
	wordBytes         = 8
	// No filter grows while those of a node take the Go memory limit divided by layerMemoryDivisor.
	layerMemoryDivisor = 3
)

// bloomFilter is a Bloom filter of digests that adds a layer when its last one is full, because a row
// can have any number of distinctive values. Each digest sets 6 bits of one word of the last layer.
type bloomFilter struct {
	layers [][]uint64
	// nodeBytes sums addedBytes, the size at the last subjectFilter.charge plus the layers added since, over the filters of a node.
	nodeBytes  *atomic.Int64
	addedBytes int64
	// digestCount counts the digests that have set a bit, and lastDigestCount those of the last layer.
	digestCount, lastDigestCount int64
	rowCount, expectedRowCount   int64
}

// newBloomFilter returns a filter whose first layer has 4 bytes for each of expectedRowCount rows.
func newBloomFilter(expectedRowCount int64, nodeBytes *atomic.Int64) bloomFilter {
	return bloomFilter{layers: [][]uint64{make([]uint64, expectedRowCount/2+minWordCount)}, nodeBytes: nodeBytes, expectedRowCount: expectedRowCount}
}

func locateDigest(layer []uint64, digest record.SubjectDigest) (word *uint64, mask uint64) {
	for _, digestByte := range digest[8:14] {
		mask |= 1 << (digestByte % 64)
	}
	return &layer[binary.LittleEndian.Uint64(digest[:])%uint64(len(layer))], mask
}

func (f *bloomFilter) addDigests(rows []record.Row) {
	for index := range rows {
		f.rowCount++
		forEachDigest(rows, index, f.addDigest)
	}
}

func (f *bloomFilter) addDigest(digest record.SubjectDigest) {
	last := f.layers[len(f.layers)-1]
	word, mask := locateDigest(last, digest)
	if *word&mask == mask {
		return
	}
	*word |= mask
	f.digestCount++
	if f.lastDigestCount++; f.lastDigestCount%(maxDigestsPerWord*int64(len(last))) == 0 {
		f.addLayer()
	}
}

// addLayer makes room for the remaining rows at the rate so far, and for at least half of the digests so far.
// Without memory for that it keeps the last layer, whose hits by chance cost time only.
func (f *bloomFilter) addLayer() {
	// The first rows may be untypical, so one layer multiplies the capacity by at most maxGrowthFactor.
	const maxGrowthFactor = 16
	remainingCount := f.digestCount * (f.expectedRowCount - f.rowCount) / f.rowCount
	wordCount := min(max(remainingCount+remainingCount/16, f.digestCount/2), maxGrowthFactor*f.digestCount)/maxDigestsPerWord + 1
	if f.nodeBytes.Add(wordCount*wordBytes) > debug.SetMemoryLimit(-1)/layerMemoryDivisor {
		f.nodeBytes.Add(-wordCount * wordBytes)
		return
	}
	f.layers, f.lastDigestCount = append(f.layers, make([]uint64, wordCount)), 0
	f.addedBytes += wordCount * wordBytes
}

func (f *bloomFilter) mayContain(digest record.SubjectDigest) bool {
	for _, layer := range f.layers {
		if word, mask := locateDigest(layer, digest); *word&mask == mask {
			return true
		}
	}
	return false
}
