package links

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A batch that returns from a lost history was acknowledged before the open erasures, but arrives
// after them. One link tombstone then stands for all erasures of a trace, and names only one.

var reportErasedLinksMethod = transport.NewMethod[erasedLinksRequest, struct{}]("erasure.report_erased_links")

type erasedLinksRequest struct {
	// Rows is encoded link rows whose owners are pending markers.
	Rows []byte `json:"rows"`
}

// ReportErasedLinks takes partition.AppendResponse.ErasedLinks, after the pending markers of that response are settled.
// The counts of the open erasures become lower bounds, and their receipts list the downloads of those traces as unchecked.
func (c *Client) ReportErasedLinks(ctx context.Context, encodedRows string) error {
	_, err := ledger.CallLeader(ctx, c.control, ledger.WriteTimeout, reportErasedLinksMethod, &erasedLinksRequest{Rows: []byte(encodedRows)})
	return err
}

func (r *lateLinkResolver) handleReportErasedLinks(ctx context.Context, _ cluster.NodeID, request *erasedLinksRequest) (*struct{}, error) {
	var decoded record.Batch
	if err := record.DecodeBatch(&decoded, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the erased links: %v", err)
	}
	completedThrough, err := ledger.FindOpenStart(r.Group, *r.Ledger.State())
	var links []tombstone.Link
	for _, row := range decoded.Rows {
		for _, marker := range row.Owners {
			if sequence := link.GetMarkerNumber(marker); sequence > uint64(completedThrough) {
				links = append(links, tombstone.Link{Erasure: logpos.Sequence(sequence), Owner: marker, Trace: row.TraceID})
			}
		}
	}
	if err != nil || len(links) == 0 {
		return &struct{}{}, err
	}
	// ledger.recordBlockedDownloads covers the trace sets that follow this command.
	if err := ledger.Propose(ctx, r.Ledger.Commands.HoldCompletions, &ledger.BlockRequest{}); err != nil {
		return nil, err
	}
	sets, err := ledger.ListTraceSets(r.Group, 0)
	if err != nil {
		return nil, err
	}
	reports, err := ledger.MatchTraceSets(r.Group, sets, links)
	if err != nil || len(reports) == 0 {
		return &struct{}{}, err
	}
	for index := range reports {
		reports[index].IsUnchecked = true // The trace may be shared.
	}
	return &struct{}{}, ledger.Propose(ctx, r.Ledger.Commands.HoldCompletions, &ledger.BlockRequest{Downloads: reports})
}
