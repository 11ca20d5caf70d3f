package simulator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
)

// Injector draws faults from its own random stream.
type Injector struct {
	*simulation
	Random *rand.Rand
}

// transientFault starts a fault that destroys no durable byte and returns the function that ends it.
type transientFault struct {
	name  string
	start func(i Injector, target *Machine) (end func())
}

// TransientFaults lists the faults that end without an operator. A repeated entry is drawn more often.
var TransientFaults = []transientFault{
	{"kill", func(_ Injector, target *Machine) func() { return target.HoldDown(StopKill) }},
	{"shutdown", Injector.ShutDown},
	{"power loss", func(_ Injector, target *Machine) func() { return target.HoldDown(StopPowerLoss) }},
	{"power loss of several nodes", func(i Injector, target *Machine) func() { return CutPower(i.drawSide(target)) }},
	{"power loss of all nodes", func(i Injector, _ *Machine) func() { return CutPower(i.ListMachines()) }},
	{"stop at a filesystem call", Injector.stopAtCall},
	{"stop at a filesystem call", Injector.stopAtCall},
	{"faults at steps", Injector.startStepFaults},
	{"faults at steps", Injector.startStepFaults},
	{"faults at steps", Injector.startStepFaults},
	{"faults at steps", Injector.startStepFaults},
	{"slow tasks", Injector.DelayTasks},
	{"slow tasks", Injector.DelayTasks},
	{"pause", Injector.Pause},
	{"partition", func(i Injector, target *Machine) func() { return i.blockLinks(target, true, true) }},
	{"outbound partition", func(i Injector, target *Machine) func() { return i.blockLinks(target, true, false) }},
	{"inbound partition", func(i Injector, target *Machine) func() { return i.blockLinks(target, false, true) }},
	{"blocked link", func(i Injector, target *Machine) func() {
		other := Pick(i.Random, i.ListMachines()...)
		i.Logf("fault: %s cannot reach %s", target.Name, other.Name)
		return i.BlockLink(target.Name, other.Name)
	}},
	{"stalled responses", func(i Injector, target *Machine) func() { return i.BlockLink(target.Name, ClientHostName) }},
	{"connection resets", func(i Injector, target *Machine) func() {
		i.Network.ResetConnections(target.Name)
		return func() { i.Network.ResetConnections(target.Name) }
	}},
	{"slow network", func(i Injector, _ *Machine) func() {
		i.Network.SetLatency(MinNetworkLatency, DrawDuration(i.Random, 20*time.Millisecond, 300*time.Millisecond))
		return func() { i.Network.SetLatency(MinNetworkLatency, i.MaxNetworkLatency) }
	}},
	{"clock skew", func(i Injector, target *Machine) func() {
		skew := DrawDuration(i.Random, -12*time.Hour, 12*time.Hour)
		target.Update(func() { target.Faults.ClockSkew = skew })
		return func() {}
	}},
	{"slow disk", func(i Injector, target *Machine) func() {
		return SetFault(target, &target.Faults.MaxSyncDelay, DrawDuration(i.Random, 50*time.Millisecond, 2*time.Second))
	}},
	{"stalled directory", func(i Injector, target *Machine) func() {
		return SetFault(target, &target.Faults.StalledDirectory, i.drawDirectory())
	}},
	{"stalled storage", func(i Injector, _ *Machine) func() { return i.StallEverywhere(datadir.Storage) }},
	{"stalled shards", func(i Injector, _ *Machine) func() { return i.StallEverywhere(datadir.Shards) }},
	{"stalled exports", func(i Injector, _ *Machine) func() { return i.StallEverywhere(datadir.Exports) }},
	{"disk below the reserve", func(_ Injector, target *Machine) func() { return SetFault(target, &target.Faults.IsLow, true) }},
	{"full disk", func(_ Injector, target *Machine) func() { return SetFault(target, &target.Faults.isFull, true) }},
	{"fsync error", func(i Injector, target *Machine) func() {
		return SetFault(target, &target.Faults.syncErrorCountdown, 1+i.Random.IntN(40))
	}},
}

// InjectTransientFaults injects one of faults after the other, until ctx ends.
func (i Injector) InjectTransientFaults(ctx context.Context, faults []transientFault) {
	for platform.Sleep(ctx, DrawDuration(i.Random, 0, 5*time.Second)) == nil && i.faultSlots.Acquire(ctx, 1) == nil {
		fault, target := Pick(i.Random, faults...), Pick(i.Random, i.ListMachines()...)
		duration := DrawDuration(i.Random, 0, Pick(i.Random, time.Second, 5*time.Second, 15*time.Second, 15*time.Second, FaultDuration))
		i.Logf("fault: %s, %s, for %s", fault.name, target.Name, duration.Round(time.Millisecond))
		i.AddToTotal("fault: "+fault.name, 1)
		end := fault.start(i, target)
		_ = platform.Sleep(ctx, duration)
		end()
		i.Logf("fault ends: %s, %s", fault.name, target.Name)
		i.faultSlots.Release(1)
	}
}

// SetFault sets field, which is in target.faults, and returns the function that clears it.
func SetFault[T any](target *Machine, field *T, value T) (end func()) {
	target.Update(func() { *field = value })
	return func() { target.Update(func() { *field = *new(T) }) }
}

// CombineEnds returns a function that calls each of ends in order.
func CombineEnds(ends []func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// CutPower stops machines with a power loss. They start again after the call of end.
func CutPower(machines []*Machine) (end func()) {
	var ends []func()
	for _, m := range machines {
		m.Logf("fault: %s loses power", m.Name)
		ends = append(ends, m.HoldDown(StopPowerLoss))
	}
	return CombineEnds(ends)
}

// drawSide returns target and each other machine with a probability of one third.
func (i Injector) drawSide(target *Machine) []*Machine {
	return slices.DeleteFunc(i.ListMachines(), func(m *Machine) bool { return m != target && i.Random.IntN(3) != 0 })
}

func (i Injector) drawDirectory() string {
	directory := Pick(i.Random, DataDirectory, GetDirectoryPath(datadir.Log), GetDirectoryPath(datadir.Storage),
		GetDirectoryPath(datadir.Shards), GetDirectoryPath(datadir.Shards), DataDirectory+"/"+datadir.Layout,
		GetDirectoryPath(datadir.Tombstones), GetDirectoryPath(datadir.Exports), GetDirectoryPath(datadir.Control))
	i.Logf("fault: the directory is %s", directory)
	return directory
}

// stopAtCall stops the node just before one of its next calls that change a directory.
func (i Injector) stopAtCall(target *Machine) (end func()) {
	directory, mode := i.drawDirectory(), Pick(i.Random, StopKill, StopPowerLoss)
	target.Update(func() { target.Faults.stopDirectory, target.Faults.stopMode = directory, mode })
	return SetFault(target, &target.Faults.stopCountdown, 1+i.Random.IntN(40))
}

// KillAtChange kills the node just before its next call that changes or removes the file at path.
func (Injector) KillAtChange(target *Machine, path string) (end func()) {
	target.Update(func() { target.Faults.stopDirectory, target.Faults.stopMode = path, StopKill })
	return SetFault(target, &target.Faults.stopCountdown, 1)
}

// ShutDown stops the node as SIGTERM does.
func (Injector) ShutDown(target *Machine) (end func()) {
	target.Update(func() {
		target.holdCount++
		if p := target.process; p != nil {
			p.isShuttingDown = true
			p.cancel()
		}
	})
	return func() { target.Update(func() { target.holdCount-- }) }
}

// Pause blocks the sockets and the fsyncs of the node. Its timers continue.
func (i Injector) Pause(target *Machine) (end func()) {
	ends := []func(){SetFault(target, &target.Faults.StalledDirectory, DataDirectory)}
	target.Update(func() {
		if target.process != nil {
			target.process.host.Pause()
			ends = append(ends, target.process.host.Resume)
		}
	})
	return CombineEnds(ends)
}

// blockLinks separates a side with target from the other machines. Clients reach both sides.
func (i Injector) blockLinks(target *Machine, isOutbound, isInbound bool) (end func()) {
	side := i.drawSide(target)
	var ends []func()
	for _, inside := range side {
		i.Logf("fault: %s is on the separated side", inside.Name)
		for _, outside := range i.ListMachines() {
			if isOutbound && !slices.Contains(side, outside) {
				ends = append(ends, i.BlockLink(inside.Name, outside.Name))
			}
			if isInbound && !slices.Contains(side, outside) {
				ends = append(ends, i.BlockLink(outside.Name, inside.Name))
			}
		}
	}
	return CombineEnds(ends)
}

func (s *simulation) BlockLink(from, to string) (end func()) {
	s.Network.Block(from, to)
	return func() { s.Network.Unblock(from, to) }
}

// StallEverywhere blocks the fsyncs under directory on all machines.
func (s *simulation) StallEverywhere(directory string) (end func()) {
	var ends []func()
	for _, m := range s.ListMachines() {
		ends = append(ends, SetFault(m, &m.Faults.StalledDirectory, GetDirectoryPath(directory)))
	}
	return CombineEnds(ends)
}
