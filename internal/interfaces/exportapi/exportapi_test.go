package exportapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestUnsatisfiableRangeIsAJSONError(t *testing.T) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.Header.Set("Range", "bytes=100-")
	http.ServeContent(&jsonErrorWriter{ResponseWriter: recorder}, request, "", time.Time{}, strings.NewReader("part"))
	var body map[string]map[string]string
	if err := json.Unmarshal(recorder.Body.Bytes(), &body); err != nil || body["error"]["code"] == "" || recorder.Code != http.StatusRequestedRangeNotSatisfiable {
		t.Fatalf("status %d with %q, expected 416 with an error object", recorder.Code, recorder.Body)
	}
}
