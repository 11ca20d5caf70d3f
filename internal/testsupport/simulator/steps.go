package simulator

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
)

// ProtocolSteps lists the peer methods and the control commands of regrouping and discovery.
var ProtocolSteps = []string{
	"regroup.describe", "partition.flush", "regroup.lookahead", "layout.reserve_round", "regroup.prepare", "regroup.execute",
	"regroup.scan", "regroup.join", "regroup.traces", "regroup.history", "regroup.split", "regroup.owners",
	"layout.register_round", "regroup.collect", "regroup.build", "regroup.slices", "regroup.copy", "shard.fetch", CommitStep,
	"catalog.read_delta", "shard.describe",
	"partition.wait_for_erasure", "discovery.read_links", "erasure.append_links", "erasure.advance_discovered", "erasure.complete",
}

// The steps that commit a round and that expire links.
const (
	CommitStep     = "layout.commit_round"
	LinkExpiryStep = "erasure.expire_links"
)

// StepTrigger calls fire once, within the next start or end of a step on one of machines.
type StepTrigger struct {
	Step       string
	IsFinished bool
	Machines   []*Machine
	// Fire may return a channel, for whose closing the step then waits.
	Fire    func(*Machine) <-chan struct{}
	isFired chan struct{}
}

// stepState is what the nodes have reported through platform.Env.ObserveStep.
type stepState struct {
	stepMutex  sync.Mutex
	triggers   []*StepTrigger
	stepCounts map[string]int
	// driver is the last machine that has acted as the leader of the controllers.
	driver *Machine
	// hold, unless nil, is the last result of HoldStep.
	hold *stepHold
}

type stepHold struct {
	step       string
	machine    *Machine
	isReleased chan struct{}
}

func (p *process) observeStep(step string, isFinished bool) {
	m, isCurrent, taskDelay := p.machine, false, time.Duration(0)
	if p.updateIfCurrent(func(*Machine) { isCurrent, taskDelay = true, m.Faults.TaskDelay }); !isCurrent {
		return
	}
	// A task that is abandoned at its end has stored its result.
	if taskDelay > 0 && slices.Contains(taskSteps, step) && isFinished == (taskDelay%2 == 1) {
		time.Sleep(taskDelay)
	}
	m.stepMutex.Lock()
	if m.stepCounts[step]++; strings.HasPrefix(step, "layout.") || step == "erasure.complete" {
		m.driver = m
	}
	hold := m.hold
	m.stepMutex.Unlock()
	if hold != nil && hold.machine == m && hold.step == step && !isFinished {
		<-hold.isReleased
	}
	if step == CommitStep && isFinished {
		m.checkCommittedRound(m)
	}
	trigger := m.removeTrigger(func(t *StepTrigger) bool {
		return t.Step == step && t.IsFinished == isFinished && slices.Contains(t.Machines, m)
	})
	if trigger == nil {
		return
	}
	m.Logf("fault: %s has reached %s, finished: %t", m.Name, step, isFinished)
	isReleased := trigger.Fire(m)
	if close(trigger.isFired); isReleased != nil {
		<-isReleased
	}
}

// CountSteps returns how often step has started or ended.
func (s *simulation) CountSteps(step string) int {
	s.stepMutex.Lock()
	defer s.stepMutex.Unlock()
	return s.stepCounts[step]
}

func (s *simulation) removeTrigger(matches func(*StepTrigger) bool) (removed *StepTrigger) {
	s.stepMutex.Lock()
	defer s.stepMutex.Unlock()
	if index := slices.IndexFunc(s.triggers, matches); index >= 0 {
		removed = s.triggers[index]
		s.triggers = slices.Delete(s.triggers, index, index+1)
	}
	return removed
}

// WaitForStep reports whether trigger has fired before ctx ended.
func (s *simulation) WaitForStep(ctx context.Context, trigger *StepTrigger) bool {
	trigger.isFired = make(chan struct{})
	s.stepMutex.Lock()
	s.triggers = append(s.triggers, trigger)
	s.stepMutex.Unlock()
	select {
	case <-trigger.isFired:
	case <-ctx.Done():
	}
	if s.removeTrigger(func(t *StepTrigger) bool { return t == trigger }) != nil {
		return false
	}
	<-trigger.isFired
	s.AddToTotal("faults at the step "+trigger.Step, 1)
	return true
}

// stepFault is a transientFault that starts within a step.
type stepFault struct {
	transientFault
	// blocksStep stops the goroutine of the step too, if that runs on the target.
	blocksStep bool
}

var stepFaults = []stepFault{
	{transientFault{"kill", func(_ Injector, target *Machine) func() { return target.HoldDown(StopKill) }}, false},
	{transientFault{"power loss", func(_ Injector, target *Machine) func() { return target.HoldDown(StopPowerLoss) }}, false},
	{transientFault{"pause", Injector.Pause}, true},
	{transientFault{"isolation", Injector.Isolate}, false},
	{transientFault{"delay", func(Injector, *Machine) func() { return func() {} }}, true},
}

// Isolate blocks the links between target and all other machines until the call of end.
func (i Injector) Isolate(target *Machine) (end func()) {
	var ends []func()
	for _, other := range i.ListMachines() {
		if other != target {
			ends = append(ends, i.BlockLink(target.Name, other.Name), i.BlockLink(other.Name, target.Name))
		}
	}
	return CombineEnds(ends)
}

// StepVariantCount counts the combinations of a fault, the start or the end of a step, and its node or the driver.
var StepVariantCount = 4 * len(stepFaults)

// InjectStepFault injects one variant for duration. It reports whether step was reached before ctx ended.
func (i Injector) InjectStepFault(ctx context.Context, step string, variant int, duration time.Duration) bool {
	fault, isAimedAtDriver := stepFaults[variant%len(stepFaults)], variant%4 >= 2
	var end func()
	isReleased := make(chan struct{})
	defer close(isReleased)
	if !i.WaitForStep(ctx, &StepTrigger{Step: step, IsFinished: variant%2 == 1, Machines: i.ListMachines(), Fire: func(m *Machine) <-chan struct{} {
		target := m
		if i.stepMutex.Lock(); isAimedAtDriver {
			target = cmp.Or(i.driver, m)
		}
		i.stepMutex.Unlock()
		i.Logf("fault: %s, %s, for %s", fault.name, target.Name, duration.Round(time.Millisecond))
		if end = fault.start(i, target); fault.blocksStep && target == m {
			return isReleased
		}
		return nil
	}}) {
		return false
	}
	_ = platform.Sleep(ctx, duration)
	end()
	return true
}

// startStepFaults injects a fault at one random step after the other.
func (i Injector) startStepFaults(*Machine) (end func()) {
	ctx, cancel := context.WithCancel(i.Ctx)
	var faults sync.WaitGroup
	faults.Go(func() {
		for ctx.Err() == nil {
			stepCtx, cancelStep := context.WithTimeout(ctx, 15*time.Second)
			i.InjectStepFault(stepCtx, Pick(i.Random, ProtocolSteps...), i.Random.IntN(StepVariantCount), DrawDuration(i.Random, 0, 8*time.Second))
			cancelStep()
		}
	})
	return CombineEnds([]func(){cancel, faults.Wait})
}

// SelectAtStep calls stop for one of candidates within step, or for the first if none reaches it within timeout.
func (i Injector) SelectAtStep(step string, timeout time.Duration, candidates []*Machine, stop func(*Machine)) (isReached bool) {
	ctx, cancel := context.WithTimeout(i.Ctx, timeout)
	defer cancel()
	isReached = i.WaitForStep(ctx, &StepTrigger{Step: step, IsFinished: i.Random.IntN(2) == 0, Machines: candidates, Fire: func(m *Machine) <-chan struct{} {
		stop(m)
		return nil
	}})
	if !isReached {
		stop(candidates[0])
	}
	return isReached
}

func (i Injector) selectAtRandomStep(candidates []*Machine, stop func(*Machine)) {
	i.SelectAtStep(Pick(i.Random, ProtocolSteps...), 8*time.Second, candidates, stop)
}

// RollBackAtStep restores an old data directory at a random protocol step.
func (i Injector) RollBackAtStep() {
	i.RollBackSelectedDirectory(i.DrawExpendableMachines(), i.selectAtRandomStep)
}

// LoseDiskAtStep destroys a disk at a random protocol step.
func (i Injector) LoseDiskAtStep() {
	var description *client.Cluster
	var targets []*Machine
	restorePower := func() {}
	// A transient fault could take a replica away before the step, and the disk would then be the second loss.
	i.runWithoutFaults(func(repaired *client.Cluster) {
		description = repaired
		i.selectAtRandomStep(i.DrawExpendableMachines(), func(m *Machine) { targets, restorePower = []*Machine{m}, m.HoldDown(StopPowerLoss) })
	})
	time.AfterFunc(time.Millisecond, restorePower)
	i.ReplaceDisks(description, targets)
	i.RecoverPartitions(len(targets))
}
