package export

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	clusterversion "github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A holder that has stopped removes the files of its running exports, and writes each again with the same rows.
// Filters can name a person and reach no disk (I10), so the controllers keep the definition of a running export in memory.

const (
	// definitionInterval is how often a holder sends a definition again, for controllers that have restarted.
	definitionInterval = 2 * time.Second
	// definitionTimeout bounds the wait of a creation for a silent controller.
	definitionTimeout = time.Second
	// maxRestartCount ends an export that may be the reason why its holder stops.
	maxRestartCount = 5
	// restartTimeout bounds the wait for the partitions and the controllers, like that of a scan.
	restartTimeout = 10 * time.Minute
)

var restartGate = clusterversion.NewGate("the restart of an export", 3)

// definition fixes the rows and the files of a running export.
type definition struct {
	ID      string            `json:"id"`
	Request Request           `json:"request"`
	Offsets []logpos.Offset   `json:"offsets"`
	Sources query.ScanSources `json:"sources"`
}

type restartCommand struct {
	ID string `json:"id"`
	// RestartCount raises that of the entry.
	RestartCount int `json:"restart_count"`
}

var (
	putDefinitionMethod = transport.NewMethod[definition, struct{}]("export.definition.put").WithGate(restartGate)
	getDefinitionMethod = transport.NewMethod[exportRequest, definition]("export.definition.get").WithGate(restartGate)
	restartEntryMethod  = transport.NewMethod[restartCommand, entry]("export.catalog.restart").WithGate(restartGate)
)

// definitionStore holds the definitions of the running exports on one controller.
type definitionStore struct {
	catalog     control.Reader
	mutex       sync.Mutex
	definitions map[string]storedDefinition
}

type storedDefinition struct {
	*definition
	receivedAt time.Time
}

func registerDefinitions(group *control.Group, endpoint *transport.Transport) *definitionStore {
	store := &definitionStore{catalog: group, definitions: map[string]storedDefinition{}}
	putDefinitionMethod.Handle(endpoint, store.handlePut)
	getDefinitionMethod.Handle(endpoint, store.handleGet)
	control.HandleCommand(group, restartEntryMethod, applyRestart)
	return store
}

func (s *definitionStore) handlePut(_ context.Context, _ cluster.NodeID, received *definition) (*struct{}, error) {
	s.mutex.Lock()
	// A snapshot can end an export without its command.
	maps.DeleteFunc(s.definitions, func(_ string, stored storedDefinition) bool { return time.Since(stored.receivedAt) > Lifetime })
	s.definitions[received.ID] = storedDefinition{received, time.Now()}
	s.mutex.Unlock()
	// This follower may not have applied the creation yet.
	if stored, err := readEntry(s.catalog, received.ID); err == nil && stored.State != client.ExportRunning {
		s.remove(received.ID)
	}
	return &struct{}{}, nil
}

func (s *definitionStore) handleGet(_ context.Context, _ cluster.NodeID, request *exportRequest) (*definition, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored, isFound := s.definitions[request.ID]; isFound {
		return stored.definition, nil
	}
	return nil, errUnknownExport
}

func (s *definitionStore) remove(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.definitions, id)
}

func applyRestart(tx *control.Tx, command *restartCommand) (*entry, error) {
	stored, err := readEntry(tx, command.ID)
	if err != nil || stored.State != client.ExportRunning {
		return stored, err
	}
	stored.RestartCount = max(stored.RestartCount, command.RestartCount)
	if err := stored.includeRegroupedLinks(tx); err != nil {
		return nil, err
	}
	return writeEntry(tx, stored)
}

// callControllers runs call for all controllers at once, for at most timeout.
func (m *Manager) callControllers(ctx context.Context, timeout time.Duration, call func(context.Context, transport.Target)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, controller := range m.config.Control.ListControllers() {
		calls.Go(func() { call(ctx, controller) })
	}
	calls.Wait()
}

// sendDefinition ignores errors: the export needs the definition only after a restart.
func (m *Manager) sendDefinition(ctx context.Context, defined *definition) {
	m.callControllers(ctx, definitionTimeout, func(ctx context.Context, controller transport.Target) {
		_, _ = putDefinitionMethod.Call(ctx, m.config.Transport, controller, defined)
	})
}

// resendDefinition returns when e is written or stopped.
func (e *localExport) resendDefinition(defined *definition) {
	for {
		select {
		case <-time.After(definitionInterval):
			e.manager.sendDefinition(e.ctx, defined)
		case <-e.written:
			return
		}
	}
}

// fetchDefinition returns nil if no controller that responds has the definition of export id.
func (m *Manager) fetchDefinition(ctx context.Context, id string) (found *definition) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	m.callControllers(ctx, catalogTimeout, func(ctx context.Context, controller transport.Target) {
		if defined, err := getDefinitionMethod.Call(ctx, m.config.Transport, controller, &exportRequest{ID: id}); err == nil {
			once.Do(func() { found = defined })
			cancel()
		}
	})
	return found
}

// restartOrFail writes the export of stored again, of which this node has no files, or reports it as destroyed.
func (m *Manager) restartOrFail(ctx context.Context, stored *entry) error {
	var defined *definition
	if stored.State == client.ExportRunning && stored.RestartCount >= maxRestartCount {
		return m.reportDestroyed(ctx, stored.ID, fmt.Sprintf("its holder restarted more than %d times before it was ready", maxRestartCount), 0)
	} else if stored.State == client.ExportRunning {
		defined = m.fetchDefinition(ctx, stored.ID)
	}
	if defined == nil {
		return m.reportDestroyed(ctx, stored.ID, lostFilesReason, 0)
	}
	e := m.newHeldExport(stored.ID, defined.Request.Query.Signal, defined.Request.Format)
	if err := m.admit(e); err != nil {
		e.stop(err)
		return err
	}
	m.env.Logger.Info("restarting an export", "export", e.id)
	restartCount := stored.RestartCount + 1
	go e.run(defined, func() (*tombstone.View, scanInput, error) { return e.planRestart(defined, restartCount) })
	return nil
}

// planRestart is create for an export that has an entry and whose rows defined has fixed.
func (e *localExport) planRestart(defined *definition, restartCount int) (view *tombstone.View, input scanInput, err error) {
	const source = "its restart"
	m := e.manager
	defer e.recordOutage(source, nil)
	var restarted *entry
	attempt := func() error {
		ctx, cancel := context.WithTimeout(e.ctx, creationTimeout)
		defer cancel()
		if err := m.config.Provisional.Refresh(ctx, m.config.Transport.LocalID()); err != nil {
			return err
		}
		view = m.config.Tombstones.View()
		_, linkOffsets, err := e.flushPartitions(ctx, len(defined.Offsets))
		if err == nil {
			input.resolver, err = e.newOwnerResolver(ctx, view, linkOffsets)
		}
		// As at a creation, the command follows the layout of the resolver, so it sees the rows that this takes as regrouped.
		if err == nil {
			restarted, err = callCatalog(ctx, m.config.Control, restartEntryMethod, &restartCommand{ID: e.id, RestartCount: restartCount})
		}
		if err != nil {
			return err
		} else if restarted.State != client.ExportRunning {
			return errRemoved
		}
		input.plan, err = m.config.Engine.PlanScan(ctx, view, newScanRequest(restarted, &defined.Request, defined.Offsets, &defined.Sources))
		return err
	}
	for startedAt := time.Now(); ; {
		err = attempt()
		if err == nil || errors.Is(err, errRemoved) || status.Is(err, status.Gone) || status.Is(err, status.InvalidArgument) || time.Since(startedAt) > restartTimeout {
			return view, input, err
		}
		e.recordOutage(source, err)
		if err := platform.Sleep(e.ctx, retryDelay); err != nil {
			return nil, input, err
		}
	}
}

// waitForRestart returns nil once the absence of export id from m would prove its loss.
func (m *Manager) waitForRestart(ctx context.Context, id string) error {
	m.mutex.Lock()
	isHeld := m.exports[id] != nil
	m.mutex.Unlock()
	if isHeld {
		return nil
	}
	select {
	case <-m.orphansScanned:
		return nil
	case <-time.After(catalogTimeout):
	case <-ctx.Done():
	}
	return status.Errorf(status.Unavailable, "the holder of the export is starting")
}
