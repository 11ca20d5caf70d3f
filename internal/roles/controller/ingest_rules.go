package controller

import (
	"context"
	"slices"
	"strconv"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
)

// maxIngestRuleCount bounds the token limits, and the service drops: each change of the registry and each map delta holds all.
const maxIngestRuleCount = 100

// The calls of the HTTP API about ingest rules. Each is idempotent, and returns the rules that apply afterwards.
var (
	ReadIngestRulesMethod = transport.NewMethod[struct{}, settings.IngestRules]("controller.read_ingest_rules")
	SetTokenLimitMethod   = transport.NewMethod[TokenLimitRequest, settings.IngestRules]("controller.set_token_limit")
	SetServiceDropMethod  = transport.NewMethod[ServiceDropRequest, settings.IngestRules]("controller.set_service_drop")
)

// TokenLimitRequest sets the limit of Token in the name of Caller, or lifts it if RecordsPerSecond is 0.
type TokenLimitRequest struct {
	Token            settings.NameDigest `json:"token"`
	TokenName        string              `json:"token_name"`
	RecordsPerSecond uint64              `json:"records_per_second"`
	Caller           string              `json:"caller"`
}

// ServiceDropRequest sets or lifts the drop of Service in the name of Caller.
type ServiceDropRequest struct {
	Service   settings.NameDigest `json:"service"`
	IsDropped bool                `json:"is_dropped"`
	Caller    string              `json:"caller"`
}

func (l *leadership) readIngestRules(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*settings.IngestRules, error) {
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return new(l.state.Load().IngestRules), nil
}

func (l *leadership) setTokenLimit(ctx context.Context, _ cluster.NodeID, request *TokenLimitRequest) (*settings.IngestRules, error) {
	return l.changeIngestRules(ctx, func(rules *settings.IngestRules) *audit.Event {
		event := &audit.Event{Action: audit.ActionLiftTokenLimit, Caller: request.Caller, Target: request.Token.String()}
		if index := rules.FindTokenLimit(request.Token); index >= 0 && rules.TokenLimits[index].RecordsPerSecond != request.RecordsPerSecond {
			event.Details = map[string]string{"name": rules.TokenLimits[index].TokenName}
			rules.TokenLimits = slices.Delete(rules.TokenLimits, index, index+1)
		} else if index >= 0 || request.RecordsPerSecond == 0 {
			return nil
		}
		if request.RecordsPerSecond > 0 {
			rules.TokenLimits = append(rules.TokenLimits, settings.TokenLimit{
				Token: request.Token, TokenName: request.TokenName, RecordsPerSecond: request.RecordsPerSecond, SetBy: request.Caller, SetAt: l.env.Now().UTC(),
			})
			event.Action = audit.ActionLimitToken
			event.Details = map[string]string{"name": request.TokenName, "records_per_second": strconv.FormatUint(request.RecordsPerSecond, 10)}
		}
		return event
	})
}

func (l *leadership) setServiceDrop(ctx context.Context, _ cluster.NodeID, request *ServiceDropRequest) (*settings.IngestRules, error) {
	return l.changeIngestRules(ctx, func(rules *settings.IngestRules) *audit.Event {
		event := &audit.Event{Action: audit.ActionDropService, Caller: request.Caller, Target: request.Service.String()}
		switch index := rules.FindServiceDrop(request.Service); {
		case request.IsDropped == (index >= 0):
			return nil
		case request.IsDropped:
			rules.ServiceDrops = append(rules.ServiceDrops, settings.ServiceDrop{Service: request.Service, SetBy: request.Caller, SetAt: l.env.Now().UTC()})
		default:
			rules.ServiceDrops, event.Action = slices.Delete(rules.ServiceDrops, index, index+1), audit.ActionLiftServiceDrop
		}
		return event
	})
}

// changeIngestRules commits what edit makes of a copy of the rules, with the event that it returns. A nil event means no change.
func (l *leadership) changeIngestRules(ctx context.Context, edit func(*settings.IngestRules) *audit.Event) (*settings.IngestRules, error) {
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	rules := new(settings.IngestRules)
	return rules, l.update(ctx, func(d *mapBuilder) error {
		// A node that has not joined yet may hold newer rules, which the change would replace.
		if err := d.base.checkAwaitedNodes(cluster.AllRoles...); err != nil && d.base.Adoption.IsOpen {
			return err
		}
		*rules = d.base.IngestRules
		rules.TokenLimits, rules.ServiceDrops = slices.Clone(rules.TokenLimits), slices.Clone(rules.ServiceDrops)
		event := edit(rules)
		if event == nil {
			return nil
		}
		if max(len(rules.TokenLimits), len(rules.ServiceDrops)) > maxIngestRuleCount {
			return status.Errorf(status.LimitExceeded, "the cluster has %d rules of this kind, which is the limit: lift one first", maxIngestRuleCount)
		}
		// After a recovery of the controllers, this exceeds the version of any rules that a node can still offer.
		rules.Version = d.Header.MapVersion + 1
		d.Header.IngestRules, d.AuditEvent = *rules, event
		return settings.IngestRulesGate.Check(d.Header.ClusterVersion)
	})
}
