package export

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	maxWorkerCount = 8
	retryDelay     = 500 * time.Millisecond
	// reconcileInterval is how often a holder asks whether an export has expired.
	reconcileInterval = time.Minute
	// creationTimeout bounds the choice of the rows of a new export. It spans an election, and is below holderTimeout.
	creationTimeout = 10 * time.Second
)

// Engine is the part of execute.Engine that exports use.
type Engine interface {
	FlushPartitions(ctx context.Context) ([]logpos.Offset, error)
	Count(ctx context.Context, view *tombstone.View, request query.CountRequest) (*query.CountResult, error)
	PlanScan(ctx context.Context, view *tombstone.View, request query.OffsetScanRequest) (*execute.ScanPlan, error)
	ScanOffsets(ctx context.Context, plan *execute.ScanPlan, reportOutage execute.OutageFunc, visit execute.VisitFunc) error
}

// Config holds the dependencies of a Manager.
type Config struct {
	// Directory holds one subdirectory for each export.
	Directory string
	// DownloadDirectory holds the downloadLog.
	DownloadDirectory string
	// GetUptime returns the last confirmed uptime of the cluster.
	GetUptime func() time.Duration
	// Retention is that of the stored records; 0 is unlimited.
	Retention   settings.Duration
	LinkHorizon settings.Duration
	Transport   *transport.Transport
	Control     *control.Client
	Tombstones  *tombstone.Set
	Provisional *provisional.Set
	Engine      Engine
	// NewOwnerResolver is discovery.Finder.NewOwnerResolver.
	NewOwnerResolver func(offsets []logpos.Offset) discovery.OwnerResolver
	// RecordDownload is erasure.Client.RecordDownload.
	RecordDownload func(context.Context, ledger.DownloadReport) error
	// RecordKeptTraces is erasure.Client.RecordKeptTraces.
	RecordKeptTraces func(context.Context, []tombstone.KeptTrace) error
	// DiskSpace, unless nil, fails a running export when the disk is low.
	DiskSpace *diskspace.Monitor
}

// Manager holds the exports of one node. It is that node's export consumer.
type Manager struct {
	env         platform.Env
	config      Config
	workerCount int
	downloads   *downloadLog
	// renderSlots bounds the parts that all running exports render at once. A
	// replacement takes no slot, so it never waits for them.
	renderSlots platform.Semaphore
	// largeRenderSlot admits one part with a large record at a time, also for a replacement.
	largeRenderSlot platform.Semaphore
	// startSlots and isMemoryLow serve localExport.waitForStart.
	startSlots  platform.Semaphore
	isMemoryLow func() bool
	// memoryLimit is the Go memory limit, of which the filters get a share.
	memoryLimit int64

	// orphansScanned is closed once the exports of the previous process are restarted or failed.
	orphansScanned chan struct{}

	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	changed         platform.Notifier
	heldRowCount    atomic.Int64
	withdrawalCount prometheus.Counter
	// filterLayerBytes is bloomFilter.nodeBytes.
	filterLayerBytes atomic.Int64

	mutex        sync.Mutex
	exports      map[string]*localExport
	runningCount int
	watermark    watermark.Stamp
}

// Open loads the published exports in config.Directory, removes all other files
// there, and serves as a holder. It trusts no earlier check: the watermark is
// zero, and a part is not served, until the rows have been checked again.
func Open(env platform.Env, config Config) (*Manager, error) {
	m := &Manager{
		env: env, config: config, workerCount: min(runtime.GOMAXPROCS(0), maxWorkerCount), memoryLimit: debug.SetMemoryLimit(-1),
		exports: map[string]*localExport{}, orphansScanned: make(chan struct{}), startSlots: platform.NewSemaphore(countStartSlots()), isMemoryLow: platform.IsMemoryLow,
	}
	m.renderSlots, m.largeRenderSlot = platform.NewSemaphore(m.workerCount), platform.NewSemaphore(1)
	var err error
	if m.downloads, err = openDownloadLog(m); err != nil {
		return nil, fmt.Errorf("open the downloads in %s: %w", config.DownloadDirectory, err)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	if err := m.loadExports(); err != nil {
		m.cancel()
		return nil, fmt.Errorf("open the exports in %s: %w", config.Directory, err)
	}
	metrics := promauto.With(env.Metrics)
	m.withdrawalCount = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tombline_export_withdrawn_revisions_total", Help: "Export revisions that this node has withdrawn.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_export_held_rows", Help: "Rows in the exports that this node holds."},
		func() float64 { return float64(m.heldRowCount.Load()) })
	for _, e := range m.listExports() {
		m.goroutines.Go(func() { m.supervise(e) })
	}
	m.goroutines.Go(m.runSweeps)
	m.goroutines.Go(m.runOrphanScans)
	startMethod.Handle(config.Transport, m.handleStart)
	describeMethod.Handle(config.Transport, m.handleDescribe)
	destroyMethod.Handle(config.Transport, m.handleDestroy)
	checkMethod.Handle(config.Transport, m.handleCheck)
	readMethod.Handle(config.Transport, m.handleRead)
	return m, nil
}

func (m *Manager) loadExports() error {
	fs := m.env.FS
	if err := platform.CreateDirectory(fs, m.config.Directory); err != nil {
		return err
	}
	ids, err := fs.List(m.config.Directory)
	if err != nil {
		return err
	}
	for _, id := range ids {
		e, err := m.loadExport(id)
		if err == nil {
			m.exports[id] = e
			m.heldRowCount.Add(e.countRows())
			continue
		}
		m.env.Logger.Warn("removing an unfinished or damaged export", "export", id, "error", err)
		if err := m.removeExportDirectory(fs.PathJoin(m.config.Directory, id)); err != nil {
			return err
		}
	}
	// A killed process may have removed an export without making that durable.
	return platform.SyncDirectory(fs, m.config.Directory)
}

// Close stops m. A running export starts again at the next Open.
func (m *Manager) Close() error {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.goroutines.Wait()
	// A handler that is writing a manifest holds the lock of a part.
	for _, e := range m.listExports() {
		for _, p := range e.listParts() {
			p.lock.AcquireUninterruptibly()
			p.lock.Release()
		}
	}
	return nil
}

// Watermark returns the stamp that every part on disk, finished or not, is
// checked to. No older copy reaches the disk afterwards.
func (m *Manager) Watermark() watermark.Stamp {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.watermark
}

// Changed returns a channel that is closed when Watermark next rises.
func (m *Manager) Changed() <-chan struct{} { return m.changed.Changed() }

func (m *Manager) listExports() []*localExport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.exports))
}

func (m *Manager) runSweeps() {
	for {
		changed := m.config.Tombstones.Changed()
		var retry <-chan time.Time
		if err := m.sweep(); err != nil && m.ctx.Err() == nil {
			m.env.Logger.Error("cannot scrub the exports", "error", err)
			retry = time.After(retryDelay)
		}
		select {
		case <-changed:
		case <-retry:
		case <-m.ctx.Done():
			return
		}
	}
}

// sweep checks every part against the newest view and then raises the watermark.
// An export that cannot be scrubbed is destroyed: it can be made again.
func (m *Manager) sweep() error {
	view := m.config.Tombstones.View()
	exports := m.listExports()
	var group errgroup.Group
	group.SetLimit(m.workerCount)
	for _, e := range exports {
		for _, p := range e.listParts() {
			group.Go(func() error {
				if err := e.scrub(p, view); err != nil {
					e.fail(err)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	for _, e := range exports {
		if m.ctx.Err() == nil && e.ctx.Err() != nil {
			err = errors.Join(err, e.destroy(m.ctx))
		}
	}
	if err := errors.Join(err, m.downloads.reportLostDownloads(m.ctx), m.ctx.Err()); err != nil {
		return err
	}
	m.mutex.Lock()
	m.watermark = view.Stamp()
	m.mutex.Unlock()
	m.changed.Notify()
	return nil
}

// retryUntilDone calls attempt until it succeeds or ctx ends.
func (m *Manager) retryUntilDone(ctx context.Context, action string, attempt func(context.Context) error) error {
	for attemptCount := 0; ; attemptCount++ {
		attemptContext, cancel := context.WithTimeout(ctx, time.Minute)
		err := attempt(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if attemptCount == 0 {
			m.env.Logger.Warn("retrying", "action", action, "error", err)
		}
		if err := platform.Sleep(ctx, platform.AddJitter(retryDelay)); err != nil {
			return err
		}
	}
}

var errRemoved = errors.New("the export was deleted or has expired")

// supervise keeps the catalog and the files of e in agreement until e is gone.
func (m *Manager) supervise(e *localExport) {
	for reportedCount := -1; e.ctx.Err() == nil; {
		var (
			stored *entry
			err    error
		)
		revised, withdrawnCount := e.revised.Changed(), e.countWithdrawnRevisions()
		if reportedCount != withdrawnCount && e.hasManifest() {
			stored, err = callCatalog(e.ctx, m.config.Control, transitionMethod, &transitionCommand{ID: e.id, State: client.ExportReady, WithdrawnRevisionCount: withdrawnCount})
			if err == nil {
				reportedCount = withdrawnCount
			}
		} else {
			stored, err = callCatalog(e.ctx, m.config.Control, getEntryMethod, &exportRequest{ID: e.id})
		}
		if status.Is(err, status.NotFound) || (err == nil && !stored.hasFiles()) {
			e.stop(errRemoved)
		}
		delay, written := reconcileInterval, e.written
		if e.hasManifest() {
			if written = nil; reportedCount != withdrawnCount {
				delay = retryDelay
			}
		}
		select {
		case <-time.After(delay):
		case <-written:
		case <-revised:
		case <-e.ctx.Done():
		}
	}
	if m.ctx.Err() != nil || m.retryUntilDone(m.ctx, "destroy an export", e.destroy) != nil {
		return
	}
	err := m.retryUntilDone(m.ctx, "report a destroyed export", func(ctx context.Context) error {
		return m.reportDestroyed(ctx, e.id, context.Cause(e.ctx).Error(), e.countWithdrawnRevisions())
	})
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.exports, e.id)
	}
}
