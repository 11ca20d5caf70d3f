package tombstone

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func encodeShiftedDelta(t testing.TB) []byte {
	stored, err := makeLinkDelta(0, 2, 3).AppendBinary(nil)
	require.NoError(t, err)
	encoded, err := (&EncodedDelta{Delta: makeDelta(10, 20), LinkParts: []LinkPart{{12, stored}, {20, stored}}}).AppendBinary(nil)
	require.NoError(t, err)
	return encoded
}

func TestEncodedDeltaShiftsTheSequencesOfEachPart(t *testing.T) {
	var expected []Link
	for _, shift := range []uint64{10, 18} {
		for _, stored := range makeLinkDelta(0, 2, 3).Links {
			stored.Sequence += logpos.Sequence(shift)
			expected = append(expected, stored)
		}
	}
	var received EncodedDelta
	require.NoError(t, received.UnmarshalBinary(encodeShiftedDelta(t)))
	decoded, err := received.Decode(make([]Link, 2))
	if err != nil || !slices.Equal(decoded.Links, expected) || !slices.Equal(decoded.Tombstones, makeDelta(10, 20).Tombstones) {
		t.Fatalf("Decode() = %+v, %v, expected the links %+v", decoded, err, expected)
	}
	received.LinkParts[1].Through++
	if _, err := received.Decode(nil); err == nil {
		t.Error("Decode() accepts a part beyond the delta")
	}
}

func FuzzEncodedDelta(f *testing.F) {
	f.Add(encodeShiftedDelta(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		var received EncodedDelta
		if received.UnmarshalBinary(data) != nil {
			return
		}
		if decoded, err := received.Decode(nil); err == nil {
			_, err = decoded.AppendBinary(nil)
			require.NoError(t, err)
		}
	})
}
