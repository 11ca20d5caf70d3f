package export

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/otlp"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/workload"
)

func TestAbsentIDIsNull(t *testing.T) {
	// A lone value at index 1 makes the library miss the nulls of an optional string.
	rows := slices.Repeat([]record.Row{{Signal: record.Traces}}, 64)
	rows[1].ParentSpanID[0] = 1
	var output bytes.Buffer
	renderer := newRenderer(&output, record.Traces, client.FormatParquet)
	if err := errors.Join(renderer.writeRows(rows), renderer.close()); err != nil {
		t.Fatal(err)
	}
	type columns struct {
		ParentSpanID *string `parquet:"parent_span_id,optional"`
	}
	decoded, err := parquet.Read[columns](bytes.NewReader(output.Bytes()), int64(output.Len()))
	if err != nil || len(decoded) != len(rows) {
		t.Fatalf("read %d of %d rows: %v", len(decoded), len(rows), err)
	}
	for index, row := range decoded {
		if (row.ParentSpanID != nil) != (index == 1) {
			t.Fatalf("row %d: parent_span_id is null: %v", index, row.ParentSpanID == nil)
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
