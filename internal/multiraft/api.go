// Package multiraft runs the Raft groups of a node.
package multiraft

import (
	"context"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/transport"
)

type Host struct{}
type Group struct{}

func NewHost(env platform.Env, t *transport.Transport, config Config) *Host { panic("unimplemented") }
func (h *Host) Close()                                                      {}
func (h *Host) StartGroup(config GroupConfig) (*Group, error)               { panic("unimplemented") }
func (g *Group) Propose(term uint64, data []byte) error                     { panic("unimplemented") }
func (g *Group) ReadIndex(ctx context.Context) error                        { panic("unimplemented") }
func (g *Group) Compact(index uint64, data []byte) error                    { panic("unimplemented") }
func (g *Group) Status() Status                                             { panic("unimplemented") }

// Changed is closed when Term, Leader, Voters, Learners, CaughtUp, Compacted or Failure changes.
func (g *Group) Changed() <-chan struct{}                { panic("unimplemented") }
func (g *Group) Reconcile(term uint64, members []uint64) {}
func (g *Group) TransferLeadership(replicaID uint64)     {}
func (g *Group) Campaign()                               {}
func (g *Group) Stop()                                   {}
