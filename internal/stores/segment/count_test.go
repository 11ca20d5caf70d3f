package segment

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
	"github.com/torvik/tombline/internal/testsupport/require"
)

const countTestEpoch = 1_800_000_000 * nanosecondsPerSecond

// pickTime returns mostly a time of 20 busy seconds, and sometimes a whole second, a late
// replay, that of a wrong clock or an extreme.
func pickTime(random *rand.Rand) uint64 {
	switch random.IntN(40) {
	case 0:
		return [...]uint64{0, 1, math.MaxUint64}[random.IntN(3)]
	case 1, 2, 3, 4:
		return countTestEpoch - random.Uint64N(400*nanosecondsPerSecond)
	case 11, 12, 13, 14, 15, 16, 17, 18:
		return countTestEpoch - random.Uint64N(3*periodSeconds*nanosecondsPerSecond)
	case 19:
		return countTestEpoch + random.Uint64N(1<<(30+random.IntN(26)))*(2*random.Uint64N(2)-1)
	case 5, 6, 7, 8, 9, 10:
		return countTestEpoch + random.Uint64N(20)*nanosecondsPerSecond - random.Uint64N(2)
	}
	return countTestEpoch + random.Uint64N(20*nanosecondsPerSecond)
}

// generateCountedRows returns rows in which some services belong to one rider, are no
// string, or are in a resource that its page stores. Only a seed of 0 modulo 4 gives rows
// with the record attribute service.name or an undefined status.
func generateCountedRows(seed uint64, count int) []record.Row {
	rows, random := generateRows(seed, count), rand.New(rand.NewPCG(seed, 1))
	for index := range rows {
		r := &rows[index]
		if r.Time = pickTime(random); seed%4 != 0 {
			r.Status, r.Attributes = int32(random.IntN(3)), encodeAttribute("attempt", "1")
		}
		switch random.IntN(12) {
		case 0:
			r.Resource = [...][]byte{nil, wire.AppendBytes(nil, 1, encodeAttribute("host", "h"))}[random.IntN(2)]
		case 1:
			r.Resource = encodeServiceResource([...][]byte{{3 << 3, 7}, emptyServiceValue, encodeServiceName("")}[random.IntN(3)])
		case 2, 3, 4, 5, 6, 7, 8:
			r.Resource = encodeServiceResource(encodeServiceName(fmt.Sprint("rider-", r.Kind, "-", random.IntN(4))))
		}
	}
	return rows
}

// tallyRows returns the counts of selection by getKey, and the number of pages read. It calls
// interrupt between listing the pages and reading them.
func tallyRows(t testing.TB, scan *Scan, getKey func(*record.Row) string, interrupt func()) (map[string]uint64, int) {
	var numbers []uint32
	var buffer PageBuffer
	var tallies [2]Tally
	counts := map[string]uint64{}
	addRows := func(r *record.Row, count uint64) error {
		counts[getKey(r)] += count
		return nil
	}
	require.NoError(t, scan.ForEachPage(func(page PageSummary) { numbers = append(numbers, page.Number) }))
	interrupt()
	for _, number := range numbers {
		remaining, err := scan.TallyPage(number, &buffer, &tallies[number%2])
		require.NoError(t, err)
		for index := range remaining {
			counts[getKey(&remaining[index])]++
		}
	}
	tallies[0].Flush()
	tallies[1].Flush()
	require.NoError(t, scan.ForEachTallied(&buffer, &tallies[0], addRows))
	require.NoError(t, tallies[0].ForEachService(addRows))
	return counts, len(numbers)
}

func newCountSelection(signal record.Signal) Selection {
	return Selection{Signal: signal, UsesTally: true, OmitTime: true, OmitPosition: true, NeedsOnlyServiceName: true}
}

// checkRandomCount compares a random count of f, less the riders in masked, with rows.
func checkRandomCount(t *testing.T, random *rand.Rand, f *File, rows []record.Row, masked []int, interrupt func()) {
	t.Helper()
	selection := newCountSelection(record.Signals[random.IntN(3)])
	selection.StartTime, selection.EndTime = pickTime(random)*random.Uint64N(2), pickTime(random)*random.Uint64N(2)
	selection.Columns = [...]Columns{0, ColumnResource, ColumnResource | ColumnAttributes}[random.IntN(3)] | ColumnStatus*Columns(random.IntN(2))
	if selection.Columns&ColumnAttributes != 0 {
		selection.AttributeKeys = []string{serviceNameKey}
	}
	if random.IntN(3) == 0 {
		selection.OmitTime, selection.StepSeconds = false, (1+random.Uint64N(7))*[...]uint64{1, 60, periodSeconds}[random.IntN(3)]
		selection.StepPhaseSeconds = random.Uint64N(selection.StepSeconds)
	}
	getKey := func(r *record.Row) (key string) {
		if value, found := record.FindAttribute(r.Attributes, serviceNameKey); found && selection.Columns&ColumnAttributes != 0 {
			key = string(value.Bytes())
		} else if selection.Columns&ColumnResource != 0 {
			key = string(getServiceValue(r.Resource))
		}
		if selection.Columns&ColumnStatus != 0 {
			key += string('a' + r.Status)
		}
		if step := selection.StepSeconds; step > 0 {
			key += fmt.Sprint((r.Time/nanosecondsPerSecond + step - selection.StepPhaseSeconds) / step)
		}
		return key
	}
	var erased *Predicate
	if len(masked) > 0 {
		erased = newRiderPredicate(masked...)
		erased.Candidates = Candidates(max(random.IntN(9)-6, 0))
		// With many link tombstones, a count reads every page of a rare service.
		for hash := range 2000 * random.Uint64N(2) {
			erased.TraceHashes = append(erased.TraceHashes, hash)
		}
	}
	compareCounts := func(isSelected func(*record.Row) bool, interrupt func()) {
		expected := map[string]uint64{}
		for index := range rows {
			if r := &rows[index]; isSelected(r) && r.Signal == selection.Signal && selection.overlapsTime(r.Time, r.Time) && !slices.Contains(masked, int(r.Kind)) {
				expected[getKey(r)]++
			}
		}
		const unselectedKey = "another service"
		actual, _ := tallyRows(t, f.NewScan(&selection, nil, erased), func(r *record.Row) string {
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
	if len(rows) > 0 && selection.Columns&(ColumnResource|ColumnAttributes) == ColumnResource && random.IntN(2) == 0 {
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
func checkRandomSearch(t *testing.T, random *rand.Rand, f *File, rows []record.Row) {
	t.Helper()
	sample := &rows[random.IntN(len(rows))]
	selection := Selection{Signal: sample.Signal, Columns: AllColumns}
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
		_, hasAttribute := record.FindAttribute(r.Attributes, serviceNameKey)
		return r.Signal == selection.Signal && selection.overlapsTime(r.Time, r.Time) && (selection.Status == nil || r.Status == sample.Status) &&
			(selection.ServiceNames == nil || hasAttribute || slices.Contains(selection.ServiceNames, string(record.ServiceName(r.Resource))))
	}
	var buffer PageBuffer
	var actual []record.Row
	isRead, oldestFirst, wasLastSlice := map[uint32]bool{}, random.IntN(2) == 0, false
	for cursor := selection.NewTimeCursor(f.Header(), true); selection.CanMatch(f.Header()) && !cursor.IsEmpty(); {
		var pages []PageSummary
		bounds := cursor.TimeRange
		selection.PageTimes = new(cursor.CutSlice(10, oldestFirst))
		scan := f.NewScan(&selection, nil, nil)
		require.NoError(t, scan.ForEachPage(func(page PageSummary) {
			if !isRead[page.Number] {
				pages, isRead[page.Number] = append(pages, page), true
			}
		}))
		if wasLastSlice && len(pages) > 0 {
			t.Fatalf("selection %+v lists new pages after a slice without UsedPageTimes", selection)
		}
		wasLastSlice = wasLastSlice || !scan.UsedPageTimes()
		for _, page := range pages {
			pageRows, err := scan.ReadPage(page.Number, &buffer)
			require.NoError(t, err)
			for _, r := range filterRows(pageRows, isRequired) {
				if actual = append(actual, r.Clone()); oldestFirst && r.Time < max(page.MinTime, bounds.MinTime) || !oldestFirst && r.Time > min(page.MaxTime, bounds.MaxTime) {
					t.Fatalf("time %d is outside of page %+v or cursor %+v", r.Time, page, bounds)
				}
			}
		}
	}
	recordtest.RequireSameRows(t, actual, filterRows(rows, isRequired))
	if bound := f.BoundServiceRows(&selection); bound < len(actual) {
		t.Fatalf("BoundServiceRows(%+v) = %d, expected at least %d", selection, bound, len(actual))
	}
}

// requireExactCountIndex checks that the cells and the raw bytes of f hold no more than rows.
func requireExactCountIndex(t *testing.T, f *File, rows []record.Row) {
	t.Helper()
	reader := f.acquireCountReader()
	defer reader.release()
	require.NoError(t, reader.loadServices())
	type cellKey struct {
		signal  record.Signal
		second  uint64
		status  uint32
		service string
	}
	expected, actual, services := map[cellKey]uint32{}, map[cellKey]uint32{}, map[string]bool{}
	for _, r := range rows {
		expected[cellKey{r.Signal, r.Time / nanosecondsPerSecond, getStatusClass(r.Status), string(getServiceValue(r.Resource))}]++
		services[string(getServiceValue(r.Resource))] = true
	}
	for index, signal := range record.Signals {
		table, keys := &f.Header().Times.Tables[index], map[uint64]bool{}
		require.NoError(t, reader.forEachSection(signal, allSeconds, func(second uint64, zone uint32, cells []byte) error {
			for keys[table.getSectionKey(second, zone)] = true; len(cells) > 0; cells = cells[timeCellBytes:] {
				cell := littleEndian.Uint32(cells)
				group := cell >> cellGroupShift
				actual[cellKey{signal, second, group & statusMask, string(reader.services.get(group >> statusBits))}] += cell & cellCountMask
			}
			return nil
		}))
		fences, err := reader.appendAllCells(nil, table.Fences.blockTable)
		if require.NoError(t, err); slices.ContainsFunc(fences, func(fence countCell) bool { return !keys[fence.key] }) {
			t.Fatalf("a fence of the time table of %v has the key of no section", signal)
		}
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("%d cells differ from the %d expected", len(actual), len(expected))
	}
	for _, table := range slices.Concat(f.Header().Counts.BySecond[:], f.Header().Counts.ByPage[:], f.Header().Counts.Totals[:]) {
		var fences []countCell
		require.NoError(t, reader.forEachCells(countTable{blockTable: table.Fences}, allSeconds, func(cells []countCell) error {
			fences = append(fences, cells...)
			return nil
		}))
		for _, fence := range fences {
			if cells, err := reader.readCells(table.blockTable, fence.count, 1); err != nil || len(cells) == 0 || cells[0].key != fence.key {
				t.Fatalf("fence %+v is not the first cell of its block: %v", fence, err)
			}
		}
	}
	var p page
	for signalIndex, table := range f.Header().Counts.ByPage {
		require.NoError(t, reader.forEachCells(table, allSeconds, func(cells []countCell) error {
			for _, cell := range cells {
				group, count := uint32(cell.key/uint64(f.Header().Pages.Count)), uint32(0)
				require.NoError(t, f.loadPage(&p, uint32(cell.key%uint64(f.Header().Pages.Count)), 0))
				require.NoError(t, f.decodeRows(&p, ColumnResource|ColumnStatus, selectAll(nil, &p)))
				for _, r := range p.rows {
					if getStatusClass(r.status) == group&statusMask && slices.Equal(getServiceValue(p.getSymbol(symbolResource, r.symbols[symbolResource])), reader.services.get(group>>statusBits)) {
						count++
					}
				}
				if count != cell.count || p.signal != record.Signals[signalIndex] {
					t.Fatalf("the page of cell %+v has %d such rows of signal %v", cell, count, p.signal)
				}
			}
			return nil
		}))
	}
	if !f.Header().isVersion1 {
		requireExactTimeSummary(t, f, rows)
		stored, err := f.getServiceTable()
		require.NoError(t, err)
		for id, service := range stored.indexByID {
			block, err := f.loadDictionaryBlock(f.getDictionary(symbolResource), symbolResource, uint32(id/dictionaryBlockSize))
			if require.NoError(t, err); service != noService && len(getServiceValue(block.get(uint32(id)))) == 0 {
				t.Fatalf("resource %d has service %d, expected none", id, service)
			}
		}
	}
	auditBytes(readFileBytes(t, f), AuditVisitor{Service: func(r *record.Row) {
		if service := getServiceValue(r.Resource); !services[string(service)] {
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
			f, riders := mustOpenBytes(t, encodeRows(t, rows, pageBytes)), random.Perm(126)
			for round, riderCount := range []int{1, 5, 20, 100} {
				if round == 1 {
					added := generateCountedRows(seed+8, 1000)
					inputs := []*File{f, mustOpenBytes(t, encodeRows(t, added, 500))}
					f, rows = mustOpenBytes(t, encodeSegment(t, pageBytes, func(w *Writer) error { return w.AddFiles(inputs) })), append(rows, added...)
				}
				erased := riders[:riderCount]
				riders = riders[riderCount:]
				for range 12 {
					checkRandomCount(t, random, f, rows, nil, func() {})
					checkRandomCount(t, random, f, rows, erased, func() {})
					checkRandomSearch(t, random, f, rows)
				}
				checkRandomCount(t, random, f, rows, erased, func() { require.NoError(t, scrubFile(f, newRiderPredicate(erased...))) })
				rows = filterRows(rows, func(r *record.Row) bool { return !slices.Contains(erased, int(r.Kind)) })
				require.NoError(t, f.Verify(nil))
				requireExactCountIndex(t, f, rows)
				requireZeroDeadBytes(t, f)
			}
		})
	}
}

func TestCountReadsOnlyThePagesOfACutSecond(t *testing.T) {
	rows := generateCountedRows(1, 3000)
	rows[0].Signal, rows[0].Time = record.Traces, countTestEpoch-1000*nanosecondsPerSecond+5
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
	for startTime, expectedCount := range map[uint64]int{0: 0, countTestEpoch + 7*nanosecondsPerSecond: 0, rows[0].Time + nanosecondsPerSecond: 0, rows[0].Time: 1} {
		selection := newCountSelection(record.Traces)
		selection.Columns, selection.StartTime = ColumnResource|ColumnStatus, startTime
		if _, pageCount := tallyRows(t, f.NewScan(&selection, nil, nil), func(*record.Row) string { return "" }, func() {}); pageCount != expectedCount {
			t.Fatalf("a count from %d read %d pages, expected %d", startTime, pageCount, expectedCount)
		}
	}
}

func TestCountOfOneServiceFindsItInAnyBlock(t *testing.T) {
	rows := generateCountedRows(1, 3000)
	f, expected := mustOpenBytes(t, encodeRows(t, rows, 0)), map[string]uint64{}
	getService := func(r *record.Row) string { return string(getServiceValue(r.Resource)) }
	spans := filterRows(rows, func(r *record.Row) bool { return r.Signal == record.Traces })
	for index := range spans {
		expected[getService(&spans[index])]++
	}
	for _, sample := range spans[:60] {
		selection := newCountSelection(record.Traces)
		selection.Columns, selection.ServiceNames = ColumnResource, []string{string(record.ServiceName(sample.Resource))}
		actual, _ := tallyRows(t, f.NewScan(&selection, nil, nil), getService, func() {})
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
	for index := range maxUnorderedPageCount + 5 {
		rows[index].Signal, rows[index].Resource = record.Logs, encodeServiceResource(encodeServiceName([...]string{"rare", "rarest"}[min(index/(maxUnorderedPageCount+2), 1)]))
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 1))
	for service, expectedCount := range map[string]int{"rare": maxUnorderedPageCount + 2, "rarest": 3, "absent": 0} {
		pageCount := 0
		require.NoError(t, f.NewScan(&Selection{Signal: record.Logs, ServiceNames: []string{service}}, nil, nil).ForEachPage(func(PageSummary) { pageCount++ }))
		if pageCount != expectedCount {
			t.Fatalf("a search for %s lists %d pages of one row, expected %d", service, pageCount, expectedCount)
		}
	}
}

func TestCountIndexWithEmptiedBlocks(t *testing.T) {
	rows, random := generateCountedRows(1, 6000), rand.New(rand.NewPCG(1, 3))
	for index := range rows {
		// Each rider has all rows of three adjacent seconds.
		rider := int(rows[index].Time / (3 * nanosecondsPerSecond) % 5)
		rows[index].Kind, rows[index].Subjects, rows[index].Signal = int32(rider), []record.SubjectDigest{digestRider(rider)}, record.Traces
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 0))
	if f.Header().Times.Tables[0].Fences.Count == 0 {
		t.Fatal("the time table has no fence, expected some")
	}
	for _, rider := range []int{1, 2, 0, 4, 3} {
		require.NoError(t, scrubFile(f, newRiderPredicate(rider)))
		rows = filterRows(rows, func(r *record.Row) bool { return int(r.Kind) != rider })
		requireExactCountIndex(t, f, rows)
		for range 20 {
			checkRandomCount(t, random, f, rows, nil, func() {})
		}
	}
}

func TestSegmentBeyondTheLimitsHasNoCountIndex(t *testing.T) {
	rows, random := generateCountedRows(1, 300), rand.New(rand.NewPCG(1, 4))
	rows[0].Resource = encodeServiceResource(encodeServiceName(string(make([]byte, maxServiceTextBytes))))
	f := mustOpenBytes(t, encodeRows(t, rows, 1500))
	if count := f.Header().Counts.Services.Count; count != 0 {
		t.Fatalf("service block count = %d, expected 0", count)
	}
	require.NoError(t, scrubFile(f, newRiderPredicate(1, 2)))
	for range 10 {
		checkRandomCount(t, random, f, rows, []int{1, 2, 3}, func() {})
		checkRandomSearch(t, random, f, filterRows(rows, func(r *record.Row) bool { return r.Kind != 1 && r.Kind != 2 }))
	}
}

// FuzzCountBlock replaces one block of a count table by a payload with a valid checksum.
func FuzzCountBlock(f *testing.F) {
	original := encodeRows(f, generateCountedRows(1, 1500), 2)
	header := mustOpenBytes(f, original).Header()
	times := &header.Times
	offsets := []int64{times.Tables[0].Blocks.Offset, times.Tables[0].Fences.Offset, times.Summary.Offset, times.ResourceServices.Offset, header.Counts.Totals[0].Offset, header.Counts.ByPage[0].Offset}
	for table, offset := range offsets {
		f.Add(original[offset:][:countPayloadBytes], uint8(table))
	}
	f.Fuzz(func(t *testing.T, payload []byte, table uint8) {
		data, offset := slices.Clone(original), offsets[int(table)%len(offsets)]
		copy(data[offset:][:countPayloadBytes], payload)
		sealEntry(data[:offset+countPayloadBytes], countBlockBytes, offset)
		file := mustOpenBytes(t, data)
		for step := range uint64(2) {
			selection := newCountSelection(record.Traces)
			selection.Columns, selection.StartTime, selection.OmitTime, selection.StepSeconds = ColumnResource, countTestEpoch+1, step == 0, step
			if scan := file.NewScan(&selection, nil, newRiderPredicate(1, 2)); scan.ForEachPage(func(PageSummary) {}) == nil {
				_ = scan.ForEachTallied(new(PageBuffer), new(Tally), func(*record.Row, uint64) error { return nil })
			}
		}
		_, _ = scanRows(file, Selection{ServiceNames: []string{"service-1"}}, nil)
		for cursor := (&Selection{Signal: record.Traces}).NewTimeCursor(file.Header(), true); !cursor.IsEmpty(); {
			cursor.CutSlice(10, table >= 128)
		}
		if scrubFile(file, newRiderPredicate(0, 1, 2, 3)) == nil {
			require.NoError(t, file.Verify(nil))
		}
	})
}
