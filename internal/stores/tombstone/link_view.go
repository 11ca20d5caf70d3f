package tombstone

import (
	"errors"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// cachedLinks holds the tombstones of trace in the entries through the sequence through.
type cachedLinks struct {
	trace   record.TraceDigest
	through logpos.Sequence
	links   []Link
	// index is nil up to maxUnindexedLinkCount links.
	index *linkIndex
}

// Digester returns the digester of the traces of link rows and link tombstones.
func (v *View) Digester() link.Digester { return v.set.digester }

// ExpiredLinkSequence returns the sequence through which link tombstones have expired.
// Expiry applies to all views of a set at once, so the result may exceed the stamp of v.
func (v *View) ExpiredLinkSequence() logpos.Sequence { return v.set.links.state.Load().expiredThrough }

// LastLinkSequence returns a sequence after which v has no link entry, expired or not:
// that of the newest one, unless it has expired. It is 0 if there never was any.
func (v *View) LastLinkSequence() logpos.Sequence {
	state := v.set.links.state.Load()
	if count := state.countThrough(v.stamp.Sequence); count > 0 {
		return state.entries[count-1].sequence
	}
	return min(state.expiredThrough, v.stamp.Sequence)
}

// CountLinksAfter returns the number of unexpired link tombstones in (sequence, Stamp().Sequence].
func (v *View) CountLinksAfter(sequence logpos.Sequence) int {
	return countLinks(v.set.links.state.Load().sliceEntries(sequence, v.stamp.Sequence))
}

// LimitLinks returns v truncated to at most maxCount link tombstones after sequence, or to one link entry.
func (v *View) LimitLinks(sequence logpos.Sequence, maxCount int) *View {
	entries := v.set.links.state.Load().sliceEntries(sequence, v.stamp.Sequence)
	if count := max(1, sort.Search(len(entries), func(index int) bool { return countLinks(entries[:index+1]) > maxCount })); count < len(entries) {
		return v.Truncate(entries[count].sequence - 1)
	}
	return v
}

// ForEachLinkAfter calls visit for each unexpired link tombstone in (sequence,
// Stamp().Sequence], in ledger order. Its argument is valid during the call only.
func (v *View) ForEachLinkAfter(sequence logpos.Sequence, visit func(*Link)) error {
	reader := entryReaderPool.Get().(*entryReader)
	defer entryReaderPool.Put(reader)
	entries := v.set.links.state.Load().sliceEntries(sequence, v.stamp.Sequence)
	for index := range entries {
		links, err := reader.readLinks(&entries[index])
		if err = v.checkEntryError(&entries[index], err); err != nil {
			return err
		}
		for linkIndex := range links {
			visit(&links[linkIndex])
		}
	}
	return nil
}

// checkEntryError reports err, the result of a read of entry. It returns nil for an entry that has expired meanwhile.
func (v *View) checkEntryError(entry *linkEntry, err error) error {
	if errors.Is(err, errClosed) && entry.sequence <= v.ExpiredLinkSequence() {
		return nil
	}
	return v.set.reportReadError(err)
}

// FindLinks returns the unexpired link tombstones of trace in ledger order. The caller must not modify them.
// Beyond maxUnindexedLinkCount, it has only those of a shared trace that linkIndex.selectLinks returns.
func (v *View) FindLinks(trace record.TraceDigest) ([]Link, error) {
	return v.FindOwnerLinks(trace, nil)
}

// FindOwnerLinks is FindLinks that also has every tombstone of one of owners.
func (v *View) FindOwnerLinks(trace record.TraceDigest, owners []record.Owner) ([]Link, error) {
	return v.findLinks(trace.Hash(), func() record.TraceDigest { return trace }, owners, false)
}

// findAllLinks is FindLinks without its limit for a shared trace.
func (v *View) findAllLinks(trace record.TraceDigest) ([]Link, error) {
	return v.findLinks(trace.Hash(), func() record.TraceDigest { return trace }, nil, true)
}

// findTraceLinks is FindLinks for the trace with traceID and hash.
func (v *View) findTraceLinks(traceID *[16]byte, hash uint64) ([]Link, error) {
	return v.findLinks(hash, func() record.TraceDigest { return v.set.digester.DigestTrace(traceID) }, nil, false)
}

// findLinks calls getDigest only if a table or a filter has a candidate for hash.
func (v *View) findLinks(hash uint64, getDigest func() record.TraceDigest, owners []record.Owner, needsAll bool) ([]Link, error) {
	state := v.set.links.state.Load()
	if !state.mayContain(computeSlotKey(hash)) {
		return nil, nil
	}
	trace, slot := getDigest(), &v.set.links.cache[hash%lookupCacheSize]
	cached := slot.Load()
	if cached == nil || cached.trace != trace {
		cached = &cachedLinks{trace: trace}
	}
	for cached.through < state.getLastEntry().sequence {
		extended, err := v.readLaterLinks(cached, state)
		if current := v.set.links.state.Load(); errors.Is(err, errClosed) && current != state {
			state = current
		} else if err != nil {
			return nil, err
		} else {
			cached = extended
			slot.Store(cached)
		}
	}
	end := countLinksThrough(cached.links, v.stamp.Sequence)
	start := countLinksThrough(cached.links[:end], state.expiredThrough)
	if cached.index == nil || needsAll {
		return cached.links[start:end], nil
	}
	return cached.index.selectLinks(cached.links, start, end, owners), nil
}

// readLaterLinks returns earlier with the tombstones of the remaining entries of state.
func (v *View) readLaterLinks(earlier *cachedLinks, state *linkState) (*cachedLinks, error) {
	result := &cachedLinks{trace: earlier.trace, through: state.getLastEntry().sequence, links: slices.Clip(earlier.links), index: earlier.index}
	entries, err := state.listCandidateEntries(computeSlotKey(earlier.trace.Hash()), earlier.through)
	if err != nil {
		return nil, v.set.reportReadError(err)
	}
	for _, entry := range entries {
		if extended, err := v.set.links.entryIndexes.appendTraceLinks(result.links, entry, result.trace); err == nil {
			result.links = extended
		} else if err = v.checkEntryError(entry, err); err != nil {
			return nil, err
		}
	}
	if len(result.links) > len(earlier.links) {
		result.links, result.index = result.links[countLinksThrough(result.links, state.expiredThrough):], nil
		if len(result.links) > maxUnindexedLinkCount {
			result.index = newLinkIndex(result.links)
		}
	}
	return result, nil
}
