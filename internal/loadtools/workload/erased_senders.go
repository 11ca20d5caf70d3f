package workload

import "fmt"

const (
	// DefaultErasedFraction of Torvik's records name an erased rider.
	DefaultErasedFraction = 0.0025
	// erasedSenderRankCount bounds the ranks of the erased senders, so that a thousand tombstones give the default fraction.
	erasedSenderRankCount = 20_000
)

// SelectErasedSenders returns riders, evenly spread over the most active ranks, whom
// about fraction of the spans and log records name.
func (w *Workload) SelectErasedSenders(fraction float64) ([]Rider, error) {
	rankCount, rankShare := min(erasedSenderRankCount, w.config.RiderCount), 0.0
	for rank := range rankCount {
		rankShare += w.riderZipf.getShare(rank)
	}
	maxFraction := rankShare * w.config.getNamedFraction()
	if !(fraction >= 0 && fraction <= maxFraction) {
		return nil, fmt.Errorf("erased fraction is %v, expected 0 to %.3f for this workload", fraction, maxFraction)
	}
	var riders []Rider
	// missingShare is the part of the share of the visited ranks that the selected ones lack.
	missingShare := 0.0
	for rank := range rankCount {
		share := w.riderZipf.getShare(rank)
		if missingShare += share * fraction / maxFraction; missingShare > share/2 {
			riders, missingShare = append(riders, Rider(rank)), missingShare-share
		}
	}
	return riders, nil
}

// getNamedFraction returns the share of the spans and log records that name a rider.
func (c *Config) getNamedFraction() float64 {
	switch {
	case c.Phones:
		return 1
	case c.NamesRootOnly:
		return riderTraceFraction / MeanTraceSpanCount
	default:
		return riderTraceFraction * 2 / 3
	}
}
