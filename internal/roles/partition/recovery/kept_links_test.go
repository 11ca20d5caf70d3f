package recovery

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

func TestKeptLinksHaveOnlySubjectsOfTheCurrentRules(t *testing.T) {
	tombstones := tombstonetest.OpenSet(t, platform.Env{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}, "/tombstones")
	traceID := [16]byte{1, 2, 3}
	rows := []record.Row{
		{Signal: record.Logs, TraceID: traceID, Time: 1, Name: []byte("user_id=48213007")},
		{Signal: record.Logs, TraceID: traceID, Time: 2, Name: []byte("user_id=1815")},
	}
	entries := []entryCopy{{Offset: 1, Data: encodeSpilledBatch(&idempotency.Record{}, false, rows)}}
	var links keptLinks
	requireOwnerCount := func(expected int) {
		t.Helper()
		listed, err := links.listRows(tombstones.View(), []record.TraceDigest{tombstones.View().Digester().DigestTrace(&rows[0].TraceID)})
		require.NoError(t, err)
		actual := 0
		for _, row := range listed {
			actual += len(row.Owners)
		}
		if actual != expected {
			t.Errorf("the kept links have %d owners, expected %d", actual, expected)
		}
	}
	links.addEntries(tombstones.View(), entries)
	requireOwnerCount(2)

	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: "[0-9]{8}"}}})
	require.NoError(t, err)
	require.NoError(t, tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
	requireOwnerCount(0)
	links.addEntries(tombstones.View(), entries)
	requireOwnerCount(1)
}
