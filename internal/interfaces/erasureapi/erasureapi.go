// Package erasureapi serves the HTTP API for erasures, receipts and matching rules.
//
// An erasure is answered with 202 only after the ledger has committed it. No
// answer and no error repeats a subject's value (I10).
package erasureapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/roles/erasure"
)

const (
	maxRequestBytes = 1 << 20
	maxBatchBytes   = 16 << 20
	// maxConcurrentBatchCount bounds the memory of batches, about 30 MB each. Others wait.
	maxConcurrentBatchCount = 4
	batchWriteTimeout       = time.Minute

	idempotencyKeyHeader = "Idempotency-Key"
	replayedHeader       = "Idempotent-Replayed"
)

// filterParameters are the query parameters that parseFilter reads.
var filterParameters = []string{"state", "reference", "search", "start", "end", "cursor", "limit"}

type handlers struct {
	mux        *api.Mux
	ledger     *erasure.Client
	batchSlots platform.Semaphore
}

// Register adds the routes to mux. beginResponse is reader.Registry.Begin.
func Register(mux *api.Mux, ledger *erasure.Client, listServices erasure.ServiceLister, beginResponse func(*http.Request) (*reader.Response, error)) {
	h := &handlers{mux: mux, ledger: ledger, batchSlots: platform.NewSemaphore(maxConcurrentBatchCount)}
	mux.Handle("POST /api/v1/erasures", api.ScopeErase, h.fileErasure)
	mux.Handle("POST /api/v1/erasures/batch", api.ScopeErase, h.fileBatch)
	mux.Handle("GET /api/v1/erasures", api.ScopeErase, serveByFilter(ledger.ListErasures), filterParameters...)
	mux.Handle("GET /api/v1/erasures/summary", api.ScopeErase, serveByFilter(ledger.SummarizeErasures), filterParameters...)
	mux.Handle("POST /api/v1/erasures/lookup", api.ScopeErase, h.lookUpSubjects)
	mux.Handle("GET /api/v1/erasures/{id}", api.ScopeErase, serveByID(mux, ledger.GetErasure))
	mux.Handle("GET /api/v1/erasures/{id}/receipt", api.ScopeErase, serveByID(mux, ledger.GetReceipt))
	// A path without an ID selects all erasures.
	serveDropsByID := serveByID(mux, func(ctx context.Context, id string) (*client.ErasureDrops, error) {
		return ledger.GetDrops(ctx, id, listServices)
	})
	serveDrops := func(w http.ResponseWriter, r *http.Request) error {
		// A service name can hold a subject, whose erasure must not complete while the response is being sent.
		if _, err := beginResponse(r); err != nil {
			return err
		}
		return serveDropsByID(w, r)
	}
	mux.Handle("GET /api/v1/erasures/{id}/drops", api.ScopeErase, serveDrops)
	mux.Handle("GET /api/v1/erasures/drops", api.ScopeErase, serveDrops)
	mux.Handle("GET /api/v1/receipts", api.ScopeErase, h.streamReceipts, append([]string{"end_marker"}, filterParameters...)...)
	mux.Handle("GET /api/v1/receipt-key", api.ScopeNone, func(w http.ResponseWriter, _ *http.Request) error {
		return api.WriteJSON(w, http.StatusOK, ledger.Receipts.GetReceiptKey())
	})
	mux.Handle("GET /api/v1/rules", api.ScopeAny, h.getRules)
	mux.Handle("POST /api/v1/rules", api.ScopeAdmin, h.addRules)
}

func serveByID[Response any](mux *api.Mux, get func(ctx context.Context, id string) (Response, error)) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		response, err := get(r.Context(), r.PathValue("id"))
		if status.Is(err, status.NotFound) {
			return cmp.Or(mux.CheckLedger(), err)
		} else if err != nil {
			return err
		}
		return api.WriteJSON(w, http.StatusOK, response)
	}
}

// subjectList holds subjects whose values may be JSON integers.
type subjectList []struct {
	Key   string `json:"key"`
	Value any    `json:"value"`
}

// convert keeps the digits of an integer as they were sent, at any length.
func (l subjectList) convert() (subjects []client.Subject, err error) {
	for index, item := range l {
		value, isValid := item.Value.(string)
		if number, isNumber := item.Value.(json.Number); isNumber {
			value, isValid = number.String(), !strings.ContainsAny(number.String(), ".eE")
		}
		if !isValid {
			return nil, status.Errorf(status.InvalidArgument, "subjects[%d].value must be a string or an integer", index)
		}
		subjects = append(subjects, client.Subject{Key: item.Key, Value: value})
	}
	return subjects, nil
}

// erasureRequest is a client.ErasureRequest with a subjectList.
type erasureRequest struct {
	client.ErasureRequest
	Subjects subjectList `json:"subjects"`
}

func (r *erasureRequest) convert() (request client.ErasureRequest, err error) {
	request = r.ErasureRequest
	if request.Subjects, err = r.Subjects.convert(); err != nil {
		return client.ErasureRequest{}, err
	}
	return request, nil
}

// fileRequests files requests. A new key changes the rules, so AllowNewKey counts only with the scope admin.
func (h *handlers) fileRequests(r *http.Request, requests []client.ErasureRequest, batchKey string) ([]erasure.Result, error) {
	if slices.ContainsFunc(requests, func(request client.ErasureRequest) bool { return request.AllowNewKey }) && !h.mux.HasScope(r, api.ScopeAdmin) {
		for index := range requests {
			requests[index].AllowNewKey = false
		}
	}
	return h.ledger.File(r.Context(), requests, batchKey)
}

func (h *handlers) fileErasure(w http.ResponseWriter, r *http.Request) error {
	var body erasureRequest
	if err := api.DecodeJSON(w, r, maxRequestBytes, &body); err != nil {
		return err
	}
	request, err := body.convert()
	if err != nil {
		return err
	}
	if key := r.Header.Get(idempotencyKeyHeader); key != "" {
		if request.IdempotencyKey != "" && request.IdempotencyKey != key {
			return status.Errorf(status.InvalidArgument, "the %s header and the field idempotency_key differ", idempotencyKeyHeader)
		}
		request.IdempotencyKey = key
	}
	results, err := h.fileRequests(r, []client.ErasureRequest{request}, "")
	if err != nil {
		return err
	}
	result := results[0]
	if result.Err != nil {
		return result.Err
	}
	if result.Replayed {
		w.Header().Set(replayedHeader, "true")
	}
	w.Header().Set("Location", "/api/v1/erasures/"+result.Erasure.ID)
	return api.WriteJSON(w, http.StatusAccepted, result.Erasure)
}

func (h *handlers) fileBatch(w http.ResponseWriter, r *http.Request) error {
	if err := h.batchSlots.Acquire(r.Context()); err != nil {
		return err
	}
	defer h.batchSlots.Release()
	var body struct {
		Requests []erasureRequest `json:"requests"`
	}
	if err := api.DecodeJSON(w, r, maxBatchBytes, &body); err != nil {
		return err
	}
	if count := len(body.Requests); count == 0 || count > client.MaxErasureBatchSize {
		return status.Errorf(status.InvalidArgument, "requests has %d elements, expected 1 to %d", count, client.MaxErasureBatchSize)
	}
	// A request that cannot be converted is passed on without subjects, which File refuses.
	requests, conversionErrors := make([]client.ErasureRequest, len(body.Requests)), make([]error, len(body.Requests))
	for index := range body.Requests {
		requests[index], conversionErrors[index] = body.Requests[index].convert()
	}
	results, err := h.fileRequests(r, requests, r.Header.Get(idempotencyKeyHeader))
	if err != nil {
		return err
	}
	responses := make([]client.ErasureResult, len(results))
	hasReplayed, hasFiled := false, false
	for index, result := range results {
		responses[index] = client.ErasureResult{Erasure: result.Erasure, Replayed: result.Replayed}
		if err := cmp.Or(conversionErrors[index], result.Err); err != nil {
			converted := api.ConvertError(err)
			responses[index].Error = &client.APIError{Code: string(converted.Code), Message: converted.Message}
			continue
		}
		hasReplayed, hasFiled = hasReplayed || result.Replayed, hasFiled || !result.Replayed
	}
	if hasReplayed && !hasFiled {
		w.Header().Set(replayedHeader, "true")
	}
	// A client that stops reading must not keep its slot. A test recorder has no deadlines.
	controller := http.NewResponseController(w)
	_ = controller.SetWriteDeadline(time.Now().Add(batchWriteTimeout))
	defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
	return api.WriteJSON(w, http.StatusAccepted, map[string]any{"results": responses})
}

func (h *handlers) getRules(w http.ResponseWriter, r *http.Request) error {
	rules, err := h.ledger.GetRules(r.Context())
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, rules)
}

func (h *handlers) addRules(w http.ResponseWriter, r *http.Request) error {
	// The type accepts an edited answer of getRules; its versions are ignored.
	var addition client.RuleSet
	if err := api.DecodeJSON(w, r, maxRequestBytes, &addition); err != nil {
		return err
	}
	if err := addition.CheckValuePatternSizes(); err != nil {
		return err
	}
	rules, err := h.ledger.AddRules(r.Context(), addition.Rules)
	if err == nil {
		err = h.ledger.WaitForRules(r.Context(), logpos.Sequence(rules.Version))
	}
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, rules)
}
