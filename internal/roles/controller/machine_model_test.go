package controller

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/placement"
)

// These follow the one-core machines of journal/measurements/one-core-machines.md.
const (
	// The shares of the work of a collector with one leadership.
	modelLeaderShare, modelEntryShare = 0.42, 0.35
	modelConnectionCount              = 16
	modelCallsPerSecond               = 90
	// A new leader repeats the work of modelTakeoverSeconds of its partition.
	modelTakeoverSeconds = 1.5
	// The appends of a machine are late above modelLateSeconds of queued work. Senders time out at modelMaxBacklogSeconds.
	modelLateSeconds, modelMaxBacklogSeconds = 0.1, 5
)

type modelMachine struct {
	// The cost of work is proportional to the exponential of the sum of these.
	baseCost, noiseCost, contentionCost float64
	backlogSeconds, cpuSeconds          float64
	connectionCount                     int
	load                                cluster.Load
	lateCalls                           []cluster.LateCalls
}

type modelScenario struct {
	// usualUtilization is that of a usual machine with one leadership.
	usualUtilization float64
	// hasBalancer is set if a closed connection is replaced by one to a random node.
	hasBalancer, hasBursts bool
}

// machineModel runs the delay detection and the planner for collectors on hosts whose speed varies.
type machineModel struct {
	current  *state
	liveness *liveness
	// The speeds of a seed do not depend on the draws of the balancer.
	random, balancerRandom *rand.Rand
	// machines is indexed by node ID less 1.
	machines []modelMachine
	modelScenario
	terms []uint64

	stepCount, moveCount int
	// lateLeaderShare and lateEntryShare are sums over the steps of the share of batches that meet a late machine.
	lateLeaderShare, lateEntryShare float64
}

func newMachineModel(t *testing.T, seed uint64, nodeCount int, scenario modelScenario) *machineModel {
	m := &machineModel{liveness: newLiveness(), random: rand.New(rand.NewPCG(seed, 0)), balancerRandom: rand.New(rand.NewPCG(seed, 1)), modelScenario: scenario}
	registered := commitDraft(t, newEmptyState(), func(d *mapBuilder) {
		for id := cluster.NodeID(1); int(id) <= nodeCount; id++ {
			*d.editNode(id) = nodeRecord{Node: cluster.Node{ID: id, Roles: cluster.AllRoles, PeerAddress: fmt.Sprintf("host-%d:1", id), Zone: fmt.Sprint(id % 3)}, Boot: 1}
			m.liveness.recordJoin(id)
			m.machines = append(m.machines, modelMachine{baseCost: 0.12 * m.random.NormFloat64(), connectionCount: modelConnectionCount})
			if m.random.IntN(10) == 0 {
				m.machines[id-1].contentionCost = m.drawContention()
			}
		}
		d.Header.NextEpoch = 1
	})
	m.current = commitDraft(t, registered, func(d *mapBuilder) {
		plan, err := placement.AddPartitions(m.liveness.buildInput(registered, time.Minute), 0)
		if err != nil {
			t.Fatal(err)
		}
		d.setPlan(plan)
	})
	m.terms = make([]uint64, len(m.current.clusterMap.Partitions))
	return m
}

// getArrivalFactor returns the rate of the senders over its mean. With hasBursts they stall for a second in each 15, and then catch up.
func (m *machineModel) getArrivalFactor() float64 {
	switch phase := m.stepCount % 30; {
	case !m.hasBursts:
	case phase < 2:
		return 0.1
	case phase < 8:
		return 1.3
	}
	return 1
}

func (m *machineModel) drawContention() float64 { return 0.3 + 0.6*m.random.Float64() }

// advanceMachine does the work of one planInterval. A tenth of the machines have a contended host, each for about 90 s.
func (m *machineModel) advanceMachine(machine *modelMachine, leaderCount int) {
	seconds := planInterval.Seconds()
	machine.noiseCost += -machine.noiseCost*seconds/10 + 0.13*math.Sqrt(2*seconds/10)*m.random.NormFloat64()
	if draw := m.random.Float64(); machine.contentionCost > 0 && draw < seconds/90 {
		machine.contentionCost = 0
	} else if machine.contentionCost == 0 && draw < seconds/810 {
		machine.contentionCost = m.drawContention()
	}
	work := 1 - modelLeaderShare - modelEntryShare + modelEntryShare*float64(machine.connectionCount)/modelConnectionCount + modelLeaderShare*float64(leaderCount)
	queuedSeconds := machine.backlogSeconds + seconds*work*m.getArrivalFactor()*m.usualUtilization*math.Exp(machine.baseCost+machine.noiseCost+machine.contentionCost)
	busySeconds := min(queuedSeconds, seconds)
	machine.backlogSeconds, machine.cpuSeconds = min(queuedSeconds-busySeconds, modelMaxBacklogSeconds), machine.cpuSeconds+busySeconds
	weight := float32(1 - math.Exp(-seconds/4))
	machine.load.RecentUtilization = float32(busySeconds / seconds)
	machine.load.Utilization += weight * (float32(busySeconds/seconds) - machine.load.Utilization)
	machine.load.LeaderCount += weight * (float32(leaderCount) - machine.load.LeaderCount)
}

// moveConnections closes the connections of one planInterval, of which each lasts about 400 s.
func (m *machineModel) moveConnections(machine *modelMachine, mustShed bool) {
	closedCount := 0
	if mustShed {
		closedCount = 2
	} else if m.balancerRandom.Float64() < float64(machine.connectionCount)*planInterval.Seconds()/400 {
		closedCount = 1
	}
	for range min(machine.connectionCount, closedCount) {
		machine.connectionCount--
		m.machines[m.balancerRandom.IntN(len(m.machines))].connectionCount++
	}
}

func (m *machineModel) runStep(t *testing.T) {
	time.Sleep(planInterval)
	clusterMap, reports := m.current.clusterMap, make([]cluster.Report, len(m.machines))
	for index, partition := range clusterMap.Partitions {
		report := &reports[partition.GetPreferredNode()-1]
		report.Leaders = append(report.Leaders, cluster.LeaderReport{Partition: partition.ID, Term: m.terms[index] + 1})
	}
	m.stepCount++
	for index := range m.machines {
		id, machine, report := cluster.NodeID(index+1), &m.machines[index], &reports[index]
		m.advanceMachine(machine, len(report.Leaders))
		if m.hasBalancer {
			m.moveConnections(machine, m.liveness.mustShedConnections(id))
		}
		for lateIndex := range machine.lateCalls {
			machine.lateCalls[lateIndex].AgeMilliseconds += int(planInterval.Milliseconds())
		}
		if machine.backlogSeconds > modelLateSeconds {
			m.lateLeaderShare += float64(len(report.Leaders)) / float64(len(m.terms))
			m.lateEntryShare += float64(machine.connectionCount) / modelConnectionCount / float64(len(m.machines))
			machine.lateCalls = append(machine.lateCalls, cluster.LateCalls{Leader: id, Count: len(report.Leaders) * modelCallsPerSecond / 2})
			for leaderIndex := range report.Leaders {
				report.Leaders[leaderIndex].HasStandingQueue = true
			}
		}
		for len(machine.lateCalls) > 0 && machine.lateCalls[0].AgeMilliseconds > int(cluster.LateCallRetention.Milliseconds()) {
			machine.lateCalls = machine.lateCalls[1:]
		}
		if (m.stepCount+index)%2 == 0 {
			report.Serving, report.CPUSeconds, report.Load = true, machine.cpuSeconds, machine.load
			report.Load.ProbeDelay = time.Millisecond
			report.Load.Appends = &cluster.AppendLatencies{CallsPerSecond: modelCallsPerSecond, MedianWait: 10 * time.Millisecond, Late: slices.Clone(machine.lateCalls)}
			m.liveness.recordHeartbeat(clusterMap, id, &HeartbeatRequest{Boot: 1, Report: report})
		}
	}
	m.liveness.detectFailures(m.current)
	m.current = commitDraft(t, m.current, func(d *mapBuilder) { d.setPlan(placement.PlanStep(m.liveness.buildInput(m.current, time.Minute))) })
	for index, partition := range m.current.clusterMap.Partitions {
		if leader := partition.GetPreferredNode(); leader != clusterMap.Partitions[index].GetPreferredNode() {
			m.terms[index]++
			m.moveCount++
			// The batches that wait for credit follow the leadership.
			previous := &m.machines[clusterMap.Partitions[index].GetPreferredNode()-1]
			previous.backlogSeconds *= 0.4
			m.machines[leader-1].backlogSeconds += previous.backlogSeconds + modelTakeoverSeconds*modelLeaderShare*m.usualUtilization
		}
	}
}

// runMachineModel returns the means of five minutes on 56 machines: the handovers of a partition,
// and the shares of the batches that meet a late leader and a late receiving node.
func runMachineModel(t *testing.T, scenario modelScenario) (moveCount, lateLeaderShare, lateEntryShare float64) {
	const seedCount, stepCount = 3, 600
	for seed := range uint64(seedCount) {
		synctest.Test(t, func(t *testing.T) {
			m := newMachineModel(t, seed, 56, scenario)
			for range stepCount {
				m.runStep(t)
			}
			moveCount += float64(m.moveCount) / float64(len(m.terms)) / seedCount
			lateLeaderShare += m.lateLeaderShare / stepCount / seedCount
			lateEntryShare += m.lateEntryShare / stepCount / seedCount
		})
	}
	t.Logf("%+v: %.1f handovers a partition; %.1f%% meet a late leader and %.1f%% a late receiving node",
		scenario, moveCount, 100*lateLeaderShare, 100*lateEntryShare)
	return moveCount, lateLeaderShare, lateEntryShare
}

func TestHandoversSettleOnMachinesOfVaryingSpeed(t *testing.T) {
	if moveCount, lateShare, _ := runMachineModel(t, modelScenario{usualUtilization: 0.62}); moveCount > 3 || lateShare > 0.012 {
		t.Errorf("%.1f handovers a partition with a late share of %.3f, expected at most 3 and 0.012", moveCount, lateShare)
	}
}

func TestSheddingConnectionsRelievesBusyMachines(t *testing.T) {
	if moveCount, lateLeaderShare, lateEntryShare := runMachineModel(t, modelScenario{usualUtilization: 0.72, hasBalancer: true}); moveCount > 3.5 || max(lateLeaderShare, lateEntryShare) > 0.03 {
		t.Errorf("%.1f handovers a partition with late shares of %.3f and %.3f, expected at most 3.5 and 0.03", moveCount, lateLeaderShare, lateEntryShare)
	}
}

func TestBurstsOfTheSendersMoveFewLeaderships(t *testing.T) {
	if moveCount, lateShare, _ := runMachineModel(t, modelScenario{usualUtilization: 0.62, hasBalancer: true, hasBursts: true}); moveCount > 1.5 || lateShare > 0.03 {
		t.Errorf("%.1f handovers a partition with a late share of %.3f, expected at most 1.5 and 0.03", moveCount, lateShare)
	}
}
