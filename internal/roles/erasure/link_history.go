package erasure

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

var readLinkHistoryMethod = transport.NewMethod[linkHistoryRequest, discovery.HistoryExcerpt]("erasure.read_link_history")

type linkHistoryRequest struct {
	// Traces is a concatenation of trace digests.
	Traces []byte `json:"traces"`
}

// ReadLinkHistory implements discovery.Config.ReadHistory.
func (c *Client) ReadLinkHistory(ctx context.Context, traces []byte) (*discovery.HistoryExcerpt, error) {
	return callLeader(ctx, c, writeTimeout, readLinkHistoryMethod, &linkHistoryRequest{Traces: traces})
}

func (s *Service) handleReadLinkHistory(ctx context.Context, _ cluster.NodeID, request *linkHistoryRequest) (*discovery.HistoryExcerpt, error) {
	const traceBytes = len(record.TraceDigest{})
	if len(request.Traces)%traceBytes != 0 {
		return nil, status.Errorf(status.InvalidArgument, "the request has %d bytes of traces, expected a multiple of %d", len(request.Traces), traceBytes)
	}
	if err := s.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	history := s.getHistory()
	var rows []record.Row
	for trace := range slices.Chunk(request.Traces, traceBytes) {
		owners, err := history.ReadRetainedOwners(record.TraceDigest(trace))
		if err != nil {
			return nil, err
		}
		sharedKeys, err := history.SharedTraces.ReadSharedKeys(record.TraceDigest(trace))
		if err != nil {
			return nil, err
		}
		for _, key := range sharedKeys {
			owners = link.AddOwner(owners, link.NewSharedMarker(key))
		}
		if len(owners) > 0 {
			rows = append(rows, record.Row{Signal: record.Links, TraceID: record.TraceDigest(trace), Owners: owners})
		}
	}
	erasureCount, err := history.CountUnlinkedErasures()
	return &discovery.HistoryExcerpt{
		OutdatedThrough: history.OutdatedThrough, UnlinkedBefore: history.UnlinkedBefore, UnlinkedErasureCount: erasureCount, Rows: record.AppendBatch(nil, rows),
	}, err
}
