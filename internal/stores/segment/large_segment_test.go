package segment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countingFile counts the reads of a file.
type countingFile struct {
	vfs.File
	readCount int
}

func (f *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount++
	return f.File.ReadAt(buffer, offset)
}

func TestMergeKeepsValuesBeyondTheUnionOfDictionaries(t *testing.T) {
	var rows []record.Row
	var files []*File
	for seed := range uint64(4) {
		input := generateRegroupedRows(seed, 1000)
		for index := range input {
			if r := &input[index]; r.Signal != record.Links && index%2 == 0 {
				r.Resource = fmt.Append(nil, "phone ", seed, " ", index%600)
			}
		}
		rows, files = append(rows, input...), append(files, mustOpenBytes(t, encodeRows(t, input, 2000)))
	}
	requireContent(t, mustOpenBytes(t, encodeSegment(t, 2000, func(w *Writer) error {
		w.options.unionBytes = 1000
		err := w.AddFiles(files)
		if count := len(w.symbols[symbolResource].ids); count > dictionaryBlockSize {
			t.Errorf("the union has %d resources, expected those of one block", count)
		}
		return err
	})), rows)
}

func TestScrubSearchesFewPagesForTheNextUseOfAValue(t *testing.T) {
	const riderCount = 1500
	var rows []record.Row
	for index := range 12 * riderCount {
		rider := index % riderCount
		rows = append(rows, record.Row{
			Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Signal: record.Signals[index/riderCount%3], Kind: int32(rider),
			Scope: fmt.Append(nil, "phone ", rider), Subjects: []record.SubjectDigest{digestRider(rider)},
		})
		if index < riderCount {
			rows[index].Name = fmt.Append(nil, "name ", rider/3)
		}
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
	file := &countingFile{File: f.file}
	f.file = file
	for rider := range 20 {
		file.readCount = 0
		require.NoError(t, scrubFile(f, newRiderPredicate(rider)))
		if file.readCount > 200 {
			t.Fatalf("erasing rider %d takes %d reads among %d pages, expected at most 200", rider, file.readCount, f.Header().Pages.Count)
		}
	}
	requireContent(t, f, filterRows(rows, func(r *record.Row) bool { return r.Kind >= 20 }))
	_, values, _ := listDerivedData(readFileBytes(t, f))
	for rider := range 18 {
		if values[fmt.Sprint("phone ", rider)] || values[fmt.Sprint("name ", rider/3)] {
			t.Fatalf("a dictionary entry of rider %d remains", rider)
		}
	}
}

func TestMatchOwnerDecidesOnlyRowsThatNameNobody(t *testing.T) {
	erased := record.Owner{Digest: digestRider(1)}
	colliding := erased
	colliding.Digest[15]++
	rows := []record.Row{
		{Owners: []record.Owner{erased}, Subjects: []record.SubjectDigest{digestRider(2)}},
		{Owners: []record.Owner{colliding}},
		{Owners: []record.Owner{colliding, erased}},
	}
	for index := range rows {
		rows[index].Signal, rows[index].Position = record.Traces, record.Position{Offset: 1, Ordinal: uint32(index)}
	}
	predicate := newRiderPredicate(1)
	predicate.MatchOwner = func(owner record.Owner) (bool, error) { return owner == erased, nil }
	f := mustOpenBytes(t, encodeRows(t, rows, 0))
	require.NoError(t, scrubFile(f, predicate))
	requireContent(t, f, rows[:2])

	// Under newer rules any row may name a subject, also after a merge. Confirm, which matches none, has to decide.
	f = mustOpenBytes(t, encodeRows(t, rows, 0))
	backfill, err := f.NewScrub(new(Predicate))
	require.NoError(t, err)
	backfill.RecordStamp(watermark.Stamp{Rules: testMetadata.Stamp.Rules + 1})
	patch, err := backfill.PlanPatch(1)
	require.NoError(t, err)
	require.NoError(t, f.Apply(patch, vfs.File.SyncData))
	merged := mustOpenBytes(t, encodeSegment(t, 0, func(w *Writer) error { return w.AddFiles([]*File{mustOpenBytes(t, readFileBytes(t, f))}) }))
	require.NoError(t, scrubFile(merged, predicate))
	requireContent(t, merged, rows)
}

func TestIndexOfSeveralChunksListsEveryEntry(t *testing.T) {
	const pageCount, markerFingerprint = 2500, 1 << 30
	for _, kind := range []frameKind{frameSubjectIndex, frameLinkIndex} {
		var output memoryFile
		w, random := NewWriter(context.Background(), &output, WriterOptions{IndexKey: testIndexKey}), rand.New(rand.NewPCG(1, 1))
		var builder indexBuilder
		var samples []uint64
		for page := range uint64(pageCount) {
			start := len(builder.current)
			builder.current = append(builder.current, markerFingerprint<<pageNumberBits|page)
			for range 250 {
				builder.current = append(builder.current, random.Uint64()<<pageNumberBits|page)
			}
			samples = append(samples, builder.endPage(start)[1]>>pageNumberBits)
		}
		index := w.writeIndex(kind, &builder, 0)
		require.NoError(t, w.Finish(testMetadata))
		f := mustOpenBytes(t, output.data)
		if kind == frameSubjectIndex {
			f.Header().SubjectIndex = index
		}
		for _, fingerprints := range [][]uint64{{markerFingerprint}, sortDistinct(samples)} {
			pages, err := f.findPages(index, kind, fingerprints)
			if require.NoError(t, err); len(pages) != pageCount {
				t.Fatalf("the index of kind %d lists %d pages for %d fingerprints, expected %d", kind, len(pages), len(fingerprints), pageCount)
			}
		}
	}
}

func TestScrubOfASlottedIndexReportsTheFingerprintsThatItLoses(t *testing.T) {
	const riderCount = 8
	rows := make([]record.Row, 6000)
	for index := range rows {
		// Each row has a subject of its own, and one that rows of all riders share and that overflows its slot.
		rows[index] = record.Row{
			Signal: record.Traces, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Kind: int32(index % riderCount),
			Subjects: []record.SubjectDigest{digestRider(index % riderCount), digestRider(riderCount), digestRider(100 + index)},
		}
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 200))
	header := f.Header()
	if !header.HasSubjectSlots || header.SubjectIndex.getEntryOffset(header.SubjectIndex.Count, subjectSlotBytes) == header.Pages.Offset {
		t.Fatalf("the subject index %+v has no slots, or no block exceeds its slot", header.SubjectIndex)
	}
	listSubjects := func() (listed []uint64) {
		require.NoError(t, f.ForEachSubject(0, 1<<fingerprintBits, func(fingerprint uint64) { listed = append(listed, fingerprint) }))
		return listed
	}
	for rider := range riderCount {
		previous, removed := listSubjects(), []uint64(nil)
		scrub, err := f.NewScrub(newRiderPredicate(rider))
		for require.NoError(t, err); !scrub.IsDone(); {
			patch, err := scrub.PlanPatch(50)
			require.NoError(t, err)
			require.NoError(t, f.Apply(patch, vfs.File.SyncData))
			removed = append(removed, patch.RemovedFingerprints...)
		}
		rows = filterRows(rows, func(r *record.Row) bool { return int(r.Kind) != rider })
		var expected []uint64
		for _, r := range rows {
			expected = appendFingerprints(expected, r.Subjects)
		}
		expected = sortDistinct(expected)
		if slices.Sort(removed); !slices.Equal(listSubjects(), expected) || !slices.Equal(removed, subtractSorted(previous, expected)) {
			t.Fatalf("after rider %d the index lists %d of %d fingerprints and reports %d as removed, expected %d to remain", rider, len(listSubjects()), len(previous), len(removed), len(expected))
		}
		requireZeroDeadBytes(t, f)
		require.NoError(t, f.Verify(nil))
	}
}

func TestSortHashesSortsSkewedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 300 {
		values := make([]uint64, count)
		for index := range values {
			values[index] = random.Uint64() >> (count % 7 * random.IntN(11))
		}
		expected := slices.Sorted(slices.Values(values))
		if actual, _ := sortHashes(values, nil); !slices.Equal(actual, expected) {
			t.Fatalf("sortHashes() = %v, expected %v", actual, expected)
		}
	}
}
