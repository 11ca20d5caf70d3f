package shard

import (
	"testing"

	"github.com/torvik/tombline/internal/base/layout"
)

func TestRunLossAllowsForEarlierLossesAndExpiryOfLinks(t *testing.T) {
	newLayout := func(hasLostRows, hasLostLinks, hasExpiredLinks bool) *layout.Layout {
		window := &layout.Window{ID: 2, After: 5, Through: 9, RoundCount: 1, RowCount: 1, HasExpiredLinks: hasExpiredLinks}
		window.Shards[layout.RowShard], window.Shards[layout.LinkShard] = []layout.Shard{{IsLost: hasLostRows}}, []layout.Shard{{IsLost: hasLostLinks}}
		return &layout.Layout{Windows: []*layout.Window{window}}
	}
	for name, c := range map[string]struct {
		earlier, current *layout.Layout
		expected         layout.RunLoss
	}{
		"one loss":           {newLayout(false, false, false), newLayout(true, true, false), layout.RunLoss{IsTotal: true, LinkedThrough: 7}},
		"surviving rows":     {newLayout(false, false, false), newLayout(false, true, false), layout.RunLoss{LinkedThrough: 7}},
		"earlier lost links": {newLayout(false, true, false), newLayout(true, true, false), layout.RunLoss{}},
		"earlier expiry":     {newLayout(false, false, true), newLayout(true, false, true), layout.RunLoss{IsTotal: true, HasExpiredLinks: true}},
		"later expiry":       {newLayout(false, false, false), newLayout(true, false, true), layout.RunLoss{IsTotal: true, HasExpiredLinks: true, LinkedThrough: 7}},
	} {
		if actual := describeRunLoss(c.earlier, c.current, 5, 7); actual != c.expected {
			t.Errorf("%s: the loss is %+v, expected %+v", name, actual, c.expected)
		}
	}
}
