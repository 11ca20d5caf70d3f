// Package trafficapi serves the ingest rates by service and token, and the rules that limit a token or drop a service.
//
// A service name can hold a subject (I10). So it is never in a URL or sent to the controllers,
// and a response has it only if it holds no subject that is erased through the ledger head (I9).
// Such a response belongs to the reader consumer, so no erasure completes while it is being sent.
package trafficapi

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/traffic"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	requestTimeout = 10 * time.Second
	maxItemCount   = 1000
)

// Backend is what the routes need of a node.
type Backend struct {
	View       cluster.View
	Transport  *transport.Transport
	Control    *control.Client
	Meter      *traffic.Meter
	Tombstones *tombstone.Set
	Readers    *reader.Registry
}

// Register adds the routes under /api/v1/ingest to mux.
func Register(mux *api.Mux, b Backend) {
	mux.Handle("GET /api/v1/ingest/traffic", api.ScopeAdmin, b.getTraffic, "limit")
	mux.Handle("GET /api/v1/ingest/rules", api.ScopeAdmin, b.getRules)
	mux.Handle("POST /api/v1/ingest/token-limits", api.ScopeAdmin, b.limitToken)
	mux.Handle("DELETE /api/v1/ingest/token-limits/{digest}", api.ScopeAdmin, b.liftTokenLimit)
	mux.Handle("POST /api/v1/ingest/service-drops", api.ScopeAdmin, b.dropService)
	mux.Handle("DELETE /api/v1/ingest/service-drops/{digest}", api.ScopeAdmin, b.liftServiceDrop)
}

// maskServiceName returns name, or "" if it may hold a subject that view erases.
func maskServiceName(view *tombstone.View, name string) string {
	return view.FindServiceName(view.RegisterService([]byte(name)))
}

func (b Backend) getTraffic(w http.ResponseWriter, r *http.Request) error {
	limit, err := api.ParseLimit(r.URL.Query(), maxItemCount)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	report := traffic.GatherReport(ctx, b.Transport, b.View, limit, nil)
	tracked, err := b.Readers.Begin(r)
	if err != nil {
		return err
	}
	response := client.IngestTraffic{
		Services: []client.ServiceTraffic{}, Tokens: []client.TokenTraffic{}, MissingNodeCount: report.MissingNodeCount,
		OtherServices: client.ServiceTraffic{RecordsPerSecond: describeRecords(report.Services.Other)}, OtherTokens: describeToken(report.Tokens.Other),
	}
	for _, item := range report.Services.Items {
		response.Services = append(response.Services, client.ServiceTraffic{
			Digest: item.Digest.String(), Name: maskServiceName(tracked.View(), item.Name), RecordsPerSecond: describeRecords(item.Rates),
		})
	}
	for _, item := range report.Tokens.Items {
		token := describeToken(item.Rates)
		token.Digest, token.Name = item.Digest.String(), item.Name
		response.Tokens = append(response.Tokens, token)
	}
	return api.WriteJSON(w, http.StatusOK, response)
}

func roundRate(rate float64) float64 { return math.Round(100*rate) / 100 }

func describeRecords(rates traffic.Rates) client.RecordRates {
	return client.RecordRates{
		Stored: roundRate(rates[traffic.StoredRecords]), Duplicate: roundRate(rates[traffic.DuplicateRecords]), Erased: roundRate(rates[traffic.ErasedRecords]),
		Dropped: roundRate(rates[traffic.DroppedRecords]), Malformed: roundRate(rates[traffic.MalformedRecords]),
	}
}

func describeToken(rates traffic.Rates) client.TokenTraffic {
	return client.TokenTraffic{
		RecordsPerSecond: describeRecords(rates), BytesPerSecond: math.Round(rates[traffic.AcceptedBytes]),
		RequestsPerSecond: client.RequestRates{
			Accepted: roundRate(rates[traffic.AcceptedRequests]), Limited: roundRate(rates[traffic.LimitedRequests]),
			Unavailable: roundRate(rates[traffic.UnavailableRequests]), Invalid: roundRate(rates[traffic.InvalidRequests]),
		},
	}
}

// describeRules returns rules, for the response to r, with the names that the nodes know of its services.
func (b Backend) describeRules(ctx context.Context, r *http.Request, rules *settings.IngestRules) client.IngestRules {
	described := client.IngestRules{TokenLimits: []client.TokenLimit{}, ServiceDrops: []client.ServiceDrop{}}
	for _, limit := range rules.TokenLimits {
		described.TokenLimits = append(described.TokenLimits, client.TokenLimit{
			Digest: limit.Token.String(), Name: limit.TokenName, RecordsPerSecond: limit.RecordsPerSecond, SetBy: limit.SetBy, SetAt: limit.SetAt,
		})
	}
	var services []settings.NameDigest
	for _, drop := range rules.ServiceDrops {
		services = append(services, drop.Service)
		described.ServiceDrops = append(described.ServiceDrops, client.ServiceDrop{Digest: drop.Service.String(), SetBy: drop.SetBy, SetAt: drop.SetAt})
	}
	if len(services) == 0 {
		return described
	}
	names := traffic.GatherReport(ctx, b.Transport, b.View, 0, services).DroppedServiceNames
	// A change is committed by now, so a failure only omits the names.
	if tracked, err := b.Readers.Begin(r); err == nil {
		for index, service := range services {
			described.ServiceDrops[index].Name = maskServiceName(tracked.View(), names[service])
		}
	}
	return described
}
