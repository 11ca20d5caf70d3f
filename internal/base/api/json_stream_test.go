package api

import (
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// writeSizeRecorder records the size of its largest Write.
type writeSizeRecorder struct {
	*httptest.ResponseRecorder
	maxWriteBytes int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.maxWriteBytes = max(r.maxWriteBytes, len(data))
	return r.ResponseRecorder.Write(data)
}

func TestJSONStreamSendsWhatMarshalReturnsInPieces(t *testing.T) {
	for _, repeatCount := range []int{0, 1, 300_000} {
		text := strings.Repeat("\x00é€😀\xff\x80\"", repeatCount)
		values := []map[string]string{{}, {"b": text, text: "a"}}
		recorder := &writeSizeRecorder{ResponseRecorder: httptest.NewRecorder()}
		require.NoError(t, WriteJSONStream(recorder, func(s *JSONStream) {
			AddJSONArray(s, values, func(value *map[string]string) { s.AddStringMap(*value) })
		}))
		expected, err := json.Marshal(values)
		require.NoError(t, err)
		if recorder.Body.String() != string(expected)+"\n" || recorder.maxWriteBytes > 2*streamBufferBytes || recorder.Header().Get("Content-Type") != "application/json" {
			t.Errorf("%d bytes in writes of up to %d, expected the %d of json.Marshal in smaller ones", recorder.Body.Len(), recorder.maxWriteBytes, len(expected)+1)
		}
	}
}
