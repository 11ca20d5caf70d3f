package verify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
)

// Config configures a Recorder. A zero rate or timeout takes its default, and a
// negative rate turns the activity off.
type Config struct {
	// Name must be new to the cluster. It has lower-case letters, digits and "-".
	Name string
	Seed uint64
	// URLs holds the base URL of each node. Every request picks one at random.
	URLs []string
	// Token needs the scopes ingest, query, erase and export.
	Token      string
	HTTPClient *http.Client
	// GRPCConnections, unless empty, carry half of the attempts of protobuf batches.
	GRPCConnections []*grpc.ClientConn
	// BatchRate is the number of new batches a second (default 20). Retries and
	// conflicts add about a third.
	BatchRate float64
	// ReadRate is the number of searches, counts and trace lookups a second (default 4).
	ReadRate float64
	// CompatibleReadRate is the number of Loki and Prometheus queries a second (default none).
	CompatibleReadRate float64
	// ErasureRate is the number of erasures a second (default 0.5).
	ErasureRate float64
	// ExportRate is the number of exports a second (default 0.1).
	ExportRate float64
	// SubjectsPerAlias, unless 0, gives each group of that many subjects its own alias
	// of SubjectKey. Records use it before it is a matching rule, which it becomes
	// before the first erasure of the group.
	SubjectsPerAlias int
	// HasLateAliases delays each rule change until the first erasure of the next group, so
	// that it applies to earlier erasures. Records then also use the alias in a nested
	// map, in escaped text and as a text marker. It needs SubjectsPerAlias.
	HasLateAliases bool
	// HasOtherParty makes Run mark an attribute of some records as another party's key, permanently.
	HasOtherParty bool
	// HasMalformedRecords makes some records of traces exceed a limit. They link their traces from cluster version 3.
	HasMalformedRecords bool
	// HasSlowExports limits some exports to slowRowsPerSecond.
	HasSlowExports bool
	// LinkHorizon is the link_horizon of the cluster (default 12 h).
	LinkHorizon time.Duration
	// RaisedLinkHorizon, unless 0, is the link_horizon that Run sets permanently, RaiseDelay after its start.
	RaisedLinkHorizon, RaiseDelay time.Duration
	// SpansUpgrade is set if the cluster starts at cluster version 2. Run then watches for the scan of the upgrade.
	SpansUpgrade bool
	// Retention, unless 0, is the retention of the cluster. A record must be gone ExpiryDelay
	// later, in cluster uptime (default a tenth of Retention and a minute).
	Retention, ExpiryDelay time.Duration
	// RequestTimeout bounds one request (default 10 s).
	RequestTimeout time.Duration
	// OnCompleted, if set, is called once for each erasure, as soon as an answer
	// says that it is completed. Calls may be concurrent.
	OnCompleted func(subject client.Subject)
}

const (
	jsonContentType = "application/json"
	retryDelay      = 250 * time.Millisecond
	maxErrorBytes   = 200
)

var namePattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// Recorder drives a cluster and records every request. It is safe for concurrent use.
type Recorder struct {
	config Config
	// origin has a monotonic reading, and epoch has none.
	origin, epoch time.Time

	mutex      sync.Mutex
	random     *rand.Rand
	clock      Instant
	batches    []Batch
	operations []Operation
	// traces holds the plan of each trace, at its number minus 1.
	traces []tracePlan
	// unnamedTraces lists those that sendVetoedMentions has started and not continued.
	unnamedTraces []int
	// openBatches holds the indexes of the batches that have no definite answer.
	openBatches map[int]bool
	// erasures is in order of subject index. nextSubject is the first index after them.
	erasures    []*erasure
	nextSubject int
	receiptKey  ed25519.PublicKey
	// addedAliases holds the aliases whose rule change has succeeded.
	addedAliases map[string]bool
	// notUpgradedAt is that of History.
	notUpgradedAt Instant
}

// NewRecorder returns a Recorder with an empty history. It sends nothing.
func NewRecorder(config Config) (*Recorder, error) {
	if !namePattern.MatchString(config.Name) {
		return nil, fmt.Errorf("name %q does not match %v", config.Name, namePattern)
	}
	if len(config.URLs) == 0 || config.HTTPClient == nil {
		return nil, errors.New("a recorder needs URLs and an HTTPClient")
	}
	if config.HasLateAliases && config.SubjectsPerAlias <= 0 {
		return nil, fmt.Errorf("late aliases need a positive number of subjects per alias, got %d", config.SubjectsPerAlias)
	}
	if horizon := cmp.Or(config.LinkHorizon, DefaultLinkHorizon); config.RaisedLinkHorizon != 0 && config.RaisedLinkHorizon <= horizon {
		return nil, fmt.Errorf("the raised link horizon is %v, expected more than %v", config.RaisedLinkHorizon, horizon)
	}
	config.BatchRate = cmp.Or(config.BatchRate, 20)
	config.ReadRate = cmp.Or(config.ReadRate, 4)
	config.ErasureRate = cmp.Or(config.ErasureRate, 0.5)
	config.ExportRate = cmp.Or(config.ExportRate, 0.1)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 10*time.Second)
	now := time.Now()
	return &Recorder{
		config: config, origin: now, epoch: now.Round(0).UTC(),
		random: rand.New(rand.NewPCG(config.Seed, 0)), openBatches: map[int]bool{}, addedAliases: map[string]bool{},
	}, nil
}

// Run sends requests until ctx ends, and returns when none is in flight.
// Activities start on a schedule, so a stalled node does not slow the others.
func (r *Recorder) Run(ctx context.Context) {
	var group sync.WaitGroup
	if r.config.HasOtherParty {
		group.Go(func() { retryUntil(ctx, func() bool { return r.addOtherParty(ctx) }) })
	}
	if r.config.SpansUpgrade {
		group.Go(func() { retryUntil(ctx, func() bool { return r.observeUpgrade(ctx) }) })
	}
	if r.config.RaisedLinkHorizon != 0 {
		group.Go(func() {
			sleep(ctx, r.config.RaiseDelay)
			retryUntil(ctx, func() bool { return r.raiseLinkHorizon(ctx) })
		})
	}
	for _, activity := range []struct {
		rate        float64
		concurrency int
		run         func(context.Context)
	}{
		{r.config.BatchRate, 512, r.sendNewBatch},
		{r.config.BatchRate / 4, 64, r.resendOldBatch},
		{r.config.ReadRate, 32, r.readAtRandom},
		{r.config.ReadRate / 2, 32, r.readRandomHistogram},
		{r.config.CompatibleReadRate, 32, r.readCompatibleAtRandom},
		{r.config.ErasureRate, 64, r.eraseNextSubject},
		{r.config.ErasureRate * 8, 32, r.pollOpenErasure},
		{r.config.ErasureRate * 4, 32, r.revisitErasure},
		{r.config.ErasureRate, 32, r.countNewestErasedSubject},
		{r.config.ExportRate, 4, r.followNewExport},
	} {
		if activity.rate <= 0 {
			continue
		}
		group.Go(func() {
			semaphore := make(chan struct{}, activity.concurrency)
			meanInterval := float64(time.Second) / activity.rate
			for sleep(ctx, time.Duration(meanInterval*float64(50+r.drawInt(101))/100)) {
				select {
				case semaphore <- struct{}{}:
					group.Go(func() {
						activity.run(ctx)
						<-semaphore
					})
				default:
				}
			}
		})
	}
	group.Wait()
}

// Finish is called after Run, once the faults have ended. It gets a definite
// answer for every batch, waits until every erasure is completed and every batch
// must be queryable, and then reads everything back. If ctx ends first, the
// history has a liveness violation.
func (r *Recorder) Finish(ctx context.Context) {
	operation := Operation{Kind: KindFinish, Start: r.readClock(), Status: http.StatusOK}
	var queryableAt time.Time
	for _, step := range []struct {
		description string
		run         func(context.Context)
	}{
		{"batches were unanswered", func(ctx context.Context) {
			r.resolveBatches(ctx)
			queryableAt = time.Now().Add(QueryableDelay + time.Millisecond)
		}},
		{"erasures were not completed", r.completeErasures},
		{"exports were not ready", r.exportEverything},
		{"records could not be read", func(ctx context.Context) {
			sleep(ctx, time.Until(queryableAt))
			r.readEverything(ctx)
		}},
	} {
		if step.run(ctx); ctx.Err() != nil {
			operation.Status, operation.Error = 0, step.description
			break
		}
	}
	operation.End = r.readClock()
	r.record(&operation)
}

// History returns a snapshot. It can be checked only if no Run or Finish is in
// progress, since it lacks the requests in flight.
func (r *Recorder) History() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{
		Version: HistoryVersion, Name: r.config.Name, Epoch: r.epoch,
		SubjectsPerAlias: r.config.SubjectsPerAlias, HasLateAliases: r.config.HasLateAliases, MergedKeyCount: r.countMergedKeys(), LinkHorizon: r.config.LinkHorizon,
		RaisedLinkHorizon: r.config.RaisedLinkHorizon, SpansUpgrade: r.config.SpansUpgrade, Retention: r.config.Retention, ExpiryDelay: r.config.ExpiryDelay,
		NotUpgradedAt: r.notUpgradedAt, Batches: slices.Clone(r.batches), Operations: slices.Clone(r.operations),
	}
}

func (r *Recorder) readClock() Instant {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clock = max(r.clock+1, time.Since(r.origin))
	return r.clock
}

// drawInt returns a random integer in [0, limit), or 0 if limit is not positive.
func (r *Recorder) drawInt(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.IntN(max(limit, 1))
}

func (r *Recorder) record(operation *Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, *operation)
}

type request struct {
	method, path, contentType, contentEncoding, idempotencyKey string
	body                                                       []byte
}

func newGetRequest(path string) request { return request{method: http.MethodGet, path: path} }

func newPostRequest(path string, input any) request {
	body, err := json.Marshal(input)
	if err != nil {
		panic(fmt.Errorf("encode the request to %s: %w", path, err))
	}
	return request{method: http.MethodPost, path: path, contentType: jsonContentType, body: body}
}

// call makes one attempt at a random node, and sets the node, the instants and the
// outcome of operation. If output is not nil, a successful answer is decoded into it.
func (r *Recorder) call(ctx context.Context, operation *Operation, input request, output any) (http.Header, []byte) {
	operation.Node = r.config.URLs[r.drawInt(len(r.config.URLs))]
	operation.Start = r.readClock()
	status, header, body, err := r.roundTrip(ctx, operation.Node, input)
	operation.End, operation.Status = r.readClock(), status
	switch {
	case err != nil:
		operation.Error = err.Error()
	case !operation.isSuccess():
		operation.Error = strings.ToValidUTF8(string(body[:min(len(body), maxErrorBytes)]), "")
		if status == http.StatusServiceUnavailable && operation.Kind == KindIngest && header.Get("Retry-After") == "" {
			operation.Defect = "a 503 has no Retry-After"
		}
	case output != nil:
		if err := json.Unmarshal(body, output); err != nil {
			operation.Defect = "the answer cannot be decoded: " + err.Error()
		}
	}
	r.checkEcho(operation, body)
	return header, body
}

// checkEcho sets the Defect of operation if body, an answer without records, holds a subject value.
func (r *Recorder) checkEcho(operation *Operation, body []byte) {
	hasRecords := operation.isSuccess() && (operation.Selector != nil || operation.Kind == KindDownload)
	if !hasRecords && bytes.Contains(body, []byte("rider-"+r.config.Name)) {
		operation.Defect = "the answer echoes a subject value"
	}
}

func (r *Recorder) roundTrip(ctx context.Context, baseURL string, input request) (int, http.Header, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, r.config.RequestTimeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, input.method, baseURL+input.path, bytes.NewReader(input.body))
	if err != nil {
		return 0, nil, nil, err
	}
	// With GetBody the transport would repeat a request that has an idempotency key, unrecorded.
	httpRequest.GetBody = nil
	for name, value := range map[string]string{"Content-Type": input.contentType, "Content-Encoding": input.contentEncoding, "Idempotency-Key": input.idempotencyKey} {
		if value != "" {
			httpRequest.Header.Set(name, value)
		}
	}
	if r.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+r.config.Token)
	}
	response, err := r.config.HTTPClient.Do(httpRequest)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, nil, err
	}
	return response.StatusCode, response.Header, body, nil
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	return platform.Sleep(ctx, duration) == nil && ctx.Err() == nil
}

// retryUntil calls attempt until it returns true, and reports whether it did before ctx ended.
func retryUntil(ctx context.Context, attempt func() bool) bool {
	for ctx.Err() == nil {
		if attempt() {
			return true
		}
		sleep(ctx, retryDelay)
	}
	return false
}

// runParallel calls run with each index below count, a few at a time.
func runParallel(count int, run func(index int)) { platform.RunConcurrently(count, 8, run) }

func computeDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}
