package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 400 * time.Millisecond
	// maxRetryRate bounds the retries a second of one CallPaced on all nodes together.
	// Faster ones saturate the controllers of a large cluster, so that no leader lasts.
	maxRetryRate = 200
)

// ErrOtherCluster is wrapped by the error of a call if, at the address of every controller,
// another cluster responds or one with a version that this node does not support.
var ErrOtherCluster = errors.New("the controllers run another cluster or cluster version")

// Client calls the leader of the control group from any node.
type Client struct {
	transport       *transport.Transport
	listControllers func() []transport.Target
	countNodes      func() int

	mutex sync.Mutex
	// leader answered the last call, or is the zero value.
	leader transport.Target
}

// NewClient returns a client that looks for the leader among listControllers.
// countNodes returns the size of the cluster.
func NewClient(t *transport.Transport, listControllers func() []transport.Target, countNodes func() int) *Client {
	return &Client{transport: t, listControllers: listControllers, countNodes: countNodes}
}

// ListControllers returns the controllers that this node knows.
func (c *Client) ListControllers() []transport.Target { return c.listControllers() }

// GetSharedInterval returns the time between two calls of one node at which all
// nodes together make callsPerSecond calls.
func (c *Client) GetSharedInterval(callsPerSecond int) time.Duration {
	return time.Duration(c.countNodes()) * time.Second / time.Duration(callsPerSecond)
}

// Call calls method on the leader. It retries after status.NotLeader and
// status.Unavailable until ctx ends, so the method must be idempotent; the
// error is then status.Unavailable. A paused or cut controller costs about 1.5 s.
func Call[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request) (*Response, error) {
	return callMethod(ctx, c, 0, method, request)
}

// CallPaced is Call for a call that every node makes at about the same time. The
// delay between its retries grows with the size of the cluster.
func CallPaced[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request) (*Response, error) {
	return callMethod(ctx, c, c.GetSharedInterval(maxRetryRate), method, request)
}

func callMethod[Request, Response any](ctx context.Context, c *Client, minDelay time.Duration, method transport.Method[Request, Response], request *Request) (*Response, error) {
	var response *Response
	err := c.callLeader(transport.WithFailover(ctx), minDelay, func(ctx context.Context, target transport.Target) (err error) {
		response, err = method.Call(ctx, c.transport, target, request)
		return err
	})
	return response, err
}

func isRetryable(err error) bool {
	code := status.FromError(err).Code
	return code == status.NotLeader || code == status.Unavailable
}

// callLeader tries each controller once a round, the last leader and hinted ones first.
// Rounds are on average at least minDelay apart.
func (c *Client) callLeader(ctx context.Context, minDelay time.Duration, call func(context.Context, transport.Target) error) error {
	lastError := status.Errorf(status.Unavailable, "no controller is known")
	// unreachable is skipped for one round: others name it until they elect a successor.
	var unreachable transport.Target
	// isOtherCluster is the result of the last whole round.
	var isOtherCluster bool
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for {
		pending := slices.Clone(c.listControllers())
		c.mutex.Lock()
		if c.leader != (transport.Target{}) {
			pending = moveToFront(pending, c.leader)
		}
		c.mutex.Unlock()
		var tried []transport.Target
		// refusal is the reason that a controller gave in this round, which tells more than that another does not lead.
		var refusal, mismatch error
		mayHaveController := false
		if len(pending) > 1 && unreachable != (transport.Target{}) {
			tried, mayHaveController = append(tried, unreachable), true
		}
		unreachable = transport.Target{}
		for len(pending) > 0 && ctx.Err() == nil {
			target := pending[0]
			pending = pending[1:]
			if slices.ContainsFunc(tried, func(other transport.Target) bool { return isSameNode(target, other) }) {
				continue
			}
			tried = append(tried, target)
			err := call(ctx, target)
			if err == nil || !isRetryable(err) {
				c.setLeader(target)
				return err
			}
			if lastError = err; ctx.Err() != nil {
				break
			}
			c.clearLeader(target)
			if transport.IsOtherCluster(err) || transport.IsUnsupportedVersion(err) {
				mismatch = err
				continue
			}
			hint := status.FromError(err)
			if isLocalFollower := target.ID == c.transport.LocalID() && hint.Code == status.NotLeader; !isLocalFollower && !transport.IsOtherNode(err) {
				mayHaveController = true
			}
			switch {
			case transport.IsOtherNode(err):
			case transport.IsUnreachable(err):
				unreachable = target
			case hint.Code != status.NotLeader:
				refusal = err
			case hint.Leader != 0:
				leader := transport.To(cluster.NodeID(hint.Leader))
				// The leader may be a controller that was added after the join addresses were written.
				if _, err := c.transport.ResolveAddress(leader); err != nil {
					leader.Address = hint.LeaderAddress
				}
				pending = moveToFront(pending, leader)
			}
		}
		if ctx.Err() == nil {
			isOtherCluster = mismatch != nil && !mayHaveController
		}
		if platform.Sleep(ctx, platform.AddJitter(max(backoff.Next(), minDelay))) != nil {
			err := fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "no answer from the control leader (%v)", cmp.Or(refusal, mismatch, lastError)), ctx.Err())
			if isOtherCluster {
				return fmt.Errorf("%w: %w", ErrOtherCluster, err)
			}
			return err
		}
	}
}

func isSameNode(a, b transport.Target) bool { return a == b || a.ID != 0 && a.ID == b.ID }

// moveToFront puts target first, keeping the address that targets has for it.
func moveToFront(targets []transport.Target, target transport.Target) []transport.Target {
	if position := slices.IndexFunc(targets, func(other transport.Target) bool { return isSameNode(target, other) }); position >= 0 {
		target = targets[position]
		targets = slices.Delete(targets, position, position+1)
	}
	return slices.Insert(targets, 0, target)
}

func (c *Client) setLeader(target transport.Target) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leader = target
}

func (c *Client) clearLeader(target transport.Target) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isSameNode(c.leader, target) {
		c.leader = transport.Target{}
	}
}
