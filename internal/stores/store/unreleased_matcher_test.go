package store

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// unmatched_named_type.seg is the segment of eraseNamedType as 36f4ac4 wrote it.
func TestErasureFindsAFormThatAnUnreleasedMatcherMissed(t *testing.T) {
	require.NoError(t, eraseNamedType(t, func(*testing.T, *fixture) {}))
	violation := eraseNamedType(t, func(t *testing.T, f *fixture) { reopenWithSegment(t, f, "testdata/unmatched_named_type.seg") })
	require.ExpectFailure(t, "the data of an unreleased build is not matched again", violation)
}

func eraseNamedType(t *testing.T, afterBuild func(*testing.T, *fixture)) (violation error) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		view := f.ledger.set.View()
		for index, value := range []string{"unhandled: (main.UserID) 48213007", "48213008"} {
			row := record.Row{Signal: record.Logs, Attributes: encodeAttributes("user_id", value), Position: record.Position{Offset: 1, Ordinal: uint32(index)}}
			view.Matcher().SetSubjects(&row)
			f.rows = append(f.rows, row)
		}
		require.NoError(t, buildRows(f.Store, f.rows, 1, view.Stamp()))
		afterBuild(t, f)
		f.ledger.erase(f.ledger.digestSubject("user.id", "48213007"))
		waitForBackgroundWork()
		f.requireSegmentCount(1)
		if count := countStore(t, f.Store); count != 1 {
			violation = fmt.Errorf("%d rows are left after the erasure, expected 1", count)
		}
	})
	return violation
}
