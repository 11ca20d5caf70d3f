package prometheus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	// maxMemoBytes bounds the approximate size of a memo.
	maxMemoBytes = 32 << 20
	// memoEntryBytes is the approximate size of an entry without what its value refers to.
	memoEntryBytes = 64

	familyColumns = segment.ColumnName | segment.ColumnScope | segment.ColumnKind
	labelColumns  = segment.ColumnResource | segment.ColumnAttributes
)

// memo remembers what one scan has computed from byte strings, by their hash. It
// forgets everything when it is full. The zero value is empty.
type memo[Value any] struct {
	values    map[xxh3.Uint128]Value
	key       []byte
	sizeBytes int
}

func (m *memo[Value]) hashParts(parts ...[]byte) xxh3.Uint128 {
	m.key = m.key[:0]
	for _, part := range parts {
		m.key = append(binary.AppendUvarint(m.key, uint64(len(part))), part...)
	}
	return xxh3.Hash128(m.key)
}

func (m *memo[Value]) find(compute func() (value Value, sizeBytes int), parts ...[]byte) Value {
	return m.findHash(compute, m.hashParts(parts...))
}

func (m *memo[Value]) findHash(compute func() (value Value, sizeBytes int), hash xxh3.Uint128) Value {
	if value, isKnown := m.values[hash]; isKnown {
		return value
	}
	if m.values == nil || m.sizeBytes > maxMemoBytes {
		m.values, m.sizeBytes = map[xxh3.Uint128]Value{}, 0
	}
	value, sizeBytes := compute()
	m.values[hash], m.sizeBytes = value, m.sizeBytes+memoEntryBytes+sizeBytes
	return value
}

// source is what a visitor remembers of the data points of one metric, resource
// and attribute list.
type source struct {
	// bindings holds the result for each index of dataPoint.samples that has occurred.
	bindings []binding
	// pending holds data points that are not in their series yet: the bits of the time, and of a value for each of bindings with a series.
	// A point then writes to one place in memory, not to one for each of its series.
	pending []uint64
	// next is the source that followed this one last, under nextHash.
	next     *source
	nextHash xxh3.Uint128
}

type binding struct {
	component component
	// series is nil unless queryable.load has selected it.
	series *series
}

const sourceBytes, bindingBytes = 80, 48

// isBound reports whether bind was last called for index with c.
func (s *source) isBound(index int, c component) bool {
	return index < len(s.bindings) && s.bindings[index].component == c
}

// bind takes an index of at most len(s.bindings).
func (s *source) bind(index int, c component, target *series) {
	if index == len(s.bindings) {
		s.bindings = append(s.bindings, binding{})
	}
	s.bindings[index] = binding{c, target}
}

// dataPoint is valid during one call of a visitor.
type dataPoint struct {
	source *source
	family *family
	// time is in Unix nanoseconds.
	time    uint64
	samples []sample

	row        *record.Row
	translator *labelTranslator
	// shared is what the series of the point have in common, if hasShared is set.
	shared    labels.Labels
	hasShared bool
}

// buildLabels returns the labels of the series of c.
func (p *dataPoint) buildLabels(c component) labels.Labels {
	t := p.translator
	if t.builder.Reset(p.shared); !p.hasShared {
		// The only series of most points needs no copy of what they share.
		if t.startPoint(p.row); len(p.samples) > 1 {
			p.shared, p.hasShared = t.builder.Labels(), true
			t.builder.Reset(p.shared)
		}
	}
	c.setLabels(t.builder, p.family.name)
	return t.builder.Labels()
}

// labelTranslator remembers the labels of the resources and attribute lists of one scan.
type labelTranslator struct {
	targets    memo[target]
	attributes memo[[]labels.Label]
	builder    *labels.Builder
}

func (t *labelTranslator) findTarget(resource []byte) target {
	return t.targets.find(func() (target, int) { return translateResource(resource), 2 * len(resource) }, resource)
}

// startPoint gives t.builder the labels that all the series of the data point row have.
func (t *labelTranslator) startPoint(row *record.Row) {
	resource := t.findTarget(row.Resource)
	t.builder.Reset(resource.labels)
	setLabels(t.builder, t.attributes.find(func() ([]labels.Label, int) { return translateAttributes(row.Attributes), 4 * len(row.Attributes) }, row.Attributes))
	resource.setIdentity(t.builder)
}

// selector reads the data points whose series may match.
type selector struct {
	request  request
	matchers []*labels.Matcher
	// selection has no filters.
	selection query.Query
	// isDistinct lets the scan omit all but one data point of each source.
	isDistinct bool
	// omittedColumns holds the labelColumns whose labels the caller does not read.
	omittedColumns segment.Columns
	// readsOnlyKeys and keys are those of a query.ScanRequest. They leave out target_info.
	readsOnlyKeys bool
	keys          []expression.Key
}

// newSelection returns the query for the milliseconds from start to end, inclusive.
func newSelection(start, end int64) query.Query {
	clamp := func(milliseconds int64) uint64 {
		return uint64(min(max(milliseconds, 0), compat.MaxTime/1_000_000)) * 1e6
	}
	// An EndTime of 0 would be unbounded.
	return query.Query{Signal: record.Metrics, StartTime: clamp(start), EndTime: max(clamp(end+1), 1)}
}

func (s *selector) matchLabels(set labels.Labels) bool {
	return !slices.ContainsFunc(s.matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches(set.Get(matcher.Name)) })
}

func (s *selector) matchName(name string) bool {
	return !slices.ContainsFunc(s.matchers, func(matcher *labels.Matcher) bool {
		return matcher.Name == model.MetricNameLabel && !matcher.Matches(name)
	})
}

// scan calls visit for each data point, and with target_info for the resource of
// each. visit must still apply matchLabels.
func (s *selector) scan(ctx context.Context, visit func(*dataPoint) error) error {
	var (
		families   memo[*family]
		translator = &labelTranslator{builder: labels.NewBuilder(labels.EmptyLabels())}
		sources    memo[*source]
		point      dataPoint
	)
	newSource := func() (*source, int) {
		return &source{bindings: make([]binding, 0, len(point.samples))}, sourceBytes + len(point.samples)*bindingBytes
	}
	info, infoSamples := &family{name: targetInfo}, []sample{{value: 1}}
	// Without the labels of the resource, one data point stands for all of target_info.
	needsInfo, needsOneInfo := s.matchName(targetInfo) && !s.readsOnlyKeys, s.omittedColumns&segment.ColumnResource != 0
	visitInfo := func(row *record.Row) error {
		point = dataPoint{family: info, time: row.Time, samples: infoSamples, row: row, translator: translator, hasShared: true}
		resource := translator.findTarget(row.Resource)
		if !resource.hasInfo {
			return nil
		}
		if point.source, needsInfo = sources.find(newSource, row.Resource), !needsOneInfo; !needsOneInfo {
			point.shared = resource.labels
		}
		return visit(&point)
	}
	columns, main := familyColumns|labelColumns|segment.ColumnRest, *s
	// Each data point then has a resource that can prove target_info, but makes no further class.
	provesInfo := needsInfo && len(s.matchers) == 0 && s.omittedColumns == labelColumns
	if columns &^= s.omittedColumns; provesInfo {
		columns, main.readsOnlyKeys = columns|segment.ColumnResource, true
	}
	// The rows are borrowed, so these are copies.
	var name, scope, resource []byte
	hasPrevious := false
	var metric *family
	var prefix [32]byte
	var samples []sample
	last, pointCount, maxPointCount := new(source), 0, s.request.large.scaleLimit(basePointCount)
	visitPoint := func() (err error) {
		if pointCount++; pointCount > maxPointCount {
			return execute.NewTooManyRowsError(maxPointCount)
		}
		if samples, err = appendSamples(samples[:0], point.row); err != nil && !s.isDistinct {
			return err
		}
		point.time, point.samples = point.row.Time, samples
		return visit(&point)
	}
	err := main.scanRows(ctx, columns, false, func(row *record.Row) error {
		if provesInfo && needsInfo {
			if err := visitInfo(row); err != nil {
				return err
			}
		}
		if s.omittedColumns&segment.ColumnResource != 0 {
			row.Resource = nil
		}
		// Adjacent rows mostly share these. Scope determines Kind.
		if !bytes.Equal(row.Name, name) || !bytes.Equal(row.Scope, scope) || !hasPrevious {
			name, scope = append(name[:0], row.Name...), append(scope[:0], row.Scope...)
			hash := families.hashParts(name, scope)
			metric = families.findHash(func() (*family, int) { return s.matchFamily(row), len(name) + len(scope) }, hash)
			*(*[16]byte)(prefix[:]) = hash.Bytes()
		}
		if !bytes.Equal(row.Resource, resource) || !hasPrevious {
			resource = append(resource[:0], row.Resource...)
			*(*[16]byte)(prefix[16:]) = xxh3.Hash128(row.Resource).Bytes()
		}
		if hasPrevious = true; metric == nil {
			return nil
		}
		// A sender reports its series in the same order each time, so the last successor mostly saves the search of a large map.
		hash := sources.hashParts(prefix[:], row.Attributes)
		if last.next == nil || last.nextHash != hash {
			last.next, last.nextHash = sources.findHash(newSource, hash), hash
		}
		last = last.next
		point = dataPoint{source: last, family: metric, row: row, translator: translator}
		return query.ForEachPoint(row, visitPoint)
	})
	if err != nil || !needsInfo {
		return err
	}
	errFound := errors.New("a target_info series exists")
	err = s.scanRows(ctx, segment.ColumnResource, true, func(row *record.Row) error {
		if err := visitInfo(row); err != nil || needsInfo {
			return err
		}
		return errFound
	})
	if errors.Is(err, errFound) {
		return nil
	}
	return err
}

// matchFamily returns the family of row, or nil if none of its series names can match.
func (s *selector) matchFamily(row *record.Row) *family {
	metric := translateMetric(row)
	canMatch := func(suffix string) bool { return s.matchName(metric.name + suffix) }
	if metric.name == "" || !slices.ContainsFunc([]string{"", suffixSum, suffixCount, suffixBucket}, canMatch) {
		return nil
	}
	return &metric
}

func (s *selector) scanRows(ctx context.Context, columns segment.Columns, isTargetInfo bool, visit func(*record.Row) error) error {
	request := query.ScanRequest{Query: s.selection, Columns: columns, Distinct: s.isDistinct, BorrowsRows: true, MaxRowCount: s.request.large.scaleLimit(basePointCount)}
	request.ReadsOnlyKeys, request.Keys, request.PacksPoints = s.readsOnlyKeys, s.keys, !s.isDistinct && !isTargetInfo
	request.Filters = buildFilters(s.request.View, s.matchers, isTargetInfo)
	_, err := s.request.Engine.Scan(ctx, s.request.View, request, func(rows []record.Row) error {
		for index := range rows {
			if err := visit(&rows[index]); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
