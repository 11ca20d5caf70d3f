package simulation

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
)

// protocolSteps lists the peer methods and the control commands of regrouping and discovery.
var protocolSteps = []string{
	"regroup.describe", "partition.flush", "regroup.lookahead", "layout.register_round", "regroup.prepare", "regroup.execute",
	"regroup.traces", "regroup.history", "regroup.owners", "regroup.slices", "regroup.copy", "shard.fetch", commitStep,
	"catalog.read_delta", "shard.describe",
	"partition.wait_for_erasure", "discovery.read_links", "erasure.append_links", "erasure.advance_discovered", "erasure.complete",
}

const commitStep, linkExpiryStep = "layout.commit_round", "erasure.expire_links"

// stepTrigger calls fire once, within the next start or end of a step on one of machines.
type stepTrigger struct {
	step       string
	isFinished bool
	machines   []*machine
	// fire may return a channel, for whose closing the step then waits.
	fire    func(*machine) <-chan struct{}
	isFired chan struct{}
}

// stepState is what the nodes have reported through platform.Env.ObserveStep.
type stepState struct {
	stepMutex  sync.Mutex
	triggers   []*stepTrigger
	stepCounts map[string]int
	// driver is the last machine that has acted as the leader of the controllers.
	driver *machine
}

func (p *process) observeStep(step string, isFinished bool) {
	m, isCurrent := p.machine, false
	if p.updateIfCurrent(func(*machine) { isCurrent = true }); !isCurrent {
		return
	}
	m.stepMutex.Lock()
	if m.stepCounts[step]++; strings.HasPrefix(step, "layout.") || step == "erasure.complete" {
		m.driver = m
	}
	m.stepMutex.Unlock()
	if step == commitStep && isFinished {
		m.checkCommittedRound(m)
	}
	trigger := m.removeTrigger(func(t *stepTrigger) bool {
		return t.step == step && t.isFinished == isFinished && slices.Contains(t.machines, m)
	})
	if trigger == nil {
		return
	}
	m.logf("fault: %s has reached %s, finished: %t", m.name, step, isFinished)
	isReleased := trigger.fire(m)
	if close(trigger.isFired); isReleased != nil {
		<-isReleased
	}
}

// countSteps returns how often step has started or ended.
func (s *simulation) countSteps(step string) int {
	s.stepMutex.Lock()
	defer s.stepMutex.Unlock()
	return s.stepCounts[step]
}

func (s *simulation) removeTrigger(matches func(*stepTrigger) bool) (removed *stepTrigger) {
	s.stepMutex.Lock()
	defer s.stepMutex.Unlock()
	if index := slices.IndexFunc(s.triggers, matches); index >= 0 {
		removed = s.triggers[index]
		s.triggers = slices.Delete(s.triggers, index, index+1)
	}
	return removed
}

// waitForStep reports whether trigger has fired before ctx ended.
func (s *simulation) waitForStep(ctx context.Context, trigger *stepTrigger) bool {
	trigger.isFired = make(chan struct{})
	s.stepMutex.Lock()
	s.triggers = append(s.triggers, trigger)
	s.stepMutex.Unlock()
	select {
	case <-trigger.isFired:
	case <-ctx.Done():
	}
	if s.removeTrigger(func(t *stepTrigger) bool { return t == trigger }) != nil {
		return false
	}
	<-trigger.isFired
	s.addToTotal("faults at the step "+trigger.step, 1)
	return true
}

// stepFault is a transientFault that starts within a step.
type stepFault struct {
	transientFault
	// blocksStep stops the goroutine of the step too, if that runs on the target.
	blocksStep bool
}

var stepFaults = []stepFault{
	{transientFault{"kill", func(_ injector, target *machine) func() { return target.holdDown(stopKill) }}, false},
	{transientFault{"power loss", func(_ injector, target *machine) func() { return target.holdDown(stopPowerLoss) }}, false},
	{transientFault{"pause", injector.pause}, true},
	{transientFault{"isolation", injector.isolate}, false},
	{transientFault{"delay", func(injector, *machine) func() { return func() {} }}, true},
}

func (i injector) isolate(target *machine) (end func()) {
	var ends []func()
	for _, other := range i.listMachines() {
		if other != target {
			ends = append(ends, i.blockLink(target.name, other.name), i.blockLink(other.name, target.name))
		}
	}
	return combineEnds(ends)
}

// stepVariantCount counts the combinations of a fault, the start or the end of a step, and its node or the driver.
var stepVariantCount = 4 * len(stepFaults)

// injectStepFault injects one variant for duration. It reports whether step was reached before ctx ended.
func (i injector) injectStepFault(ctx context.Context, step string, variant int, duration time.Duration) bool {
	fault, isAimedAtDriver := stepFaults[variant%len(stepFaults)], variant%4 >= 2
	var end func()
	isReleased := make(chan struct{})
	defer close(isReleased)
	if !i.waitForStep(ctx, &stepTrigger{step: step, isFinished: variant%2 == 1, machines: i.listMachines(), fire: func(m *machine) <-chan struct{} {
		target := m
		if i.stepMutex.Lock(); isAimedAtDriver {
			target = cmp.Or(i.driver, m)
		}
		i.stepMutex.Unlock()
		i.logf("fault: %s, %s, for %s", fault.name, target.name, duration.Round(time.Millisecond))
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
func (i injector) startStepFaults(*machine) (end func()) {
	ctx, cancel := context.WithCancel(i.ctx)
	var faults sync.WaitGroup
	faults.Go(func() {
		for ctx.Err() == nil {
			stepCtx, cancelStep := context.WithTimeout(ctx, 15*time.Second)
			i.injectStepFault(stepCtx, pick(i.random, protocolSteps...), i.random.IntN(stepVariantCount), drawDuration(i.random, 0, 8*time.Second))
			cancelStep()
		}
	})
	return combineEnds([]func(){cancel, faults.Wait})
}

// injectFaultAtEveryStep covers every variant of every step in stepVariantCount consecutive seeds.
func (i injector) injectFaultAtEveryStep() {
	for index, step := range append(slices.Clone(protocolSteps), linkExpiryStep) {
		ctx, cancel := context.WithTimeout(i.ctx, livenessTimeout)
		duration := drawDuration(i.random, 0, pick(i.random, time.Second, time.Second, 8*time.Second))
		if !i.injectStepFault(ctx, step, (int(i.seed)+index)%stepVariantCount, duration) {
			i.failf("liveness: no node reaches the step %s", step)
		}
		cancel()
	}
}

// selectAtStep calls stop for one of candidates within step, or for the first if none reaches it within timeout.
func (i injector) selectAtStep(step string, timeout time.Duration, candidates []*machine, stop func(*machine)) (isReached bool) {
	ctx, cancel := context.WithTimeout(i.ctx, timeout)
	defer cancel()
	isReached = i.waitForStep(ctx, &stepTrigger{step: step, isFinished: i.random.IntN(2) == 0, machines: candidates, fire: func(m *machine) <-chan struct{} {
		stop(m)
		return nil
	}})
	if !isReached {
		stop(candidates[0])
	}
	return isReached
}

func (i injector) selectAtRandomStep(candidates []*machine, stop func(*machine)) {
	i.selectAtStep(pick(i.random, protocolSteps...), 8*time.Second, candidates, stop)
}

func (i injector) rollBackAtStep() {
	i.rollBackSelectedDirectory(i.drawExpendableMachines(), i.selectAtRandomStep)
}

// rollBackAtStepOfSeed covers every step in len(protocolSteps)+1 consecutive seeds.
func (i injector) rollBackAtStepOfSeed() {
	step := append(slices.Clone(protocolSteps), linkExpiryStep)[int(i.seed)%(len(protocolSteps)+1)]
	i.rollBackSelectedDirectory(i.drawExpendableMachines(), func(candidates []*machine, stop func(*machine)) {
		if i.selectAtStep(step, livenessTimeout, candidates, stop) {
			i.addToTotal("rollbacks at the step "+step, 1)
		}
	})
}

func (i injector) loseDiskAtStep() {
	var description *client.Cluster
	var targets []*machine
	restorePower := func() {}
	// A transient fault could take a replica away before the step, and the disk would then be the second loss.
	i.runWithoutFaults(func(repaired *client.Cluster) {
		description = repaired
		i.selectAtRandomStep(i.drawExpendableMachines(), func(m *machine) { targets, restorePower = []*machine{m}, m.holdDown(stopPowerLoss) })
	})
	time.AfterFunc(time.Millisecond, restorePower)
	i.replaceDisks(description, targets)
	i.recoverPartitions(len(targets))
}

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"fault-at-every-step": {configure: configureShortHorizon, clientDuration: 10 * time.Minute, run: injector.injectFaultAtEveryStep},
		"lost-state-at-a-step": {configure: configureShortHorizon, run: func(i injector) {
			i.rollBackAtStepOfSeed()
			i.loseDiskAtStep()
			i.rollBackAtStep()
		}},
	})
}
