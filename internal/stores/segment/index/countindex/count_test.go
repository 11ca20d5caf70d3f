package countindex_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const countTestEpoch = 1_800_000_000 * page.NanosecondsPerSecond

// pickTime returns mostly a time of 20 busy seconds, and sometimes a whole second, a late
// replay, that of a wrong clock or an extreme.
func pickTime(random *rand.Rand) uint64 {
	switch random.IntN(40) {
	case 0:
		return [...]uint64{0, 1, math.MaxUint64}[random.IntN(3)]
	case 1, 2, 3, 4:
		return countTestEpoch - random.Uint64N(400*page.NanosecondsPerSecond)
	case 11, 12, 13, 14, 15, 16, 17, 18:
		return countTestEpoch - random.Uint64N(3*segment.PeriodSeconds*page.NanosecondsPerSecond)
	case 19:
		return countTestEpoch + random.Uint64N(1<<(30+random.IntN(26)))*(2*random.Uint64N(2)-1)
	case 5, 6, 7, 8, 9, 10:
		return countTestEpoch + random.Uint64N(20)*page.NanosecondsPerSecond - random.Uint64N(2)
	}
	return countTestEpoch + random.Uint64N(20*page.NanosecondsPerSecond)
}

// generateCountedRows returns rows in which some services belong to one rider, are no
// string, or are in a resource that its page stores. Only a seed of 0 modulo 4 gives rows
// with the record attribute service.name or an undefined status.
func generateCountedRows(seed uint64, count int) []record.Row {
	rows, random := segmenttest.GenerateRows(seed, count), rand.New(rand.NewPCG(seed, 1))
	for index := range rows {
		r := &rows[index]
		if r.Time = pickTime(random); seed%4 != 0 {
			r.Status, r.Attributes = int32(random.IntN(3)), segmenttest.EncodeAttribute("attempt", "1")
		}
		switch random.IntN(12) {
		case 0:
			r.Resource = [...][]byte{nil, wire.AppendBytes(nil, 1, segmenttest.EncodeAttribute("host", "h"))}[random.IntN(2)]
		case 1:
			r.Resource = countindex.EncodeServiceResource([...][]byte{{3 << 3, 7}, {0}, countindex.EncodeServiceName("")}[random.IntN(3)])
		case 2, 3, 4, 5, 6, 7, 8:
			r.Resource = countindex.EncodeServiceResource(countindex.EncodeServiceName(fmt.Sprint("rider-", r.Kind, "-", random.IntN(4))))
		}
	}
	return rows
}

func newCountSelection(signal record.Signal) scan.Selection {
	return scan.Selection{Signal: signal, UsesGroupCounts: true, OmitTime: true, OmitPosition: true, NeedsOnlyServiceName: true}
}

// checkRandomCount compares a random count of f, less the riders in masked, with rows.
func checkRandomCount(t *testing.T, random *rand.Rand, f *segment.File, rows []record.Row, masked []int, interrupt func()) {
	t.Helper()
	selection := newCountSelection(record.Signals[random.IntN(3)])
	selection.StartTime, selection.EndTime = pickTime(random)*random.Uint64N(2), pickTime(random)*random.Uint64N(2)
	selection.Columns = [...]page.Columns{0, page.ColumnResource, page.ColumnResource | page.ColumnAttributes}[random.IntN(3)] | page.ColumnStatus*page.Columns(random.IntN(2))
	if selection.Columns&page.ColumnAttributes != 0 {
		selection.AttributeKeys = []string{page.ServiceNameKey}
	}
	if random.IntN(3) == 0 {
		selection.OmitTime, selection.StepSeconds = false, (1+random.Uint64N(7))*[...]uint64{1, 60, segment.PeriodSeconds}[random.IntN(3)]
		selection.StepPhaseSeconds = random.Uint64N(selection.StepSeconds)
	}
	getKey := func(r *record.Row) (key string) {
		if value, found := record.FindAttribute(r.Attributes, page.ServiceNameKey); found && selection.Columns&page.ColumnAttributes != 0 {
			key = string(value.Bytes())
		} else if selection.Columns&page.ColumnResource != 0 {
			key = string(countindex.GetServiceValue(r.Resource))
		}
		if selection.Columns&page.ColumnStatus != 0 {
			key += string('a' + r.Status)
		}
		if step := selection.StepSeconds; step > 0 {
			key += fmt.Sprint((r.Time/page.NanosecondsPerSecond + step - selection.StepPhaseSeconds) / step)
		}
		return key
	}
	var erased *match.Predicate
	if len(masked) > 0 {
		erased = segmenttest.NewRiderPredicate(masked...)
		erased.Candidates = match.Candidates(max(random.IntN(9)-6, 0))
		// With many link tombstones, a count reads every page of a rare service.
		for hash := range 2000 * random.Uint64N(2) {
			erased.TraceHashes = append(erased.TraceHashes, hash)
		}
	}
	compareCounts := func(isSelected func(*record.Row) bool, interrupt func()) {
		expected := map[string]uint64{}
		for index := range rows {
			if r := &rows[index]; isSelected(r) && r.Signal == selection.Signal && selection.OverlapsTime(r.Time, r.Time) && !slices.Contains(masked, int(r.Kind)) {
				expected[getKey(r)]++
			}
		}
		const unselectedKey = "another service"
		actual, _ := segmenttest.CountGroupRows(t, scan.New(f, &selection, nil, erased), func(r *record.Row) string {
			if isSelected(r) {
				return getKey(r)
			}
			return unselectedKey
		}, interrupt)
		if delete(actual, unselectedKey); !maps.Equal(actual, expected) {
			t.Fatalf("selection %+v: %d groups differ from the %d expected", selection, len(actual), len(expected))
		}
	}
	selectEveryRow := func(*record.Row) bool { return true }
	if len(rows) > 0 && selection.Columns&(page.ColumnResource|page.ColumnAttributes) == page.ColumnResource && random.IntN(2) == 0 {
		sample := &rows[random.IntN(len(rows))]
		// Half of the services have a masked row.
		if index := slices.IndexFunc(rows, func(r record.Row) bool { return slices.Contains(masked, int(r.Kind)) }); index >= 0 && random.IntN(2) == 0 {
			sample = &rows[index]
		}
		if name := string(record.ServiceName(sample.Resource)); name != "" {
			compareCounts(selectEveryRow, func() {})
			selection.Signal, selection.ServiceNames = sample.Signal, []string{name}
			compareCounts(func(r *record.Row) bool { return string(record.ServiceName(r.Resource)) == name }, interrupt)
			return
		}
	}
	compareCounts(selectEveryRow, interrupt)
}

// checkRandomSearch compares the rows of a random service and time range, and the time
// bounds of their pages, with rows.
func checkRandomSearch(t *testing.T, random *rand.Rand, f *segment.File, rows []record.Row) {
	t.Helper()
	sample := &rows[random.IntN(len(rows))]
	selection := scan.Selection{Signal: sample.Signal, Columns: page.AllColumns}
	selection.StartTime, selection.EndTime = pickTime(random)*random.Uint64N(2), pickTime(random)*random.Uint64N(2)
	if random.IntN(2) == 0 {
		selection.Status = &sample.Status
	}
	for _, named := range []*record.Row{sample, &rows[random.IntN(len(rows))]}[:(1+random.IntN(4))/2] {
		if name := record.ServiceName(named.Resource); len(name) > 0 {
			selection.ServiceNames = append(selection.ServiceNames, string(name))
		}
	}
	isRequired := func(r *record.Row) bool {
		_, hasAttribute := record.FindAttribute(r.Attributes, page.ServiceNameKey)
		return r.Signal == selection.Signal && selection.OverlapsTime(r.Time, r.Time) && (selection.Status == nil || r.Status == sample.Status) &&
			(selection.ServiceNames == nil || hasAttribute || slices.Contains(selection.ServiceNames, string(record.ServiceName(r.Resource))))
	}
	var buffer scan.PageBuffer
	var actual []record.Row
	isRead, oldestFirst, wasLastSlice := map[uint32]bool{}, random.IntN(2) == 0, false
	for cursor := selection.NewTimeCursor(f.Header(), true); selection.CanMatch(f.Header()) && !cursor.IsEmpty(); {
		var pages []scan.PageSummary
		bounds := cursor.TimeRange
		selection.PageTimes = new(cursor.CutSlice(10, oldestFirst))
		rowScan := scan.New(f, &selection, nil, nil)
		require.NoError(t, rowScan.ForEachPage(func(page scan.PageSummary) {
			if !isRead[page.Number] {
				pages, isRead[page.Number] = append(pages, page), true
			}
		}))
		if wasLastSlice && len(pages) > 0 {
			t.Fatalf("selection %+v lists new pages after a slice without UsedPageTimes", selection)
		}
		wasLastSlice = wasLastSlice || !rowScan.UsedPageTimes()
		for _, page := range pages {
			pageRows, err := rowScan.ReadPage(page.Number, &buffer)
			require.NoError(t, err)
			for _, r := range segmenttest.FilterRows(pageRows, isRequired) {
				if actual = append(actual, r.Clone()); oldestFirst && r.Time < max(page.MinTime, bounds.MinTime) || !oldestFirst && r.Time > min(page.MaxTime, bounds.MaxTime) {
					t.Fatalf("time %d is outside of page %+v or cursor %+v", r.Time, page, bounds)
				}
			}
		}
	}
	recordtest.RequireSameRows(t, actual, segmenttest.FilterRows(rows, isRequired))
	if bound := selection.BoundServiceRows(f); bound < len(actual) {
		t.Fatalf("BoundServiceRows(%+v) = %d, expected at least %d", selection, bound, len(actual))
	}
}

// requireExactCountIndex is countindex.RequireExactCountTables, and checks that the bytes of f name only the services of rows.
func requireExactCountIndex(t *testing.T, f *segment.File, rows []record.Row) {
	t.Helper()
	countindex.RequireExactCountTables(t, f, rows)
	services := map[string]bool{}
	for _, r := range rows {
		services[string(countindex.GetServiceValue(r.Resource))] = true
	}
	audit.VisitBytes(segmenttest.ReadFileBytes(t, f), audit.Visitor{Service: func(r *record.Row) {
		if service := countindex.GetServiceValue(r.Resource); !services[string(service)] {
			t.Fatalf("service %q belongs to no row", service)
		}
	}})
}

func TestCountIndexFollowsMergesMasksAndScrubs(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			rows := generateCountedRows(seed, 1000)
			// Pages of one row make several zones and dense periods.
			pageBytes := [...]int{500, 1}[seed%2]
			f, riders := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, pageBytes)), random.Perm(126)
			for round, riderCount := range []int{1, 5, 20, 100} {
				if round == 1 {
					added := generateCountedRows(seed+8, 1000)
					inputs := []*segment.File{f, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, added, 500))}
					f, rows = segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, pageBytes, func(w *build.Writer) error { return w.AddFiles(inputs) })), append(rows, added...)
				}
				erased := riders[:riderCount]
				riders = riders[riderCount:]
				for range 12 {
					checkRandomCount(t, random, f, rows, nil, func() {})
					checkRandomCount(t, random, f, rows, erased, func() {})
					checkRandomSearch(t, random, f, rows)
				}
				checkRandomCount(t, random, f, rows, erased, func() { require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(erased...))) })
				rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return !slices.Contains(erased, int(r.Kind)) })
				require.NoError(t, f.Verify(nil))
				requireExactCountIndex(t, f, rows)
				segmenttest.RequireZeroDeadBytes(t, f)
			}
		})
	}
}

func TestCountReadsOnlyThePagesOfACutSecond(t *testing.T) {
	rows := generateCountedRows(1, 3000)
	rows[0].Signal, rows[0].Time = record.Traces, countTestEpoch-1000*page.NanosecondsPerSecond+5
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 500))
	for startTime, expectedCount := range map[uint64]int{0: 0, countTestEpoch + 7*page.NanosecondsPerSecond: 0, rows[0].Time + page.NanosecondsPerSecond: 0, rows[0].Time: 1} {
		selection := newCountSelection(record.Traces)
		selection.Columns, selection.StartTime = page.ColumnResource|page.ColumnStatus, startTime
		if _, pageCount := segmenttest.CountGroupRows(t, scan.New(f, &selection, nil, nil), func(*record.Row) string { return "" }, func() {}); pageCount != expectedCount {
			t.Fatalf("a count from %d read %d pages, expected %d", startTime, pageCount, expectedCount)
		}
	}
}

func TestCountOfOneServiceFindsItInAnyBlock(t *testing.T) {
	rows := generateCountedRows(1, 3000)
	f, expected := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0)), map[string]uint64{}
	getService := func(r *record.Row) string { return string(countindex.GetServiceValue(r.Resource)) }
	spans := segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Signal == record.Traces })
	for index := range spans {
		expected[getService(&spans[index])]++
	}
	for _, sample := range spans[:60] {
		selection := newCountSelection(record.Traces)
		selection.Columns, selection.ServiceNames = page.ColumnResource, []string{string(record.ServiceName(sample.Resource))}
		actual, _ := segmenttest.CountGroupRows(t, scan.New(f, &selection, nil, nil), getService, func() {})
		selected := expected
		if service := getService(&sample); selection.ServiceNames[0] != "" {
			selected = map[string]uint64{service: expected[service]}
		}
		if !maps.Equal(actual, selected) {
			t.Fatalf("counts of service %q = %v, expected %v", selection.ServiceNames, actual, selected)
		}
	}
}

func TestSearchReadsOnlyThePagesOfARareService(t *testing.T) {
	rows := generateCountedRows(1, 3000)
	for index := range countindex.MaxUnorderedPageCount + 5 {
		rows[index].Signal, rows[index].Resource = record.Logs, countindex.EncodeServiceResource(countindex.EncodeServiceName([...]string{"rare", "rarest"}[min(index/(countindex.MaxUnorderedPageCount+2), 1)]))
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 1))
	for service, expectedCount := range map[string]int{"rare": countindex.MaxUnorderedPageCount + 2, "rarest": 3, "absent": 0} {
		pageCount := 0
		require.NoError(t, scan.New(f, &scan.Selection{Signal: record.Logs, ServiceNames: []string{service}}, nil, nil).ForEachPage(func(scan.PageSummary) { pageCount++ }))
		if pageCount != expectedCount {
			t.Fatalf("a search for %s lists %d pages of one row, expected %d", service, pageCount, expectedCount)
		}
	}
}

func TestCountIndexWithEmptiedBlocks(t *testing.T) {
	rows, random := generateCountedRows(1, 6000), rand.New(rand.NewPCG(1, 3))
	for index := range rows {
		// Each rider has all rows of three adjacent seconds.
		rider := int(rows[index].Time / (3 * page.NanosecondsPerSecond) % 5)
		rows[index].Kind, rows[index].Subjects, rows[index].Signal = int32(rider), []record.SubjectDigest{segmenttest.DigestRider(rider)}, record.Traces
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	if f.Header().Times.Tables[0].Fences.Count == 0 {
		t.Fatal("the time table has no fence, expected some")
	}
	for _, rider := range []int{1, 2, 0, 4, 3} {
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(rider)))
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return int(r.Kind) != rider })
		requireExactCountIndex(t, f, rows)
		for range 20 {
			checkRandomCount(t, random, f, rows, nil, func() {})
		}
	}
}

func TestSegmentBeyondTheLimitsHasNoCountIndex(t *testing.T) {
	rows, random := generateCountedRows(1, 300), rand.New(rand.NewPCG(1, 4))
	rows[0].Resource = countindex.EncodeServiceResource(countindex.EncodeServiceName(string(make([]byte, countindex.MaxServiceTextBytes))))
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 1500))
	if count := f.Header().Counts.Services.Count; count != 0 {
		t.Fatalf("service block count = %d, expected 0", count)
	}
	require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(1, 2)))
	for range 10 {
		checkRandomCount(t, random, f, rows, []int{1, 2, 3}, func() {})
		checkRandomSearch(t, random, f, segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Kind != 1 && r.Kind != 2 }))
	}
}

// FuzzCountBlock replaces one block of a count table by a payload with a valid checksum.
func FuzzCountBlock(f *testing.F) {
	original := segmenttest.EncodeRows(f, generateCountedRows(1, 1500), 2)
	header := segmenttest.MustOpenBytes(f, original).Header()
	times := &header.Times
	offsets := []int64{times.Tables[0].Blocks.Offset, times.Tables[0].Fences.Offset, times.Summary.Offset, times.ResourceServices.Offset, header.Counts.Totals[0].Offset, header.Counts.ByPage[0].Offset}
	for table, offset := range offsets {
		f.Add(original[offset:][:celltable.PayloadBytes], uint8(table))
	}
	f.Fuzz(func(t *testing.T, payload []byte, table uint8) {
		data, offset := slices.Clone(original), offsets[int(table)%len(offsets)]
		copy(data[offset:][:celltable.PayloadBytes], payload)
		frame.SealEntry(data[:offset+celltable.PayloadBytes], celltable.BlockBytes, offset)
		file := segmenttest.MustOpenBytes(t, data)
		for step := range uint64(2) {
			selection := newCountSelection(record.Traces)
			selection.Columns, selection.StartTime, selection.OmitTime, selection.StepSeconds = page.ColumnResource, countTestEpoch+1, step == 0, step
			if rowScan := scan.New(file, &selection, nil, segmenttest.NewRiderPredicate(1, 2)); rowScan.ForEachPage(func(scan.PageSummary) {}) == nil {
				_ = rowScan.ForEachTallied(new(scan.PageBuffer), new(scan.GroupCounts), func(*record.Row, uint64) error { return nil })
			}
		}
		_, _ = segmenttest.ScanRows(file, scan.Selection{ServiceNames: []string{"service-1"}}, nil)
		for cursor := (&scan.Selection{Signal: record.Traces}).NewTimeCursor(file.Header(), true); !cursor.IsEmpty(); {
			cursor.CutSlice(10, table >= 128)
		}
		if segmenttest.ScrubFile(file, segmenttest.NewRiderPredicate(0, 1, 2, 3)) == nil {
			require.NoError(t, file.Verify(nil))
		}
	})
}
