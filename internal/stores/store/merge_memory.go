package store

import (
	"runtime/debug"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// A block of 64 million lean rows needs half of maxMergeMemoryBytes.
	maxMergeMemoryBytes = 768 << 20
	// The merges of a node share its Go memory limit divided by mergeMemoryDivisor.
	mergeMemoryDivisor = 3
)

func getDefaultMergeConcurrency() int { return min(max(platform.GetCoreCount()/4, 1), 2) }

// GetMergeMemoryLimit returns the limit on the indexes that one merge holds until its end, as
// build.EstimateMergeBytes counts them. Rows that need more stay in several segments.
func GetMergeMemoryLimit() int64 {
	return min(maxMergeMemoryBytes, debug.SetMemoryLimit(-1)/mergeMemoryDivisor/int64(getDefaultMergeConcurrency()))
}
