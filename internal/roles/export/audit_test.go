package export

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

func TestAuditReportsNoDamageForAPartThatChangesWhileItIsRead(t *testing.T) {
	var output bytes.Buffer
	renderer := newRenderer(&output, record.Logs, client.FormatParquet)
	require.NoError(t, renderer.writeRows([]record.Row{{Signal: record.Logs, Time: 1, Body: wire.AppendBytes(nil, 1, "rider-1")}}))
	require.NoError(t, renderer.close())
	const path = "/part.parquet"
	for _, change := range []string{"removed", "finished", "none"} {
		disk := vfs.NewMem()
		writePart := func(data []byte) {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(bytes.Clone(data))
			require.NoError(t, errors.Join(err, file.Close()))
		}
		writePart(output.Bytes()[:output.Len()/2])
		changePart := sync.OnceFunc(func() {
			switch change {
			case "removed":
				require.NoError(t, disk.Remove(path))
			case "finished":
				writePart(output.Bytes())
			}
		})
		rowCount := 0
		err := AuditFile(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, sourceSuffix) {
				changePart()
			}
			return nil
		})), path, func(*record.Row) { rowCount++ })
		if isExpected := map[string]bool{
			"removed": errors.Is(err, fs.ErrNotExist), "finished": err == nil && rowCount == 1, "none": err != nil && !errors.Is(err, fs.ErrNotExist),
		}; !isExpected[change] {
			t.Errorf("AuditFile = %v after %d rows with the change %q", err, rowCount, change)
		}
	}
}
