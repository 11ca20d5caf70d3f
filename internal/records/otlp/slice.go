package otlp

import (
	"hash/crc32"
	"math"
	"math/bits"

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

// KeyRange selects the records of a request whose keys are from First through Last. The low 32 bits of a key are the
// index of the record. The high ones are a hash of its trace ID, and without one its relative position in the request.
type KeyRange struct{ First, Last uint64 }

// AllKeys selects every record.
var AllKeys = KeyRange{Last: math.MaxUint64}

func (r KeyRange) contains(key uint64) bool { return r.First <= key && key <= r.Last }

// HasOneTraceHash reports whether the keys of r differ only in the index, so that Split can divide a trace.
func (r KeyRange) HasOneTraceHash() bool { return r.First>>32 == r.Last>>32 }

// Split divides r, which has at least two keys, at the highest bit in which they differ.
// So the records of a trace stay together until r has no others.
func (r KeyRange) Split() (lower, upper KeyRange) {
	lastLowerKey := r.First | (1<<(bits.Len64(r.First^r.Last)-1) - 1)
	return KeyRange{r.First, lastLowerKey}, KeyRange{lastLowerKey + 1, r.Last}
}

// KeyBytes is the memory of a Slicer for each record.
const KeyBytes = 4

// Slicer selects records of one protobuf request. Idempotency records hold the digests of its
// results, so those must not change (docs/internals/format/ingest-digest.md).
type Slicer struct {
	signal record.Signal
	body   []byte
	// highKeys has the high 32 bits of the key of each record.
	highKeys []uint32
}

// NewSlicer returns the error that Parse would return for body if a request had no limits.
func NewSlicer(signal record.Signal, body []byte) (*Slicer, error) {
	p := parser{discardsRows: true}
	p.inherited.signal = signal
	if err := p.parseRequest(body); err != nil {
		return nil, err
	}
	// A rejected record links its trace too.
	p = parser{discardsRows: true, keepsRejected: true}
	p.inherited.signal = signal
	recordCount := uint64(CountRecords(signal, body))
	s := &Slicer{signal: signal, body: body, highKeys: make([]uint32, 0, recordCount)}
	pass := recordSlicer{signal: signal, selectRecord: func(message []byte) bool {
		index := uint64(len(s.highKeys))
		highKey, hasTrace := p.hashTraceID(message)
		if !hasTrace {
			highKey = uint32(index << 32 / max(recordCount, index+1))
		}
		s.highKeys = append(s.highKeys, highKey)
		return false
	}}
	_, err := pass.appendMessage(nil, body, requestLevel)
	return s, err
}

// hashTraceID hashes the ID of the trace that the record message is stored with. p must discard its rows.
func (p *parser) hashTraceID(message []byte) (hash uint32, hasTrace bool) {
	if p.inherited.signal == record.Metrics {
		return 0, false
	}
	p.rejectedRows = p.rejectedRows[:0]
	_ = p.parseRecord(findLayout(p.inherited.signal, 0), message) // The first pass has reported the defects.
	if p.rows = append(p.rows, p.rejectedRows...); len(p.rows) == 0 {
		return 0, false
	}
	row := &p.rows[0]
	row.TraceID = ResolveTraceID(row)
	return crc32.ChecksumIEEE(row.TraceID[:]), row.TraceID != [traceIDBytes]byte{}
}

func (s *Slicer) getKey(index int) uint64 { return uint64(s.highKeys[index])<<32 | uint64(index) }

// NarrowRange returns the lowest and the highest key of the records that keys selects. Without one, First is above Last.
func (s *Slicer) NarrowRange(keys KeyRange) KeyRange {
	bounds := KeyRange{First: math.MaxUint64}
	for index := range s.highKeys {
		if key := s.getKey(index); keys.contains(key) {
			bounds = KeyRange{min(bounds.First, key), max(bounds.Last, key)}
		}
	}
	return bounds
}

// SliceRecords returns a request with the records that keys selects, and with their resources, scopes and metrics.
// It is at most as large as the whole.
func (s *Slicer) SliceRecords(keys KeyRange) ([]byte, error) {
	index := -1
	pass := recordSlicer{signal: s.signal, selectRecord: func([]byte) bool {
		index++
		return keys.contains(s.getKey(index))
	}}
	return pass.appendMessage(nil, s.body, requestLevel)
}

// recordSlicer is one pass over a request.
type recordSlicer struct {
	signal record.Signal
	// selectRecord is called for each record, in the order of CountRecords.
	selectRecord  func(message []byte) bool
	selectedCount int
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
			if s.selectRecord(payload) {
				dst = append(dst, message[:size]...)
				s.selectedCount++
			}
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
