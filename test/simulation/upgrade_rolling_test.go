package simulation

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func init() {
	scenarios["rolling-upgrade"] = simulator.Scenario{StartsAtBaseline: true, Configure: configureShortWindows, ClientDuration: 2 * time.Minute, Run: upgradeAmongFaults}
}

// upgradeAmongFaults upgrades half of the machines, rolls those back, upgrades all and finalizes, beside random faults.
func upgradeAmongFaults(i simulator.Injector) {
	i.WaitUntilRepaired()
	ctx, stopFaults := context.WithCancel(i.Ctx)
	var faults sync.WaitGroup
	faults.Go(func() { i.NewInjector(120).InjectTransientFaults(ctx, simulator.TransientFaults) })
	defer faults.Wait()
	defer stopFaults()

	// An ingest rule needs the version after the baseline.
	limitToken := func(ctx context.Context, c *client.Client) error {
		_, err := c.LimitToken(ctx, client.TokenLimitRequest{Name: "unused", RecordsPerSecond: 1})
		return err
	}
	requireConflict := func(description string, call func(context.Context, *client.Client) error) {
		i.RetryUntilSuccess(description, func(ctx context.Context, c *client.Client) error {
			switch err := call(ctx, c); {
			case err == nil:
				i.Failf("%s has succeeded beside a node of the baseline, expected a 409", description)
			case !client.HasStatus(err, http.StatusConflict):
				return err
			}
			return nil
		})
	}

	machines := i.ListMachines()
	i.Random.Shuffle(len(machines), func(first, second int) { machines[first], machines[second] = machines[second], machines[first] })
	half := machines[:len(machines)/2]
	i.RestartWithRelease(true, half)
	requireConflict("the finalization", simulator.FinalizeUpgrade)
	requireConflict("an ingest rule", limitToken)
	i.RestartWithRelease(false, half)
	i.RestartWithRelease(true, machines)
	requireConflict("an ingest rule", limitToken)
	i.RetryUntilSuccess("the finalization", simulator.FinalizeUpgrade)
	i.RetryUntilSuccess("an ingest rule", limitToken)
	i.RestartWithRelease(true, half)
}
