// Package membership joins a node to the cluster.
package membership

import (
	"context"
	"errors"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/control"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/security"
	"github.com/torvik/tombline/internal/transport"
	"github.com/torvik/tombline/internal/watermark"
)

var (
	ErrRestart        = errors.New("the node must restart")
	ErrDecommissioned = errors.New("the node is decommissioned")
)

type Identity struct{}

func OpenIdentity(env platform.Env, dataDirectory string) (*Identity, error) {
	return nil, errors.ErrUnsupported
}
func (i *Identity) ID() cluster.NodeID { return 0 }
func (i *Identity) Close() error       { return nil }

type Config struct {
	Node   cluster.Node
	Join   []string
	Secret security.Secret
}

type Agent struct{}

func NewAgent(env platform.Env, identity *Identity, config Config) (*Agent, error) { return nil, nil }
func (a *Agent) LocalID() cluster.NodeID                                           { return 0 }
func (a *Agent) Map() *cluster.Map                                                 { return nil }
func (a *Agent) MapChanged() <-chan struct{}                                       { return nil }
func (a *Agent) Completed() watermark.Stamp                                        { return watermark.Stamp{} }
func (a *Agent) GuessLeader(partition cluster.PartitionID) cluster.NodeID          { return 0 }
func (a *Agent) IsDown(node cluster.NodeID) bool                                   { return false }
func (a *Agent) ResolveAddress(id cluster.NodeID) (string, bool)                   { return "", false }
func (a *Agent) ListControllers() []transport.Target                               { return nil }
func (a *Agent) Join(ctx context.Context, t *transport.Transport, client *control.Client, startControl func(initialVoters []cluster.NodeID) error) error {
	return errors.ErrUnsupported
}
func (a *Agent) ClusterKey() [32]byte                                         { return [32]byte{} }
func (a *Agent) Run(ctx context.Context, collect func() cluster.Report) error { return nil }
func (a *Agent) ReportSoon()                                                  {}
func (a *Agent) LedgerHead() uint64                                           { return 0 }
func (a *Agent) LedgerChanged() <-chan struct{}                               { return nil }
