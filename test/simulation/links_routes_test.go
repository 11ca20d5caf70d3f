package simulation

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// injectShortFaults pauses random machines or cuts them off from the controllers, for about the delay of a hedge, until ctx ends.
func injectShortFaults(ctx context.Context, i simulator.Injector) {
	var faults sync.WaitGroup
	defer faults.Wait()
	for index, target := range i.ListMachines() {
		i := i.NewInjector(uint64(200 + index))
		faults.Go(func() {
			for platform.Sleep(ctx, simulator.DrawDuration(i.Random, 0, 2*time.Second)) == nil {
				var ends []func()
				if i.Random.IntN(2) == 0 || slices.Contains(target.Roles, cluster.RoleController) {
					ends = append(ends, i.Pause(target))
				} else {
					for _, controller := range i.ListMachinesWithRole(cluster.RoleController) {
						ends = append(ends, i.BlockLink(target.Name, controller.Name))
					}
				}
				_ = platform.Sleep(ctx, simulator.DrawDuration(i.Random, 0, 400*time.Millisecond))
				simulator.CombineEnds(ends)()
			}
		})
	}
}

// sendLateLinksDuringShortFaults requires that the children of each root are hidden from its 200 on, whichever route has responded (I14).
func sendLateLinksDuringShortFaults(i simulator.Injector) {
	const firstTrace, traceCount = 10, 60
	i.WaitUntilRepaired()
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	for number := range byte(traceCount) {
		lateTrace{i, firstTrace + number}.sendChild("earlier")
	}
	ctx, cancel := context.WithCancel(i.Ctx)
	var faults sync.WaitGroup
	defer faults.Wait()
	defer cancel()
	faults.Go(func() { injectShortFaults(ctx, i) })
	for number := range byte(traceCount) {
		trace := lateTrace{i, firstTrace + number}
		trace.sendRoot(http.StatusOK)
		trace.requireHiddenChildren()
	}
}

func init() {
	// Both seeds use two levels of delegates, and the leader of the even one grants a call budget.
	for name, seed := range map[string]uint64{"late-links-through-hedged-delegates": 1, "late-links-within-a-call-budget": 6} {
		scenarios[name] = simulator.Scenario{
			Seed:      seed,
			Configure: func(c *config.Config) { c.Partitions, c.LinkHorizon = 2, config.Default().LinkHorizon },
			Run: func(i simulator.Injector) {
				ctx, cancel := context.WithTimeout(i.Ctx, 30*time.Second)
				defer cancel()
				injectShortFaults(ctx, i)
			},
			Finish: sendLateLinksDuringShortFaults,
		}
	}
}
