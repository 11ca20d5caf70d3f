package prometheus

import (
	"context"
	"errors"
	"math"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLimitsFollowTheHeapAndTheCores(t *testing.T) {
	for _, test := range []struct {
		heapBytes                    int64
		coreCount, scale, largeCount int
	}{{100 << 20, 1, 1, 2}, {614 << 20, 8, 1, 2}, {2457 << 20, 1, 4, 2}, {19 << 30, 16, 16, 4}, {math.MaxInt64, 8, 16, 8}} {
		large, slotCount := newTiers(parser.NewParser(parser.Options{}), test.heapBytes, test.coreCount).large, 0
		for large.slots.TryAcquire() {
			slotCount++
		}
		if int(large.scale) != test.scale || slotCount != test.largeCount {
			t.Errorf("%+v gives the scale %v and %d slots", test, large.scale, slotCount)
		}
	}
}

func TestSmallRequestPassesWaitingLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeTiers, finish := newTiers(parser.NewParser(parser.Options{}), 614<<20, 1), make(chan struct{})
		running := make(chan struct{}, 2)
		load := func(sizeBytes int, isLarge bool) error {
			_, err := nodeTiers.admit(func(_ context.Context, r request) (any, error) {
				if err := (&budget{admission: r.admission}).charge(sizeBytes); err != nil || !isLarge {
					return nil, err
				}
				select {
				case running <- struct{}{}:
				default:
					return nil, errors.New("a third large request is running")
				}
				<-finish
				<-running
				return nil, nil
			})(t.Context(), &compat.Request{Form: url.Values{}})
			return err
		}
		var group errgroup.Group
		for range 20 {
			group.Go(func() error { return load(baseLoadedBytes, true) })
		}
		synctest.Wait()
		require.NoError(t, load(1<<20, false))
		if err := load(baseLoadedBytes+1, false); !status.Is(err, status.LimitExceeded) {
			t.Errorf("a request above the limit returns %v, expected LimitExceeded", err)
		}
		close(finish)
		require.NoError(t, group.Wait())
	})
}
