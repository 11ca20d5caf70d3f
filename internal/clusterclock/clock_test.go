package clusterclock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/platform"
)

const year = 365 * 24 * time.Hour

func updateWithOffsets(c *Clock, offsets ...time.Duration) {
	var readings []reading
	for _, offset := range offsets {
		readings = append(readings, newReading(time.Now().Add(offset).UnixNano()))
	}
	c.update(readings)
}

func TestOneWrongClockHasNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Clock{env: platform.Env{Now: func() time.Time { return time.Now().Add(year) }}}
		updateWithOffsets(c, year)
		updateWithOffsets(c, year, 0)
		if actual := c.GetExpiryTime(); !actual.IsZero() {
			t.Fatalf("GetExpiryTime() = %v without agreement, expected zero", actual)
		}
		for _, offsets := range [][]time.Duration{{year, 0, 0}, {0, -year, 0}, {0, 0}, {0, 0, -year, 0}, {year}} {
			updateWithOffsets(c, offsets...)
			time.Sleep(time.Hour)
			if expected := time.Now(); !c.Now().Equal(expected) || !c.GetExpiryTime().Equal(expected) {
				t.Fatalf("offsets %v: Now() = %v and GetExpiryTime() = %v, expected %v", offsets, c.Now(), c.GetExpiryTime(), expected)
			}
		}
	})
}

func TestJumpOfEveryClockIsFollowedSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Clock{}
		updateWithOffsets(c, 0, 0, 0)
		updateWithOffsets(c, year, year, year)
		time.Sleep(10 * time.Hour)
		if gain := time.Until(c.GetExpiryTime()); gain != time.Hour {
			t.Fatalf("the expiry time has gained %v in 10 hours, expected 1 hour", gain)
		}
	})
}
