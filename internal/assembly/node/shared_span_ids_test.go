package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestDependenciesCountCallsWhoseSpansShareAnID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverKind, clientKind = 2, 3
		c := startTestCluster(t)
		for _, span := range []struct {
			service            string
			kind, id, parentID int
		}{{"edge", serverKind, 1, 9}, {"edge", clientKind, 2, 1}, {"trips", serverKind, 2, 1}, {"payments", serverKind, 3, 2}, {"trips", clientKind, 3, 2}} {
			c.sendRequest("a", http.MethodPost, "/v1/traces", fmt.Sprintf(`{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},
				"scopeSpans":[{"spans":[{"traceId":%q,"spanId":"%016x","parentSpanId":"%016x","kind":%d,"startTimeUnixNano":"%d"}]}]}]}`,
				span.service, testTraceID, span.id, span.parentID, span.kind, time.Now().UnixNano()), http.StatusOK)
		}
		time.Sleep(10 * time.Second)
		const expected = `[{"parent":"edge","child":"trips","callCount":1},{"parent":"trips","child":"payments","callCount":1}]`
		if _, response := c.sendRequest("a", http.MethodGet, "/jaeger/api/dependencies", "", http.StatusOK); !strings.Contains(string(response), expected) {
			t.Errorf("dependencies = %s, expected %s", response, expected)
		}
	})
}
