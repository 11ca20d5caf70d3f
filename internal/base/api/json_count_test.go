package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDecodeJSONRefusesManyValuesBeforeItDecodesThem(t *testing.T) {
	for body, isValid := range map[string]bool{
		`{"a":[` + strings.Repeat("{},", minElementLimit-1) + "{}]}":                       true,
		`{"a":[` + strings.Repeat("{},", minElementLimit) + "{}]}":                         false,
		`{"a":[{` + strings.Repeat(`"":0,`, membersPerElement*minElementLimit) + `"":0}]}`: false,
		`{"a":[{"` + strings.Repeat(`\"[,`, minElementLimit) + `":0}]}`:                    true,
	} {
		var value struct{ A []map[string]int }
		err := DecodeJSON(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), 1<<20, &value)
		if isValid != (err == nil) || !isValid && (!status.Is(err, status.InvalidArgument) || value.A != nil) {
			t.Errorf("%.20s of %d bytes: %d elements and the error %v, expected valid = %t", body, len(body), len(value.A), err, isValid)
		}
	}
}

func FuzzJSONCounter(f *testing.F) {
	f.Add([]byte(`{"a\\":[1,"\",",[],{"b":[ ]}] , "c":{}}`), 4)
	f.Add([]byte(`],,[}a`), 1)
	f.Fuzz(func(t *testing.T, body []byte, splitIndex int) {
		splitIndex = min(max(splitIndex, 0), len(body))
		counter := &jsonCounter{maxElementCount: 1 << 30}
		require.NoError(t, counter.addText(body[:splitIndex]))
		require.NoError(t, counter.addText(body[splitIndex:]))
		if !json.Valid(body) {
			return
		}
		// An element is one token and a member two, apart from closing brackets and the body itself.
		decoder, expected := json.NewDecoder(bytes.NewReader(body)), int64(-1)
		decoder.UseNumber()
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			if token != json.Delim(']') && token != json.Delim('}') {
				expected++
			}
		}
		if actual := counter.elementCount + 2*counter.memberCount; actual != expected {
			t.Errorf("%d elements and %d members, expected %d tokens", counter.elementCount, counter.memberCount, expected)
		}
	})
}
