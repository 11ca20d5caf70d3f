package queryapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxPartialBarrierTimeout outlasts the read barrier that an election causes.
const maxPartialBarrierTimeout = 3 * time.Second

// beginQuery registers the response to r, and returns the context and the view with which to run selected. Metrics
// are never linked, so they ignore a read barrier. A partial answer behind one lists every source as missing.
func (h *handlers) beginQuery(r *http.Request, selected query.Query) (context.Context, *tombstone.View, error) {
	ctx, isLinked := r.Context(), selected.Signal != record.Metrics
	var wait ledgersync.BarrierWait
	if isLinked {
		wait.Timeout = min(cmp.Or(selected.PartialTimeout, query.DefaultPartialTimeout), maxPartialBarrierTimeout)
	}
	if !isLinked || selected.AllowPartial {
		r = r.WithContext(ledgersync.WithBarrierWait(ctx, &wait))
	}
	response, err := h.readers.Begin(r)
	if err != nil {
		return nil, nil, err
	}
	if isLinked && wait.Err != nil {
		ctx = execute.WithOpenBarrier(ctx, wait.Err)
	}
	return ctx, response.View(), nil
}
