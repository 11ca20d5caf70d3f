package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/catalog"
)

const (
	catalogPrefix = "x/"
	// deletedReason is the stored reason of an export that a request has expired.
	deletedReason = "it was deleted"
	// catalogTimeout bounds one call to the controllers.
	catalogTimeout = 5 * time.Second
)

// entry is one export in the catalog. Its State only goes forward: running,
// ready, failed, expired. Withdrawals do not change it.
type entry struct {
	ID        string         `json:"id"`
	Holder    cluster.NodeID `json:"holder"`
	Signal    string         `json:"signal"`
	Format    string         `json:"format"`
	State     string         `json:"state"`
	Reason    string         `json:"reason,omitempty"`
	CreatedAt time.Time      `json:"created_at"`
	ExpiresAt time.Time      `json:"expires_at"`
	// StartTime and EndTime are those of query.Query.
	StartTime uint64 `json:"start_time,omitempty"`
	EndTime   uint64 `json:"end_time,omitempty"`
	CreatedBy string `json:"created_by,omitempty"`
	// LinkPin describes the layout at the creation.
	catalog.LinkPin
	// OldestLinkArrival is the uptime from which the export needs the link rows that are not regrouped.
	OldestLinkArrival time.Duration `json:"oldest_link_arrival,omitempty"`
	// IsDestroyed is set once the holder has confirmed that it has no file of the export.
	IsDestroyed bool `json:"is_destroyed,omitempty"`
	// WithdrawnRevisionCount is the highest that the holder has reported.
	WithdrawnRevisionCount int `json:"withdrawn_revision_count,omitempty"`
	// RestartCount is how often the holder has begun the export again.
	RestartCount int `json:"restart_count,omitzero" gate:"the restart of an export"`
}

// includeRegroupedLinks makes e need all link rows if rows are regrouped: the owners of those are not looked up.
func (e *entry) includeRegroupedLinks(reader control.Reader) error {
	header, err := catalog.ReadLayoutHeader(reader)
	if err == nil && header.LastWindow > max(header.RowsExpiredThrough, header.ExpiredThrough) {
		e.OldestLinkArrival = 0
	}
	return err
}

// hasFiles reports whether the holder should have the files of e.
func (e *entry) hasFiles() bool {
	return e.State == client.ExportRunning || e.State == client.ExportReady
}

type createCommand struct {
	Entry  entry  `json:"entry"`
	Caller string `json:"caller"`
}

// transitionCommand moves an entry forward. It keeps a state that is past State.
type transitionCommand struct {
	ID     string `json:"id"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// OnlyIfRunning leaves an export that has become ready unchanged. Only commands of earlier releases set it.
	OnlyIfRunning bool `json:"only_if_running,omitempty"`
	// IsDestroyed sets entry.IsDestroyed, also if the entry is past State.
	IsDestroyed bool `json:"is_destroyed,omitempty"`
	// WithdrawnRevisionCount raises that of the entry, also if it is past State.
	WithdrawnRevisionCount int `json:"withdrawn_revision_count,omitempty"`
	// DeletedBy, if not nil, is the caller of a DELETE request.
	DeletedBy *string `json:"deleted_by,omitempty"`
}

type listRequest struct {
	// Before, unless empty, is an exclusive upper bound of the IDs.
	Before string `json:"before"`
	Limit  int    `json:"limit"`
	// Holder, unless 0, selects the entries of that node that are not destroyed.
	Holder cluster.NodeID `json:"holder,omitempty"`
}

type listResponse struct {
	Entries []entry `json:"entries"`
	HasMore bool    `json:"has_more"`
}

var (
	createEntryMethod = transport.NewMethod[createCommand, entry]("export.catalog.create")
	transitionMethod  = transport.NewMethod[transitionCommand, entry]("export.catalog.transition")
	getEntryMethod    = transport.NewMethod[exportRequest, entry]("export.catalog.get")
	listEntriesMethod = transport.NewMethod[listRequest, listResponse]("export.catalog.list")
)

// RegisterCatalog makes a controller serve the catalog. Call it before group.Start.
func RegisterCatalog(env platform.Env, group *control.Group, endpoint *transport.Transport) {
	definitions := registerDefinitions(group, endpoint)
	registerDownloadedParts(group)
	registerDownloadNumbers(group)
	registerLinkUsers(group)
	control.HandleCommand(group, createEntryMethod, applyCreate)
	transition := control.HandleCommand(group, transitionMethod, func(tx *control.Tx, command *transitionCommand) (*entry, error) {
		tx.AfterCommit(func() { definitions.remove(command.ID) })
		return applyTransition(tx, command)
	})
	// An expiry is committed, so that a clock which goes back revives nothing.
	expireIfDue := func(ctx context.Context, stored *entry) (*entry, error) {
		if stored.State == client.ExportExpired || env.Now().Before(stored.ExpiresAt) {
			return stored, nil
		}
		return transition.Propose(ctx, &transitionCommand{ID: stored.ID, State: client.ExportExpired, Reason: "its lifetime has ended"})
	}
	control.HandleOnLeader(group, getEntryMethod, func(ctx context.Context, _ cluster.NodeID, request *exportRequest) (*entry, error) {
		if err := group.ReadIndex(ctx); err != nil {
			return nil, err
		}
		stored, err := readEntry(group, request.ID)
		if err != nil {
			return nil, err
		}
		return expireIfDue(ctx, stored)
	})
	control.HandleOnLeader(group, listEntriesMethod, func(ctx context.Context, _ cluster.NodeID, request *listRequest) (*listResponse, error) {
		if err := group.ReadIndex(ctx); err != nil {
			return nil, err
		}
		response, err := listEntries(group, request)
		if err != nil {
			return nil, err
		}
		for index := range response.Entries {
			current, err := expireIfDue(ctx, &response.Entries[index])
			if err != nil {
				return nil, err
			}
			response.Entries[index] = *current
		}
		return response, nil
	})
}

func readEntry(reader control.Reader, id string) (*entry, error) {
	stored := new(entry)
	if found, err := control.GetJSON(reader, []byte(catalogPrefix+id), stored); !found {
		return nil, cmp.Or[error](err, errUnknownExport)
	}
	return stored, nil
}

func writeEntry(tx *control.Tx, stored *entry) (*entry, error) {
	return stored, tx.SetJSON([]byte(catalogPrefix+stored.ID), stored)
}

func applyCreate(tx *control.Tx, command *createCommand) (*entry, error) {
	if stored, err := readEntry(tx, command.Entry.ID); !errors.Is(err, errUnknownExport) {
		return stored, err
	}
	header, err := catalog.ReadLayoutHeader(tx)
	if err != nil {
		return nil, err
	}
	created := command.Entry
	created.LinkPin = catalog.NewLinkPin(header)
	if err := created.includeRegroupedLinks(tx); err != nil {
		return nil, err
	}
	created.State, created.CreatedAt = client.ExportRunning, tx.Time().UTC()
	created.ExpiresAt = created.CreatedAt.Add(Lifetime)
	details := map[string]string{"signal": created.Signal, "format": created.Format}
	if err := audit.Append(tx, audit.Event{Action: audit.ActionCreateExport, Caller: command.Caller, Target: created.ID, Details: details}); err != nil {
		return nil, err
	}
	return writeEntry(tx, &created)
}

func applyTransition(tx *control.Tx, command *transitionCommand) (*entry, error) {
	stored, err := readEntry(tx, command.ID)
	if err != nil {
		return nil, err
	}
	if command.IsDestroyed && !stored.IsDestroyed || command.WithdrawnRevisionCount > stored.WithdrawnRevisionCount {
		stored.IsDestroyed = stored.IsDestroyed || command.IsDestroyed
		stored.WithdrawnRevisionCount = max(stored.WithdrawnRevisionCount, command.WithdrawnRevisionCount)
		if _, err := writeEntry(tx, stored); err != nil {
			return nil, err
		}
	}
	stateOrder := map[string]int{client.ExportRunning: 0, client.ExportReady: 1, client.ExportFailed: 2, client.ExportExpired: 3}
	if stateOrder[command.State] <= stateOrder[stored.State] || (command.OnlyIfRunning && stored.State != client.ExportRunning) {
		return stored, nil
	}
	if command.DeletedBy != nil {
		if err := audit.Append(tx, audit.Event{Action: audit.ActionDeleteExport, Caller: *command.DeletedBy, Target: stored.ID}); err != nil {
			return nil, err
		}
	}
	stored.State, stored.Reason = command.State, command.Reason
	return writeEntry(tx, stored)
}

// listEntries returns one page, newest first.
func listEntries(reader control.Reader, request *listRequest) (*listResponse, error) {
	upper := control.PrefixEnd([]byte(catalogPrefix))
	if request.Before != "" {
		upper = []byte(catalogPrefix + request.Before)
	}
	response := new(listResponse)
	err := control.ScanJSON(reader, []byte(catalogPrefix), upper, true, func(stored *entry) bool {
		if response.HasMore = len(response.Entries) >= request.Limit; response.HasMore {
			return false
		}
		if request.Holder == 0 || stored.Holder == request.Holder && !stored.IsDestroyed {
			response.Entries = append(response.Entries, *stored)
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("list the export catalog: %w", err)
	}
	return response, nil
}

// callCatalog calls the control leader within catalogTimeout.
func callCatalog[Request, Response any](ctx context.Context, controllers *control.Client, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return control.Call(ctx, controllers, method, request)
}
