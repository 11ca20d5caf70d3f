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

// exportAffixedRow returns an empty set, and a row with the user.id value as an export stores it for a trace of owners.
func exportAffixedRow(t *testing.T, value string, getOwners func(*subject.Matcher) []record.Owner) (*tombstone.Set, []record.Row) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := tombstone.Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	matcher := set.View().Matcher()
	rows := []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, "user.id="+value)}}
	rows[0].Owners = link.MergeOwners(getOwners(matcher), matcher.AppendNamedSubjects(nil, &rows[0]))
	var namings []record.Naming
	require.NoError(t, matcher.FillNamings(&record.Batch{Rows: rows}, &namings, math.MaxInt))
	require.NoError(t, removeUnlinkedOwners(set.View(), rows, namings))
	return set, rows
}

func digestRider(t *testing.T, matcher *subject.Matcher, id string) record.SubjectDigest {
	digest, err := matcher.DigestSubject("user.id", id)
	require.NoError(t, err)
	return digest
}

func TestRowWithAnAffixedIDKeepsTheOwnerOfItsStem(t *testing.T) {
	for value, expected := range map[string]bool{"user_48213007": true, "48213007_profile": true, "55500001": false, "user_55500001": false} {
		rider, other := record.Owner{}, record.Owner{Digest: record.SubjectDigest{7}}
		set, rows := exportAffixedRow(t, value, func(matcher *subject.Matcher) []record.Owner {
			rider.Digest = digestRider(t, matcher, "48213007")
			return []record.Owner{rider, other}
		})
		if slices.Contains(rows[0].Owners, rider) != expected || slices.Contains(rows[0].Owners, other) {
			t.Errorf("the row of %s has the owners %v, expected no other rider, and its stem among them: %t", value, rows[0].Owners, expected)
		}
		if err := new(localExport).checkOwners(set.View().Matcher(), rows); expected && !errors.Is(err, errOlderOwners) {
			t.Errorf("checkOwners = %v for %s in an export of an older matcher, expected %v", err, value, errOlderOwners)
		}
	}
}

func TestRowWithAnAffixedIDGoesWithAnErasureOfItsStemAndAnotherOwner(t *testing.T) {
	address := record.Owner{Key: subject.ComputeKeyID("user.email"), Digest: record.SubjectDigest{7}}
	for erasedID, expectedRowCount := range map[string]int{"55500001": 1, "48213007": 0} {
		set, rows := exportAffixedRow(t, "48213007_profile", func(*subject.Matcher) []record.Owner { return []record.Owner{address} })
		var downloaded fingerprintList
		if downloaded.addRows(rows); slices.Contains(downloaded.compact(), 7) {
			t.Error("a download records the address, expected only the owners that are certainly linked")
		}
		tombstones := []tombstone.Tombstone{{Sequence: 1, Digest: address.Digest}, {Sequence: 1, Digest: digestRider(t, set.View().Matcher(), erasedID)}}
		require.NoError(t, set.Apply(tombstone.Delta{Through: 1, Tombstones: tombstones}))
		if kept, _, err := new(localExport).removeErasedRows(rows, set.View()); len(kept) != expectedRowCount || err != nil {
			t.Errorf("the erasure of the address and %s keeps %d rows, %v, expected %d", erasedID, len(kept), err, expectedRowCount)
		}
	}
}

func TestRowWithAnAffixedIDStaysUnlessOneErasureHasItsStemAndAnOwner(t *testing.T) {
	const stem, rider, bystander = "48213007", "59990020", "55500001"
	for _, test := range []struct {
		owners           []string
		erasures         [][]string
		expectedRowCount int
	}{
		{[]string{rider}, [][]string{{stem}}, 1},
		{[]string{rider}, [][]string{{stem, bystander}}, 1},
		{[]string{rider}, [][]string{{rider}, {stem}}, 1},
		{[]string{rider}, [][]string{{stem}, {rider}}, 1},
		{[]string{rider}, [][]string{{bystander}, {stem, rider}, {"55500002"}}, 0},
		{[]string{rider, bystander}, [][]string{{stem, bystander}}, 0},
		{[]string{stem}, [][]string{{stem}}, 0},
		{[]string{rider, stem}, [][]string{{stem}}, 0},
	} {
		set, rows := exportAffixedRow(t, "user_"+stem+"_profile", func(matcher *subject.Matcher) (owners []record.Owner) {
			for _, id := range test.owners {
				owners = append(owners, record.Owner{Digest: digestRider(t, matcher, id)})
			}
			return owners
		})
		for _, ids := range test.erasures {
			delta := tombstone.Delta{After: set.View().Stamp().Sequence, Through: set.View().Stamp().Sequence + 1}
			for _, id := range ids {
				delta.Tombstones = append(delta.Tombstones, tombstone.Tombstone{Sequence: delta.Through, Digest: digestRider(t, set.View().Matcher(), id)})
			}
			require.NoError(t, set.Apply(delta))
		}
		kept, isChanged, err := new(localExport).removeErasedRows(rows, set.View())
		if len(kept) != test.expectedRowCount || !isChanged || err != nil {
			t.Fatalf("removeErasedRows() = %d rows, %t, %v for %+v, expected a change", len(kept), isChanged, err, test)
		}
		isErased := func(owner record.Owner) bool { _, isFound, _ := set.View().Lookup(owner.Digest); return isFound }
		if len(kept) > 0 && slices.ContainsFunc(kept[0].Owners, isErased) {
			t.Errorf("the row keeps the owners %v for %+v, expected no erased one", kept[0].Owners, test)
		}
	}
}
