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
	// markerKind is empty for a spelling.
	markerKind MarkerKind
	// digesters has the key that the pattern resolves to, then the keys merged into it.
	digesters []digester
	// holdsSubject is true for a spelling that, read as free text, names a subject.
	holdsSubject bool
}

// Matcher applies one version of the rules. It is immutable and safe for concurrent use.
type Matcher struct {
	rules     Rules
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
	var patterns []*pattern
	digestersByKey := map[string][]digester{}
	addPattern := func(spelling, text string, markerKind MarkerKind) *pattern {
		key, _ := rules.resolveKey(spelling)
		if digestersByKey[key] == nil {
			for _, probedKey := range rules.listProbedKeys(key) {
				digestersByKey[key] = append(digestersByKey[key], newDigester(digestKey, probedKey))
			}
		}
		added := &pattern{text: text, markerKind: markerKind, digesters: digestersByKey[key]}
		patterns = append(patterns, added)
		m.patternsByFirstByte[text[0]] = append(m.patternsByFirstByte[text[0]], added)
		return added
	}
	for _, rule := range rules.Keys {
		for _, spelling := range append([]string{rule.Key}, rule.Aliases...) {
			if m.spellings[spelling] == nil {
				m.spellings[spelling] = addPattern(spelling, spelling, "")
				m.spellingLengths[spelling[0]] |= 1 << (len(spelling) % 64)
			}
		}
	}
	for _, marker := range rules.Markers {
		addPattern(marker.Key, marker.Text, marker.Kind)
	}
	m.prefilter.build(patterns)
	for text, spelling := range m.spellings {
		spelling.holdsSubject = len(m.AppendSubjects(nil, &record.Row{Name: []byte(text)})) > 0
	}
	return m, nil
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
