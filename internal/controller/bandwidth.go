package controller

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/status"
)

const (
	bandwidthBytesPerSecond = 1 << 20
	bandwidthBurstBytes     = 2 << 20
	// The approximate sizes of a hint, and of a node or a partition in the cluster status.
	hintBytes        = 28
	statusEntryBytes = 450
)

var errBandwidthExhausted = status.Errorf(status.Unavailable, "the control leader is sending its limit of %d bytes a second", bandwidthBytesPerSecond)

// bandwidth bounds the answers whose size grows with the cluster. Without it they delay
// the heartbeats, so nodes look down, which changes the map and makes the answers larger.
type bandwidth struct{ limiter *rate.Limiter }

func newBandwidth() bandwidth {
	return bandwidth{rate.NewLimiter(bandwidthBytesPerSecond, bandwidthBurstBytes)}
}

func (b bandwidth) isExhausted() bool { return b.limiter.Tokens() <= 0 }

// isBusy reports whether recent answers have used more than half of the burst.
func (b bandwidth) isBusy() bool { return b.limiter.Tokens() < bandwidthBurstBytes/2 }

func (b bandwidth) charge(byteCount int) {
	b.limiter.ReserveN(time.Now(), min(byteCount, bandwidthBurstBytes))
}
