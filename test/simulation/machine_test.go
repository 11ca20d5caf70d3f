package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/assembly/node"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	dataDirectory = "/data"
	peerPort      = ":4316"
	grpcPort      = ":4317"
	httpPort      = ":4318"
)

// stopMode is the way in which a process ends.
type stopMode string

const (
	stopKill      stopMode = "kill"
	stopPowerLoss stopMode = "power loss"
)

// machineFaults is the faults in force on one machine.
type machineFaults struct {
	clockSkew time.Duration
	// maxSyncDelay is added to the latency of each fsync.
	maxSyncDelay time.Duration
	// stalledDirectory blocks every change under this directory, unless it is empty.
	stalledDirectory string
	// stalledSuffix limits stalledDirectory to the paths that end with it.
	stalledSuffix string
	// isLow puts the free space below the reserve; isFull also fails each allocation.
	isLow, isFull bool
	// fullPathPart, unless it is empty, fails each allocation for a path that contains it.
	fullPathPart string
	// At the call that counts one of these down to 0, the fsync fails or the process stops.
	syncErrorCountdown, stopCountdown int
	// stopCountdown counts only the calls under stopDirectory.
	stopDirectory string
	stopMode      stopMode
}

// machine is a host name, a disk, and a supervisor that restarts the node.
type machine struct {
	*simulation
	name  string
	roles []cluster.Role

	// stateMutex guards the fields below. It is never held while virtual time passes.
	stateMutex sync.Mutex
	disk       *simdisk.Disk
	// process is nil while the node is down.
	process *process
	// holdCount is the number of faults that keep the node down.
	holdCount        int
	isDecommissioned bool
	faults           machineFaults
	diskRandom       *rand.Rand
	changed          platform.Notifier
}

// process is one run of a node. Once it is stopped, it continues on a disk and
// a host that nothing else can observe, until it has closed.
type process struct {
	machine *machine
	host    *simnet.Host
	cancel  context.CancelFunc
	// hasDiskError is set once an injected error has given the process a reason to exit.
	hasDiskError bool
	// isShuttingDown is set once the process has been asked to stop.
	isShuttingDown bool
}

func (m *machine) hasRole(role cluster.Role) bool { return slices.Contains(m.roles, role) }

// update calls change under stateMutex and wakes what waits for the machine.
func (m *machine) update(change func()) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	change()
	m.changed.Notify()
}

func (m *machine) isRunning() (isRunning bool) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return m.process != nil
}

// supervise starts the node whenever it is down and no fault holds it.
func (m *machine) supervise() {
	for m.changed.WaitUntil(m.ctx, m.startIfDue) == nil {
		_ = m.changed.WaitUntil(m.ctx, func() bool { return !m.isRunning() })
		_ = platform.Sleep(m.ctx, 500*time.Millisecond)
	}
	m.update(func() { m.stopLocked(stopKill) })
}

func (m *machine) startIfDue() bool {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	if m.holdCount > 0 || m.isDecommissioned || m.ctx.Err() != nil {
		return false
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{machine: m, host: m.network.AddHost(m.name), cancel: cancel}
	m.process = p
	m.disk.SetFaults(p)
	env := p.host.NewEnv(m.disk)
	env.Now, env.Fail, env.ObserveStep = m.readWallClock, p.fail, p.observeStep
	env.Logger = slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{ReplaceAttr: removeTime}))
	m.logf("%s starts", m.name)
	m.processes.Go(func() { p.handleExit(node.Run(ctx, env, m.getOptions())) })
	return true
}

func (m *machine) getOptions() node.Options {
	nodeConfig := m.config
	if join := m.join.Load(); join != nil {
		nodeConfig.Join = *join
	}
	return node.Options{
		Name: m.name, Roles: m.roles, DataDirectory: dataDirectory, Secret: m.secret, Config: nodeConfig, Dev: true,
		PeerListen: m.name + peerPort, HTTPListen: m.name + httpPort, GRPCListen: m.name + grpcPort,
		PeerAdvertise: m.name + peerPort, HTTPAdvertise: m.name + httpPort, GRPCAdvertise: m.name + grpcPort,
		TombstoneFlushCount: m.getTombstoneFlushCount(), MinRunRowCount: m.getMinRunRowCount(), MinLocatorSegmentCount: m.getMinLocatorSegmentCount(),
		MaxRedoFileCount: m.getMaxRedoFileCount(),
	}
}

func removeTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

func (m *machine) readWallClock() time.Time {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return time.Now().Add(m.faults.clockSkew)
}

// stopLocked ends the process, if there is one. A power loss also applies to a node that is down.
func (m *machine) stopLocked(mode stopMode) {
	if p := m.process; p != nil {
		if mode == stopKill {
			p.host.Kill()
		} else {
			p.host.Crash()
		}
		p.cancel()
		m.process = nil
	}
	m.disk = m.disk.Clone()
	if mode == stopPowerLoss {
		m.disk = m.disk.CrashClone(pick(m.diskRandom, 0, 0, 30, 70, 100), m.diskRandom.Uint64())
	}
	m.changed.Notify()
}

// holdDown stops the node until release is called.
func (m *machine) holdDown(mode stopMode) (release func()) {
	m.update(func() {
		m.holdCount++
		m.stopLocked(mode)
	})
	return func() { m.update(func() { m.holdCount-- }) }
}

// updateIfCurrent calls change under stateMutex unless p is stopped.
func (p *process) updateIfCurrent(change func(m *machine)) {
	p.machine.stateMutex.Lock()
	defer p.machine.stateMutex.Unlock()
	if p.machine.process == p {
		change(p.machine)
	}
}

// Write receives one line of the diagnostic log.
func (p *process) Write(line []byte) (int, error) {
	p.updateIfCurrent(func(m *machine) {
		m.logf("%s %s", m.name, strings.TrimSpace(string(line)))
		m.checkNoSubjectValue("the log of "+m.name, line)
	})
	return len(line), nil
}

func (p *process) fail(err error) { p.handleExit(fmt.Errorf("fatal error: %w", err)) }

func (p *process) handleExit(err error) {
	p.updateIfCurrent(func(m *machine) {
		m.logf("%s exits: %v", m.name, err)
		if errors.Is(err, membership.ErrDecommissioned) {
			m.isDecommissioned = true
		} else if !p.hasDiskError && (err != nil || !p.isShuttingDown) {
			m.failf("%s exits without a disk error: %v", m.name, err)
		}
		m.stopLocked(stopKill)
	})
}

// AvailableBytes implements simdisk.Faults.
func (p *process) AvailableBytes() uint64 {
	availableBytes := uint64(simdisk.TotalBytes)
	p.updateIfCurrent(func(m *machine) {
		if m.faults.isLow || m.faults.isFull {
			availableBytes = 0
		}
	})
	return availableBytes
}

func getDirectoryPath(name string) string { return dataDirectory + "/" + name + "/" }

// isDatabasePath reports whether path belongs to Pebble, which panics after a
// failed write and holds mutexes across I/O, so that virtual time cannot pass.
func isDatabasePath(path string) bool {
	return strings.HasPrefix(path+"/", getDirectoryPath(datadir.Idempotency)) || strings.HasPrefix(path+"/", getDirectoryPath(datadir.Control+"/state"))
}

// Intercept implements simdisk.Faults.
func (p *process) Intercept(kind simdisk.OperationKind, path string) (err error) {
	if kind == simdisk.Sync && !isDatabasePath(path) {
		p.waitForDisk(path)
	}
	p.updateIfCurrent(func(m *machine) {
		countDown := func(countdown *int) bool {
			*countdown--
			return *countdown == 0
		}
		switch {
		case strings.HasPrefix(path, m.faults.stopDirectory) && countDown(&m.faults.stopCountdown):
			m.logf("fault: %s of %s at a call on %s", m.faults.stopMode, m.name, path)
			m.stopLocked(m.faults.stopMode)
			return
		case kind == simdisk.Sync && countDown(&m.faults.syncErrorCountdown):
			m.logf("fault: fsync of %s fails on %s", path, m.name)
			err = syscall.EIO
		case kind == simdisk.Allocate && (m.faults.isFull || m.faults.fullPathPart != "" && strings.Contains(path, m.faults.fullPathPart)):
			err = syscall.ENOSPC
		default:
			return
		}
		p.hasDiskError = true
		if isDatabasePath(path) {
			m.logf("%s exits: database write to %s: %v", m.name, path, err)
			m.stopLocked(stopKill)
			err = nil
		}
	})
	return err
}

// waitForDisk lets the latency of one fsync pass.
func (p *process) waitForDisk(path string) {
	var delay time.Duration
	p.updateIfCurrent(func(m *machine) { delay = drawDuration(m.diskRandom, 0, m.maxSyncLatency+m.faults.maxSyncDelay) })
	time.Sleep(delay)
	_ = p.machine.changed.WaitUntil(p.machine.ctx, func() bool {
		isStalled := false
		p.updateIfCurrent(func(m *machine) {
			isStalled = m.faults.stalledDirectory != "" && strings.HasPrefix(path, m.faults.stalledDirectory) && strings.HasSuffix(path, m.faults.stalledSuffix)
		})
		return !isStalled
	})
}
