package segment

import (
	"math/bits"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// filterLinesPerBlock gives 14 bits to each entry of the index, and 0.2% false positives.
	filterLinesPerBlock = 7
	filterLineBytes     = 64
	// A file gets a filter once minFilterHashCount traces are looked up together in minFilterBlockCount blocks.
	minFilterHashCount  = 256
	minFilterBlockCount = 256
	// coreFilterBytes for each of 8 cores hold 600 million link rows, which is 13 hours of a full node.
	coreFilterBytes = 128 << 20
	// Filters take at most this share of the Go memory limit.
	filterMemoryDivisor = 10
	// maxFilterIdleTime is the time without a lookup after which a filter yields its memory to another.
	maxFilterIdleTime = 10 * time.Minute
)

// LinkFilter is a Bloom filter of the link index of one file, so that a join, which looks up
// mostly new traces, reads no index block twice. Each block adds its entries when it is first read.
type LinkFilter struct {
	// lastUseTime is guarded by linkFilters.mutex.
	lastUseTime time.Time

	mutex sync.RWMutex
	// A fingerprint has one bit in each word of one line. The bits are inverted, so the
	// zeroed lines of a block that was never read admit everything.
	lines [][filterLineBytes / 8]uint64
}

// locate returns the line of fingerprint, and 6 bits for each of its words.
func (l *LinkFilter) locate(fingerprint uint64) (line *[8]uint64, selectors uint64) {
	index, _ := bits.Mul64(fingerprint<<page.NumberBits, uint64(len(l.lines)))
	return &l.lines[index], encoding.MixWords(fingerprint^0x9E3779B97F4A7C15, fingerprint^0xD6E8FEB86659FD93)
}

// RetainPossible returns those of hashes that an index with shift can list.
func (l *LinkFilter) RetainPossible(hashes []uint64, shift uint32) (retained []uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for index, hash := range hashes {
		if ahead := index + 2*encoding.PrefetchDistance; ahead < len(hashes) && len(l.lines) > len(hashes) {
			line, _ := l.locate(page.FingerprintTrace(hashes[ahead], shift))
			encoding.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(line)), 1))
		}
		line, s := l.locate(page.FingerprintTrace(hash, shift))
		absent := line[0]>>(s&63) | line[1]>>(s>>8&63) | line[2]>>(s>>16&63) | line[3]>>(s>>24&63) |
			line[4]>>(s>>32&63) | line[5]>>(s>>40&63) | line[6]>>(s>>48&63) | line[7]>>(s>>56&63)
		if absent&1 == 0 {
			retained = append(retained, hash)
		}
	}
	return retained
}

// AddBlock records the entries of an index block, unless an earlier read has. No patch adds an entry.
func (l *LinkFilter) AddBlock(block uint32, entryCount int, getFingerprint func(index int) uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lines := l.lines[int(block)*filterLinesPerBlock:][:filterLinesPerBlock]
	if lines[0] != [8]uint64{} {
		return
	}
	for index := range lines {
		for word := range lines[index] {
			lines[index][word] = ^uint64(0)
		}
	}
	for index := range entryCount {
		line, selectors := l.locate(getFingerprint(index))
		for word := range line {
			line[word], selectors = line[word]&^(1<<(selectors&63)), selectors>>8
		}
	}
}

// linkFilters holds the filters of the files of a Cache. Each round reads the files in the
// same order, so evicting the least recently used one would keep none of them.
type linkFilters struct {
	mutex     sync.Mutex
	byFile    map[*File]*LinkFilter
	sizeBytes int
}

// GetFilter returns the filter of file for a lookup of hashCount traces, or nil.
func (c *linkFilters) GetFilter(file *File, hashCount int) *LinkFilter {
	lineCount := int(file.Header().LinkIndex.Count) * filterLinesPerBlock
	if lineCount < minFilterBlockCount*filterLinesPerBlock {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byFile[file] == nil {
		if hashCount < minFilterHashCount || !c.reserveLocked(lineCount*filterLineBytes) {
			return nil
		}
		c.byFile[file] = &LinkFilter{lines: make([][8]uint64, lineCount)}
	}
	c.byFile[file].lastUseTime = time.Now()
	return c.byFile[file]
}

func (c *linkFilters) reserveLocked(sizeBytes int) bool {
	for file, filter := range c.byFile {
		if time.Since(filter.lastUseTime) > maxFilterIdleTime {
			c.removeLocked(file)
		}
	}
	if c.sizeBytes+sizeBytes > min(coreFilterBytes*platform.GetCoreCount(), int(debug.SetMemoryLimit(-1)/filterMemoryDivisor)) {
		return false
	}
	if c.sizeBytes += sizeBytes; c.byFile == nil {
		c.byFile = map[*File]*LinkFilter{}
	}
	return true
}

func (c *linkFilters) removeLocked(file *File) {
	if filter := c.byFile[file]; filter != nil {
		c.sizeBytes -= len(filter.lines) * filterLineBytes
		delete(c.byFile, file)
	}
}

func (c *linkFilters) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(file)
}
