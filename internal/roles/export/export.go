// Package export writes the result of a query to files and keeps those files
// free of erased subjects. The catalog, in the control group, names the holder
// of each export: the one node whose Manager has its files. A Client reaches
// both from any node.
//
// Invariants:
//   - A part is served only after it has been checked against a tombstone view
//     that covers the sequence of the reader.
//   - The content behind a part ID never changes. A part that holds an erased
//     record is withdrawn, filtered into a part with a new ID, and removed.
//   - Rows are filtered against the newest view while the lock of their part is
//     held, and a sweep takes each such lock. So no row that is stamped below
//     the watermark reaches the disk (I7).
//   - Filters stay in the memory of the holder and the controllers. The holder
//     writes neither them nor a subject digest (I10).
//   - The ledger has the subjects and traces of a part before its first byte is served.
//
// docs/internals/format/export.md describes the files.
package export

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/query"
)

// The limits of exports.
const (
	// Lifetime is the time from the creation of an export to its expiry.
	Lifetime = 24 * time.Hour
	// DefaultRowsPerPart keeps the replacement of one part well under a second.
	DefaultRowsPerPart = 125_000
	// MinRowsPerPart and MaxRowsPerPart bound Request.RowsPerPart.
	MinRowsPerPart = 10
	MaxRowsPerPart = 1_000_000
	// MaxPartCount is the most parts of one export.
	MaxPartCount = 10_000
	// MaxRunningCount is the most exports that one node writes at once.
	MaxRunningCount = 8
	// MaxHeldCount is the most exports that one node holds.
	MaxHeldCount = 256
	// MaxHeldRowCount is the most rows that one node holds. Each costs 2 to
	// 6 bytes of memory.
	MaxHeldRowCount = 100_000_000
)

// Request describes a new export.
type Request struct {
	Query query.Query `json:"query"`
	// Format is client.FormatParquet or client.FormatOTLPJSON.
	Format string `json:"format"`
	// RowsPerSecond limits the rate of writing, unless it is 0.
	RowsPerSecond int `json:"rows_per_second"`
	// RowsPerPart is the intended size of a part. A part has up to about twice as many.
	RowsPerPart int `json:"rows_per_part"`
	// Sequence is the ledger sequence of the reader that files the request.
	Sequence logpos.Sequence `json:"sequence"`
	// PartitionCount is the number of partitions that this reader knows. Client.Create sets it.
	PartitionCount int `json:"partition_count"`
	// Caller is the name of the token, for the audit log.
	Caller string `json:"caller"`
}

func (r *Request) validate() error {
	switch {
	case r.Format != client.FormatParquet && r.Format != client.FormatOTLPJSON:
		return status.Errorf(status.InvalidArgument, "format must be %s or %s", client.FormatParquet, client.FormatOTLPJSON)
	case r.RowsPerSecond < 0:
		return status.Errorf(status.InvalidArgument, "rows_per_second is %d, expected a positive number", r.RowsPerSecond)
	case r.RowsPerPart < MinRowsPerPart || r.RowsPerPart > MaxRowsPerPart:
		return status.Errorf(status.InvalidArgument, "rows_per_part is %d, expected %d to %d", r.RowsPerPart, MinRowsPerPart, MaxRowsPerPart)
	}
	return nil
}

// PartInfo describes the file of one finished part.
type PartInfo struct {
	ID        string `json:"id"`
	RowCount  int64  `json:"row_count"`
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
}

// progress is what the holder knows of an export.
type progress struct {
	// IsReady is set if Parts is a whole revision that is checked to the
	// sequence of the request.
	IsReady                bool  `json:"is_ready"`
	WithdrawnRevisionCount int   `json:"withdrawn_revision_count"`
	RowCount               int64 `json:"row_count"`
	EstimatedRowCount      int64 `json:"estimated_row_count"`
	// Outage names a partition that the export waits for, and the cause.
	Outage string     `json:"outage,omitempty"`
	Parts  []PartInfo `json:"parts"`
	// Failure is set if the export has failed.
	Failure string `json:"failure"`
}

type exportRequest struct {
	ID       string          `json:"id"`
	Sequence logpos.Sequence `json:"sequence"`
}

type partRequest struct {
	exportRequest
	PartID string `json:"part_id"`
	// IsRecheck is set for a download in progress, which no later provisional entry delays.
	IsRecheck bool `json:"is_recheck"`
	// IsDownload makes the holder record durably that the part leaves the cluster.
	IsDownload bool `json:"is_download"`
	// Caller is the name of the token that downloads.
	Caller string `json:"caller"`
	// Offset is the first byte that readMethod returns.
	Offset int64 `json:"offset"`
}

// The methods of a holder. It answers status.NotFound for an export that it lacks.
var (
	startMethod    = transport.NewMethod[Request, entry]("export.start")
	describeMethod = transport.NewMethod[exportRequest, progress]("export.describe")
	destroyMethod  = transport.NewMethod[exportRequest, struct{}]("export.destroy")
	checkMethod    = transport.NewMethod[partRequest, PartInfo]("export.check_part")
	readMethod     = transport.NewStreamMethod[partRequest]("export.read_part")
)

var (
	errUnknownExport = status.Errorf(status.NotFound, "no export has this ID")
	errUnknownPart   = status.Errorf(status.NotFound, "the export has no part with this ID")
	errWithdrawn     = status.Errorf(status.Gone, "the part was withdrawn: read the export again for its current parts")
)

// newExportID returns 28 hexadecimal digits that sort by now.
func newExportID(now time.Time) string {
	id := binary.BigEndian.AppendUint64(nil, uint64(now.UnixMilli()))
	return hex.EncodeToString(binary.BigEndian.AppendUint64(id, platform.RandomUint64())[2:])
}

// newPartID returns a random ID with a checksum. The checksum tells a withdrawn
// part from a mistyped ID, without a list of all former parts.
func newPartID(exportID string) string {
	return formatPartID(exportID, fmt.Sprintf("%016x", platform.RandomUint64()))
}

func formatPartID(exportID, random string) string {
	return random + hex.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(xxh3.HashString(exportID+random))))
}

func isPartID(exportID, partID string) bool {
	const randomDigits = 16
	return len(partID) > randomDigits && formatPartID(exportID, partID[:randomDigits]) == partID
}
