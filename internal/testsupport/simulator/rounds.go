package simulator

import (
	"context"
	"regexp"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

// drawRoundConfig gives seven of eight seeds several rounds and windows.
func (i Injector) drawRoundConfig() {
	i.Config.RegroupInterval = 0
	if i.Random.IntN(8) == 0 {
		return
	}
	i.Config.RegroupInterval = Pick(i.Random, time.Second, 3*time.Second, 3*time.Second, 8*time.Second)
	i.Config.RegroupDelay = Pick(i.Random, 0, time.Second, 5*time.Second)
	i.Config.Window = Pick(i.Random, 4*time.Second, 15*time.Second, time.Hour)
	i.Config.StorageCopies = Pick(i.Random, 2, 2, 2, 3)
	if i.Random.IntN(4) == 0 {
		i.Config.LinkHorizon = 15 * time.Second
	}
}

// requestCompactions calls POST /api/v1/compact until ctx ends, in one of three seeds.
func (i Injector) requestCompactions(ctx context.Context) {
	if i.scenario.Run != nil || i.Random.IntN(3) != 0 {
		return
	}
	for platform.Sleep(ctx, DrawDuration(i.Random, 0, 15*time.Second)) == nil {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		if Pick(i.Random, i.ListMachines()...).NewClient().RequestCompaction(requestCtx) == nil {
			i.AddToTotal("successful requests: compact", 1)
		}
		cancel()
	}
}

// getMinRunRowCount gives the windows of two of three seeds several shards, despite their few rows.
func (s *simulation) getMinRunRowCount() int64 {
	if s.scenario.HasSmallTasks {
		return 1
	}
	return [...]int64{8, 32, 0}[s.Seed/2%3]
}

// getMinLargeNodeCount gives two of three random seeds the rounds of a large cluster.
func (s *simulation) getMinLargeNodeCount() int {
	if s.scenario.HasLargeClusterRounds || s.scenario.Run == nil && s.Seed/7%3 != 2 {
		return 1
	}
	return 0
}

// getMaxDescribedPartCount makes half of those rounds leave a backlog, so that they overlap despite their few rows.
func (s *simulation) getMaxDescribedPartCount() int {
	if s.scenario.HasSmallTasks {
		return 4
	}
	return s.getMinLargeNodeCount() * [...]int{2, 0}[s.Seed%2]
}

// taskSteps are those that DelayTasks delays.
var taskSteps = []string{"regroup.join", "regroup.split", "regroup.collect", "regroup.build", "regroup.copy"}

// DelayTasks makes target slow in its tasks of rounds, and in nothing else.
func (i Injector) DelayTasks(target *Machine) (end func()) {
	return SetFault(target, &target.Faults.TaskDelay, DrawDuration(i.Random, time.Second, 9*time.Second))
}

// HoldStep blocks each start of step on the next machine that reaches it, until the call of end.
func (i Injector) HoldStep(step string) (end func()) {
	ctx, cancel := context.WithTimeout(i.Ctx, LivenessTimeout)
	defer cancel()
	hold := &stepHold{step: step, isReleased: make(chan struct{})}
	if !i.WaitForStep(ctx, &StepTrigger{Step: step, Machines: i.ListMachines(), Fire: func(m *Machine) <-chan struct{} {
		i.stepMutex.Lock()
		defer i.stepMutex.Unlock()
		hold.machine, i.hold = m, hold
		return hold.isReleased
	}}) {
		i.Failf("liveness: no node reaches the step %s", step)
	}
	return func() { close(hold.isReleased) }
}

// CountRoundEvents returns the sums of ParseRoundEvents over the controllers that respond.
func (i Injector) CountRoundEvents() map[string]int {
	sums := map[string]int{}
	for _, m := range i.ListMachinesWithRole(cluster.RoleController) {
		metrics, _ := i.ReadMetrics(m)
		for event, count := range ParseRoundEvents(metrics) {
			sums[event] += count
		}
	}
	return sums
}

var roundEventPattern = regexp.MustCompile(`tombline_regroup_task_events_total\{event="(\w+)"\} (\d+)`)

// ParseRoundEvents returns the number of each event of rounds in the metrics of a node.
func ParseRoundEvents(metrics []byte) map[string]int {
	counts := map[string]int{}
	for _, match := range roundEventPattern.FindAllSubmatch(metrics, -1) {
		counts[string(match[1])], _ = strconv.Atoi(string(match[2]))
	}
	return counts
}

// getMinLocatorSegmentCount gives the nodes of half of the seeds locator runs, despite their few segments.
func (s *simulation) getMinLocatorSegmentCount() int { return [...]int{2, 0}[s.Seed/3%2] }

// getMaxRedoFileCount makes the sweeps of half of the seeds plan one redo batch while they write another, despite their few rows.
func (s *simulation) getMaxRedoFileCount() int { return [...]int{2, 0}[s.Seed/5%2] }

// getMaxDirectCallCount makes two of five seeds use delegates, despite their few nodes.
func (s *simulation) getMaxDirectCallCount() int { return [...]int{0, 1, 0, 1, 0}[s.Seed%5] }

// getControllerCoreCount makes the leader grant a call budget in half of the seeds with delegates, on any machine.
func (s *simulation) getControllerCoreCount() int { return [...]int{8, 1}[s.Seed%2] }

// getMaxProvisionalCount makes the provisional entries overflow in one of seven random seeds.
func (s *simulation) getMaxProvisionalCount() int {
	if s.scenario.Run == nil && s.Seed%7 == 3 {
		return 1
	}
	return s.scenario.MaxProvisionalCount
}
