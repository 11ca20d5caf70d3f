package cli

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeriodWithoutAnEndExcludesTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		for options, expectedEnd := range map[selectionOptions]time.Time{
			{since: "15m"}: now.Add(time.Minute), {since: "1999-01-01"}: now.Add(time.Minute), {}: {}, {since: "2040-01-01"}: {},
			{since: "15m", until: "2040-01-01"}: time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC),
		} {
			if selection, err := options.parse(nil); err != nil || !selection.End.Equal(expectedEnd) {
				t.Errorf("%+v: the end is %v with error %v, expected %v", options, selection.End, err, expectedEnd)
			}
		}
	})
}
