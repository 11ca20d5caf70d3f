// Package receipt builds and signs the receipts of completed erasures, and finds the downloads that they list.
//
// Nothing that a receipt holds changes after its erasure has completed.
package receipt

import (
	"cmp"
	"context"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links"
)

// lateLinksStatement is part of signed receipts, so it never changes.
const lateLinksStatement = "Records that only a later arrival links to a subject are removed within minutes of that arrival on a healthy cluster, " +
	"and reported as overdue after two hours."

func readReceipts(reader control.Reader, request *ledger.SequencesRequest) (*[]*client.Receipt, error) {
	state, err := ledger.ReadState(reader)
	finder, receipts := ledger.ErasureFinder{Reader: reader}, make([]*client.Receipt, len(request.Sequences))
	for index := 0; err == nil && index < len(receipts); index++ {
		var erasure ledger.Erasure
		if erasure, err = finder.Find(request.Sequences[index]); err == nil {
			receipts[index], err = readReceipt(reader, state, erasure)
		}
	}
	return &receipts, err
}

// readReceipt returns the content of a receipt without its ErasureID.
func readReceipt(reader control.Reader, state ledger.State, erasure ledger.Erasure) (*client.Receipt, error) {
	if !state.Completed.Covers(erasure.GetRequiredStamp()) {
		return nil, status.Errorf(status.Conflict, "the erasure is not completed, so it has no receipt yet")
	}
	first, err := ledger.FindFirstCompletion(reader, erasure)
	if err != nil {
		return nil, err
	}
	receipt := &client.Receipt{
		Version: client.ReceiptVersion, Sequence: uint64(erasure.Sequence), Reference: erasure.Reference,
		RequestedAt: ledger.ConvertTime(erasure.RequestedAt), CompletedAt: ledger.ConvertTime(ledger.GetCompletionTime(erasure, first)),
		SubjectKeys: erasure.Keys, SubjectCount: erasure.SubjectCount, RuleVersion: uint64(first.Stamp.Rules), Consumers: first.Consumers,
		AttestedDisks: []client.AttestedDisk{}, LinksLostAt: first.LinksLostAt,
	}
	if receipt.RemovedRecords, err = ledger.ReadRemovedRecords(reader, erasure, first); err != nil {
		return nil, err
	}
	if first.ControllersRecoveredAt != 0 {
		receipt.ControllersRecoveredAt = ledger.ConvertTime(first.ControllersRecoveredAt)
	}
	if first.DownloadsLostAt != 0 {
		receipt.DownloadsLostAt = ledger.ConvertTime(first.DownloadsLostAt)
	}
	if first.LinkedSince != 0 {
		linkedSince := first.LinkedSince
		for _, key := range erasure.Keys {
			linkedSince = max(linkedSince, first.KeyTimes[key])
		}
		receipt.LinkedSince, receipt.LateLinks = new(ledger.ConvertTime(linkedSince)), lateLinksStatement
	}
	attestationError := ledger.ScanValues(reader, []byte(ledger.AttestationPrefix), []byte(ledger.AttestationPrefix), func(attestation *ledger.CitedAttestation) bool {
		if first.Stamp.Covers(attestation.Stamp) {
			receipt.AttestedDisks = append(receipt.AttestedDisks, attestation.Disk)
		}
		return true
	})
	slices.SortStableFunc(receipt.AttestedDisks, func(a, b client.AttestedDisk) int { return a.AttestedAt.Compare(b.AttestedAt) })
	receipt.DownloadedExports, receipt.UncheckedExports, err = listReceiptDownloads(reader, erasure)
	return receipt, cmp.Or(attestationError, err)
}

// Register registers the methods and the leader's loop of this package. Call it before the control group starts.
func Register(components ledger.Components, searcher *links.Searcher, config links.Config) {
	control.HandleRead(components.Group, getReceiptsMethod, func(reader control.Reader, request *ledger.SequencesRequest) (*[]*client.Receipt, error) {
		receipts, err := readReceipts(reader, request)
		return receipts, components.ConfirmNotFound(err)
	})
	control.HandleOnLeader(components.Group, recordDownloadMethod, func(ctx context.Context, _ cluster.NodeID, report *ledger.DownloadReport) (*struct{}, error) {
		return components.Ledger.Commands.RecordDownload.Propose(ctx, report)
	})
	control.HandleCommand(components.Group, keptTracesMethod, ledger.ApplyKeptTraces)
	resolver := &traceResolver{Components: components, searcher: searcher, config: config}
	resolver.serveTraceLookups()
	components.Group.RunWhileLeader(resolver.runTraceLookups)
}
