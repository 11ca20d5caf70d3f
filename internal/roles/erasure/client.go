package erasure

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/completion"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/ledgersync"
	"github.com/torvik/tombline/internal/roles/erasure/receipt"
	"github.com/torvik/tombline/internal/roles/links"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// configurationCaller is what the audit log names for a rule change outside an HTTP request.
	configurationCaller = "configuration"
	// maxReceiptCount bounds the receipts of one call to the leader.
	maxReceiptCount = 250
)

// quorumCheckTimeout outlasts an election.
const quorumCheckTimeout = 5 * time.Second

// These names let Client embed two types called Client.
type (
	linkClient    = links.Client
	receiptClient = receipt.Client
)

// Client is the erasure ledger as one node sees it. It keeps the node's tombstone
// set in sync, and is safe for concurrent use.
type Client struct {
	*ledgersync.HeadReader
	*linkClient
	*receiptClient
	Syncer   *ledgersync.Syncer
	Links    *links.Client
	Receipts *receipt.Client

	control    *control.Client
	agent      *membership.Agent
	transport  *transport.Transport
	tombstones *tombstone.Set
	router     *routing.Router

	ids      *idCodec
	tokenKey [32]byte
}

// NewClient starts to keep tombstones in sync. agent must have joined. maxDirectCallCount is that of cluster.CallDelegates.
func NewClient(env platform.Env, controlClient *control.Client, agent *membership.Agent, t *transport.Transport, tombstones *tombstone.Set, router *routing.Router, maxDirectCallCount int) *Client {
	clusterKey := agent.ClusterKey()
	ids := newIDCodec(security.DeriveKey(clusterKey, "erasure id"))
	if !agent.IsFirstStart() {
		// The removals of an earlier boot are lost. Those of a former ID of the machine are a departure.
		tombstones.Removals().MarkIncomplete(max(tombstones.View().Stamp().Sequence, agent.LedgerHead()))
	}
	completion.ServeRemovals(t, tombstones)
	syncer := ledgersync.NewSyncer(env, controlClient, agent, t, tombstones)
	heads := ledgersync.NewHeadReader(syncer)
	c := &Client{
		HeadReader: heads, Syncer: syncer, Links: links.NewClient(env, controlClient, t, agent, syncer, heads, maxDirectCallCount),
		Receipts: receipt.NewClient(controlClient, clusterKey, ids.format),
		control:  controlClient, agent: agent, transport: t, tombstones: tombstones, router: router,
		ids: ids, tokenKey: security.DeriveKey(clusterKey, "erasure idempotency"),
	}
	c.linkClient, c.receiptClient = c.Links, c.Receipts
	findServiceNamesMethod.Handle(t, c.handleFindServiceNames)
	return c
}

// Close stops the goroutines of c. Call it before closing the tombstone set.
func (c *Client) Close() {
	c.Links.Close()
	c.HeadReader.Close()
	c.Syncer.Close()
}

// GetRules returns the current matching rules.
func (c *Client) GetRules(ctx context.Context) (*client.RuleSet, error) {
	return ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, getRulesMethod, &struct{}{})
}

// ReadMatcher returns a matcher with the current matching rules.
func (c *Client) ReadMatcher(ctx context.Context) (*subject.Matcher, error) {
	ctx, cancel := context.WithTimeout(ctx, ledger.WriteTimeout)
	defer cancel()
	rules, err := c.GetRules(ctx)
	if err != nil {
		return nil, err
	}
	view, err := c.tombstones.WaitFor(ctx, logpos.Sequence(rules.Version))
	if err != nil {
		return nil, err
	}
	return view.Matcher(), nil
}

// CheckPatternOverride reports whether hasLiteral is set and the ledger may lack erasures, after a restore or a recovery of the controllers.
func (c *Client) CheckPatternOverride(ctx context.Context, hasLiteral bool) (bool, error) {
	if !hasLiteral || !checkRestoredMethod.Gate().IsOpen(c.transport.ClusterVersion()) {
		return false, nil
	}
	isRestored, err := ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, checkRestoredMethod, &struct{}{})
	return err == nil && *isRestored, err
}

// AddRules adds what is new in addition to the matching rules, as one ledger
// entry. It refuses the keys that subject.CheckKey refuses.
// On return this node's tombstone set has the returned version.
func (c *Client) AddRules(ctx context.Context, addition subject.Rules) (*client.RuleSet, error) {
	if err := c.tombstones.View().Matcher().Rules().CheckAddition(addition); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, ledger.WriteTimeout)
	defer cancel()
	for {
		rules, err := c.GetRules(ctx)
		if err != nil {
			return nil, err
		}
		request := &ledger.RulesRequest{Caller: cmp.Or(api.GetCaller(ctx), configurationCaller), RuleVersion: new(logpos.Sequence(rules.Version))}
		if request.Addition, err = rules.ResolveAddition(addition); err != nil {
			return nil, err
		}
		if rules, err = control.Call(ctx, c.control, addRulesMethod, request); err == nil {
			_, err = c.tombstones.WaitFor(ctx, logpos.Sequence(rules.Version))
		}
		if !status.Is(err, status.Conflict) {
			return rules, err
		}
	}
}

// EnsureRules is AddRules for configured rules. It needs no controller if this node already has them.
func (c *Client) EnsureRules(ctx context.Context, configured subject.Rules) error {
	if isMissing, err := c.compareRules(configured); err == nil && !isMissing {
		return nil
	}
	_, err := c.AddRules(ctx, configured)
	return err
}

// CheckRules returns status.InvalidArgument if configured contradicts a rule change that this node has.
// Before the first one, only the ledger can tell its initial rules.
func (c *Client) CheckRules(configured subject.Rules) (err error) {
	if c.tombstones.View().Stamp().Rules > 0 {
		_, err = c.compareRules(configured)
	}
	return err
}

// compareRules reports whether the rules of this node lack a part of addition.
func (c *Client) compareRules(addition subject.Rules) (isMissing bool, err error) {
	current := c.tombstones.View().Matcher().Rules()
	// An earlier release may have stored what ResolveAddition refuses.
	if _, changedKeys, err := current.Extend(addition); err == nil && len(changedKeys) == 0 {
		return false, nil
	}
	if addition, err = current.ResolveAddition(addition); err != nil {
		return false, err
	}
	_, changedKeys, err := current.Extend(addition)
	return len(changedKeys) > 0, err
}

// GetErasure returns the status of the erasure with id.
func (c *Client) GetErasure(ctx context.Context, id string) (*client.Erasure, error) {
	sequence, err := c.ids.parse(id)
	if err != nil {
		return nil, err
	}
	statuses, err := ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, getStatusMethod, &ledger.SequenceRequest{Sequence: sequence})
	if err != nil {
		return nil, err
	}
	return &c.expandStatuses(statuses)[0], nil
}

func (c *Client) expandStatuses(statuses *completion.StatusList) []client.Erasure {
	erasures := make([]client.Erasure, len(statuses.Entries))
	for index, item := range statuses.Entries {
		erasure := &erasures[index]
		*erasure = client.Erasure{ID: c.ids.format(item.Sequence), Sequence: uint64(item.Sequence), Reference: item.Reference, RequestedAt: ledger.ConvertTime(item.RequestedAt)}
		if item.BlockerSummaryIndex < 0 {
			erasure.State, erasure.CompletedAt, erasure.Blockers = client.ErasureCompleted, new(ledger.ConvertTime(item.CompletedAt)), []client.Blocker{}
			erasure.RemovedRecords = item.RemovedRecords
			continue
		}
		shared := statuses.BlockerSummaries[item.BlockerSummaryIndex]
		erasure.State, erasure.Reason, erasure.NeedsOperator = client.ErasureBlocked, shared.Reason, shared.NeedsOperator
		erasure.Blockers, erasure.BlockerCount, erasure.Progress = shared.Blockers, shared.BlockerCount, shared.Progress
	}
	return erasures
}

// GetReceipt returns the receipt of the erasure with id, the same on every node
// and at every call. The error is status.Conflict until the erasure is completed.
func (c *Client) GetReceipt(ctx context.Context, id string) (*client.SignedReceipt, error) {
	sequence, err := c.ids.parse(id)
	if err != nil {
		return nil, err
	}
	var signed *client.SignedReceipt
	err = c.Receipts.SignReceipts(ctx, []logpos.Sequence{sequence}, func(receipt *client.SignedReceipt) error { signed = receipt; return nil })
	return signed, err
}

// ForEachReceipt visits the receipt of each completed erasure that filter selects, newest first, until visit fails.
func (c *Client) ForEachReceipt(ctx context.Context, filter client.ErasureFilter, visit func(*client.SignedReceipt) error) error {
	return c.forEachPage(ctx, filter, func(erasures []client.Erasure) error {
		var sequences []logpos.Sequence
		for _, erasure := range erasures {
			if erasure.CompletedAt != nil {
				sequences = append(sequences, logpos.Sequence(erasure.Sequence))
			}
		}
		for chunk := range slices.Chunk(sequences, maxReceiptCount) {
			if err := c.Receipts.SignReceipts(ctx, chunk, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// HasQuorum reports whether the controllers that client reaches serve the ledger.
func HasQuorum(ctx context.Context, client *control.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumCheckTimeout)
	defer cancel()
	_, err := control.Call(ctx, client, getRulesMethod, &struct{}{})
	return err == nil
}
