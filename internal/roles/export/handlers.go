package export

import (
	"context"
	"errors"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func (m *Manager) waitForView(ctx context.Context, sequence logpos.Sequence) (*tombstone.View, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return m.config.Tombstones.WaitFor(ctx, sequence)
}

var errClosed = status.Errorf(status.Unavailable, "the holder of the export is stopping")

func (m *Manager) handleStart(ctx context.Context, caller cluster.NodeID, request *Request) (*entry, error) {
	if err := m.config.Provisional.Refresh(ctx, caller); err != nil {
		return nil, err
	}
	view, err := m.waitForView(ctx, request.Sequence)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(request.validate(), plan.Validate(request.Query, view)); err != nil {
		return nil, err
	}
	e := m.newHeldExport(newExportID(m.env.Now()), request.Query.Signal, request.Format)
	if err := m.admit(e); err != nil {
		e.stop(err)
		return nil, err
	}
	created, input, err := e.create(ctx, request, view)
	var defined *definition
	if err != nil {
		e.stop(err)
	} else {
		defined = &definition{ID: e.id, Request: *request, Offsets: input.plan.Offsets, Sources: input.plan.Sources}
		m.sendDefinition(ctx, defined)
	}
	go e.run(defined, func() (*tombstone.View, scanInput, error) { return view, input, err })
	return created, err
}

// run is the goroutine that admit has counted. It writes the rows that getInput returns. defined is nil if that fails.
func (e *localExport) run(defined *definition, getInput func() (*tombstone.View, scanInput, error)) {
	m := e.manager
	defer m.goroutines.Done()
	m.goroutines.Go(func() { m.supervise(e) })
	if defined != nil {
		m.goroutines.Go(func() { e.resendDefinition(defined) })
	}
	view, input, err := getInput()
	if err == nil {
		err = e.write(&defined.Request, view, input)
	}
	if err != nil {
		e.fail(err)
	}
	m.mutex.Lock()
	m.runningCount--
	m.mutex.Unlock()
	close(e.written)
}

// scanInput fixes the rows of an export and the link rows that give them their owners.
type scanInput struct {
	plan     *execute.ScanPlan
	resolver discovery.OwnerResolver
}

// create fixes the rows of request and adds e to the catalog. Neither a later record nor a later expiry changes them.
func (e *localExport) create(ctx context.Context, request *Request, view *tombstone.View) (created *entry, input scanInput, err error) {
	config := &e.manager.config
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	// Every link row after the flush arrives later than this.
	uptime := config.GetUptime()
	offsets, linkOffsets, err := e.flushPartitions(ctx, request.PartitionCount)
	if err != nil {
		return nil, input, status.Errorf(status.Unavailable, "the export cannot start, because the end of a partition is unknown: %v", err)
	}
	if input.resolver, err = e.newOwnerResolver(ctx, view, linkOffsets); err != nil {
		return nil, input, err
	}
	created, err = callCatalog(ctx, config.Control, createEntryMethod, &createCommand{
		Entry: entry{
			ID: e.id, Holder: config.Transport.LocalID(), Signal: e.signal.String(), Format: e.format, CreatedBy: request.Caller,
			StartTime: request.Query.StartTime, EndTime: request.Query.EndTime, OldestLinkArrival: uptime,
		},
		Caller: request.Caller,
	})
	if err != nil {
		return nil, input, err
	}
	input.plan, err = config.Engine.PlanScan(ctx, view, newScanRequest(created, request, offsets, nil))
	return created, input, err
}

func (e *localExport) newOwnerResolver(ctx context.Context, view *tombstone.View, linkOffsets []logpos.Offset) (discovery.OwnerResolver, error) {
	resolver := e.manager.config.NewOwnerResolver(linkOffsets)
	if e.signal == record.Metrics {
		return resolver, nil
	}
	oldestArrival, err := resolver.LoadHistory(ctx)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "the export cannot start, because the ledger cannot be read: %v", err)
	}
	e.ownerRules, e.oldestArrival = view.Stamp().Rules, &oldestArrival
	return resolver, nil
}

func newScanRequest(stored *entry, request *Request, offsets []logpos.Offset, earlierSources *query.ScanSources) query.OffsetScanRequest {
	// Links are kept for an export only after its pin. So the rows through that round must come with their owners, and expired rows not at all.
	return query.OffsetScanRequest{Query: request.Query, Offsets: offsets, MinRound: stored.CommittedRound, ExpiredWindow: stored.RowsExpiredThrough, EarlierSources: earlierSources}
}

// flushPartitions returns the last offsets of the rows, and of their links, in at least partitionCount partitions.
func (e *localExport) flushPartitions(ctx context.Context, partitionCount int) (offsets, linkOffsets []logpos.Offset, err error) {
	engine := e.manager.config.Engine
	offsets, err = engine.FlushPartitions(ctx)
	// The map of the holder can be older than that of the node that took the request.
	for err == nil && len(offsets) < partitionCount {
		if err = platform.Sleep(ctx, retryDelay); err == nil {
			offsets, err = engine.FlushPartitions(ctx)
		}
	}
	// Partitions are flushed at different times, so a row can follow the offset of the partition that
	// has its link. A second flush covers each link that was acknowledged before an exported row.
	if linkOffsets = offsets; err == nil && e.signal != record.Metrics {
		linkOffsets, err = engine.FlushPartitions(ctx)
	}
	return offsets, linkOffsets, err
}

// admit registers e, within the limits, and counts one goroutine for it.
func (m *Manager) admit(e *localExport) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.ctx.Err() != nil:
		return errClosed
	case m.runningCount >= MaxRunningCount:
		return status.Errorf(status.Unavailable, "the node is writing its limit of %d exports", MaxRunningCount)
	case len(m.exports) >= MaxHeldCount:
		return status.Errorf(status.Unavailable, "the node holds its limit of %d exports: delete some", MaxHeldCount)
	}
	m.exports[e.id] = e
	m.runningCount++
	m.goroutines.Add(1)
	return nil
}

// useExport calls use with the export and a view that covers the sequence of request.
func (m *Manager) useExport(ctx context.Context, request *exportRequest, use func(*localExport, *tombstone.View) error) error {
	view, err := m.waitForView(ctx, request.Sequence)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	e := m.exports[request.ID]
	m.mutex.Unlock()
	if err = errUnknownExport; e != nil {
		err = use(e, view)
	}
	// Close stops every export, which must not look like their loss.
	if m.ctx.Err() != nil {
		return errClosed
	}
	return err
}

func (m *Manager) handleDescribe(ctx context.Context, caller cluster.NodeID, request *exportRequest) (result *progress, err error) {
	if err := m.waitForRestart(ctx, request.ID); err != nil {
		return nil, err
	}
	err = m.useExport(ctx, request, func(e *localExport, _ *tombstone.View) error {
		result = e.describeWithLinks(ctx, caller)
		return nil
	})
	return result, err
}

func (m *Manager) handleDestroy(ctx context.Context, _ cluster.NodeID, request *exportRequest) (*struct{}, error) {
	return &struct{}{}, m.useExport(ctx, request, func(e *localExport, _ *tombstone.View) error {
		e.stop(errRemoved)
		return e.destroy(ctx)
	})
}

func (m *Manager) handleCheck(ctx context.Context, caller cluster.NodeID, request *partRequest) (info *PartInfo, err error) {
	err = m.useExport(ctx, &request.exportRequest, func(e *localExport, _ *tombstone.View) (err error) {
		if !request.IsRecheck {
			err = e.waitForLinksOfPart(ctx, caller, request.PartID)
		}
		if err == nil {
			info, err = e.admitPart(ctx, request, m.config.Tombstones.View())
		}
		return err
	})
	return info, err
}

func (m *Manager) handleRead(ctx context.Context, _ cluster.NodeID, request *partRequest, output io.Writer) error {
	return m.useExport(ctx, &request.exportRequest, func(e *localExport, view *tombstone.View) error {
		if _, err := e.admitPart(ctx, request, view); err != nil {
			return err
		}
		return e.copyPart(request.PartID, request.Offset, output)
	})
}
