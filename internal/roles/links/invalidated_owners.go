package links

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// invalidationTimeout is the longest that a filing waits for the search of InvalidateOwners. Its subjects are readable meanwhile.
const invalidationTimeout = 3 * time.Second

// maxConcurrentInvalidations searches run at once. Each holds a target for every shard.
const maxConcurrentInvalidations = 16

// OwnerInvalidator runs the search that precedes a filing after a rule change.
type OwnerInvalidator struct {
	*Searcher
	searchPermits platform.Semaphore
}

// NewOwnerInvalidator returns an invalidator that searches with searcher.
func NewOwnerInvalidator(searcher *Searcher) *OwnerInvalidator {
	return &OwnerInvalidator{Searcher: searcher, searchPermits: platform.NewSemaphore(maxConcurrentInvalidations)}
}

// InvalidateOwners keeps the erasure of filings from removing, by their stored owners, the traces that a later rule has made shared.
func (i *OwnerInvalidator) InvalidateOwners(ctx context.Context, filings []ledger.Filing) (err error) {
	state, history := i.Ledger.State(), i.GetHistory()
	if history.OutdatedThrough == 0 || state.Head.Rules == 0 || state.IsRestoring {
		return nil
	}
	request := discovery.Request{
		Map: i.Controller.Map(), Through: state.Head.Rules, Head: state.Head.Sequence, History: history,
		Commit: func(ctx context.Context, found discovery.Findings) (uint64, error) {
			return i.commitLateLinks(ctx, found, nil)
		},
	}
	if request.KeyGroups, err = ledger.ReadKeyGroups(i.Group); err != nil {
		return err
	}
	var subjects []byte
	for _, item := range filings {
		subjects = append(subjects, item.Digests...)
	}
	ctx, cancel := context.WithTimeout(ctx, invalidationTimeout)
	defer cancel()
	if err := i.searchPermits.Acquire(ctx); err != nil {
		return err
	}
	defer i.searchPermits.Release()
	return i.config.Finder.InvalidateOwners(ctx, request, subjects)
}
