package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A new run has from minRunSetCount to maxRunSetCount trace sets, which is at most 24 MiB of hashes.
const (
	minRunSetCount = 16
	maxRunSetCount = 128
)

// traceIndex maps trace hashes to trace sets, so that a link command reads only the sets that
// it may match. It is a cache of one term of the leader: a set that it lacks is always read.
type traceIndex struct {
	env       platform.Env
	reader    control.Reader
	directory string

	// lock guards runs and traceRun.isDamaged. It is a semaphore because it is held
	// during I/O. Only the goroutine of updateRuns changes runs.
	lock platform.Semaphore
	runs []*traceRun
	// isIndexed has the sets of runs.
	isIndexed map[traceSetID]bool
}

type traceRun struct {
	*locator.Run
	path string
	// setIDs is parallel to Members.
	setIDs    []traceSetID
	isDamaged bool
}

func newTraceIndex(env platform.Env, reader control.Reader, directory string) *traceIndex {
	return &traceIndex{env: env, reader: reader, directory: directory, lock: platform.NewSemaphore(1), isIndexed: map[traceSetID]bool{}}
}

// runUpdates keeps x current until ctx ends, and then deletes its files.
func (x *traceIndex) runUpdates(ctx context.Context) {
	for hasFailed := false; platform.Sleep(ctx, traceSetScanInterval) == nil; {
		err := x.updateRuns(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			x.env.Logger.Warn("cannot update the index of downloaded traces", "error", err)
		}
		hasFailed = err != nil
	}
	x.replaceRuns(slices.Clone(x.runs), nil)
}

// listCandidateSets returns at least the sets that have a trace of links.
func (x *traceIndex) listCandidateSets(links []tombstone.Link) ([]*traceSet, error) {
	keys := make([]uint64, len(links))
	for index := range links {
		keys[index] = locator.ConvertTraceHash(links[index].Trace.Hash())
	}
	slices.Sort(keys)
	x.lock.AcquireUninterruptibly()
	defer x.lock.Release()
	isCandidate := map[traceSetID]bool{}
	for _, run := range x.runs {
		found, err := run.Find(keys)
		for _, entry := range found {
			isCandidate[run.setIDs[entry.Member()]] = true
		}
		if err != nil {
			run.isDamaged = true
			for _, id := range run.setIDs {
				isCandidate[id] = true
			}
		}
	}
	return selectTraceSets(x.reader, func(id traceSetID) bool { return isCandidate[id] || !x.isIndexed[id] })
}

// updateRuns removes the runs that are damaged or have only deleted sets, and indexes the new sets.
func (x *traceIndex) updateRuns(ctx context.Context) error {
	isStored := map[traceSetID]bool{}
	added, err := selectTraceSets(x.reader, func(id traceSetID) bool {
		isStored[id] = true
		return !x.isIndexed[id]
	})
	if err != nil {
		return err
	}
	x.lock.AcquireUninterruptibly()
	obsolete := slices.DeleteFunc(slices.Clone(x.runs), func(run *traceRun) bool {
		return !run.isDamaged && slices.ContainsFunc(run.setIDs, func(id traceSetID) bool { return isStored[id] })
	})
	x.lock.Release()
	x.replaceRuns(obsolete, nil)
	for sets := range slices.Chunk(added, maxRunSetCount) {
		if len(sets) < minRunSetCount {
			break
		}
		if err := x.addSets(ctx, sets); err != nil {
			return err
		}
		if err := x.mergeNewestRuns(ctx, isStored); err != nil {
			return err
		}
	}
	return nil
}

func (x *traceIndex) addSets(ctx context.Context, sets []*traceSet) error {
	var buffer locator.TraceBuffer
	var setIDs []traceSetID
	var hashes []uint64
	for member, set := range sets {
		encoded, err := set.readHashes(x.reader)
		if err != nil {
			return err
		}
		hashes, setIDs = encoded.appendHashes(hashes[:0]), append(setIDs, set.traceSetID)
		buffer.Add(hashes, member)
	}
	source, entryCount := buffer.NewSource()
	return x.writeRun(ctx, nil, setIDs, entryCount, source)
}

// mergeNewestRuns merges the newest run with each predecessor that is at most twice as large as the result.
func (x *traceIndex) mergeNewestRuns(ctx context.Context, isStored map[traceSetID]bool) error {
	first := len(x.runs) - 1
	for setCount := len(x.runs[first].setIDs); first > 0; first-- {
		previousCount := len(x.runs[first-1].setIDs)
		if previousCount > 2*setCount || setCount+previousCount > locator.MaxMemberCount {
			break
		}
		setCount += previousCount
	}
	inputs := slices.Clone(x.runs[first:])
	var setIDs []traceSetID
	var sources []locator.Source
	var entryCount int64
	for _, input := range inputs {
		memberIndexes := slices.Repeat([]int{-1}, len(input.setIDs))
		for member, id := range input.setIDs {
			if isStored[id] {
				memberIndexes[member] = len(setIDs)
				setIDs, entryCount = append(setIDs, id), entryCount+input.Members[member].EntryCount
			}
		}
		sources = append(sources, input.NewSource(memberIndexes))
	}
	if len(inputs) == 1 {
		return nil
	}
	err := x.writeRun(ctx, inputs, setIDs, entryCount, sources...)
	if errors.Is(err, locator.ErrDamaged) {
		x.replaceRuns(inputs, nil)
	}
	return err
}

// writeRun replaces inputs with a run of the sets with setIDs.
func (x *traceIndex) writeRun(ctx context.Context, inputs []*traceRun, setIDs []traceSetID, entryCount int64, sources ...locator.Source) error {
	fs, path := x.env.FS, x.env.FS.PathJoin(x.directory, fmt.Sprintf("%016x%s", platform.RandomUint64(), locator.FileSuffix))
	if err := fs.MkdirAll(x.directory, 0o700); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := locator.NewWriter(file, locator.Traces, 0, make([]uint64, len(setIDs)), entryCount, sources)
	for err == nil && !writer.IsDone() {
		err = errors.Join(ctx.Err(), writer.WriteStep())
	}
	if err == nil {
		err = writer.Finish()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), writer.Run.Close(), fs.Remove(path))
	}
	x.replaceRuns(inputs, &traceRun{Run: writer.Run, path: path, setIDs: setIDs})
	return nil
}

// replaceRuns deletes obsolete, and appends added unless it is nil.
func (x *traceIndex) replaceRuns(obsolete []*traceRun, added *traceRun) {
	x.lock.AcquireUninterruptibly()
	x.runs = slices.DeleteFunc(x.runs, func(run *traceRun) bool { return slices.Contains(obsolete, run) })
	for _, run := range obsolete {
		for _, id := range run.setIDs {
			delete(x.isIndexed, id)
		}
	}
	if added != nil {
		x.runs = append(x.runs, added)
		for _, id := range added.setIDs {
			x.isIndexed[id] = true
		}
	}
	x.lock.Release()
	for _, run := range obsolete {
		if err := errors.Join(run.Close(), x.env.FS.Remove(run.path)); err != nil {
			x.env.Logger.Warn("cannot remove a run of the index of downloaded traces", "error", err)
		}
	}
}
