package discovery

import "time"

// resendPeriod exceeds the time in which the logs resend the batches that a recovery has declared lost.
const resendPeriod = time.Hour

// lossObservation is the time at which a Finder has first seen a state of the lost batches.
type lossObservation struct {
	// checksum changes with each loss.
	checksum uint64
	since    time.Time
}

// hasRecentLoss reports whether a log may keep the only link rows of lost batches. The cluster map has no time of a loss.
func (p *pass) hasRecentLoss() bool {
	var checksum uint64
	for index := range p.Map.Partitions {
		placement := &p.Map.Partitions[index]
		for _, lost := range placement.LostBatches {
			checksum += uint64(lost.Through - lost.After)
		}
		checksum += uint64(len(placement.PartlyLostBatches))
	}
	if checksum == 0 {
		return false
	}
	observed := p.lastLoss.Load()
	if observed == nil || observed.checksum != checksum {
		observed = &lossObservation{checksum, time.Now()}
		p.lastLoss.Store(observed)
	}
	return time.Since(observed.since) < resendPeriod
}
