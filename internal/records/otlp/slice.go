package otlp

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// messageLevel identifies a message on the path from a request to its records.
type messageLevel int

const (
	noLevel messageLevel = iota
	requestLevel
	resourceLevel
	scopeLevel
	metricLevel
	metricDataLevel
	recordLevel
)

// SliceRecords returns a protobuf request with the records of body from index start to before end, in the order of
// CountRecords, and with their resources, scopes and metrics. It is at most as large as body. Idempotency
// records hold the digest of the result, so it must not change (docs/internals/format/ingest-digest.md).
func SliceRecords(signal record.Signal, body []byte, start, end int) ([]byte, error) {
	s := recordSlicer{signal: signal, start: start, end: end}
	return s.appendMessage(nil, body, requestLevel)
}

type recordSlicer struct {
	signal     record.Signal
	start, end int
	// nextIndex is that of the next record, and selectedCount the number of records in the result.
	nextIndex, selectedCount int
}

// getChildLevel returns noLevel unless the field tag of a message at level holds records.
func (s *recordSlicer) getChildLevel(level messageLevel, tag wire.Tag) messageLevel {
	switch number := tag.Number(); {
	case tag.Type() != wire.Bytes:
	case level == requestLevel && number == resourceGroupsNumber:
		return resourceLevel
	case level == resourceLevel && (number == childrenNumber || number == retiredChildrenNumber):
		return scopeLevel
	case level == scopeLevel && number == childrenNumber && s.signal == record.Metrics:
		return metricLevel
	case level == metricLevel && wire.FindPointMessage(int32(number)) != nil:
		return metricDataLevel
	case level == scopeLevel && number == childrenNumber, level == metricDataLevel && number == dataPointsNumber:
		return recordLevel
	}
	return noLevel
}

func (s *recordSlicer) appendMessage(dst, message []byte, level messageLevel) ([]byte, error) {
	for len(message) > 0 {
		tag, _, payload, size := wire.ReadField(message)
		if size == 0 {
			return nil, errMalformedField
		}
		switch childLevel := s.getChildLevel(level, tag); childLevel {
		case noLevel:
			dst = append(dst, message[:size]...)
		case recordLevel:
			if s.start <= s.nextIndex && s.nextIndex < s.end {
				dst = append(dst, message[:size]...)
				s.selectedCount++
			}
			s.nextIndex++
		default:
			previousLength, previousCount := len(dst), s.selectedCount
			extended, field := wire.BeginField(dst, tag.Number(), len(payload))
			extended, err := s.appendMessage(extended, payload, childLevel)
			if err != nil {
				return nil, err
			}
			// The data of a metric stays without points too, because it overrides an earlier type.
			if dst = extended[:previousLength]; s.selectedCount > previousCount || childLevel == metricDataLevel {
				dst = wire.EndField(extended, field)
			}
		}
		message = message[size:]
	}
	return dst, nil
}
