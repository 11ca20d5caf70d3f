package simulation

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/assembly/config"
)

const promotionStep = "layout.promote_round"

// injectFaultsIntoOverlappingRounds delays each commit by more than the interval, so that rounds have successors.
func (i injector) injectFaultsIntoOverlappingRounds() {
	ctx, cancel := context.WithCancel(i.ctx)
	var delays sync.WaitGroup
	defer delays.Wait()
	defer cancel()
	delayStep := func(*machine) <-chan struct{} {
		isReleased := make(chan struct{})
		time.AfterFunc(2*i.config.RegroupInterval, func() { close(isReleased) })
		return isReleased
	}
	delays.Go(func() {
		for ctx.Err() == nil {
			i.waitForStep(ctx, &stepTrigger{step: "regroup.copy", machines: i.listMachines(), fire: delayStep})
		}
	})
	for index := range 9 {
		step := [...]string{promotionStep, "regroup.promote", pick(i.random, protocolSteps...)}[min(index%4, 2)]
		stepCtx, cancelStep := context.WithTimeout(ctx, livenessTimeout)
		if !i.injectStepFault(stepCtx, step, i.random.IntN(stepVariantCount), drawDuration(i.random, 0, 6*time.Second)) {
			i.failf("liveness: no node reaches the step %s", step)
		}
		cancelStep()
	}
}

func init() {
	scenarios["overlapping-rounds"] = scenario{
		configure: func(c *config.Config) {
			configureShortHorizon(c)
			c.Window = 6 * time.Second
		},
		clientDuration: 10 * time.Minute, run: injector.injectFaultsIntoOverlappingRounds,
	}
}
