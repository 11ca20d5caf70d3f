package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const inheritedCutInterval = time.Second

// inheritedTraces has two stored traces with one child each. Only batches that a leader inherits make shared a shared trace.
type inheritedTraces struct{ erased, shared lateTrace }

func storeInheritedTraces(i simulator.Injector, number byte) inheritedTraces {
	i.Sleep(10 * time.Second)
	i.WaitUntilRepaired()
	traces := inheritedTraces{lateTrace{i, 2*number + 1}, lateTrace{i, 2*number + 2}}
	traces.erased.sendChild("earlier")
	traces.shared.sendChild("earlier")
	i.Sleep(20 * time.Second)
	return traces
}

// sendValuesAndRoots spreads the values over two ranges.
func (t inheritedTraces) sendValuesAndRoots() {
	for index := range link.MaxValueCount + 1 {
		if t.shared.requireStatus(http.StatusOK, fmt.Sprint("value-", index), makeNamingRow(fmt.Sprint("other-", index))); index == link.MaxValueCount/2 {
			t.shared.Sleep(2 * inheritedCutInterval)
		}
	}
	t.erased.sendRoot(http.StatusOK)
	t.shared.sendRoot(http.StatusOK)
}

func (t inheritedTraces) requireChildren() {
	t.erased.requireChildCount(0, 0)
	t.shared.requireChildCount(1, 0)
}

// sendLargeBatchWithoutTraces sends a batch that expands to more than logentry.LargeBatchBytes.
func sendLargeBatchWithoutTraces(i simulator.Injector) {
	const bodyBytes = 64 << 10
	row := record.Row{Signal: record.Logs, Time: 1, Body: protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), bytes.Repeat([]byte{' '}, bodyBytes))}
	deliverLogs(i, slices.Repeat([]record.Row{row}, logentry.LargeBatchBytes/bodyBytes+1))
}

// searchBeforeInheritedBuilds requires the search to end on a new leader that cannot build a segment.
// With hasLargeBatch it cannot decode its log either, as without CPU time: only a build decodes such a batch.
func searchBeforeInheritedBuilds(i simulator.Injector, hasLargeBatch bool) {
	const removalStep = "erasure.remove_provisional"
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	traces := storeInheritedTraces(i, 0)
	leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	for _, m := range i.ListMachines() {
		defer simulator.SetFault(m, &m.Faults.StalledSuffix, segment.FileSuffix+platform.TemporarySuffix)()
	}
	startStorage, endStall := holdRoleDown(i, cluster.RoleStorage), i.StallEverywhere(datadir.Log)
	traces.sendValuesAndRoots()
	if hasLargeBatch {
		sendLargeBatchWithoutTraces(i)
	}
	i.Sleep(2 * inheritedCutInterval)
	removalCount, startLeader := i.CountSteps(removalStep), leader.HoldDown(simulator.StopPowerLoss)
	startStorage()
	if i.Sleep(30 * time.Second); i.CountSteps(removalStep) == removalCount && hasLargeBatch {
		reportViolation(i, "the search has waited 30 s for the new leader to decode a batch without traces")
	} else if i.CountSteps(removalStep) == removalCount {
		i.Failf("the step %s has not run while the builds are stalled", removalStep)
	}
	endStall()
	startLeader()
	traces.requireChildren()
}

// changeLeadersDuringSearches takes the leadership from one collector after another, at a random time around the roots.
// Without storage no search ends, and no range becomes durable. A slow disk leads to a handover from a node that stays up.
func changeLeadersDuringSearches(i simulator.Injector) {
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	for number := range byte(6) {
		traces := storeInheritedTraces(i, number)
		leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
		startStorage, endFault := holdRoleDown(i, cluster.RoleStorage), func() {}
		if number%3 == 0 {
			endFault = simulator.SetFault(leader, &leader.Faults.MaxSyncDelay, time.Second)
		}
		traces.sendValuesAndRoots()
		i.Sleep(time.Duration(i.Random.Int64N(int64(2 * inheritedCutInterval))))
		switch number % 3 {
		case 1:
			endFault = leader.HoldDown(simulator.StopPowerLoss)
		case 2:
			endFault = leader.HoldDown(simulator.StopKill)
		}
		i.WaitForCluster("another leader", func(description *client.Cluster) bool {
			return description.Partitions[0].Leader != leader.Name && description.Partitions[0].Leader != ""
		})
		startStorage()
		traces.requireChildren()
		endFault()
	}
}

func init() {
	knownIssues["late-links-before-inherited-decoding"] = "searches for late links wait until a new leader has decoded the end of its log"
	for name, finish := range map[string]func(simulator.Injector){
		"late-links-before-inherited-builds":   func(i simulator.Injector) { searchBeforeInheritedBuilds(i, false) },
		"late-links-before-inherited-decoding": func(i simulator.Injector) { searchBeforeInheritedBuilds(i, true) },
		"late-links-across-leader-changes":     changeLeadersDuringSearches,
	} {
		scenarios[name] = simulator.Scenario{
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				c.Partitions, c.CutInterval, c.SpillQuota, c.LinkHorizon = 1, inheritedCutInterval, config.Default().SpillQuota, config.Default().LinkHorizon
			},
			HasDedicatedCollectors: true, HasDedicatedControllers: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish,
		}
	}
}
