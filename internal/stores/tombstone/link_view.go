package tombstone

import (
	"errors"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// cachedLinks holds the tombstones of trace in the entries with a number below endEntry.
type cachedLinks struct {
	trace    record.TraceDigest
	endEntry int
	links    []Link
}

// Digester returns the digester of the traces of link rows and link tombstones.
func (v *View) Digester() link.Digester { return v.set.digester }

// ExpiredLinkSequence returns the sequence through which link tombstones have expired.
// Expiry applies to all views of a set at once, so the result may exceed the stamp of v.
func (v *View) ExpiredLinkSequence() uint64 { return v.set.links.state.Load().expiredThrough }

// LastLinkSequence returns a sequence after which v has no link entry, expired or not:
// that of the newest one, unless it has expired. It is 0 if there never was any.
func (v *View) LastLinkSequence() uint64 {
	state := v.set.links.state.Load()
	if count := state.countThrough(v.stamp.Sequence); count > 0 {
		return state.entries[count-1].sequence
	}
	return min(state.expiredThrough, v.stamp.Sequence)
}

// CountLinksAfter returns the number of unexpired link tombstones in (sequence, Stamp().Sequence].
func (v *View) CountLinksAfter(sequence uint64) int {
	return countLinks(v.set.links.state.Load().sliceEntries(sequence, v.stamp.Sequence))
}

// LimitLinks returns v truncated to at most maxCount link tombstones after sequence, or to one link entry.
func (v *View) LimitLinks(sequence uint64, maxCount int) *View {
	entries := v.set.links.state.Load().sliceEntries(sequence, v.stamp.Sequence)
	if count := max(1, sort.Search(len(entries), func(index int) bool { return countLinks(entries[:index+1]) > maxCount })); count < len(entries) {
		return v.Truncate(entries[count].sequence - 1)
	}
	return v
}

// ForEachLinkAfter calls visit for each unexpired link tombstone in (sequence,
// Stamp().Sequence], in ledger order. Its argument is valid during the call only.
func (v *View) ForEachLinkAfter(sequence uint64, visit func(*Link)) error {
	return v.scanLinksAfter(sequence, func(entry []Link) bool {
		for index := range entry {
			visit(&entry[index])
		}
		return true
	})
}

// scanLinksAfter calls visit for each entry of ForEachLinkAfter until it returns false.
func (v *View) scanLinksAfter(sequence uint64, visit func(entry []Link) bool) error {
	reader := entryReaderPool.Get().(*entryReader)
	defer entryReaderPool.Put(reader)
	entries := v.set.links.state.Load().sliceEntries(sequence, v.stamp.Sequence)
	for index := range entries {
		if links, err := v.readEntry(reader, &entries[index], nil); err != nil || len(links) > 0 && !visit(links) {
			return err
		}
	}
	return nil
}

// readEntry is entryReader.readLinks, with no tombstones for an entry that has expired meanwhile.
func (v *View) readEntry(reader *entryReader, entry *linkEntry, required []byte) ([]Link, error) {
	links, err := reader.readLinks(entry, required)
	if errors.Is(err, errClosed) && entry.sequence <= v.ExpiredLinkSequence() {
		return nil, nil
	}
	return links, v.set.reportReadError(err)
}

// FindLinks returns the unexpired link tombstones of trace in ledger order. The caller must not modify them.
func (v *View) FindLinks(trace record.TraceDigest) ([]Link, error) {
	return v.findLinks(trace.Hash(), func() record.TraceDigest { return trace })
}

// findTraceLinks is FindLinks for the trace with traceID and hash.
func (v *View) findTraceLinks(traceID *[16]byte, hash uint64) ([]Link, error) {
	return v.findLinks(hash, func() record.TraceDigest { return v.set.digester.DigestTrace(traceID) })
}

// findLinks calls getDigest only if a table has a candidate for hash.
func (v *View) findLinks(hash uint64, getDigest func() record.TraceDigest) ([]Link, error) {
	state := v.set.links.state.Load()
	entryNumbers := make([]int, 0, 4)
	for _, table := range state.tables {
		entryNumbers = table.appendEntryNumbers(entryNumbers, hash)
	}
	if len(entryNumbers) == 0 {
		return nil, nil
	}
	slices.Sort(entryNumbers)
	trace, slot := getDigest(), &v.set.links.cache[hash%lookupCacheSize]
	// A table may already hold entries of a later state.
	endEntry := min(entryNumbers[len(entryNumbers)-1]+1, state.firstEntry+len(state.entries))
	cached := slot.Load()
	if cached == nil || cached.trace != trace || cached.endEntry < endEntry {
		cached = &cachedLinks{trace: trace, endEntry: endEntry}
		if err := v.readCandidates(cached, state, slices.Compact(entryNumbers)); err != nil {
			return nil, err
		}
		slot.Store(cached)
	}
	visible := cached.links[:countLinksThrough(cached.links, v.stamp.Sequence)]
	return visible[countLinksThrough(visible, state.expiredThrough):], nil
}

func (v *View) readCandidates(result *cachedLinks, state *linkState, entryNumbers []int) error {
	reader := entryReaderPool.Get().(*entryReader)
	defer entryReaderPool.Put(reader)
	for _, number := range entryNumbers {
		if number < state.firstEntry || number >= result.endEntry {
			continue
		}
		links, err := v.readEntry(reader, &state.entries[number-state.firstEntry], result.trace[:])
		if err != nil {
			return err
		}
		for index := range links {
			if links[index].Trace == result.trace {
				result.links = append(result.links, links[index])
			}
		}
	}
	return nil
}
