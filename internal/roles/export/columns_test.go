package export

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestParquetKeepsTimesBeyondTheSignedRange(t *testing.T) {
	type timeColumns struct {
		UnixNano *int64 `parquet:"time_unix_nano,optional"`
		Details  []byte `parquet:"details"`
	}
	for _, times := range [][]uint64{{math.MaxUint64}, {1, math.MaxInt64 + 1, math.MaxInt64}} {
		for _, signal := range record.Signals {
			var output bytes.Buffer
			renderer := newRenderer(&output, signal, client.FormatParquet)
			for _, expected := range times {
				require.NoError(t, renderer.writeRows([]record.Row{{Signal: signal, Time: expected}}))
			}
			require.NoError(t, renderer.close())
			rows, err := parquet.Read[timeColumns](bytes.NewReader(output.Bytes()), int64(output.Len()))
			require.NoError(t, err)
			for index, expected := range times {
				var details struct {
					UnixNano string `json:"time_unix_nano"`
				}
				require.NoError(t, json.Unmarshal(rows[index].Details, &details))
				actual := details.UnixNano
				if rows[index].UnixNano != nil {
					actual += strconv.FormatInt(*rows[index].UnixNano, 10)
				}
				if actual != strconv.FormatUint(expected, 10) {
					t.Errorf("%s: time_unix_nano is %s, expected %d", signal, actual, expected)
				}
			}
		}
	}
}
