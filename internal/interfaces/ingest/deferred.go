package ingest

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/leanhttp"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition"
)

var (
	errDeferred = errors.New("the batch has joined a group, which reports its result")
	errNoGroup  = errors.New("the batch has not joined a group, and was not sent")
)

// deferralMode states what happens to a batch that is ready to be forwarded.
type deferralMode int

const (
	// requireGroup never blocks. Without a group, another goroutine starts again.
	requireGroup deferralMode = iota
	// preferGroup waits for the answer only without a group.
	preferGroup
	waitForAnswer
)

// deferredUpload is a small protobuf request in gzip, as phones send it. No goroutine
// waits for it while it is in a forwarding group; journal/phone-requests.md has the gain.
type deferredUpload struct {
	service             *Service
	ctx                 context.Context
	responder           leanhttp.Responder
	start               time.Time
	signal              record.Signal
	mediaType, ingestID string
	// bodyBytes is the decompressed size that the body states.
	bodyBytes int
	// passage is nil until the request is queued.
	passage *ticket
	memory  reservation
	mode    deferralMode
}

// NewDeferredHandler returns a handler for the paths of ListHTTPPaths, with the checks and the answers of the routes in mux.
func (s *Service) NewDeferredHandler(mux *api.Mux) leanhttp.DeferredHandler {
	paths := ListHTTPPaths()
	return func(r *http.Request, input []byte, responder leanhttp.Responder) bool {
		mediaType, bodyBytes := getMediaType(r), partition.MeasureGzip(input)
		if !isProtobuf(mediaType) || r.Header.Get("Content-Encoding") != string(compressionGzip) ||
			bodyBytes == 0 || bodyBytes > min(partition.MaxDeferredBodyBytes, s.config.MaxBodyBytes) {
			return false
		}
		caller, err := mux.AuthorizeRequest(r, api.ScopeIngest)
		if err != nil {
			responder.RunBlocking(func() { responder.Respond(func(w http.ResponseWriter) { writeHTTPFailure(w, mediaType, err) }) })
			return true
		}
		upload := &deferredUpload{
			service: s, ctx: r.Context(), responder: responder, start: time.Now(), signal: record.Signals[slices.Index(paths, r.URL.Path)],
			mediaType: mediaType, ingestID: r.Header.Get(ingestIDHeader), bodyBytes: bodyBytes, memory: reservation{budget: &s.budget},
		}
		upload.admitBody(caller, input)
		return true
	}
}

// admitBody continues on a new goroutine if it must wait and the responder forbids that.
func (u *deferredUpload) admitBody(caller string, input []byte) {
	var err error
	if u.passage, err = u.service.admission.enqueue(caller, int64(len(input))); err == nil {
		err = u.memory.grow(requestOverheadBytes + len(input))
	}
	switch {
	case err != nil:
		refusal := err
		u.responder.RunBlocking(func() { u.sendResponse(nil, refusal) })
	case u.responder.MayBlock():
		u.waitAndSubmitBody(input)
	case u.service.admission.tryEnterWindow(u.passage, typicalRatio*len(input)):
		u.submitBody(input, requireGroup)
	default:
		cloned := bytes.Clone(input)
		u.responder.RunBlocking(func() { u.waitAndSubmitBody(cloned) })
	}
}

func (u *deferredUpload) waitAndSubmitBody(input []byte) {
	if err := u.service.admission.waitForWindow(u.ctx, u.passage, len(input), typicalRatio*len(input)); err != nil {
		u.sendResponse(nil, err)
	} else {
		u.submitBody(input, preferGroup)
	}
}

// submitBody stores the batch that input compresses and responds, unless the batch joins a group.
func (u *deferredUpload) submitBody(input []byte, mode deferralMode) {
	u.mode = mode
	isPanicking := true
	defer func() {
		if isPanicking {
			u.releaseResources(false)
		}
	}()
	response, err := u.storeBatch(input)
	switch isPanicking = false; {
	case errors.Is(err, errDeferred):
	case mode == requireGroup:
		cloned := bytes.Clone(input)
		u.responder.RunBlocking(func() { u.submitBody(cloned, waitForAnswer) })
	default:
		u.sendResponse(response, err)
	}
}

func (u *deferredUpload) storeBatch(input []byte) (*partition.AppendResponse, error) {
	s, mayBlock, request := u.service, u.mode != requireGroup, submission{signal: u.signal, ingestID: u.ingestID, origin: u.passage}
	if u.mode != waitForAnswer {
		request.upload = u
	}
	// A group can release u.memory before this function returns.
	memory := &reservation{budget: &s.budget}
	defer memory.release()
	if response, err := s.submitGzip(u.ctx, memory, request, input, u.bodyBytes); !mayBlock || errors.Is(err, errDeferred) || !status.Is(err, partition.ErrNeedsBody.Code) {
		return response, err
	}
	body := &bodyBuffer{memory: memory}
	defer body.release()
	if err := s.readBody(body, bytes.NewReader(input), int64(len(input))); err != nil {
		return nil, err
	}
	if err := s.decompressBody(body, compressionGzip); err != nil {
		return nil, err
	}
	request.body, request.upload = body.getBytes(), nil
	return s.submit(u.ctx, memory, request)
}

// joinGroup returns errDeferred or errNoGroup, or nil if the caller must forward the request and wait.
func (u *deferredUpload) joinGroup(forwarded *partition.AppendRequest) error {
	switch {
	case u.service.routeRequest(forwarded) && u.service.forwarder.TryStartAppend(forwarded, u):
		return errDeferred
	case u.mode == requireGroup:
		return errNoGroup
	}
	return nil
}

// CompleteAppend implements partition.AppendReceiver.
func (u *deferredUpload) CompleteAppend(response *partition.AppendResponse, err error) {
	if err != nil {
		err = convertAppendError(err, u.ingestID == "")
	} else {
		u.service.metrics.recordResponse(u.signal, u.bodyBytes, response)
	}
	u.sendResponse(response, err)
}

// RetryAppend implements partition.AppendReceiver.
func (u *deferredUpload) RetryAppend(input []byte) { u.submitBody(input, waitForAnswer) }

func (u *deferredUpload) releaseResources(isStored bool) {
	if u.memory.release(); u.passage != nil {
		u.service.admission.finish(u.passage, u.bodyBytes, isStored)
	}
}

func (u *deferredUpload) sendResponse(response *partition.AppendResponse, err error) {
	u.releaseResources(response != nil && !response.Replayed)
	u.service.metrics.recordRequest(u.signal, protocolHTTP, u.start, response, err)
	u.responder.Respond(func(w http.ResponseWriter) {
		if err != nil {
			setRejectionHeader(w.Header(), err)
			writeHTTPFailure(w, u.mediaType, err)
		} else {
			writeHTTPSuccess(w, u.signal, u.mediaType, response)
		}
	})
}
