package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDroppedRecordLogsNoDigestUnderAMergedKey(t *testing.T) {
	set := openTombstones(t)
	digestRider := func(value string) record.SubjectDigest {
		digest, err := set.View().Matcher().DigestSubject("user.id", value)
		require.NoError(t, err)
		return digest
	}
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"user.hash"}}}})
	require.NoError(t, err)
	require.NoError(t, set.Apply(tombstone.Delta{
		Through: 2, Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: digestRider("r-1")}}, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: rules}},
	}))
	var leader inspection
	require.NoError(t, leader.load(&AppendRequest{Signal: record.Logs, Body: otlp.AppendRequest(nil, record.Logs, []record.Row{
		{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, int(record.StringValue), "user.id=r-1 user.id=r-2")},
	})}))
	require.NoError(t, leader.filter(set.View(), time.Second))
	var logged record.Batch
	require.NoError(t, record.DecodeBatch(&logged, leader.droppedLinks))
	if expected := []record.Owner{link.NewPendingMarker(0, 1), {Digest: digestRider("r-2")}}; len(logged.Rows) != 1 || !slices.Equal(logged.Rows[0].Owners, expected) {
		t.Errorf("link rows = %+v, expected one with the owners %v", logged.Rows, expected)
	}
}
