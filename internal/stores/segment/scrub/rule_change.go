package scrub

import (
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// CanPatch examines the pages of f, and reports whether a Scrub can index the subjects
// of change while f grows by at most about maxGrowthBytes. It calls pace, without a
// lock, after each page; an error from pace ends it.
func CanPatch(f *segment.File, change *match.RuleChange, maxGrowthBytes int64, pace func() error) (bool, error) {
	// A page or an index block that gains a fingerprint moves to the end of the file.
	const indexBlockBytes = hashindex.IndexBlockEntryCount * (page.FingerprintBytes + 1)
	planner := acquirePlanner(f)
	defer planner.release()
	p, added, header := &planner.page, &planner.evaluator.Added, f.Header()
	var fingerprints []uint64
	for number := range header.Pages.Count {
		if !change.CanAffect(number) {
			continue
		}
		if err := f.WithSharedLock(func() error {
			if err := f.LoadPage(p, number, page.EveryColumn); err != nil {
				return err
			}
			return added.Find(change, f, p)
		}); err != nil {
			return false, err
		}
		if len(added.Rows) > 0 {
			fingerprints = page.AppendFingerprints(fingerprints[:0], added.Digests)
			maxGrowthBytes -= int64(p.Entry.Length) + indexBlockBytes*int64(len(encoding.SortDistinct(fingerprints)))
			if maxGrowthBytes < 0 || header.SubjectIndex.Count == 0 {
				return false, nil
			}
		}
		if err := pace(); err != nil {
			return false, err
		}
	}
	return true, nil
}

// addSubjects extends the mentions of the rows of the page with the indexes retained by those
// that the last segmenttest.FilterRows has found, and reports whether a row lacked one.
func (n *patchPlanner) addSubjects(retained []uint16) (hasChanged bool) {
	p := &n.page
	for _, index := range retained {
		digests, r := n.evaluator.Added.Get(index), &p.Rows[index]
		if len(digests) == 0 {
			continue
		}
		missing := encoding.SubtractSorted(encoding.SortDistinct(page.AppendFingerprints(nil, digests)), encoding.SortDistinct(p.GetSubjects(r)))
		if len(missing) == 0 {
			continue
		}
		start := len(p.Subjects)
		p.Subjects = append(append(p.Subjects, p.GetSubjects(r)...), missing...)
		r.Subjects, hasChanged = encoding.Span{Start: uint32(start), End: uint32(len(p.Subjects))}, true
	}
	return hasChanged
}
