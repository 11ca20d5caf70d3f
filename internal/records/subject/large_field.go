package subject

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

const (
	// A scanner keeps the findings of each resource and scope above minCachedFieldBytes, up to
	// maxCachedFindingCount in all. Scrubs and rounds match one row at a time, and would scan it for each.
	minCachedFieldBytes   = 4 << 10
	maxCachedFindingCount = 1 << 18
)

// fieldKey identifies a field without a copy of its text.
type fieldKey struct {
	message *wire.Message
	hash    record.ValueHash
	// hasNoVariant is set if the findings are the same for every scanner.acceptVariant.
	hasNoVariant bool
}

type fieldCache struct {
	findingsByKey map[fieldKey][]finding
	findingCount  int
}

// scanInherited appends the distinct findings of content, a resource or a scope, in order of rank.
func (s *scanner) scanInherited(message *wire.Message, content []byte) {
	// Whether a call exceeds its limit on probes must not depend on earlier calls.
	usesCache := len(content) > minCachedFieldBytes && s.remainingProbes > MaxProbeCount
	var key fieldKey
	cache := &s.largeFields
	if usesCache {
		key = fieldKey{message, record.HashValue(content), s.acceptVariant != nil}
		if cached, isCached := cache.findingsByKey[key]; isCached {
			s.findings = append(s.findings, cached...)
			return
		}
	}
	start := len(s.findings)
	s.tokenRank, s.hasVariant = rankInheritedToken, false
	s.resetPrefixedIdentities()
	s.scanMessage(message, content)
	s.tokenRank = rankRecordOnly
	ordered := orderFindings(s.findings[start:])
	if s.findings = s.findings[:start+len(ordered)]; !usesCache || s.remainingProbes < 0 || s.hasVariant {
		return
	}
	if cache.findingsByKey == nil || cache.findingCount > maxCachedFindingCount {
		*cache = fieldCache{findingsByKey: map[fieldKey][]finding{}}
	}
	cache.findingsByKey[key], cache.findingCount = slices.Clone(ordered), cache.findingCount+1+len(ordered)
}
