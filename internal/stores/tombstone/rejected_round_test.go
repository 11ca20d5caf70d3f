package tombstone

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

func TestRemovalsOfARejectedRoundStayUnconfirmed(t *testing.T) {
	var removals Removals
	for round := range uint64(3) {
		removals.Add(1, round, record.Position{Offset: logpos.Offset(round + 1)})
		removals.ConfirmRound(round)
	}
	removals.RejectRound(2)
	if result, _ := removals.Collect(0, 1, 100); len(result[1].IDs) != 2 || len(result[1].UnconfirmedIDs) != 1 {
		t.Fatalf("Collect() = %+v, expected 2 confirmed rows and 1 unconfirmed", result)
	}
}
