package tombstone

import (
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDeltaOfAnUnknownVersionIsRefused(t *testing.T) {
	data, err := Delta{Through: 1, LinksExpiredThrough: 1}.AppendBinary(nil)
	require.NoError(t, err)
	require.NoError(t, new(Delta).UnmarshalBinary(data))
	for _, data[0] = range []byte{0, deltaVersion + 1} {
		if new(Delta).UnmarshalBinary(data) == nil {
			t.Errorf("UnmarshalBinary accepted version %d", data[0])
		}
	}
}
