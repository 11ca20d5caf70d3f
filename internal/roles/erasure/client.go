package erasure

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// readTimeout outlasts a controller election, and bounds the wait for a 503 without a quorum.
	readTimeout = 6 * time.Second
	// writeTimeout leaves time for a full batch on a slow controller.
	writeTimeout = 12 * time.Second

	// configurationCaller is what the audit log names for a rule change outside an HTTP request.
	configurationCaller = "configuration"

	// maxReceiptCount bounds the receipts of one call to the leader.
	maxReceiptCount = 250
	// maxDownloadElementCount bounds the size of one record_download command.
	maxDownloadElementCount = 10_000
)

// Client is the erasure ledger as one node sees it. It keeps the node's tombstone
// set in sync, and is safe for concurrent use.
type Client struct {
	env        platform.Env
	control    *control.Client
	agent      *membership.Agent
	transport  *transport.Transport
	tombstones *tombstone.Set
	router     *routing.Router

	ids        *idCodec
	tokenKey   [32]byte
	signingKey ed25519.PrivateKey

	// knownHead is the highest sequence that a response has named.
	knownHead        atomic.Uint64
	knownHeadChanged platform.Notifier
	headReads        headReads

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewClient starts to keep tombstones in sync. agent must have joined.
func NewClient(env platform.Env, controlClient *control.Client, agent *membership.Agent, t *transport.Transport, tombstones *tombstone.Set, router *routing.Router) *Client {
	clusterKey := agent.ClusterKey()
	signingSeed := security.DeriveKey(clusterKey, "erasure receipt signature")
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{
		env: env, control: controlClient, agent: agent, transport: t, tombstones: tombstones, router: router,
		ids:        newIDCodec(security.DeriveKey(clusterKey, "erasure id")),
		tokenKey:   security.DeriveKey(clusterKey, "erasure idempotency"),
		signingKey: ed25519.NewKeyFromSeed(signingSeed[:]),
		headReads:  headReads{requested: make(chan struct{}, 1), closed: ctx.Done()},
		cancel:     cancel,
	}
	c.registerMetrics()
	// The removals of an earlier process are lost.
	tombstones.Removals().MarkIncomplete(max(tombstones.View().Stamp().Sequence, agent.LedgerHead()))
	listRemovalsMethod.Handle(t, c.handleListRemovals)
	readPeerDeltaMethod.Handle(t, c.handleReadPeerDelta)
	storeEntriesMethod.Handle(t, c.handleStoreEntries)
	readPeerHeadMethod.Handle(t, c.handleReadPeerHead)
	findServiceNamesMethod.Handle(t, c.handleFindServiceNames)
	c.goroutines.Go(func() { c.runSync(ctx) })
	c.goroutines.Go(func() { c.runHeadReads(ctx) })
	return c
}

// Close stops the goroutines of c. Call it before closing the tombstone set.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

func callLeader[Request, Response any](ctx context.Context, c *Client, timeout time.Duration, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return control.Call(ctx, c.control, method, request)
}

// GetRules returns the current matching rules.
func (c *Client) GetRules(ctx context.Context) (*client.RuleSet, error) {
	return callLeader(ctx, c, readTimeout, getRulesMethod, &struct{}{})
}

// ReadMatcher returns a matcher with the current matching rules.
func (c *Client) ReadMatcher(ctx context.Context) (*subject.Matcher, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	rules, err := c.GetRules(ctx)
	if err != nil {
		return nil, err
	}
	view, err := c.tombstones.WaitFor(ctx, rules.Version)
	if err != nil {
		return nil, err
	}
	return view.Matcher(), nil
}

// AddRules adds what is new in addition to the matching rules, as one ledger
// entry. It refuses the keys that subject.CheckKey refuses.
// On return this node's tombstone set has the returned version.
func (c *Client) AddRules(ctx context.Context, addition subject.Rules) (*client.RuleSet, error) {
	if err := c.tombstones.View().Matcher().Rules().CheckAddition(addition); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	for {
		rules, err := c.GetRules(ctx)
		if err != nil {
			return nil, err
		}
		request := &rulesRequest{Caller: cmp.Or(api.GetCaller(ctx), configurationCaller), RuleVersion: new(rules.Version)}
		if request.Addition, err = rules.ResolveSpellings(addition); err != nil {
			return nil, err
		}
		if rules, err = control.Call(ctx, c.control, addRulesMethod, request); err == nil {
			_, err = c.tombstones.WaitFor(ctx, rules.Version)
		}
		if !status.Is(err, status.Conflict) {
			return rules, err
		}
	}
}

// EnsureRules is AddRules for configured rules. It needs no controller if this node already has them.
func (c *Client) EnsureRules(ctx context.Context, configured subject.Rules) error {
	if _, changedKeys, err := c.tombstones.View().Matcher().Rules().Extend(configured); err == nil && len(changedKeys) == 0 {
		return nil
	}
	_, err := c.AddRules(ctx, configured)
	return err
}

// GetErasure returns the status of the erasure with id.
func (c *Client) GetErasure(ctx context.Context, id string) (*client.Erasure, error) {
	sequence, err := c.ids.parse(id)
	if err != nil {
		return nil, err
	}
	statuses, err := callLeader(ctx, c, readTimeout, getStatusMethod, &sequenceRequest{Sequence: sequence})
	if err != nil {
		return nil, err
	}
	return &c.expandStatuses(statuses)[0], nil
}

func (c *Client) expandStatuses(statuses *statusList) []client.Erasure {
	erasures := make([]client.Erasure, len(statuses.Entries))
	for index, item := range statuses.Entries {
		erasure := &erasures[index]
		*erasure = client.Erasure{ID: c.ids.format(item.Sequence), Sequence: item.Sequence, Reference: item.Reference, RequestedAt: convertTime(item.RequestedAt)}
		if item.BlockerSummaryIndex < 0 {
			erasure.State, erasure.CompletedAt, erasure.Blockers = client.ErasureCompleted, new(convertTime(item.CompletedAt)), []client.Blocker{}
			erasure.RemovedRecords = item.RemovedRecords
			continue
		}
		shared := statuses.BlockerSummaries[item.BlockerSummaryIndex]
		erasure.State, erasure.Reason, erasure.NeedsOperator = client.ErasureBlocked, shared.Reason, shared.NeedsOperator
		erasure.Blockers, erasure.BlockerCount, erasure.Progress = shared.Blockers, shared.BlockerCount, shared.Progress
	}
	return erasures
}

// GetReceiptKey returns the key that verifies the receipts of this cluster.
func (c *Client) GetReceiptKey() client.ReceiptKey {
	return client.ReceiptKey{Algorithm: client.ReceiptAlgorithm, PublicKey: c.signingKey.Public().(ed25519.PublicKey)}
}

// GetReceipt returns the receipt of the erasure with id, the same on every node
// and at every call. The error is status.Conflict until the erasure is completed.
func (c *Client) GetReceipt(ctx context.Context, id string) (*client.SignedReceipt, error) {
	sequence, err := c.ids.parse(id)
	if err != nil {
		return nil, err
	}
	var signed *client.SignedReceipt
	err = c.signReceipts(ctx, []uint64{sequence}, func(receipt *client.SignedReceipt) error { signed = receipt; return nil })
	return signed, err
}

// ForEachReceipt visits the receipt of each completed erasure that filter selects, newest first, until visit fails.
func (c *Client) ForEachReceipt(ctx context.Context, filter client.ErasureFilter, visit func(*client.SignedReceipt) error) error {
	return c.forEachPage(ctx, filter, func(erasures []client.Erasure) error {
		var sequences []uint64
		for _, erasure := range erasures {
			if erasure.CompletedAt != nil {
				sequences = append(sequences, erasure.Sequence)
			}
		}
		for chunk := range slices.Chunk(sequences, maxReceiptCount) {
			if err := c.signReceipts(ctx, chunk, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Client) signReceipts(ctx context.Context, sequences []uint64, visit func(*client.SignedReceipt) error) error {
	receipts, err := callLeader(ctx, c, readTimeout, getReceiptsMethod, &sequencesRequest{Sequences: sequences})
	if err != nil {
		return err
	}
	for _, receipt := range *receipts {
		receipt.ErasureID = c.ids.format(receipt.Sequence)
		message, err := json.Marshal(receipt)
		if err != nil {
			return fmt.Errorf("encode the receipt of sequence %d: %w", receipt.Sequence, err)
		}
		if err := visit(&client.SignedReceipt{Receipt: message, ReceiptKey: c.GetReceiptKey(), Signature: ed25519.Sign(c.signingKey, message)}); err != nil {
			return err
		}
	}
	return nil
}
