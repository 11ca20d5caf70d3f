package completion

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

// maxEstimate keeps an estimate from a tiny sample within the range of time.Duration.
const maxEstimate = 365 * 24 * time.Hour

// dependsOnBackfill reports whether only the backfill of its node can hold back the rule version of p.
func (p *consumerProgress) dependsOnBackfill() bool {
	hasSegments := p.Kind == cluster.ConsumerSpill || p.Kind == cluster.ConsumerStorage || p.Kind == cluster.ConsumerIndex
	return hasSegments && causeTexts[p.cause].action == ""
}

// estimateRemainingTime extrapolates the mean rate of progress. It returns 0 before the first finished batch.
func estimateRemainingTime(progress cluster.BackfillProgress) time.Duration {
	if progress.ScannedBytes <= 0 {
		return 0
	}
	return time.Duration(min(float64(progress.Duration)*float64(progress.RemainingBytes)/float64(progress.ScannedBytes), float64(maxEstimate)))
}

// getBackfill returns the progress that d waits for, or the zero value.
func (d diagnosis) getBackfill() cluster.BackfillProgress {
	if d.cause != causeBackfill {
		return cluster.BackfillProgress{}
	}
	return d.consumer.backfill
}

// describeBackfill returns nil unless d waits for a backfill. A stalled one has no estimate.
func (d diagnosis) describeBackfill() *client.BackfillProgress {
	progress := d.getBackfill()
	if progress.RemainingBytes == 0 {
		return nil
	}
	described := &client.BackfillProgress{ScannedBytes: progress.ScannedBytes, RemainingBytes: progress.RemainingBytes}
	if !d.needsOperator() {
		described.EstimatedRemainingSeconds = int64(math.Ceil(estimateRemainingTime(progress).Seconds()))
	}
	return described
}

// formatBackfill returns the end of a reason, such as ": 2.0 GiB scanned, 6.0 GiB left, about 3m0s".
func formatBackfill(progress *client.BackfillProgress) string {
	if progress == nil {
		return ""
	}
	text := fmt.Sprintf(": %s scanned, %s left", humanize.IBytes(uint64(progress.ScannedBytes)), humanize.IBytes(uint64(progress.RemainingBytes)))
	if progress.EstimatedRemainingSeconds > 0 {
		text += fmt.Sprint(", about ", time.Duration(progress.EstimatedRemainingSeconds)*time.Second)
	}
	return text
}
