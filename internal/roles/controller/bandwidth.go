package controller

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	mapBytesPerSecond    = 4 << 20
	layoutBytesPerSecond = 16 << 20
	statusBytesPerSecond = 1 << 20
	bandwidthBurstBytes  = 2 << 20
	// The approximate sizes of a hint, and of a node or a partition in the cluster status.
	hintBytes        = 28
	statusEntryBytes = 450
)

// bandwidth bounds the answers whose size grows with the cluster. Without it they delay
// the heartbeats, so nodes look down, which changes the map and makes the answers larger.
type bandwidth struct{ limiter *rate.Limiter }

func newBandwidth(bytesPerSecond rate.Limit) bandwidth {
	return bandwidth{rate.NewLimiter(bytesPerSecond, bandwidthBurstBytes)}
}

func (b bandwidth) isExhausted() bool { return b.limiter.Tokens() <= 0 }

// isBusy reports whether recent answers have used more than half of the burst.
func (b bandwidth) isBusy() bool { return b.limiter.Tokens() < bandwidthBurstBytes/2 }

func (b bandwidth) charge(byteCount int) {
	b.limiter.ReserveN(time.Now(), min(byteCount, bandwidthBurstBytes))
}
