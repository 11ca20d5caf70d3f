package export

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func (m *Manager) waitForView(ctx context.Context, sequence uint64) (*tombstone.View, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return m.config.Tombstones.WaitFor(ctx, sequence)
}

var errClosed = status.Errorf(status.Unavailable, "the holder of the export is stopping")

func (m *Manager) handleStart(ctx context.Context, _ cluster.NodeID, request *Request) (*entry, error) {
	view, err := m.waitForView(ctx, request.Sequence)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(request.validate(), request.Query.Validate(view)); err != nil {
		return nil, err
	}
	e := m.newHeldExport(newExportID(m.env.Now()), request.Query.Signal, request.Format)
	if err := m.admit(e); err != nil {
		e.stop(err)
		return nil, err
	}
	created, err := callCatalog(ctx, m.config.Control, createEntryMethod, &createCommand{
		Entry: entry{
			ID: e.id, Holder: m.config.Transport.LocalID(), Signal: e.signal.String(), Format: e.format, CreatedBy: request.Caller,
			StartTime: request.Query.StartTime, EndTime: request.Query.EndTime,
		},
		Caller: request.Caller,
	})
	var committedRound layout.Round
	if err != nil {
		e.stop(err)
	} else {
		committedRound = created.CommittedRound
	}
	offsetsFixed := make(chan struct{})
	// admit has counted this goroutine.
	go func() {
		defer m.goroutines.Done()
		m.goroutines.Go(func() { m.supervise(e) })
		if err := e.write(request, view, committedRound, offsetsFixed); err != nil {
			e.fail(err)
		}
		m.mutex.Lock()
		m.runningCount--
		m.mutex.Unlock()
		close(e.written)
	}()
	select {
	case <-offsetsFixed:
	case <-time.After(flushTimeout):
	case <-ctx.Done():
	}
	return created, err
}

// admit registers e, within the limits, and counts one goroutine for it.
func (m *Manager) admit(e *heldExport) error {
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
func (m *Manager) useExport(ctx context.Context, request *exportRequest, use func(*heldExport, *tombstone.View) error) error {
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

func (m *Manager) handleDescribe(ctx context.Context, _ cluster.NodeID, request *exportRequest) (result *progress, err error) {
	err = m.useExport(ctx, request, func(e *heldExport, view *tombstone.View) error {
		result = e.describe(ctx, view)
		return nil
	})
	return result, err
}

func (m *Manager) handleDestroy(ctx context.Context, _ cluster.NodeID, request *exportRequest) (*struct{}, error) {
	return &struct{}{}, m.useExport(ctx, request, func(e *heldExport, _ *tombstone.View) error {
		e.stop(errRemoved)
		return e.destroy(ctx)
	})
}

func (m *Manager) handleCheck(ctx context.Context, _ cluster.NodeID, request *partRequest) (info *PartInfo, err error) {
	err = m.useExport(ctx, &request.exportRequest, func(e *heldExport, view *tombstone.View) (err error) {
		info, err = e.admitPart(ctx, request, view)
		return err
	})
	return info, err
}

func (m *Manager) handleRead(ctx context.Context, _ cluster.NodeID, request *partRequest, output io.Writer) error {
	return m.useExport(ctx, &request.exportRequest, func(e *heldExport, view *tombstone.View) error {
		if _, err := e.admitPart(ctx, request, view); err != nil {
			return err
		}
		return e.copyPart(request.PartID, request.Offset, output)
	})
}
