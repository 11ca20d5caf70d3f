package riderservice

import (
	"context"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	callTimeout  = 5 * time.Second
	maxNameBytes = 256
	// defaultNamePrefix starts the service.name that an OpenTelemetry SDK gives to any program without one.
	defaultNamePrefix = "unknown_service"
)

// Client reads and changes the declarations from any node.
type Client struct{ control *control.Client }

// NewClient returns a Client that calls the leader of the control group through controlClient.
func NewClient(controlClient *control.Client) *Client { return &Client{controlClient} }

func callLeader[Request any](ctx context.Context, c *Client, method transport.Method[Request, client.RiderServiceList], request *Request) (*client.RiderServiceList, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return control.Call(ctx, c.control, method, request)
}

// ReadNames returns the set of the declared service names.
func (c *Client) ReadNames(ctx context.Context) (map[string]bool, error) {
	list, err := callLeader(ctx, c, listMethod, &struct{}{})
	if err != nil {
		return nil, err
	}
	isDeclared := make(map[string]bool, len(list.Services))
	for _, service := range list.Services {
		isDeclared[service.Name] = true
	}
	return isDeclared, nil
}

// Register adds the endpoints under /api/v1/rider-services to mux.
func (c *Client) Register(mux *api.Mux) {
	mux.Handle("GET /api/v1/rider-services", api.ScopeAny, func(w http.ResponseWriter, r *http.Request) error {
		list, err := callLeader(r.Context(), c, listMethod, &struct{}{})
		if err != nil {
			return err
		}
		return api.WriteJSON(w, http.StatusOK, list)
	})
	mux.Handle("PUT /api/v1/rider-services/{name}", api.ScopeAdmin, c.newChangeHandler(declareMethod))
	mux.Handle("DELETE /api/v1/rider-services/{name}", api.ScopeAdmin, c.newChangeHandler(revokeMethod))
}

func (c *Client) newChangeHandler(method transport.Method[changeRequest, client.RiderServiceList]) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		name := r.PathValue("name")
		if err := checkName(name); err != nil {
			return err
		}
		list, err := callLeader(r.Context(), c, method, &changeRequest{Name: name, Caller: api.GetCaller(r.Context())})
		if err != nil {
			return err
		}
		return api.WriteJSON(w, http.StatusOK, list)
	}
}

// checkName refuses a name that cannot be that of one service. The audit log keeps name, so it must not be a subject (I10).
func checkName(name string) error {
	isInvisible := func(character rune) bool { return !unicode.IsPrint(character) }
	switch {
	case len(name) > maxNameBytes:
		return status.Errorf(status.InvalidArgument, "the service name has %d bytes, expected at most %d", len(name), maxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, isInvisible) || name != strings.TrimSpace(name):
		return status.Errorf(status.InvalidArgument, "the service name has an invisible character, or starts or ends with a space")
	case strings.ContainsAny(name, "=@*,"):
		return status.Errorf(status.InvalidArgument, `the service name has one of "=@*,", expected one exact value of service.name`)
	case strings.HasPrefix(name, defaultNamePrefix):
		return status.Errorf(status.InvalidArgument, "any program without a service.name has a name that starts with %s: give the service its own", defaultNamePrefix)
	}
	return nil
}
