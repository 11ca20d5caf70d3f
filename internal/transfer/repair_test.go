package transfer

import (
	"testing"

	"github.com/torvik/tombline/internal/cluster"
)

func TestConsentCoversNoLargerLoss(t *testing.T) {
	peers := []peer{{epoch: 1}, {epoch: 2}}
	reported := cluster.Damage{LostRowCount: 70, Consulted: []cluster.Epoch{1, 2, 3}}
	var state salvageState
	if state.recordDamage(reported, peers) {
		t.Fatal("recordDamage() = true without consent")
	}
	state.accepted = []uint64{state.history[0].ID}
	for name, test := range map[string]struct {
		damage   cluster.Damage
		expected bool
	}{
		"same loss":           {reported, true},
		"more rows":           {cluster.Damage{LostRowCount: 71, Consulted: reported.Consulted}, false},
		"unreachable replica": {cluster.Damage{LostRowCount: 70, Consulted: []cluster.Epoch{1, 3}}, false},
		"removed replica":     {cluster.Damage{LostRowCount: 60, Consulted: []cluster.Epoch{1, 2}}, true},
	} {
		if actual := state.recordDamage(test.damage, peers); actual != test.expected {
			t.Errorf("%s: recordDamage() = %t, expected %t", name, actual, test.expected)
		}
	}
}
