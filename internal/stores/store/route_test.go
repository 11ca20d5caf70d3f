package store

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A backfill examines the columns of a page apart, but a route exempts a path element of exactly its own row.
func TestBackfillAppliesARouteToItsOwnRow(t *testing.T) {
	const path = "/users/trips"
	routed := record.Row{Name: []byte("GET " + path), Attributes: encodeAttributes("http.route", path)}
	for _, other := range []record.Row{{Name: []byte(path)}, {Attributes: encodeAttributes("url.path", path)}} {
		runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
			defer f.pauseBackfill()()
			view, rows := f.ledger.set.View(), []record.Row{routed, other}
			if other.Name == nil {
				rows[0].Name = nil
			}
			for index := range rows {
				rows[index].Signal, rows[index].Time, rows[index].Position = record.Traces, 1, record.Position{Offset: 1, Ordinal: uint32(index)}
				view.Matcher().SetSubjects(&rows[index])
			}
			require.NoError(t, buildRows(f.Store, rows, 1, view.Stamp()))
			f.ledger.erase(f.ledger.digestSubject("user.hash", "trips"))
			f.ledger.extendRules(subject.KeyRule{Key: "user.name", Aliases: []string{"user.hash"}})
			if actual := scanStore(t, f.Store, Selection{}); len(actual) != 1 || actual[0].Position.Ordinal != 0 {
				t.Errorf("the rows %+v remain, expected only that with the route", actual)
			}
		})
	}
}
