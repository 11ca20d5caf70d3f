package simulation

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// loseBatchesWithOverwrittenAttempts destroys the two disks that have acknowledged the batches which a deposed leader has only proposed.
func loseBatchesWithOverwrittenAttempts(i simulator.Injector) {
	deposed, _ := findLogMachines(i)
	description := i.WaitUntilRepaired()
	others := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleCollector), func(m *simulator.Machine) bool { return m == deposed })
	var ends []func()
	for _, m := range i.ListMachines() {
		if m != deposed {
			ends = append(ends, i.BlockLink(deposed.Name, m.Name))
		}
	}
	batch := simulator.SentBatch{SentAt: time.Now()}
	batch.Position = (&batchSeries{Injector: i, entry: others[0]}).sendBatch(0).Position
	batch.AcknowledgedAt = time.Now()
	restorePower, removedDisks := i.RemoveDisks(others)
	simulator.CombineEnds(append(ends, restorePower))()
	i.AttestDisks(description, others, removedDisks)
	i.RecoverPartitions(len(others))
	i.Sleep(6 * time.Second)
	requireCountOrReportedLoss(i, batch, newSeriesCount(), 1)
}

func init() {
	scenarios["last-copy-in-an-overwritten-entry"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: loseBatchesWithOverwrittenAttempts,
	}
}
