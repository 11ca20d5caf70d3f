// Package exportapi serves /api/v1/exports on any node. It proxies each download
// from the holder of the export, under the reader consumer of this node, which
// asks the holder again at every erasure.
package exportapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/interfaces/queryapi"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const maxListLimit = 1000

type handlers struct {
	exports *export.Client
	readers *reader.Registry
	audit   *audit.Client
}

// Register adds the routes to mux.
func Register(mux *api.Mux, exports *export.Client, readers *reader.Registry, auditLog *audit.Client) {
	h := &handlers{exports: exports, readers: readers, audit: auditLog}
	mux.Handle("POST /api/v1/exports", api.ScopeExport, h.handleCreate)
	mux.Handle("GET /api/v1/exports", api.ScopeExport, h.handleList, "cursor", "limit")
	mux.Handle("GET /api/v1/exports/{id}", api.ScopeExport, h.handleGet)
	mux.Handle("DELETE /api/v1/exports/{id}", api.ScopeExport, h.handleDelete)
	mux.Handle("GET /api/v1/exports/{id}/parts/{part}", api.ScopeExport, h.handleDownload)
}

func (h *handlers) handleCreate(w http.ResponseWriter, r *http.Request) error {
	var body client.ExportRequest
	if err := api.DecodeJSON(w, r, queryapi.MaxRequestBytes, &body); err != nil {
		return err
	}
	selected, err := queryapi.ConvertSelection(body.Selection)
	if err != nil {
		return err
	}
	sequence, err := h.readLedgerHead(r)
	if err != nil {
		return err
	}
	created, err := h.exports.Create(r.Context(), &export.Request{
		Query: selected, Format: cmp.Or(body.Format, client.FormatParquet),
		RowsPerSecond: body.RowsPerSecond, RowsPerPart: cmp.Or(body.RowsPerPart, export.DefaultRowsPerPart),
		Sequence: sequence, Caller: api.GetCaller(r.Context()),
	})
	if err != nil {
		return err
	}
	w.Header().Set("Location", "/api/v1/exports/"+created.ID)
	return api.WriteJSON(w, http.StatusAccepted, created)
}

// readLedgerHead returns the ledger sequence for a response that holds no record,
// and so delays no erasure.
func (h *handlers) readLedgerHead(r *http.Request) (logpos.Sequence, error) {
	response, err := h.readers.Begin(r)
	if err != nil {
		return 0, err
	}
	response.SetRecheck(func(context.Context, *tombstone.View) (bool, error) { return true, nil })
	return response.Sequence(), nil
}

func (h *handlers) handleList(w http.ResponseWriter, r *http.Request) error {
	parameters := r.URL.Query()
	limit, err := api.ParseLimit(parameters, maxListLimit)
	if err != nil {
		return err
	}
	sequence, err := h.readLedgerHead(r)
	if err != nil {
		return err
	}
	list, err := h.exports.List(r.Context(), parameters.Get("cursor"), limit, sequence)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, list)
}

func (h *handlers) handleGet(w http.ResponseWriter, r *http.Request) error {
	sequence, err := h.readLedgerHead(r)
	if err != nil {
		return err
	}
	found, err := h.exports.Get(r.Context(), r.PathValue("id"), sequence)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, found)
}

func (h *handlers) handleDelete(w http.ResponseWriter, r *http.Request) error {
	deleted, err := h.exports.Delete(r.Context(), r.PathValue("id"), api.GetCaller(r.Context()))
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, deleted)
}

func (h *handlers) handleDownload(w http.ResponseWriter, r *http.Request) error {
	response, err := h.readers.Begin(r)
	if err != nil {
		return err
	}
	exportID := r.PathValue("id")
	download, err := h.exports.OpenPart(r.Context(), exportID, r.PathValue("part"), api.GetCaller(r.Context()), response.Sequence())
	if err != nil {
		return err
	}
	defer download.Close()
	response.SetRecheck(func(ctx context.Context, view *tombstone.View) (bool, error) {
		return download.IsUntouched(ctx, view.Stamp().Sequence)
	})
	if r.Method == http.MethodGet {
		event := audit.Event{Action: audit.ActionDownload, Caller: api.GetCaller(r.Context()), Target: exportID, Details: map[string]string{"part": download.ID}}
		if err := h.audit.Record(r.Context(), event); err != nil {
			return err
		}
	}
	// For several ranges, http.ServeContent reads on a goroutine that it does not
	// wait for. A server may ignore the header.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range")
	}
	contentType := "application/vnd.apache.parquet"
	if download.Format == client.FormatOTLPJSON {
		contentType = "application/jsonl"
	}
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": download.ID + client.GetFileSuffix(download.Format)}))
	header.Set("ETag", strconv.Quote(download.SHA256))
	header.Set("Cache-Control", "no-store")
	content := &errorRecorder{ReadSeeker: download}
	http.ServeContent(&jsonErrorWriter{ResponseWriter: w}, r, "", time.Time{}, content)
	if content.err != nil {
		response.Abort()
	}
	return content.err
}

// jsonErrorWriter replaces the plain-text errors of http.ServeContent with the error object of the API.
type jsonErrorWriter struct {
	http.ResponseWriter
	hasFailed bool
}

func (w *jsonErrorWriter) WriteHeader(httpStatus int) {
	if w.hasFailed = httpStatus >= http.StatusBadRequest; !w.hasFailed {
		w.ResponseWriter.WriteHeader(httpStatus)
		return
	}
	w.Header().Del("Content-Disposition")
	detail := map[string]string{"code": "invalid_argument", "message": "the part does not satisfy the Range header or a precondition"}
	_ = api.WriteJSON(w.ResponseWriter, httpStatus, map[string]any{"error": detail}) // Only a closed connection fails it.
}

func (w *jsonErrorWriter) Write(data []byte) (int, error) {
	if w.hasFailed {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}

// errorRecorder keeps the read error that http.ServeContent discards.
type errorRecorder struct {
	io.ReadSeeker
	err error
}

func (e *errorRecorder) Read(buffer []byte) (int, error) {
	byteCount, err := e.ReadSeeker.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		e.err = err
	}
	return byteCount, err
}
