package loki

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// maxStreamLabelBytes bounds the labels of all streams of an answer.
const maxStreamLabelBytes = 192 << 20

// stream holds no labels, because those that a parser makes can take many times the
// memory of their line. They are computed again while the answer is sent.
type stream struct{ rows []*record.Row }

// lineLabeler computes the labels of the lines of one answer.
type lineLabeler struct {
	// displaysErrorField is set by labelLine, which only a log query calls.
	displaysErrorField bool
	stages             pipeline
	isCategorized      bool
	labelsByResource   map[string]labelSet
}

// labeledLine has metadata and parsed only in a categorized answer, and stream only on request.
type labeledLine struct {
	text                     string
	stream, metadata, parsed labelSet
}

func (l *lineLabeler) formatsLines() bool {
	return slices.ContainsFunc(l.stages, func(s stage) bool { return s.kind == stageFormatLine })
}

func (l *lineLabeler) labelLine(row *record.Row, needsStream bool) (line labeledLine, err error) {
	line.text = compat.FormatValue(record.ParseValue(row.Body))
	if !needsStream && !l.isCategorized && !l.formatsLines() {
		return line, nil
	}
	l.displaysErrorField = true
	return l.labelText(row, line.text, expression.GetLevel(row), needsStream)
}

// labelText is labelLine for a row with the line text and the detected level.
func (l *lineLabeler) labelText(row *record.Row, text, level string, needsStream bool) (line labeledLine, err error) {
	line.text = text
	resourceLabels := l.labelsByResource[string(row.Resource)]
	if resourceLabels == nil {
		resourceLabels = convertAttributes(record.ResourceAttributes(row.Resource))
		l.labelsByResource[string(row.Resource)] = resourceLabels
	}
	if line.metadata = getRecordLabels(row, level, resourceLabels); needsStream || len(l.stages) > 0 {
		line.stream = getStreamLabels(row.Resource)
	}
	if len(l.stages) > 0 {
		line.text, line.parsed, err = l.stages.categorize(row, line.text, line.stream, line.metadata)
		if l.displaysErrorField {
			line.parsed.addIfAbsent(labelError, line.parsed[errorField])
		}
		delete(line.parsed, errorField)
	}
	if !l.isCategorized {
		maps.Copy(line.stream, line.metadata)
		maps.Copy(line.stream, line.parsed)
	}
	return line, err
}

// groupStreams returns the streams of rows in the order of their labels. It calls charge
// with the memory of the labels of each.
func (l *lineLabeler) groupStreams(ctx context.Context, rows []record.Row, charge func(byteCount int) error) ([]*stream, error) {
	streams, streamsByResource, labelBytes := map[string]*stream{}, map[string]*stream{}, 0
	for index := range rows {
		row := &rows[index]
		target := streamsByResource[string(row.Resource)]
		if target == nil {
			line, err := l.labelLine(row, true)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			key := line.stream.format()
			if target = streams[key]; target == nil {
				if labelBytes += len(key); labelBytes > maxStreamLabelBytes {
					return nil, status.Errorf(status.LimitExceeded, "the labels of %d lines exceed %d bytes: lower limit to %d", len(rows), maxStreamLabelBytes, index)
				}
				if err := charge(len(key)); err != nil {
					return nil, err
				}
				target = new(stream)
				streams[key] = target
			}
			if l.isCategorized && len(l.stages) == 0 {
				streamsByResource[string(row.Resource)] = target
			}
		}
		target.rows = append(target.rows, row)
	}
	return listByKey(streams), nil
}

// addStream adds a result of groupStreams. Each of its values is a time in Unix
// nanoseconds, a line and optionally the categorized labels.
func (l *lineLabeler) addStream(s *api.JSONStream, added *stream) {
	// groupStreams has reported the errors of these rows.
	line, _ := l.labelLine(added.rows[0], true)
	s.AddText(`{"stream":`)
	s.AddStringMap(line.stream)
	s.AddText(`,"values":`)
	api.AddJSONArray(s, added.rows, func(row **record.Row) {
		if *row != added.rows[0] {
			line, _ = l.labelLine(*row, false)
		}
		s.AddText(`["` + strconv.FormatUint((*row).Time, 10) + `",`)
		if s.AddString(line.text); l.isCategorized {
			s.AddText(`,{"structuredMetadata":`)
			if s.AddStringMap(line.metadata); len(line.parsed) > 0 {
				s.AddText(`,"parsed":`)
				s.AddStringMap(line.parsed)
			}
			s.AddText("}")
		}
		s.AddText("]")
	})
	s.AddText("}")
}
