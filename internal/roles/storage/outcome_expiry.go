package storage

import (
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// outcomeRetention lets a log that has lost every replica recognize the retries of a sender that was offline for six hours.
	outcomeRetention = 7 * time.Hour
	// maxOutcomeFileCount files are 1 GiB, or more if single frames exceed maxOutcomeFileBytes.
	maxOutcomeFileCount = 16 << 10
)

// outcomeExpiry finds the outcome files that are too old for a retry. It reads each file once.
type outcomeExpiry struct {
	// arrivalSeconds is the newest arrival in the file of offsets.
	offsets        cluster.OffsetRange
	arrivalSeconds uint64
}

// findExpiredOffset returns an offset through which files need not stay for batches that have arrived since cutoff.
func (e *outcomeExpiry) findExpiredOffset(files *outcomeFiles, cutoff time.Time) logpos.Offset {
	starts := files.starts[max(len(files.starts)-maxOutcomeFileCount, 0):]
	for ; len(starts) > minOutcomeFileCount; starts = starts[1:] {
		offsets := cluster.OffsetRange{After: starts[0], Through: starts[1]}
		if offsets.After < e.offsets.After {
			continue
		}
		if offsets != e.offsets {
			e.offsets, e.arrivalSeconds = offsets, readNewestArrival(files, offsets.After)
		}
		if e.arrivalSeconds > 0 && int64(e.arrivalSeconds) >= cutoff.Unix() {
			break
		}
	}
	if len(starts) == 0 {
		return 0
	}
	return starts[0]
}

// readNewestArrival returns 0 if the file at start has no readable idempotency record.
func readNewestArrival(files *outcomeFiles, start logpos.Offset) (arrivalSeconds uint64) {
	stored, _ := files.readFile(start) // The logs have the same content.
	for _, outcomes := range stored {
		records, _ := outcomes.DecodeRecords(cluster.OffsetRange{Through: math.MaxUint64})
		for _, logged := range records {
			arrivalSeconds = max(arrivalSeconds, logged.ArrivalSeconds)
		}
	}
	return arrivalSeconds
}
