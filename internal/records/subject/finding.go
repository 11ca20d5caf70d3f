package subject

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// rank orders the subjects of a row. Those below rankRecordOnly are named, and the lowest is the clustering key.
type rank uint8

const (
	rankAttribute rank = 0
	rankInText    rank = 1
	// rankOtherKey is added to the two above for a key other than the clustering key.
	rankOtherKey rank = 2
	// rankMention is that of a link.Mention. Those above are of a link.Identity.
	rankMention rank = 4
	// rankUncounted is that of a mention that keeps no record and does not count: an expression, a service account or a visitor.
	rankUncounted rank = 5
	// rankComparison is that of a mention that never links, as in user_id > 7.
	rankComparison rank = 6
	// rankRecordOnly is that of a match that only removes its record.
	rankRecordOnly     rank = 7
	rankInheritedToken rank = 8
)

// finding is one occurrence of a subject.
type finding struct {
	digest   record.SubjectDigest
	keyIndex uint16
	rank     rank
	// counter is the result of selectCounter for an identity.
	counter uint8
}

// orderFindings sorts findings stably by rank, and keeps the first of each digest.
func orderFindings(findings []finding) []finding {
	if len(findings) < 2 {
		return findings
	}
	for index := 1; index < len(findings); index++ {
		if findings[index].rank < findings[index-1].rank {
			sortByRank(findings)
			break
		}
	}
	// A search of kept takes quadratic time, so many findings use a hash table.
	const maxSearchCount = 32
	if len(findings) > maxSearchCount {
		return removeDuplicatesByHash(findings)
	}
	keptCount := 1
	for index := 1; index < len(findings); index++ {
		earlier := 0
		for earlier < keptCount && findings[earlier].digest != findings[index].digest {
			earlier++
		}
		if earlier == keptCount {
			findings[keptCount] = findings[index]
			keptCount++
		}
	}
	return findings[:keptCount]
}

// removeDuplicatesByHash keeps the first finding of each digest. Digests are keyed, so they are their own hashes.
func removeDuplicatesByHash(findings []finding) []finding {
	// A slot holds an index of kept plus 1, or 0.
	slots, kept := make([]uint32, 2<<bits.Len(uint(len(findings)))), findings[:0]
	mask := uint32(len(slots) - 1)
	for _, found := range findings {
		position := binary.LittleEndian.Uint32(found.digest[:]) & mask
		for slots[position] != 0 && kept[slots[position]-1].digest != found.digest {
			position = (position + 1) & mask
		}
		if slots[position] == 0 {
			kept = append(kept, found)
			slots[position] = uint32(len(kept))
		}
	}
	return kept
}

// sortByRank is a stable sort in linear time.
func sortByRank(findings []finding) {
	var buffer [16]finding
	var starts [rankInheritedToken + 2]int
	unsorted := append(buffer[:0], findings...)
	for index := range unsorted {
		starts[unsorted[index].rank+1]++
	}
	for current := range rankInheritedToken {
		starts[current+1] += starts[current]
	}
	for index := range unsorted {
		start := &starts[unsorted[index].rank]
		findings[*start] = unsorted[index]
		*start++
	}
}

// appendAndCountSubjects appends the digests of findings, those of row, to dst, and sets their counts in row.
func appendAndCountSubjects(dst []record.SubjectDigest, row *record.Row, findings []finding) []record.SubjectDigest {
	row.MentionCount, row.InheritedTokenCount = 0, 0
	for index := range findings {
		dst = append(dst, findings[index].digest)
		switch findings[index].rank {
		case rankRecordOnly:
			row.MentionCount++
		case rankInheritedToken:
			row.InheritedTokenCount++
		}
	}
	return dst
}

// chargeProbe counts a probe of value, and reports whether the limit allows it.
func (s *scanner) chargeProbe(source *pattern, value []byte) bool {
	s.remainingProbes -= len(source.digesters) * (1 + len(value)/bytesPerProbe)
	return s.remainingProbes >= 0
}

// probe records value as a value of each key of source.
func (s *scanner) probe(source *pattern, value []byte, valueRank rank) {
	if !s.chargeProbe(source, value) {
		return
	}
	if id := cutLoggerPrefix(value); len(id) > 0 && cutLoggerPrefix(id) == nil {
		s.probe(source, id, valueRank)
		valueRank = rankRecordOnly
	}
	if first := len(s.findings); s.decomposeValue(value) {
		s.probeNormalized(source, normalizeValue(s.composed, &s.normalized), rankRecordOnly)
		s.restrictToEarlierErasures(first)
	}
	if s.composeValue(value) {
		s.probeNormalized(source, normalizeValue(s.composed, &s.normalized), valueRank)
		valueRank = rankRecordOnly
	}
	s.probeNormalized(source, normalizeValue(value, &s.normalized), valueRank)
}

// composeValue sets s.composed to the Unicode form NFC of value, in which erasures are filed, and reports whether that differs.
func (s *scanner) composeValue(value []byte) bool {
	if isLowerASCII(value) || norm.NFC.IsNormal(value) {
		return false
	}
	s.composed = norm.NFC.Append(s.composed[:0], value...)
	return true
}

// decomposeValue sets s.composed to the Unicode form NFD of value, and reports whether that differs and may
// have a tombstone. The first matcher digested a value in the form in which it was filed.
func (s *scanner) decomposeValue(value []byte) bool {
	if upgrade := s.matcher.rules.Upgrade; upgrade == nil || len(upgrade.ErasedKeys) == 0 || isLowerASCII(value) || norm.NFD.IsNormal(value) {
		return false
	}
	s.composed = norm.NFD.Append(s.composed[:0], value...)
	return true
}

func (s *scanner) probeNormalized(source *pattern, value []byte, valueRank rank) {
	if len(value) == 0 {
		return
	}
	if valueRank < rankRecordOnly {
		s.namedValueCount++
		s.recordPrefixedIdentity(source, value)
	}
	valueRank = limitRank(max(valueRank, s.minRank, source.minRank, rankPrefixedValue(s.keyPrefix, value)), value, SyntaxWhole)
	if valueRank < rankUncounted && (s.mayBeOperatorAccount(source, valueRank) || s.isFixedValue(source, value)) {
		valueRank = rankUncounted
	}
	if s.acceptVariant != nil && valueRank < rankUncounted && s.isAcceptedVariant(source, value) {
		valueRank = rankUncounted
	}
	// A mention in a resource or a scope would keep each of its records in a job.
	if s.tokenRank == rankInheritedToken && valueRank == rankMention {
		valueRank = rankUncounted
	} else if s.tokenRank == rankInheritedToken && valueRank == rankComparison {
		valueRank = rankRecordOnly
	}
	isSecondForm := false
	if uuid, first := restoreUUID(value), len(s.findings); uuid != nil && s.chargeProbe(source, nil) {
		s.probeNormalized(source, uuid, valueRank)
		s.markSecondForms(first)
	} else if end, _ := skipGroupedNumber(value, 0, false); end == len(value) && valueRank < rankRecordOnly && s.chargeProbe(source, nil) {
		s.probeNormalized(source, removeGroupSeparators(value), valueRank)
		isSecondForm = true
	}
	// An erasure from before the value pattern still removes the traces of its subject.
	if valueRank < rankRecordOnly && !source.acceptsValue(value) && !s.isErased(source, value) {
		valueRank = rankRecordOnly
	}
	var counter uint8
	switch {
	case valueRank >= rankMention:
	case isSecondForm || isLower(value[len(value)-1]) && s.hasWordSuffix(value):
		counter = link.SecondFormCounter
	case len(s.keyPrefix) > 0:
		counter = s.matcher.selectCounter(s.keyPrefix, source)
	}
	for index := range source.digesters {
		digester := &source.digesters[index]
		found := finding{digester.digestValue(value), digester.keyIndex, valueRank, counter}
		if !digester.isClusteringKey && found.rank < rankMention {
			found.rank += rankOtherKey
		}
		s.findings = append(s.findings, found)
	}
	if source.impliesToken && isDistinctive(value, &s.valueTokens) {
		s.findings = append(s.findings, finding{digest: s.matcher.tokenDigester.digestValue(value), rank: rankRecordOnly})
	}
	if len(s.matcher.upgradeDigesters)+len(s.matcher.mergedExemptDigesters) > 0 && source.digestsToken() && isDistinctive(value, &s.valueTokens) {
		s.probeUpgradedKeys(value)
	}
}

// markSecondForms marks the findings from the index first on as another form of a value. Both forms link, and only one counts as a person.
func (s *scanner) markSecondForms(first int) {
	for index := first; index < len(s.findings); index++ {
		s.findings[index].counter = link.SecondFormCounter
	}
}

// probeToken records a distinctive value without a key.
func (s *scanner) probeToken(token []byte) {
	if s.remainingProbes--; s.remainingProbes < 0 || !s.matcher.findsTokens {
		return
	}
	if isLowerASCII(token) {
		s.probeNormalizedToken(token)
		return
	}
	if s.probeNormalizedToken(normalizeValue(token, &s.normalized)); s.composeValue(token) {
		s.probeNormalizedToken(normalizeValue(s.composed, &s.normalized))
	}
	if first := len(s.findings); s.decomposeValue(token) {
		s.probeNormalizedToken(normalizeValue(s.composed, &s.normalized))
		s.restrictToEarlierErasures(first)
	}
}

func (s *scanner) probeNormalizedToken(token []byte) {
	m := s.matcher
	if uuid := restoreUUID(token); uuid != nil {
		s.probeToken(uuid)
	}
	if digest := m.tokenDigester.digestValue(token); s.exemptSince == 0 || s.precedesExemption(digest) {
		s.findings = append(s.findings, finding{digest: digest, rank: s.tokenRank})
	}
	s.probeUpgradedKeys(token)
}

// probeUpgradedKeys records the distinctive token under each key under which it was erased without a
// tombstone for the token: those of Upgrade.ErasedKeys, and the exempt keys that are merged.
func (s *scanner) probeUpgradedKeys(token []byte) {
	m := s.matcher
	for index := range m.upgradeDigesters {
		digester := &m.upgradeDigesters[index]
		through := min(cmp.Or(s.exemptSince, math.MaxUint64), cmp.Or(m.history.ExemptSince[m.rules.Keys[digester.keyIndex].Key], math.MaxUint64))
		// No index lists these digests: a record with one is erased as soon as it is matched.
		if digest := digester.digestValue(token); s.wasErased(digest, through) {
			s.findings = append(s.findings, finding{digest: digest, rank: rankRecordOnly})
		}
	}
	for index := 0; index < len(m.mergedExemptDigesters) && s.version >= TraceMatcherVersion; index++ {
		if digest := m.mergedExemptDigesters[index].digestValue(token); s.wasErased(digest, cmp.Or(s.exemptSince, math.MaxUint64)) {
			s.findings = append(s.findings, finding{digest: digest, rank: rankRecordOnly})
		}
	}
}
