package countindex_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	hourNanoseconds = 3600 * page.NanosecondsPerSecond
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
			Subjects: []record.SubjectDigest{segmenttest.DigestRider(rider)}, Resource: countindex.EncodeServiceResource(countindex.EncodeServiceName(fmt.Sprint("service-", rider%2, "-", random.IntN(40)))),
		}
	}
	return rows
}

// writeRecordingFile lists the offset and length of each write, as one of zeros.
type writeRecordingFile struct {
	vfs.File
	writes []frame.Write
}

func (f *writeRecordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writes = append(f.writes, frame.Write{Offset: offset, ZeroCount: len(data)})
	return f.File.WriteAt(data, offset)
}

func TestScrubLowersTheCountsOfAnHourWithFewWrites(t *testing.T) {
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, generateHourRows(100_000, 100), 400))
	scrub, err := scrub.New(f, segmenttest.NewRiderPredicate(7))
	require.NoError(t, err)
	patch, err := scrub.PlanPatch(scrub.CountPages())
	require.NoError(t, err)
	file := &writeRecordingFile{File: segmenttest.CreateMemoryFile(segmenttest.ReadFileBytes(t, f))}
	f.Frames = frame.NewFile(file)
	require.NoError(t, f.Apply(patch, vfs.File.SyncData))
	count, sizeBytes := segmenttest.MeasureCountWrites(f.Header(), file.writes)
	if tableBytes := int(f.Header().Times.Tables[0].Blocks.Count) * celltable.BlockBytes; patch.RemovedRowCount < 900 || count == 0 || count > 6 || sizeBytes > tableBytes/8 {
		t.Fatalf("removing %d rows takes %d writes of %d bytes, expected 1 to 6 and at most an eighth of %d", patch.RemovedRowCount, count, sizeBytes, tableBytes)
	}
}

func TestOutlyingTimesDoNotWidenTheSummary(t *testing.T) {
	rows := generateHourRows(5000, 100)
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 400))
	for startTime, expected := range map[uint64]bool{
		countTestEpoch - yearNanoseconds: true, countTestEpoch - 8*hourNanoseconds: false, countTestEpoch - 3*hourNanoseconds: true,
		countTestEpoch: true, countTestEpoch + hourNanoseconds: false, countTestEpoch + yearNanoseconds: true,
	} {
		if selection := (scan.Selection{Signal: record.Traces, StartTime: startTime, EndTime: startTime + hourNanoseconds/4}); selection.CanMatch(f.Header()) != expected {
			t.Errorf("CanMatch for 15 minutes from %d = %v, expected %v", startTime, !expected, expected)
		}
	}
	for index, test := range []struct {
		selection                  scan.Selection
		isSubjectIndexed, isFuture bool
	}{
		{scan.Selection{}, true, true},
		{scan.Selection{Subject: new(segmenttest.DigestRider(futureRider))}, true, true},
		{scan.Selection{Subject: new(segmenttest.DigestRider(7))}, true, false},
		{scan.Selection{Subject: new(segmenttest.DigestRider(7))}, false, true},
		{scan.Selection{ServiceNames: []string{"service-0-1"}}, true, false},
	} {
		test.selection.Signal = record.Traces
		if maxTime := test.selection.NewTimeCursor(f.Header(), test.isSubjectIndexed).MaxTime; maxTime >= countTestEpoch+hourNanoseconds != test.isFuture {
			t.Errorf("MaxTime of selection %d = %d, expected a future time: %v", index, maxTime, test.isFuture)
		}
	}
	for _, rider := range []int{int(rows[len(rows)-1].Kind), futureRider, pastRider} {
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(rider)))
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return int(r.Kind) != rider })
		requireExactCountIndex(t, f, rows)
	}
}

func TestFutureSubjectsAreThoseOfFutureRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	var rows []record.Row
	var files []*segment.File
	for seed := range uint64(2) {
		input := segmenttest.GenerateRegroupedRows(seed, 1500)
		for index := range input {
			r := &input[index]
			if r.Time = countTestEpoch + random.Uint64N(10*page.NanosecondsPerSecond); random.IntN(20) == 0 {
				r.Time += yearNanoseconds
			} else if random.IntN(200) == 0 {
				r.Time += hourNanoseconds
			}
			if r.Signal != record.Links && random.IntN(4) == 0 {
				r.Subjects, r.MentionCount = append(slices.Clip(r.Subjects), segmenttest.DigestRider(1000+random.IntN(100))), r.MentionCount+1
			}
		}
		rows, files = append(rows, input...), append(files, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, 1500)))
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 1500, func(w *build.Writer) error { return w.AddFiles(files) }))
	for erased := range slices.Chunk(random.Perm(200), 25) {
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Signal != record.Links })
		countindex.RequireExactTimeSummary(t, f, rows)
		if !f.Header().Times.HasFutureSubjects {
			t.Fatal("the time summary lists no future subjects")
		}
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(erased...)))
		rows = rows[:0]
		require.NoError(t, f.ForEachRow(func(r *record.Row) error {
			rows = append(rows, r.Clone())
			return nil
		}))
	}
}

func TestSummaryOfManyPeriodsIsBounded(t *testing.T) {
	rows, random := generateCountedRows(1, 3*segment.MaxIntervalCount), rand.New(rand.NewPCG(1, 6))
	for index := range rows {
		rows[index].Signal, rows[index].Time = record.Traces, random.Uint64()>>random.IntN(8)
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 500))
	if count := len(f.Header().Summary.Intervals[0]); count > segment.MaxIntervalCount+1 {
		t.Fatalf("interval count = %d, expected at most %d", count, segment.MaxIntervalCount+1)
	}
	for range 20 {
		checkRandomCount(t, random, f, rows, nil, func() {})
		checkRandomSearch(t, random, f, rows)
	}
}

func TestCountIndexOfVersion1FollowsScrubs(t *testing.T) {
	data := segmenttest.Version1Segment
	f, rows, random := segmenttest.MustOpenBytes(t, data), segmenttest.GenerateRows(1, 600), rand.New(rand.NewPCG(1, 7))
	for erased := range slices.Chunk(random.Perm(76), 19) {
		for range 30 {
			checkRandomCount(t, random, f, rows, erased, func() {})
			checkRandomSearch(t, random, f, rows)
		}
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(erased...)))
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return !slices.Contains(erased, int(r.Kind)) })
		requireExactCountIndex(t, f, rows)
	}
}
