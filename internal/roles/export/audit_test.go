package export

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestNoBitFlipHidesAParquetRowFromTheAudit(t *testing.T) {
	rows := make([]record.Row, 20)
	for index := range rows {
		rows[index] = record.Row{Signal: record.Logs, Time: uint64(index), Body: wire.AppendBytes(nil, 1, fmt.Sprint("rider-", index))}
	}
	var output bytes.Buffer
	renderer := newRenderer(&output, record.Logs, client.FormatParquet)
	require.NoError(t, renderer.writeRows(rows))
	require.NoError(t, renderer.close())
	for offset := range output.Len() {
		damaged, matchCount := bytes.Clone(output.Bytes()), 0
		damaged[offset] ^= 1 << (offset % 8)
		err := auditParquet(damaged, func(row *record.Row) { matchCount += bytes.Count(row.Body, []byte("rider-")) })
		if err == nil && matchCount < len(rows) {
			t.Errorf("a flip at offset %d gives %d matches and no error, expected %d or an error", offset, matchCount, len(rows))
		}
	}
}
