package segmenttest

import (
	"bytes"
	"context"
	_ "embed" // for Version1Segment
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// IndexKey is that of every segment that this package writes or opens.
const IndexKey = 42

// Metadata is that of every segment that this package writes.
var Metadata = segment.Metadata{Offsets: segment.Range{Through: 1000}, Stamp: watermark.Stamp{Sequence: 7, Rules: 3}, Arrival: 1e18}

// MemoryFile is a segment in a byte slice.
type MemoryFile struct{ Data []byte }

// WriteAt implements io.WriterAt.
func (m *MemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	m.Data = append(m.Data, make([]byte, max(0, int(offset)+len(data)-len(m.Data)))...)
	return copy(m.Data[offset:], data), nil
}

// EncodeSegment returns the bytes of a segment with the rows of addRows. A pageBytes of 0 is the default.
func EncodeSegment(t testing.TB, pageBytes int, addRows func(*build.Writer) error) []byte {
	var output MemoryFile
	writer := build.NewWriter(context.Background(), &output, build.WriterOptions{PageBytes: pageBytes, IndexKey: IndexKey})
	defer writer.Release()
	require.NoError(t, addRows(writer))
	require.NoError(t, writer.Finish(Metadata))
	return output.Data
}

// EncodeRows is EncodeSegment for rows.
func EncodeRows(t testing.TB, rows []record.Row, pageBytes int) []byte {
	builder := build.NewBuilder()
	builder.Add(rows)
	return EncodeSegment(t, pageBytes, func(w *build.Writer) error { return w.AddBuilder(builder, nil) })
}

// CreateMemoryFile returns a writable file with a copy of data.
func CreateMemoryFile(data []byte) vfs.File {
	file, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	if err != nil {
		panic(err) // A file in memory has no I/O error.
	}
	return file
}

// OpenBytes opens a writable copy of data.
func OpenBytes(data []byte) (*segment.File, error) {
	return segment.Open(CreateMemoryFile(data), segment.NewCache(1<<20), IndexKey, nil)
}

// MustOpenBytes is OpenBytes that fails t on an error.
func MustOpenBytes(t testing.TB, data []byte) *segment.File {
	f, err := OpenBytes(data)
	require.NoError(t, err)
	return f
}

// ReadFileBytes returns the current content of f.
func ReadFileBytes(t testing.TB, f *segment.File) []byte {
	data := make([]byte, f.Header().SizeBytes)
	require.NoError(t, f.Frames.ReadAt(data, 0))
	return data
}

// ScanRows is ScanMaskedRows without a mask.
func ScanRows(f *segment.File, selection scan.Selection, subject *match.Predicate) ([]record.Row, error) {
	return ScanMaskedRows(f, selection, subject, nil)
}

// ScanMaskedRows returns the rows of selection, for every signal, that subject matches and erased does not.
func ScanMaskedRows(f *segment.File, selection scan.Selection, subject, erased *match.Predicate) (rows []record.Row, err error) {
	var buffer scan.PageBuffer
	for _, selection.Signal = range record.StoredSignals {
		rowScan := scan.New(f, &selection, subject, erased)
		var numbers []uint32
		if err := rowScan.ForEachPage(func(page scan.PageSummary) { numbers = append(numbers, page.Number) }); err != nil {
			return nil, err
		}
		for _, number := range numbers {
			pageRows, err := rowScan.ReadPage(number, &buffer)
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

// ScrubFile removes the rows that erased matches from f, in patches of three pages.
func ScrubFile(f *segment.File, erased *match.Predicate) error {
	scrub, err := scrub.New(f, erased)
	for err == nil && !scrub.IsDone() {
		var patch *segment.Patch
		if patch, err = scrub.PlanPatch(3); patch != nil {
			err = f.Apply(patch, vfs.File.SyncData)
		}
	}
	return err
}

// Version1Segment is GenerateRows(1, 600) as release 0.1.0 wrote it. It must not be modified.
//
//go:embed testdata/version1.seg
var Version1Segment []byte

// CountGroupRows returns the counts of selection by getKey, and the number of pages read. It calls
// interrupt between listing the pages and reading them.
func CountGroupRows(t testing.TB, rowScan *scan.Scan, getKey func(*record.Row) string, interrupt func()) (map[string]uint64, int) {
	var numbers []uint32
	var buffer scan.PageBuffer
	var groupCounts [2]scan.GroupCounts
	counts := map[string]uint64{}
	addRows := func(r *record.Row, count uint64) error {
		counts[getKey(r)] += count
		return nil
	}
	require.NoError(t, rowScan.ForEachPage(func(page scan.PageSummary) { numbers = append(numbers, page.Number) }))
	interrupt()
	for _, number := range numbers {
		remaining, err := rowScan.CountPage(number, &buffer, &groupCounts[number%2], nil)
		require.NoError(t, err)
		for index := range remaining {
			counts[getKey(&remaining[index])]++
		}
	}
	groupCounts[0].Flush()
	groupCounts[1].Flush()
	require.NoError(t, rowScan.ForEachTallied(&buffer, &groupCounts[0], addRows))
	require.NoError(t, groupCounts[0].ForEachService(addRows))
	return counts, len(numbers)
}

// ResealFrames recomputes the checksum of each frame, so that a mutation reaches
// the decoders. A summary also gets the checksum of the frame after it.
func ResealFrames(data []byte) {
	for end := len(data); ; {
		start := bytes.LastIndex(data[:end], []byte(frame.Magic))
		if start < 0 {
			return
		}
		encoded := data[start:]
		if end = start; len(encoded) < frame.HeaderBytes || int64(binary.LittleEndian.Uint32(encoded[8:])) > int64(len(encoded)-frame.HeaderBytes) {
			continue
		}
		length := frame.HeaderBytes + int(binary.LittleEndian.Uint32(encoded[8:]))
		if frame.Kind(encoded[13]) == frame.KindPageSummary && length >= frame.HeaderBytes+4 && len(encoded) >= length+frame.HeaderBytes {
			binary.LittleEndian.PutUint32(encoded[length-4:], frame.GetChecksum(encoded[length:]))
		}
		frame.End(encoded[:length])
	}
}

// CountingFile counts the reads of a file.
type CountingFile struct {
	vfs.File
	ReadCount int
}

// ReadAt implements io.ReaderAt.
func (f *CountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.ReadCount++
	return f.File.ReadAt(buffer, offset)
}

// CollectRows returns a copy of each row that forEachRow visits.
func CollectRows(t *testing.T, forEachRow func(visit func(*record.Row) error) error) (rows []record.Row) {
	require.NoError(t, forEachRow(func(r *record.Row) error {
		rows = append(rows, r.Clone())
		return nil
	}))
	return rows
}

// MeasureCountWrites returns the number and size of the writes to the tables of the count index.
func MeasureCountWrites(header *segment.Header, writes []frame.Write) (count, sizeBytes int) {
	for _, w := range writes {
		if times := &header.Times; w.Offset+int64(w.GetLength()) > times.Tables[0].Blocks.Offset && w.Offset < times.ResourceServices.Offset {
			count, sizeBytes = count+1, sizeBytes+w.GetLength()
		}
	}
	return count, sizeBytes
}

// NewSplitter returns a Splitter that expects rowCount rows for shardCount shards.
func NewSplitter(shardCount, rowCount int) *split.Splitter {
	return split.NewSplitter(split.Options{
		ShardCount: shardCount, ExpectedRowCount: int64(rowCount), Pace: func() error { return nil },
		RouteKey: func(key uint64) uint32 { return uint32(key % uint64(shardCount)) },
	})
}
