package ledger

import (
	"cmp"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Each command with link entries leaves an empty delta, and mostly a completion. Once those entries have expired,
// adjacent empty deltas become one, and the completions that no erasure cites are deleted.

var compactionGate = version.NewGate("the compaction of expired link entries", 3)

// maxCompactedDeltaCount bounds one command, also for the backlog of an earlier release.
const maxCompactedDeltaCount = 4096

// IsCompactable reports whether delta has no entry and is no gap. A gap keeps its bounds, by which a restore finds a fork.
func IsCompactable(delta *tombstone.Delta) bool {
	return len(delta.Tombstones) == 0 && len(delta.RuleChanges) == 0 && len(delta.Links) == 0 && delta.Through-delta.After < MinSequenceGap
}

// HasOnlyCompactableDeltas reports whether IsCompactable is true for each delta with a sequence in (after, through].
func HasOnlyCompactableDeltas(reader control.Reader, after, through logpos.Sequence) (isCompactable bool, _ error) {
	isCompactable = true
	err := ScanDeltas(reader, after, func(part *tombstone.Delta) (bool, error) {
		isCompactable = IsCompactable(part)
		return isCompactable && part.Through < through, nil
	})
	return isCompactable, err
}

// emptyRange is adjacent compactable deltas. The first starts after the sequence after, and they end at ends.
type emptyRange struct {
	after logpos.Sequence
	ends  []logpos.Sequence
}

// compactExpiredEntries advances linkState.CompactedThrough, up to the completed sequence and the oldest link batch.
func (w *Writer) compactExpiredEntries() error {
	if clusterVersion, err := controller.ReadClusterVersion(w.Tx); err != nil || !compactionGate.IsOpen(clusterVersion) {
		return err
	}
	// The link tombstones of a batch are found by the end of its delta.
	links, limit := &w.State.Links, w.State.Completed.Sequence
	oldest, err := FindLinkBatch(w.Tx, links.ExpiredThrough)
	if oldest != nil {
		limit = min(limit, oldest.Through-1)
	}
	if err != nil || limit <= links.CompactedThrough {
		return err
	}
	var ranges []emptyRange
	deltaCount, isAdjacent := 0, false
	// The scan starts with the last delta of the previous call, which can grow.
	if err := ScanDeltas(w.Tx, max(links.CompactedThrough, 1)-1, func(part *tombstone.Delta) (bool, error) {
		if part.Through > limit {
			return false, nil
		}
		if links.CompactedThrough = part.Through; !IsCompactable(part) {
			isAdjacent = false
		} else if last := len(ranges) - 1; isAdjacent && part.Through-ranges[last].after < MinSequenceGap {
			ranges[last].ends = append(ranges[last].ends, part.Through)
		} else {
			ranges, isAdjacent = append(ranges, emptyRange{part.After, []logpos.Sequence{part.Through}}), true
		}
		deltaCount++
		return deltaCount < maxCompactedDeltaCount, nil
	}); err != nil {
		return err
	}
	for _, empty := range ranges {
		merged := tombstone.Delta{After: empty.after, Through: empty.ends[len(empty.ends)-1]}
		for _, end := range empty.ends[:len(empty.ends)-1] {
			w.Tx.Delete(MakeKey(DeltaPrefix, uint64(end)))
		}
		if err := cmp.Or(w.WriteDelta(merged), w.deleteUncitedCompletions(merged.After, merged.Through)); err != nil {
			return err
		}
	}
	return nil
}

// deleteUncitedCompletions requires that no tombstone has a sequence in (after, through]. A completion in that range
// is then the first of no erasure if an earlier one has its rules and reaches after. The newest of the ledger stays.
func (w *Writer) deleteUncitedCompletions(after, through logpos.Sequence) error {
	var uncitedKeys [][]byte
	var previousRules *uint64
	end := MakeKey(CompletionPrefix, uint64(min(through+1, w.State.Completed.Sequence)))
	err := w.Tx.Scan(MakeKey(CompletionPrefix, uint64(after)), end, false, func(key, _ []byte) bool {
		rules := GetLastNumber(key)
		if previousRules != nil && *previousRules == rules {
			uncitedKeys = append(uncitedKeys, append([]byte(nil), key...))
		}
		previousRules = &rules
		return true
	})
	for _, key := range uncitedKeys {
		w.Tx.Delete(key)
	}
	return err
}
