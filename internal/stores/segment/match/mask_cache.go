package match

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Mask states that a Predicate matches the rows that the ledger erases between two stamps. The reads of a file then share
// their results: each tombstone is looked up once and each row confirmed once, however long its scrub takes.
type Mask struct {
	// FileStamp is what the file is scrubbed to, and ViewStamp is the end of the tombstones.
	FileStamp, ViewStamp watermark.Stamp
	// OnWork is called before rows of a page are examined, from any goroutine.
	OnWork func()
	// GetLaterPredicate returns the predicate without its Mask, and with only the candidates of the tombstones in (sequence, ViewStamp.Sequence], which is not empty.
	GetLaterPredicate func(sequence logpos.Sequence) (*Predicate, error)
	// GetNewest, unless nil, returns the predicate with the same rules for the newest tombstones, or nil if there are no later ones.
	GetNewest func() (*Predicate, error)
}

// maskState belongs to a FilePredicate with a Mask.
type maskState struct {
	cache atomic.Pointer[maskCache]
	// pageCount counts the filtered pages.
	pageCount atomic.Int64
	// later holds the results of getLaterPredicate by their sequence.
	later sync.Map
	// pagePredicate is the last result of getPagePredicate.
	pagePredicate atomic.Pointer[FilePredicate]
}

// bindNewestPredicate returns p with the newest tombstones. A read does its work for those, which a scrub may
// apply too, so that the result serves every read that has queued. It requires the read lock.
func (p *FilePredicate) bindNewestPredicate(f *segment.File) (*FilePredicate, error) {
	if p.Mask.GetNewest == nil {
		return p, nil
	}
	predicate, err := p.Mask.GetNewest()
	if predicate == nil {
		return p, err
	}
	// A sweep may have replaced the cache of p, which later reads would not see.
	newest := BindPredicate(predicate)
	p.masking.cache.Store(getMaskCache(f, newest))
	return newest, nil
}

// getPagePredicate returns one result of bindNewestPredicate for all pages, until a page has a later result at knownSequence.
func (p *FilePredicate) getPagePredicate(f *segment.File, knownSequence logpos.Sequence) (newest *FilePredicate, err error) {
	if newest = p.masking.pagePredicate.Load(); newest == nil || newest.Mask.ViewStamp.Sequence < knownSequence {
		if newest, err = p.bindNewestPredicate(f); err == nil {
			p.masking.pagePredicate.Store(newest)
		}
	}
	return newest, err
}

// getLaterPredicate returns p for only the candidates of its tombstones after sequence.
func (p *FilePredicate) getLaterPredicate(sequence logpos.Sequence) (*FilePredicate, error) {
	later, isCached := p.masking.later.Load(sequence)
	if !isCached {
		predicate, err := p.Mask.GetLaterPredicate(sequence)
		if err != nil {
			return nil, err
		}
		later, _ = p.masking.later.LoadOrStore(sequence, &FilePredicate{Predicate: predicate, testsAllTraces: true})
	}
	return later.(*FilePredicate), nil
}

// These approximate the memory of an element of maskCache.hitSequences, and of one of maskCache.pages without its bits.
const hitSequenceBytes, pageMaskBytes = 40, 128

// maskCache holds what the masks with one version of the rules have found in a file that is scrubbed to fileStamp. It has no value of a row.
type maskCache struct {
	fileStamp watermark.Stamp
	rules     logpos.Sequence
	// searchLock is held while the indexes are searched.
	searchLock platform.Semaphore

	mutex sync.Mutex
	// hitSequences has each page with a candidate of the tombstones through searchedSequence, and a bound of the last one.
	searchedSequence logpos.Sequence
	hitSequences     map[uint32]logpos.Sequence
	pages            map[uint32]*pageMask
	// hasErasedEntry is set once those tombstones may erase a dictionary entry.
	hasErasedEntry bool
}

// pageMask is the immutable result of a mask for the page at extent.
type pageMask struct {
	extent frame.Extent
	// The tombstones through sequence neither erase nor edit the rows in kept.
	sequence     logpos.Sequence
	erased, kept rowSet
	// summary, unless nil, is the argument of StoreMaskSummary for erased.
	summary []uint64
}

func (m *pageMask) getSizeBytes() int {
	if m == nil {
		return 0
	}
	return pageMaskBytes + 8*(len(m.erased)+len(m.kept)+cap(m.summary))
}

func (m *pageMask) lacksRow(index uint16) bool {
	return !m.erased.contains(index) && !m.kept.contains(index)
}

// rowSet has a bit for each row of a page.
type rowSet []uint64

func newRowSet(rowCount int) rowSet { return make(rowSet, (rowCount+63)/64) }

func (s rowSet) add(index uint16) { s[index/64] |= 1 << (index % 64) }

func (s rowSet) contains(index uint16) bool { return s[index/64]>>(index%64)&1 != 0 }

// getMaskCache returns the cache for predicate.Mask. It requires the read lock.
func getMaskCache(f *segment.File, predicate *FilePredicate) *maskCache {
	if cache := predicate.masking.cache.Load(); cache != nil {
		return cache
	}
	mask, key := predicate.Mask, segment.CacheKey{File: f}
	cache, _ := f.Cache.Masks.Get(key).(*maskCache)
	hasSameRules := cache != nil && cache.fileStamp.Rules == mask.FileStamp.Rules && cache.rules == mask.ViewStamp.Rules
	if !hasSameRules || cache.fileStamp.Sequence < mask.FileStamp.Sequence {
		earlier, sizeBytes := cache, segment.CacheEntryOverheadBytes
		cache = &maskCache{
			fileStamp: mask.FileStamp, rules: mask.ViewStamp.Rules, searchLock: platform.NewSemaphore(1),
			searchedSequence: mask.FileStamp.Sequence, hitSequences: map[uint32]logpos.Sequence{}, pages: map[uint32]*pageMask{},
		}
		if hasSameRules {
			sizeBytes += cache.copyUnscrubbedPages(earlier)
		}
		f.Cache.Masks.Replace(key, cache, int64(sizeBytes))
	}
	predicate.masking.cache.CompareAndSwap(nil, cache)
	return predicate.masking.cache.Load()
}

// copyUnscrubbedPages fills the new cache c from earlier, and returns the size of that.
func (c *maskCache) copyUnscrubbedPages(earlier *maskCache) (sizeBytes int) {
	earlier.mutex.Lock()
	defer earlier.mutex.Unlock()
	c.searchedSequence, c.hasErasedEntry = max(c.searchedSequence, earlier.searchedSequence), earlier.hasErasedEntry
	for number, sequence := range earlier.hitSequences {
		if sequence <= c.fileStamp.Sequence {
			continue
		}
		c.hitSequences[number], sizeBytes = sequence, sizeBytes+hitSequenceBytes
		if known := earlier.pages[number]; known != nil {
			c.pages[number], sizeBytes = known, sizeBytes+known.getSizeBytes()
		}
	}
	return sizeBytes
}

func (c *maskCache) getSearchedSequence() logpos.Sequence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.searchedSequence
}

// keepsAllEntries reports whether the tombstones through sequence are known to erase no dictionary entry, which spares a search.
func (c *maskCache) keepsAllEntries(sequence logpos.Sequence) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.searchedSequence >= sequence && !c.hasErasedEntry
}

// searchIndexes raises searchedSequence to that of predicate.Mask, unless isWorthwhile rejects the predicate of the missing tombstones.
// It requires the read lock.
func (c *maskCache) searchIndexes(f *segment.File, predicate *FilePredicate, isWorthwhile func(*Predicate) bool) error {
	mask, sequence := predicate.Mask, c.getSearchedSequence()
	if sequence >= mask.ViewStamp.Sequence {
		return nil
	}
	later, err := predicate.getLaterPredicate(sequence)
	if err != nil || !isWorthwhile(later.Predicate) {
		return err
	}
	c.searchLock.AcquireUninterruptibly()
	defer c.searchLock.Release()
	if c.getSearchedSequence() >= mask.ViewStamp.Sequence {
		return nil
	}
	var numbers []uint32
	if err := ForEachCandidatePage(f, later, func(number uint32, _ *page.Entry) { numbers = append(numbers, number) }); err != nil {
		return err
	}
	c.mutex.Lock()
	earlierCount := len(c.hitSequences)
	for _, number := range numbers {
		c.hitSequences[number] = mask.ViewStamp.Sequence
	}
	entries := later.entries.Load()
	c.searchedSequence, c.hasErasedEntry = mask.ViewStamp.Sequence, c.hasErasedEntry || entries == nil || !entries.isEmpty()
	addedCount := len(c.hitSequences) - earlierCount
	c.mutex.Unlock()
	f.Cache.Masks.Grow(segment.CacheKey{File: f}, c, int64(addedCount*hitSequenceBytes))
	return nil
}

// listMaskedPages returns the sorted pages that can hold a candidate of predicate, which has a Mask. It requires the read lock.
func listMaskedPages(f *segment.File, predicate *FilePredicate) ([]uint32, error) {
	cache := getMaskCache(f, predicate)
	if cache.getSearchedSequence() < predicate.Mask.ViewStamp.Sequence {
		newest, err := predicate.bindNewestPredicate(f)
		if err != nil {
			return nil, err
		}
		cache = getMaskCache(f, newest)
		if err := cache.searchIndexes(f, newest, func(*Predicate) bool { return true }); err != nil {
			return nil, err
		}
	}
	cache.mutex.Lock()
	numbers := make([]uint32, 0, len(cache.hitSequences))
	for number := range cache.hitSequences {
		numbers = append(numbers, number)
	}
	cache.mutex.Unlock()
	slices.Sort(numbers)
	return numbers, nil
}

// findPage returns the known result for the page with number and extent, or nil. The page has no candidate of
// the tombstones in (hitSequence, sequence], and none at all if hitSequence is 0.
func (c *maskCache) findPage(number uint32, extent frame.Extent, sequence logpos.Sequence) (known *pageMask, hitSequence logpos.Sequence) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known = c.pages[number]; known != nil && known.extent != extent {
		known = nil
	}
	if c.searchedSequence < sequence {
		return known, sequence
	}
	return known, min(c.hitSequences[number], sequence)
}

func (c *maskCache) storePage(f *segment.File, number uint32, result *pageMask) {
	c.mutex.Lock()
	earlier := c.pages[number]
	isStored := earlier == nil || earlier.extent != result.extent || earlier.sequence <= result.sequence
	if isStored {
		c.pages[number] = result
	}
	c.mutex.Unlock()
	if addedBytes := result.getSizeBytes() - earlier.getSizeBytes(); isStored && addedBytes != 0 {
		f.Cache.Masks.Grow(segment.CacheKey{File: f}, c, int64(addedBytes))
	}
}

// FindMaskSummary returns the last argument of StoreMaskSummary for the page with number and extent,
// if that is still valid for predicate, or else nil. It requires the read lock.
func FindMaskSummary(f *segment.File, predicate *FilePredicate, number uint32, extent frame.Extent) []uint64 {
	if predicate.Mask == nil {
		return nil
	}
	known, hitSequence := getMaskCache(f, predicate).findPage(number, extent, predicate.Mask.ViewStamp.Sequence)
	if known == nil || known.sequence < hitSequence {
		return nil
	}
	return known.summary
}

// GetMaskSummary returns the valid summary of the page of the last FilterRows with a Mask, or nil.
func (e *Evaluator) GetMaskSummary() []uint64 {
	if e.lastMask == nil {
		return nil
	}
	return e.lastMask.summary
}

// StoreMaskSummary caches summary, which the caller derives from the matches of the last FilterRows of e. That has examined
// all rows of the loaded page p. summary is not nil, and must not change. It requires the read lock.
func StoreMaskSummary(f *segment.File, e *Evaluator, p *page.Page, predicate *FilePredicate, summary []uint64) {
	if e.lastMask != nil {
		result := *e.lastMask
		result.summary = summary
		getMaskCache(f, predicate).storePage(f, p.Number, &result)
	}
}

// filterMaskedRows is FilterRows for a predicate with a Mask. It examines only the rows without a known result.
func filterMaskedRows(f *segment.File, e *Evaluator, p *page.Page, selected []uint16, predicate *FilePredicate, expected bool) ([]uint16, error) {
	cache := getMaskCache(f, predicate)
	// A scan of few pages tests all of their rows, and a longer one searches the indexes once that is cheaper.
	if readCount := predicate.masking.pageCount.Add(1); readCount&(readCount-1) == 0 {
		if err := cache.searchIndexes(f, predicate, func(later *Predicate) bool {
			blockCount := min(len(later.Fingerprints)+len(later.TraceHashes), int(f.Header().SubjectIndex.Count+f.Header().TraceIndex.Count+f.Header().LinkIndex.Count))
			return later.Candidates == ListedSubjects && readCount*hashindex.IndexBlocksPerDetailFrame >= int64(blockCount)
		}); err != nil {
			return nil, err
		}
	}
	known, hitSequence := cache.findPage(p.Number, p.Entry.Extent, predicate.Mask.ViewStamp.Sequence)
	if hitSequence == 0 && expected {
		return selected[:0], nil
	} else if hitSequence == 0 {
		return selected, nil
	}
	if known == nil {
		known = &pageMask{extent: p.Entry.Extent, erased: newRowSet(len(p.Rows)), kept: newRowSet(len(p.Rows))}
	}
	if known.sequence < hitSequence || slices.ContainsFunc(selected, known.lacksRow) {
		newest, err := predicate.getPagePredicate(f, known.sequence)
		if err == nil {
			known, err = e.extendPageMask(f, p, selected, newest, known)
		}
		if err != nil {
			return nil, err
		}
	}
	e.lastMask = known
	return slices.DeleteFunc(selected, func(index uint16) bool { return known.erased.contains(index) != expected }), nil
}

// extendPageMask stores and returns known with the result of predicate for the selected rows of the loaded page p.
func (e *Evaluator) extendPageMask(f *segment.File, p *page.Page, selected []uint16, predicate *FilePredicate, known *pageMask) (_ *pageMask, err error) {
	cache, sequence := getMaskCache(f, predicate), predicate.Mask.ViewStamp.Sequence
	result := &pageMask{extent: known.extent, sequence: sequence, erased: slices.Clone(known.erased), kept: slices.Clone(known.kept)}
	// A stale result stays valid for the rows that are no candidates of the later tombstones.
	if _, hitSequence := cache.findPage(p.Number, known.extent, sequence); known.sequence < hitSequence {
		e.unknown = slices.DeleteFunc(page.SelectAll(e.unknown, p), func(index uint16) bool { return !known.kept.contains(index) })
		clear(result.kept)
		err = e.classifyUnknownRows(f, p, predicate, known.sequence, result)
	}
	if err == nil {
		e.unknown = slices.DeleteFunc(append(e.unknown[:0], selected...), func(index uint16) bool { return !known.lacksRow(index) })
		err = e.classifyUnknownRows(f, p, predicate, predicate.Mask.FileStamp.Sequence, result)
	}
	if err != nil {
		return nil, err
	}
	// A summary covers the whole page. After an edit, rows outside selected have not met the later tombstones.
	if e.unknown = page.SelectAll(e.unknown, p); slices.Equal(result.erased, known.erased) && !slices.ContainsFunc(e.unknown, result.lacksRow) {
		result.summary = known.summary
	}
	cache.storePage(f, p.Number, result)
	return result, nil
}

// classifyUnknownRows adds the rows of e.unknown to result. The tombstones through sequence neither erase nor edit them.
// After an edit it adds only the erased ones, so that the next read edits its rows too.
func (e *Evaluator) classifyUnknownRows(f *segment.File, p *page.Page, predicate *FilePredicate, sequence logpos.Sequence, result *pageMask) error {
	if len(e.unknown) == 0 {
		return nil
	}
	predicate.Mask.OnWork()
	later, err := predicate.getLaterPredicate(sequence)
	if err == nil {
		if later.entries.Load() == nil && getMaskCache(f, predicate).keepsAllEntries(predicate.Mask.ViewStamp.Sequence) {
			later.entries.Store(&matchingEntries{firstPage: f.Header().Pages.Count})
		}
		e.erased, err = filterRows(f, e, p, append(e.erased[:0], e.unknown...), later, true)
	}
	if err != nil {
		return err
	}
	for _, index := range e.erased {
		result.erased.add(index)
	}
	for _, index := range e.unknown {
		if !e.HasEditedRow && !result.erased.contains(index) {
			result.kept.add(index)
		}
	}
	return nil
}
