package ingest

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

const (
	erasedRiderCount = 40
	firstErasedRider = 48213000
)

func listIdentities(first, count int, suffix string) (bodies []string) {
	for index := range count {
		bodies = append(bodies, fmt.Sprint("user.id=", first+index, suffix))
	}
	return bodies
}

// postDividedTrace posts the logs of one trace to a leader that takes 10 at a time, and at most maxRowCount with
// the evidence. It returns an error if a batch with evidence has another verdict for erasedBody than all logs together.
func postDividedTrace(t *testing.T, maxRowCount int, erasedBody string, otherBodies []string) (violation error) {
	var rows []record.Row
	for _, body := range slices.Concat([]string{erasedBody}, slices.Repeat([]string{"step"}, 12), otherBodies) {
		rows = append(rows, record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, body)})
	}
	config := Config{CommitLinkTombstones: func(context.Context, cluster.PartitionID, string, logpos.Sequence, time.Time) error { return nil }}
	runSimulated(t, config, func(t *testing.T, f *fixture) {
		tombstones := tombstonetest.OpenSet(t, f.env, "tombstones")
		matcher := tombstones.View().Matcher()
		for index := range erasedRiderCount {
			digest, err := matcher.DigestSubject("user.id", fmt.Sprint(firstErasedRider+index))
			require.NoError(t, err)
			tombstonetest.ApplyErasure(t, tombstones, digest)
		}
		f.service.config.GetTombstones, f.service.config.View.Map().ClusterVersion = tombstones.View, version.Version(3)
		erasedKey := matcher.AppendNamedSubjects(nil, &rows[0])[0].Key
		decideLink := func(rows []record.Row) link.Verdict {
			var owners []record.Owner
			for index := range rows {
				for _, owner := range matcher.AppendNamedSubjects(nil, &rows[index]) {
					if sequence, isErased, _ := tombstones.View().Lookup(owner.Digest); isErased {
						owner = link.NewPendingMarker(owner.Key, sequence)
					}
					owners = link.AddOwner(owners, owner)
				}
			}
			return matcher.KeyGroups().DecideLink(owners, erasedKey)
		}
		expected := decideLink(rows)
		leader := &limitedLeader{digestsByID: map[protocol.Digest]protocol.Digest{}, maxRecordCount: 10, maxStoredCount: 1000}
		f.reply = func(ctx context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			var batch record.Batch
			parsed, err := request.DecodeRows(&batch)
			if err != nil {
				return nil, err
			} else if len(batch.Rows) > maxRowCount {
				return nil, status.Errorf(status.TooLarge, "the batch has too many subjects")
			}
			if request.RecordCount == 0 && parsed.RejectedRowCount > 0 && decideLink(batch.Rows) != expected &&
				slices.ContainsFunc(batch.Rows, func(row record.Row) bool { return bytes.Equal(row.Body, rows[0].Body) }) {
				t.Errorf("incomplete evidence has %q, expected no erased subject", erasedBody)
			}
			response, err := leader.appendBatch(ctx, request)
			// A record needs no evidence in its own batch, if the first batch has logged that.
			isExempt := request.RecordCount <= 1 && parsed.RejectedRowCount == 0 && len(leader.digestsByID) > 1
			if err != nil || isExempt || violation != nil {
				return response, err
			}
			if verdict := decideLink(batch.Rows); verdict != expected {
				violation = fmt.Errorf("a part with %d records has the verdict %d, expected %d", request.RecordCount, verdict, expected)
			}
			return response, err
		}
		body := otlp.AppendRequest(nil, record.Logs, rows)
		if f.requireStatus(http.StatusOK, "/v1/logs", body, splitHeader, "true"); violation != nil {
			return
		}
		// The retry selects other evidence.
		digest, err := matcher.DigestSubject("user.id", "59990020")
		require.NoError(t, err)
		tombstonetest.ApplyErasure(t, tombstones, digest)
		expected = decideLink(rows)
		if f.requireStatus(http.StatusOK, "/v1/logs", body, splitHeader, "true"); int(leader.storedCount) != len(rows) {
			t.Errorf("%d records are stored, expected %d", leader.storedCount, len(rows))
		}
	})
	return violation
}

func TestEachPartOfATraceHasTheVerdictOfTheWhole(t *testing.T) {
	const identity, mention = "user.id=48213000", "cache miss user_48213000"
	nineRiders := listIdentities(59990020, link.MaxValueCount+1, "")
	for name, current := range map[string]struct {
		maxRowCount int
		erasedBody  string
		otherBodies []string
	}{
		"no veto":                          {100, mention, nil},
		"veto":                             {100, mention, nineRiders[:1]},
		"veto by an erased rider":          {100, mention, listIdentities(firstErasedRider+1, 1, "")},
		"eight riders":                     {100, identity, nineRiders[1:]},
		"nine riders":                      {100, identity, nineRiders},
		"nine riders after erased ones":    {100, identity, slices.Concat(listIdentities(firstErasedRider, erasedRiderCount, ""), nineRiders)},
		"no room for a record beside them": {1 + len(nineRiders), identity, nineRiders},
	} {
		if err := postDividedTrace(t, current.maxRowCount, current.erasedBody, current.otherBodies); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEvidenceKeepsTheSmallestRecordOfEachValue(t *testing.T) {
	var values []evidenceValue
	for byteCount := 100; byteCount > 0; byteCount-- {
		values = addValue(values, evidenceValue{record.SubjectDigest{byte(byteCount / 2)}, &evidenceRecord{byteCount: byteCount}})
	}
	for index, value := range values {
		if expected := max(2*index, 1); len(values) != maxEvidenceValueCount || value.source.byteCount != expected {
			t.Fatalf("value %d of %d has a record of %d bytes, expected %d", index, len(values), value.source.byteCount, expected)
		}
	}
}

func TestEvidenceBeyondItsLimitsSharesATrace(t *testing.T) {
	padding := strings.Repeat(" ", maxEvidenceBytes/link.MaxValueCount)
	violation := postDividedTrace(t, 100, "user.id=48213000", listIdentities(59990020, link.MaxValueCount+1, padding))
	require.ExpectFailure(t, "the parts of a trace lack the identities that are only in very large records", violation)
}

func TestSelectionOfEvidenceScansFewSubjectsAtATime(t *testing.T) {
	const identityCount, rowCount = 16, 75_000
	var resource []byte
	for index := range identityCount {
		value := wire.AppendBytes(nil, 1, fmt.Sprint(59990020+index))
		resource = wire.AppendBytes(resource, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, "user.id"), 2, value))
	}
	resource = wire.AppendBytes(nil, 1, resource)
	body := otlp.AppendRequest(nil, record.Logs, slices.Repeat([]record.Row{{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Resource: resource}}, rowCount))
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		slicer, err := otlp.NewSlicer(record.Logs, body)
		require.NoError(t, err)
		splitter := &requestSplitter{memory: &reservation{budget: &f.service.budget}, request: submission{signal: record.Logs}, slicer: slicer}
		defer splitter.memory.release()
		selector := &evidenceSelector{splitter: splitter, view: tombstonetest.OpenSet(t, f.env, "tombstones").View(), values: map[valueGroup][]evidenceValue{}}
		require.NoError(t, selector.scanRange(t.Context(), otlp.AllKeys))
		if valueCount := len(selector.values[valueGroup{traceID: [16]byte{1}, key: link.PersonKey}]); valueCount != identityCount {
			t.Errorf("the evidence has %d values, expected %d", valueCount, identityCount)
		}
		if namingCount := cap(selector.namings); namingCount > 2*maxScannedProbeCount {
			t.Errorf("the scan has held %d namings, expected at most %d", namingCount, 2*maxScannedProbeCount)
		}
	})
}

func TestEvidenceComesFromEveryChunkOfAPart(t *testing.T) {
	for _, paddingBytes := range []int{chunkBytes / 4, chunkBytes} {
		riders := listIdentities(59990020, link.MaxValueCount+1, strings.Repeat(" ", paddingBytes))
		require.NoError(t, postDividedTrace(t, 100, "user.id=48213000", riders))
	}
}
