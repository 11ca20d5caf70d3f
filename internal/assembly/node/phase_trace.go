package node

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

const maxPhaseTraceSeconds = 3600

// servePhaseTrace streams the spans of the node for the parameter seconds, or until nodeCtx ends.
func (n *node) servePhaseTrace(nodeCtx context.Context, w http.ResponseWriter, r *http.Request) error {
	seconds, err := strconv.Atoi(r.URL.Query().Get("seconds"))
	if err != nil || seconds < 1 || seconds > maxPhaseTraceSeconds {
		return status.Errorf(status.InvalidArgument, "the parameter seconds must be an integer from 1 to %d", maxPhaseTraceSeconds)
	}
	duration := time.Duration(seconds) * time.Second
	ctx, cancel := context.WithTimeout(r.Context(), duration)
	defer cancel()
	defer context.AfterFunc(nodeCtx, cancel)()
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	if err := n.env.Phases.Stream(ctx, uint64(n.agent.LocalID()), flushingWriter{w}); status.Is(err, status.Conflict) {
		return err
	}
	return nil // After a failed write, the client can get no error.
}

type flushingWriter struct{ http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data)
	if err == nil {
		err = http.NewResponseController(w.ResponseWriter).Flush()
	}
	return count, err
}
