package subject

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/wire"
)

// A rank orders candidates for the clustering key; the lowest is the best.
const (
	rankInText   = 1
	rankOtherKey = 2
)

// finding is one occurrence of a subject.
type finding struct {
	digest record.SubjectDigest
	rank   uint8
}

// sharedField caches the findings in a field that neighboring rows share.
type sharedField struct {
	content  []byte
	findings []finding
}

// isEmptyFor reports whether f is the result for the same slice as content, and has no finding.
func (f *sharedField) isEmptyFor(content []byte) bool {
	return len(content) == len(f.content) && (len(content) == 0 || &content[0] == &f.content[0]) && len(f.findings) == 0
}

// scanner holds the state of one call of a Matcher.
type scanner struct {
	matcher  *Matcher
	findings []finding
	// remainingProbes is negative once the caller's limit is exceeded; scanning then stops.
	remainingProbes       int
	name, scope, resource sharedField
	// path has the keys of the enclosing maps. Those of JSON in a text follow those around the text.
	path [][]byte
	// Scratch buffers.
	dottedPath, normalized, converted []byte
	layers                            [2]layer
}

var scannerPool = sync.Pool{New: func() any { return new(scanner) }}

func acquireScanner(matcher *Matcher, probeLimit int) *scanner {
	s := scannerPool.Get().(*scanner)
	s.matcher, s.remainingProbes = matcher, probeLimit
	return s
}

// release returns s to the pool, unless an unusual record has grown its buffers.
func (s *scanner) release() {
	const maxPooledElements = 1 << 17
	if cap(s.findings)+cap(s.normalized)+cap(s.layers[0].text) > maxPooledElements {
		return
	}
	for _, field := range [...]*sharedField{&s.name, &s.scope, &s.resource} {
		field.content, field.findings = nil, field.findings[:0]
	}
	clear(s.path[:cap(s.path)])
	s.matcher = nil
	scannerPool.Put(s)
}

func (s *scanner) appendSubjects(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest {
	s.findings = s.findings[:0]
	s.scanKeyValueList(row.Attributes)
	if len(row.Body) > 0 {
		s.scanValue(record.ParseValue(row.Body))
	}
	if len(row.Rest) > 0 {
		s.scanMessage(row.RestMessage(), row.Rest)
	}
	if !s.name.isEmptyFor(row.Name) {
		s.scanShared(&s.name, nil, row.Name)
	}
	if !s.scope.isEmptyFor(row.Scope) {
		s.scanShared(&s.scope, row.Signal.Envelope().ScopeGroup, row.Scope)
	}
	if !s.resource.isEmptyFor(row.Resource) {
		s.scanShared(&s.resource, row.Signal.Envelope().ResourceGroup, row.Resource)
	}
	for _, found := range removeDuplicates(s.findings) {
		dst = append(dst, found.digest)
	}
	return dst
}

// removeDuplicates keeps one finding of each digest, starting with the first one of the lowest rank.
func removeDuplicates(findings []finding) []finding {
	if len(findings) < 2 {
		return findings
	}
	best := 0
	for index := range findings {
		if findings[index].rank < findings[best].rank {
			best = index
		}
	}
	findings[0], findings[best] = findings[best], findings[0]
	// A search of kept takes quadratic time, so many findings use a map.
	const maxSearchCount = 32
	var isKept map[record.SubjectDigest]bool
	if len(findings) > maxSearchCount {
		isKept = map[record.SubjectDigest]bool{findings[0].digest: true}
	}
	kept := findings[:1]
	for _, found := range findings[1:] {
		if isKept == nil && slices.ContainsFunc(kept, func(other finding) bool { return other.digest == found.digest }) || isKept[found.digest] {
			continue
		}
		if kept = append(kept, found); isKept != nil {
			isKept[found.digest] = true
		}
	}
	return kept
}

// scanShared scans content as a message, or as text if message is nil, unless field has its findings.
func (s *scanner) scanShared(field *sharedField, message *wire.Message, content []byte) {
	if record.EqualBytes(field.content, content) {
		field.content = content
		if len(field.findings) > 0 {
			s.findings = append(s.findings, field.findings...)
			s.remainingProbes -= len(field.findings)
		}
		return
	}
	start := len(s.findings)
	if message == nil {
		s.scanText(content)
	} else {
		s.scanMessage(message, content)
	}
	s.findings = s.findings[:start+len(removeDuplicates(s.findings[start:]))]
	field.content, field.findings = content, append(field.findings[:0], s.findings[start:]...)
}

// scanMessage scans every string and attribute of data, a canonical message.
func (s *scanner) scanMessage(message *wire.Message, data []byte) {
	if message == nil {
		return
	}
	candidate := -1
	for offset := 0; offset < len(data); {
		tag, _, payload, size := wire.ReadField(data[offset:])
		if size == 0 {
			return
		}
		offset += size
		descriptor := message.FindDescriptor(tag.Number())
		if descriptor == nil {
			continue
		}
		if descriptor.Kind != wire.KindString && descriptor.Message != wire.KeyValue {
			s.scanMessage(descriptor.Message, payload)
			continue
		}
		if start := offset - len(payload); candidate < start {
			candidate = s.matcher.prefilter.findCandidate(data, start)
		}
		if descriptor.Kind == wire.KindString {
			if candidate < offset {
				s.scanLayers(payload)
			}
		} else if candidate < offset || !isScalarAttribute(payload) {
			s.scanKeyValue(payload)
		}
	}
}

// isScalarAttribute recognizes the usual KeyValue: a short key, then a short value that
// is neither an array nor a map. Outside a map it names a subject only if its bytes hold a candidate.
func isScalarAttribute(keyValue []byte) bool {
	const keyTag = 0x0a
	if len(keyValue) < 2 || len(keyValue) >= 0x80 || keyValue[0] != keyTag {
		return false
	}
	kindOffset := 4 + int(keyValue[1])
	return kindOffset < len(keyValue) && record.ValueKind(keyValue[kindOffset]>>3) < record.ArrayValue
}

// scanKeyValueList searches all entries for candidates at once, with their framing.
func (s *scanner) scanKeyValueList(data []byte) {
	candidate := -1
	for offset := 0; offset+2 <= len(data); {
		start, end := offset+2, offset+2+int(data[offset+1])
		if data[offset+1] >= 0x80 || end > len(data) {
			_, _, keyValue, size := wire.ReadField(data[offset:])
			if size == 0 {
				return
			}
			start, end = offset+size-len(keyValue), offset+size
		}
		if candidate < start {
			candidate = s.matcher.prefilter.findCandidate(data, start)
		}
		if candidate < end || len(s.path) > 0 || !isScalarAttribute(data[start:end]) {
			s.scanKeyValue(data[start:end])
		}
		offset = end
	}
}

func (s *scanner) scanKeyValue(keyValue []byte) {
	key, anyValue := record.SplitKeyValue(keyValue)
	spelling := s.matcher.findSpelling(key)
	if spelling == nil || spelling.holdsSubject {
		s.scanText(key)
	}
	const stringTag = 0x0a
	if len(s.path) == 0 && len(anyValue) >= 2 && anyValue[0] == stringTag && anyValue[1] < 0x80 {
		if spelling != nil {
			s.probe(spelling, anyValue[2:], 0)
		}
		s.scanText(anyValue[2:]) // The usual attribute.
		return
	}
	value := record.ParseValue(anyValue)
	if spelling != nil {
		s.probeValue(spelling, value)
	}
	if len(s.path) > 0 {
		s.forEachPathSpelling(s.path, key, func(spelling *pattern) { s.probeValue(spelling, value) })
	}
	switch value.Kind {
	case record.StringValue, record.BytesValue:
		s.scanText(value.Bytes())
	case record.ArrayValue, record.MapValue:
		s.path = append(s.path, key)
		s.scanValue(value)
		s.path = s.path[:len(s.path)-1]
	}
}

func (s *scanner) scanValue(value record.Value) {
	switch value.Kind {
	case record.StringValue, record.BytesValue:
		s.scanText(value.Bytes())
	case record.MapValue:
		s.scanKeyValueList(value.Bytes())
	case record.ArrayValue:
		value.ForEachElement(func(element record.Value) bool {
			s.scanValue(element)
			return true
		})
	}
}

// forEachPathSpelling visits each spelling that equals a non-empty suffix of path and key, joined by dots.
func (s *scanner) forEachPathSpelling(path [][]byte, key []byte, visit func(*pattern)) {
	start := MaxPatternBytes - len(key)
	if start < 0 {
		return
	}
	s.dottedPath = slices.Grow(s.dottedPath[:0], MaxPatternBytes)[:MaxPatternBytes]
	copy(s.dottedPath[start:], key)
	for _, outerKey := range slices.Backward(path) {
		if start -= len(outerKey) + 1; start < 0 {
			return
		}
		copy(s.dottedPath[start:], outerKey)
		s.dottedPath[start+len(outerKey)] = '.'
		if spelling := s.matcher.findSpelling(s.dottedPath[start:]); spelling != nil {
			visit(spelling)
		}
	}
}

// probeValue records value, or each element of it, as a value of spelling.
func (s *scanner) probeValue(spelling *pattern, value record.Value) {
	switch value.Kind {
	case record.StringValue, record.BytesValue:
		s.probe(spelling, value.Bytes(), 0)
	case record.BoolValue, record.IntValue, record.DoubleValue:
		s.converted = appendScalarText(s.converted[:0], value)
		s.probe(spelling, s.converted, 0)
	case record.ArrayValue:
		value.ForEachElement(func(element record.Value) bool {
			s.probeValue(spelling, element)
			return true
		})
	}
}

// probe records value as a value of each key of source.
func (s *scanner) probe(source *pattern, value []byte, rank uint8) {
	if s.remainingProbes -= len(source.digesters) * (1 + len(value)/bytesPerProbe); s.remainingProbes < 0 {
		return
	}
	if value = normalizeValue(value, &s.normalized); len(value) == 0 {
		return
	}
	for index := range source.digesters {
		digester := &source.digesters[index]
		found := finding{digester.digestValue(value), rank}
		if !digester.isClusteringKey {
			found.rank += rankOtherKey
		}
		s.findings = append(s.findings, found)
	}
}
