package simulation

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/platform"
)

// drawRoundConfig gives seven of eight seeds several rounds and windows.
func (i injector) drawRoundConfig() {
	i.config.RegroupInterval = 0
	if i.random.IntN(8) == 0 {
		return
	}
	i.config.RegroupInterval = pick(i.random, time.Second, 3*time.Second, 3*time.Second, 8*time.Second)
	i.config.RegroupDelay = pick(i.random, 0, time.Second, 5*time.Second)
	i.config.Window = pick(i.random, 4*time.Second, 15*time.Second, time.Hour)
	i.config.StorageCopies = pick(i.random, 2, 2, 2, 3)
}

// requestCompactions calls POST /api/v1/compact until ctx ends, in one of three seeds.
func (i injector) requestCompactions(ctx context.Context) {
	if i.scenario.run != nil || i.random.IntN(3) != 0 {
		return
	}
	for platform.Sleep(ctx, drawDuration(i.random, 0, 15*time.Second)) == nil {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		if pick(i.random, i.listMachines()...).newClient().RequestCompaction(requestCtx) == nil {
			i.addToTotal("successful requests: compact", 1)
		}
		cancel()
	}
}
