package node

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func encodeBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

// postExpectingText posts body to path under /api/v1. The response must have expectedStatus and contain expectedText.
func (c *testCluster) postExpectingText(path, body string, expectedStatus int, expectedText string) {
	c.t.Helper()
	if _, response := c.sendRequest("a", http.MethodPost, "/api/v1"+path, body, expectedStatus); !strings.Contains(string(response), expectedText) {
		c.t.Errorf("POST %s with %s = %s, expected %q in it", path, body, response, expectedText)
	}
}

// expectRefusalOnEveryRoute sends request to each route that files erasures.
func (c *testCluster) expectRefusalOnEveryRoute(request, expectedCause string) {
	c.t.Helper()
	c.postExpectingText("/erasures", request, http.StatusBadRequest, expectedCause)
	c.postExpectingText("/erasures/batch", `{"requests": [`+request+`]}`, http.StatusAccepted, expectedCause)
	c.postExpectingText("/erasures/file", `{"content": "`+encodeBase64(request)+`"}`, http.StatusOK, expectedCause)
}

func (c *testCluster) expectLedgerHead(expected uint64) {
	c.t.Helper()
	_, response := c.sendRequest("a", http.MethodGet, "/api/v1/cluster", "", http.StatusOK)
	if actual := decodeJSON[client.Cluster](c.t, response).ErasureSequence; actual != expected {
		c.t.Errorf("erasure_sequence = %d, expected %d", actual, expected)
	}
}

func formatErasureRequest(key, value, members string) string {
	return fmt.Sprintf(`{"subjects": [{"key": %q, "value": %q}]%s}`, key, value, members)
}

func TestNewKeyNeedsTheAdminScope(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admin := startTestCluster(t)
		_, created := admin.sendRequest("a", http.MethodPost, "/api/v1/tokens", `{"name": "officer", "scopes": ["erase"], "lifetime": "1h"}`, http.StatusCreated)
		officer := *admin
		officer.token = decodeJSON[token.Created](t, created).Token
		request := formatErasureRequest("driver.id", "d-1", `, "allow_new_key": true`)
		officer.expectRefusalOnEveryRoute(request, "the scope admin")
		officer.postExpectingText("/erasures/file", `{"content": "`+encodeBase64("user.id\nr-1")+`", "dry_run": true, "count_matches": true}`, http.StatusForbidden, "the scope query")
		admin.expectLedgerHead(0)
		admin.postExpectingText("/erasures", request, http.StatusAccepted, `"sequence":2`)
		officer.postExpectingText("/erasures", request, http.StatusAccepted, `"sequence":3`)
	})
}

func TestRequestsThatNameNoSinglePersonAreRefused(t *testing.T) {
	const overrides = `, "allow_new_key": true, "literal": true`
	for name, causes := range map[string]map[string]string{
		"system keys": {
			formatErasureRequest("service.name", "trip-api", overrides): "identifies no single person",
			formatErasureRequest("ServiceName", "trip-api", overrides):  "identifies no single person",
		},
		"field names": {
			formatErasureRequest("trace_id", testTraceID, overrides): "name of a record field",
			formatErasureRequest("traceId", testTraceID, overrides):  "name of a record field",
		},
		"swapped key and value": {
			formatErasureRequest("ada@example.com", "contact", overrides):     "looks like an identifier",
			formatErasureRequest("ada", "user.id", `, "allow_new_key": true`): "set literal",
		},
		"placeholders": {
			formatErasureRequest("user.id", "null", ""):                               "placeholder",
			formatErasureRequest("driver.id", "undefined", `, "allow_new_key": true`): "placeholder",
		},
		"text around identifiers": {
			formatErasureRequest("user.id", "r-2; r-3", ""):                 "several identifiers",
			formatErasureRequest("user.email", "Ada <ada@example.com>", ""): "email address alone",
		},
		"identifier as reference": {
			formatErasureRequest("user.id", "r-1", `, "reference": "grace@example.com", "literal": true`): "reference looks like an identifier",
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t)
				for request, expectedCause := range causes {
					c.expectRefusalOnEveryRoute(request, expectedCause)
				}
				c.postExpectingText("/erasures", formatErasureRequest("user.id", "null", `, "literal": true`), http.StatusAccepted, `"sequence":1,`)
			})
		})
	}
}

func TestRulesRefuseKeysThatNameNoSinglePerson(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.postExpectingText("/rules", `{"keys": [{"key": "trace_id"}]}`, http.StatusBadRequest, "keys[0].key is the name of a record field")
		c.postExpectingText("/rules", `{"keys": [{"key": "user.id", "aliases": ["rider", "k8s.pod.name"]}]}`, http.StatusBadRequest, "keys[0].aliases[1] identifies no single person")
		c.expectLedgerHead(0)
	})
}

func TestStoredFieldKeyDoesNotHideTheField(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		// The ledger command accepts any key, as it did when the API had no check.
		addRules := transport.NewMethod[map[string]client.Rules, client.RuleSet]("erasure.add_rules")
		_, err := control.Call(t.Context(), c.member.controlClient, addRules, &map[string]client.Rules{"addition": {Keys: []client.KeyRule{{Key: "trace_id"}}}})
		require.NoError(t, err)
		c.sendRequest("a", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
		time.Sleep(10 * time.Second)
		for operator, expectedCount := range map[string]string{"eq": `"count":1,`, "ne": `"count":0,`} {
			c.postExpectingText("/count", `{"signal": "traces", "filters": [{"key": "trace_id", "op": "`+operator+`", "value": "`+testTraceID+`"}]}`, http.StatusOK, expectedCount)
		}
		c.expectRefusalOnEveryRoute(formatErasureRequest("trace_id", testTraceID, ""), "name of a record field")
		c.postExpectingText("/rules", `{"keys": [{"key": "trace_id"}, {"key": "driver.id"}]}`, http.StatusOK, `"version":2`)
	})
}
