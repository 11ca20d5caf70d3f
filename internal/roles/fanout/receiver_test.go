package fanout

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOnlyARepeatableRowIsDeliveredAgain(t *testing.T) {
	counts := map[record.Position]int{}
	receiver := NewReceiver(func(rows []record.Row) error {
		for _, row := range rows {
			counts[row.Position]++
		}
		return nil
	})
	ordinary := record.Position{Offset: 1}
	for range 2 {
		require.NoError(t, receiver.DeliverRows([]record.Row{{Position: ordinary}, {Position: RepeatablePosition}}))
		receiver.delivered.sort()
	}
	if counts[ordinary] != 1 || counts[RepeatablePosition] != 2 {
		t.Errorf("the deliveries are %v, expected one ordinary row and two repeatable ones", counts)
	}
}
