package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// listExpectedColumns returns the non-null columns of row, derived from its flat record.
func listExpectedColumns(t *testing.T, row *record.Row) map[string]any {
	var flat map[string]any
	require.NoError(t, json.Unmarshal(otlp.AppendFlatJSON(nil, row), &flat))
	expected := map[string]any{"details": flat}
	for _, name := range []string{
		"time", "trace_id", "span_id", "parent_span_id", "name", "kind", "status", "duration_ms", "severity", "severity_number", "event_name", "body", "type", "attributes", "resource",
	} {
		if value, found := flat[name]; found {
			expected[name] = value
			delete(flat, name)
		}
	}
	expected["time_unix_nano"], expected["time"] = expected["time"], time.Unix(0, int64(row.Time)).UnixMicro()
	if value, found := flat["value"]; found {
		expected["value"] = value
	}
	if name := record.ServiceName(row.Resource); len(name) > 0 {
		expected["service_name"] = string(name)
	}
	return expected
}

func decodeColumn(t *testing.T, name string, value parquet.Value) (decoded any) {
	switch {
	case name == "time":
		return value.Int64()
	case name == "time_unix_nano":
		return time.Unix(0, value.Int64()).UTC().Format(time.RFC3339Nano)
	case value.Kind() == parquet.Int32:
		return float64(value.Int32())
	case value.Kind() == parquet.Double:
		return value.Double()
	case name == "attributes" || name == "resource" || name == "details":
		require.NoError(t, json.Unmarshal(value.ByteArray(), &decoded))
		return decoded
	}
	return value.String()
}

func TestParquetColumnsEqualTheFlatRecords(t *testing.T) {
	for signal, mix := range map[record.Signal]workload.Mix{record.Traces: {Spans: 1}, record.Logs: {Logs: 1}, record.Metrics: {Points: 1}} {
		var (
			request workload.Batch
			batch   record.Batch
			output  bytes.Buffer
		)
		workload.New(workload.Config{Seed: 1, Mix: mix, Profile: workload.Rich, BatchSize: 1500}).NewGenerator(0).Next(&request, time.Unix(1_800_000_000, 0))
		_, err := otlp.Parse(&batch, signal, request.Body)
		require.NoError(t, err)
		rows := batch.Rows
		// A resource of this size ends the row group, and has no service name.
		const schemaURLNumber = 3
		rows[700].Resource = wire.AppendBytes(nil, schemaURLNumber, bytes.Repeat([]byte{'x'}, rowGroupBytes/2))
		renderer := newRenderer(&output, signal, client.FormatParquet)
		for block := range slices.Chunk(rows, 100) {
			require.NoError(t, renderer.writeRows(block))
		}
		require.NoError(t, renderer.close())

		file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
		require.NoError(t, err)
		if len(file.RowGroups()) != 2 || file.NumRows() != int64(len(rows)) {
			t.Fatalf("%s: %d rows in %d row groups, expected %d in 2", signal, file.NumRows(), len(file.RowGroups()), len(rows))
		}
		if schema := file.Schema().String(); !strings.Contains(schema, "unit=MICROS") || strings.Contains(schema, "unit=NANOS") {
			t.Fatalf("%s: schema = %s, expected timestamps in microseconds only", signal, schema)
		}
		reader, decoded := parquet.NewGenericReader[any](file), make([]parquet.Row, 1)
		for index := range rows {
			if count, err := reader.ReadRows(decoded); count != 1 {
				t.Fatalf("%s: read row %d: %v", signal, index, err)
			}
			actual := map[string]any{}
			for _, value := range decoded[0] {
				if name := file.Schema().Columns()[value.Column()][0]; !value.IsNull() {
					actual[name] = decodeColumn(t, name, value)
				}
			}
			if expected := listExpectedColumns(t, &rows[index]); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%s: row %d is %.2000s, expected %.2000s", signal, index, fmt.Sprint(actual), fmt.Sprint(expected))
			}
		}
	}
}

// BenchmarkRender renders one part of the default size.
func BenchmarkRender(b *testing.B) {
	var (
		generator   = workload.New(workload.Config{Seed: 1, Mix: workload.Mix{Spans: 1}}).NewGenerator(0)
		request     workload.Batch
		parsed, all record.Batch
	)
	for len(all.Rows) < DefaultRowsPerPart {
		generator.Next(&request, time.Unix(1_800_000_000, int64(len(all.Rows))*1000))
		if _, err := otlp.Parse(&parsed, request.Signal, request.Body); err != nil {
			b.Fatal(err)
		}
		for index := range parsed.Rows {
			all.AppendCopy(&parsed.Rows[index])
		}
	}
	for _, format := range []string{client.FormatParquet, client.FormatOTLPJSON} {
		b.Run(format, func(b *testing.B) {
			var output bytes.Buffer
			for b.Loop() {
				output.Reset()
				renderer := newRenderer(&output, record.Traces, format)
				for rows := range slices.Chunk(all.Rows, blockRowCount) {
					if err := renderer.writeRows(rows); err != nil {
						b.Fatal(err)
					}
				}
				if err := renderer.close(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(all.Rows)), "ns/row")
			b.ReportMetric(float64(output.Len())/float64(len(all.Rows)), "B/row")
		})
	}
}
