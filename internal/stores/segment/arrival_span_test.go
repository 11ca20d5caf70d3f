package segment

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestMergeOfOldSegmentsCoversTheirOldestArrivals(t *testing.T) {
	for level, expected := range []time.Duration{7 * time.Second, time.Hour} {
		for _, isVersion1 := range []bool{true, false} {
			stored := Header{Metadata: Metadata{Arrival: int64(3 * time.Hour), Level: uint32(level)}, IsVersion1: isVersion1, IsVersion2: !isVersion1}
			header, err := decodeHeader(stored.EncodeFrame())
			require.NoError(t, err)
			if span := CombineArrivals(Range{}, []Metadata{header.Metadata}).ArrivalSpan; span < expected {
				t.Errorf("ArrivalSpan = %s for level %d and IsVersion1 = %t, expected at least %s", span, level, isVersion1, expected)
			}
		}
	}
}
