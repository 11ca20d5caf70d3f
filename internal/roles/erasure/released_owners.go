package erasure

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// releaseTimeout is the longest that a filing waits for the search of releaseOwners. Its subjects are readable meanwhile.
const releaseTimeout = 3 * time.Second

// maxReleaseCount searches run at once. Each holds a target for every shard.
const maxReleaseCount = 16

// releaseOwners keeps the erasure of filings from removing, by their stored owners, the traces that a later rule has made shared.
func (s *Service) releaseOwners(ctx context.Context, filings []filing) (err error) {
	state, history := s.state.Load(), s.getHistory()
	if history.OutdatedThrough == 0 || state.Head.Rules == 0 || state.IsRestoring {
		return nil
	}
	request := discovery.Request{
		Map: s.controller.Map(), Through: state.Head.Rules, Head: state.Head.Sequence, History: history,
		Commit: func(ctx context.Context, found discovery.Findings) (uint64, error) {
			return s.commitLateLinks(ctx, found, nil)
		},
	}
	if request.KeyGroups, err = readKeyGroups(s.group); err != nil {
		return err
	}
	var subjects []byte
	for _, item := range filings {
		subjects = append(subjects, item.Digests...)
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	if err := s.releaseSlots.Acquire(ctx); err != nil {
		return err
	}
	defer s.releaseSlots.Release()
	return s.links.Finder.InvalidateOwners(ctx, request, subjects)
}
