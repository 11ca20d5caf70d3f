package countindex

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
)

const (
	statusBits = 2
	statusMask = 1<<statusBits - 1
	groupBits  = 16 + statusBits
	groupMask  = 1<<groupBits - 1

	// A segment beyond one of these limits has no count index.
	maxServiceCount       = segment.MaxServiceBlockCount*meanServiceBlockSize - 1
	maxServiceTextBytes   = 2 << 20
	maxIndexedSecondCount = 1 << 19
	// A group with at most maxRareRowCount rows is rare.
	maxRareRowCount = 128
	// A count block holds the services of resourceServiceBlockSize resources.
	resourceServiceBlockSize = celltable.PayloadBytes / 2
	// ServiceBlockSize numbers belong to each block. A hash assigns each service name to a block.
	// Under 1 in a billion blocks of the mean size overflows.
	ServiceBlockSize     = 512
	meanServiceBlockSize = 384
	// noService is the index for a resource whose service.name is absent, empty or no string.
	noService = 0
)

// getMaxRareRowCount bounds the rows of a group that has counts by page.
func getMaxRareRowCount(h *segment.Header) uint64 {
	if h.IsVersion1 {
		return math.MaxUint32
	}
	return maxRareRowCount
}

// getPageKey returns the key in countIndex.ByPage for a segment with pageCount pages.
func getPageKey(group, page, pageCount uint32) uint64 {
	return uint64(group)*uint64(pageCount) + uint64(page)
}

// findServiceBlock returns the block of a result of getServiceValue.
func findServiceBlock(value []byte, blockCount uint32, indexKey uint64) uint32 {
	if len(value) == 0 {
		return 0
	}
	return uint32(xxh3.HashSeed(value, indexKey)) % blockCount
}

// getSectionKey returns the sort key of the cells of second and zone.
func getSectionKey(t *segment.TimeTable, second uint64, zone uint32) uint64 {
	if offset := second % segment.PeriodSeconds; t.GetDenseSeconds().Contains(second) {
		return (second-offset)<<zoneBits + uint64(zone)*segment.PeriodSeconds + offset
	}
	return second<<zoneBits | uint64(zone)
}

// splitSectionKey is the inverse of getSectionKey.
func splitSectionKey(t *segment.TimeTable, key uint64) (second uint64, zone uint32) {
	if second = key >> zoneBits; !t.GetDenseSeconds().Contains(second) {
		return second, uint32(key % (1 << zoneBits))
	}
	second -= second % segment.PeriodSeconds
	key -= second << zoneBits
	return second + key%segment.PeriodSeconds, uint32(key / segment.PeriodSeconds)
}

// getTotalsPart returns the bits above groupBits of the keys in countIndex.Totals that count the rows of second.
func getTotalsPart(t *segment.TimeTable, second uint64) uint64 {
	if t.GetDenseSeconds().Contains(second) {
		return second/segment.PeriodSeconds - uint64(t.FirstDensePeriod) + 1
	}
	return 0
}
