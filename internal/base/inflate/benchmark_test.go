package inflate_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkAppendGzip cycles through more bodies than a branch predictor can learn.
func BenchmarkAppendGzip(b *testing.B) {
	for _, recordCount := range []int{10, 500} {
		generator := workload.New(workload.Config{Seed: 1, BatchSize: recordCount, Phones: recordCount == 10}).NewGenerator(0)
		inputs := make([]bytes.Buffer, 10_000/recordCount)
		for index := range inputs {
			var batch workload.Batch
			generator.Next(&batch, time.Unix(1_800_000_000, 0))
			writer := gzip.NewWriter(&inputs[index])
			_, _ = writer.Write(batch.Body) // Close repeats an error.
			require.NoError(b, writer.Close())
		}
		b.Run(fmt.Sprint(recordCount, " records"), func(b *testing.B) {
			output := make([]byte, 0, 1<<20)
			for index := 0; b.Loop(); index++ {
				if _, err := inflate.AppendGzip(output, inputs[index%len(inputs)].Bytes()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
