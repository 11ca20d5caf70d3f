package node

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// postLogs returns the status code and the header of the answer of host.
func (c *testCluster) postLogs(host, ingestID, contentType, body string) (int, http.Header) {
	c.t.Helper()
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+host+":4318/v1/logs", strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {contentType}}
	if ingestID != "" {
		request.Header.Set("Idempotency-Key", ingestID)
	}
	response, err := c.client.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode, response.Header
}

func TestUsedIngestIDIsAConflictForAnInvalidBodyToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		if code, _ := c.postLogs("a", "used", "application/json", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{}]}]}]}`); code != http.StatusOK {
			t.Fatalf("the first batch got %d, expected 200", code)
		}
		for _, host := range []string{"a", "b", "c", "member"} {
			for contentType, body := range map[string]string{"application/x-protobuf": "\x0a\x7f", "application/json": `{"resourceLogs":`} {
				for ingestID, expected := range map[string]int{"used": http.StatusConflict, "unused": http.StatusBadRequest} {
					if code, _ := c.postLogs(host, ingestID, contentType, body); code != expected {
						t.Errorf("invalid %s with the %s ID got %d from %s, expected %d", contentType, ingestID, code, host, expected)
					}
				}
			}
		}
	})
}
