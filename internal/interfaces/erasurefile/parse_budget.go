package erasurefile

import (
	"bytes"
	"context"
	"runtime/debug"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/client"
)

const (
	// The files that are being parsed take at most the Go memory limit divided by parseMemoryDivisor, or are one file.
	parseMemoryDivisor = 6
	// A file is held as bytes, as text and as fields with their subjects, and each row in a slice that grows.
	contentExpansionFactor, rowBytes = 8, 400
	// A file that takes at most unchargedParseBytes waits for no other.
	unchargedParseBytes = 8 << 20
)

// parseBudget bounds the memory of readFile, which is about 200 MB for the largest file.
type parseBudget struct {
	*semaphore.Weighted
	capacityBytes int64
}

func newParseBudget() parseBudget {
	capacityBytes := debug.SetMemoryLimit(-1) / parseMemoryDivisor
	return parseBudget{semaphore.NewWeighted(capacityBytes), capacityBytes}
}

// acquire waits until content may be parsed.
func (b parseBudget) acquire(ctx context.Context, content []byte) (release func(), _ error) {
	rowCount := min(max(bytes.Count(content, []byte("\n")), bytes.Count(content, []byte("\r"))), client.MaxErasureFileRowCount)
	sizeBytes := min(int64(contentExpansionFactor*len(content)+rowBytes*rowCount), b.capacityBytes)
	if sizeBytes <= unchargedParseBytes {
		return func() {}, nil
	}
	return func() { b.Release(sizeBytes) }, b.Acquire(ctx, sizeBytes)
}
