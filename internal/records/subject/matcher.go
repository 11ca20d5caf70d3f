// Package subject finds the people that a record names, as keyed digests.
//
// One Matcher serves ingest, queries, scrubbing, exports and audits, so they
// agree on what an erasure removes. Normalization and the digest are a stored
// format and never change. No rule change takes a match from a tombstone.
// docs/reference/matching.md states what matches.
package subject

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// Limits of the matcher.
const (
	// MaxTextValueBytes is the longest value that is recognized in free text.
	// An attribute's value may have any length.
	MaxTextValueBytes = 1024
	// MaxProbeCount is the most subject occurrences, with the named ones that rows inherit,
	// that ingest accepts in a batch: 64 MiB of digests.
	MaxProbeCount = 4 << 20
	// bytesPerProbe makes a long value count as several occurrences, so that the limit also bounds time.
	bytesPerProbe = 32
	// probesPerOccurrence is how often several readers may find one value of a row at the cost of one occurrence.
	probesPerOccurrence = 4
)

// pattern is a spelling of a subject key, or the text of a marker.
type pattern struct {
	text string
	// spelling is text, or the key of a marker.
	spelling string
	// markerKind is empty for a spelling.
	markerKind MarkerKind
	// probedKeys has the key that the pattern resolves to, then the keys merged into it.
	probedKeys []string
	// digesters has an element for each of probedKeys.
	digesters []digester
	// words is nil for a pattern that matches only as it is written: a marker, or a key that CheckKey refuses.
	words []string
	// foldedWords has the result of appendFolded for each of words.
	foldedWords [][]byte
	// ownerWord is the word that a dash or an underscore can join to a value, or "". It is "user" for each of userSpellings.
	ownerWord string
	// hasNumbers is true for a spelling whose values can be numbers.
	hasNumbers bool
	// impliesToken is true if a distinctive value also gets the digest under tokenKey, which digesters lacks.
	impliesToken bool
	// isUnambiguous is true for a spelling that, as an attribute key, matches no other subject key and holds no subject.
	isUnambiguous bool
	// minRank is rankRecordOnly if CheckKey refuses each of probedKeys: their values identify no person, and link nothing.
	minRank rank
	// valuePattern is nil unless one of probedKeys has a KeyRule.ValuePattern.
	valuePattern *regexp.Regexp
	// budgetIndex selects the lookahead of the pattern.
	budgetIndex int
}

// userSpellings are the default spellings under which user_48213007 is a whole value. They depend on each other, unlike other patterns.
var userSpellings = wordSet{"userid", "enduserid", "usrid", "useruuid", "username", "usrname"}

// setWords sets p.words and what depends on them.
func (p *pattern) setWords(words []string) {
	lastWord := words[len(words)-1]
	p.words, p.hasNumbers = words, lastWord != "name" && !slices.Contains(words, "email")
	for _, word := range words {
		p.foldedWords = append(p.foldedWords, appendFolded(nil, []byte(word)))
	}
	if userSpellings.contains([]byte(strings.Join(words, ""))) {
		p.ownerWord = "user"
	} else if len(words) == 2 && lastWord == "id" {
		p.ownerWord = words[0]
	}
}

// digestsToken reports whether probing a distinctive value under p includes its digest under tokenKey.
func (p *pattern) digestsToken() bool { return p.impliesToken || p.digesters[0].isClusteringKey }

// Matcher applies one version of the rules. It is immutable and safe for concurrent use.
type Matcher struct {
	rules     Rules
	patterns  []*pattern
	spellings map[string]*pattern
	// spellingLengths has bit length%64 set at the first byte of each spelling.
	spellingLengths     [256]uint64
	patternsByFirstByte [256][]*pattern
	prefilter           prefilter
	// hasIrregularPath is true if a spelling has a dot that does not separate two words.
	hasIrregularPath bool

	// keyIDs has the IDs of each of Rules.Keys.
	keyIDs []keyIDs
	// foldedOtherPartyKeys has the result of appendFoldedKey for each spelling of another party's key.
	foldedOtherPartyKeys [][]byte
	keyGroups            link.KeyGroups

	// findsTokens is false for the result of Subtract.
	findsTokens   bool
	tokenDigester digester
	// upgradeDigesters are those of Upgrade.ErasedKeys.
	upgradeDigesters []digester
	// mergedExemptDigesters are those of listMergedExemptKeys.
	mergedExemptDigesters []digester
	history               History

	// isLegacyReader makes the first element of a list without brackets an identity. Only a LegacyReader sets it.
	isLegacyReader bool

	// scanners is not shared with other rules, because a scanner keeps its inertKeys.
	scanners *sync.Pool
}

// NewMatcher returns the matcher for rules, with digests keyed by digestKey.
func NewMatcher(digestKey [32]byte, rules Rules) (*Matcher, error) {
	if err := rules.validate(); err != nil {
		return nil, err
	}
	m := &Matcher{rules: rules.clone(), spellings: map[string]*pattern{}, findsTokens: true, keyGroups: rules.ComputeKeyGroups()}
	digesterByKey := map[string]digester{tokenKey: newDigester(digestKey, tokenKey)}
	for index, rule := range rules.Keys {
		added := newDigester(digestKey, rule.Key)
		added.keyIndex = uint16(index)
		digesterByKey[rule.Key], m.keyIDs = added, append(m.keyIDs, computeKeyIDs(rule.Key))
		if rules.Upgrade != nil && slices.Contains(rules.Upgrade.ErasedKeys, rule.Key) && rule.Key != tokenKey && CheckKey(rule.Key) == nil {
			m.upgradeDigesters = append(m.upgradeDigesters, added)
		}
	}
	for _, key := range rules.listMergedExemptKeys() {
		m.mergedExemptDigesters = append(m.mergedExemptDigesters, digesterByKey[key])
	}
	m.tokenDigester = digesterByKey[tokenKey]
	patternByKey, isOtherParty := map[string]pattern{}, rules.findOtherPartyKeys()
	addPattern := func(spelling, text string, markerKind MarkerKind) {
		key, _ := rules.resolveKey(spelling)
		added, isKnown := patternByKey[key]
		if !isKnown {
			added.probedKeys = rules.listProbedKeys(key)
			for _, probedKey := range added.probedKeys {
				added.digesters = append(added.digesters, digesterByKey[probedKey])
			}
			added.impliesToken = rules.matchesWithoutKey(key) && !slices.Contains(added.probedKeys, tokenKey)
			if !slices.ContainsFunc(added.probedKeys, func(probedKey string) bool { return CheckKey(probedKey) == nil }) {
				added.minRank = rankRecordOnly
			}
			added.valuePattern, _ = compileValuePattern(rules.listValuePatterns(key)...) // validate has compiled each.
			patternByKey[key] = added
		}
		added.text, added.spelling, added.markerKind = text, spelling, markerKind
		if markerKind == "" && CheckKey(text) == nil {
			added.setWords(splitWords(text))
		}
		if markerKind == "" && isOtherParty[key] {
			m.foldedOtherPartyKeys = append(m.foldedOtherPartyKeys, appendFoldedKey(nil, []byte(text)))
		}
		m.addPattern(added)
	}
	for _, rule := range rules.Keys {
		for _, spelling := range append([]string{rule.Key}, rule.Aliases...) {
			if m.spellings[spelling] == nil {
				addPattern(spelling, spelling, "")
			}
		}
	}
	for _, marker := range rules.Markers {
		addPattern(marker.Key, marker.Text, marker.Kind)
	}
	m.finishPatterns()
	return m, nil
}

// addPattern takes all spellings before any marker.
func (m *Matcher) addPattern(added pattern) {
	first := added.text[0]
	m.patterns = append(m.patterns, &added)
	added.budgetIndex = sharedBudgetIndex + len(m.patterns)
	if added.markerKind == "" {
		m.spellings[added.text] = &added
		m.spellingLengths[first] |= 1 << (len(added.text) % 64)
		m.hasIrregularPath = m.hasIrregularPath || strings.Contains(added.text, ".") && (added.words == nil || strings.Contains(strings.Join(added.words, ""), "."))
	}
	// user.id already matches user_id and userId.
	if added.words != nil && !strings.Contains(added.text, " ") && slices.ContainsFunc(m.patternsByFirstByte[first], func(other *pattern) bool {
		return slices.Equal(other.words, added.words) && other.probedKeys[0] == added.probedKeys[0]
	}) {
		return
	}
	m.patternsByFirstByte[first] = append(m.patternsByFirstByte[first], &added)
	if added.words != nil && isLetter(first) {
		m.patternsByFirstByte[first^0x20] = append(m.patternsByFirstByte[first^0x20], &added)
	}
}

func (m *Matcher) finishPatterns() {
	m.prefilter.build(m.patterns)
	m.scanners = new(sync.Pool)
	for text, spelling := range m.spellings {
		isUnambiguous := len(m.AppendSubjects(nil, &record.Row{Name: []byte(text)})) == 0
		m.forEachKeyMatch([]byte(text), len(text), func(other *pattern, _ keyMatch, _ int) {
			isUnambiguous = isUnambiguous && other.probedKeys[0] == spelling.probedKeys[0]
		})
		spelling.isUnambiguous = isUnambiguous
	}
}

// Rules returns a copy of the rules of m.
func (m *Matcher) Rules() Rules { return m.rules.clone() }

// ResolveKey returns the subject key that key is a spelling or an alias of.
func (m *Matcher) ResolveKey(key string) (canonicalKey string, ok bool) {
	spelling := m.resolveSpelling(key)
	if spelling == nil {
		return "", false
	}
	return spelling.probedKeys[0], true
}

// resolveSpelling returns the spelling that equals key or else has its words, or nil.
func (m *Matcher) resolveSpelling(key string) *pattern {
	if exact := m.spellings[key]; exact != nil || key == "" {
		return exact
	}
	for _, candidate := range m.patternsByFirstByte[key[0]] {
		if _, end, isComplete := candidate.matchKeyAt([]byte(key), 0); isComplete && end == len(key) && candidate.words != nil {
			return candidate
		}
	}
	return nil
}

// DigestSubject returns the digest of the normalized value under key, which
// may be an alias. Its errors name neither: a mistyped key may be a value.
func (m *Matcher) DigestSubject(key, value string) (record.SubjectDigest, error) {
	digests, err := m.ListTombstones(key, value)
	if err != nil {
		return record.SubjectDigest{}, err
	}
	return digests[0], nil
}

// ListTombstones returns the digests that erase a subject: that of DigestSubject and,
// if it differs, that under which a distinctive value matches without its key.
// A record that has the first also has the last.
func (m *Matcher) ListTombstones(key, value string) ([]record.SubjectDigest, error) {
	spelling := m.resolveSpelling(key)
	if spelling == nil {
		return nil, status.Errorf(status.InvalidArgument, "the key is not a subject key")
	}
	normalized := normalizeValue(norm.NFC.Bytes([]byte(value)), new([]byte))
	if len(normalized) == 0 {
		return nil, status.Errorf(status.InvalidArgument, "the subject value is empty")
	}
	digests := []record.SubjectDigest{spelling.digesters[0].digestValue(normalized)}
	if key = spelling.probedKeys[0]; key != tokenKey && isDistinctive(normalized, new([]span)) && m.rules.matchesWithoutKey(key) {
		digests = append(digests, m.tokenDigester.digestValue(normalized))
	}
	return digests, nil
}

// DigestLookup returns the digest that exactly those records have which erasing the subject would match.
func (m *Matcher) DigestLookup(key, value string) (record.SubjectDigest, error) {
	digests, err := m.ListTombstones(key, value)
	if err != nil {
		return record.SubjectDigest{}, err
	}
	return digests[len(digests)-1], nil
}

// findSpelling returns the spelling that equals key, or nil.
func (m *Matcher) findSpelling(key []byte) *pattern {
	if len(key) == 0 || m.spellingLengths[key[0]]&(1<<(len(key)%64)) == 0 {
		return nil
	}
	if first := m.patternsByFirstByte[key[0]][0]; first.text == string(key) {
		return first // Spellings precede markers, and the clustering key is the first.
	}
	return m.spellings[string(key)]
}

// AppendSubjects appends the digest of each subject that row matches, once, in the
// order of Row.Subjects. It does not read row.Subjects.
func (m *Matcher) AppendSubjects(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest {
	s := acquireScanner(m, math.MaxInt)
	defer s.release()
	for _, found := range s.scanRow(row) {
		dst = append(dst, found.digest)
	}
	return dst
}

// SetSubjects sets the Subjects of row, in their own memory, and their counts.
func (m *Matcher) SetSubjects(row *record.Row) {
	s := acquireScanner(m, math.MaxInt)
	defer s.release()
	row.Subjects = appendAndCountSubjects(row.Subjects[:0], row, s.scanRow(row))
}

// FillSubjects is SetSubjects for each row of batch, in the memory of batch.
// It scans a resource or scope once for a run of rows that share it.
func (m *Matcher) FillSubjects(batch *record.Batch) {
	_ = m.FillNamings(batch, nil, math.MaxInt) // It fails only beyond its limit.
}

// FillNamings is FillSubjects that also replaces *namings, unless namings is nil, with the named
// subjects of the rows that can link, in row order. It returns status.TooLarge, with both incomplete,
// beyond probeLimit occurrences: the subjects of a resource count once for each of its rows.
func (m *Matcher) FillNamings(batch *record.Batch, namings *[]record.Naming, probeLimit int) error {
	_, err := m.FillLoggedNamings(batch, namings, probeLimit, nil)
	return err
}

// fillBatch returns the number of inherited tokens that s.findErasure has kept out of the rows.
func (s *scanner) fillBatch(batch *record.Batch, namings *[]record.Naming) (omittedCount int, err error) {
	if namings != nil {
		*namings = (*namings)[:0]
	}
	digests, probeLimit := batch.Digests[:0], s.remainingProbes
	for index := 0; index < len(batch.Rows) && s.remainingProbes >= 0; index++ {
		row, start, remainingProbes := &batch.Rows[index], len(digests), s.remainingProbes
		findings := s.scanRow(row)
		if s.remainingProbes >= 0 {
			s.remainingProbes = remainingProbes - max(len(findings), (remainingProbes-s.remainingProbes)/probesPerOccurrence)
		}
		digests = appendAndCountSubjects(digests, row, findings)
		row.Subjects = record.SliceFrom(digests, start)
		if namings != nil && len(findings) > 0 && row.CanLink() {
			s.forEachOwner(findings, func(owner record.Owner) {
				*namings = append(*namings, record.Naming{Owner: owner, RowIndex: uint32(index)})
			})
		}
		omittedCount += s.resource.omittedCount + s.getScope(row).omittedCount
	}
	if batch.Digests = digests; s.remainingProbes < 0 {
		return 0, status.Errorf(status.TooLarge, "the records name subjects more than %d times; send smaller batches", probeLimit)
	}
	return omittedCount, nil
}
