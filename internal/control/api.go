// Package control is the replicated key-value state machine of the controllers.
package control

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/multiraft"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/transport"
)

type Reader interface {
	Get(key []byte) ([]byte, bool, error)
	// Scan visits [lower, upper); key and value are valid only during visit. A nil upper is unbounded.
	Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error
}

// PrefixEnd returns the smallest key above every key with prefix.
func PrefixEnd(prefix []byte) []byte { panic("unimplemented") }

type Group struct{}

func Open(env platform.Env, host *multiraft.Host, t *transport.Transport, directory string) (*Group, error) {
	panic("unimplemented")
}
func (g *Group) Start(initialVoters []cluster.NodeID) error { panic("unimplemented") }

// Recover replaces Start on one survivor of a lost quorum: it becomes the only voter. Other survivors call Start and rejoin through Reconcile.
func (g *Group) Recover() error                           { panic("unimplemented") }
func (g *Group) Close() error                             { panic("unimplemented") }
func (g *Group) OnRestore(reload func() error)            {}
func (g *Group) RunWhileLeader(run func(context.Context)) {}
func (g *Group) ReadIndex(ctx context.Context) error      { panic("unimplemented") }
func (g *Group) Raft() *multiraft.Group                   { panic("unimplemented") }
func (g *Group) Get(key []byte) ([]byte, bool, error)     { panic("unimplemented") }
func (g *Group) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	panic("unimplemented")
}

// View calls read with one consistent version of the applied state.
func (g *Group) View(read func(Reader) error) error { panic("unimplemented") }

type Tx struct{}

func (tx *Tx) Get(key []byte) ([]byte, bool, error) { panic("unimplemented") }
func (tx *Tx) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	panic("unimplemented")
}

// Set copies key and value. It cannot fail.
func (tx *Tx) Set(key, value []byte)   {}
func (tx *Tx) Delete(key []byte)       {}
func (tx *Tx) Time() time.Time         { panic("unimplemented") }
func (tx *Tx) Index() uint64           { panic("unimplemented") }
func (tx *Tx) AfterCommit(hook func()) {}

type Command[Request, Response any] struct{}

func RegisterCommand[Request, Response any](g *Group, name string, apply func(tx *Tx, request *Request) (*Response, error)) Command[Request, Response] {
	panic("unimplemented")
}
func (c Command[Request, Response]) Propose(ctx context.Context, request *Request) (*Response, error) {
	panic("unimplemented")
}
func HandleOnLeader[Request, Response any](g *Group, method transport.Method[Request, Response], handler func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error)) {
}

type Client struct{}

func NewClient(t *transport.Transport, listControllers func() []transport.Target) *Client {
	panic("unimplemented")
}
func Call[Request, Response any](ctx context.Context, c *Client, method transport.Method[Request, Response], request *Request) (*Response, error) {
	panic("unimplemented")
}
