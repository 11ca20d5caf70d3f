package segment

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBuffersOfALargeRecordAreNotKept(t *testing.T) {
	for valueBytes, isKept := range map[int]bool{10: true, 2 * maxRetainedPageBytes: false} {
		rows, pool := generateRows(1, 1), new(Pool)
		rows[0].Rest = bytes.Repeat([]byte(" "), valueBytes)
		var output memoryFile
		writer, builder := NewWriter(t.Context(), &output, WriterOptions{IndexKey: testIndexKey, Pool: pool}), NewBuilder()
		builder.Add(rows)
		require.NoError(t, writer.AddBuilder(builder, nil))
		require.NoError(t, writer.Finish(testMetadata))
		if writer.Release(); (len(pool.writers) == 1) != isKept {
			t.Errorf("the pool has %d writers after a value of %d bytes, expected isKept = %t", len(pool.writers), valueBytes, isKept)
		}
		buffer := new(PageBuffer)
		_, err := mustOpenBytes(t, output.data).NewScan(&Selection{Signal: rows[0].Signal, Columns: AllColumns}, nil, nil).ReadPage(0, buffer)
		require.NoError(t, err)
		if buffer.DropIfOversized(); reflect.ValueOf(buffer).Elem().IsZero() == isKept {
			t.Errorf("PageBuffer after a value of %d bytes: expected isKept = %t", valueBytes, isKept)
		}
	}
}
