package node

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/shard"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func (n *node) newResender() recovery.Resender {
	return recovery.Resender{
		View: n.agent, Router: n.router, Transport: n.transport,
		CommitLinkTombstones: n.erasures.CommitResentLinkTombstones, ReportErasedLinks: n.erasures.ReportErasedLinks,
		GetRestorer: func() *recovery.Restorer {
			if !n.isStarted.Load() {
				return nil
			}
			return n.newRestorer()
		},
	}
}

func (n *node) newRestorer() *recovery.Restorer {
	getMaxLinkedAge := func() time.Duration { return recovery.ComputeMaxLinkedAge(n.getLinkHorizon()) }
	return &recovery.Restorer{
		View: n.agent, Layouts: n.layouts, Router: n.router, Transport: n.transport, Clock: n.identity.Clock(),
		Retention: n.getRetention, MaxLinkedAge: getMaxLinkedAge,
		ReadTombstones: func(ctx context.Context, needsLinks bool) (*tombstone.View, error) {
			readHead := n.erasures.ReadHead
			if needsLinks {
				readHead = n.erasures.ReadDiscoveredHead
			}
			head, err := readHead(ctx)
			if err != nil {
				return nil, err
			}
			return n.tombstones.WaitFor(ctx, head)
		},
		CheckShardsIntact: func(ctx context.Context) error {
			return shard.CheckRowShardsIntact(ctx, n.transport, n.layouts.Layout())
		},
		ScanRows: func(ctx context.Context, view *tombstone.View, selection recovery.BatchSelection, visit func([]record.Row) error) error {
			// After an overflow, EndTime is 0, which is unbounded.
			period := query.Query{Signal: selection.Signal, StartTime: selection.FirstTime, EndTime: selection.LastTime + 1}
			return n.engine.ScanBatch(ctx, view, period, selection.Partition, selection.After, selection.Offset, visit)
		},
	}
}
