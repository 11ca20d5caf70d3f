package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
)

// injector draws faults from its own random stream.
type injector struct {
	*simulation
	random *rand.Rand
}

// transientFault starts a fault that destroys no durable byte and returns the function that ends it.
type transientFault struct {
	name  string
	start func(i injector, target *machine) (end func())
}

var transientFaults = []transientFault{
	{"kill", func(_ injector, target *machine) func() { return target.holdDown(stopKill) }},
	{"shutdown", injector.shutDown},
	{"power loss", func(_ injector, target *machine) func() { return target.holdDown(stopPowerLoss) }},
	{"power loss of several nodes", func(i injector, target *machine) func() { return cutPower(i.drawSide(target)) }},
	{"power loss of all nodes", func(i injector, _ *machine) func() { return cutPower(i.listMachines()) }},
	{"stop at a filesystem call", injector.stopAtCall},
	{"stop at a filesystem call", injector.stopAtCall},
	{"faults at steps", injector.startStepFaults},
	{"faults at steps", injector.startStepFaults},
	{"faults at steps", injector.startStepFaults},
	{"faults at steps", injector.startStepFaults},
	{"pause", injector.pause},
	{"partition", func(i injector, target *machine) func() { return i.blockLinks(target, true, true) }},
	{"outbound partition", func(i injector, target *machine) func() { return i.blockLinks(target, true, false) }},
	{"inbound partition", func(i injector, target *machine) func() { return i.blockLinks(target, false, true) }},
	{"blocked link", func(i injector, target *machine) func() {
		other := pick(i.random, i.listMachines()...)
		i.logf("fault: %s cannot reach %s", target.name, other.name)
		return i.blockLink(target.name, other.name)
	}},
	{"stalled responses", func(i injector, target *machine) func() { return i.blockLink(target.name, clientHostName) }},
	{"connection resets", func(i injector, target *machine) func() {
		i.network.ResetConnections(target.name)
		return func() { i.network.ResetConnections(target.name) }
	}},
	{"slow network", func(i injector, _ *machine) func() {
		i.network.SetLatency(minNetworkLatency, drawDuration(i.random, 20*time.Millisecond, 300*time.Millisecond))
		return func() { i.network.SetLatency(minNetworkLatency, i.maxNetworkLatency) }
	}},
	{"clock skew", func(i injector, target *machine) func() {
		skew := drawDuration(i.random, -12*time.Hour, 12*time.Hour)
		target.update(func() { target.faults.clockSkew = skew })
		return func() {}
	}},
	{"slow disk", func(i injector, target *machine) func() {
		return setFault(target, &target.faults.maxSyncDelay, drawDuration(i.random, 50*time.Millisecond, 2*time.Second))
	}},
	{"stalled directory", func(i injector, target *machine) func() {
		return setFault(target, &target.faults.stalledDirectory, i.drawDirectory())
	}},
	{"stalled storage", func(i injector, _ *machine) func() { return i.stallEverywhere(datadir.Storage) }},
	{"stalled shards", func(i injector, _ *machine) func() { return i.stallEverywhere(datadir.Shards) }},
	{"stalled exports", func(i injector, _ *machine) func() { return i.stallEverywhere(datadir.Exports) }},
	{"disk below the reserve", func(_ injector, target *machine) func() { return setFault(target, &target.faults.isLow, true) }},
	{"full disk", func(_ injector, target *machine) func() { return setFault(target, &target.faults.isFull, true) }},
	{"fsync error", func(i injector, target *machine) func() {
		return setFault(target, &target.faults.syncErrorCountdown, 1+i.random.IntN(40))
	}},
}

// injectTransientFaults injects one of faults after the other, until ctx ends.
func (i injector) injectTransientFaults(ctx context.Context, faults []transientFault) {
	for platform.Sleep(ctx, drawDuration(i.random, 0, 5*time.Second)) == nil && i.faultSlots.Acquire(ctx, 1) == nil {
		fault, target := pick(i.random, faults...), pick(i.random, i.listMachines()...)
		duration := drawDuration(i.random, 0, pick(i.random, time.Second, 5*time.Second, 15*time.Second, 15*time.Second, faultDuration))
		i.logf("fault: %s, %s, for %s", fault.name, target.name, duration.Round(time.Millisecond))
		i.addToTotal("fault: "+fault.name, 1)
		end := fault.start(i, target)
		_ = platform.Sleep(ctx, duration)
		end()
		i.logf("fault ends: %s, %s", fault.name, target.name)
		i.faultSlots.Release(1)
	}
}

// setFault sets field, which is in target.faults, and returns the function that clears it.
func setFault[T any](target *machine, field *T, value T) (end func()) {
	target.update(func() { *field = value })
	return func() { target.update(func() { *field = *new(T) }) }
}

func combineEnds(ends []func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func cutPower(machines []*machine) (end func()) {
	var ends []func()
	for _, m := range machines {
		m.logf("fault: %s loses power", m.name)
		ends = append(ends, m.holdDown(stopPowerLoss))
	}
	return combineEnds(ends)
}

// drawSide returns target and each other machine with a probability of one third.
func (i injector) drawSide(target *machine) []*machine {
	return slices.DeleteFunc(i.listMachines(), func(m *machine) bool { return m != target && i.random.IntN(3) != 0 })
}

func (i injector) drawDirectory() string {
	directory := pick(i.random, dataDirectory, getDirectoryPath(datadir.Log), getDirectoryPath(datadir.Storage),
		getDirectoryPath(datadir.Shards), getDirectoryPath(datadir.Shards), dataDirectory+"/"+datadir.Layout,
		getDirectoryPath(datadir.Tombstones), getDirectoryPath(datadir.Exports), getDirectoryPath(datadir.Control))
	i.logf("fault: the directory is %s", directory)
	return directory
}

// stopAtCall stops the node just before one of its next calls that change a directory.
func (i injector) stopAtCall(target *machine) (end func()) {
	directory, mode := i.drawDirectory(), pick(i.random, stopKill, stopPowerLoss)
	target.update(func() { target.faults.stopDirectory, target.faults.stopMode = directory, mode })
	return setFault(target, &target.faults.stopCountdown, 1+i.random.IntN(40))
}

// shutDown stops the node as SIGTERM does.
func (injector) shutDown(target *machine) (end func()) {
	target.update(func() {
		target.holdCount++
		if p := target.process; p != nil {
			p.isShuttingDown = true
			p.cancel()
		}
	})
	return func() { target.update(func() { target.holdCount-- }) }
}

// pause blocks the sockets and the fsyncs of the node. Its timers continue.
func (i injector) pause(target *machine) (end func()) {
	ends := []func(){setFault(target, &target.faults.stalledDirectory, dataDirectory)}
	target.update(func() {
		if target.process != nil {
			target.process.host.Pause()
			ends = append(ends, target.process.host.Resume)
		}
	})
	return combineEnds(ends)
}

// blockLinks separates a side with target from the other machines. Clients reach both sides.
func (i injector) blockLinks(target *machine, isOutbound, isInbound bool) (end func()) {
	side := i.drawSide(target)
	var ends []func()
	for _, inside := range side {
		i.logf("fault: %s is on the separated side", inside.name)
		for _, outside := range i.listMachines() {
			if isOutbound && !slices.Contains(side, outside) {
				ends = append(ends, i.blockLink(inside.name, outside.name))
			}
			if isInbound && !slices.Contains(side, outside) {
				ends = append(ends, i.blockLink(outside.name, inside.name))
			}
		}
	}
	return combineEnds(ends)
}

func (s *simulation) blockLink(from, to string) (end func()) {
	s.network.Block(from, to)
	return func() { s.network.Unblock(from, to) }
}

// stallEverywhere blocks the fsyncs under directory on all machines.
func (s *simulation) stallEverywhere(directory string) (end func()) {
	var ends []func()
	for _, m := range s.listMachines() {
		ends = append(ends, setFault(m, &m.faults.stalledDirectory, getDirectoryPath(directory)))
	}
	return combineEnds(ends)
}
