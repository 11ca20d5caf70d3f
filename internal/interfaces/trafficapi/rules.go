package trafficapi

import (
	"context"
	"net/http"
	"strings"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
)

const (
	maxBodyBytes        = 64 << 10
	maxRecordsPerSecond = 1_000_000_000
)

// callController responds to r with the rules that method returns.
func callController[Request any](b Backend, w http.ResponseWriter, r *http.Request, method transport.Method[Request, settings.IngestRules], request *Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	rules, err := control.Call(ctx, b.Control, method, request)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, b.describeRules(ctx, r, rules))
}

func (b Backend) getRules(w http.ResponseWriter, r *http.Request) error {
	return callController(b, w, r, controller.ReadIngestRulesMethod, &struct{}{})
}

func (b Backend) limitToken(w http.ResponseWriter, r *http.Request) error {
	var body client.TokenLimitRequest
	if err := api.DecodeJSON(w, r, maxBodyBytes, &body); err != nil {
		return err
	}
	if err := token.CheckName(body.Name); err != nil {
		return err
	}
	if body.RecordsPerSecond < 1 || body.RecordsPerSecond > maxRecordsPerSecond {
		return status.Errorf(status.InvalidArgument, "records_per_second must be an integer from 1 to %d", maxRecordsPerSecond)
	}
	return callController(b, w, r, controller.SetTokenLimitMethod, &controller.TokenLimitRequest{
		Token: b.Meter.DigestToken(body.Name), TokenName: body.Name, RecordsPerSecond: body.RecordsPerSecond, Caller: api.GetCaller(r.Context()),
	})
}

func (b Backend) liftTokenLimit(w http.ResponseWriter, r *http.Request) error {
	request := &controller.TokenLimitRequest{Caller: api.GetCaller(r.Context())}
	if err := request.Token.UnmarshalText([]byte(r.PathValue("digest"))); err != nil {
		return err
	}
	return callController(b, w, r, controller.SetTokenLimitMethod, request)
}

func isBlank(character rune) bool { return character == ' ' || !unicode.IsPrint(character) }

func (b Backend) dropService(w http.ResponseWriter, r *http.Request) error {
	var body client.ServiceDropRequest
	if err := api.DecodeJSON(w, r, maxBodyBytes, &body); err != nil {
		return err
	}
	request := &controller.ServiceDropRequest{IsDropped: true, Caller: api.GetCaller(r.Context())}
	if (body.Name == "") == (body.Digest == "") {
		return status.Errorf(status.InvalidArgument, "the request needs exactly one of name and digest")
	} else if strings.TrimFunc(body.Name, isBlank) != body.Name {
		return status.Errorf(status.InvalidArgument, "the service name starts or ends with a space or an invisible character: "+
			"remove it, or drop a service that really has such a name from the list of traffic, by its digest")
	} else if body.Name != "" {
		request.Service = settings.NameDigest(b.Tombstones.View().RegisterService([]byte(body.Name)))
	} else if err := request.Service.UnmarshalText([]byte(body.Digest)); err != nil {
		return err
	}
	return callController(b, w, r, controller.SetServiceDropMethod, request)
}

func (b Backend) liftServiceDrop(w http.ResponseWriter, r *http.Request) error {
	request := &controller.ServiceDropRequest{Caller: api.GetCaller(r.Context())}
	if err := request.Service.UnmarshalText([]byte(r.PathValue("digest"))); err != nil {
		return err
	}
	return callController(b, w, r, controller.SetServiceDropMethod, request)
}
