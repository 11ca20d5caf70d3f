package segment

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var updateGolden = flag.Bool("update", false, "rewrite testdata/version1.seg")

const testIndexKey = 42

var testMetadata = Metadata{Offsets: Range{Through: 1000}, Stamp: watermark.Stamp{Sequence: 7, Rules: 3}, Arrival: 1e18}

func digestRider(rider int) record.SubjectDigest {
	hash := sha256.Sum256(fmt.Append(nil, rider))
	return record.SubjectDigest(hash[:16])
}

func encodeAttribute(key, value string) []byte {
	return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value)))
}

// generateRows returns rows with typical and extreme values. Kind is the rider of
// a row, or negative if it has none.
func generateRows(seed uint64, count int) []record.Row {
	random := rand.New(rand.NewPCG(seed, 0))
	pickNumber := func(typical uint64) uint64 {
		return [...]uint64{0, math.MaxUint64, random.Uint64(), typical}[min(random.Uint64()%60, 3)]
	}
	pick := func(limit int) int { return int(random.Uint64() % uint64(limit)) }
	rows := make([]record.Row, count)
	for index := range rows {
		rider, trace := pick(count/4+1)-count/8, pick(count/3+1)
		r := &rows[index]
		*r = record.Row{
			Position: record.Position{Offset: seed*10 + uint64(index%10) + 1, Ordinal: uint32(index)}, Signal: record.Signals[pick(5)%3],
			Time: pickNumber(1e18 + uint64(pick(1e6))*1000), Duration: pickNumber(uint64(pick(1e6))), Kind: int32(rider), Status: int32(pick(5) - 1),
			Resource:   wire.AppendBytes(nil, 1, encodeAttribute("service.name", fmt.Sprint("service-", pick(20)))),
			Scope:      []byte("scope")[:pick(2)*5],
			Name:       fmt.Append(nil, "name-", rider/2),
			Attributes: encodeAttribute("attempt", fmt.Sprint(pick(9))),
			Body:       fmt.Appendf(nil, "request %d completed in %d ms", pick(1e6), pick(100))[:pick(2)*20],
		}
		if trace%7 != 0 {
			r.TraceID, r.SpanID, r.ParentSpanID = digestRider(-trace), [8]byte{byte(trace), byte(pick(4))}, [8]byte{byte(trace), byte(pick(6))}
		}
		if rider >= 0 {
			r.Subjects = []record.SubjectDigest{digestRider(rider), digestRider(1e6 + index)}[:1+pick(2)]
			r.Attributes = append(r.Attributes, encodeAttribute("user.id", fmt.Sprint("r-", rider))...)
		}
		switch pick(100) {
		case 0:
			r.Attributes = bytes.Repeat(r.Attributes, maxAttributeCount+3)
		case 1:
			r.Attributes, r.Rest = append(r.Attributes, 0x0a, 0xff), []byte{1, 2, 3}
		case 2:
			r.Resource = bytes.Repeat(r.Resource, 200)
		case 3:
			r.Attributes = append(r.Attributes, encodeAttribute("service.name", "override")...)
		}
	}
	return rows
}

// memoryFile is a segment in a byte slice.
type memoryFile struct{ data []byte }

func (m *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	m.data = append(m.data, make([]byte, max(0, int(offset)+len(data)-len(m.data)))...)
	return copy(m.data[offset:], data), nil
}

func encodeSegment(t testing.TB, pageBytes int, addRows func(*Writer) error) []byte {
	var output memoryFile
	writer := NewWriter(context.Background(), &output, WriterOptions{PageBytes: pageBytes, IndexKey: testIndexKey})
	defer writer.Release()
	require.NoError(t, addRows(writer))
	require.NoError(t, writer.Finish(testMetadata))
	return output.data
}

func encodeRows(t testing.TB, rows []record.Row, pageBytes int) []byte {
	builder := NewBuilder()
	builder.Add(rows)
	return encodeSegment(t, pageBytes, func(w *Writer) error { return w.AddBuilder(builder, nil) })
}

func openBytes(data []byte) (*File, error) {
	file, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	if err != nil {
		return nil, err
	}
	return Open(file, NewCache(1<<20), testIndexKey, nil)
}

func mustOpenBytes(t testing.TB, data []byte) *File {
	f, err := openBytes(data)
	require.NoError(t, err)
	return f
}

func readFileBytes(t testing.TB, f *File) []byte {
	data := make([]byte, f.Header().SizeBytes)
	require.NoError(t, f.readAt(data, 0))
	return data
}

func scanRows(f *File, selection Selection, subject *Predicate) ([]record.Row, error) {
	return scanMaskedRows(f, selection, subject, nil)
}

func scanMaskedRows(f *File, selection Selection, subject, erased *Predicate) (rows []record.Row, err error) {
	var buffer PageBuffer
	for _, selection.Signal = range record.StoredSignals {
		scan := f.NewScan(&selection, subject, erased)
		var numbers []uint32
		if err := scan.ForEachPage(func(page PageSummary) { numbers = append(numbers, page.Number) }); err != nil {
			return nil, err
		}
		for _, number := range numbers {
			pageRows, err := scan.ReadPage(number, &buffer)
			if err != nil {
				return nil, err
			}
			for _, r := range pageRows {
				rows = append(rows, r.Clone())
			}
		}
	}
	return rows, nil
}

func requireContent(t testing.TB, f *File, expected []record.Row) {
	t.Helper()
	require.NoError(t, f.Verify(nil))
	actual, err := scanRows(f, Selection{Columns: AllColumns | ColumnOwners}, nil)
	require.NoError(t, err)
	recordtest.RequireSameRows(t, actual, expected)
}

func filterRows(rows []record.Row, isSelected func(r *record.Row) bool) []record.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(r record.Row) bool { return !isSelected(&r) })
}

func newRiderPredicate(riders ...int) *Predicate {
	predicate := &Predicate{Confirm: func(r *record.Row) (bool, error) { return slices.Contains(riders, int(r.Kind)), nil }}
	for _, rider := range riders {
		predicate.Fingerprints = append(predicate.Fingerprints, FingerprintSubject(digestRider(rider)))
	}
	slices.Sort(predicate.Fingerprints)
	return predicate
}

func scrubFile(f *File, erased *Predicate) error {
	scrub, err := f.NewScrub(erased)
	for err == nil && !scrub.IsDone() {
		var patch *Patch
		if patch, err = scrub.PlanPatch(3); patch != nil {
			err = f.Apply(patch, vfs.File.SyncData)
		}
	}
	return err
}

func TestRowsRoundTripAtAnyPageSize(t *testing.T) {
	for _, rowCount := range []int{0, 1, 2, 50, 14000} {
		for _, pageBytes := range []int{500, DefaultPageBytes, 1 << 30} {
			rows := generateRows(uint64(rowCount%97), rowCount)
			requireContent(t, mustOpenBytes(t, encodeRows(t, rows, pageBytes)), rows)
		}
	}
}

func TestHugeValuesRoundTrip(t *testing.T) {
	rows := generateRows(1, 6)
	rows[1].Body = bytes.Repeat([]byte("uncompressed above 8 MiB "), 400_000)
	rows[2].Attributes = encodeAttribute("large", string(rows[1].Body[:3<<20]))
	requireContent(t, mustOpenBytes(t, encodeRows(t, rows, 0)), rows)
}

func TestValuesBeyondTheDictionaryLimitRoundTrip(t *testing.T) {
	rows := generateRows(1, 2000)
	for index := range rows {
		rows[index].Name = fmt.Appendf(nil, "%3000d", index%1900)
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 0))
	merged := mustOpenBytes(t, encodeSegment(t, 0, func(w *Writer) error { return w.AddFiles([]*File{f}) }))
	requireContent(t, merged, rows)
	if size := merged.Header().DictionaryBytes[symbolName]; size > minDictionaryBytes+minDictionaryBytes/10 {
		t.Fatalf("name dictionary has %d bytes, expected about %d", size, minDictionaryBytes)
	}
}

func TestGoldenFile(t *testing.T) {
	const path = "testdata/version1.seg"
	rows := generateRows(1, 600)
	if *updateGolden {
		require.NoError(t, os.WriteFile(path, encodeRows(t, rows, 4096), 0o644))
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	f := mustOpenBytes(t, data)
	if f.Header().Metadata != testMetadata {
		t.Fatalf("Metadata = %+v, expected %+v", f.Header().Metadata, testMetadata)
	}
	requireContent(t, f, rows)
	checkSelections(t, f, rows)
}

func checkSelections(t *testing.T, f *File, rows []record.Row) {
	t.Helper()
	check := func(selection Selection, subject *Predicate, isSelected func(r *record.Row) bool) {
		t.Helper()
		selection.Columns = AllColumns | ColumnOwners
		actual, err := scanRows(f, selection, subject)
		require.NoError(t, err)
		recordtest.RequireSameRows(t, actual, filterRows(rows, isSelected))
	}
	for _, sample := range rows[:20] {
		check(Selection{TraceID: &sample.TraceID}, nil, func(r *record.Row) bool { return r.TraceID == sample.TraceID })
		named := newRiderPredicate(int(sample.Kind))
		named.IgnoresOwners = true
		check(Selection{}, named, func(r *record.Row) bool { return r.Kind == sample.Kind && len(r.Subjects) > 0 })
	}
	check(Selection{StartTime: 1e18 + 2e8, EndTime: 1e18 + 3e8, Offsets: Range{After: 13, Through: 25}}, nil, func(r *record.Row) bool {
		return r.Time >= 1e18+2e8 && r.Time < 1e18+3e8 && r.Position.Offset > 13 && r.Position.Offset <= 25
	})
	check(Selection{Status: new(int32(2)), MinDuration: 5e5, MaxDuration: 8e5}, nil, func(r *record.Row) bool {
		return r.Status == 2 && r.Duration >= 5e5 && r.Duration <= 8e5
	})
	check(Selection{PartitionOffsets: []Range{{After: 12, Through: 15}}}, nil, func(r *record.Row) bool {
		return r.Position.Partition == 0 && r.Position.Offset > 12 && r.Position.Offset <= 15
	})
	isShort := func(name []byte) bool { return len(name) == len("name-1") }
	check(Selection{MatchName: isShort}, nil, func(r *record.Row) bool { return isShort(r.Name) })
}

func TestServiceHintKeepsRowsWithThatRecordAttribute(t *testing.T) {
	rows := generateRows(1, 3000)
	f := mustOpenBytes(t, encodeRows(t, rows, 1000))
	isRequired := func(r *record.Row) bool {
		return string(record.ServiceName(r.Resource)) == "service-3" || bytes.Contains(r.Attributes, []byte("override"))
	}
	matchResource := func(resource []byte) bool { return string(record.ServiceName(resource)) == "service-3" }
	for _, selection := range []Selection{{ServiceNames: []string{"service-3"}}, {MatchResource: matchResource, ResourceHintKeys: []string{"service.name"}}} {
		selection.Columns = AllColumns
		actual, err := scanRows(f, selection, nil)
		require.NoError(t, err)
		recordtest.RequireSameRows(t, filterRows(actual, isRequired), filterRows(rows, isRequired))
		if len(actual) > len(rows)/2 {
			t.Fatalf("row count = %d of %d, expected the hint to omit most rows", len(actual), len(rows))
		}
	}
}

func TestScanDecodesOnlyTheSelectedColumnsAndKeys(t *testing.T) {
	rows := filterRows(generateRows(1, 1000), func(r *record.Row) bool { return len(r.Attributes) < 100 && r.Rest == nil })
	actual, err := scanRows(mustOpenBytes(t, encodeRows(t, rows, 0)), Selection{Columns: ColumnName | ColumnAttributes, AttributeKeys: []string{"user.id"}}, nil)
	require.NoError(t, err)
	for index, r := range rows {
		rows[index] = record.Row{Position: r.Position, Signal: r.Signal, Time: r.Time, Name: r.Name}
		if r.Kind >= 0 {
			rows[index].Attributes = encodeAttribute("user.id", fmt.Sprint("r-", r.Kind))
		}
	}
	recordtest.RequireSameRows(t, actual, rows)
}

func TestMergeClustersEachSubject(t *testing.T) {
	var rows []record.Row
	var files []*File
	for seed := range uint64(6) {
		input := generateRows(seed, 1500)
		rows, files = append(rows, input...), append(files, mustOpenBytes(t, encodeRows(t, input, 2000)))
	}
	merged := mustOpenBytes(t, encodeSegment(t, 2000, func(w *Writer) error { return w.AddFiles(files) }))
	requireContent(t, merged, rows)
	checkSelections(t, merged, rows)
	for rider := range 100 {
		scrub, err := merged.NewScrub(newRiderPredicate(rider))
		require.NoError(t, err)
		if len(scrub.pages) > 2*len(record.Signals) {
			t.Fatalf("rider %d is in %d pages, expected at most 2 for each signal", rider, len(scrub.pages))
		}
	}
}

// listDerivedData returns what the raw bytes of a file reveal apart from its rows.
func listDerivedData(data []byte) (rows []record.Row, values map[string]bool, fingerprints map[uint64]bool) {
	values, fingerprints = map[string]bool{}, map[uint64]bool{}
	auditBytes(data, AuditVisitor{
		Row:                func(r *record.Row) { rows = append(rows, r.Clone()) },
		DictionaryEntry:    func(r *record.Row) { values[string(slices.Concat(r.Resource, r.Scope, r.Name))] = true },
		SubjectFingerprint: func(fingerprint uint64) { fingerprints[fingerprint] = true },
	})
	return rows, values, fingerprints
}

// requireZeroDeadBytes checks that every byte outside the live extents is zero.
func requireZeroDeadBytes(t *testing.T, f *File) {
	data, header := readFileBytes(t, f), f.Header()
	clearExtent := func(offset, length int64) { clear(data[offset : offset+length]) }
	clearExtent(0, header.getFrameBytes())
	clearExtent(header.Pages.Offset, int64(header.Pages.Count)*pageEntryBytes)
	require.NoError(t, f.forEachPageEntry(0, header.Pages.Count, func(_ uint32, entry *pageEntry) { clearExtent(entry.offset, int64(entry.length)) }))
	for _, table := range header.listCountTables() {
		clearExtent(table.Offset, int64(table.Count)*countBlockBytes)
	}
	for _, table := range append([]blockTable{header.SubjectIndex, header.TraceIndex, header.LinkIndex, header.Counts.Services}, header.Dictionaries[:]...) {
		for block := range table.Count {
			clearExtent(header.getBlockEntryOffset(table, block), blockEntryBytes)
			location, err := f.readBlockEntry(new(blockReader), table, block)
			require.NoError(t, err)
			clearExtent(location.offset, int64(location.length))
		}
	}
	if index := slices.IndexFunc(data, func(b byte) bool { return b != 0 }); index >= 0 {
		t.Fatalf("dead byte %d is not zero", index)
	}
}

func TestScrubLeavesNothingDerivedFromRemovedRows(t *testing.T) {
	rows := generateRows(2, 1600)
	f := mustOpenBytes(t, encodeRows(t, rows, 1500))
	riders := rand.New(rand.NewPCG(1, 1)).Perm(201)
	for round := 1; len(riders) > 0; round++ {
		erased := riders[:min(round*round, len(riders))]
		riders = riders[len(erased):]
		predicate := newRiderPredicate(erased...)
		predicate.Candidates = Candidates(round % 3)
		require.NoError(t, scrubFile(f, predicate))
		rows = filterRows(rows, func(r *record.Row) bool { return !slices.Contains(erased, int(r.Kind)) })
		data := readFileBytes(t, f)
		requireContent(t, mustOpenBytes(t, data), rows)
		checkSelections(t, f, rows)
		requireZeroDeadBytes(t, f)

		audited, values, fingerprints := listDerivedData(data)
		recordtest.RequireSameRows(t, audited, rows)
		var summaries [len(record.StoredSignals)]SignalSummary
		for _, r := range rows {
			for _, value := range [][]byte{r.Resource, r.Scope, r.Name} {
				delete(values, string(value))
			}
			for _, digest := range r.Subjects {
				delete(fingerprints, FingerprintSubject(digest))
			}
			summaries[r.Signal-1].addPage(0, &pageEntry{rowCount: 1, minTime: r.Time, maxTime: r.Time})
		}
		if len(values)+len(fingerprints) > 0 {
			t.Fatalf("the dictionary entries %v and fingerprints %v belong to no row", values, fingerprints)
		}
		for index, actual := range f.Header().Signals {
			if actual.FirstPage, actual.EndPage = 0, min(actual.EndPage, 1); actual != summaries[index] {
				t.Fatalf("summary = %+v, expected %+v", actual, summaries[index])
			}
		}
	}
}

func TestScrubRemovesTimeBoundsAndRelocatesGrownPages(t *testing.T) {
	// Each child refers to the span of the rider, whose removal makes its ID a literal.
	var rows []record.Row
	for index := range 40 {
		r := record.Row{Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Signal: record.Traces, Time: 5, Kind: -1, TraceID: [16]byte{1}}
		if r.ParentSpanID = [8]byte{byte(1 + index%2)}; index < 2 {
			r.SpanID, r.Kind, r.Time, r.Subjects = r.ParentSpanID, 0, uint64(1+8*index), []record.SubjectDigest{digestRider(0)}
		}
		rows = append(rows, r)
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 0))
	sizeBefore := f.Header().SizeBytes
	require.NoError(t, scrubFile(f, newRiderPredicate(0)))
	requireContent(t, f, rows[2:])
	requireZeroDeadBytes(t, f)
	if header := f.Header(); header.SizeBytes <= sizeBefore || header.Signals[0].MinTime != 5 || header.Signals[0].MaxTime != 5 {
		t.Fatalf("header = %+v, expected more than %d bytes and times of 5", header, sizeBefore)
	}
}

func TestScrubKeepsRowsThatOnlyShareTheFingerprint(t *testing.T) {
	data := encodeRows(t, generateRows(1, 500), 0)
	f, predicate := mustOpenBytes(t, data), newRiderPredicate(3)
	predicate.Confirm = func(*record.Row) (bool, error) { return false, nil }
	require.NoError(t, scrubFile(f, predicate))
	if !bytes.Equal(readFileBytes(t, f), data) {
		t.Fatal("the file changed, expected no write")
	}
}

type writerFunc func(data []byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestSendDeliversAConsistentFileDuringScrubs(t *testing.T) {
	rows := generateRows(1, 20000)
	f := mustOpenBytes(t, encodeRows(t, rows, 0))
	var stream bytes.Buffer
	erasedCount := 0
	require.NoError(t, f.Send(writerFunc(func(data []byte) (int, error) {
		if erasedCount < 8 {
			require.NoError(t, scrubFile(f, newRiderPredicate(erasedCount)))
			erasedCount++
		}
		return stream.Write(data)
	}), testMetadata.Stamp, nil))
	_, err := ReadTransferMetadata(&stream)
	require.NoError(t, err)
	var received memoryFile
	require.NoError(t, ReceiveContent(&stream, &received, nil))
	if erasedCount != 8 || !bytes.Equal(received.data, readFileBytes(t, f)) {
		t.Fatalf("the received file differs from the source after %d scrubs", erasedCount)
	}
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	rows := generateRows(3, 30)
	data := encodeRows(t, rows, 400)
	for offset := range data {
		damaged := slices.Clone(data)
		damaged[offset] ^= 1 << (offset % 8)
		f, err := openBytes(damaged)
		if err == nil {
			if actual, err := scanRows(f, Selection{Columns: AllColumns}, nil); err == nil {
				recordtest.RequireSameRows(t, actual, rows)
			}
			err = f.Verify(nil)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("error for damage at byte %d = %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestAuditReadsAFileWithoutHeaderTablesOrSummaries(t *testing.T) {
	rows := generateRows(1, 500)
	data := encodeRows(t, rows, 2000)
	f := mustOpenBytes(t, data)
	var end int64
	require.NoError(t, f.forEachPageEntry(0, f.Header().Pages.Count, func(number uint32, entry *pageEntry) {
		if end = entry.offset + int64(entry.length); number%2 == 0 {
			clear(data[entry.offset:][:entry.summaryLength])
		}
	}))
	audited, _, _ := listDerivedData(data[headerBytes:end])
	listAttributes := func(rows []record.Row) (attributes []string) {
		for _, r := range rows {
			attributes = append(attributes, string(r.Attributes)+string(r.Body))
		}
		return slices.Sorted(slices.Values(attributes))
	}
	if !slices.Equal(listAttributes(audited), listAttributes(rows)) {
		t.Fatalf("audit found %d rows, expected the attributes and bodies of all %d", len(audited), len(rows))
	}
}

func TestOpenRefusesAnotherIndexKey(t *testing.T) {
	f := mustOpenBytes(t, encodeRows(t, nil, 0))
	if _, err := Open(f.file, NewCache(0), testIndexKey+1, nil); err == nil || errors.Is(err, io.EOF) {
		t.Fatalf("Open() error = %v, expected a key mismatch", err)
	}
}
