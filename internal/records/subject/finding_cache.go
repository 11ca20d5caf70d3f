package subject

import (
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// This file caches the findings of the fields that are costly to scan and that repeat: SQL, routes, user agents, stack
// traces and resources. It holds keyed digests and hashes under a random seed, and no byte of a record.

const (
	cacheEntryCount = 1 << 13
	// cachedFindingCount is the size of the ring of findings, of which a field takes at most maxFieldFindingCount.
	cachedFindingCount   = 1 << 14
	maxFieldFindingCount = 255
	// A shorter resource or scope is scanned in the time of the two memory accesses that the cache takes.
	minCachedMessageBytes = 256
	// A scanner allocates its cache after minUncachedScanCount scans, so that one for a few rows has none.
	minUncachedScanCount = 16
)

// fieldKind distinguishes equal bytes that are scanned differently.
type fieldKind uint8

const (
	textField fieldKind = iota
	attributeField
	resourceField
	// scopeField is followed by a value for each record.Signal, because the scope of a data point includes its metric.
	scopeField
)

// findingCache is direct-mapped. It stores a field at its second occurrence, so unique texts evict nothing and touch only tags.
type findingCache struct {
	// tags has 16 bits of the hash of each entry, and of the last field that has missed it.
	tags    [cacheEntryCount]struct{ stored, missed uint16 }
	entries [cacheEntryCount]cacheEntry
	// findings is a ring, to which writtenCount elements have been appended.
	findings     [cachedFindingCount]finding
	writtenCount uint64
}

type cacheEntry struct {
	hash record.ValueHash
	// start is findingCache.writtenCount before the findings of the entry.
	start        uint64
	probeCount   uint32
	findingCount uint8
}

// scanCached has the effect of scan, which must scan content and nothing else.
func (s *scanner) scanCached(kind fieldKind, content []byte, scan func()) {
	if s.cache == nil {
		if s.uncachedScanCount++; s.uncachedScanCount > minUncachedScanCount {
			s.cache = new(findingCache)
		}
	}
	if s.cache == nil || len(s.path) > 0 || s.exemptSince != 0 || s.acceptVariant != nil || s.selected != nil || len(s.keyPrefix) > 0 {
		scan()
		return
	}
	cache, hash := s.cache, record.HashValue(content)
	hash[0] ^= uint64(kind) | uint64(s.minRank)<<4 | uint64(s.tokenRank)<<8 | uint64(codec.EncodeBool(s.isInKey))<<12
	tags, entry, tag := &cache.tags[hash[0]%cacheEntryCount], &cache.entries[hash[0]%cacheEntryCount], uint16(hash[1])
	if tags.stored == tag && entry.hash == hash && (entry.findingCount == 0 || cache.writtenCount-entry.start <= cachedFindingCount) {
		for index := range uint64(entry.findingCount) {
			s.findings = append(s.findings, cache.findings[(entry.start+index)%cachedFindingCount])
		}
		s.remainingProbes -= int(entry.probeCount)
		return
	}
	if tags.missed != tag {
		tags.missed = tag
		scan()
		return
	}
	first, remainingProbes, outerDependencies := len(s.findings), s.remainingProbes, s.dependencies
	s.dependencies = 0
	scan()
	if kind >= resourceField {
		s.dependencies &^= dependsOnRecord // The field is that whole record.
	}
	findings, probeCount := s.findings[first:], remainingProbes-s.remainingProbes
	if s.dependencies == 0 && s.remainingProbes >= 0 && len(findings) <= maxFieldFindingCount && probeCount <= MaxProbeCount {
		*entry, tags.stored = cacheEntry{hash, cache.writtenCount, uint32(probeCount), uint8(len(findings))}, tag
		for _, found := range findings {
			cache.findings[cache.writtenCount%cachedFindingCount] = found
			cache.writtenCount++
		}
	}
	s.dependencies |= outerDependencies
}
