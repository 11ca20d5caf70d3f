package erasure

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// traceLookupTimeout bounds a lookup of every trace set.
const traceLookupTimeout = 10 * time.Minute

var lookUpTracesMethod = transport.NewMethod[struct{}, struct{}]("erasure.look_up_traces")

// LookUpDownloadedTraces returns once the ledger has the subjects that the stored link rows give to
// the traces of all downloads. Those link rows can then expire.
func (c *Client) LookUpDownloadedTraces(ctx context.Context) error {
	_, err := callLeader(ctx, c, traceLookupTimeout, lookUpTracesMethod, &struct{}{})
	return err
}

// serveTraceLookups lets all calls that arrive during one lookup share the next.
func (s *Service) serveTraceLookups() {
	var startedCount atomic.Uint64
	// lock guards lastSuccess, which is the startedCount of a lookup.
	lock, lastSuccess := platform.NewSemaphore(1), uint64(0)
	control.HandleOnLeader(s.group, lookUpTracesMethod, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*struct{}, error) {
		earlierCount := startedCount.Load()
		if err := lock.Acquire(ctx); err != nil {
			return nil, err
		}
		defer lock.Release()
		if lastSuccess <= earlierCount {
			number := startedCount.Add(1)
			if err := s.lookUpAllTraceSets(ctx); err != nil {
				return nil, err
			}
			lastSuccess = number
		}
		return &struct{}{}, nil
	})
}

func (s *Service) lookUpAllTraceSets(ctx context.Context) error {
	if err := s.group.ReadIndex(ctx); err != nil {
		return err
	}
	sets, err := listTraceSets(s.group, 0)
	for setCount := 0; err == nil && len(sets) > 0; sets = sets[setCount:] {
		setCount, err = s.runTraceLookup(ctx, traceLookup{sets: sets, maxArrival: math.MaxInt64})
	}
	return err
}
