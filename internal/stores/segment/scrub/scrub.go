package scrub

import (
	"slices"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// prefetchPages starts to read pages, and the small tables that the removal of any of their rows reads.
func prefetchPages(f *segment.File, pages []candidatePage) {
	header, ahead := f.Header(), frame.Readahead{File: f.Frames}
	for _, page := range pages {
		ahead.Add(page.Offset, int64(page.Length))
	}
	var tables []frame.BlockTable
	for index := range header.Counts.Totals {
		if slices.ContainsFunc(pages, func(page candidatePage) bool { return int(page.signal) == index+1 }) {
			tables = append(tables, header.Times.Tables[index].Fences.BlockTable, header.Counts.ByPage[index].Fences, header.Counts.Totals[index].BlockTable, header.Times.ResourceServices, header.Times.Summary)
		}
	}
	slices.SortFunc(tables, func(first, second frame.BlockTable) int { return int(first.Offset - second.Offset) })
	for _, table := range slices.Compact(tables) {
		if table.Count <= celltable.MaxPreloadedBlockCount {
			celltable.AddReadahead(&ahead, table, 0, table.Count)
		}
	}
	ahead.Flush()
}

// Scrub plans the removal of the rows and exemplars that a Predicate matches from one File, and
// indexes the other rows under the subjects that its Change adds.
// At most one Scrub of a File may be in progress.
type Scrub struct {
	file   *segment.File
	erased *match.FilePredicate
	// pages holds the candidate pages that are not examined yet.
	pages []candidatePage
	// stamp, unless nil, is not in a patch yet.
	stamp *watermark.Stamp
}

// candidatePage has the extent of a page as of New.
type candidatePage struct {
	frame.Extent
	number uint32
	signal record.Signal
}

// New finds the pages that can hold a row that erased matches.
func New(f *segment.File, erased *match.Predicate) (*Scrub, error) {
	s := &Scrub{file: f, erased: match.BindPredicate(erased)}
	return s, f.WithSharedLock(func() error {
		return match.ForEachCandidatePage(f, s.erased, func(number uint32, entry *page.Entry) {
			s.pages = append(s.pages, candidatePage{entry.Extent, number, entry.Signal})
		})
	})
}

// CountPages returns the number of candidate pages that are not examined yet.
func (s *Scrub) CountPages() int { return len(s.pages) }

// RecordStamp makes the last patch of s store stamp in the header.
func (s *Scrub) RecordStamp(stamp watermark.Stamp) { s.stamp = &stamp }

// IsDone reports whether no patch is left to plan.
func (s *Scrub) IsDone() bool { return len(s.pages) == 0 && s.stamp == nil }

// PlanPatch examines at most page.MaxCount further pages and returns the patch
// that scrubs them, or nil if nothing changes. The patch must be
// applied before the next call.
func (s *Scrub) PlanPatch(maxPageCount int) (*segment.Patch, error) {
	planner := acquirePlanner(s.file)
	defer planner.release()
	count := min(maxPageCount, len(s.pages))
	recordsStamp := s.stamp != nil && count == len(s.pages)
	if recordsStamp {
		header := &planner.patch.Header
		header.HasOutdatedNamings, header.Stamp = header.HasOutdatedNamings || s.stamp.Rules != header.Stamp.Rules, *s.stamp
	}
	err := s.file.WithSharedLock(func() error {
		prefetchPages(s.file, s.pages[:count])
		for _, page := range s.pages[:count] {
			if err := planner.scrubPage(page.number, s.erased); err != nil {
				return err
			}
		}
		if len(planner.replaced) == 0 && !recordsStamp {
			return nil
		}
		return planner.updateDerivedData()
	})
	if err != nil {
		return nil, err
	}
	if s.pages = s.pages[count:]; recordsStamp {
		s.stamp = nil
	} else if len(planner.replaced) == 0 {
		return nil, nil
	}
	return planner.patch, nil
}
