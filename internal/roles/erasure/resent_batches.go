package erasure

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A batch that returns from a lost history was acknowledged before the open erasures, but arrives
// after them. One link tombstone then stands for all erasures of a trace, and names only one.

var reportErasedLinksMethod = transport.NewMethod[settleRequest, struct{}]("erasure.report_erased_links")

// holdRequest is the request of holdCompletions.
type holdRequest struct {
	Downloads []DownloadReport `json:"downloads,omitempty"`
}

// ReportErasedLinks takes partition.AppendResponse.ErasedLinks, after the pending markers of that response are settled.
// The counts of the open erasures become lower bounds, and their receipts list the downloads of those traces as unchecked.
func (c *Client) ReportErasedLinks(ctx context.Context, encodedRows string) error {
	_, err := callLeader(ctx, c, writeTimeout, reportErasedLinksMethod, &settleRequest{Rows: []byte(encodedRows)})
	return err
}

func (s *Service) handleReportErasedLinks(ctx context.Context, _ cluster.NodeID, request *settleRequest) (*struct{}, error) {
	var decoded record.Batch
	if err := record.DecodeBatch(&decoded, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the erased links: %v", err)
	}
	completedThrough, err := findOpenStart(s.group, *s.state.Load())
	var links []tombstone.Link
	for _, row := range decoded.Rows {
		for _, marker := range row.Owners {
			if sequence := link.GetMarkerNumber(marker); sequence > completedThrough {
				links = append(links, tombstone.Link{Erasure: sequence, Owner: marker, Trace: row.TraceID})
			}
		}
	}
	if err != nil || len(links) == 0 {
		return &struct{}{}, err
	}
	// recordHeldDownloads covers the trace sets that follow this command.
	if err := propose(ctx, s.holdCommand, &holdRequest{}); err != nil {
		return nil, err
	}
	sets, err := listTraceSets(s.group, 0)
	if err != nil {
		return nil, err
	}
	reports, err := matchTraceSets(s.group, sets, links)
	if err != nil || len(reports) == 0 {
		return &struct{}{}, err
	}
	for index := range reports {
		reports[index].IsUnchecked = true // The trace may be shared.
	}
	return &struct{}{}, propose(ctx, s.holdCommand, &holdRequest{Downloads: reports})
}

// recordHeldDownloads lists each of reports, whose traces have link tombstones, as unchecked for the erasures that a resend holds.
func recordHeldDownloads(tx *control.Tx, reports []DownloadReport) error {
	state, err := readState(tx)
	if err != nil || len(reports) == 0 || state.Links.HeldThrough == 0 {
		return err
	}
	var sequences []uint64
	err = scanOpenErasures(tx, state, func(erasure erasureRecord) bool {
		if erasure.sequence <= state.Links.HeldThrough {
			sequences = append(sequences, erasure.sequence)
		}
		return erasure.sequence < state.Links.HeldThrough
	})
	for _, report := range reports {
		if err == nil {
			err = recordMatches(tx, DownloadReport{Export: report.Export, Sequences: sequences, IsUnchecked: true})
		}
	}
	return err
}
