package inspect

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// writeExportPart writes a part whose only record has the attribute key with the value r-1.
func writeExportPart(t *testing.T, fs vfs.FS, path, key string) {
	part := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"attributes":[{"key":"` + key + `","value":{"stringValue":"r-1"}}]}]}]}]}` + "\n"
	require.NoError(t, platform.CreateDirectory(fs, fs.PathDir(path)))
	require.NoError(t, platform.WriteFileAtomically(fs, path, []byte(part)))
}

func TestExportPartIsDecodedAtAnyDepth(t *testing.T) {
	for _, path := range []string{"exports/a/part.jsonl", "n1/exports/a/part.jsonl"} {
		fs := vfs.NewMem()
		writeExportPart(t, fs, "/copy/"+path, "user.id")
		report, err := Run(Options{FS: fs, DataDirectory: "/copy", Subjects: []Subject{{Key: "user.id", Value: "r-1"}}})
		require.NoError(t, err)
		if expected := []FileMatches{{Path: path, RecordCount: 1}}; !slices.Equal(report.Files, expected) {
			t.Errorf("Files = %+v, expected %+v", report.Files, expected)
		}
	}
}

func TestRulesApplyAboveAndWithinADataDirectory(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"rider_id"}}}})
	require.NoError(t, err)
	tombstones, err := tombstone.Open(env, "/copy/n2/tombstones", [32]byte{})
	require.NoError(t, err)
	require.NoError(t, tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
	require.NoError(t, tombstones.Close())
	// n1 has missed the rule change.
	require.NoError(t, platform.CreateDirectory(env.FS, "/copy/n1/tombstones"))
	writeExportPart(t, env.FS, "/copy/n1/exports/a/part.jsonl", "rider_id")
	writeExportPart(t, env.FS, "/copy/n2/exports/a/part.jsonl", "rider_id")

	for path, expectedCount := range map[string]int{"/copy": 2, "/copy/n2": 1, "/copy/n2/exports/a": 1, "/copy/n2/exports/a/part.jsonl": 1} {
		report, err := Run(Options{FS: env.FS, DataDirectory: path, Subjects: []Subject{{Key: "user.id", Value: "r-1"}}})
		if err != nil || report.MatchCount != expectedCount {
			t.Errorf("Run(%s) = %+v, %v, expected %d matches", path, report, err, expectedCount)
		}
	}
}

func TestLocatorEntryMatchesUnlessItsValueIsExempt(t *testing.T) {
	const path = "/data/shards/1.loc.tmp"
	a := &auditor{Options: Options{FS: vfs.NewMem(), DataDirectory: "/data", Subjects: []Subject{{Key: "user.id", Value: "r-1"}}}, exemptFingerprints: map[uint64]bool{}}
	var err error
	a.matchers, err = loadMatchers(a.Options, nil)
	require.NoError(t, errors.Join(err, platform.CreateDirectory(a.FS, "/data/shards")))
	a.Secret, a.report.DataDirectories = new(security.Secret), []string{"/data"}
	fingerprint := slices.Min(slices.Collect(maps.Keys(a.matchers[0].fingerprints)))
	file, err := a.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := locator.NewWriter(file, locator.Subjects, 0, []uint64{1}, 1, []locator.Source{func(dst []locator.Entry, _, _ uint64) ([]locator.Entry, error) {
		return append(dst, locator.NewEntry(fingerprint, 0)), nil
	}})
	require.NoError(t, errors.Join(writer.WriteStep(), a.auditFile(path, nil)))
	a.exemptFingerprints[fingerprint] = true
	if err := a.auditFile(path, nil); err != nil || a.report.MatchCount != 1 {
		t.Fatalf("two audits found %d matches and %v, expected 1 by the first", a.report.MatchCount, err)
	}
	require.NoError(t, a.auditFile(path, nil))
	if len(a.report.DamagedFiles) > 0 {
		t.Fatalf("DamagedFiles = %q for an intact run, expected none", a.report.DamagedFiles)
	}
	_, err = file.WriteAt([]byte{0xff}, 4096+100)
	if err = errors.Join(err, a.auditFile(path, nil)); err != nil || len(a.report.DamagedFiles) != 1 {
		t.Fatalf("DamagedFiles = %q with the error %v after a change of a block, expected the run", a.report.DamagedFiles, err)
	}
}
