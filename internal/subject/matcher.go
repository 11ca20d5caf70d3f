// Package subject finds the people that a record names, as keyed digests.
//
// One Matcher serves ingest, queries, scrubbing, exports and audits, so they
// agree on what an erasure removes. Normalization and the digest are a stored
// format and never change. A rule change only adds digests to a record.
// docs/matching.md states what matches.
package subject

import (
	"math"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/status"
)

// Limits of the matcher.
const (
	// MaxTextValueBytes is the longest value that is recognized in free text.
	// An attribute's value may have any length.
	MaxTextValueBytes = 1024
	// MaxProbeCount is the most subject occurrences, inherited ones included,
	// that FillSubjectsLimited accepts in a batch: 64 MiB of digests.
	MaxProbeCount = 4 << 20
	// bytesPerProbe makes a long value count as several occurrences, so that the limit also bounds time.
	bytesPerProbe = 32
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
	// holdsSubject is true for a spelling that, read as free text, names a subject.
	holdsSubject bool
}

// Matcher applies one version of the rules. It is immutable and safe for concurrent use.
type Matcher struct {
	rules     Rules
	patterns  []*pattern
	spellings map[string]*pattern
	// spellingLengths has bit length%64 set at the first byte of each spelling.
	spellingLengths     [256]uint64
	patternsByFirstByte [256][]*pattern
	prefilter           prefilter
}

// NewMatcher returns the matcher for rules, with digests keyed by digestKey.
func NewMatcher(digestKey [32]byte, rules Rules) (*Matcher, error) {
	if err := rules.validate(); err != nil {
		return nil, err
	}
	m := &Matcher{rules: rules.clone(), spellings: map[string]*pattern{}}
	probedKeysByKey, digestersByKey := map[string][]string{}, map[string][]digester{}
	addPattern := func(spelling, text string, markerKind MarkerKind) {
		key, _ := rules.resolveKey(spelling)
		if digestersByKey[key] == nil {
			probedKeysByKey[key] = rules.listProbedKeys(key)
			for _, probedKey := range probedKeysByKey[key] {
				digestersByKey[key] = append(digestersByKey[key], newDigester(digestKey, probedKey))
			}
		}
		m.addPattern(pattern{text: text, spelling: spelling, markerKind: markerKind, probedKeys: probedKeysByKey[key], digesters: digestersByKey[key]})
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
	m.patterns, m.patternsByFirstByte[first] = append(m.patterns, &added), append(m.patternsByFirstByte[first], &added)
	if added.markerKind == "" {
		m.spellings[added.text] = &added
		m.spellingLengths[first] |= 1 << (len(added.text) % 64)
	}
}

func (m *Matcher) finishPatterns() {
	m.prefilter.build(m.patterns)
	for text, spelling := range m.spellings {
		spelling.holdsSubject = len(m.AppendSubjects(nil, &record.Row{Name: []byte(text)})) > 0
	}
}

// Rules returns a copy of the rules of m.
func (m *Matcher) Rules() Rules { return m.rules.clone() }

// ResolveKey returns the subject key that key is, or is an alias of.
func (m *Matcher) ResolveKey(key string) (canonicalKey string, ok bool) {
	if m.spellings[key] == nil {
		return "", false
	}
	return m.rules.resolveKey(key)
}

// DigestSubject returns the digest of the normalized value under key, which
// may be an alias. Its errors name neither: a mistyped key may be a value.
func (m *Matcher) DigestSubject(key, value string) (record.SubjectDigest, error) {
	spelling := m.spellings[key]
	if spelling == nil {
		return record.SubjectDigest{}, status.Errorf(status.InvalidArgument, "the key is not a subject key")
	}
	var buffer []byte
	normalized := normalizeValue([]byte(value), &buffer)
	if len(normalized) == 0 {
		return record.SubjectDigest{}, status.Errorf(status.InvalidArgument, "the subject value is empty")
	}
	return spelling.digesters[0].digestValue(normalized), nil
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

// AppendSubjects appends the digest of each subject that row names, once, and
// the best clustering key first. It does not read row.Subjects.
func (m *Matcher) AppendSubjects(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest {
	s := acquireScanner(m, math.MaxInt)
	defer s.release()
	return s.appendSubjects(dst, row)
}

// FillSubjects sets the Subjects of each row of batch to what AppendSubjects
// yields. It scans a resource, scope or name once for a run of rows that share it.
func (m *Matcher) FillSubjects(batch *record.Batch) { m.fillSubjects(batch, math.MaxInt) }

// FillSubjectsLimited is FillSubjects for a batch from a client. It returns
// status.TooLarge, with Subjects incomplete, beyond MaxProbeCount occurrences:
// the subjects of a resource count once for each of its rows.
func (m *Matcher) FillSubjectsLimited(batch *record.Batch) error {
	if !m.fillSubjects(batch, MaxProbeCount) {
		return status.Errorf(status.TooLarge, "the records name subjects more than %d times; send smaller batches", MaxProbeCount)
	}
	return nil
}

func (m *Matcher) fillSubjects(batch *record.Batch, probeLimit int) (isComplete bool) {
	s := acquireScanner(m, probeLimit)
	defer s.release()
	digests := batch.Digests[:0]
	for index := 0; index < len(batch.Rows) && s.remainingProbes >= 0; index++ {
		start := len(digests)
		digests = s.appendSubjects(digests, &batch.Rows[index])
		batch.Rows[index].Subjects = record.SliceFrom(digests, start)
	}
	batch.Digests = digests
	return s.remainingProbes >= 0
}
