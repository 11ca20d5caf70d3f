package subject_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func convertToIntegers[Integer int8 | uint8](content []byte) (elements []any) {
	for _, element := range content {
		elements = append(elements, int64(Integer(element)))
	}
	return elements
}

// listCertainDigests returns the digests of the certain values of body.
func listCertainDigests(matcher *subject.Matcher, body any) (digests []record.SubjectDigest) {
	for _, owner := range matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)}) {
		if group := matcher.KeyGroups().GetGroup(owner.Key); group.Level == link.Identity && !group.IsUncounted {
			digests = append(digests, owner.Digest)
		}
	}
	return digests
}

func TestBytesOfAnIDNameOneRider(t *testing.T) {
	const uuid = "7c9e6679-7425-40de-944b-e07fc1f90ae7"
	matcher := newMatcher(t)
	for id, digits := range map[string]string{
		uuid: strings.ReplaceAll(uuid, "-", ""), "01ARZ3NDEKTSV4RRFFQ69G5FAV": "01563e3ab5d3d6764c61efb99302bd5b", "507f1f77bcf86cd799439011": "507f1f77bcf86cd799439011",
		"9m4e2mr0ui3e8a215n4g": "4d88e15b60f486e428412dc9",
	} {
		content, err := hex.DecodeString(digits)
		require.NoError(t, err)
		// A ULID counts as its UUID, and an xid as its ObjectId.
		if len(content) == 16 {
			digits = fmt.Sprintf("%x-%x-%x-%x-%x", content[:4], content[4:6], content[6:8], content[8:10], content[10:])
		}
		expected := []record.SubjectDigest{digestSubject(t, matcher, "user.id", digits)}
		array := convertToIntegers[uint8](content)
		buffer := []entry{{"userId", []entry{{"type", "Buffer"}, {"data", array}}}}
		for _, body := range []any{
			[]entry{{"user_id", array}}, []entry{{"user_id", content}}, []entry{{"user_id", convertToIntegers[int8](content)}}, []entry{{"user_ids", []any{array}}},
			[]entry{{"user", []entry{{"id", array}}}}, buffer, formatJSON(buffer), fmt.Sprintf("{pickup:Storgata userID:%v}", content), fmt.Sprintf("userID:%#v", content),
			fmt.Sprintf("{UserID:{Bytes:%v Valid:true}}", content), []entry{{"user", fmt.Sprintf("{ID:%v}", content)}}, "user_id: <<" + strings.Trim(formatJSON(array), "[]") + ">>",
		} {
			if actual := listCertainDigests(matcher, body); !slices.Equal(actual, expected) || !matchesBody(t, matcher, "user.id", id, body) {
				t.Errorf("%v has %d certain values or lacks the match of %s, expected %d and that match", body, len(actual), id, len(expected))
			}
		}
	}
}

func TestListOfSmallIDsIsNoBinaryID(t *testing.T) {
	matcher := newMatcher(t)
	for _, ids := range [][]byte{{12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 13}, {100, 105, 101, 102, 103, 104, 106, 107, 108, 109, 110, 111}, {2, 3, 4, 5, 6, 7, 64, 65, 128, 129, 130, 131, 132, 133, 134, 135}} {
		for _, body := range []any{[]entry{{"user_id", convertToIntegers[uint8](ids)}}, fmt.Sprintf("user_ids=%v", ids)} {
			if count := len(listCertainDigests(matcher, body)); count != len(ids) {
				t.Errorf("%v names %d riders, expected %d", body, count, len(ids))
			}
		}
	}
}

func TestByteArrayMatchesUnderAnyKey(t *testing.T) {
	toArray := func(text string) []any { return convertToIntegers[uint8]([]byte(text)) }
	expectMatches(t, "4821300", map[bool][]any{
		true:  {[]entry{{"request", toArray(`{"user_id":4821300}`)}}, []entry{{"user", toArray(`{"id":4821300}`)}}, []entry{{"user_id", toArray(`"4821300"`)}}},
		false: {[]entry{{"request", toArray(`{"trip_id":4821300}`)}}},
	})
	matcher, content := newMatcher(t), "\x7c\x9e\x66\x79\x74\x25\x40\xde\x94\x4b\xe0\x7f\xc1\xf9\x0a\xe7"
	digest, err := matcher.DigestLookup("user.id", "7c9e6679-7425-40de-944b-e07fc1f90ae7")
	require.NoError(t, err)
	for _, value := range []any{toArray(content), []byte(content), []any{[]byte(content)}} {
		if !slices.Contains(matcher.AppendSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue([]entry{{"owner", value}})}), digest) {
			t.Errorf("owner=%v does not match its UUID", value)
		}
	}
}

func TestIDOfANamedTypeOrABaseObjectMatches(t *testing.T) {
	namedTypes := []any{[]entry{{"user_id", "unhandled: (main.UserID) 4821300"}}, []entry{{"user_ids", []any{"unhandled: (ids.ID[main.User]) 4821300"}}}, []entry{{"user_id", "value:4821300"}}}
	expectMatchesWithClasses(t, map[subject.ValueClass][]any{
		subject.ClassCertain: namedTypes,
		subject.ClassUncertain: {
			[]entry{{"user_id", `value:"4821300"`}}, []entry{{"user", "{Model:{ID:4821300} Age:7}"}}, "main.User{Model:gorm.Model{ID:4821300}}",
			"User(super=BaseEntity(id=4821300), age=7)", "User {\n  dataValues: { id: 4821300 }\n}",
		},
	}, []entry{{"trip_id", "unhandled: (main.TripID) 4821300"}}, []entry{{"user", "{Car:{Model:{ID:4821300}}}"}}, []entry{{"user", "{ID:7 Model:{ID:4821300}}"}})
	for _, body := range namedTypes {
		if count := len(listCertainDigests(newMatcher(t), body)); count != 1 {
			t.Errorf("%v names %d riders, expected 1", body, count)
		}
	}
}
