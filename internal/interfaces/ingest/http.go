package ingest

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

const (
	protobufContentType = "application/x-protobuf"
	jsonContentType     = "application/json"
	ingestIDHeader      = "Idempotency-Key"
	// retryDeniedHeader is "true" in the requests of a sender that has a durable queue, but discards a batch on a 401 or 403.
	retryDeniedHeader = "Tombline-Retry-Denied"
	// splitHeader is "true" in the requests of such a sender that would discard a batch on a 413.
	splitHeader = "Tombline-Split-Oversized"
)

func getHTTPPath(signal record.Signal) string { return "/v1/" + signal.String() }

// ListHTTPPaths returns the paths of OTLP/HTTP.
func ListHTTPPaths() (paths []string) {
	for _, signal := range record.Signals {
		paths = append(paths, getHTTPPath(signal))
	}
	return paths
}

// Register adds OTLP/HTTP and GET /api/v1/routing to mux.
func (s *Service) Register(mux *api.Mux) {
	for _, signal := range record.Signals {
		mux.HandleWithErrorWriter("POST "+getHTTPPath(signal), api.ScopeIngest, WriteHTTPError, func(w http.ResponseWriter, r *http.Request) error {
			return s.serveHTTP(w, r, signal)
		})
	}
	mux.Handle("GET /api/v1/routing", api.ScopeIngest, s.serveRouting)
}

func (s *Service) serveHTTP(w http.ResponseWriter, r *http.Request, signal record.Signal) error {
	start := time.Now()
	source := newRequestBody(w, r, start)
	mediaType := getMediaType(r)
	caller := api.GetIngestCaller(w)
	response, err := s.receiveHTTP(source, caller, signal, mediaType)
	s.countForToken(caller, source, response, err)
	s.metrics.recordRequest(signal, protocolHTTP, start, response, err)
	s.shedder.closeConnectionIfDue(w.Header())
	if err != nil {
		source.discard()
		setRejectionHeader(w.Header(), err)
		return err
	}
	var body []byte
	if mediaType == jsonContentType {
		body = encodeJSONResponse(signal, response)
	} else {
		body = appendProtobufResponse(nil, response)
	}
	setResultHeaders(w.Header(), response)
	writeHTTPBody(w, http.StatusOK, mediaType, body)
	return nil
}

func (s *Service) receiveHTTP(source *requestBody, caller string, signal record.Signal, mediaType string) (*protocol.AppendResponse, error) {
	r := source.request
	if !isProtobuf(mediaType) && mediaType != jsonContentType {
		return nil, status.Errorf(status.UnsupportedMediaType, "the Content-Type is not supported, expected %s or %s", protobufContentType, jsonContentType)
	}
	encoding, err := parseCompression(r.Header.Get("Content-Encoding"))
	if err != nil {
		return nil, err
	}
	request := submission{caller: caller, signal: signal, isJSON: mediaType == jsonContentType, ingestID: r.Header.Get(ingestIDHeader)}
	request.isSplittable = !request.isJSON && request.ingestID == "" && r.Header.Get(splitHeader) == "true"
	return s.receive(source, r.ContentLength, encoding, request)
}

func getMediaType(r *http.Request) string {
	mediaType, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

func isProtobuf(mediaType string) bool {
	return mediaType == protobufContentType || mediaType == "application/protobuf"
}

// WriteHTTPError answers with a google.rpc.Status, in JSON unless the request was protobuf.
func WriteHTTPError(w http.ResponseWriter, r *http.Request, err error) {
	if isDenied := status.Is(err, status.Unauthenticated) || status.Is(err, status.PermissionDenied) || errors.Is(err, api.ErrOtherTenant); isDenied && r.Header.Get(retryDeniedHeader) == "true" {
		err = retryDelayError{status.Errorf(status.Unavailable, "%s", api.ConvertError(err).Message), maxLimitRetrySeconds}
	}
	failure, retrySeconds := api.ConvertError(err), getRetrySeconds(r, err)
	if api.SetErrorHeaders(w.Header(), failure.Code); failure.Code.HTTPStatus() == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", strconv.Itoa(retrySeconds))
	}
	if mediaType := getMediaType(r); isProtobuf(mediaType) {
		writeHTTPBody(w, failure.Code.HTTPStatus(), mediaType, encodeProtobufStatus(getGRPCCode(failure.Code), failure.Message, retrySeconds))
	} else {
		writeHTTPBody(w, failure.Code.HTTPStatus(), jsonContentType, encodeJSONStatus(failure))
	}
}

func writeHTTPBody(w http.ResponseWriter, httpStatus int, contentType string, body []byte) {
	header := w.Header()
	header["Content-Type"] = []string{contentType}
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	w.WriteHeader(httpStatus)
	_, _ = w.Write(body) // A sender that misses the answer retries.
}

func (s *Service) serveRouting(w http.ResponseWriter, _ *http.Request) error {
	clusterMap := s.config.View.Map()
	ranges := make([]client.RoutingRange, len(clusterMap.Slots))
	for index, slots := range clusterMap.Slots {
		ranges[index] = client.RoutingRange{FirstSlot: uint16(slots.First), LastSlot: uint16(slots.Last), Partition: uint32(slots.Partition)}
		if leader := clusterMap.FindNode(s.config.Router.GuessLeader(slots.Partition)); leader != nil {
			ranges[index].HTTPURL, ranges[index].GRPCAddress = leader.HTTPURL, leader.GRPCAddress
		}
	}
	w.Header().Set("Cache-Control", "no-store")
	return api.WriteJSON(w, http.StatusOK, client.Routing{Version: clusterMap.Version, Ranges: ranges})
}
