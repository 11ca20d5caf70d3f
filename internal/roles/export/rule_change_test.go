package export

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestExportBeforeARuleChangeFailsByItsLowestRetention(t *testing.T) {
	examined := &part{stamp: watermark.Stamp{Sequence: 1, Rules: 1}, filter: &subjectFilter{}}
	examined.filter.anonymousTraces.add(1)
	config := Config{Directory: "/exports", GetUptime: func() time.Duration { return 48 * time.Hour }}
	manager := &Manager{env: platform.NewSystemEnv(), config: config, ctx: t.Context()}
	manager.env.FS = vfs.NewMem()
	created := manager.newHeldExport("x-1", record.Logs, "parquet")
	created.oldestArrival = new(time.Hour)
	require.NoError(t, errors.Join(platform.CreateDirectory(manager.env.FS, created.directory), created.writeManifest(t.Context(), true)))
	for index, restart := range []struct {
		retention, storedRetention time.Duration
		expected                   error
	}{{720 * time.Hour, 0, nil}, {24 * time.Hour, 0, errOlderRules}, {24 * time.Hour, 720 * time.Hour, errOlderRules}, {720 * time.Hour, 24 * time.Hour, errOlderRules}} {
		manager.config.Retention, created.minRetention = settings.Fixed(restart.retention), restart.storedRetention
		require.NoError(t, created.writeManifest(t.Context(), true))
		loaded, err := manager.loadExport(created.id)
		require.NoError(t, err)
		if err := loaded.checkOwnerRulesLocked(examined); !errors.Is(err, restart.expected) {
			t.Errorf("checkOwnerRulesLocked = %v after restart %d with a retention of %v, expected %v", err, index, restart.retention, restart.expected)
		}
	}
}

// The holder applies the erasure and the later rule at once, as after a restart.
func TestLaterRuleKeepsNoExportedRowFromAnEarlierErasure(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := tombstone.Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	defer set.Close()
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}, OtherPartyKeys: []string{"driver.id"}})
	require.NoError(t, err)
	earlier, later := record.Owner{Digest: record.SubjectDigest{1}}, record.Owner{Digest: record.SubjectDigest{2}}
	require.NoError(t, set.Apply(tombstone.Delta{
		Through: 3, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: rules}},
		Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: earlier.Digest}, {Sequence: 3, Digest: later.Digest}},
	}))
	for owner, expectedCount := range map[record.Owner]int{earlier: 0, later: 1} {
		rows := []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, "driver.id=d-1"), Owners: []record.Owner{owner}}}
		set.View().Matcher().SetSubjects(&rows[0])
		// A manifest of 7554404 does not tell whether the row arrived after the rule.
		if kept, _, err := new(localExport).removeErasedRows(slices.Clone(rows), set.View()); len(kept) != 1 || err != nil {
			t.Errorf("an export of an older matcher keeps %d rows of %v with the error %v, expected 1", len(kept), owner, err)
		}
		if kept, _, err := (&localExport{matcherVersion: subject.MatcherVersion}).removeErasedRows(rows, set.View()); len(kept) != expectedCount || err != nil {
			t.Errorf("removeErasedRows keeps %d rows of %v with the error %v, expected %d", len(kept), owner, err, expectedCount)
		}
	}
}
