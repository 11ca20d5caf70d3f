package ingest

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// limitedLeader deduplicates by ID, and refuses a new batch above maxRecordCount.
type limitedLeader struct {
	digestsByID map[protocol.Digest]protocol.Digest
	// The leader is unavailable once it has maxStoredCount records.
	maxRecordCount, maxStoredCount, storedCount uint32
	// partCount counts the responses with pending markers.
	partCount int
}

func (l *limitedLeader) appendBatch(_ context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
	digest, isUsed := l.digestsByID[request.ID]
	switch {
	case isUsed && digest != request.PayloadDigest:
		return nil, status.Errorf(status.Conflict, "the ID is used")
	case isUsed:
	case request.RecordCount > l.maxRecordCount:
		return nil, status.Errorf(status.TooLarge, "the batch has too many subjects")
	case l.storedCount >= l.maxStoredCount:
		return nil, status.Errorf(status.Unavailable, "the disk is full")
	default:
		l.digestsByID[request.ID], l.storedCount = request.PayloadDigest, l.storedCount+request.RecordCount
	}
	response := &protocol.AppendResponse{Replayed: isUsed, RecordCount: request.RecordCount}
	if request.RecordCount > 0 {
		response.PendingMarkers, l.partCount = "markers", l.partCount+1
	}
	return response, nil
}

func TestRetryOfASplitRequestStoresEachRecordOnce(t *testing.T) {
	const recordCount = 100
	for _, signal := range record.Signals {
		for _, encoding := range []string{"identity", "gzip"} {
			commitCount := 0
			config := Config{CommitLinkTombstones: func(context.Context, cluster.PartitionID, string, logpos.Sequence, time.Time) error {
				commitCount++
				return nil
			}}
			runSimulated(t, config, func(t *testing.T, f *fixture) {
				leader := &limitedLeader{digestsByID: map[protocol.Digest]protocol.Digest{}, maxRecordCount: 10, maxStoredCount: 30}
				f.reply = leader.appendBatch
				path, body, headers := getHTTPPath(signal), generateBody(signal, recordCount), []string{"Content-Encoding", encoding, splitHeader, "true"}
				if encoding == "gzip" {
					var compressed bytes.Buffer
					writer := gzip.NewWriter(&compressed)
					_, err := writer.Write(body)
					require.NoError(t, errors.Join(err, writer.Close()))
					body = compressed.Bytes()
				}
				f.requireStatus(http.StatusRequestEntityTooLarge, path, body, headers[:2]...)
				f.requireStatus(http.StatusServiceUnavailable, path, body, headers...)
				// Under new rules the whole request is within the limit.
				leader.maxRecordCount, leader.maxStoredCount = recordCount, 2*recordCount
				f.requireStatus(http.StatusOK, path, body, headers...)
				if reply := f.requireStatus(http.StatusOK, path, body, headers...); reply.header.Get("Idempotent-Replayed") != "true" {
					t.Errorf("the last retry has the headers %v, expected a replay", reply.header)
				}
				if leader.storedCount != recordCount || commitCount != leader.partCount {
					t.Errorf("%d records are stored and %d markers committed, expected %d and %d", leader.storedCount, commitCount, recordCount, leader.partCount)
				}
			})
		}
	}
}

func TestSplitEndsAtARecordBeyondTheLimits(t *testing.T) {
	runSimulated(t, Config{}, func(_ *testing.T, f *fixture) {
		f.reply = (&limitedLeader{digestsByID: map[protocol.Digest]protocol.Digest{}, maxStoredCount: 1}).appendBatch
		f.requireStatus(http.StatusRequestEntityTooLarge, "/v1/logs", generateBody(record.Logs, 5), splitHeader, "true")
	})
}

// countDividedTraces posts 100 records of traceCount interleaved traces to a leader that takes 10 at a time.
// Every third record has its trace ID in an attribute.
func countDividedTraces(t *testing.T, signal record.Signal, traceCount int) int {
	const recordCount = 100
	partsByTrace, isDivided := map[[16]byte]protocol.Digest{}, map[[16]byte]bool{}
	config := Config{CommitLinkTombstones: func(context.Context, cluster.PartitionID, string, logpos.Sequence, time.Time) error { return nil }}
	runSimulated(t, config, func(t *testing.T, f *fixture) {
		leader := &limitedLeader{digestsByID: map[protocol.Digest]protocol.Digest{}, maxRecordCount: 10, maxStoredCount: 2 * recordCount}
		f.reply = func(ctx context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			response, err := leader.appendBatch(ctx, request)
			if err != nil {
				return nil, err
			}
			var batch record.Batch
			_, err = request.DecodeRows(&batch)
			otlp.ResolveTraceIDs(batch.Rows)
			for _, row := range batch.Rows {
				if id, isFound := partsByTrace[row.TraceID]; isFound && id != request.ID {
					isDivided[row.TraceID] = true
				}
				partsByTrace[row.TraceID] = request.ID
			}
			return response, err
		}
		rows := make([]record.Row, recordCount)
		for index := range rows {
			row := &rows[index]
			*row = record.Row{Signal: signal, Time: 1, TraceID: [16]byte{1, byte(index % traceCount)}}
			if index%3 == 0 {
				attribute := wire.AppendBytes(wire.AppendBytes(nil, 1, "trace_id"), 2, wire.AppendBytes(nil, 1, hex.EncodeToString(row.TraceID[:])))
				row.TraceID, row.Attributes = [16]byte{}, wire.AppendBytes(nil, 1, attribute)
			}
		}
		f.requireStatus(http.StatusOK, getHTTPPath(signal), otlp.AppendRequest(nil, signal, rows), splitHeader, "true")
		if len(partsByTrace) != traceCount || leader.storedCount != recordCount {
			t.Errorf("%d records of %d traces are stored, expected %d of %d", leader.storedCount, len(partsByTrace), recordCount, traceCount)
		}
	})
	return len(isDivided)
}

// An identity vetoes a mention only in the same batch or a later one.
func TestSplitKeepsTheRecordsOfATraceInOnePart(t *testing.T) {
	for _, signal := range []record.Signal{record.Traces, record.Logs} {
		if dividedCount := countDividedTraces(t, signal, 25); dividedCount > 0 {
			t.Errorf("%d traces of %v are in several parts, expected none", dividedCount, signal)
		}
	}
}

func TestSplitStoresNothingOfAnUndecodableRequest(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		f.reply = func(_ context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			t.Errorf("the leader has received %d records, expected no batch", request.RecordCount)
			return &protocol.AppendResponse{}, nil
		}
		const truncatedBody = "\x2a\x7f"
		records := wire.AppendBytes(bytes.Repeat(wire.AppendBytes(nil, 2, ""), otlp.MaxRowCount), 2, truncatedBody)
		f.requireStatus(http.StatusBadRequest, "/v1/logs", wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 2, records)), splitHeader, "true")
	})
}
