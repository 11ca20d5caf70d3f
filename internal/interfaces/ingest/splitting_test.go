package ingest

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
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
