package export

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowWithAVariantKeepsTheOwnerOfItsStem(t *testing.T) {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(t, err)
	digest, err := matcher.DigestSubject("user.id", "48213007")
	require.NoError(t, err)
	rider := record.Owner{Key: link.PersonKey, Digest: digest}
	for value, expected := range map[string]bool{"user_48213007": true, `"48213007,55500001"`: true, "48213007_profile": true, "55500001": false, "user_55500001": false} {
		rows := []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, "user.id="+value)}}
		rows[0].Owners = link.MergeOwners([]record.Owner{rider}, matcher.AppendNamedSubjects(nil, &rows[0]))
		var namings []record.Naming
		require.NoError(t, matcher.FillNamings(&record.Batch{Rows: rows}, &namings, math.MaxInt))
		if removeUnlinkedOwners(matcher, rows, namings); slices.Contains(rows[0].Owners, rider) != expected {
			t.Errorf("the row of %s has the owners %v, expected the rider among them: %t", value, rows[0].Owners, expected)
		}
		if err := new(heldExport).checkOwners(matcher, rows); expected && !errors.Is(err, errOlderOwners) {
			t.Errorf("checkOwners = %v for %s in an export of an older matcher, expected %v", err, value, errOlderOwners)
		}
	}
}
