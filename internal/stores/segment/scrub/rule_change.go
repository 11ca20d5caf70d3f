package scrub

import (
	"cmp"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// examinedPageCount adjacent pages are the unit of work of CanPatch.
const examinedPageCount = 64

// CanPatch examines the pages of f, and reports whether a Scrub can index the subjects of change while f grows by at most about
// maxGrowthBytes. With checksTraceIDs it cannot if otlp.ResolveTraceID changes a row. It runs a goroutine for each of
// paces, which calls that without a lock after each page; an error from it ends CanPatch.
func CanPatch(f *segment.File, change *match.RuleChange, checksTraceIDs bool, maxGrowthBytes int64, paces ...func() error) (bool, error) {
	e, pageCount := examination{file: f, change: change, checksTraceIDs: checksTraceIDs}, f.Header().Pages.Count
	e.remainingBytes.Store(maxGrowthBytes)
	errs := make([]error, min(len(paces), 1+int(pageCount/examinedPageCount)))
	platform.RunConcurrently(len(errs), len(errs), func(index int) {
		if errs[index] = e.examinePages(pageCount, paces[index]); errs[index] != nil {
			e.remainingBytes.Store(-1)
		}
	})
	return e.remainingBytes.Load() >= 0, cmp.Or(errs...)
}

// examination is the state that the goroutines of CanPatch share.
type examination struct {
	file           *segment.File
	change         *match.RuleChange
	checksTraceIDs bool
	nextPage       atomic.Uint32
	// remainingBytes is the growth that is left. A negative value ends the examination.
	remainingBytes atomic.Int64
}

func (e *examination) examinePages(pageCount uint32, pace func() error) error {
	planner := acquirePlanner(e.file)
	defer planner.release()
	var window segment.EntryWindow
	for first := e.nextPage.Add(examinedPageCount) - examinedPageCount; first < pageCount; first = e.nextPage.Add(examinedPageCount) - examinedPageCount {
		for number := first; number < min(first+examinedPageCount, pageCount); number++ {
			if e.remainingBytes.Load() < 0 {
				return nil
			} else if !e.change.CanAffect(number) && !e.checksTraceIDs {
				continue
			}
			if err := cmp.Or(e.file.WithSharedLock(func() error { return e.examinePage(planner, &window, number) }), pace()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *examination) examinePage(planner *patchPlanner, window *segment.EntryWindow, number uint32) error {
	// A page or an index block that gains a fingerprint moves to the end of the file.
	const indexBlockBytes = hashindex.IndexBlockEntryCount * (page.FingerprintBytes + 1)
	p, added := &planner.page, &planner.evaluator.Added
	if err := e.file.LoadNearbyPage(p, window, number, page.EveryColumn); err != nil {
		return err
	}
	if needsRewrite, err := e.hasUnresolvedTraceID(p); needsRewrite || err != nil {
		e.remainingBytes.Store(-1)
		return err
	}
	if err := added.Find(e.change, e.file, p); err != nil || len(added.Rows) == 0 {
		return err
	}
	if err := e.file.DecodePage(p, page.ColumnSubjects); err != nil {
		return err
	}
	missing := encoding.SubtractSorted(encoding.SortDistinct(page.AppendFingerprints(nil, added.Digests)), encoding.SortDistinct(p.Subjects))
	if e.remainingBytes.Add(-int64(p.Entry.Length) - indexBlockBytes*int64(len(missing))); e.file.Header().SubjectIndex.Count == 0 {
		e.remainingBytes.Store(-1)
	}
	return nil
}

// hasUnresolvedTraceID reports whether e.checksTraceIDs is set and a row of the loaded page p belongs to another trace than its stored one.
func (e *examination) hasUnresolvedTraceID(p *page.Page) (bool, error) {
	const columns = page.ColumnTraceID | page.ColumnSpanIDs | page.ColumnAttributes | page.ColumnBody
	if !e.checksTraceIDs || len(p.Rows) == 0 || p.Signal >= record.Metrics {
		return false, nil
	}
	if err := e.file.DecodePage(p, page.ColumnTraceID); err != nil {
		return false, err
	}
	var row record.Row
	var arena []byte
	for index := range p.Rows {
		if p.FillRow(&row, &p.Rows[index], page.ColumnTraceID, nil, nil); otlp.IsBinaryTraceID(&row.TraceID) {
			continue
		}
		if err := e.file.DecodePage(p, columns); err != nil {
			return false, err
		}
		if arena = p.FillRow(&row, &p.Rows[index], columns, nil, arena[:0]); otlp.ResolveTraceID(&row) != row.TraceID {
			return true, nil
		}
	}
	return false, nil
}

// updateSubjects extends the mentions of the rows of the page with the indexes retained by those that the
// last match.FilterRows has found, removes their obsolete fingerprints, and reports whether a row has changed.
func (n *patchPlanner) updateSubjects(retained []uint16) (hasChanged bool) {
	p, added := &n.page, &n.evaluator.Added
	for _, index := range retained {
		digests, r := added.Get(index), &p.Rows[index]
		kept := p.GetSubjectList(r)
		if added.IsComplete(index) {
			kept = kept.Retain(digests)
		} else if len(digests) == 0 {
			continue
		}
		missing := encoding.SubtractSorted(encoding.SortDistinct(page.AppendFingerprints(nil, digests)), encoding.SortDistinct(kept.Fingerprints))
		if len(missing) == 0 && len(kept.Fingerprints) == r.Subjects.Length() {
			continue
		}
		if kept.NamedCount < r.NamedCount {
			r.NamedCount = kept.NamedCount
			p.Entry.Flags |= page.FlagUnclustered
		}
		start := len(p.Subjects)
		p.Subjects = append(append(p.Subjects, kept.Fingerprints...), missing...)
		r.Subjects, hasChanged = encoding.Span{Start: uint32(start), End: uint32(len(p.Subjects))}, true
	}
	return hasChanged
}
