package simulator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/assembly/node"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	// DataDirectory is the data directory on each simulated disk.
	DataDirectory = "/data"
	// PeerPort is the suffix of the peer address of each machine.
	PeerPort = ":4316"
	grpcPort = ":4317"
	httpPort = ":4318"
)

// stopMode is the way in which a process ends.
type stopMode string

const (
	// StopKill ends the process and keeps its unsynchronized writes.
	StopKill stopMode = "kill"
	// StopPowerLoss also discards a random share of the unsynchronized writes.
	StopPowerLoss stopMode = "power loss"
)

// machineFaults is the faults in force on one machine.
type machineFaults struct {
	ClockSkew time.Duration
	// TaskDelay delays the start or the end of each task of a round.
	TaskDelay time.Duration
	// MaxSyncDelay is added to the latency of each fsync.
	MaxSyncDelay time.Duration
	// StalledDirectory blocks every change under this directory, unless it is empty.
	StalledDirectory string
	// StalledSuffix limits StalledDirectory to the paths that end with it.
	StalledSuffix string
	// IsLow puts the free space below the reserve; isFull also fails each allocation.
	IsLow, isFull bool
	// FullPathPart, unless it is empty, fails each allocation for a path that contains it.
	FullPathPart string
	// At the call that counts one of these down to 0, the fsync fails or the process stops.
	syncErrorCountdown, stopCountdown int
	// stopCountdown counts only the calls under stopDirectory.
	stopDirectory string
	stopMode      stopMode
}

// Machine is a host name, a disk, and a supervisor that restarts the node.
type Machine struct {
	*simulation
	// runQueueDelay is a time.Duration.
	runQueueDelay atomic.Int64
	Name          string
	Roles         []cluster.Role

	// StateMutex guards the fields below. It is never held while virtual time passes.
	StateMutex sync.Mutex
	Disk       *simdisk.Disk
	// process is nil while the node is down.
	process *process
	// holdCount is the number of faults that keep the node down.
	holdCount        int
	isDecommissioned bool
	Faults           machineFaults
	// IsUpgraded makes the next process run the current release despite simulation.initialVersion.
	IsUpgraded bool
	diskRandom *rand.Rand
	changed    platform.Notifier
}

// process is one run of a node. Once it is stopped, it continues on a disk and
// a host that nothing else can observe, until it has closed.
type process struct {
	machine *Machine
	host    *simnet.Host
	cancel  context.CancelFunc
	// hasDiskError is set once an injected error has given the process a reason to exit.
	hasDiskError bool
	// isShuttingDown is set once the process has been asked to stop.
	isShuttingDown bool
}

func (m *Machine) hasRole(role cluster.Role) bool { return slices.Contains(m.Roles, role) }

// Update calls change under StateMutex and wakes what waits for the machine.
func (m *Machine) Update(change func()) {
	m.StateMutex.Lock()
	defer m.StateMutex.Unlock()
	change()
	m.changed.Notify()
}

func (m *Machine) isRunning() (isRunning bool) {
	m.StateMutex.Lock()
	defer m.StateMutex.Unlock()
	return m.process != nil
}

// supervise starts the node whenever it is down and no fault holds it.
func (m *Machine) supervise() {
	for m.changed.WaitUntil(m.Ctx, m.startIfDue) == nil {
		_ = m.changed.WaitUntil(m.Ctx, func() bool { return !m.isRunning() })
		_ = platform.Sleep(m.Ctx, 500*time.Millisecond)
	}
	m.Update(func() { m.stopLocked(StopKill) })
}

func (m *Machine) startIfDue() bool {
	m.StateMutex.Lock()
	defer m.StateMutex.Unlock()
	if m.holdCount > 0 || m.isDecommissioned || m.Ctx.Err() != nil {
		return false
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{machine: m, host: m.Network.AddHost(m.Name), cancel: cancel}
	m.process = p
	m.Disk.SetFaults(p)
	env := p.host.NewEnv(m.Disk)
	env.Now, env.Fail, env.ObserveStep, env.MeasureRunQueueDelay = m.readWallClock, p.fail, p.observeStep, m.measureRunQueueDelay
	env.Logger = slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{ReplaceAttr: removeTime}))
	m.Logf("%s starts", m.Name)
	release := m.getReleaseLocked()
	m.Processes.Go(func() {
		options := m.getOptions()
		options.Release = release
		p.handleExit(node.Run(ctx, env, options))
	})
	return true
}

func (m *Machine) getReleaseLocked() version.Release {
	if m.initialVersion != 0 && !m.IsUpgraded && !m.isFinalized.Load() {
		return version.Release{Versions: version.Range{Min: version.Baseline, Max: m.initialVersion}, Build: "earlier"}
	}
	return version.GetRelease()
}

func (m *Machine) getOptions() node.Options {
	nodeConfig := m.Config
	if join := m.Join.Load(); join != nil {
		nodeConfig.Join = *join
	}
	return node.Options{
		Name: m.Name, Roles: m.Roles, DataDirectory: DataDirectory, Secret: m.secret, Config: nodeConfig, Dev: true,
		PeerListen: m.Name + PeerPort, HTTPListen: m.Name + httpPort, GRPCListen: m.Name + grpcPort,
		PeerAdvertise: m.Name + PeerPort, HTTPAdvertise: m.Name + httpPort, GRPCAdvertise: m.Name + grpcPort,
		MaxDirectCallCount: m.getMaxDirectCallCount(), MaxProvisionalCount: m.getMaxProvisionalCount(), ControllerCoreCount: m.getControllerCoreCount(),
		TombstoneFlushCount: m.getTombstoneFlushCount(), MinRunRowCount: m.getMinRunRowCount(), MinLocatorSegmentCount: m.getMinLocatorSegmentCount(),
		MaxRedoFileCount: m.getMaxRedoFileCount(), MinLargeNodeCount: m.getMinLargeNodeCount(), MaxDescribedPartCount: m.getMaxDescribedPartCount(),
	}
}

func removeTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

func (m *Machine) readWallClock() time.Time {
	m.StateMutex.Lock()
	defer m.StateMutex.Unlock()
	return time.Now().Add(m.Faults.ClockSkew)
}

// stopLocked ends the process, if there is one. A power loss also applies to a node that is down.
func (m *Machine) stopLocked(mode stopMode) {
	if p := m.process; p != nil {
		if mode == StopKill {
			p.host.Kill()
		} else {
			p.host.Crash()
		}
		p.cancel()
		m.process = nil
	}
	m.Disk = m.Disk.Clone()
	if mode == StopPowerLoss {
		m.Disk = m.Disk.CrashClone(Pick(m.diskRandom, 0, 0, 30, 70, 100), m.diskRandom.Uint64())
	}
	m.changed.Notify()
}

// HoldDown stops the node until release is called.
func (m *Machine) HoldDown(mode stopMode) (release func()) {
	m.Update(func() {
		m.holdCount++
		m.stopLocked(mode)
	})
	return func() { m.Update(func() { m.holdCount-- }) }
}

// updateIfCurrent calls change under StateMutex unless p is stopped.
func (p *process) updateIfCurrent(change func(m *Machine)) {
	p.machine.StateMutex.Lock()
	defer p.machine.StateMutex.Unlock()
	if p.machine.process == p {
		change(p.machine)
	}
}

// Write receives one line of the diagnostic log.
func (p *process) Write(line []byte) (int, error) {
	p.updateIfCurrent(func(m *Machine) {
		m.Logf("%s %s", m.Name, strings.TrimSpace(string(line)))
		m.checkNoSubjectValue("the log of "+m.Name, line)
	})
	return len(line), nil
}

func (p *process) fail(err error) { p.handleExit(fmt.Errorf("fatal error: %w", err)) }

func (p *process) handleExit(err error) {
	p.updateIfCurrent(func(m *Machine) {
		m.Logf("%s exits: %v", m.Name, err)
		if errors.Is(err, membership.ErrDecommissioned) {
			m.isDecommissioned = true
		} else if !p.hasDiskError && (err != nil || !p.isShuttingDown) {
			m.Failf("%s exits without a disk error: %v", m.Name, err)
		}
		m.stopLocked(StopKill)
	})
}

// AvailableBytes implements simdisk.Faults.
func (p *process) AvailableBytes() uint64 {
	availableBytes := uint64(simdisk.TotalBytes)
	p.updateIfCurrent(func(m *Machine) {
		if m.Faults.IsLow || m.Faults.isFull {
			availableBytes = 0
		}
	})
	return availableBytes
}

// GetDirectoryPath returns the path of the subdirectory name of DataDirectory, with a trailing slash.
func GetDirectoryPath(name string) string { return DataDirectory + "/" + name + "/" }

// isDatabasePath reports whether path belongs to Pebble, which panics after a
// failed write and holds mutexes across I/O, so that virtual time cannot pass.
func isDatabasePath(path string) bool {
	if rest, isSuperseded := strings.CutPrefix(path+"/", DataDirectory+"/"+datadir.SupersededControlPrefix); isSuperseded {
		return strings.Contains(rest, "/state/")
	}
	return strings.HasPrefix(path+"/", GetDirectoryPath(datadir.Idempotency)) || strings.HasPrefix(path+"/", GetDirectoryPath(datadir.Control+"/state"))
}

// Intercept implements simdisk.Faults.
func (p *process) Intercept(kind simdisk.OperationKind, path string) (err error) {
	if kind == simdisk.Sync && !isDatabasePath(path) {
		p.waitForDisk(path)
	}
	p.updateIfCurrent(func(m *Machine) {
		countDown := func(countdown *int) bool {
			*countdown--
			return *countdown == 0
		}
		switch {
		case strings.HasPrefix(path, m.Faults.stopDirectory) && countDown(&m.Faults.stopCountdown):
			m.Logf("fault: %s of %s at a call on %s", m.Faults.stopMode, m.Name, path)
			m.stopLocked(m.Faults.stopMode)
			return
		case kind == simdisk.Sync && countDown(&m.Faults.syncErrorCountdown):
			m.Logf("fault: fsync of %s fails on %s", path, m.Name)
			err = syscall.EIO
		case kind == simdisk.Allocate && (m.Faults.isFull || m.Faults.FullPathPart != "" && strings.Contains(path, m.Faults.FullPathPart)):
			err = syscall.ENOSPC
		default:
			return
		}
		p.hasDiskError = true
		if isDatabasePath(path) {
			m.Logf("%s exits: database write to %s: %v", m.Name, path, err)
			m.stopLocked(StopKill)
			err = nil
		}
	})
	return err
}

// waitForDisk lets the latency of one fsync pass.
func (p *process) waitForDisk(path string) {
	var delay time.Duration
	p.updateIfCurrent(func(m *Machine) { delay = DrawDuration(m.diskRandom, 0, m.maxSyncLatency+m.Faults.MaxSyncDelay) })
	time.Sleep(delay)
	_ = p.machine.changed.WaitUntil(p.machine.Ctx, func() bool {
		isStalled := false
		p.updateIfCurrent(func(m *Machine) {
			isStalled = m.Faults.StalledDirectory != "" && strings.HasPrefix(path, m.Faults.StalledDirectory) && strings.HasSuffix(path, m.Faults.StalledSuffix)
		})
		return !isStalled
	})
}
