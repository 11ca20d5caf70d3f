package prometheus

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/torvik/tombline/internal/api/compat"
	"github.com/torvik/tombline/internal/query"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
)

const (
	// maxPointCount bounds the data points that the replicas send for one selector.
	maxPointCount = 10_000_000
	// maxMemoBytes bounds the keys of a memo.
	maxMemoBytes = 8 << 20

	familyColumns = segment.ColumnName | segment.ColumnScope | segment.ColumnKind
	labelColumns  = segment.ColumnResource | segment.ColumnAttributes
)

// memo remembers what one scan has computed from byte strings. It forgets
// everything when it is full. The zero value is empty.
type memo[Value any] struct {
	values    map[string]Value
	key       []byte
	sizeBytes int
}

func (m *memo[Value]) find(compute func() Value, parts ...[]byte) Value {
	m.key = m.key[:0]
	for _, part := range parts {
		m.key = append(binary.AppendUvarint(m.key, uint64(len(part))), part...)
	}
	value, isKnown := m.values[string(m.key)]
	if isKnown {
		return value
	}
	if m.sizeBytes += len(m.key); m.values == nil || m.sizeBytes > maxMemoBytes {
		m.values, m.sizeBytes = map[string]Value{}, len(m.key)
	}
	value = compute()
	m.values[string(m.key)] = value
	return value
}

// source is the data points of one metric, resource and attribute list.
type source struct {
	family *family
	// labels is what its series share.
	labels labels.Labels
	// series holds, for queryable.load, the series of each component that has occurred, or nil.
	series map[component]*series
	// listedCount is the number of components that handlers.forEachSeries has visited.
	listedCount int
}

// selector reads the data points whose series may match.
type selector struct {
	request  *compat.Request
	matchers []*labels.Matcher
	// selection has no filters.
	selection query.Query
	// isDistinct lets the scan omit all but one data point of each source.
	isDistinct bool
	// omittedColumns is labelColumns if the caller reads only metric names.
	omittedColumns segment.Columns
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

// scan calls visit with the samples of each data point, and of target_info, at
// a time in Unix nanoseconds. visit must still apply matchLabels.
func (s *selector) scan(ctx context.Context, visit func(source *source, time uint64, samples []sample) error) error {
	var (
		families memo[*family]
		targets  memo[target]
		sources  memo[*source]
		samples  []sample
	)
	findTarget := func(row *record.Row) target {
		return targets.find(func() target { return translateResource(row.Resource) }, row.Resource)
	}
	if s.matchName(targetInfo) {
		info := &family{name: targetInfo}
		samples = []sample{{value: 1}}
		err := s.scanRows(ctx, segment.ColumnResource, true, func(row *record.Row) error {
			resource := findTarget(row)
			if !resource.hasInfo {
				return nil
			}
			return visit(sources.find(func() *source { return &source{family: info, labels: resource.labels} }, row.Resource), row.Time, samples)
		})
		if err != nil {
			return err
		}
	}
	return s.scanRows(ctx, (familyColumns|labelColumns|segment.ColumnRest)&^s.omittedColumns, false, func(row *record.Row) (err error) {
		// Scope determines Kind.
		metric := families.find(func() *family {
			translated := translateMetric(row)
			canMatch := slices.ContainsFunc([]string{"", suffixSum, suffixCount, suffixBucket}, func(suffix string) bool { return s.matchName(translated.name + suffix) })
			if translated.name == "" || !canMatch {
				return nil
			}
			return &translated
		}, row.Name, row.Scope)
		if metric == nil {
			return nil
		}
		if samples, err = appendSamples(samples[:0], row); err != nil && !s.isDistinct {
			return err
		}
		newSource := func() *source {
			return &source{family: metric, labels: findTarget(row).translateAttributes(row.Attributes)}
		}
		return visit(sources.find(newSource, row.Name, row.Scope, row.Resource, row.Attributes), row.Time, samples)
	})
}

func (s *selector) scanRows(ctx context.Context, columns segment.Columns, isTargetInfo bool, visit func(*record.Row) error) error {
	request := query.ScanRequest{Query: s.selection, Columns: columns, Distinct: s.isDistinct, MaxRowCount: maxPointCount}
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
