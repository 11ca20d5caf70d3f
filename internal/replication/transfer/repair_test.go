package transfer

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestConsentCoversNoLargerLoss(t *testing.T) {
	copies := []Copy{{Epoch: 1}, {Epoch: 2}}
	reported := cluster.Damage{LostRowCount: 70, Consulted: []cluster.Epoch{1, 2, 3}}
	var state Salvager
	if state.recordDamage(reported, copies, nil) {
		t.Fatal("recordDamage() = true without consent")
	}
	accepted := []uint64{state.history[0].ID}
	for name, test := range map[string]struct {
		damage   cluster.Damage
		expected bool
	}{
		"same loss":           {reported, true},
		"more rows":           {cluster.Damage{LostRowCount: 71, Consulted: reported.Consulted}, false},
		"unreachable replica": {cluster.Damage{LostRowCount: 70, Consulted: []cluster.Epoch{1, 3}}, false},
		"unspilled replica":   {cluster.Damage{LostRowCount: 70, Consulted: reported.Consulted, Unspilled: []cluster.Epoch{2}}, false},
		"removed replica":     {cluster.Damage{LostRowCount: 60, Consulted: []cluster.Epoch{1, 2}}, true},
	} {
		if actual := state.recordDamage(test.damage, copies, accepted); actual != test.expected {
			t.Errorf("%s: recordDamage() = %t, expected %t", name, actual, test.expected)
		}
	}
}
