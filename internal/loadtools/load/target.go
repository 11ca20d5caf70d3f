// Package load drives a cluster with the workload, measures it, and checks its
// answers against the senders' own record.
//
// A function of this package returns an error if the run could not be carried
// out. A broken promise is no error: it is a violation in the report.
package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// Target describes the cluster under load.
type Target struct {
	URLs []string
	// GRPCAddresses, if not empty, selects OTLP/gRPC.
	GRPCAddresses []string
	Token         string
	CAFile        string
	Gzip          bool
	OmitIngestID  bool
	DirectRouting bool
	// ReconnectAnywhere is that of client.SenderConfig.
	ReconnectAnywhere bool
	// ConnectionMode applies to the batches of OTLP/HTTP.
	ConnectionMode ConnectionMode
	// SenderCount senders take turns, each with its own gRPC connections. 0 means 1.
	SenderCount int
	Paths       map[client.Signal]string
	Headers     map[string]string
	// AttemptTimeout bounds one ingest request.
	AttemptTimeout time.Duration
	// Timeout bounds each wait for the cluster: the retries of one batch or API
	// call, the completion of an erasure, settling, and verification.
	Timeout time.Duration
}

const (
	// pollInterval is the resolution of the completion and freshness latencies.
	// Each poll costs server CPU time, which the report includes.
	pollInterval = 200 * time.Millisecond
	// apiAttemptTimeout is the time that a node allows a query.
	apiAttemptTimeout = 30 * time.Second
	// A destroyed machine or a paused node sends no reset. So a call that is still waiting
	// checks its node every healthCheckInterval, and leaves it after healthCheckTimeout.
	healthCheckInterval = 2 * time.Second
	healthCheckTimeout  = 2 * time.Second
)

// connection sends batches and API calls to a Target.
type connection struct {
	timeout                  time.Duration
	httpClient, ingestClient *http.Client
	// senders starts with sender.
	sender     *client.Sender
	senders    []*client.Sender
	sendCount  atomic.Uint64
	handshakes handshakeCounts
	clients    []*client.Client
	callCount  atomic.Uint64
}

func connect(target Target) (*connection, error) {
	if len(target.URLs) == 0 || target.Timeout <= 0 {
		return nil, fmt.Errorf("target has %d URLs and timeout %v, expected at least one URL and a positive timeout", len(target.URLs), target.Timeout)
	}
	httpClient, err := client.NewHTTPClient(target.CAFile)
	if err != nil {
		return nil, err
	}
	c := &connection{timeout: target.Timeout, httpClient: httpClient}
	for _, url := range target.URLs {
		apiClient, err := client.New(client.Config{URL: url, Token: target.Token, HTTPClient: httpClient})
		if err != nil {
			return nil, err
		}
		c.clients = append(c.clients, apiClient)
	}
	if c.ingestClient, err = newIngestClient(target, &c.handshakes); err != nil {
		return nil, err
	}
	for range max(target.SenderCount, 1) {
		sender, err := client.NewSender(client.SenderConfig{
			URLs: target.URLs, GRPCAddresses: target.GRPCAddresses, Token: target.Token, CAFile: target.CAFile, HTTPClient: c.ingestClient,
			Gzip: target.Gzip, OmitIngestID: target.OmitIngestID, DirectRouting: target.DirectRouting, Paths: target.Paths, Headers: target.Headers,
			ReconnectAnywhere: target.ReconnectAnywhere, AttemptTimeout: target.AttemptTimeout, Backoff: client.Backoff{Max: time.Second},
		})
		if err != nil {
			return nil, err
		}
		c.senders = append(c.senders, sender)
	}
	c.sender = c.senders[0]
	return c, nil
}

func (c *connection) close() {
	for _, sender := range c.senders {
		sender.Close()
	}
	c.httpClient.CloseIdleConnections()
	c.ingestClient.CloseIdleConnections()
}

func (c *connection) send(ctx context.Context, batch client.Batch) (client.Ack, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.senders[c.sendCount.Add(1)%uint64(len(c.senders))].Send(ctx, batch)
}

// call runs request against the nodes in turn until it has an answer that is not transient.
func call[Response any](ctx context.Context, c *connection, request func(context.Context, *client.Client) (Response, error)) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	err = client.Backoff{Max: time.Second}.Retry(ctx, func() (err error) {
		attemptContext, cancel := context.WithTimeout(ctx, apiAttemptTimeout)
		defer cancel()
		node := c.clients[c.callCount.Add(1)%uint64(len(c.clients))]
		watcher, attemptContext := errgroup.WithContext(attemptContext)
		watcher.Go(func() error { return watchNode(attemptContext, node) })
		response, err = request(attemptContext, node)
		cancel()
		if watchError := watcher.Wait(); watchError != nil && err != nil {
			return watchError
		}
		return err
	})
	return response, err
}

// watchNode returns nil when ctx ends, or an error once node does not answer at all.
func watchNode(ctx context.Context, node *client.Client) error {
	for platform.Sleep(ctx, healthCheckInterval) == nil {
		checkContext, cancel := context.WithTimeout(ctx, healthCheckTimeout)
		err := node.DoJSON(checkContext, http.MethodGet, "/healthz", nil, nil)
		cancel()
		if _, isAnswer := errors.AsType[*client.APIError](err); err != nil && !isAnswer && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// waitUntil polls condition until it holds, returns an error, or c.timeout has
// passed. It reports whether the condition held.
func (c *connection) waitUntil(ctx context.Context, condition func() (bool, error)) (bool, error) {
	for deadline := time.Now().Add(c.timeout); ; {
		if isMet, err := condition(); isMet || err != nil || time.Now().After(deadline) {
			return isMet && err == nil, err
		}
		if err := platform.Sleep(ctx, pollInterval); err != nil {
			return false, err
		}
	}
}

func (c *connection) getCluster(ctx context.Context) (*client.Cluster, error) {
	return call(ctx, c, func(ctx context.Context, node *client.Client) (*client.Cluster, error) { return node.GetCluster(ctx) })
}

// newClientBatch returns generated as a client.Batch that shares its Body.
func newClientBatch(ingestID string, generated *workload.Batch) client.Batch {
	return client.Batch{ID: ingestID, Signal: client.Signal(generated.Signal.String()), Body: generated.Body}
}

// isSameAnswer reports whether retry repeats first, as the answer to a retry must.
func isSameAnswer(first, retry client.Ack) bool {
	return retry.Replayed && retry.Position == first.Position && retry.RejectedCount == first.RejectedCount && retry.Message == first.Message
}

// maxViolationCount bounds the violations that a report describes.
const maxViolationCount = 20

// Violations lists the broken promises of a run.
type Violations struct {
	ViolationCount int `json:"violation_count"`
	// Descriptions holds the first few.
	Descriptions []string `json:"violations,omitempty"`
}

func (v *Violations) addViolation(format string, arguments ...any) {
	if v.ViolationCount++; len(v.Descriptions) < maxViolationCount {
		v.Descriptions = append(v.Descriptions, fmt.Sprintf(format, arguments...))
	}
}
