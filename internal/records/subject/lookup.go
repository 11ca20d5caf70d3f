package subject

import (
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/records/record"
)

// ListCoveringDigests returns the digests under which an erasure covers a subject: those of
// ListTombstones, and those under each key that was merged into key.
func (m *Matcher) ListCoveringDigests(key, value string) ([]record.SubjectDigest, error) {
	digests, err := m.ListTombstones(key, value)
	if err != nil {
		return nil, err
	}
	normalized, digesters := normalizeValue(norm.NFC.Bytes([]byte(value)), new([]byte)), m.resolveSpelling(key).digesters
	for index := range digesters {
		if digest := digesters[index].digestValue(normalized); !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests, nil
}
