package segment

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// otherPartyScope stands for a symbol that names someone else, and so keeps a linked row.
const otherPartyScope = "other party"

var sharedMarker = record.Owner{Digest: record.SubjectDigest{15: 1}, Key: 7}

func digestTrace(traceID [16]byte) record.TraceDigest {
	digest := record.TraceDigest(traceID)
	binary.BigEndian.PutUint64(digest[:], record.HashTrace(&traceID, testIndexKey))
	return digest
}

func compareTraceDigests(first, second record.TraceDigest) int {
	return bytes.Compare(first[:], second[:])
}

// generateRegroupedRows is generateRows with partitions, owners and link rows.
func generateRegroupedRows(seed uint64, count int) []record.Row {
	rows, random := generateRows(seed, count), rand.New(rand.NewPCG(seed, 1))
	for index := range count {
		r := &rows[index]
		r.Position.Partition = random.Uint32N(4) * partitionSlotCount / 2
		r.Position.Offset += uint64(r.Position.Partition) * 0x9E3779B97F4A7C15
		if random.IntN(8) == 0 {
			r.Scope = []byte(otherPartyScope)
		}
		if r.TraceID == [16]byte{} {
			continue
		}
		for _, rider := range r.TraceID[1:][:r.TraceID[0]%4] {
			r.Owners = append(r.Owners, record.Owner{Digest: digestRider(int(rider % 64)), Key: record.KeyID(rider%2) << 31})
		}
		if index%2 == 0 {
			link := record.Row{Signal: record.Links, TraceID: digestTrace(r.TraceID), Time: seed<<32 + uint64(index), Owners: r.Owners, Position: record.Position{Offset: 1, Partition: 3}}
			link.TraceID[15] += byte(random.IntN(2)) // Equal hashes do not make equal digests.
			rows = append(rows, link)
		}
	}
	random.Shuffle(len(rows), func(first, second int) { rows[first], rows[second] = rows[second], rows[first] })
	return rows
}

// newLinkPredicate erases riders and traces. It removes the rows that name, or are linked to, one of
// them, and edits the owners of the link rows and of the rows with otherPartyScope.
func newLinkPredicate(riders []int, traces [][16]byte) *Predicate {
	predicate := newRiderPredicate(riders...)
	for _, traceID := range traces {
		predicate.TraceHashes = append(predicate.TraceHashes, record.HashTrace(&traceID, testIndexKey))
	}
	slices.Sort(predicate.TraceHashes)
	isErased := func(owner record.Owner) bool {
		return slices.Contains(predicate.Fingerprints, FingerprintSubject(owner.Digest))
	}
	predicate.Confirm = func(r *record.Row) (bool, error) {
		hasErasedOwner := slices.ContainsFunc(r.Owners, isErased)
		if r.Owners = slices.DeleteFunc(r.Owners, isErased); r.Signal == record.Links {
			if hasErasedOwner && r.Time%4 == 0 {
				r.Owners = append(r.Owners, sharedMarker)
			}
			return slices.ContainsFunc(traces, func(traceID [16]byte) bool { return digestTrace(traceID) == r.TraceID }), nil
		}
		return slices.Contains(riders, int(r.Kind)) || (hasErasedOwner || slices.Contains(traces, r.TraceID)) && string(r.Scope) != otherPartyScope, nil
	}
	return predicate
}

// applyPredicate returns what erased leaves of rows.
func applyPredicate(rows []record.Row, erased *Predicate) (retained []record.Row) {
	for _, r := range rows {
		r.Owners = slices.Clone(r.Owners)
		if isMatch, _ := erased.Confirm(&r); !isMatch {
			retained = append(retained, r)
		}
	}
	return retained
}

func pickTraceIDs(rows []record.Row, count int) (traceIDs [][16]byte) {
	for _, r := range filterRows(rows, func(r *record.Row) bool { return r.Signal != record.Links && r.TraceID != [16]byte{} })[:count] {
		traceIDs = append(traceIDs, r.TraceID)
	}
	return traceIDs
}

func TestOwnersAndLinksFollowThePredicateEverywhere(t *testing.T) {
	for _, candidates := range []Candidates{ListedSubjects, AnySubject, AnySubjectOrTrace} {
		var rows []record.Row
		var files []*File
		for seed := range uint64(3) {
			input := generateRegroupedRows(seed+3*uint64(candidates), 700)
			rows, files = append(rows, input...), append(files, mustOpenBytes(t, encodeRows(t, input, 2000)))
		}
		f := mustOpenBytes(t, encodeSegment(t, 600, func(w *Writer) error { return w.AddFiles(files) }))
		requireContent(t, f, rows)
		checkSelections(t, f, rows)
		for round, riders := range [][]int{{1}, nil, {2, 3, 4, 5, 6, 7, 8, 9}} {
			erased := newLinkPredicate(riders, pickTraceIDs(rows, 20*round))
			erased.Candidates = candidates
			expected := applyPredicate(rows, erased)

			builder := NewBuilder()
			builder.Add(rows)
			requireContent(t, mustOpenBytes(t, encodeSegment(t, 2000, func(w *Writer) error { return w.AddBuilder(builder, erased) })), expected)
			recordtest.RequireSameRows(t, collectRows(t, builder.ForEachRow), rows)

			masked, err := scanMaskedRows(f, Selection{Columns: AllColumns | ColumnOwners}, nil, erased)
			require.NoError(t, err)
			recordtest.RequireSameRows(t, masked, expected)

			require.NoError(t, scrubFile(f, erased))
			rows = expected
			requireContent(t, f, rows)
			requireZeroDeadBytes(t, f)
			audited, _, fingerprints := listDerivedData(readFileBytes(t, f))
			recordtest.RequireSameRows(t, audited, rows)
			if slices.ContainsFunc(erased.Fingerprints, func(fingerprint uint64) bool { return fingerprints[fingerprint] }) {
				t.Fatalf("a fingerprint of the riders %v remains", riders)
			}
		}
		hasMarker := func(r *record.Row) bool { return slices.Contains(r.Owners, sharedMarker) }
		marked, err := scanRows(f, Selection{Columns: AllColumns | ColumnOwners}, &Predicate{
			Fingerprints: []uint64{FingerprintSubject(sharedMarker.Digest)}, Confirm: func(r *record.Row) (bool, error) { return hasMarker(r), nil },
		})
		require.NoError(t, err)
		recordtest.RequireSameRows(t, marked, filterRows(rows, hasMarker))
		requireContent(t, mustOpenBytes(t, encodeSegment(t, 0, func(w *Writer) error { return w.AddFiles([]*File{f}) })), rows)
	}
}

func collectRows(t *testing.T, forEachRow func(visit func(*record.Row) error) error) (rows []record.Row) {
	require.NoError(t, forEachRow(func(r *record.Row) error {
		rows = append(rows, r.Clone())
		return nil
	}))
	return rows
}

func TestLinkRowsAreSortedAndSelectedByDigest(t *testing.T) {
	var rows []record.Row
	var files []*File
	for seed := range uint64(4) {
		input := filterRows(generateRegroupedRows(seed, 3000), func(r *record.Row) bool { return r.Signal == record.Links })
		rows, files = append(rows, input...), append(files, mustOpenBytes(t, encodeRows(t, input, 0)))
	}
	merged := mustOpenBytes(t, encodeSegment(t, 0, func(w *Writer) error { return w.AddFiles(files) }))
	if !slices.IsSortedFunc(collectRows(t, merged.ForEachRow), func(first, second record.Row) int { return compareTraceDigests(first.TraceID, second.TraceID) }) {
		t.Fatal("the merged link rows are not in the order of their digests")
	}
	selection := Selection{Signal: record.Links, Columns: AllColumns | ColumnOwners}
	for index := range 100_000 {
		selection.TraceDigests = append(selection.TraceDigests, digestTrace([16]byte{byte(index), byte(index >> 8), byte(index >> 16)}))
	}
	slices.SortFunc(selection.TraceDigests, compareTraceDigests)
	pageCount := 0
	require.NoError(t, merged.NewScan(&selection, nil, nil).ForEachPage(func(PageSummary) { pageCount++ }))
	if pageCount > 2 {
		t.Fatalf("absent traces select %d of %d pages, expected at most 2", pageCount, merged.Header().Pages.Count)
	}
	listed := map[record.TraceDigest]bool{}
	for _, r := range rows[:100] {
		selection.TraceDigests, listed[r.TraceID] = append(selection.TraceDigests, r.TraceID), true
	}
	slices.SortFunc(selection.TraceDigests, compareTraceDigests)
	actual, err := scanRows(merged, selection, nil)
	require.NoError(t, err)
	recordtest.RequireSameRows(t, actual, filterRows(rows, func(r *record.Row) bool { return listed[r.TraceID] }))
}

func TestForEachTraceIDListsTheTracesOfARange(t *testing.T) {
	rows := append(generateRows(1, 2000), record.Row{Signal: record.Links, TraceID: [16]byte{1}, Position: record.Position{Offset: 13}})
	f := mustOpenBytes(t, encodeRows(t, rows, 2000))
	for _, offsets := range []Range{{Through: 1000}, {After: 12, Through: 14}} {
		var actual, expected []uint64
		for _, r := range rows[:2000] {
			if offsets.Contains(r.Position.Offset) && r.TraceID != [16]byte{} {
				expected = append(expected, digestTrace(r.TraceID).Hash())
			}
		}
		if offsets.After == 0 {
			require.NoError(t, f.ForEachTraceHash(func(hashes []uint64) error { actual = append(actual, hashes...); return nil }))
		} else {
			require.NoError(t, f.ForEachTraceID(offsets, func(ids [][16]byte) error {
				for _, id := range ids {
					actual = append(actual, digestTrace(id).Hash())
				}
				return nil
			}))
		}
		if !slices.Equal(sortDistinct(actual), sortDistinct(expected)) {
			t.Fatalf("%d traces in %v, expected %d", len(sortDistinct(actual)), offsets, len(sortDistinct(expected)))
		}
	}
}

func TestSalvageKeepsLinkRowsAndPartitionsApart(t *testing.T) {
	rows := generateRegroupedRows(1, 500)
	for index := range rows {
		if rows[index].Signal != record.Links {
			rows[index].Position = record.Position{Offset: 1, Partition: uint32(index)}
		}
	}
	f, err := OpenWithoutHeader(mustOpenBytes(t, encodeRows(t, rows, 2000)).file)
	require.NoError(t, err)
	recordtest.RequireSameRows(t, collectRows(t, func(visit func(*record.Row) error) error {
		_, err := f.Salvage(nil, visit)
		return err
	}), rows)
}

func TestHasCandidateCoversEveryPageThatAScrubChanges(t *testing.T) {
	rows := generateRegroupedRows(1, 2000)
	input, erased := mustOpenBytes(t, encodeRows(t, rows, 0)), newLinkPredicate([]int{1}, pickTraceIDs(rows, 5))
	var unmasked []extent
	data := encodeSegment(t, 1000, func(w *Writer) error {
		w.OnPage = func(offset int64, length int, content PageContent) error {
			if !w.HasCandidate(content, erased) {
				unmasked = append(unmasked, extent{offset: offset, length: uint32(length)})
			}
			return nil
		}
		return w.AddFiles([]*File{input})
	})
	f := mustOpenBytes(t, data)
	require.NoError(t, scrubFile(f, erased))
	scrubbed := readFileBytes(t, f)
	for _, page := range unmasked {
		if !bytes.Equal(scrubbed[page.offset:][:page.length], data[page.offset:][:page.length]) {
			t.Fatalf("the scrub changed the page at byte %d, which has no candidate", page.offset)
		}
	}
	if 2*len(unmasked) < int(f.Header().Pages.Count) {
		t.Fatalf("%d of %d pages have no candidate, expected most", len(unmasked), f.Header().Pages.Count)
	}
}

func TestVersion1IsScrubbedSentAndMerged(t *testing.T) {
	data, err := os.ReadFile("testdata/version1.seg")
	require.NoError(t, err)
	f, rows := mustOpenBytes(t, data), generateRows(1, 600)
	erased := newLinkPredicate([]int{1, 2}, pickTraceIDs(rows, 10))
	require.NoError(t, scrubFile(f, erased))
	requireZeroDeadBytes(t, f)
	var stream bytes.Buffer
	var received memoryFile
	require.NoError(t, f.Send(&stream, testMetadata.Stamp, nil))
	_, err = ReadTransferMetadata(&stream)
	require.NoError(t, err)
	require.NoError(t, ReceiveContent(&stream, &received, nil))
	f, rows = mustOpenBytes(t, received.data), applyPredicate(rows, erased)
	requireContent(t, f, rows)

	newer := generateRegroupedRows(2, 600)
	files := []*File{f, mustOpenBytes(t, encodeRows(t, newer, 4096))}
	requireContent(t, mustOpenBytes(t, encodeSegment(t, 4096, func(w *Writer) error { return w.AddFiles(files) })), append(rows, newer...))
}
