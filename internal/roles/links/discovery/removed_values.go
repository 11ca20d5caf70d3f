package discovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
)

// A value without a link row is in its record, then in the derived link of the store that removes that record,
// then in a retained link until it is erased, and then, if its trace is shared, in a SharedTraceStore.
// A pass reads those in the same order, so it misses none.

// SharedTrace lists the keys of which Trace has named more than link.MaxValueCount values.
type SharedTrace struct {
	Trace record.TraceDigest
	Keys  []record.KeyID
}

// SharedTraceStore keeps shared traces for as long as their records.
type SharedTraceStore interface {
	// ReadSharedKeys returns, for each of the sorted traces, the Keys of every AddSharedTraces that has returned.
	ReadSharedKeys(traces []record.TraceDigest) (map[record.TraceDigest][]record.KeyID, error)
	AddSharedTraces(ctx context.Context, traces []SharedTrace) error
}

// addRemovedValues completes the summaries of the sorted traces with the values whose records are removed and have no link row.
func (p *pass) addRemovedValues(ctx context.Context, pinned *layout.Layout, traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) error {
	selected, arrivals := p.selectErasedTraces(traces, summariesByTrace)
	if selected != nil && (arrivals.first <= arrivals.last || p.summaries.summarizeLayout(pinned).hasLostLinks || p.hasRecentLoss()) {
		if err := p.readDerivedLinks(ctx, selected, summariesByTrace); err != nil {
			return err
		}
	}
	countErasures := sync.OnceValues(p.History.CountUnlinkedErasures)
	digests := newDigestCache(p.History.ListDigests)
	if err := p.addRetainedLinks(traces, summariesByTrace); err != nil {
		return err
	}
	for _, summary := range summariesByTrace {
		if p.History.OutdatedThrough != 0 {
			p.removeWithdrawnIdentities(summary)
		}
		if err := cmp.Or(p.countDroppedValues(summary), summary.addUnlinkedErasures(countErasures, digests)); err != nil {
			return err
		}
	}
	if p.History.SharedTraces == nil {
		return nil
	}
	return synchronizeSharedTraces(ctx, p.History.SharedTraces, traces, summariesByTrace)
}

func (p *pass) addRetainedLinks(traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) error {
	if p.History.ReadRetainedOwners == nil {
		return nil
	}
	retained, err := p.History.ReadRetainedOwners(traces)
	for trace, owners := range retained {
		summariesByTrace[trace].addCurrentOwners(owners...)
	}
	return err
}

// readDerivedLinks adds the derived links of all nodes for selected, a readRequest.Traces. Reads and
// ingest can wait for any pass but one of derived links, so only that fails if a node does not answer.
func (p *pass) readDerivedLinks(ctx context.Context, selected []byte, summariesByTrace map[record.TraceDigest]*evidence) error {
	decode := newFrameDecoder(collectCurrentOwners(summariesByTrace))
	var nodes []cluster.NodeID
	for _, node := range p.Map.Nodes {
		hasStores := (node.HasRole(cluster.RoleStorage) || node.HasRole(cluster.RoleCollector)) && !node.Decommissioned && !node.Quarantined && node.AttestedBy == ""
		if hasStores && (p.needsAllNodes || !p.isAvoided(node.ID)) {
			nodes = append(nodes, node.ID)
		}
	}
	var isRead sync.Map
	readThrough := func(ctx context.Context, callee cluster.NodeID, members []cluster.NodeID) error {
		request := readRequest{Traces: selected}
		for _, member := range members {
			request.Nodes = append(request.Nodes, nodeRequest{Node: member, ReadsDerivedLinks: true})
		}
		_, err := p.newRead(fanout.Pass{}, false, func(ctx context.Context, call *fanout.Call) (fanout.Report, error) {
			results, err := p.readNodes(ctx, call, request, decode)
			for member, result := range results {
				isRead.Store(member, result.Error == nil)
			}
			return fanout.Report{}, err
		}).CallNode(ctx, callee)
		return err
	}
	cluster.CallDelegates(p.View, nodes, p.MaxDirectCallCount, func(delegate cluster.NodeID, members []cluster.NodeID) {
		_ = readThrough(ctx, delegate, members) // The members without a result are called directly.
	})
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCallCount)
	for _, node := range nodes {
		if value, _ := isRead.Load(node); value == true {
			continue
		}
		group.Go(func() error {
			if err := readThrough(groupContext, node, []cluster.NodeID{node}); err != nil && p.needsAllNodes {
				return &SourceError{Consumer: cluster.Consumer{Kind: cluster.ConsumerStorage, Node: node}, Cause: fmt.Errorf("read the derived links of %w", err)}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// addUnlinkedErasures makes a trace of the first release shared if it still names several people, and the
// people whose records that release has removed would bring it above link.MaxValueCount. digests may be nil if e.erased is empty.
func (e *evidence) addUnlinkedErasures(countErasures func() (int, error), digests *digestCache) error {
	if !e.hasUnlinkedRecord {
		return nil
	}
	erasureCount, err := countErasures()
	if err != nil || len(e.listValues(link.PersonKey))+erasureCount <= link.MaxValueCount {
		return err
	}
	hasSeveralPeople, err := e.namesSeveralPeople(digests)
	if hasSeveralPeople {
		e.owners = link.AddOwner(e.owners, link.NewSharedMarker(link.PersonKey))
	}
	return err
}

// synchronizeSharedTraces adds the Shared markers of store to the summaries of traces, and those that no link row has to store.
func synchronizeSharedTraces(ctx context.Context, store SharedTraceStore, traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) error {
	keysByTrace, err := store.ReadSharedKeys(traces)
	if err != nil {
		return err
	}
	var added []SharedTrace
	for _, trace := range traces {
		storedKeys := keysByTrace[trace]
		summary, shared := summariesByTrace[trace], SharedTrace{Trace: trace}
		for _, known := range summary.owners {
			if link.GetKind(known) == link.Shared && !slices.Contains(summary.storedMarkers, known) && !slices.Contains(storedKeys, known.Key) {
				shared.Keys = append(shared.Keys, known.Key)
			}
		}
		if shared.Keys != nil {
			added = append(added, shared)
		}
		for _, key := range storedKeys {
			summary.owners = link.AddOwner(summary.owners, link.NewSharedMarker(key))
		}
	}
	return store.AddSharedTraces(ctx, added)
}
