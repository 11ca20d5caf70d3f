package export

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxProbeCount is the number of new tombstones above which a part is read
// instead of probing its filter: some probe would hit by chance.
const maxProbeCount = 20_000

// version is the content of a part under one ID. The manifest stores it.
type version struct {
	// PartInfo has no SHA256 until the part is finished. A version without rows
	// has no files.
	PartInfo
	// Downloads lists the first download, by each caller, of this version or of
	// one that it was filtered from. Its elements are never modified.
	Downloads []client.DownloadedExport `json:"downloads,omitempty"`
	// RecordedRules is the rule version under which the ledger has the subjects of Downloads.
	RecordedRules logpos.Sequence `json:"recorded_rules,omitempty"`
	// chunkChecksums has the CRC-32 of each chunkBytes of the downloadable file. It is not
	// stored: verifyOutputLocked recomputes it before a loaded part is served.
	chunkChecksums []uint32
}

// part is one piece of an export.
type part struct {
	// downloadLock admits one first download at a time. It is taken before lock.
	lock, downloadLock platform.Semaphore
	// A writer of version or isWithdrawn holds both lock and localExport.mutex.
	version
	isWithdrawn bool

	// lock guards the fields below.
	stamp watermark.Stamp
	// filter is nil after a restart or discardFilterLocked, until the files have been read.
	filter      *subjectFilter
	sourceBytes int64
}

func newPart(v version) *part {
	return &part{lock: platform.NewSemaphore(1), downloadLock: platform.NewSemaphore(1), version: v}
}

func (e *localExport) getSourcePath(v *version) string {
	return e.manager.env.FS.PathJoin(e.directory, v.ID+sourceSuffix)
}

func (e *localExport) getOutputPath(v *version) string {
	return e.manager.env.FS.PathJoin(e.directory, v.ID+client.GetFileSuffix(e.format))
}

// limitView returns view for the rows of e, which were stored and masked at e.readSequence.
func (e *localExport) limitView(view *tombstone.View) *tombstone.View {
	if view = view.SkipCheckedLinks(e.readSequence); e.matcherVersion <= subject.LastLegacyMatcherVersion {
		return view // Its manifest lacks that sequence, so its rows may have arrived after any entry.
	}
	return view.LimitToStoredRecords(e.readSequence).TrustResolvedOwners(e.ownerRules)
}

// removeErasedRows removes the rows of e and the exemplars that view erases, in the array of rows.
// Its results are also valid with errUnverifiedLink, after which they must not be written.
func (e *localExport) removeErasedRows(rows []record.Row, view *tombstone.View) (kept []record.Row, isChanged bool, err error) {
	hasLostStems, err := removeUnlinkedStems(view, rows)
	if err != nil {
		return rows, false, err
	}
	sequences, isChanged, err := e.limitView(view).CheckRows(nil, rows)
	if err != nil || !isChanged {
		return rows, hasLostStems, err
	}
	kept = rows[:0]
	for index := range rows {
		if sequences[index] == 0 {
			kept = append(kept, rows[index])
		} else if err == nil {
			err = e.checkUnverifiedLink(e.limitView(view), rows[index])
		}
	}
	return kept, true, err
}

// errErasedRow ends the reading of a part at its first erased row.
var errErasedRow = errors.New("the part holds an erased row")

// mayBeTouchedLocked reports false only if view erases nothing of p. The caller holds the lock of p.
func (e *localExport) mayBeTouchedLocked(p *part, view *tombstone.View) (mayMatch bool, err error) {
	if p.filter == nil || p.stamp.Rules != view.Stamp().Rules || view.CountAfter(p.stamp.Sequence) > maxProbeCount {
		return true, nil
	}
	if view.CountAfter(p.stamp.Sequence) == 0 && view.CountLinksAfter(p.stamp.Sequence) == 0 {
		return false, nil
	}
	filter := e.loadFilterLocked(p)
	if filter == nil {
		return true, nil
	}
	err = view.ForEachAfter(p.stamp.Sequence, func(digest record.SubjectDigest) { mayMatch = mayMatch || filter.mayContain(digest) })
	if mayMatch || err != nil {
		return mayMatch, err
	}
	return p.mayHaveErasedTraceLocked(view, filter)
}

// examineLocked either raises the stamp of p to that of view or withdraws p. The
// caller holds the lock of p.
func (e *localExport) examineLocked(ctx context.Context, p *part, view *tombstone.View) error {
	if p.isWithdrawn || (p.filter != nil && p.stamp.Covers(view.Stamp())) {
		return nil
	}
	mayBeTouchedLocked, err := e.mayBeTouchedLocked(p, view)
	if err != nil {
		return err
	}
	if mayBeTouchedLocked {
		// Under the same rules the rows have the same subjects.
		var filter *subjectFilter
		if p.filter == nil || p.stamp.Rules != view.Stamp().Rules {
			filter = e.makeEmptyFilter(p)
		}
		defer func() { filter.release() }()
		err := readSource(ctx, e.manager.env.FS, e.getSourcePath(&p.version), p.RowCount, func(batch *record.Batch, _ []byte) error {
			if err := cmp.Or(e.checkOwners(view.Matcher(), batch.Rows), e.checkKeptRows(view, batch.Rows)); err != nil {
				return err
			}
			return matchInChunks(view.Matcher(), batch, func(rows []record.Row) error {
				if filter != nil {
					filter.addRows(view, rows)
				}
				_, isChanged, err := e.removeErasedRows(rows, view)
				if isChanged {
					return errErasedRow
				}
				return err
			})
		})
		if errors.Is(err, errErasedRow) {
			e.withdraw(p)
			return nil
		}
		if err == nil && p.filter == nil {
			err = e.verifyOutputLocked(p)
		}
		if err != nil {
			return err
		}
		if filter != nil {
			p.filter.release()
			p.filter, filter = filter, nil
			e.limitFilterLocked(p)
		}
	}
	p.stamp = view.Stamp()
	return nil
}

// makeEmptyFilter returns a filter with room for the rows that p has or expects.
func (e *localExport) makeEmptyFilter(p *part) *subjectFilter {
	if p.SHA256 == "" {
		return e.manager.newSubjectFilter(p.filter.expectedRowCount)
	}
	return e.manager.newSubjectFilter(p.RowCount)
}

func (e *localExport) withdraw(p *part) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p.isWithdrawn = true
	if e.isPublished && e.replacingCount == 0 {
		e.withdrawnRevisionCount++
		e.manager.withdrawalCount.Inc()
		e.revised.Notify()
	}
	e.replacingCount++
}

// filterSourceLocked calls write, unless that is nil, with each block of p without its erased rows, and
// adds the others to filter, unless that is nil. If p was downloaded, it then reports that to each
// erasure that matches a row. The caller holds the lock of p.
func (e *localExport) filterSourceLocked(ctx context.Context, p *part, view *tombstone.View, filter *subjectFilter, write func(rowCount int, block []byte) error) error {
	if err := e.markWithdrawnLocked(ctx, p); err != nil {
		return err
	}
	sequences, keptTraces := map[logpos.Sequence]struct{}{}, keptTraceSet{}
	var encoded []byte
	var unfiltered []record.Row
	err := readSource(ctx, e.manager.env.FS, e.getSourcePath(&p.version), p.RowCount, func(batch *record.Batch, block []byte) error {
		if err := cmp.Or(e.checkOwners(view.Matcher(), batch.Rows), e.checkKeptRows(view, batch.Rows)); err != nil {
			return err
		}
		kept, isChanged := batch.Rows[:0], false
		err := matchInChunks(view.Matcher(), batch, func(rows []record.Row) error {
			unfiltered = append(unfiltered[:0], rows...)
			rows, isChunkChanged, err := e.removeErasedRows(rows, view)
			if write == nil && errors.Is(err, errUnverifiedLink) {
				err = nil // The failed export still reports its downloads.
			}
			if isChunkChanged && err == nil && write != nil {
				err = keptTraces.addRows(view, unfiltered)
			}
			for index := 0; isChunkChanged && err == nil && len(p.Downloads) > 0 && index < len(unfiltered); index++ {
				err = e.limitView(view).ForEachErasure(&unfiltered[index], func(sequence logpos.Sequence) { sequences[sequence] = struct{}{} })
			}
			if filter != nil {
				filter.addRows(view, rows)
			}
			kept, isChanged = append(kept, rows...), isChanged || isChunkChanged
			return err
		})
		if err != nil || len(kept) == 0 || write == nil {
			return err
		}
		if isChanged {
			encoded = encodeBlock(encoded, kept)
			block = encoded
		}
		return write(len(kept), block)
	})
	if err == nil {
		err = e.reportKeptTraces(ctx, keptTraces)
	}
	if err != nil || len(sequences) == 0 {
		return err
	}
	return e.reportDownloads(ctx, p, ledger.DownloadReport{Sequences: slices.Sorted(maps.Keys(sequences)), Rules: view.Stamp().Rules})
}

// replaceLocked filters the withdrawn part p into a new version and removes the files
// of the old one. The caller holds the lock of p.
func (e *localExport) replaceLocked(ctx context.Context, p *part) error {
	env, view := e.manager.env, e.manager.config.Tombstones.View()
	if err := e.recordNewSubjectsLocked(ctx, p, view); err != nil {
		return err
	}
	previous := p.version
	next := version{PartInfo: PartInfo{ID: newPartID(e.id)}, Downloads: p.Downloads, RecordedRules: p.RecordedRules}
	filter, sourceBytes := e.makeEmptyFilter(p), int64(0)
	defer func() { filter.release() }()
	err := e.filterSourceLocked(ctx, p, view, filter, func(rowCount int, block []byte) error {
		next.RowCount += int64(rowCount)
		sourceBytes += int64(len(block))
		return writeBlock(env.FS, e.getSourcePath(&next), sourceBytes-int64(len(block)), block)
	})
	if err == nil && previous.SHA256 != "" && next.RowCount > 0 {
		err = e.render(ctx, &next)
	}
	if err != nil {
		return err
	}
	p.stamp, p.sourceBytes = view.Stamp(), sourceBytes
	p.filter.release()
	p.filter, filter = filter, nil
	e.mutex.Lock()
	p.version, p.isWithdrawn = next, false
	e.mutex.Unlock()
	e.limitFilterLocked(p)
	e.manager.heldRowCount.Add(next.RowCount - previous.RowCount)
	if err := e.writeManifest(ctx, false); err != nil {
		return err
	}
	// The source goes last: an audit can always read the rows of a part from it.
	for _, path := range []string{e.getFilterPath(&previous), e.getOutputPath(&previous), e.getSourcePath(&previous)} {
		if err := env.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := platform.SyncDirectory(env.FS, e.directory); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.replacingCount--
	return nil
}

// scrub makes p free of the subjects that view erases.
func (e *localExport) scrub(p *part, view *tombstone.View) error {
	return e.checkPart(e.ctx, p, view, func() error {
		if !p.isWithdrawn {
			return e.recordNewSubjectsLocked(e.ctx, p, view)
		}
		return e.replaceLocked(e.ctx, p)
	})
}
