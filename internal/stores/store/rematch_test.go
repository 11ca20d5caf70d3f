package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// upgradeMatcher appends the rule change after which every stored row is matched again.
func (l *ledger) upgradeMatcher() {
	view := l.set.View()
	sequence := view.Stamp().Sequence + 1
	rules := view.Matcher().Rules().ApplyUpgrade(subject.Upgrade{Version: sequence, MatcherVersion: subject.MatcherVersion, LegacyEnd: new(logpos.Sequence)})
	require.NoError(l.t, l.set.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, RuleChanges: []tombstone.RuleChange{{Sequence: sequence, Rules: rules}}}))
}

// listStoredFingerprints returns those in the raw bytes of the segments and, with includesLocator, of the locator.
func (f *fixture) listStoredFingerprints(includesLocator bool) map[uint64]bool {
	fingerprints := map[uint64]bool{}
	addFingerprint := func(fingerprint uint64) { fingerprints[fingerprint] = true }
	names, err := f.fs.List(storeDirectory)
	require.NoError(f.t, err)
	for _, name := range names {
		path := f.fs.PathJoin(storeDirectory, name)
		if require.NoError(f.t, audit.VisitFile(f.fs, path, audit.Visitor{SubjectFingerprint: addFingerprint})); includesLocator {
			require.NoError(f.t, locator.AuditFile(f.fs, path, addFingerprint))
		}
	}
	return fingerprints
}

// indexWithOlderMatcher sets the subjects of row. One row in differenceInterval lacks them, or has one of obsolete, named or mentioned.
func indexWithOlderMatcher(random *rand.Rand, matcher *subject.Matcher, row *record.Row, differenceInterval int, obsolete []record.SubjectDigest) {
	if matcher.SetSubjects(row); random.IntN(differenceInterval) > 0 {
		return
	}
	if random.IntN(2) == 0 {
		row.Subjects, row.MentionCount, row.InheritedTokenCount = nil, 0, 0
	}
	switch digest := obsolete[random.IntN(len(obsolete))]; random.IntN(3) {
	case 0:
		row.Subjects = slices.Insert(row.Subjects, 0, digest)
	case 1:
		row.Subjects, row.MentionCount = slices.Insert(row.Subjects, len(row.NamedSubjects()), digest), row.MentionCount+1
	}
}

// runMatcherUpgrade stores the rows of seed as an older matcher would, upgrades it, and returns the fingerprints that are left.
func runMatcherUpgrade(t *testing.T, seed uint64, caseRows []record.Row, rewrites bool) (fingerprints map[uint64]bool) {
	random := rand.New(rand.NewPCG(seed, 5))
	config := Config{PageBytes: 256 << random.IntN(4), MaxSegmentRowCount: 1, MinLocatorSegmentCount: 1, MaxBackfillGrowthPercent: unlimitedGrowthPercent}
	runWithStore(t, config, Options{IsDiskLow: func() bool { return rewrites }}, func(t *testing.T, f *fixture) {
		matcher, differenceInterval := f.ledger.set.View().Matcher(), 2<<random.IntN(7)
		var obsolete []record.SubjectDigest
		for number := range 4 {
			obsolete = append(obsolete, f.ledger.digestSubject("user.id", fmt.Sprint("bystander-", number)))
		}
		rows := generateKeylessRows(random, 600)
		for index := range rows {
			if rows[index].Signal = record.Logs; random.IntN(2) == 0 {
				rows[index] = varyRow(random, caseRows[random.IntN(len(caseRows))])
			}
			rows[index].Subjects, rows[index].Position = nil, record.Position{Offset: 1 + logpos.Offset(index/200), Ordinal: uint32(index)}
			indexWithOlderMatcher(random, matcher, &rows[index], differenceInterval, obsolete)
		}
		eraseSubjects := func() {
			digests := []record.SubjectDigest{f.ledger.digestSubject("user.id", formatKeylessID(random.IntN(60)))}
			for range 4 {
				digests = matcher.AppendSubjects(digests, &rows[random.IntN(len(rows))])
			}
			f.ledger.erase(digests...)
		}
		// The stamps claim this erasure, as if the older matcher had kept its rows.
		eraseSubjects()
		for chunk := range slices.Chunk(rows, 200) {
			require.NoError(t, buildRows(f.Store, chunk, chunk[0].Position.Offset, f.ledger.set.View().Stamp()))
		}
		f.rows = rows
		eraseSubjects()
		waitForBackgroundWork()

		resume := f.pauseBackfill()
		f.ledger.upgradeMatcher()
		// Reads share their results with later reads and with the backfill.
		for range random.IntN(3) {
			eraseSubjects()
			requireFullScanResults(t, f.Store, f.rows)
		}
		eraseSubjects()
		resume()
		waitForBackgroundWork()
		f.requireScrubbed()
		requireFullScanResults(t, f.Store, f.rows)
		if written := readCounter(t, f.Store, "written_bytes_total", operationBackfill); (written > 0) != rewrites {
			t.Fatalf("the backfill has rewritten %.0f bytes with rewrites = %t", written, rewrites)
		}

		eraseSubjects()
		f.ledger.erase(obsolete[0])
		waitForBackgroundWork()
		f.requireScrubbed()
		if f.listStoredFingerprints(true)[segment.FingerprintSubject(obsolete[0])] {
			t.Error("the fingerprint of an erased subject that only the older matcher has found is still stored")
		}
		fingerprints = f.listStoredFingerprints(false)
		restarted := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{})
		requireFullScanResults(t, restarted, f.rows)
		require.NoError(t, restarted.Close())
	})
	return fingerprints
}

func TestMatcherUpgradePatchEqualsARewrite(t *testing.T) {
	caseRows := listCaseRows(t)
	for seed := uint64(*modelFirstSeed); seed < uint64(*modelFirstSeed+*modelSeedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if patched, rewritten := runMatcherUpgrade(t, seed, caseRows, false), runMatcherUpgrade(t, seed, caseRows, true); !maps.Equal(patched, rewritten) {
				t.Errorf("the patched segments have %d fingerprints, expected the same %d as the rewritten ones", len(patched), len(rewritten))
			}
		})
	}
}

func TestMatcherUpgradeKeepsThePagesThatItDoesNotChange(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 20)
		f.appendRows(generateKeylessRows(rand.New(rand.NewPCG(3, 4)), 400), true)
		storedBytes := f.Status().StoredBytes
		resume := f.pauseBackfill()
		f.ledger.upgradeMatcher()
		countStore(t, f.Store)
		if pageCount := f.countPlannedPages(Selection{Subject: new(f.ledger.digestSubject("user.id", "absent"))}); pageCount > 1 {
			t.Errorf("a lookup after a count plans %d pages, expected at most the one that preceded the comparison", pageCount)
		}
		resume()
		waitForBackgroundWork()
		f.requireScrubbed()
		if written := readCounter(t, f.Store, "written_bytes_total", operationBackfill); written > 0 || f.Status().StoredBytes != storedBytes {
			t.Fatalf("the backfill has rewritten %.0f bytes and left %d, expected none and %d", written, f.Status().StoredBytes, storedBytes)
		}
	})
}
