package simulator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/link"
)

// previousVersion is the cluster version of release 0.4.0, which has the older matcher.
const previousVersion version.Version = 2

// selectLifecycle lets four random seeds in 23 start at previousVersion, and the records of four expire. Two have both.
// Each takes time, so the faults of those seeds last twice as long. The default seeds, through 16, have neither.
func (i Injector) selectLifecycle() {
	remainder := i.Seed % 23
	if 17 <= remainder && remainder <= 20 {
		i.initialVersion, i.faultDuration = previousVersion, 2*FaultDuration
	}
	if remainder >= 19 {
		// A shorter retention would end before a read must return the record.
		i.Config.Retention, i.faultDuration = verify.QueryableDelay+15*time.Second, 2*FaultDuration
	}
}

// drawHorizonRaise sets the raise of recorderConfig in half of the random seeds that have a short link horizon.
func (i Injector) drawHorizonRaise(recorderConfig *verify.Config) {
	if i.scenario.Run == nil && i.Config.LinkHorizon < link.DefaultHorizon && i.Random.IntN(2) != 0 {
		recorderConfig.RaisedLinkHorizon, recorderConfig.RaiseDelay = time.Hour, DrawDuration(i.Random, 0, FaultDuration)
	}
}

// forgetLostRaises gives an unknown outcome to each raise of the horizon that a recovery of the controllers may have undone.
func (s *simulation) forgetLostRaises(history *verify.History) {
	for index := range history.Operations {
		if raise := &history.Operations[index]; raise.Kind == verify.KindHorizonRaise && slices.ContainsFunc(s.ledgerLosses, func(loss verify.LedgerLoss) bool {
			return raise.End >= loss.KeptUntil.Sub(history.Epoch) && raise.Start < loss.LostAt.Sub(history.Epoch)
		}) {
			raise.Status = 0
		}
	}
}

// upgradeCluster replaces the release of one machine after the other, and finalizes the upgrade.
func (i Injector) upgradeCluster() {
	i.Sleep(DrawDuration(i.Random, 5*time.Second, 25*time.Second))
	i.RestartWithRelease(true, i.ListMachines())
	i.RetryUntilSuccess("the finalization", FinalizeUpgrade)
	i.isFinalized.Store(true)
	i.Logf("operation: the upgrade is finalized")
	i.AddToTotal("operation: upgrade", 1)
}

// RestartWithRelease shuts down one of machines after the other, and starts it with Machine.IsUpgraded set to isUpgraded.
func (i Injector) RestartWithRelease(isUpgraded bool, machines []*Machine) {
	for _, m := range machines {
		i.Logf("%s restarts, upgraded: %t", m.Name, isUpgraded)
		start := i.ShutDown(m)
		i.Sleep(DrawDuration(i.Random, 0, 3*time.Second))
		m.Update(func() { m.IsUpgraded = isUpgraded })
		m.HoldDown(StopKill)()
		start()
		i.Sleep(DrawDuration(i.Random, time.Second, 4*time.Second))
	}
}

// FinalizeUpgrade makes one attempt to reach the highest cluster version.
func FinalizeUpgrade(ctx context.Context, c *client.Client) error {
	finalized, err := c.FinalizeUpgrade(ctx)
	if err == nil && finalized.Version != uint32(version.Supported.Max) {
		// No boot of an upgraded node is committed yet.
		return fmt.Errorf("the cluster has version %d", finalized.Version)
	}
	return err
}
