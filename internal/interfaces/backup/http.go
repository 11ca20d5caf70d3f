package backup

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// callTimeout outlasts a controller election.
	callTimeout = 6 * time.Second
	// writeTimeout ends a download that has stalled, which pins one version of the control state.
	writeTimeout    = time.Minute
	maxRequestBytes = 4 << 10
)

type handlers struct {
	control   *control.Client
	transport *transport.Transport
}

// Register adds the routes under /api/v1/ledger to mux.
func Register(mux *api.Mux, controlClient *control.Client, t *transport.Transport, authorizer *token.Authorizer) {
	h := &handlers{control: controlClient, transport: t}
	mux.Handle("GET /api/v1/ledger", api.ScopeAdmin, h.serveDescription)
	mux.Handle("GET /api/v1/ledger/backup", api.ScopeAdmin, h.serveBackup, "id", "ledger_id", "sequence", "head_digest")
	mux.Handle("POST /api/v1/ledger/backup/confirm", api.ScopeAdmin, h.serveConfirmation)
	mux.Handle("POST /api/v1/ledger/fresh-start", api.ScopeAdmin, authorizer.ServeFreshStart)
}

func (h *handlers) serveDescription(w http.ResponseWriter, r *http.Request) error {
	ledger, err := callLeader(r.Context(), h.control, callTimeout, describeMethod, &struct{}{})
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, ledger)
}

func (h *handlers) serveBackup(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	sequence, err := strconv.ParseUint(cmp.Or(query.Get("sequence"), "0"), 10, 64)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "sequence must be a non-negative integer")
	}
	replaced := client.LedgerBackup{ID: query.Get("id"), LedgerID: query.Get("ledger_id"), Sequence: sequence, HeadDigest: query.Get("head_digest")}
	source, err := callLeader(r.Context(), h.control, callTimeout, prepareExportMethod, &struct{}{})
	if err != nil {
		return err
	}
	stream, err := exportMethod.Open(r.Context(), h.transport, transport.To(*source), &exportRequest{Replaced: replaced, Caller: api.GetCaller(r.Context())})
	if err != nil {
		return err
	}
	defer stream.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	_, err = io.Copy(deadlineWriter{w}, stream)
	return err
}

// deadlineWriter gives each write writeTimeout.
type deadlineWriter struct{ response http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	controller := http.NewResponseController(w.response)
	if err := controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
	return w.response.Write(data)
}

func (h *handlers) serveConfirmation(w http.ResponseWriter, r *http.Request) error {
	request := &confirmRequest{Caller: api.GetCaller(r.Context()), IsAudited: true}
	if err := api.DecodeJSON(w, r, maxRequestBytes, &request.Backup); err != nil {
		return err
	}
	if _, err := callLeader(r.Context(), h.control, callTimeout, confirmMethod, request); err != nil {
		return err
	}
	return h.serveDescription(w, r)
}
