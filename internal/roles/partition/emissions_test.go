package partition

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLeaderStoresOneLineForEachSenderThatWaits(t *testing.T) {
	for name, testCase := range map[string]struct {
		isStored      bool
		arrivals      []ArrivalKind
		expectedCount int
	}{
		"attempts before their retry":  {false, []ArrivalKind{ArrivalAbandoned, ArrivalAbandoned, ArrivalOrdinary}, 1},
		"an attempt after its retry":   {false, []ArrivalKind{ArrivalOrdinary, ArrivalAbandoned}, 1},
		"two lines with their retries": {false, []ArrivalKind{ArrivalAbandoned, ArrivalOrdinary, ArrivalAbandoned, ArrivalOrdinary}, 2},
		"lines after an election":      {true, []ArrivalKind{ArrivalRepeated, ArrivalOrdinary}, 2},
		"retries after an election":    {true, []ArrivalKind{ArrivalOrdinary, ArrivalOrdinary}, 0},
	} {
		var emissions recentEmissions
		storedCount, now := 0, time.Now()
		for _, arrival := range testCase.arrivals {
			encoded, err := (&AppendRequest{Signal: record.Logs, IDIsDerived: true, Arrival: arrival}).AppendBinary(nil)
			require.NoError(t, err)
			var received AppendRequest
			require.NoError(t, received.UnmarshalBinary(encoded))
			if isDuplicate := testCase.isStored || storedCount > 0; emissions.recordArrival(&received, now, maxRepetitionInterval, isDuplicate) || !isDuplicate {
				storedCount++
			}
		}
		if storedCount != testCase.expectedCount {
			t.Errorf("%s: %d lines are stored, expected %d", name, storedCount, testCase.expectedCount)
		}
	}
}
