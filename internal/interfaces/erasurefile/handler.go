package erasurefile

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/interfaces/riderservice"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/query/execute"
)

const (
	// maxRequestBytes leaves room for the options beside the content, which is in base64.
	maxRequestBytes = client.MaxErasureFileBytes/3*4 + 1<<20
	// maxConcurrentFileCount bounds the memory of files that are being received or wait for the parseBudget. Others wait.
	maxConcurrentFileCount = 4
)

type handler struct {
	mux           *api.Mux
	ledger        *erasure.Client
	engine        *execute.Engine
	finder        *discovery.Finder
	readers       *reader.Registry
	riderServices *riderservice.Client
	countSlots    platform.Semaphore
	// A large request holds one of largeFileSlots from before its upload. A small one
	// takes one of smallFileSlots after it, so that no slow client delays it.
	largeFileSlots, smallFileSlots platform.Semaphore
	parseBudget                    parseBudget
}

// Register adds the route to mux.
func Register(mux *api.Mux, ledger *erasure.Client, engine *execute.Engine, finder *discovery.Finder, readers *reader.Registry, riderServices *riderservice.Client) {
	h := &handler{mux: mux, ledger: ledger, engine: engine, finder: finder, readers: readers, riderServices: riderServices, parseBudget: newParseBudget()}
	h.largeFileSlots, h.smallFileSlots = platform.NewSemaphore(maxConcurrentFileCount), platform.NewSemaphore(maxConcurrentFileCount)
	h.countSlots = platform.NewSemaphore(getCountSlotCount())
	mux.Handle("POST /api/v1/erasures/file", api.ScopeErase, func(w http.ResponseWriter, r *http.Request) error {
		response, err := h.processFile(w, r)
		if err != nil {
			return err
		}
		return api.WriteJSON(w, http.StatusOK, response)
	})
}

func (h *handler) processFile(w http.ResponseWriter, r *http.Request) (*client.ErasureFileResponse, error) {
	ctx := r.Context()
	request, releaseSlot, err := h.receiveRequest(w, r)
	if err != nil {
		return nil, err
	}
	defer releaseSlot()
	matcher, err := h.ledger.ReadMatcher(ctx)
	if err != nil {
		return nil, err
	}
	releaseMemory, err := h.parseBudget.acquire(ctx, request.Content)
	if err != nil {
		return nil, err
	}
	file, err := readFile(request, matcher)
	if releaseMemory(); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "%v", err)
	}
	// Only the selected rows remain in memory, so slow counts need not delay another filing.
	request.Content = nil
	releaseSlot()
	isRestored, err := h.ledger.CheckPatternOverride(ctx, slices.ContainsFunc(file.rows, func(row fileRow) bool { return row.request.Literal }))
	if err != nil {
		return nil, err
	}
	mayAddKeys := slices.ContainsFunc(file.rows, func(row fileRow) bool { return row.request.AllowNewKey }) && h.mux.HasScope(r, api.ScopeAdmin)

	response := &client.ErasureFileResponse{RowCount: file.rowCount, Notes: file.notes, Rows: make([]client.ErasureFileRow, len(file.rows))}
	var accepted []acceptedRow
	for index, row := range file.rows {
		result := &response.Rows[index]
		row.request.AllowNewKey = row.request.AllowNewKey && mayAddKeys
		reference, err := erasure.PreviewRequest(matcher, isRestored, &row.request)
		if err = cmp.Or(row.err, err); err != nil {
			*result = newRefusal(row.line, err)
			continue
		}
		*result = client.ErasureFileRow{
			Line: row.line, State: client.RowDryRun, Reference: reference, DuplicateOfLine: row.duplicateOfLine, SamePersonAsLine: cmp.Or(row.samePersonLine, row.duplicateOfLine),
		}
		for _, item := range row.request.Subjects {
			result.Keys = append(result.Keys, item.Key)
		}
		accepted = append(accepted, acceptedRow{row.request, result, row.rowOrigin})
	}
	if !request.DryRun {
		return response, h.fileRows(ctx, accepted)
	}
	if request.CountMatches {
		if err := h.countRows(r, accepted, request.FindRelated); err != nil {
			return nil, err
		}
	}
	return response, h.markErasedRows(ctx, accepted)
}

func listRequests(rows []acceptedRow) []client.ErasureRequest {
	requests := make([]client.ErasureRequest, len(rows))
	for index, row := range rows {
		requests[index] = row.request
	}
	return requests
}

// markErasedRows sets the ErasedBy of each of rows.
func (h *handler) markErasedRows(ctx context.Context, rows []acceptedRow) error {
	ids, err := h.ledger.FindEarlierErasures(ctx, listRequests(rows))
	for index, id := range ids {
		rows[index].result.ErasedBy = id
	}
	return err
}

// receiveRequest is decodeRequest with a slot for the file. releaseSlot may be called twice.
func (h *handler) receiveRequest(w http.ResponseWriter, r *http.Request) (request *client.ErasureFileRequest, releaseSlot func(), err error) {
	const maxSmallRequestBytes = 1 << 20
	if r.ContentLength >= 0 && r.ContentLength <= maxSmallRequestBytes {
		if request, err = h.decodeRequest(w, r); err == nil {
			err = h.smallFileSlots.Acquire(r.Context())
		}
		return request, sync.OnceFunc(h.smallFileSlots.Release), err
	}
	if err := h.largeFileSlots.Acquire(r.Context()); err != nil {
		return nil, nil, err
	}
	if request, err = h.decodeRequest(w, r); err != nil {
		h.largeFileSlots.Release()
	}
	return request, sync.OnceFunc(h.largeFileSlots.Release), err
}

func (h *handler) decodeRequest(w http.ResponseWriter, r *http.Request) (*client.ErasureFileRequest, error) {
	request := new(client.ErasureFileRequest)
	if err := api.DecodeJSON(w, r, maxRequestBytes, request); err != nil {
		return nil, err
	}
	switch {
	case len(request.Content) > client.MaxErasureFileBytes:
		return nil, status.Errorf(status.TooLarge, "content has %d bytes, expected at most %d", len(request.Content), client.MaxErasureFileBytes)
	case request.Offset < 0 || request.Limit < 0 || request.Limit > client.MaxErasureBatchSize:
		return nil, status.Errorf(status.InvalidArgument, "offset is %d and limit is %d, expected 0 or more and 0 to %d", request.Offset, request.Limit, client.MaxErasureBatchSize)
	case request.CountMatches && !request.DryRun:
		return nil, status.Errorf(status.InvalidArgument, "count_matches needs dry_run")
	case request.FindRelated && !request.CountMatches:
		return nil, status.Errorf(status.InvalidArgument, "find_related needs count_matches")
	case request.CountMatches && !h.mux.HasScope(r, api.ScopeQuery):
		return nil, status.Errorf(status.PermissionDenied, "counting the matching records needs the scope %s", api.ScopeQuery)
	case request.CountMatches:
		return request, h.mux.CheckLedger()
	}
	return request, nil
}

// acceptedRow is a valid request with its element of the response.
type acceptedRow struct {
	request client.ErasureRequest
	result  *client.ErasureFileRow
	rowOrigin
}

func newRefusal(line int, err error) client.ErasureFileRow {
	return client.ErasureFileRow{Line: line, State: client.RowRefused, Error: status.FromError(err).Message}
}
