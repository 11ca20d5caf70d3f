package tombstone

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// defaultFlushCount is the size at which the memory table becomes a run.
	defaultFlushCount = 1 << 15
	// mergeFanIn is the number of runs of one size that are merged into one.
	mergeFanIn      = 4
	lookupCacheSize = 4096
)

var errClosed = errors.New("tombstone set is closed")

// cachedLookup is the result of an exact lookup. A sequence of 0 holds through checkedThrough.
type cachedLookup struct {
	digest                   record.SubjectDigest
	sequence, checkedThrough logpos.Sequence
}

// index maps a digest to its earliest sequence. It is derived from the journal
// and only grows, so it serves views of any age.
type index struct {
	env        platform.Env
	directory  string
	flushCount int
	filter     atomic.Pointer[filter]
	// cache keeps an active erased subject or a frequent false positive off the disk.
	cache [lookupCacheSize]atomic.Pointer[cachedLookup]

	// mutex guards the fields below. Only the holder of Set.writeLock changes them.
	mutex sync.Mutex
	// runs covers (0, flushedThrough] in order. The slice is replaced, never modified.
	runs []*run
	// memoryTable holds the tombstones after the last run.
	memoryTable map[record.SubjectDigest]logpos.Sequence
	isClosed    bool
}

// lookup returns the earliest sequence of digest if it is at most through, else 0.
func (x *index) lookup(digest record.SubjectDigest, through logpos.Sequence) (logpos.Sequence, error) {
	slot := &x.cache[binary.LittleEndian.Uint16(digest[14:])%lookupCacheSize]
	result := slot.Load()
	if result == nil || result.digest != digest || (result.sequence == 0 && result.checkedThrough < through) {
		sequence, err := x.lookupUncached(digest)
		if err != nil {
			return 0, err
		}
		result = &cachedLookup{digest: digest, sequence: sequence, checkedThrough: through}
		slot.Store(result)
	}
	if result.sequence > through {
		return 0, nil
	}
	return result.sequence, nil
}

func (x *index) lookupUncached(digest record.SubjectDigest) (logpos.Sequence, error) {
	x.mutex.Lock()
	if x.isClosed {
		x.mutex.Unlock()
		return 0, errClosed
	}
	memorySequence, runs := x.memoryTable[digest], x.runs
	for _, r := range runs {
		r.referenceCount.Add(1)
	}
	x.mutex.Unlock()
	defer releaseRuns(runs)
	for _, r := range runs {
		if sequence, err := r.lookup(digest); sequence != 0 || err != nil {
			return sequence, err
		}
	}
	return memorySequence, nil
}

func releaseRuns(runs []*run) {
	for _, r := range runs {
		r.release()
	}
}

func (x *index) listRuns() []*run {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.runs
}

func (x *index) getFlushedThrough() logpos.Sequence {
	if runs := x.listRuns(); len(runs) > 0 {
		return runs[len(runs)-1].through
	}
	return 0
}

func (x *index) add(tombstones []Tombstone) {
	current := x.filter.Load()
	for chunk := range slices.Chunk(tombstones, maxFrameTombstoneCount) {
		x.mutex.Lock()
		for _, tombstone := range chunk {
			if x.memoryTable[tombstone.Digest] == 0 {
				x.memoryTable[tombstone.Digest] = tombstone.Sequence
			}
		}
		x.mutex.Unlock()
		for index := range chunk {
			current.add(&chunk[index].Digest)
		}
	}
}

// flushIfFull writes a full memory table, which ends at sequence through, as a run.
func (x *index) flushIfFull(through logpos.Sequence) error {
	if len(x.memoryTable) < x.flushCount {
		return nil
	}
	entries := make([]Tombstone, 0, len(x.memoryTable))
	for digest, sequence := range x.memoryTable {
		entries = append(entries, Tombstone{Sequence: sequence, Digest: digest})
	}
	slices.SortFunc(entries, func(a, b Tombstone) int { return compareDigests(&a.Digest, &b.Digest) })
	output := newRun(x.env.FS, x.directory, x.getFlushedThrough(), through)
	err := output.write(x.env.FS, func(yield func(Tombstone, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs, x.memoryTable = append(slices.Clip(x.runs), output), map[record.SubjectDigest]logpos.Sequence{}
	return nil
}

// load opens the longest chain of intact runs that ends at or before sequence
// through, and removes every other file but the journal and the link files.
func (x *index) load(through logpos.Sequence) error {
	fs := x.env.FS
	names, err := fs.List(x.directory)
	if err != nil {
		return err
	}
	// Among the runs with one start, the longest comes first.
	var candidates []*run
	for _, name := range names {
		var after, last logpos.Sequence
		if _, err := fmt.Sscanf(name, runNameFormat, &after, &last); err == nil && name == fmt.Sprintf(runNameFormat, after, last) {
			candidates = append(candidates, newRun(fs, x.directory, after, last))
		} else if name != journalName && !strings.HasSuffix(name, linkFileSuffix) && !strings.HasSuffix(name, linkRunSuffix) {
			if err := fs.Remove(fs.PathJoin(x.directory, name)); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(candidates, func(a, b *run) int { return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(b.through, a.through)) })
	for _, candidate := range candidates {
		if candidate.after == x.getFlushedThrough() && candidate.through <= through {
			err := candidate.load(fs, x.filter.Load())
			if err == nil {
				x.runs = append(x.runs, candidate)
				continue
			}
			x.env.Logger.Warn("rebuilding an unreadable tombstone run from the journal", "error", err)
		}
		if err := fs.Remove(candidate.path); err != nil {
			return err
		}
	}
	return nil
}

// findMergeStart returns the index of the first run that its successors
// together outweigh mergeFanIn-1 times, or len(runs).
func findMergeStart[Run any](runs []Run, countEntries func(Run) int) int {
	start, laterEntryCount := len(runs), 0
	for index, r := range slices.Backward(runs) {
		// The margin of half a run tolerates runs of slightly different sizes.
		if 2*laterEntryCount >= (2*mergeFanIn-3)*countEntries(r) && index < len(runs)-1 {
			start = index
		}
		laterEntryCount += countEntries(r)
	}
	return start
}

// mergeRuns yields the entries of runs in order, the earliest one of each digest.
func mergeRuns(ctx context.Context, runs []*run) iter.Seq2[Tombstone, error] {
	return func(yield func(Tombstone, error) bool) {
		// inputs is sorted by the current digest, then by sequence.
		var inputs []*runIterator
		advanceFirst := func() error {
			first := inputs[0]
			if !first.next() {
				inputs = inputs[1:]
				return first.err
			}
			for index := 1; index < len(inputs); index++ {
				other := &inputs[index].entry
				if order := compareDigests(&first.entry.Digest, &other.Digest); order < 0 || (order == 0 && first.entry.Sequence < other.Sequence) {
					break
				}
				inputs[index-1], inputs[index] = inputs[index], first
			}
			return nil
		}
		var err error
		for _, r := range runs {
			inputs = slices.Insert(inputs, 0, r.newIterator())
			err = cmp.Or(err, advanceFirst())
		}
		var previous Tombstone
		for count := 0; err == nil && len(inputs) > 0; count++ {
			if entry := inputs[0].entry; count == 0 || entry.Digest != previous.Digest {
				if previous = entry; !yield(entry, nil) {
					return
				}
			}
			if err = advanceFirst(); err == nil && count%defaultFlushCount == 0 {
				err = ctx.Err()
			}
		}
		if err != nil {
			yield(Tombstone{}, err)
		}
	}
}

func addRunsToFilter(ctx context.Context, target *filter, runs []*run) error {
	for _, r := range runs {
		input := r.newIterator()
		for input.next() {
			target.add(&input.entry.Digest)
		}
		if err := cmp.Or(input.err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
