package receipt

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxDownloadElementCount bounds the size of one record_download command.
const maxDownloadElementCount = 10_000

// maxTraceSetBytes keeps a command with two sets near 0.5 MB.
const maxTraceSetBytes = 192 << 10

// traceLookupTimeout bounds a lookup of every trace set.
const traceLookupTimeout = 10 * time.Minute

// The methods of the controller leader. Each is idempotent, because control.Call retries.
var (
	getReceiptsMethod    = transport.NewMethod[ledger.SequencesRequest, []*client.Receipt]("erasure.get_receipts")
	recordDownloadMethod = transport.NewMethod[ledger.DownloadReport, struct{}]("erasure.record_download")
	keptTracesMethod     = transport.NewMethod[[]tombstone.KeptTrace, struct{}]("erasure.record_kept_traces").WithGate(version.NewGate("erasure.record_kept_traces", 3))
)

// Client signs receipts and reports downloads on one node. It is safe for concurrent use.
type Client struct {
	control    *control.Client
	signingKey ed25519.PrivateKey
	formatID   func(sequence logpos.Sequence) string
}

// NewClient derives the signing key from clusterKey. formatID returns the ID of an erasure.
func NewClient(controlClient *control.Client, clusterKey [32]byte, formatID func(sequence logpos.Sequence) string) *Client {
	signingSeed := security.DeriveKey(clusterKey, "erasure receipt signature")
	return &Client{control: controlClient, signingKey: ed25519.NewKeyFromSeed(signingSeed[:]), formatID: formatID}
}

// GetReceiptKey returns the key that verifies the receipts of this cluster.
func (c *Client) GetReceiptKey() client.ReceiptKey {
	return client.ReceiptKey{Algorithm: client.ReceiptAlgorithm, PublicKey: c.signingKey.Public().(ed25519.PublicKey)}
}

// SignReceipts visits the receipt of each of sequences, until visit fails. The error is status.Conflict if one is not completed.
func (c *Client) SignReceipts(ctx context.Context, sequences []logpos.Sequence, visit func(*client.SignedReceipt) error) error {
	receipts, err := ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, getReceiptsMethod, &ledger.SequencesRequest{Sequences: sequences})
	if err != nil {
		return err
	}
	for _, receipt := range *receipts {
		receipt.ErasureID = c.formatID(logpos.Sequence(receipt.Sequence))
		message, err := json.Marshal(receipt)
		if err != nil {
			return fmt.Errorf("encode the receipt of sequence %d: %w", receipt.Sequence, err)
		}
		if err := visit(&client.SignedReceipt{Receipt: message, ReceiptKey: c.GetReceiptKey(), Signature: ed25519.Sign(c.signingKey, message)}); err != nil {
			return err
		}
	}
	return nil
}

// RecordDownload commits report. An export consumer calls it before it acknowledges
// report.Sequences; it has no effect on a completed erasure. The first call for an
// ExportID and Caller sets the time of the download.
func (c *Client) RecordDownload(ctx context.Context, report ledger.DownloadReport) error {
	for {
		request := report
		request.Sequences, report.Sequences = splitElements(report.Sequences, maxDownloadElementCount)
		request.Fingerprints, report.Fingerprints = splitElements(report.Fingerprints, maxDownloadElementCount)
		request.AnonymousTraces, report.AnonymousTraces = splitElements(report.AnonymousTraces, maxTraceSetBytes)
		request.IdentifiedTraces, report.IdentifiedTraces = splitElements(report.IdentifiedTraces, maxTraceSetBytes)
		_, err := ledger.CallLeader(ctx, c.control, ledger.WriteTimeout, recordDownloadMethod, &request)
		if err != nil || len(report.Sequences)+len(report.Fingerprints)+len(report.AnonymousTraces)+len(report.IdentifiedTraces) == 0 {
			return err
		}
	}
}

// RecordKeptTraces returns once the receipts of the open erasures of traces count them. It needs cluster version 3.
func (c *Client) RecordKeptTraces(ctx context.Context, traces []tombstone.KeptTrace) error {
	for request := range slices.Chunk(traces, ledger.MaxCommandLinkCount) {
		if _, err := ledger.CallLeader(ctx, c.control, ledger.WriteTimeout, keptTracesMethod, &request); err != nil {
			return err
		}
	}
	return nil
}

func splitElements[Element any](elements []Element, maxCount int) (first, rest []Element) {
	count := min(len(elements), maxCount)
	return elements[:count], elements[count:]
}

// LookUpDownloadedTraces returns once the ledger has the subjects that the stored link rows give to
// the traces of all downloads. Those link rows can then expire.
func (c *Client) LookUpDownloadedTraces(ctx context.Context) error {
	_, err := ledger.CallLeader(ctx, c.control, traceLookupTimeout, lookUpTracesMethod, &struct{}{})
	return err
}
