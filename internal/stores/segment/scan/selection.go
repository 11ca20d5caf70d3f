package scan

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Selection states which rows and fields a scan needs.
type Selection struct {
	Signal record.Signal
	// Offsets restricts the rows to a range; Through 0 is unbounded.
	Offsets segment.Range
	// PartitionOffsets, unless nil, restricts the rows of each Position.Partition to a range, and
	// selects none of a partition beyond it. A count then has to read the pages.
	PartitionOffsets []segment.Range
	// StartTime and EndTime restrict Row.Time to [StartTime, EndTime); EndTime 0 is unbounded.
	StartTime, EndTime uint64
	// PageTimes, unless nil, lets ForEachPage omit the pages without a selected row in it, and
	// a PageSummary bound only the rows in it. ReadPage ignores it.
	PageTimes *segment.TimeRange
	TraceID   *[16]byte
	// TraceDigests, unless nil, is sorted, and restricts a scan of link rows to these traces.
	// A digest whose second half is zero selects every trace with its hash.
	TraceDigests []record.TraceDigest
	Subject      *record.SubjectDigest
	// SubjectKey, unless empty, is the subject key that Subject is digested under.
	SubjectKey string
	// Columns holds the fields to decode; the others are zero.
	Columns page.Columns
	// FallbackColumns holds further fields to decode for each row whose Resource
	// NeedsFallback accepts. That runs about once for each distinct value, from any goroutine.
	FallbackColumns page.Columns
	NeedsFallback   func(resource []byte) bool
	// NestedKeys, unless empty, lists the only keys needed in FallbackColumns, for the
	// outermost attribute lists of Row.Scope, Row.Body and Row.Rest.
	NestedKeys []string
	// OmitTime and OmitPosition leave Row.Time and Row.Position zero in ReadPage.
	OmitTime, OmitPosition bool
	// AttributeKeys lists the only keys needed in Row.Attributes; nil is all.
	AttributeKeys []string
	// UsesGroupCounts states that every page is read with CountPage, and the remaining rows
	// with ForEachTallied. ForEachPage may then leave out rows that are counted already.
	UsesGroupCounts bool
	// NeedsOnlyServiceName lets ForEachTallied report a row with another resource
	// that has the same service.name.
	NeedsOnlyServiceName bool
	// UsesServiceLabel states that NeedsOnlyServiceName and ServiceNames may refer to the page.ServiceLabel, or
	// to the text of a service.name of any type. A data point with that label is then never omitted for ServiceNames.
	UsesServiceLabel bool
	// StepSeconds, unless 0, lets ForEachTallied report a row with another time of its
	// bucket. Buckets start at StepPhaseSeconds, which is lower, plus a multiple of it.
	StepSeconds, StepPhaseSeconds uint64

	// Projection, unless nil, lets CountPage and ReadDistinctRows return one row of each class.
	Projection *Projection
	// DistinctKey, unless nil, states that every page is read with ReadDistinctRows. It
	// is equal only for selections that differ in nothing but their times and offsets.
	DistinctKey *[16]byte
	// SeenClasses is required with DistinctKey, and shared by the scans of one request.
	SeenClasses *ClassSet
	// ReadsOnlyCover makes ForEachPage visit only the pages that had every class in an earlier scan with DistinctKey.
	ReadsOnlyCover bool

	// The fields below are hints: a scan may omit the rows that fail one.

	// ServiceNames, unless empty, includes the service.name of the resource; "" stands for an
	// absent one too. A row with a record attribute of that name is never omitted for it.
	ServiceNames []string
	// MatchResource and MatchName, unless nil, are predicates on Row.Resource and
	// Row.Name. They run about once for each distinct value, from any goroutine. A page returns no
	// row that fails MatchName, nor without ResourceHintKeys one that fails MatchResource.
	MatchResource, MatchName func(value []byte) bool
	// MatchOnlyResource, unless nil, is a stricter MatchResource for the rows that have
	// none of NestedKeys outside their resource.
	MatchOnlyResource func(resource []byte) bool
	// ResourceHintKeys lists the attributes that MatchResource tests. A row with a
	// record attribute of one of these keys is never omitted for MatchResource.
	ResourceHintKeys []string
	// AttributeHints must all accept a row.
	AttributeHints []AttributeHint
	// FindInBodies, unless nil, gets the bodies of a page in one text, and visits a position in each string that can match.
	FindInBodies func(text []byte, visit func(position int))
	// BodyTexts, unless empty, has one that occurs in the text of Row.Body.
	BodyTexts [][]byte
	// Status, unless nil, equals Row.Status.
	Status *int32
	// MinDuration and MaxDuration bound Row.Duration, inclusive; MaxDuration 0 is unbounded.
	MinDuration, MaxDuration uint64
}

// GetOffsets returns Offsets with an explicit upper bound.
func (s *Selection) GetOffsets() segment.Range {
	if s.Offsets.Through == 0 {
		return segment.Range{After: s.Offsets.After, Through: math.MaxUint64}
	}
	return s.Offsets
}

// getTimes returns the selected times. An EndTime of 0 wraps around to the highest time.
func (s *Selection) getTimes() segment.TimeRange {
	return segment.TimeRange{MinTime: s.StartTime, MaxTime: s.EndTime - 1}
}

// OverlapsTime reports whether a time in [minTime, maxTime] can be selected.
func (s *Selection) OverlapsTime(minTime, maxTime uint64) bool {
	return maxTime >= s.StartTime && (s.EndTime == 0 || minTime < s.EndTime)
}

// CanMatch reports whether the segment with header can hold a selected row.
func (s *Selection) CanMatch(header *segment.Header) bool {
	if !page.IsValidSignal(s.Signal) {
		return false
	}
	summary, times := &header.Signals[s.Signal-1], s.getTimes()
	return summary.RowCount > 0 && s.GetOffsets().Overlaps(header.Offsets) && (times == segment.AllTimes || !header.NarrowTimes(s.Signal, times).IsEmpty())
}

func (s *Selection) getCountFilter() countindex.Filter {
	return countindex.Filter{Signal: s.Signal, Times: s.getTimes(), Status: s.Status, ServiceNames: s.ServiceNames}
}

// BoundServiceRows returns at least the number of rows of f that pass s.ServiceNames and s.Status:
// math.MaxInt32 unless the Cache tells. It reads no file and needs no lock.
func (s *Selection) BoundServiceRows(f *segment.File) int {
	filter := s.resolveServiceLabel(f.Header()).getCountFilter()
	return filter.BoundServiceRows(f)
}

// resolveServiceLabel returns s, or a copy whose ServiceNames and NeedsOnlyServiceName
// hold for the service.name of the file with header.
func (s *Selection) resolveServiceLabel(header *segment.Header) *Selection {
	exceptions := header.LabelExceptions
	if header.IsVersion1 || header.Counts.Services.Count == 0 {
		exceptions = segment.ExceptionOtherValue
	}
	if !s.UsesServiceLabel || exceptions == 0 {
		return s
	}
	resolved := *s
	resolved.ServiceNames, resolved.NeedsOnlyServiceName = nil, false
	if exceptions == segment.ExceptionOnlyLabel && len(s.ServiceNames) > 0 {
		resolved.ServiceNames = append(slices.Clip(s.ServiceNames), "")
	}
	return &resolved
}
