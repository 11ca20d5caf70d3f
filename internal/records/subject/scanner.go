package subject

import (
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// sharedField caches the findings in a field that neighboring rows share.
type sharedField struct {
	content  []byte
	findings []finding
	// omittedCount is the number of inherited tokens that findings lacks.
	omittedCount int
}

func (f *sharedField) reset() {
	if f.content != nil {
		f.content, f.findings, f.omittedCount = nil, f.findings[:0], 0
	}
}

func (f *sharedField) isEmptyFor(content []byte) bool {
	return len(f.findings) == 0 && f.isFor(content)
}

// isFor reports whether f is the result for the same slice as content.
func (f *sharedField) isFor(content []byte) bool {
	return len(content) == len(f.content) && (len(content) == 0 || &content[0] == &f.content[0])
}

// dependencies has a bit for each input, other than the rules and its own bytes, that the findings of a field have depended on.
type dependencies uint8

const (
	// dependsOnRecord stands for the other fields of the record, resource or scope.
	dependsOnRecord dependencies = 1 << iota
	// dependsOnHistory stands for Matcher.history, which grows.
	dependsOnHistory
)

// scanner holds the state of one call of a Matcher.
type scanner struct {
	// acceptVariant is the argument of appendNamedSubjects. Each call of it sets hasVariant.
	acceptVariant func(Variant) bool
	hasVariant    bool

	matcher *Matcher
	// version is Matcher.GetVersion, under which the caches were filled.
	version  int
	findings []finding
	// remainingProbes is negative once the caller's limit is exceeded; scanning then stops.
	remainingProbes int
	// findErasure, unless nil, selects the inherited tokens.
	findErasure ErasureFinder
	resource    sharedField
	// scopes is indexed by length: the rows of a batch alternate among few.
	scopes [8]sharedField
	// path has the keys of the enclosing maps. Those of JSON in a text follow those around the text.
	path [][]byte
	// minRank and tokenRank are the best rank of a finding and the rank of a keyless one in the current field.
	minRank, tokenRank rank
	// dependencies accumulates. A cache clears it before a scan, and keeps no result that has one.
	dependencies dependencies
	// isInKey is set while the key of an attribute is read as a text.
	isInKey bool
	// keyPrefix precedes the spelling in the key whose values are being read, as "has_" does in has_user_id.
	keyPrefix []byte
	// exemptSince, unless 0, is the rule version from which the current attribute is exempt.
	exemptSince logpos.Sequence
	// exemptKey is the key that exemptSince belongs to.
	exemptKey []byte

	// routeAttributes holds the attributes of the current row until getRoute has set route from them.
	routeAttributes, route []byte

	// selected, unless nil, is the only pattern that the current text is scanned for.
	selected *pattern
	// The state of the current text.
	original   layer
	layers     [2]layer
	lookahead  lookahead
	parameters parameters
	// readSpellings have had a value in the text. unreadKeys, joinedOwners and series wait for its last layer.
	readSpellings            []*pattern
	unreadKeys, joinedOwners []keyOccurrence
	series                   []seriesStart
	// placeholderCount counts the listed placeholders of the current reader.
	placeholderCount int
	// namedValueCount counts the values that syntax has assigned to a key.
	namedValueCount int
	// prefixedIdentities holds the hashes of the values of recordPrefixedIdentity.
	prefixedIdentities map[uint64]bool

	// folded is empty, or the result of appendFolded for the current layer.
	folded []byte

	// Scratch buffers.
	dottedPath, normalized, composed, converted, assignment []byte
	tokens, valueTokens                                     []span

	// The caches outlive the call.
	inertKeys         inertKeys
	cache             *findingCache
	uncachedScanCount int
	largeFields       fieldCache
	// hasLegacyPickle is set if a layer of the text may have a key in a pickle with a protocol below 4.
	hasLegacyPickle bool
}

func acquireScanner(matcher *Matcher, probeLimit int) *scanner {
	s, isPooled := matcher.scanners.Get().(*scanner)
	if version := matcher.GetVersion(); !isPooled || s.version != version {
		s = &scanner{version: version}
	}
	s.matcher, s.remainingProbes, s.tokenRank = matcher, probeLimit, rankRecordOnly
	return s
}

// release returns s to the pool, unless an unusual record has grown its buffers.
func (s *scanner) release() {
	const maxPooledElements = 1 << 17
	if cap(s.findings)+cap(s.normalized)+cap(s.composed)+cap(s.layers[0].text)+cap(s.assignment)+cap(s.tokens)+cap(s.unreadKeys)+cap(s.joinedOwners)+cap(s.series)+cap(s.parameters.positional)+cap(s.parameters.bindings) > maxPooledElements {
		return
	}
	s.resource.reset()
	for index := range s.scopes {
		s.scopes[index].reset()
	}
	clear(s.path[:cap(s.path)])
	s.original.text, s.findErasure = nil, nil
	s.matcher.scanners.Put(s)
}

// scanRow returns the distinct findings of row in order of rank, valid until the next call.
func (s *scanner) scanRow(row *record.Row) []finding {
	s.findings, s.routeAttributes = s.findings[:0], row.Attributes
	s.resetPrefixedIdentities()
	s.scanKeyValueList(row.Attributes)
	if len(row.Body) > 0 {
		s.scanValue(record.ParseValue(row.Body))
	}
	if len(row.Rest) > 0 {
		s.scanMessage(row.RestMessage(), row.Rest)
	}
	s.scanText(row.Name)
	// Other rows share the findings of the scope and the resource.
	s.routeAttributes, s.route = nil, nil
	if scope := s.getScope(row); !scope.isEmptyFor(row.Scope) {
		s.scanShared(scope, scopeField+fieldKind(row.Signal), row.Signal.Envelope().ScopeGroup, row.Scope)
	}
	inherited := s.resource.findings
	if len(s.findings) > 1 || !s.resource.isFor(row.Resource) || len(inherited) > 0 && inherited[0].rank != rankInheritedToken && len(s.findings) > 0 {
		if !s.resource.isEmptyFor(row.Resource) {
			s.scanShared(&s.resource, resourceField, row.Signal.Envelope().ResourceGroup, row.Resource)
		}
		return orderFindings(s.findings)
	}
	// The usual row has at most one finding of its own, which precedes those of the resource.
	if s.remainingProbes -= len(inherited); len(s.findings) == 0 {
		return inherited
	}
	findings := s.findings
	for index := range inherited {
		if inherited[index].digest != findings[0].digest {
			findings = append(findings, inherited[index])
		}
	}
	s.findings = findings
	return findings
}

func (s *scanner) getScope(row *record.Row) *sharedField {
	return &s.scopes[len(row.Scope)%len(s.scopes)]
}

// scanShared scans content as a message, unless field has its findings.
func (s *scanner) scanShared(field *sharedField, kind fieldKind, message *wire.Message, content []byte) {
	if record.EqualBytes(field.content, content) {
		field.content = content
		if len(field.findings) > 0 {
			s.findings = append(s.findings, field.findings...)
			s.remainingProbes -= len(field.findings)
		}
		return
	}
	start := len(s.findings)
	if len(content) < minCachedMessageBytes {
		s.scanInherited(message, content)
	} else {
		s.scanCached(kind, content, func() { s.scanInherited(message, content) })
	}
	ordered := s.findings[start:]
	kept := s.omitTokens(ordered)
	s.findings = s.findings[:start+len(kept)]
	field.content, field.findings, field.omittedCount = content, append(field.findings[:0], kept...), len(ordered)-len(kept)
}

// scanMessage scans every string and attribute of data, a canonical message.
func (s *scanner) scanMessage(message *wire.Message, data []byte) {
	if message == nil {
		return
	}
	for offset := 0; offset < len(data); {
		tag, _, payload, size := wire.ReadField(data[offset:])
		if size == 0 {
			return
		}
		offset += size
		switch descriptor := message.FindDescriptor(tag.Number()); {
		case descriptor == nil:
		case descriptor.Message == wire.KeyValue:
			s.scanAttribute(payload)
		case descriptor.Kind == wire.KindString:
			s.scanText(payload)
		default:
			outerRank := s.minRank
			if descriptor.Message == wire.Link || descriptor.Message == wire.Exemplar {
				s.minRank = rankRecordOnly // Their attributes describe another record.
			}
			s.scanMessage(descriptor.Message, payload)
			s.minRank = outerRank
		}
	}
}

// scanAttribute is scanKeyValue with shortcuts for the usual KeyValue outside a map: a scalar under an inert key, or a plain ID.
func (s *scanner) scanAttribute(keyValue []byte) {
	key, anyValue := record.SplitKeyValue(keyValue)
	if len(anyValue) < 2 || len(s.path) > 0 {
		s.scanKeyValue(key, anyValue)
		return
	}
	isInertKey := s.inertKeys.containsKey(key)
	switch kind := record.ValueKind(anyValue[0] >> 3); {
	case kind == record.StringValue:
		text := anyValue[2:]
		if anyValue[1] >= 0x80 {
			text = record.ParseValue(anyValue).Bytes()
		}
		if isInertKey {
			s.scanText(text)
			return
		}
		if s.probeNormalizedID(key, text) {
			return
		}
	case isInertKey && kind < record.ArrayValue:
		return
	}
	s.scanCached(attributeField, keyValue, func() { s.scanKeyValue(key, anyValue) })
}

// probeNormalizedID records text and returns true if key is a spelling whose digests of text are all that the attribute holds.
func (s *scanner) probeNormalizedID(key, text []byte) bool {
	spelling := s.matcher.findSpelling(key)
	if spelling == nil || !spelling.isUnambiguous || !spelling.digestsToken() || s.matcher.isExemptKey(key) {
		return false
	}
	var summary textSummary
	if s.matcher.prefilter.summarize(&summary, text); !summary.isNormalizedID(text) {
		return false
	}
	if s.chargeProbe(spelling, text) {
		s.probeNormalized(spelling, text, rankAttribute)
	}
	return true
}

func (s *scanner) scanKeyValueList(data []byte) {
	for offset := 0; offset+2 <= len(data); {
		start, end := offset+2, offset+2+int(data[offset+1])
		if data[offset+1] >= 0x80 || end > len(data) {
			_, _, keyValue, size := wire.ReadField(data[offset:])
			if size == 0 {
				return
			}
			start, end = offset+size-len(keyValue), offset+size
		}
		s.scanAttribute(data[start:end])
		offset = end
	}
}
