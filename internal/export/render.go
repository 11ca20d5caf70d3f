package export

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	parquetzstd "github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/otlp"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/query"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/wire"
)

// rowGroupBytes is the size of the text at which a Parquet row group ends. It
// bounds the memory of a writer.
const rowGroupBytes = 16 << 20

// renderer writes rows in the format of an export.
type renderer interface {
	writeRows(rows []record.Row) error
	close() error
}

func newRenderer(output io.Writer, signal record.Signal, format string) renderer {
	switch {
	case format == client.FormatOTLPJSON:
		return &jsonRenderer{output: output, signal: signal}
	case signal == record.Traces:
		return newParquetRenderer(output, convertSpan)
	case signal == record.Logs:
		return newParquetRenderer(output, convertLog)
	}
	return newParquetRenderer(output, convertPoint)
}

// render durably writes the downloadable file of v from its source file, and
// sets its size and checksum. The caller synchronizes the directory.
func (e *heldExport) render(ctx context.Context, v *version) error {
	fs := e.manager.env.FS
	// A power loss must not leave a torn file without the source from which an audit reads its rows.
	if err := errors.Join(syncFile(fs, e.getSourcePath(v)), platform.SyncDirectory(fs, e.directory)); err != nil {
		return err
	}
	file, err := fs.Create(e.getOutputPath(v), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	hash, counter := sha256.New(), &offsetWriter{file: file}
	output := bufio.NewWriterSize(io.MultiWriter(hash, counter), 256<<10)
	renderer := newRenderer(output, e.signal, e.format)
	err = readSource(ctx, fs, e.getSourcePath(v), v.RowCount, func(batch *record.Batch, _ []byte) error { return renderer.writeRows(batch.Rows) })
	if err == nil {
		err = errors.Join(renderer.close(), output.Flush(), file.SyncData())
	}
	v.SizeBytes, v.SHA256 = counter.offset, hex.EncodeToString(hash.Sum(nil))
	return errors.Join(err, file.Close())
}

// offsetWriter appends with WriteAt, which unlike vfs.File.Write keeps its argument intact.
type offsetWriter struct {
	file   vfs.File
	offset int64
}

func (w *offsetWriter) Write(data []byte) (int, error) {
	written, err := w.file.WriteAt(data, w.offset)
	w.offset += int64(written)
	return written, err
}

type jsonRenderer struct {
	output io.Writer
	signal record.Signal
	line   []byte
}

func (r *jsonRenderer) writeRows(rows []record.Row) error {
	r.line = append(otlp.AppendRequestJSON(r.line[:0], r.signal, rows), '\n')
	_, err := r.output.Write(r.line)
	return err
}

func (r *jsonRenderer) close() error { return nil }

// The Parquet schemas. Optional columns are pointers: for an optional string,
// parquet-go v0.32.1 writes some empty values as "" and the others as null.
type (
	spanColumns struct {
		Time         int64   `parquet:"time,timestamp(nanosecond),delta"`
		TraceID      *string `parquet:"trace_id,optional"`
		SpanID       *string `parquet:"span_id,optional"`
		ParentSpanID *string `parquet:"parent_span_id,optional"`
		ServiceName  *string `parquet:"service_name,optional,dict"`
		Name         string  `parquet:"name,dict"`
		Kind         string  `parquet:"kind,dict"`
		Status       string  `parquet:"status,dict"`
		DurationMs   float64 `parquet:"duration_ms"`
		Attributes   string  `parquet:"attributes,json"`
		Resource     string  `parquet:"resource,json,dict"`
		Details      string  `parquet:"details,json"`
	}
	logColumns struct {
		Time           int64   `parquet:"time,timestamp(nanosecond),delta"`
		TraceID        *string `parquet:"trace_id,optional"`
		SpanID         *string `parquet:"span_id,optional"`
		ServiceName    *string `parquet:"service_name,optional,dict"`
		Severity       string  `parquet:"severity,dict"`
		SeverityNumber int32   `parquet:"severity_number"`
		EventName      *string `parquet:"event_name,optional,dict"`
		Body           string  `parquet:"body"`
		Attributes     string  `parquet:"attributes,json"`
		Resource       string  `parquet:"resource,json,dict"`
		Details        string  `parquet:"details,json"`
	}
	pointColumns struct {
		Time        int64    `parquet:"time,timestamp(nanosecond),delta"`
		ServiceName *string  `parquet:"service_name,optional,dict"`
		Name        string   `parquet:"name,dict"`
		Type        string   `parquet:"type,dict"`
		Value       *float64 `parquet:"value,optional"`
		Attributes  string   `parquet:"attributes,json"`
		Resource    string   `parquet:"resource,json,dict"`
		Details     string   `parquet:"details,json"`
	}
)

func convertSpan(text *textArena, row *record.Row) spanColumns {
	text.selectResource(row.Resource)
	return spanColumns{
		Time: convertTime(row), TraceID: text.addID(row.TraceID[:]), SpanID: text.addID(row.SpanID[:]), ParentSpanID: text.addID(row.ParentSpanID[:]),
		ServiceName: text.serviceName, Name: text.addString(row.Name), Kind: otlp.KindName(row.Kind), Status: otlp.StatusName(row.Status),
		DurationMs: float64(row.SpanDuration()) / 1e6, Attributes: text.addAttributes(row.Attributes), Resource: text.resourceJSON, Details: text.addDetails(row),
	}
}

func convertLog(text *textArena, row *record.Row) logColumns {
	text.selectResource(row.Resource)
	return logColumns{
		Time: convertTime(row), TraceID: text.addID(row.TraceID[:]), SpanID: text.addID(row.SpanID[:]), ServiceName: text.serviceName,
		Severity: otlp.SeverityName(row.Kind), SeverityNumber: row.Kind, EventName: text.makeOptional(text.addString(row.Name)),
		Body:       repairUTF8(text.take(query.AppendText(text.buffer, record.ParseValue(row.Body)))),
		Attributes: text.addAttributes(row.Attributes), Resource: text.resourceJSON, Details: text.addDetails(row),
	}
}

func convertPoint(text *textArena, row *record.Row) pointColumns {
	text.selectResource(row.Resource)
	columns := pointColumns{
		Time: convertTime(row), ServiceName: text.serviceName, Name: text.addString(row.Name), Type: otlp.MetricTypeName(row.Kind),
		Attributes: text.addAttributes(row.Attributes), Resource: text.resourceJSON, Details: text.addDetails(row),
	}
	if row.Kind == record.MetricGauge || row.Kind == record.MetricSum {
		const asDoubleNumber, asIntNumber = 4, 6
		if field, found := wire.FindField(row.Rest, asDoubleNumber); found {
			columns.Value = new(math.Float64frombits(field.Scalar))
		} else if field, found := wire.FindField(row.Rest, asIntNumber); found {
			columns.Value = new(float64(int64(field.Scalar)))
		}
	}
	return columns
}

// convertTime clamps a time after the year 2262, which Parquet cannot hold.
func convertTime(row *record.Row) int64 { return int64(min(row.Time, math.MaxInt64-1)) }

// textArena holds the strings of one batch of rows. They are valid until reset.
type textArena struct {
	buffer []byte
	cache  otlp.FlatCache
	// resourceJSON and serviceName are derived from resource.
	resource     *otlp.FlatResource
	resourceJSON string
	serviceName  *string
	// optionals holds the strings that makeOptional points to.
	optionals []string
}

func (a *textArena) reset() { a.buffer, a.optionals = a.buffer[:0], a.optionals[:0] }

// take returns as a string what extended, the new buffer, adds to the old one.
func (a *textArena) take(extended []byte) string {
	added := extended[len(a.buffer):]
	a.buffer = extended
	return unsafe.String(unsafe.SliceData(added), len(added))
}

// repairUTF8 exists because readers of Parquet refuse a file with invalid UTF-8.
func repairUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return strings.ToValidUTF8(text, string(utf8.RuneError))
}

func (a *textArena) addString(text []byte) string {
	return repairUTF8(a.take(append(a.buffer, text...)))
}

// makeOptional returns a pointer to text, or nil if text is empty.
func (a *textArena) makeOptional(text string) *string {
	if text == "" {
		return nil
	}
	a.optionals = append(a.optionals, text)
	return &a.optionals[len(a.optionals)-1]
}

func (a *textArena) addID(id []byte) *string {
	return a.makeOptional(a.take(query.AppendID(a.buffer, id)))
}

func (a *textArena) addAttributes(keyValueList []byte) string {
	return a.take(otlp.AppendAttributesJSON(a.buffer, keyValueList))
}

func (a *textArena) addDetails(row *record.Row) string {
	return a.take(a.cache.AppendDetailsJSON(a.buffer, row, a.resource))
}

func (a *textArena) selectResource(resource []byte) {
	a.resource = a.cache.RenderResource(resource)
	a.resourceJSON, a.serviceName = unsafe.String(&a.resource.Attributes[0], len(a.resource.Attributes)), a.makeOptional(a.addString(a.resource.ServiceName))
}

// pageCodec compresses the pages of one writer with one encoder whose window is
// a page. The library's codec pools encoders of 8 MiB each, which reached 600 MB
// in one export (journal/export-parts.md).
type pageCodec struct {
	parquetzstd.Codec
	encoder *zstd.Encoder
}

func (c *pageCodec) Encode(dst, src []byte) ([]byte, error) {
	return c.encoder.EncodeAll(src, dst[:0]), nil
}

type parquetRenderer[Columns any] struct {
	writer  *parquet.GenericWriter[Columns]
	convert func(*textArena, *record.Row) Columns
	text    textArena
	rows    []Columns
	// groupBytes is the size of the text of the open row group.
	groupBytes int
}

func newParquetRenderer[Columns any](output io.Writer, convert func(*textArena, *record.Row) Columns) renderer {
	// NewWriter fails only for an invalid option.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(parquet.DefaultPageBufferSize), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))
	options := []parquet.WriterOption{parquet.Compression(&pageCodec{encoder: encoder}), parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain)}
	// The bounds of these columns would let a reader skip nothing.
	for _, column := range []string{"trace_id", "span_id", "parent_span_id", "attributes", "resource", "details", "body"} {
		options = append(options, parquet.SkipPageBounds(column), parquet.SkipPageStatistics(column))
	}
	writer := parquet.NewGenericWriter[Columns](output, options...)
	return &parquetRenderer[Columns]{writer: writer, convert: convert}
}

func (r *parquetRenderer[Columns]) writeRows(rows []record.Row) error {
	r.text.reset()
	r.rows = r.rows[:0]
	for index := range rows {
		r.rows = append(r.rows, r.convert(&r.text, &rows[index]))
	}
	if _, err := r.writer.Write(r.rows); err != nil {
		return err
	}
	if r.groupBytes += len(r.text.buffer); r.groupBytes+r.text.cache.SizeBytes() < rowGroupBytes {
		return nil
	}
	r.groupBytes, r.text.cache = 0, otlp.FlatCache{}
	return r.writer.Flush()
}

func (r *parquetRenderer[Columns]) close() error { return r.writer.Close() }
