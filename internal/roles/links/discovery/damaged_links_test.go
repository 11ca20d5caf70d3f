package discovery

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
)

func TestDamagedLinkPagesLeaveUnreadRows(t *testing.T) {
	window := &layout.Window{ID: 2, After: 1, Through: 2, NewestArrival: time.Minute}
	finder := &Finder{Config: Config{GetLayout: func() *layout.Layout {
		return &layout.Layout{Windows: []*layout.Window{window}, DamagedLinkWindows: []layout.WindowID{window.ID}}
	}}}
	if arrival, mayHaveUnreadRows := finder.GetUnreadThrough(); arrival != time.Minute || !mayHaveUnreadRows {
		t.Errorf("GetUnreadThrough() = %v, %t, expected the newest arrival of the window", arrival, mayHaveUnreadRows)
	}
}
