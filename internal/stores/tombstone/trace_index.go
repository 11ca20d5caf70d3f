package tombstone

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
)

// This file maintains linkState.runs and linkState.tables, which find the link entries of a trace.
// Only the filters and one table are in memory, and the filters together stay within linkLog.maxFilterBytes.

const (
	// defaultLinkFlushCount link tombstones and one more entry fit a table of 8 MiB.
	defaultLinkFlushCount = 750_000
	// A run of maxMergedFlushCount tables is not merged again. That bounds a merge, and the slots that outlive their entries.
	maxMergedFlushCount = 48
	// A new filter is sized for targetFilterPercent of the limit, so that not every new run makes another shrink.
	targetFilterPercent = 85
	// filterMemoryDivisor is the default share of the filters in the memory limit of the Go runtime.
	filterMemoryDivisor = 6
)

// mayContain reports whether a table or a run may have key.
func (s *linkState) mayContain(key linkSlot) (mayContain bool) {
	for _, r := range s.runs {
		mayContain = r.filter.Load().mayContain(key) || mayContain
	}
	return mayContain || slices.ContainsFunc(s.tables, func(table *linkTable) bool { return table.mayContain(key) })
}

// prefetch prepares calls of mayContain for keys.
func (s *linkState) prefetch(keys []linkSlot) {
	for _, r := range s.runs {
		r.filter.Load().prefetch(keys)
	}
	for _, table := range s.tables {
		table.prefetch(keys)
	}
}

// listCandidateEntries returns, in order, the entries above the sequence after that may hold a trace with key.
// The error is errClosed if a run of s has been replaced or has expired.
func (s *linkState) listCandidateEntries(key linkSlot, after logpos.Sequence) (entries []*linkEntry, err error) {
	sequences := make([]logpos.Sequence, 0, 4)
	for _, r := range s.runs {
		if r.through <= after {
			continue
		}
		if sequences, err = r.appendSequences(sequences, key); err != nil {
			return nil, err
		}
	}
	for _, table := range s.tables {
		sequences = table.appendSequences(sequences, key)
	}
	slices.Sort(sequences)
	for _, sequence := range sequences {
		// An entry may have expired, and a table may already hold entries of a later state.
		if count := s.countThrough(sequence); sequence > after && count > 0 && s.entries[count-1].sequence == sequence {
			entries = append(entries, &s.entries[count-1])
		}
	}
	return entries, nil
}

// indexEntry adds the entry with sequence and keys to the unpublished state.
func (l *linkLog) indexEntry(state *linkState, sequence logpos.Sequence, keys []linkSlot) {
	last := len(state.tables) - 1
	switch {
	case last < 0 || sequence-state.tables[last].after > maxSlotOffset:
		state.tables = append(slices.Clip(state.tables), newLinkTable(sequence-1, len(keys)))
	case !state.tables[last].hasCapacity(len(keys)):
		state.tables = append(slices.Clone(state.tables[:last]), state.tables[last].copyWithCapacity(state.tables[last].usedCount+len(keys), 0))
	}
	state.tables[len(state.tables)-1].addEntry(sequence, keys)
}

// flushTables replaces the full tables of the unpublished state with runs. After an error, as on a full disk, they stay.
func (l *linkLog) flushTables(state *linkState) error {
	for len(state.tables) > 1 || len(state.tables) == 1 && state.tables[0].usedCount >= l.flushCount {
		table := state.tables[0]
		filter := newLinkFilter(table.usedCount, l.computeBitsPerSlot(state))
		flushed, err := writeLinkRun(l.env.FS, l.directory, table.after, table.through, filter, func(add func(linkSlot)) error {
			for _, slot := range table.listSortedSlots() {
				add(slot)
			}
			return nil
		})
		if err != nil {
			return err
		}
		state.runs, state.tables = append(slices.Clip(state.runs), flushed), slices.Clone(state.tables[1:])
	}
	return nil
}

// computeBitsPerSlot returns the density of a new filter.
func (l *linkLog) computeBitsPerSlot(state *linkState) float64 {
	slotCount := 0
	for _, r := range state.runs {
		slotCount += r.slotCount
	}
	return min(maxBitsPerSlot, float64(l.maxFilterBytes)*8*targetFilterPercent/100/float64(max(slotCount, countLinks(state.entries), 1)))
}

// loadRuns opens the longest chain of intact runs from the first entry of state on, deletes the others, and indexes the remaining entries.
func (l *linkLog) loadRuns(state *linkState, names []string) error {
	type sequenceRange struct{ after, through logpos.Sequence }
	var candidates []sequenceRange
	for _, name := range names {
		var found sequenceRange
		if _, err := fmt.Sscanf(name, linkRunNameFormat, &found.after, &found.through); err == nil && name == fmt.Sprintf(linkRunNameFormat, found.after, found.through) {
			candidates = append(candidates, found)
		}
	}
	slices.SortFunc(candidates, func(a, b sequenceRange) int {
		return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(b.through, a.through))
	})
	remaining, indexedThrough := state.entries, logpos.Sequence(0)
	for _, found := range candidates {
		if len(remaining) > 0 && indexedThrough <= found.after && found.after < remaining[0].sequence && remaining[0].sequence <= found.through && found.through <= state.getLastEntry().sequence {
			opened, err := openLinkRun(l.env.FS, l.directory, found.after, found.through, l.computeBitsPerSlot(state))
			if err == nil {
				state.runs, remaining, indexedThrough = append(state.runs, opened), state.entries[state.countThrough(found.through):], found.through
				continue
			}
			l.env.Logger.Warn("rebuilding an unreadable link run from the link entries", "error", err)
		}
		if err := l.env.FS.Remove(getLinkRunPath(l.env.FS, l.directory, found.after, found.through)); err != nil {
			return err
		}
	}
	var reader entryReader
	var keys []linkSlot
	var flushError error
	for index := range remaining {
		links, err := reader.readLinks(&remaining[index])
		if err != nil {
			return err
		}
		keys = appendSlotKeys(keys[:0], links)
		// A full disk must not prevent a restart.
		if l.indexEntry(state, remaining[index].sequence, keys); flushError == nil {
			flushError = l.flushTables(state)
		}
	}
	return nil
}

func appendSlotKeys(dst []linkSlot, links []Link) []linkSlot {
	for index := range links {
		dst = append(dst, computeSlotKey(links[index].Trace.Hash()))
	}
	return dst
}

// dropExpiredSlots removes from the unpublished state the runs that hold only expired entries, which it returns, and shrinks the tables.
func (s *linkState) dropExpiredSlots() (dropped []*linkRun) {
	for len(s.runs) > len(dropped) && s.runs[len(dropped)].through <= s.expiredThrough {
		dropped = s.runs[:len(dropped)+1]
	}
	tables := s.tables
	s.runs, s.tables = slices.Clone(s.runs[len(dropped):]), nil
	for _, table := range tables {
		if table.after >= s.expiredThrough {
			s.tables = append(s.tables, table)
		} else if table.through > s.expiredThrough {
			s.tables = append(s.tables, table.copyWithCapacity(countLinks(s.sliceEntries(table.after, table.through)), s.expiredThrough))
		}
	}
	return dropped
}

// selectMergeInputs returns the newest runs that should become one, or none.
func (l *linkLog) selectMergeInputs(runs []*linkRun) []*linkRun {
	start := len(runs)
	for start > 0 && runs[start-1].slotCount < maxMergedFlushCount*l.flushCount && runs[len(runs)-1].through-runs[start-1].after <= maxSlotOffset {
		start--
	}
	return runs[start+findMergeStart(runs[start:], countRunSlots):]
}

// findOversizedRun returns, if the filters exceed their limit, the run whose filter would shrink most.
func (l *linkLog) findOversizedRun(state *linkState) (oversized *linkRun) {
	bitsPerSlot, blockCount, maxExcess := l.computeBitsPerSlot(state), 0, 0
	for _, r := range state.runs {
		count := len(r.filter.Load().blocks)
		blockCount += count
		if excess := count - countFilterBlocks(r.slotCount, bitsPerSlot); excess > maxExcess {
			oversized, maxExcess = r, excess
		}
	}
	if int64(blockCount)*filterBlockBits/8 <= l.maxFilterBytes {
		return nil
	}
	return oversized
}

// shrinkFilter replaces the filter of r, unless r has expired.
func (l *linkLog) shrinkFilter(ctx context.Context, r *linkRun) error {
	if !r.tryAcquire() {
		return nil
	}
	defer r.release()
	smaller := newLinkFilter(r.slotCount, l.computeBitsPerSlot(l.state.Load()))
	err := r.scanSlots(ctx, func(slot linkSlot) { smaller.add(slot.getKey()) })
	if err == nil {
		r.filter.Store(smaller)
	}
	return err
}

// replaceLinkRuns merges inputs, unless one has expired. Readers never wait for it, and Apply only for the replacement.
func (s *Set) replaceLinkRuns(ctx context.Context, inputs []*linkRun) error {
	l, slotCount := &s.links, 0
	for _, input := range inputs {
		if !input.tryAcquire() {
			return nil
		}
		defer input.release()
		slotCount += input.slotCount
	}
	start, after, through := l.state.Load(), inputs[0].after, inputs[len(inputs)-1].through
	filter := newLinkFilter(min(slotCount, countLinks(start.sliceEntries(after, through))), l.computeBitsPerSlot(start))
	output, err := writeLinkRun(l.env.FS, l.directory, after, through, filter, func(add func(linkSlot)) error {
		return mergeLinkRuns(ctx, inputs, start.expiredThrough, add)
	})
	if err != nil {
		return err
	}
	s.writeLock.AcquireUninterruptibly()
	state, replaced := *l.state.Load(), []*linkRun{output}
	// Runs expire in order, so the remaining inputs end at the last one.
	if end := slices.Index(state.runs, inputs[len(inputs)-1]) + 1; end > 0 {
		first := max(end-len(inputs), 0)
		replaced, state.runs = state.runs[first:end], slices.Concat(state.runs[:first], replaced, state.runs[end:])
		l.state.Store(&state)
	}
	s.writeLock.Release()
	for _, r := range replaced {
		r.release()
		l.removeFile(r.path)
	}
	return nil
}
