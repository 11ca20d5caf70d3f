package audit

import (
	"bytes"

	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// filterAuditor compares the value filters in a file with the rows of their pages.
type filterAuditor struct {
	visitor Visitor
	// Offsets identify a page in a segment, and checksums also in a redo log.
	byChecksum   map[uint32]*page.FilterFrame
	byPageOffset map[int64]*page.FilterFrame
}

// findFilters also reports the filters whose page is zeroed.
func findFilters(data []byte, visitor Visitor) *filterAuditor {
	a := &filterAuditor{visitor, map[uint32]*page.FilterFrame{}, map[int64]*page.FilterFrame{}}
	if visitor.InexactFilter == nil {
		return a
	}
	_, headerErr := frame.Parse(data, frame.KindHeader)
	frame.ForEachPayload(data, frame.KindValueFilters, func(payload, _ []byte) {
		filters := new(page.FilterFrame)
		if filters.Parse(payload) != nil {
			return
		}
		a.byChecksum[filters.ComputeChecksum()] = filters
		switch offset := filters.PageOffset; {
		case offset == 0 && !filters.IsImpliedBy(new(page.ValueFilters)):
			visitor.InexactFilter()
		case headerErr != nil || offset <= 0 || offset > int64(len(data)):
		case bytes.HasPrefix(data[offset:], make([]byte, frame.HeaderBytes)):
			a.reportOutdated(filters, new(page.ValueFilters))
		default:
			a.byPageOffset[offset] = filters
		}
	})
	return a
}

func (a *filterAuditor) reportOutdated(filters *page.FilterFrame, exact *page.ValueFilters) {
	if a.visitor.OutdatedFilter != nil {
		a.visitor.OutdatedFilter(func(text []byte) bool { return filters.HasBitsOf(text) && !exact.HasBitsOf(text) })
	}
}

// auditPage takes a page at offset whose detail frame is loaded.
func (a *filterAuditor) auditPage(p *page.Page, offset int) {
	reference := p.GetFilterReference()
	filters := a.byPageOffset[int64(offset)]
	if filters == nil {
		filters = a.byChecksum[reference.Checksum]
	}
	if filters == nil || reference.Length == 0 {
		return
	}
	switch exact, err := p.ComputeFilters(); {
	case err == nil && filters.IsImpliedBy(&exact):
	case filters.ComputeChecksum() == reference.Checksum:
		a.visitor.InexactFilter()
	default:
		a.reportOutdated(filters, &exact)
	}
}
