package simulator

import (
	"time"

	"github.com/torvik/tombline/client"
)

// SentBatch is a batch of a scenario. Its records have arrived between SentAt and AcknowledgedAt.
type SentBatch struct {
	Position               string
	SentAt, AcknowledgedAt time.Time
}

// BoundReportedLoss returns how many of the recordCount records of b recoveries can have given up. A loss counts
// only if its offsets or its window contain b, and only up to the number of records that it states as a bound.
func (b SentBatch) BoundReportedLoss(recoveries []client.Recovery, recordCount uint64) (lostCount uint64) {
	for _, recovery := range recoveries {
		contains := func(matches func(client.Recovery, uint64) bool) bool {
			return lossList{Recoveries: []client.Recovery{recovery}}.containsPosition(b.Position, matches)
		}
		for _, damaged := range recovery.DamagedRanges {
			if !contains(func(_ client.Recovery, offset uint64) bool {
				return damaged.After < offset && offset <= damaged.Through
			}) {
				continue
			}
			if damaged.MaxLostRecordCount == nil {
				return recordCount
			}
			lostCount += uint64(*damaged.MaxLostRecordCount)
		}
		for _, loss := range recovery.WindowLosses {
			if b.AcknowledgedAt.Before(loss.OldestArrival) || b.SentAt.After(loss.NewestArrival) {
				continue
			}
			// The estimate of a lost row shard is a mean. One shard can have every record of b.
			if loss.EstimatedLostRecordCount > 0 {
				return recordCount
			}
			lostCount += uint64(loss.MaxDamagedRecordCount)
		}
		if recovery.DamagedRanges = nil; contains(isInLostLog) || contains(isInLostSegment) {
			return recordCount
		}
	}
	return min(lostCount, recordCount)
}
