package tombstone

import (
	"fmt"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// prefetchRowCount is the number of rows whose filter blocks FindErasures loads
// ahead. Their cache misses overlap, and the blocks still fit in the L1 cache.
const prefetchRowCount = 128

// View is the set as of one ledger sequence. It is immutable, safe for
// concurrent use, pins no file and stays valid until the Set is closed.
type View struct {
	set   *Set
	stamp watermark.Stamp
	rules *ruleVersions
	// journal is closed once a compaction has replaced it. end and checkpoints refer to that file.
	journal *linkFile
	// end is the end of the journal as of stamp.
	end checkpoint
	// checkpoints and recent are shared with later views, which only append to them.
	checkpoints []checkpoint
	// recent is a suffix of the ledger that ends at stamp.
	recent Delta
	// scope selects the link tombstones that apply to spans and log records.
	scope linkScope
}

// Stamp returns the sequence of v and that of its newest rule change.
func (v *View) Stamp() watermark.Stamp { return v.stamp }

// Truncate returns v without the tombstones after sequence. It keeps the rules of v.
func (v *View) Truncate(sequence logpos.Sequence) *View {
	if sequence >= v.stamp.Sequence {
		return v
	}
	truncated := *v
	truncated.stamp.Sequence, truncated.recent = sequence, Delta{After: sequence, Through: sequence}
	if sequence > v.recent.After {
		truncated.recent = v.recent.slice(v.recent.After, sequence)
	}
	if index := sort.Search(len(v.checkpoints), func(index int) bool { return v.checkpoints[index].sequence >= sequence }); index < len(v.checkpoints) {
		truncated.end = v.checkpoints[index]
	}
	return &truncated
}

// Matcher returns the matcher of the rules as of Stamp.
func (v *View) Matcher() *subject.Matcher { return v.rules.matcher }

// Lookup returns the earliest erasure of digest, if its sequence is at most Stamp().Sequence.
func (v *View) Lookup(digest record.SubjectDigest) (sequence logpos.Sequence, found bool, err error) {
	sequence, err = v.FindErasure([]record.SubjectDigest{digest})
	return sequence, sequence != 0, err
}

// FindErasure returns the sequence of the earliest erasure of one of subjects, or 0.
func (v *View) FindErasure(subjects []record.SubjectDigest) (earliestSequence logpos.Sequence, err error) {
	return v.findErasure(v.set.index.filter.Load(), subjects)
}

func (v *View) findErasure(current *filter, subjects []record.SubjectDigest) (earliestSequence logpos.Sequence, err error) {
	for index := range subjects {
		if !current.mayContain(&subjects[index]) {
			continue
		}
		sequence, err := v.set.index.lookup(subjects[index], v.stamp.Sequence)
		if err != nil {
			return 0, v.set.reportReadError(err)
		}
		if sequence != 0 && (earliestSequence == 0 || sequence < earliestSequence) {
			earliestSequence = sequence
		}
	}
	return earliestSequence, nil
}

// FindErasures is FindErasure for the Subjects of each row, and faster than
// calling that in a loop. It returns one sequence for each row, 0 if no
// tombstone matches, reusing the capacity of buffer.
func (v *View) FindErasures(buffer []logpos.Sequence, rows []record.Row) (sequences []logpos.Sequence, matchCount int, err error) {
	sequences = slices.Grow(buffer[:0], len(rows))[:len(rows)]
	current := v.set.index.filter.Load()
	for start := 0; start < len(rows); start += prefetchRowCount {
		chunk := rows[start:min(start+prefetchRowCount, len(rows))]
		if !current.mayContainAny(chunk) {
			clear(sequences[start : start+len(chunk)])
			continue
		}
		for rowIndex := range chunk {
			subjects := chunk[rowIndex].Subjects
			if rowIndex > 0 && sequences[start+rowIndex-1] == 0 {
				subjects = TrimRepeatedTokens(&chunk[rowIndex], &chunk[rowIndex-1])
			}
			sequence, err := v.findErasure(current, subjects)
			if err != nil {
				return nil, 0, err
			}
			sequences[start+rowIndex] = sequence
			if sequence != 0 {
				matchCount++
			}
		}
	}
	return sequences, matchCount, nil
}

// CountAfter returns the number of tombstones in (sequence, Stamp().Sequence].
// For an old sequence it overestimates by at most a few thousand.
func (v *View) CountAfter(sequence logpos.Sequence) int {
	if sequence >= v.recent.After {
		return len(v.recent.Tombstones) - countThrough(v.recent.Tombstones, sequence)
	}
	return v.end.tombstoneCount - v.findCheckpoint(sequence).tombstoneCount
}

// ForEachAfter calls visit for each tombstone in (sequence, Stamp().Sequence], in
// ledger order. A subject that was erased twice is visited twice.
func (v *View) ForEachAfter(sequence logpos.Sequence, visit func(record.SubjectDigest)) error {
	return v.ForEachTombstoneAfter(sequence, func(tombstone Tombstone) { visit(tombstone.Digest) })
}

// ForEachTombstoneAfter is ForEachAfter with the sequence of each tombstone.
func (v *View) ForEachTombstoneAfter(sequence logpos.Sequence, visit func(Tombstone)) error {
	return v.scanAfter(sequence, func(delta Delta) bool {
		for _, tombstone := range delta.Tombstones {
			visit(tombstone)
		}
		return true
	})
}

func (v *View) findCheckpoint(sequence logpos.Sequence) checkpoint {
	return v.checkpoints[sort.Search(len(v.checkpoints), func(index int) bool { return v.checkpoints[index].sequence > sequence })-1]
}

// scanAfter calls visit with consecutive parts of (after, Stamp().Sequence] until
// it returns false. A part is valid during the call only.
func (v *View) scanAfter(after logpos.Sequence, visit func(Delta) bool) error {
	if after >= v.stamp.Sequence {
		return nil
	}
	if after >= v.recent.After {
		visit(v.recent.slice(after, v.recent.Through))
		return nil
	}
	if !v.journal.tryAcquire() {
		if current := v.set.View(); current.journal != v.journal {
			return current.Truncate(v.stamp.Sequence).scanAfter(after, visit)
		}
		return errClosed
	}
	defer v.journal.release()
	err := scanJournal(v.journal.file, v.findCheckpoint(after), v.end.offset, func(delta Delta, _ int) bool {
		through := min(delta.Through, v.stamp.Sequence)
		return through <= after || visit(delta.slice(max(after, delta.After), through)) && through < v.stamp.Sequence
	})
	if err != nil {
		return v.set.reportReadError(fmt.Errorf("read tombstone journal after sequence %d: %w", after, err))
	}
	return nil
}

// advance extends the unpublished view v by one journal frame. It leaves rules to the caller.
func (v *View) advance(delta Delta, frameBytes int) {
	if v.end.offset-v.checkpoints[len(v.checkpoints)-1].offset >= checkpointIntervalBytes {
		v.checkpoints = append(v.checkpoints, v.end)
	}
	v.end = checkpoint{offset: v.end.offset + int64(frameBytes), sequence: delta.Through, tombstoneCount: v.end.tombstoneCount + len(delta.Tombstones)}
	v.stamp.Sequence = delta.Through
	for _, change := range delta.RuleChanges {
		v.stamp.Rules = change.Sequence
	}
	if count, keptCount := len(v.recent.Tombstones), v.set.index.flushCount/2; count > 4*keptCount {
		v.recent = v.recent.slice(v.recent.Tombstones[count-keptCount-1].Sequence, v.recent.Through)
		v.recent.Tombstones = append(make([]Tombstone, 0, count+maxFrameTombstoneCount), v.recent.Tombstones...)
	}
	v.recent.Through = delta.Through
	v.recent.Tombstones = append(v.recent.Tombstones, delta.Tombstones...)
	v.recent.RuleChanges = append(v.recent.RuleChanges, delta.RuleChanges...)
}
