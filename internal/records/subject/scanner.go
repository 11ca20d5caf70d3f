package subject

import (
	"bytes"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// sharedField caches the findings in a field that neighboring rows share.
type sharedField struct {
	content  []byte
	findings []finding
}

func (f *sharedField) isEmptyFor(content []byte) bool {
	return len(f.findings) == 0 && f.isFor(content)
}

// isFor reports whether f is the result for the same slice as content.
func (f *sharedField) isFor(content []byte) bool {
	return len(content) == len(f.content) && (len(content) == 0 || &content[0] == &f.content[0])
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
	// minRank and tokenRank are the best rank of a finding and the rank of a keyless one in the current field.
	minRank, tokenRank rank
	// exemptSince, unless 0, is the rule version from which the current attribute is exempt.
	exemptSince uint64
	// inertKeys holds attribute keys that are known to match and to hold nothing.
	inertKeys [inertKeyCount][]byte

	// selected, unless nil, is the only pattern that the current text is scanned for.
	selected *pattern
	// The state of the current text.
	original           layer
	layers             [2]layer
	remainingLookahead int
	parameters         parameters

	// Scratch buffers.
	dottedPath, normalized, composed, converted, assignment []byte
	tokens, valueTokens                                     []span
}

var scannerPool = sync.Pool{New: func() any { return new(scanner) }}

func acquireScanner(matcher *Matcher, probeLimit int) *scanner {
	s := scannerPool.Get().(*scanner)
	s.matcher, s.remainingProbes, s.tokenRank = matcher, probeLimit, rankMention
	return s
}

// release returns s to the pool, unless an unusual record has grown its buffers.
func (s *scanner) release() {
	const maxPooledElements = 1 << 17
	if cap(s.findings)+cap(s.normalized)+cap(s.composed)+cap(s.layers[0].text)+cap(s.assignment)+cap(s.tokens)+cap(s.parameters.positional)+cap(s.parameters.bindings) > maxPooledElements {
		return
	}
	for _, field := range [...]*sharedField{&s.name, &s.scope, &s.resource} {
		field.content, field.findings = nil, field.findings[:0]
	}
	clear(s.path[:cap(s.path)])
	s.matcher, s.original.text, s.inertKeys = nil, nil, [len(s.inertKeys)][]byte{}
	scannerPool.Put(s)
}

// scanRow returns the distinct findings of row in order of rank, valid until the next call.
func (s *scanner) scanRow(row *record.Row) []finding {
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
		if len(s.findings) == 0 && s.resource.isFor(row.Resource) {
			s.remainingProbes -= len(s.resource.findings)
			return s.resource.findings
		}
		s.scanShared(&s.resource, row.Signal.Envelope().ResourceGroup, row.Resource)
	}
	return orderFindings(s.findings)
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
		s.tokenRank = rankInheritedToken
		s.scanMessage(message, content)
		s.tokenRank = rankMention
	}
	s.findings = s.findings[:start+len(orderFindings(s.findings[start:]))]
	field.content, field.findings = content, append(field.findings[:0], s.findings[start:]...)
}

// scanMessage scans every string and attribute of data, a canonical message.
func (s *scanner) scanMessage(message *wire.Message, data []byte) {
	if message == nil {
		return
	}
	candidate, run := -1, tokenRun{}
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
			outerRank := s.minRank
			if descriptor.Message == wire.Link || descriptor.Message == wire.Exemplar {
				s.minRank = rankMention // Their attributes describe another record.
			}
			s.scanMessage(descriptor.Message, payload)
			s.minRank = outerRank
			continue
		}
		if start := offset - len(payload); candidate < start {
			candidate = s.matcher.prefilter.findCandidate(data, start)
		}
		if descriptor.Kind == wire.KindString {
			if candidate < offset {
				s.scanLayers(payload)
			} else if run.advance(data, offset-len(payload)) < offset {
				s.scanKeylessText(payload)
			}
		} else if candidate < offset || !isScalarAttribute(payload) {
			s.scanKeyValue(payload)
		} else if run.advance(data, offset-len(payload)) < offset {
			s.scanKeylessAttribute(data[:offset], offset-len(payload), run)
		}
	}
}

// isScalarAttribute recognizes the usual KeyValue: a short key, then a short value that
// is neither an array nor a map. Outside a map it has a keyed subject only if its bytes hold a candidate or an escape.
func isScalarAttribute(keyValue []byte) bool {
	const keyTag = 0x0a
	if len(keyValue) < 2 || len(keyValue) >= 0x80 || keyValue[0] != keyTag {
		return false
	}
	kindOffset := 4 + int(keyValue[1])
	return kindOffset < len(keyValue) && record.ValueKind(keyValue[kindOffset]>>3) < record.ArrayValue
}

// inertKeyCount is large enough that few numeric attributes of one record share an element.
const inertKeyCount = 32

// locateInertKey returns the element of s.inertKeys that can hold key.
func (s *scanner) locateInertKey(key []byte) *[]byte {
	return &s.inertKeys[(3*uint(len(key))+uint(getByte(key, 0))+uint(getByte(key, len(key)-1)))%inertKeyCount]
}

// isInertNumber reports whether keyValue has one of s.inertKeys, then a number or a boolean.
func (s *scanner) isInertNumber(keyValue []byte) bool {
	if !isScalarAttribute(keyValue) {
		return false
	}
	key := keyValue[2 : 2+keyValue[1]]
	if record.ValueKind(keyValue[4+len(key)]>>3) <= record.StringValue {
		return false
	}
	inertKey := s.locateInertKey(key)
	if bytes.Equal(*inertKey, key) {
		return true
	}
	if s.matcher.prefilter.findCandidate(key, 0) < len(key) || findTokenRun(key, 0, true).start < len(key) {
		return false
	}
	*inertKey = key
	return true
}

// scanKeyValueList searches all entries for candidates at once, with their framing.
func (s *scanner) scanKeyValueList(data []byte) {
	candidate, run := -1, tokenRun{}
	for offset := 0; offset+2 <= len(data); {
		start, end := offset+2, offset+2+int(data[offset+1])
		if data[offset+1] >= 0x80 || end > len(data) {
			_, _, keyValue, size := wire.ReadField(data[offset:])
			if size == 0 {
				return
			}
			start, end = offset+size-len(keyValue), offset+size
		}
		if (candidate < end || run.start < end) && len(s.path) == 0 && s.isInertNumber(data[start:end]) {
			offset = end
			continue
		}
		if candidate < start {
			candidate = s.matcher.prefilter.findCandidate(data, start)
		}
		if candidate < end || len(s.path) > 0 || !isScalarAttribute(data[start:end]) {
			s.scanKeyValue(data[start:end])
		} else if run.advance(data, start) < end {
			s.scanKeylessAttribute(data[:end], start, run)
		}
		offset = end
	}
}
