package match_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestMatchOwnerDecidesOnlyRowsThatNameNobody(t *testing.T) {
	erased := record.Owner{Digest: segmenttest.DigestRider(1)}
	colliding := erased
	colliding.Digest[15]++
	rows := []record.Row{
		{Owners: []record.Owner{erased}, Subjects: []record.SubjectDigest{segmenttest.DigestRider(2)}},
		{Owners: []record.Owner{colliding}},
		{Owners: []record.Owner{colliding, erased}},
	}
	for index := range rows {
		rows[index].Signal, rows[index].Position = record.Traces, record.Position{Offset: 1, Ordinal: uint32(index)}
	}
	predicate := segmenttest.NewRiderPredicate(1)
	predicate.MatchOwner = func(owner record.Owner) (bool, error) { return owner == erased, nil }
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	require.NoError(t, segmenttest.ScrubFile(f, predicate))
	segmenttest.RequireContent(t, f, rows[:2])

	// Under newer rules any row may name a subject, also after a merge. Confirm, which matches none, has to decide.
	f = segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	backfill, err := scrub.New(f, new(match.Predicate))
	require.NoError(t, err)
	backfill.RecordStamp(watermark.Stamp{Rules: segmenttest.Metadata.Stamp.Rules + 1})
	patch, err := backfill.PlanPatch(1)
	require.NoError(t, err)
	require.NoError(t, f.Apply(patch, vfs.File.SyncData))
	merged := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 0, func(w *build.Writer) error {
		return w.AddFiles([]*segment.File{segmenttest.MustOpenBytes(t, segmenttest.ReadFileBytes(t, f))})
	}))
	require.NoError(t, segmenttest.ScrubFile(merged, predicate))
	segmenttest.RequireContent(t, merged, rows)
}

func TestOwnersAndLinksFollowThePredicateEverywhere(t *testing.T) {
	for _, candidates := range []match.Candidates{match.ListedSubjects, match.AnySubject, match.AnySubjectOrTrace} {
		var rows []record.Row
		var files []*segment.File
		for seed := range uint64(3) {
			input := segmenttest.GenerateRegroupedRows(seed+3*uint64(candidates), 700)
			rows, files = append(rows, input...), append(files, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, 2000)))
		}
		f := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 600, func(w *build.Writer) error { return w.AddFiles(files) }))
		segmenttest.RequireContent(t, f, rows)
		segmenttest.CheckSelections(t, f, rows)
		for round, riders := range [][]int{{1}, nil, {2, 3, 4, 5, 6, 7, 8, 9}} {
			erased := segmenttest.NewLinkPredicate(riders, segmenttest.PickTraceIDs(rows, 20*round))
			erased.Candidates = candidates
			expected := segmenttest.ApplyPredicate(rows, erased)

			builder := build.NewBuilder()
			builder.Add(rows)
			segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 2000, func(w *build.Writer) error { return w.AddBuilder(builder, erased) })), expected)
			recordtest.RequireSameRows(t, segmenttest.CollectRows(t, builder.ForEachRow), rows)

			masked, err := segmenttest.ScanMaskedRows(f, scan.Selection{Columns: page.AllColumns | page.ColumnOwners}, nil, erased)
			require.NoError(t, err)
			recordtest.RequireSameRows(t, masked, expected)

			require.NoError(t, segmenttest.ScrubFile(f, erased))
			rows = expected
			segmenttest.RequireContent(t, f, rows)
			segmenttest.RequireZeroDeadBytes(t, f)
			audited, _, fingerprints := segmenttest.ListDerivedData(segmenttest.ReadFileBytes(t, f))
			recordtest.RequireSameRows(t, audited, rows)
			if slices.ContainsFunc(erased.Fingerprints, func(fingerprint uint64) bool { return fingerprints[fingerprint] }) {
				t.Fatalf("a fingerprint of the riders %v remains", riders)
			}
		}
		hasMarker := func(r *record.Row) bool { return slices.Contains(r.Owners, segmenttest.SharedMarker) }
		marked, err := segmenttest.ScanRows(f, scan.Selection{Columns: page.AllColumns | page.ColumnOwners}, &match.Predicate{
			Fingerprints: []uint64{page.FingerprintSubject(segmenttest.SharedMarker.Digest)}, Confirm: func(r *record.Row) (bool, error) { return hasMarker(r), nil },
		})
		require.NoError(t, err)
		recordtest.RequireSameRows(t, marked, segmenttest.FilterRows(rows, hasMarker))
		segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 0, func(w *build.Writer) error { return w.AddFiles([]*segment.File{f}) })), rows)
	}
}
