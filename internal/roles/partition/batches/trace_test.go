package batches

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	riderID      = "rider-48213007"
	traceIDText  = "5b8efff798038103d269b633813fc60c"
	riderKeyJSON = `{"key":"user.id","value":{"stringValue":"` + riderID + `"}}`
)

func openTombstonesBeforeUpgrade(t *testing.T) *tombstone.Set {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := tombstone.OpenWithOptions(env, "/tombstones", [32]byte{1}, tombstone.Options{GetInitialMatcherVersion: func() int { return 0 }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	return set
}

func digestRider(t *testing.T, set *tombstone.Set) record.SubjectDigest {
	digest, err := set.View().Matcher().DigestSubject("user.id", riderID)
	require.NoError(t, err)
	return digest
}

// replicateRequest returns the batch of the leader and that of a follower. The first attempt of the leader may exceed its probe limit.
func replicateRequest(t *testing.T, set *tombstone.Set, request *protocol.AppendRequest) (*Decoded, *Linked) {
	leader, follower := &Decoded{Linked: Linked{ProbeLimit: 1}}, new(Linked)
	require.NoError(t, leader.Load(request, nil))
	err := leader.Filter(set.View(), time.Second)
	if leader.ProbeLimit = 0; status.Is(err, status.TooLarge) {
		err = leader.Filter(set.View(), time.Second)
	}
	require.NoError(t, err)
	entry, err := logentry.Decode(leader.EncodeEntry(request, &idempotency.Record{}))
	require.NoError(t, err)
	require.NoError(t, (&Logged{Payload: entry.Payload, DroppedLinks: entry.DroppedLinks}).Decode(follower, set.View(), set.View().Stamp()))
	return leader, follower
}

func forwardRequest(t *testing.T, request protocol.AppendRequest) *protocol.AppendRequest {
	encoded, err := request.AppendBinary(nil)
	require.NoError(t, err)
	forwarded := new(protocol.AppendRequest)
	require.NoError(t, forwarded.UnmarshalBinary(encoded))
	return forwarded
}

func hasOnlyOwner(batch *Linked, owner record.Owner) bool {
	return len(batch.linkRows) == 1 && slices.Equal(batch.linkRows[0].Owners, []record.Owner{owner})
}

func TestRejectedRecordLinksItsTrace(t *testing.T) {
	current, erased, outdated := openTombstones(t), openTombstones(t), openTombstonesBeforeUpgrade(t)
	require.NoError(t, erased.Apply(tombstone.Delta{Through: 1, Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: digestRider(t, erased)}}}))
	deepValue := strings.Repeat(`{"arrayValue":{"values":[`, 70) + strings.Repeat("]}}", 70)
	for index, root := range []struct{ resource, scope, fields string }{
		{fields: `"parentSpanId":"0","attributes":[` + riderKeyJSON + `]`},
		{fields: `"startTimeUnixNano":"soon","attributes":[7,` + riderKeyJSON + `]`},
		{fields: `"links":[{"traceId":"17"}],"name":"GET /users/` + riderID + `"`},
		{fields: `"attributes":[{"key":"deep","value":` + deepValue + `},` + riderKeyJSON + `]`},
		{fields: `"attributes":[` + strings.Repeat(`{"key":"a"},`, otlp.MaxAttributeCount) + riderKeyJSON + `]`},
		{fields: `"attributes":[{"key":"user.id","value":{"intValue":"` + riderID + `"}}]`},
		{fields: `"attributes":[{"key":"user.id","value":"` + riderID + `"}]`},
		{fields: `"attributes":{"user.id":"` + riderID + `"}`},
		{fields: `"spanId":"x","events":[{"attributes":[` + riderKeyJSON + `]}]`},
		{fields: `"spanId":"x"`, resource: `{"attributes":[` + riderKeyJSON + `]}`},
		{fields: `"name":"root"`, resource: `{"droppedAttributesCount":-1,"attributes":[` + riderKeyJSON + `]}`},
		{fields: `"attributes":[{"key":"user.id","value":{"stringValue":"` + riderID + `","boolValue":true}}]`},
		{fields: `"attributes":[{"key":"user.id","value":{"intValue":0,"boolValue":true,"stringValue":"` + riderID + `"}}]`},
		{fields: `"attributes":[{"key":"user.id","value":{"stringValue":"","intValue":"` + riderID + `"}}]`},
		{fields: `"attributes":[{"key":"a","value":{"kvlistValue":{"values":[` + riderKeyJSON + `]},"stringValue":"b"}}]`},
		{fields: `"traceId":"","attributes":[{"key":"trace_id","value":{"stringValue":"` + traceIDText + `","intValue":1}},` + riderKeyJSON + `]`},
		{fields: `"traceId":"","attributes":[{"key":"trace_id","value":{"intValue":1,"stringValue":"` + traceIDText + `"}},` + riderKeyJSON + `]`},
		{fields: `"status":{"message":{"user_id":"` + riderID + `"}}`},
		{fields: `"name":"root"`, resource: `[` + riderKeyJSON + `]`},
		{fields: `"name":"root"`, resource: `"user.id=` + riderID + `"`},
		{fields: `"name":"root"`, resource: `[` + riderKeyJSON + `],"schemaUrl":1`},
		{fields: `"name":"root"`, resource: `null,"schemaUrl":1,"resource":[` + riderKeyJSON + `]`},
		{fields: `"name":"root"`, scope: `[` + riderKeyJSON + `]`},
	} {
		const format = `{"resource":%s,"scopeSpans":[{"scope":%s,"spans":[{"traceId":"` + traceIDText + `",%s}]}]}`
		body, err := otlp.ConvertJSON(record.Traces, fmt.Appendf(nil, `{"resourceSpans":[`+format+","+format+"]}",
			cmp.Or(root.resource, "{}"), cmp.Or(root.scope, "{}"), root.fields, "{}", "{}", `"name":"child"`))
		require.NoError(t, err)
		local := protocol.AppendRequest{Signal: record.Traces, Body: body, SendsRejectedRows: true}
		for _, request := range []*protocol.AppendRequest{&local, forwardRequest(t, local)} {
			leader, follower := replicateRequest(t, current, request)
			if len(follower.Batch.Rows) != 1 || leader.Parsed.RejectedCount != 1 || !hasOnlyOwner(follower, record.Owner{Digest: digestRider(t, current)}) {
				t.Errorf("root %d: %d rows, %d rejections and the link rows %v, expected the child and the rider", index, len(follower.Batch.Rows), leader.Parsed.RejectedCount, follower.linkRows)
			}
			leader, follower = replicateRequest(t, erased, request)
			if len(follower.Batch.Rows) != 0 || leader.ErasedCount != 1 || leader.DroppedCount != 0 || !hasOnlyOwner(follower, link.NewPendingMarker(0, 1)) {
				t.Errorf("root %d, erased: %d rows, %d erased and the link rows %v, expected an erased child and a marker", index, len(follower.Batch.Rows), leader.ErasedCount, follower.linkRows)
			}
			if _, follower = replicateRequest(t, outdated, request); len(follower.Batch.Rows) != 1 || len(follower.linkRows) != 0 {
				t.Errorf("root %d, before the upgrade: %d rows and %d link rows, expected only the child", index, len(follower.Batch.Rows), len(follower.linkRows))
			}
		}
		// An earlier release would store every row of the message.
		var sent record.Batch
		local.SendsRejectedRows = false
		require.NoError(t, record.DecodeBatch(&sent, forwardRequest(t, local).Rows.Payload))
		if len(sent.Rows) != 1 {
			t.Errorf("root %d: the message for an earlier release has %d rows, expected 1", index, len(sent.Rows))
		}
	}
}

func TestRejectedRecordLinksNoOtherTrace(t *testing.T) {
	const attributes = `"attributes":[` + riderKeyJSON + `]`
	for _, group := range []string{
		`"scopeSpans":[{"spans":[{"spanId":"x","attributes":[{"key":"trace_id","value":{"arrayValue":{"values":[{"stringValue":"` + traceIDText + `"}]}}},` + riderKeyJSON + `]}]}]`,
		`"resource":[],"schemaUrl":1,"scopeSpans":[{"spans":{` + attributes + `}},{"spans":[{"traceId":"` + traceIDText + `"}]}]`,
		`"scopeSpans":[{"scope":[` + riderKeyJSON + `],"spans":[{}]},{"spans":[{"traceId":"` + traceIDText + `"}]}]`,
		`"resource":[` + riderKeyJSON + `],"scopeSpans":[{"spans":[{}]}]`,
	} {
		body, err := otlp.ConvertJSON(record.Traces, []byte(`{"resourceSpans":[{`+group+`},{"scopeSpans":[{"spans":[{"traceId":"`+traceIDText+`"}]}]}]}`))
		require.NoError(t, err)
		leader, follower := replicateRequest(t, openTombstones(t), &protocol.AppendRequest{Signal: record.Traces, Body: body, SendsRejectedRows: true})
		if leader.Parsed.RejectedCount == 0 || len(follower.linkRows) != 0 {
			t.Errorf("%s: %d rejections and the link rows %v, expected a rejection and no link row", group, leader.Parsed.RejectedCount, follower.linkRows)
		}
	}
}

func TestFollowerGetsTheResolvedTraceID(t *testing.T) {
	line := `{"trace_id":"` + traceIDText + `","user_id":"` + riderID + `"}`
	local := protocol.AppendRequest{Signal: record.Logs, Body: otlp.AppendRequest(nil, record.Logs,
		slices.Repeat([]record.Row{{Signal: record.Logs, Time: 1, Body: wire.AppendBytes(nil, int(record.StringValue), line)}}, 20))}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(local.Body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	for _, request := range []*protocol.AppendRequest{&local, forwardRequest(t, local), {Signal: record.Logs, Body: local.Body, Gzip: compressed.Bytes()}} {
		set := openTombstones(t)
		if _, follower := replicateRequest(t, set, request); fmt.Sprintf("%x", follower.Batch.Rows[19].TraceID) != traceIDText || !hasOnlyOwner(follower, record.Owner{Digest: digestRider(t, set)}) {
			t.Errorf("trace ID %x and link rows %v, expected %s with the rider", follower.Batch.Rows[19].TraceID, follower.linkRows, traceIDText)
		}
		if _, follower := replicateRequest(t, openTombstonesBeforeUpgrade(t), request); follower.Batch.Rows[0].CanLink() {
			t.Error("the record has a trace before the upgrade")
		}
	}
}

func FuzzRejectedRecord(f *testing.F) {
	for _, fields := range []string{`"spanId":"0","traceId":"` + traceIDText + `","attributes":[7,` + riderKeyJSON + `,{"key":"a","value":{"kvlistValue":{"values":{"user_id":1}}}}]`,
		`"flags":[],"body":{"stringValue":"{\"trace_id\":\"` + traceIDText + `\"}"},"attributes":{"user.id":7}`,
		`"traceId":"` + traceIDText + `","body":{"stringValue":"a","intValue":"b","arrayValue":{"values":[{"intValue":1,"boolValue":true}]}}}],"scope":[` + riderKeyJSON + `],"logRecords":[{`} {
		body := []byte(`{"resourceLogs":[{"resource":{"attributes":[` + riderKeyJSON + `]},"scopeLogs":[{"logRecords":[{},{` + fields + `}]}]}]}`)
		converted, err := otlp.ConvertJSON(record.Logs, body)
		require.NoError(f, err)
		f.Add(body)
		f.Add(converted)
	}
	set := openTombstones(f)
	f.Fuzz(func(t *testing.T, body []byte) {
		if converted, err := otlp.ConvertJSON(record.Logs, body); err == nil {
			body = converted
		}
		for _, signal := range record.Signals {
			var accepted record.Batch
			if _, err := otlp.Parse(&accepted, signal, body); err != nil {
				continue
			}
			otlp.ResolveTraceIDs(accepted.Rows)
			_, follower := replicateRequest(t, set, forwardRequest(t, protocol.AppendRequest{Signal: signal, Body: body, SendsRejectedRows: true}))
			if !bytes.Equal(otlp.AppendRequest(nil, signal, follower.Batch.Rows), otlp.AppendRequest(nil, signal, accepted.Rows)) {
				t.Errorf("the entry has other %s than the accepted ones", signal)
			}
		}
	})
}

func TestLinkTombstoneOfAnIDInHexDropsAReplayAfterTheUpgrade(t *testing.T) {
	set, storedID := openTombstonesBeforeUpgrade(t), [16]byte([]byte("d269b633813fc60c"))
	rider, view := digestRider(t, set), set.View()
	rules := view.Matcher().Rules().ApplyUpgrade(subject.Upgrade{Version: 3, MatcherVersion: subject.TraceMatcherVersion, LegacyEnd: new(logpos.Sequence)})
	require.NoError(t, set.Apply(tombstone.Delta{Through: 1, Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: rider}}}))
	require.NoError(t, set.Apply(tombstone.Delta{After: 1, Through: 2, Links: []tombstone.Link{
		{Sequence: 2, Erasure: 1, Owner: record.Owner{Digest: rider}, Trace: view.Digester().DigestTrace(&storedID)},
	}}))
	require.NoError(t, set.Apply(tombstone.Delta{After: 2, Through: 3, RuleChanges: []tombstone.RuleChange{{Sequence: 3, Rules: rules}}}))
	rows := []record.Row{{Signal: record.Logs, Time: 1, TraceID: [16]byte([]byte("d269b633813fc60d"))}, {Signal: record.Logs, Time: 1, TraceID: storedID}}
	leader, follower := replicateRequest(t, set, &protocol.AppendRequest{Signal: record.Logs, Body: otlp.AppendRequest(nil, record.Logs, rows)})
	if len(follower.Batch.Rows) != 1 || follower.Batch.Rows[0].TraceID[15] != 0x0d || leader.ErasedCount != 1 {
		t.Errorf("the rows %v and %d erased, expected only the record of the other trace", follower.Batch.Rows, leader.ErasedCount)
	}
}
