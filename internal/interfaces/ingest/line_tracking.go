package ingest

import (
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/leanhttp"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition"
)

// maxHashedBodyBytes bounds the bodies whose refusal counts for partition.BurstTracker before they are decompressed.
const maxHashedBodyBytes = 64 << 10

var bodyHashSeed = maphash.MakeSeed()

// trackedLines is the passage of a log request without an ingest ID through a partition.BurstTracker.
type trackedLines struct {
	source *requestBody
	hash   maphash.Hash
	// identified and endRequest are nil until identifyLines.
	identified *partition.AppendRequest
	endRequest func(*partition.AppendResponse)
}

// trackLines hashes what is read from source, which has declaredBytes left, or -1 if that is unknown.
func trackLines(source *requestBody, declaredBytes int64) *trackedLines {
	lines := &trackedLines{source: source}
	if lines.hash.SetSeed(bodyHashSeed); declaredBytes <= maxHashedBodyBytes {
		source.hash = &lines.hash
	}
	return lines
}

// hashBody reads the rest of the body as requestBody.discard would. It returns 0 if the body is too large or incomplete.
func (l *trackedLines) hashBody() uint64 {
	source := l.source
	if source.hash == nil {
		return 0
	}
	if source.hasUnreadBytes() {
		_ = source.controller.SetReadDeadline(time.Now().Add(discardTimeout))
		var copiedBytes int64
		copiedBytes, source.err = io.CopyN(io.Discard, io.TeeReader(source.request.Body, &l.hash), int64(maxHashedBodyBytes+1-source.readBytes))
		source.readBytes += int(copiedBytes)
	}
	if !errors.Is(source.err, io.EOF) {
		return 0
	}
	return l.hash.Sum64()
}

// isCollectorAgent recognizes the default description and command name of the OpenTelemetry Collector.
func isCollectorAgent(userAgent string) bool {
	return strings.Contains(userAgent, "OpenTelemetry Collector") || strings.Contains(userAgent, "otelcol")
}

// identifyLines completes forwarded. The second call for a request, after partition.ErrNeedsBody, repeats the first.
func (s *Service) identifyLines(lines *trackedLines, forwarded *partition.AppendRequest) {
	forwarded.IsFromCollector = isCollectorAgent(lines.source.request.UserAgent())
	if first := lines.identified; first != nil {
		forwarded.ID, forwarded.IDIsDerived = first.ID, first.IDIsDerived
		forwarded.Arrival, forwarded.LineNonce, forwarded.ReceivedAt = first.Arrival, first.LineNonce, first.ReceivedAt
		return
	}
	ctx := lines.source.request.Context()
	lines.identified, forwarded.ReceivedAt = forwarded, time.Duration(s.config.Clock.Now().UnixNano())
	lines.endRequest = s.config.Bursts.BeginRequest(forwarded, lines.hashBody(), s.getWallTime(), func() bool { return leanhttp.HasClientClosed(ctx) })
}

// recordLineOutcome takes the response or the error that the sender gets.
func (s *Service) recordLineOutcome(lines *trackedLines, response *partition.AppendResponse, err error) {
	if lines.endRequest != nil {
		lines.endRequest(response)
	} else if status.Is(err, status.Unavailable) {
		s.config.Bursts.RecordRefusal(lines.hashBody(), s.getWallTime())
	}
}

// recordGRPCRefusal takes the error of a call of which source is unread.
func (s *Service) recordGRPCRefusal(source *requestBody, signal record.Signal, err error) {
	if signal != record.Logs || source.request.Header.Get(ingestIDHeader) != "" || !status.Is(err, status.Unavailable) {
		return
	}
	_ = source.controller.SetReadDeadline(time.Now().Add(discardTimeout))
	if _, err := io.CopyN(io.Discard, source.request.Body, grpcPrefixBytes); err == nil {
		s.config.Bursts.RecordRefusal(trackLines(source, -1).hashBody(), s.getWallTime())
	}
}

// RefuseHTTP answers r, whose body is unread, with err. bursts is Config.Bursts, and now is the wall time.
func RefuseHTTP(w http.ResponseWriter, r *http.Request, err error, bursts *partition.BurstTracker, now time.Time) {
	if r.URL.Path == getHTTPPath(record.Logs) && r.Header.Get(ingestIDHeader) == "" && status.Is(err, status.Unavailable) {
		bursts.RecordRefusal(trackLines(newRequestBody(w, r, time.Now()), r.ContentLength).hashBody(), now)
	}
	WriteHTTPError(w, r, err)
}
