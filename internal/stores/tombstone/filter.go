package tombstone

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	filterBlockBits = 512
	// A filter is built with initialBitsPerTombstone and replaced when it falls
	// below minBitsPerTombstone, where about 0.1% of the misses pass. At 10
	// million tombstones the old and the new filter take 20 MB and 30 MB.
	initialBitsPerTombstone = 24
	minBitsPerTombstone     = 16
	minFilterBlockCount     = 1024
	// maxPrefetchCount blocks fit in the L1 cache.
	maxPrefetchCount = 384
)

// filterBlock is one cache line. A digest sets one bit in each word.
type filterBlock [filterBlockBits / 64]atomic.Uint64

// filter is a blocked Bloom filter for one writer and any number of readers.
// Digests are uniform, so they need no further hashing. The block index rises
// with the digest, so that adding a sorted run writes memory sequentially.
type filter struct {
	blocks []filterBlock
}

func newFilter(tombstoneCount int) *filter {
	return &filter{blocks: make([]filterBlock, max(minFilterBlockCount, tombstoneCount*initialBitsPerTombstone/filterBlockBits))}
}

func (f *filter) isTooSmall(tombstoneCount int) bool {
	return tombstoneCount*minBitsPerTombstone > len(f.blocks)*filterBlockBits
}

func (f *filter) findBlock(digest *record.SubjectDigest) *filterBlock {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(digest[:8]), uint64(len(f.blocks)))
	return &f.blocks[index]
}

func (f *filter) add(digest *record.SubjectDigest) {
	block := f.findBlock(digest)
	for index := range block {
		block[index].Or(1 << (digest[8+index] & 63))
	}
}

func (f *filter) mayContain(digest *record.SubjectDigest) bool {
	block := f.findBlock(digest)
	return block[0].Load()>>(digest[8]&63)&
		(block[1].Load()>>(digest[9]&63))&
		(block[2].Load()>>(digest[10]&63))&
		(block[3].Load()>>(digest[11]&63))&
		(block[4].Load()>>(digest[12]&63))&
		(block[5].Load()>>(digest[13]&63))&
		(block[6].Load()>>(digest[14]&63))&
		(block[7].Load()>>(digest[15]&63))&1 != 0
}

// TrimRepeatedTokens returns the subjects of row, without its inherited tokens if previous ends in them too.
func TrimRepeatedTokens(row, previous *record.Row) []record.SubjectDigest {
	subjects, earlier := row.Subjects, previous.Subjects
	for range row.InheritedTokenCount {
		if len(earlier) == 0 || subjects[len(subjects)-1] != earlier[len(earlier)-1] {
			break
		}
		subjects, earlier = subjects[:len(subjects)-1], earlier[:len(earlier)-1]
	}
	return subjects
}

// mayContainAny reports whether f may contain a subject of rows. It loads their blocks
// in a loop of their own, so that as many as possible miss the cache at the same time.
func (f *filter) mayContainAny(rows []record.Row) bool {
	var digests [maxPrefetchCount]*record.SubjectDigest
	count := 0
	for rowIndex := range rows {
		subjects := rows[rowIndex].Subjects
		if rowIndex > 0 {
			subjects = TrimRepeatedTokens(&rows[rowIndex], &rows[rowIndex-1])
		}
		for index := 0; index < len(subjects) && count < len(digests); index++ {
			digests[count] = &subjects[index]
			count++
		}
	}
	for _, digest := range digests[:count] {
		f.findBlock(digest)[0].Load() // The compiler keeps an atomic load whose result is unused.
	}
	return count == len(digests) || slices.ContainsFunc(digests[:count], f.mayContain)
}
