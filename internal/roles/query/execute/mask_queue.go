package execute

import (
	"context"
	"slices"
)

// During a burst of erasures, a count has to find the erased rows in most pages. One pass does that for the newest tombstones,
// and the counts behind it use its results. Side by side, each would examine the pages again, and all would miss their timeout.

// A count makes a mask pass over a copy that has minMaskPassPageCount pages to examine.
const minMaskPassPageCount = 64

// getMaskKey returns the key of the mask passes over s. All shards of a node share one.
func (s *source) getMaskKey() any {
	if s.isPartition() {
		return s.getCopy()
	}
	return nil
}

// getMaskSlot returns the channel whose one element a mask pass holds. A pass over a copy that is rarely read is long, and delays no other copy.
func (p *workerPool) getMaskSlot(key any) chan struct{} {
	slot, _ := p.maskSlots.LoadOrStore(key, newTokens(1))
	return slot.(chan struct{})
}

// runMaskPasses calls read with the pages of each mask pass in turn, and returns the other pages.
func (s *scan) runMaskPasses(ctx context.Context, pages []page, read func([]page) error) (remaining []page, _ error) {
	pagesByKey := map[any][]page{}
	for _, current := range pages {
		if current.ref.IsMaskedPage() {
			pagesByKey[current.source.getMaskKey()] = append(pagesByKey[current.source.getMaskKey()], current)
		}
	}
	hasPass := false
	for key, masked := range pagesByKey {
		if len(masked) < minMaskPassPageCount {
			continue
		}
		if err := s.runMaskPass(ctx, s.server.workers.getMaskSlot(key), func() error { return read(masked) }); err != nil {
			return nil, err
		}
		hasPass = true
	}
	if !hasPass {
		return pages, nil
	}
	return slices.DeleteFunc(pages, func(current page) bool {
		return current.ref.IsMaskedPage() && len(pagesByKey[current.source.getMaskKey()]) >= minMaskPassPageCount
	}), nil
}

// runMaskPass calls read with the element of slot in place of an admission. That time does not make s a long scan.
func (s *scan) runMaskPass(ctx context.Context, slot chan struct{}, read func() error) error {
	s.releaseAdmission()
	if _, err := receiveQueued(ctx, s, slot); err != nil {
		return err
	}
	s.admission, s.maskSlot = slot, slot
	defer s.busyNanoseconds.Store(s.busyNanoseconds.Load())
	defer func() {
		s.releaseAdmission()
		s.maskSlot = nil
	}()
	return read()
}
