package segment

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	hourNanoseconds = 3600 * nanosecondsPerSecond
	yearNanoseconds = 365 * 24 * hourNanoseconds
	// The clock of futureRider is a year ahead, and that of pastRider a year behind.
	futureRider, pastRider = 3, 4
)

// generateHourRows returns an hour of spans of riderCount riders, of which 2% are replays.
func generateHourRows(count, riderCount int) []record.Row {
	rows, random := make([]record.Row, count), rand.New(rand.NewPCG(1, 5))
	for index := range rows {
		rider, time := random.IntN(riderCount), countTestEpoch+hourNanoseconds/uint64(count)*uint64(index)
		switch {
		case rider == futureRider:
			time += yearNanoseconds
		case rider == pastRider:
			time -= yearNanoseconds
		case rider%50 == 5:
			time -= random.Uint64N(6 * hourNanoseconds)
		}
		rows[index] = record.Row{
			Signal: record.Traces, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Time: time, Kind: int32(rider),
			Subjects: []record.SubjectDigest{digestRider(rider)}, Resource: encodeServiceResource(encodeServiceName(fmt.Sprint("service-", rider%2, "-", random.IntN(40)))),
		}
	}
	return rows
}

// writeRecordingFile lists the offset and length of each write, as one of zeros.
type writeRecordingFile struct {
	vfs.File
	writes []write
}

func (f *writeRecordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writes = append(f.writes, write{offset: offset, zeroCount: len(data)})
	return f.File.WriteAt(data, offset)
}

// measureCountWrites returns the number and size of the writes to the tables of the count index.
func measureCountWrites(header *Header, writes []write) (count, sizeBytes int) {
	for _, w := range writes {
		if times := &header.Times; w.offset+int64(w.getLength()) > times.Tables[0].Blocks.Offset && w.offset < times.ResourceServices.Offset {
			count, sizeBytes = count+1, sizeBytes+w.getLength()
		}
	}
	return count, sizeBytes
}

// requireExactTimeSummary checks that the time summary of f, which has no inherited tokens, derives from rows alone.
func requireExactTimeSummary(t *testing.T, f *File, rows []record.Row) {
	t.Helper()
	index, expected, actual := &f.Header().Times, map[uint64]uint32{}, map[uint64]uint32{}
	var regularEnds, futureCounts [len(record.Signals)]uint64
	for _, r := range rows {
		signalIndex, second := int(r.Signal-1), r.Time/nanosecondsPerSecond
		if expected[index.getPeriodSummaryKey(signalIndex, second)]++; !index.Tables[signalIndex].isFuture(second) {
			regularEnds[signalIndex] = max(regularEnds[signalIndex], second+1)
			continue
		}
		futureCounts[signalIndex]++
		expected[getGroupSummaryKey(signalIndex, hashFutureGroup(getServiceValue(r.Resource), getStatusClass(r.Status), testIndexKey))]++
	}
	for signalIndex, table := range index.Tables {
		if expectedSecond := max(regularEnds[signalIndex], 1) * min(futureCounts[signalIndex], 1); table.FutureSecond != expectedSecond {
			t.Fatalf("FutureSecond of signal %d = %d, expected %d", signalIndex+1, table.FutureSecond, expectedSecond)
		}
	}
	var p page
	for number := range f.Header().Pages.Count {
		if require.NoError(t, f.loadPage(&p, number, 0)); index.hasFutureRow(&p.entry) {
			require.NoError(t, f.decodePage(&p, columnSubjects|columnTime|ColumnOwners))
			isFuture := func(r row) bool { return index.Tables[p.signal-1].isFuture(r.time / nanosecondsPerSecond) }
			countsAllRows := slices.ContainsFunc(p.rows, func(r row) bool { return isFuture(r) && r.time <= p.entry.minTime+24*hourNanoseconds })
			var fingerprints []uint64
			for _, r := range p.rows {
				if countsAllRows || isFuture(r) {
					fingerprints = appendOwnerFingerprints(append(fingerprints, p.getSubjects(&r)...), p.getOwners(&r))
				}
			}
			for _, fingerprint := range sortDistinct(fingerprints) {
				expected[getSubjectSummaryKey(fingerprint)]++
			}
		}
	}
	reader := f.acquireCountReader()
	defer reader.release()
	cells, err := reader.appendAllCells(nil, index.Summary)
	require.NoError(t, err)
	for _, cell := range cells {
		actual[cell.key] = cell.count
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("%d cells of the time summary differ from the %d expected", len(actual), len(expected))
	}
}

func TestScrubLowersTheCountsOfAnHourWithFewWrites(t *testing.T) {
	f := mustOpenBytes(t, encodeRows(t, generateHourRows(100_000, 100), 400))
	scrub, err := f.NewScrub(newRiderPredicate(7))
	require.NoError(t, err)
	patch, err := scrub.PlanPatch(scrub.CountPages())
	require.NoError(t, err)
	file := &writeRecordingFile{File: f.file}
	f.file = file
	require.NoError(t, f.Apply(patch, vfs.File.SyncData))
	count, sizeBytes := measureCountWrites(f.Header(), file.writes)
	if tableBytes := int(f.Header().Times.Tables[0].Blocks.Count) * countBlockBytes; patch.RemovedRowCount < 900 || count == 0 || count > 6 || sizeBytes > tableBytes/8 {
		t.Fatalf("removing %d rows takes %d writes of %d bytes, expected 1 to 6 and at most an eighth of %d", patch.RemovedRowCount, count, sizeBytes, tableBytes)
	}
}

func TestOutlyingTimesDoNotWidenTheSummary(t *testing.T) {
	rows := generateHourRows(5000, 100)
	f := mustOpenBytes(t, encodeRows(t, rows, 400))
	for startTime, expected := range map[uint64]bool{
		countTestEpoch - yearNanoseconds: true, countTestEpoch - 8*hourNanoseconds: false, countTestEpoch - 3*hourNanoseconds: true,
		countTestEpoch: true, countTestEpoch + hourNanoseconds: false, countTestEpoch + yearNanoseconds: true,
	} {
		if selection := (Selection{Signal: record.Traces, StartTime: startTime, EndTime: startTime + hourNanoseconds/4}); selection.CanMatch(f.Header()) != expected {
			t.Errorf("CanMatch for 15 minutes from %d = %v, expected %v", startTime, !expected, expected)
		}
	}
	for index, test := range []struct {
		selection                  Selection
		isSubjectIndexed, isFuture bool
	}{
		{Selection{}, true, true},
		{Selection{Subject: new(digestRider(futureRider))}, true, true},
		{Selection{Subject: new(digestRider(7))}, true, false},
		{Selection{Subject: new(digestRider(7))}, false, true},
		{Selection{ServiceNames: []string{"service-0-1"}}, true, false},
	} {
		test.selection.Signal = record.Traces
		if maxTime := test.selection.NewTimeCursor(f.Header(), test.isSubjectIndexed).MaxTime; maxTime >= countTestEpoch+hourNanoseconds != test.isFuture {
			t.Errorf("MaxTime of selection %d = %d, expected a future time: %v", index, maxTime, test.isFuture)
		}
	}
	for _, rider := range []int{int(rows[len(rows)-1].Kind), futureRider, pastRider} {
		require.NoError(t, scrubFile(f, newRiderPredicate(rider)))
		rows = filterRows(rows, func(r *record.Row) bool { return int(r.Kind) != rider })
		requireExactCountIndex(t, f, rows)
	}
}

func TestFutureSubjectsAreThoseOfFutureRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	var rows []record.Row
	var files []*File
	for seed := range uint64(2) {
		input := generateRegroupedRows(seed, 1500)
		for index := range input {
			r := &input[index]
			if r.Time = countTestEpoch + random.Uint64N(10*nanosecondsPerSecond); random.IntN(20) == 0 {
				r.Time += yearNanoseconds
			} else if random.IntN(200) == 0 {
				r.Time += hourNanoseconds
			}
			if r.Signal != record.Links && random.IntN(4) == 0 {
				r.Subjects, r.MentionCount = append(slices.Clip(r.Subjects), digestRider(1000+random.IntN(100))), r.MentionCount+1
			}
		}
		rows, files = append(rows, input...), append(files, mustOpenBytes(t, encodeRows(t, input, 1500)))
	}
	f := mustOpenBytes(t, encodeSegment(t, 1500, func(w *Writer) error { return w.AddFiles(files) }))
	for erased := range slices.Chunk(random.Perm(200), 25) {
		rows = filterRows(rows, func(r *record.Row) bool { return r.Signal != record.Links })
		requireExactTimeSummary(t, f, rows)
		if !f.Header().Times.HasFutureSubjects {
			t.Fatal("the time summary lists no future subjects")
		}
		require.NoError(t, scrubFile(f, newRiderPredicate(erased...)))
		rows = rows[:0]
		require.NoError(t, f.ForEachRow(func(r *record.Row) error {
			rows = append(rows, r.Clone())
			return nil
		}))
	}
}

func TestSummaryOfManyPeriodsIsBounded(t *testing.T) {
	rows, random := generateCountedRows(1, 3*maxIntervalCount), rand.New(rand.NewPCG(1, 6))
	for index := range rows {
		rows[index].Signal, rows[index].Time = record.Traces, random.Uint64()>>random.IntN(8)
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
	if count := len(f.Header().summary.intervals[0]); count > maxIntervalCount+1 {
		t.Fatalf("interval count = %d, expected at most %d", count, maxIntervalCount+1)
	}
	for range 20 {
		checkRandomCount(t, random, f, rows, nil, func() {})
		checkRandomSearch(t, random, f, rows)
	}
}

func TestCountIndexOfVersion1FollowsScrubs(t *testing.T) {
	data, err := os.ReadFile("testdata/version1.seg")
	require.NoError(t, err)
	f, rows, random := mustOpenBytes(t, data), generateRows(1, 600), rand.New(rand.NewPCG(1, 7))
	for erased := range slices.Chunk(random.Perm(76), 19) {
		for range 30 {
			checkRandomCount(t, random, f, rows, erased, func() {})
			checkRandomSearch(t, random, f, rows)
		}
		require.NoError(t, scrubFile(f, newRiderPredicate(erased...)))
		rows = filterRows(rows, func(r *record.Row) bool { return !slices.Contains(erased, int(r.Kind)) })
		requireExactCountIndex(t, f, rows)
	}
}
