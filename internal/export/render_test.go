package export

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/otlp"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/workload"
)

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
