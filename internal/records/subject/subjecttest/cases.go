// Package subjecttest lists each location and spelling of docs/reference/matching.md,
// with near misses, as OTLP requests. Each case has a subject of its own, so
// one cluster can run them all at once.
package subjecttest

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

const (
	// NameKey is the record attribute that holds Case.Name.
	NameKey = "test.case"
	// ServiceName is the service.name of every case.
	ServiceName = "subjecttest"
)

// Case is a request with one record, and a subject to erase.
type Case struct {
	// Name is unique within one list.
	Name   string
	Signal record.Signal
	// Request is a protobuf Export*ServiceRequest.
	Request []byte
	// Key, which may be an alias, and Value are the subject.
	Key, Value string
	// IsErased is true if erasing the subject removes the record, and false if it must survive.
	IsErased bool
	// NeedsOperatorRules is true if the case holds only once OperatorRules are added.
	NeedsOperatorRules bool
}

// OperatorRules returns the addition to the default rules that some cases need.
func OperatorRules() subject.Rules {
	return subject.Rules{
		Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"uid"}}, {Key: "driver.id", Aliases: []string{"chauffeur"}}},
		Markers: []subject.Marker{
			{Key: "user.id", Kind: subject.MarkerAfter, Text: "/riders/"},
			{Key: "user.id", Kind: subject.MarkerPrefix, Text: "rider_"},
		},
	}
}

// ListCases returns the cases with records at eventTime. Lists with different seeds have no subject in common.
func ListCases(seed uint16, eventTime time.Time) []Case {
	b := builder{seed: seed, eventTime: uint64(eventTime.UnixNano())}
	b.addLocations()
	b.addKeys()
	b.addValues()
	b.addStructures()
	b.addTexts()
	b.addKeylessValues()
	b.addOperatorRules()
	return b.cases
}

const erased, survives = true, false

type builder struct {
	seed               uint16
	eventTime          uint64
	needsOperatorRules bool
	cases              []Case
}

// getNumber returns a number of 10 digits that only the next case uses.
func (b *builder) getNumber() int64 { return 1e9 + int64(b.seed)*1e4 + int64(len(b.cases)) }

// expand replaces $N in template with getNumber, $V with the distinctive ID "r-$N", and $W
// with "7-$N", which needs its key.
func (b *builder) expand(template string) string {
	number := strconv.FormatInt(b.getNumber(), 10)
	return strings.NewReplacer("$N", number, "$V", "r-"+number, "$W", "7-"+number).Replace(template)
}

func (b *builder) addCase(name string, isErased bool, key, valueTemplate string, r *request) {
	if !isErased {
		name += "/near_miss"
	}
	attributes := r.attributeLocations[0].attributes
	*attributes = append(*attributes, newAttributes(NameKey, name)...)
	binary.BigEndian.PutUint64(r.traceID[8:], uint64(b.getNumber()))
	body, err := proto.Marshal(r.message)
	if err != nil {
		panic(fmt.Errorf("marshal case %s: %w", name, err))
	}
	b.cases = append(b.cases, Case{name, r.signal, body, key, b.expand(valueTemplate), isErased, b.needsOperatorRules})
}

// addAttributes adds a span with keysAndValues. Their strings, at any depth, are templates.
func (b *builder) addAttributes(name string, isErased bool, key, valueTemplate string, keysAndValues ...any) {
	r := newRequest("span", b.eventTime)
	*r.attributeLocations[0].attributes = newAttributes(b.expandValue(keysAndValues).([]any)...)
	b.addCase(name, isErased, key, valueTemplate, r)
}

// addBody adds a log record with body, whose strings are templates.
func (b *builder) addBody(name string, isErased bool, key, valueTemplate string, body any) {
	r := newRequest("log", b.eventTime)
	r.log.Body = newValue(b.expandValue(body))
	b.addCase(name, isErased, key, valueTemplate, r)
}

func (b *builder) expandValue(value any) any {
	switch value := value.(type) {
	case string:
		return b.expand(value)
	case []byte:
		return []byte(b.expand(string(value)))
	case entries:
		return entries(b.expandValue([]any(value)).([]any))
	case []any:
		expanded := make([]any, len(value))
		for index, element := range value {
			expanded[index] = b.expandValue(element)
		}
		return expanded
	}
	return value
}

func (b *builder) addLocations() {
	for _, requestType := range requestTypes {
		for _, variant := range []struct {
			isErased bool
			value    string
		}{{erased, "$V"}, {survives, "$V0"}} {
			for index, location := range newRequest(requestType, 0).attributeLocations {
				r := newRequest(requestType, b.eventTime)
				attributes := r.attributeLocations[index].attributes
				*attributes = append(*attributes, newAttributes("user.id", b.expand(variant.value))...)
				b.addCase("location/"+requestType+"/"+location.name, variant.isErased, "user.id", "$V", r)
			}
			for index, location := range newRequest(requestType, 0).textLocations {
				r := newRequest(requestType, b.eventTime)
				*r.textLocations[index].text = b.expand("for user_id=" + variant.value)
				b.addCase("location/"+requestType+"/"+location.name, variant.isErased, "user.id", "$V", r)
			}
		}
	}
}

func (b *builder) addKeys() {
	for _, key := range []string{"user.id", "user.email", "user.name", "user.hash", "enduser.pseudo.id", "device.id", "session.id", "app.installation.id"} {
		b.addAttributes("key/"+key, erased, key, "$V", key, "$V")
		b.addBody("key_in_text/"+key, erased, key, "$V", key+"=$V")
	}
	for _, alias := range []string{"enduser.id", "user_id", "userId"} {
		b.addAttributes("alias_in_record/"+alias, erased, "user.id", "$V", alias, "$V")
		b.addAttributes("alias_in_erasure/"+alias, erased, alias, "$V", "user.id", "$V")
		b.addBody("alias_in_text/"+alias, erased, "user.id", "$V", alias+"=$V")
	}
	for _, key := range []string{"User.Id", "USER_ID", "userid", "usr.id", "app.user.id", "parent_user_id", "currentUserID", "http.request.header.x-user-id", "user[id]", "users.0.id", "user"} {
		b.addAttributes("spelling/"+key, erased, "user.id", "$N", key, "$N")
	}
	b.addAttributes("spelling_in_erasure", erased, "SessionId", "$N", "session.previous_id", "$N")
	for _, key := range []string{"device.id", "trip.id", "id", "user.ids.count", "superuser_id", "user.id.length", "cpu.user", "users", "use_rid"} {
		b.addAttributes("other_key/"+key, survives, "user.id", "$N", key, "$N")
		b.addAttributes("other_key/"+key, erased, "user.id", "$V", key, "$V")
	}
}

func (b *builder) addValues() {
	const uuid = "abcdef01-2345-6789-abcd-ef$N"
	b.addAttributes("value/spaces_in_record", erased, "user.id", "$V", "user.id", " \t$V\n")
	b.addAttributes("value/spaces_in_erasure", erased, "user.id", " $V ", "user.id", "$V")
	b.addAttributes("value/bytes", erased, "user.id", "$V", "user.id", []byte("$V"))
	b.addAttributes("value/integer", erased, "user.id", "$N", "user.id", b.getNumber())
	b.addAttributes("value/negative_integer", erased, "user.id", "-$N", "user.id", -b.getNumber())
	b.addAttributes("value/double", erased, "user.id", "$N", "user.id", float64(b.getNumber()))
	b.addAttributes("value/uuid_in_record", erased, "device.id", uuid, "device.id", strings.ToUpper(uuid))
	b.addAttributes("value/uuid_in_erasure", erased, "user.id", strings.ToUpper(uuid), "user.id", uuid)
	b.addAttributes("value/email", erased, "user.email", "ada.$N@EXAMPLE.com", "user.email", "Ada.$N@example.COM")
	b.addAttributes("value/non_ascii_email", erased, "user.email", "åsa$N@example.com", "user.email", "Åsa$N@example.com")
	b.addAttributes("value/long", erased, "session.id", strings.Repeat("x", 2000)+"$N", "session.id", strings.Repeat("x", 2000)+"$N")
	b.addAttributes("value/fraction", survives, "user.id", "$N", "user.id", float64(b.getNumber())+0.5)
	b.addAttributes("value/leading_zero", survives, "user.id", "$N", "user.id", "0$N")
	b.addAttributes("value/letter_case", survives, "user.id", "$V", "user.id", "R-$N")
	b.addAttributes("value/hex_letter_case", survives, "user.hash", "abcdef$N", "user.hash", "ABCDEF$N")
	b.addAttributes("value/prefix", survives, "user.id", "$V", "user.id", "x$V")
	b.addAttributes("value/two_words", survives, "user.id", "$N", "user.id", "$N x")
	b.addAttributes("value/decomposed_in_record", erased, "user.name", "\u00c5sa $N", "user.name", "A\u030asa $N")
	b.addAttributes("value/wrapped", erased, "user.id", "$N", "user.id", "Optional[$N]")
	b.addAttributes("value/object_as_text", erased, "user.id", "$N", "current_user", "{Name:Ada ID:$N}")
}

func (b *builder) addStructures() {
	for _, structure := range []struct {
		name     string
		isErased bool
		entries  entries
	}{
		{"duplicate_first", erased, entries{"user.id", "$N", "user.id", "other"}},
		{"duplicate_last", erased, entries{"user.id", "other", "user.id", "$N"}},
		{"array_element", erased, entries{"user.id", []any{"other", "$N"}}},
		{"nested_array_element", erased, entries{"user.id", []any{[]any{"other", "$N"}}}},
		{"inner_key", erased, entries{"context", entries{"user.id", "$N"}}},
		{"dotted_path", erased, entries{"user", entries{"id", "$N"}}},
		{"inner_dotted_path", erased, entries{"request", entries{"user", entries{"id", "$N"}}}},
		{"path_through_array", erased, entries{"user", []any{entries{"id", "other"}, entries{"id", "$N"}}}},
		{"map_in_array", erased, entries{"passengers", []any{entries{"userId", "$N"}}}},
		{"text_in_value", erased, entries{"url.full", "https://example.com/trips?user_id=$N&page=2"}},
		{"text_in_array", erased, entries{"http.request.header.cookie", []any{"a=b; userId=$N; c=d"}}},
		{"text_in_bytes", erased, entries{"payload", []byte("\xff\x00 user_id=$N")}},
		{"text_in_key", erased, entries{"cache/user_id=$N", "hit"}},
		{"other_path", survives, entries{"trip", entries{"id", "$N"}}},
		{"longer_path", survives, entries{"user", entries{"trip", entries{"id", "$N"}}}},
		{"sibling_of_path", survives, entries{"user", entries{"age", "30"}, "id", "$N"}},
		{"pair", erased, entries{"headers", []any{"host", "a", "x-user-id", "$N"}}},
		{"labeled_pair", erased, entries{"tag", entries{"key", "user.id", "value", entries{"intValue", "$N"}}}},
		{"other_array", survives, entries{"trips", []any{"user.id", "other", "$N"}}},
	} {
		b.addAttributes("attributes/"+structure.name, structure.isErased, "user.id", "$N", structure.entries...)
		b.addBody("body/"+structure.name, structure.isErased, "user.id", "$N", structure.entries)
	}
	b.addBody("body/array", erased, "user.id", "$N", []any{"first", entries{"user.id", "$N"}})
	b.addBody("body/three_part_path", erased, "app.installation.id", "$N", entries{"app", entries{"installation", entries{"id", "$N"}}})
}

func (b *builder) addTexts() {
	matches := []string{
		`user.id=$W`, `GET /trips?user_id=$W&page=2`, `{"userId": "$W"}`, `{"userId":"$W","a":1}`, `{'user_id': '$W'}`,
		`user_id = $W`, `user_id: $W`, `user_id="$W"`, `user_id=" $W "`, `user_id $W`, `user_id => "$W"`, `params["user_id"]=$W`,
		`<userId>$W</userId>`, `/user_id/$W/trips`, `--user_id=$W`, `request.userId=$W`, `user_id=[$W]`, `user_id=“$W”`,
		`"user_id": ["other", "$W"]`, `user_id=[other, $W]`, `user_id="$W`, `user_id=other user_id=$W`,
		`{"user": {"name": "x", "id": "$W"}}`, `request {"a": {"user": [{"id": "$W"}]}`,
		`user_id=$W.`, `user_id=$W. Next`, `user_id=$W!`, `user_id=$W...`, `user_id=$W................done`, `(user_id=$W.)`, "user_id=$W\u00a0next",
		`{\"userId\":\"$W\"}`, `{\\\"userId\\\":\\\"$W\\\"}`, `"user\u005fid":"7\u002d$N"`, `line\nuser_id=$W\nline`,
		`?user_id=7%2D$N`, `next=%2Ftrips%3Fuser_id%3D$W%26a`, `user_id%253D$W`, `%7B%22userId%22%3A%22$W%22%7D`,
		`{"url":"\/trips?a=1\u0026user_id=7%2d$N"}`, `100% \ user_id=$W`,
	}
	for _, delimiter := range " \t\n()[]{}<>\"',;:&/?#|" {
		matches = append(matches, "user_id=$W"+string(delimiter)+"next")
	}
	for index, text := range matches {
		b.addBody(fmt.Sprintf("text/%d", index), erased, "user.id", "$W", text)
	}
	for index, text := range []string{
		`$N`, `rider $N arrived`, `user_id=$N0`, `user_id=x$N`, `user_id=$N-2`, `user_id=$N_2`, `user_id=$N@x`, `user_id=$N.2`, `user_id=$N!2`,
		`user_id=R-$N`, `device.id=$N`, `xuser.id=$N`, `user_ids_count=$N`, `user_id$N`, `user_id=other $N`,
		`user_id=other&trip=$N`, `user_id="$N x"`, `user_id="$N,x"`, `"userId":"$N\"x"`, `user_id=$N%30`, `{"trip": {"id": "$N"}, "user": {}}`,
	} {
		b.addBody(fmt.Sprintf("text/%d", index), survives, "user.id", "$N", text)
	}
	for index, text := range []struct {
		isErased         bool
		key, value, body string
	}{
		{erased, "user.id", "auth0|$N", "user_id=auth0|$N signed in"},
		{erased, "user.id", "urn:torvik:rider:$N", "user_id=urn:torvik:rider:$N signed in"},
		{survives, "user.id", "1|2|3|4|$N", "user_id=1|2|3|4|$N"},
		{erased, "user.id", "1:2:3:4:$N", `user_id="1:2:3:4:$N"`},
		{erased, "user.id", `a"$N`, `"userId":"a\"$N"`},
		{erased, "user.id", "$N", `{"userId":$N}`},
		{erased, "user.id", "$N", `{"userId":$N.0}`},
		{survives, "user.id", "$N", `{"userId":$N.5}`},
		{erased, "user.id", "$N==", "user_id=$N== done"},
		{erased, "user.name", "Ada $N Lovelace", "user.name=Ada $N Lovelace, signed in"},
		{erased, "user.name", "Ada $N", "?user.name=Ada+$N&a"},
		{erased, "user.name", "Åsa😀$N", `"user.name":"\u00c5sa\ud83d\ude00$N"`},
		{erased, "user.email", "ada+$N@example.com", "sent to user.email=Ada+$N@Example.com."},
		{erased, "user.email", "ada$N@example.com", "?user.email=ADA$N%40example.com"},
		{survives, "user.email", "ada$N@example.com", "user.email=ada$N@example.com.au"},
	} {
		b.addBody(fmt.Sprintf("text_value/%d", index), text.isErased, text.key, text.value, text.body)
	}
}

func (b *builder) addKeylessValues() {
	for _, requestType := range requestTypes {
		for index, location := range newRequest(requestType, 0).attributeLocations {
			r := newRequest(requestType, b.eventTime)
			attributes := r.attributeLocations[index].attributes
			*attributes = append(*attributes, newAttributes("owner", b.expand("$V"))...)
			b.addCase("keyless/"+requestType+"/"+location.name, erased, "device.id", "$V", r)
		}
		for index, location := range newRequest(requestType, 0).textLocations {
			r := newRequest(requestType, b.eventTime)
			*r.textLocations[index].text = b.expand("for $V")
			b.addCase("keyless/"+requestType+"/"+location.name, erased, "user.id", "$V", r)
		}
	}
	b.addAttributes("keyless/attribute_key", erased, "user.id", "$V", "balance.$V", "7")
	b.addBody("keyless/email", erased, "user.email", "ada.$N@example.com", "sent to <Ada.$N@Example.com>")
	b.addBody("keyless/email", survives, "user.email", "ada.$N@example.com", "sent to <b.ada.$N@example.com>")
}

func (b *builder) addOperatorRules() {
	b.needsOperatorRules = true
	b.addAttributes("operator/key", erased, "driver.id", "$N", "driver.id", "$N")
	b.addAttributes("operator/key", survives, "driver.id", "$N", "user.id", "$N")
	b.addAttributes("operator/alias", erased, "user.id", "$N", "uid", "$N")
	b.addBody("operator/alias_in_text", erased, "driver.id", "$N", "chauffeur=$N")
	b.addBody("operator/short_alias_in_text", erased, "user.id", "$N", "?uid=$N")
	b.addBody("operator/short_alias_in_text", survives, "user.id", "$N", "?uuid=$N")
	b.addAttributes("operator/after", erased, "user.id", "$N", "url.path", "/v1/riders/$N/trips")
	b.addAttributes("operator/after", survives, "user.id", "$N", "url.path", "/v1/riders/other/$N")
	b.addBody("operator/after_escaped", erased, "user.id", "$N", "next=%2Friders%2F$N")
	b.addBody("operator/prefix", erased, "user.id", "rider_~$N", "charged rider_~$N, twice")
	b.addBody("operator/prefix", survives, "user.id", "rider_~$N", "charged outrider_~$N")
	b.addAttributes("operator/prefix_as_value", erased, "user.id", "rider_~$N", "messaging.kafka.message.key", "rider_~$N")
}
