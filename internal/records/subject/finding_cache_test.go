package subject_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// The caches of a scanner must not let one row change the subjects, the levels or the probe count of another.
func TestRepeatedFieldsMatchAsInANewMatcher(t *testing.T) {
	rules := newMatcher(t, subject.Rules{ExemptKeys: []string{"trip.id"}}).Rules().ApplyUpgrade(subject.Upgrade{Version: 1})
	hasTombstones := false
	createMatcher := func() *subject.Matcher {
		matcher, err := subject.NewMatcher([32]byte{}, rules)
		require.NoError(t, err)
		return matcher.WithHistory(subject.History{HasTombstone: func(record.SubjectDigest, logpos.Sequence) bool { return hasTombstones }})
	}
	padding := strings.Repeat(" ", 300) // It makes a resource large enough for the cache.
	texts := []string{"user_48213007", "/users/ada", "user_id=48213007", "fare,user_id\n7,8", "user_id=48,213,007", "charged r-1000050" + padding, "user_id=user_48213007", "email=ada@example.com" + padding}
	warm := createMatcher()
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.OneOf(rapid.SampledFrom(texts), rapid.SampledFrom(texts), rapid.SampledFrom(keyedFormats))
		attributes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) []byte {
			key := wire.AppendBytes(nil, 1, rapid.SampledFrom([]string{"note", "trip.id", "http.route", "user.id", "db.user"}).Draw(t, "key"))
			value := wire.AppendBytes(nil, 2, encodeString(strings.ReplaceAll(values.Draw(t, "value"), "$V", "48213007")))
			return wire.AppendBytes(nil, 1, slices.Concat(rapid.Permutation([][]byte{key, value}).Draw(t, "fields")...))
		}), 0, 3)
		row := record.Row{
			Signal: record.Logs, TraceID: [16]byte{1}, Body: encodeString(values.Draw(t, "body")),
			Attributes: slices.Concat(attributes.Draw(t, "attributes")...), Resource: encodeResource(slices.Concat(attributes.Draw(t, "resource")...)),
		}
		hasTombstones = rapid.Bool().Draw(t, "hasTombstones")
		probeLimit := rapid.OneOf(rapid.Just(math.MaxInt), rapid.IntRange(0, 30)).Draw(t, "probeLimit")
		fillRow := func(matcher *subject.Matcher) (subjects []record.SubjectDigest, namings []record.Naming, isRefused bool) {
			batch := record.Batch{Rows: []record.Row{row}}
			if matcher.FillNamings(&batch, &namings, probeLimit) != nil {
				return nil, nil, true
			}
			return batch.Rows[0].Subjects, namings, false
		}
		expectedSubjects, expectedNamings, expectedRefusal := fillRow(createMatcher())
		// A field is stored at its second occurrence.
		for range 3 {
			if subjects, namings, isRefused := fillRow(warm); !slices.Equal(subjects, expectedSubjects) || !slices.Equal(namings, expectedNamings) || isRefused != expectedRefusal {
				t.Fatalf("subjects %x, namings %v and refusal %t, expected %x, %v and %t", subjects, namings, isRefused, expectedSubjects, expectedNamings, expectedRefusal)
			}
		}
	})
}

// Under every probeLimit a batch is refused or has all its matches, and a refusal leaves nothing in a cache that hides a later match.
func TestProbeLimitRefusesOrKeepsEveryMatch(t *testing.T) {
	rules := newMatcher(t).Rules()
	rapid.Check(t, func(t *rapid.T) {
		texts := rapid.Custom(func(t *rapid.T) string {
			formats := rapid.SliceOfN(rapid.SampledFrom(keyedFormats), 1, 3).Draw(t, "formats")
			suffix := rapid.SampledFrom([]string{"", " ada@example.com", " user_ids=59990020 and 59990021", strings.Repeat("user_id=[(", 30)}).Draw(t, "suffix")
			return strings.ReplaceAll(strings.Join(formats, " "), "$V", "48213007") + suffix
		})
		attributes := rapid.Custom(func(t *rapid.T) []byte {
			key := rapid.OneOf(rapid.SampledFrom([]string{"note", "user.id"}), texts).Draw(t, "key")
			return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, encodeString(texts.Draw(t, "value"))))
		})
		row := record.Row{
			Signal: record.Logs, TraceID: [16]byte{1}, Body: encodeString(texts.Draw(t, "body")),
			Attributes: attributes.Draw(t, "attribute"), Resource: encodeResource(attributes.Draw(t, "resource")),
		}
		fillRows := func(matcher *subject.Matcher, probeLimit int) (digests []record.SubjectDigest, namings []record.Naming, err error) {
			batch := record.Batch{Rows: []record.Row{row, row, row}}
			err = matcher.FillNamings(&batch, &namings, probeLimit)
			return batch.Digests, namings, err
		}
		var matchers [2]*subject.Matcher
		for index := range matchers {
			matchers[index], _ = subject.NewMatcher([32]byte{}, rules) // newMatcher has validated rules.
		}
		expectedDigests, expectedNamings, _ := fillRows(matchers[0], math.MaxInt)
		for probeLimit := 0; ; probeLimit += 1 + probeLimit/32 {
			digests, namings, err := fillRows(matchers[1], probeLimit)
			if status.Is(err, status.TooLarge) {
				continue
			}
			if err != nil || !slices.Equal(digests, expectedDigests) || !slices.Equal(namings, expectedNamings) {
				t.Fatalf("probeLimit %d gives the digests %x, namings %v and error %v, expected %x and %v", probeLimit, digests, namings, err, expectedDigests, expectedNamings)
			}
			return
		}
	})
}
