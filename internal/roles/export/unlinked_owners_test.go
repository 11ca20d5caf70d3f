package export

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowWithAVariantKeepsTheOwnerOfItsStem(t *testing.T) {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(t, err)
	digest, err := matcher.DigestSubject("user.id", "48213007")
	require.NoError(t, err)
	rider, other := record.Owner{Key: link.PersonKey, Digest: digest}, record.Owner{Key: link.PersonKey, Digest: record.SubjectDigest{7}}
	for value, expected := range map[string]bool{"user_48213007": true, `"48213007,55500001"`: true, "48213007_profile": true, "55500001": false, "user_55500001": false} {
		rows := []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, "user.id="+value)}}
		rows[0].Owners = link.MergeOwners([]record.Owner{rider, other}, matcher.AppendNamedSubjects(nil, &rows[0]))
		var namings []record.Naming
		require.NoError(t, matcher.FillNamings(&record.Batch{Rows: rows}, &namings, math.MaxInt))
		if removeUnlinkedOwners(matcher, rows, namings); slices.Contains(rows[0].Owners, rider) != expected || slices.Contains(rows[0].Owners, other) {
			t.Errorf("the row of %s has the owners %v, expected no other rider, and its stem among them: %t", value, rows[0].Owners, expected)
		}
		if err := new(heldExport).checkOwners(matcher, rows); expected && !errors.Is(err, errOlderOwners) {
			t.Errorf("checkOwners = %v for %s in an export of an older matcher, expected %v", err, value, errOlderOwners)
		}
	}
}

// countRowsAfterErasure exports user_48213007 in the trace of an address, and erases that address with erasedID.
func countRowsAfterErasure(t *testing.T, erasedID string) int {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := tombstone.Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	defer set.Close()
	matcher, address := set.View().Matcher(), record.Owner{Key: subject.ComputeKeyID("user.email"), Digest: record.SubjectDigest{7}}
	rows := []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, "user.id=user_48213007"), Owners: []record.Owner{address}}}
	var namings []record.Naming
	require.NoError(t, matcher.FillNamings(&record.Batch{Rows: rows}, &namings, math.MaxInt))
	removeUnlinkedOwners(matcher, rows, namings)
	var downloaded fingerprintList
	if downloaded.addRows(rows); slices.Contains(downloaded.compact(), 7) {
		t.Error("a download records the address, expected only the owners that are certainly linked")
	}
	digest, err := matcher.DigestSubject("user.id", erasedID)
	require.NoError(t, err)
	require.NoError(t, set.Apply(tombstone.Delta{Through: 1, Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: address.Digest}, {Sequence: 1, Digest: digest}}}))
	kept, _, err := new(heldExport).removeErasedRows(rows, set.View())
	require.NoError(t, err)
	return len(kept)
}

func TestRowWithAVariantGoesWithAnErasureOfItsStemAndAnotherOwner(t *testing.T) {
	if rowCount := countRowsAfterErasure(t, "55500001"); rowCount != 1 {
		t.Errorf("the erasure of the address and another ID keeps %d rows, expected 1", rowCount)
	}
	var violation error
	if countRowsAfterErasure(t, "48213007") > 0 {
		violation = errors.New("the export keeps the row")
	}
	require.ExpectFailure(t, "an export keeps only the owner that is the stem of a variant", violation)
}
