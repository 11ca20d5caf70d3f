package ledgersync

import (
	"context"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The methods of the controller leader. Each is idempotent, because control.Call retries.
var (
	readHeadMethod  = transport.NewMethod[headRequest, Head]("erasure.read_head")
	readDeltaMethod = transport.NewMethod[deltaRequest, tombstone.EncodedDelta]("erasure.read_delta")
)

// readLinkedHeadMethod returns the head, and status.Unavailable while restored link tombstones have no sequence yet.
var readLinkedHeadMethod = transport.NewMethod[struct{}, logpos.Sequence]("erasure.read_linked_head")

type headRequest struct {
	Known        provisional.Version `json:"known,omitzero"`
	NeedsEntries bool                `json:"needs_entries,omitempty"`
}

// Head is one linearizable read of the ledger and the cluster map.
type Head struct {
	Sequence       logpos.Sequence `json:"sequence"`
	PartitionCount int             `json:"partition_count"`
	LayoutVersion  layout.Version  `json:"layout_version"`
	// A read waits until Discovered or SearchedBarrier has reached BarrierSequence.
	BarrierSequence logpos.Sequence `json:"barrier_sequence,omitempty"`
	Discovered      logpos.Sequence `json:"discovered,omitempty"`
	SearchedBarrier logpos.Sequence `json:"searched_barrier,omitzero" gate:"erasure.barrier_search"`
	// MayLackLinks is set while the controllers may have lost an acknowledged late link. It acts as an open read barrier.
	MayLackLinks bool `json:"may_lack_links,omitempty"`
	// Provisional continues the version in the request. It has no hashes without headRequest.NeedsEntries.
	Provisional provisional.Delta `json:"provisional,omitzero"`
}

func readLinkedHead(reader control.Reader, _ *struct{}) (*logpos.Sequence, error) {
	state, stateError := ledger.ReadState(reader)
	queueID, err := ledger.FindQueueID(reader)
	if state.IsRestoring || queueID != nil {
		return nil, ledger.ErrRestoring
	}
	return &state.Head.Sequence, errors.Join(stateError, err)
}

// Register registers the methods with which a controller serves each Syncer and HeadReader.
func Register(components ledger.Components) {
	group := components.Group
	control.HandleRead(group, readLinkedHeadMethod, readLinkedHead)
	// Applied entries are committed and never change, so a delta needs no ReadIndex.
	control.HandleOnLeader(group, readDeltaMethod, func(_ context.Context, _ cluster.NodeID, request *deltaRequest) (*tombstone.EncodedDelta, error) {
		return ledger.ReadDelta(group, request.After)
	})
	control.HandleOnLeader(group, readHeadMethod, func(ctx context.Context, _ cluster.NodeID, request *headRequest) (*Head, error) {
		return readHeadOnLeader(ctx, components, request)
	})
}

func readHeadOnLeader(ctx context.Context, components ledger.Components, request *headRequest) (*Head, error) {
	if err := components.Sequencer.EnsureUpgraded(ctx); err != nil {
		return nil, err
	}
	// Restored controllers can lack tombstones and read barriers that the nodes have.
	_, lacksWitnesses, err := components.Sequencer.WaitForRollbackCheck(ctx)
	if err != nil {
		return nil, err
	}
	if err := components.Group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	partitionCount, err := components.Controller.CountPartitions()
	if err != nil {
		return nil, err
	}
	layoutVersion, err := components.Controller.GetLayoutVersion()
	if err != nil {
		return nil, err
	}
	if err := components.Controller.CheckTombstonesAdopted(); err != nil {
		return nil, err
	}
	head := &Head{PartitionCount: partitionCount, LayoutVersion: layoutVersion}
	err = components.Group.View(func(reader control.Reader) error {
		state, stateError := ledger.ReadState(reader)
		queue, queueError := ledger.ReadProvisionalState(reader)
		head.Sequence, head.BarrierSequence, head.Discovered = state.Head.Sequence, state.Links.BarrierSequence, state.GetLastDiscovered()
		head.SearchedBarrier, head.MayLackLinks = state.Links.SearchedBarrier, lacksWitnesses || queue.MayLackEntries
		known := queue.Version
		if request.NeedsEntries {
			known = request.Known
		}
		head.Provisional, err = queue.ReadDelta(reader, known)
		return errors.Join(stateError, queueError, err)
	})
	return head, err
}
