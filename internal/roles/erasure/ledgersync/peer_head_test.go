package ledgersync

import (
	"bytes"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func FuzzPeerHead(f *testing.F) {
	f.Add([]byte{1, 2, 3, 0x85, 1, 4, 9, 9, 9, 9, 9, 9, 9, 9})
	f.Add([]byte{1, 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second peerHead
		if first.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := first.AppendBinary(nil)
		require.NoError(t, err)
		require.NoError(t, second.UnmarshalBinary(encoded))
		expected, actual := first.Provisional, second.Provisional
		if first.Sequence != second.Sequence || expected.Version != actual.Version || expected.Sequence != actual.Sequence || !bytes.Equal(expected.Hashes, actual.Hashes) {
			t.Errorf("the decoded head is %+v, expected %+v", second, first)
		}
	})
}
