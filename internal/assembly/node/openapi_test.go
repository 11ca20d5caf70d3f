package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	testTraceID = "5b8efff798038103d269b633813fc60c"
	testSpan    = `{"resourceSpans": [{"scopeSpans": [{"spans": [{"traceId": "` + testTraceID + `", "spanId": "eee19b7ec3c1b174",
		"attributes": [{"key": "user.id", "value": {"stringValue": "r-1"}}]}]}]}]}`
)

// testCluster is three nodes with every role and the query node "member", with an admin token.
type testCluster struct {
	t       *testing.T
	network *simnet.Network
	first   *node
	member  *node
	client  *http.Client
	token   string
}

func startTestCluster(t *testing.T, edits ...func(*Options)) *testCluster {
	network, secret := simnet.New(1), security.GenerateSecret()
	first := startSecuredNode(t, network, "a", cluster.AllRoles, secret, edits...)
	startSecuredNode(t, network, "b", cluster.AllRoles, secret, edits...)
	startSecuredNode(t, network, "c", cluster.AllRoles, secret, edits...)
	member := startSecuredNode(t, network, "member", []cluster.Role{cluster.RoleQuery}, secret, edits...)
	time.Sleep(20 * time.Second)
	claims, err := token.NewClaims("test", api.AllScopes, time.Now(), 0)
	if err != nil {
		t.Fatal(err)
	}
	return &testCluster{t: t, network: network, first: first, member: member, client: newTLSClient(t, network, secret), token: token.NewSigner(secret).Sign(claims)}
}

// sendRequest returns the media type and the body of the answer of host, which must have expectedStatus.
func (c *testCluster) sendRequest(host, method, path, body string, expectedStatus int) (mediaType string, reply []byte) {
	c.t.Helper()
	request, _ := http.NewRequestWithContext(c.t.Context(), method, "https://"+host+":4318"+path, strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {"application/json"}}
	response, err := c.client.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	if reply, err = io.ReadAll(response.Body); err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("%s %s = %d %s, %v, expected %d", method, path, response.StatusCode, reply, err, expectedStatus)
	}
	mediaType, _, _ = mime.ParseMediaType(response.Header.Get("Content-Type"))
	return mediaType, reply
}

// apiChecker validates requests and answers against the OpenAPI document.
type apiChecker struct {
	*testCluster
	// operations is keyed by route pattern. calledPatterns is the set of those that were called.
	operations     map[string]*openapi3.Operation
	calledPatterns map[string]bool
}

// loadOperations returns the operations of the document. Their schemas refuse undocumented members.
func loadOperations(t *testing.T) map[string]*openapi3.Operation {
	document, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, schema := range document.Components.Schemas {
		if len(schema.Value.Properties) > 0 && schema.Value.AdditionalProperties.Has == nil {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	operations := map[string]*openapi3.Operation{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			operations[method+" "+path] = operation
		}
	}
	return operations
}

func (c *apiChecker) validateBody(pattern string, content openapi3.Content, mediaType string, body []byte) {
	c.t.Helper()
	if content[mediaType] == nil {
		c.t.Fatalf("%s: the media type %q is not documented", pattern, mediaType)
	}
	if mediaType != "application/json" {
		return
	}
	var value any
	err := json.Unmarshal(body, &value)
	if err == nil {
		err = content[mediaType].Schema.Value.VisitJSON(value, openapi3.EnableFormatValidation())
	}
	if err != nil {
		c.t.Errorf("%s: %s: %v", pattern, bytes.TrimSpace(body), err)
	}
}

// callOperation sends body to pattern, with pathValues for its wildcards, and returns the answer.
func (c *apiChecker) callOperation(pattern, body string, expectedStatus int, pathValues ...any) []byte {
	c.t.Helper()
	operation := c.operations[pattern]
	method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "%v"), " ")
	mediaType, reply := c.sendRequest("a", method, fmt.Sprintf(path, pathValues...), body, expectedStatus)
	c.calledPatterns[pattern] = true
	response := operation.Responses.Status(expectedStatus)
	if response == nil {
		response = operation.Responses.Default()
	}
	c.validateBody(pattern, response.Value.Content, mediaType, reply)
	if body != "" && expectedStatus < http.StatusBadRequest {
		c.validateBody(pattern, operation.RequestBody.Value.Content, "application/json", []byte(body))
	}
	return reply
}

func decodeJSON[Value any](t *testing.T, encoded []byte) (value Value) {
	if err := json.Unmarshal(encoded, &value); err != nil {
		t.Fatal(err)
	}
	return value
}

func (c *apiChecker) checkRoutes() {
	// These routes are not part of the native API.
	foreignPattern := regexp.MustCompile(`(^| )/(v1/|jaeger/|prometheus/|loki/|console/|debug/|\{\$\})`)
	actualScopes, documentedScopes := map[string]any{}, map[string]any{}
	for _, route := range c.first.mux.ListRoutes() {
		if !foreignPattern.MatchString(route.Pattern) {
			actualScopes[route.Pattern] = string(cmp.Or(route.Scope, "none"))
		}
		for _, parameter := range cmp.Or(c.operations[route.Pattern], new(openapi3.Operation)).Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery && !slices.Contains(route.ParameterNames, parameter.Value.Name) {
				c.t.Errorf("%s refuses the documented parameter %s", route.Pattern, parameter.Value.Name)
			}
		}
	}
	for pattern, operation := range c.operations {
		documentedScopes[pattern] = operation.Extensions["x-scope"]
		if isPublic := operation.Security != nil; isPublic != (documentedScopes[pattern] == "none") {
			c.t.Errorf("%s: security contradicts x-scope", pattern)
		}
	}
	if !maps.Equal(actualScopes, documentedScopes) {
		c.t.Fatalf("the routes and their scopes are\n%v\nand docs/openapi.yaml has\n%v", actualScopes, documentedScopes)
	}
}

func (c *apiChecker) checkReads() (exportID, partID string) {
	const selection = `"signal": "traces", "start": "1970-01-01T00:00:00Z", "end": "2100-01-01T00:00:00Z", "filters": [{"key": "user.id", "op": "eq", "value": "r-1"}]`
	c.sendRequest("a", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
	time.Sleep(10 * time.Second)
	c.callOperation("POST /api/v1/query", `{`+selection+`, "limit": 1, "cursor": null, "allow_partial": true}`, 200)
	c.callOperation("POST /api/v1/query", `{"signal": "unknown"}`, 400)
	c.callOperation("POST /api/v1/count", `{"signal": "logs"}`, 200)
	c.callOperation("POST /api/v1/count", `{`+selection+`, "group_by": ["name", "absent"], "step": "1h", "allow_partial": true}`, 200)
	c.callOperation("POST /api/v1/count", `{"signal": "traces", "measure": "duration_ms", "allow_partial": true, "partial_timeout": "9s"}`, 200)
	c.callOperation("POST /api/v1/query", `{"signal": "traces", "order": "slowest"}`, 200)
	c.callOperation("POST /api/v1/keys", `{"signal": "traces"}`, 200)
	c.callOperation("GET /api/v1/traces/{trace_id}", "", 200, testTraceID)

	c.callOperation("GET /api/v1/exports", "", 200)
	exportID = decodeJSON[client.Export](c.t, c.callOperation("POST /api/v1/exports", `{`+selection+`, "format": "parquet", "rows_per_second": 100, "rows_per_part": 100}`, 202)).ID
	time.Sleep(5 * time.Second)
	partID = path.Base(decodeJSON[client.Export](c.t, c.callOperation("GET /api/v1/exports/{id}", "", 200, exportID)).Parts[0].URL)
	c.callOperation("GET /api/v1/exports/{id}/parts/{part}", "", 200, exportID, partID)
	c.callOperation("GET /api/v1/exports", "", 200)
	return exportID, partID
}

// checkErasures blocks an erasure on a node and attests that node, so that no list of the answers is empty.
func (c *apiChecker) checkErasures() {
	c.callOperation("GET /api/v1/erasures", "", 200)
	c.callOperation("POST /api/v1/erasures/file", `{"content": "`+encodeBase64("r-1")+`", "default_key": "user.id", "dry_run": true, "count_matches": true, "find_related": true}`, 200)
	c.network.Isolate("member")
	id := decodeJSON[client.Erasure](c.t, c.callOperation("POST /api/v1/erasures",
		`{"subjects": [{"key": "user.id", "value": "r-1"}], "reference": "CASE-1", "allow_new_key": false, "literal": false, "idempotency_key": "first"}`, 202)).ID
	for range 2 {
		c.callOperation("POST /api/v1/erasures/batch", `{"requests": [{"subjects": [{"key": "user.id", "value": 42}], "idempotency_key": "second"}, {"subjects": []}]}`, 202)
		c.callOperation("POST /api/v1/erasures/file", `{"content": "`+encodeBase64("r-2\tCASE-2\nr-2\tCASE-2\nnull\n")+`", "default_key": "user.id"}`, 200)
		c.callOperation("POST /api/v1/erasures/file", `{"content": "`+encodeBase64("Rider\nr-3\n")+`", "columns": {"Rider": "user.id"}, "ignore_other_columns": true,
			"reference": "CASE-3", "literal": true, "allow_new_key": true, "dry_run": true, "count_matches": true, "offset": 0, "limit": 1}`, 200)
	}
	time.Sleep(10 * time.Second)
	blocked := decodeJSON[client.Erasure](c.t, c.callOperation("GET /api/v1/erasures/{id}", "", 200, id))
	if actual, expected := blocked.Progress["reader"], (client.ConsumerProgress{AcknowledgedCount: 3, ConsumerCount: 4}); actual != expected {
		c.t.Errorf("the progress of the readers is %+v, expected %+v", actual, expected)
	}
	c.callOperation("GET /api/v1/erasures/{id}/receipt", "", 409, id)
	c.callOperation("POST /api/v1/cluster/safe-to-stop", fmt.Sprintf(`{"nodes": [%q]}`, blocked.Blockers[0].NodeID), 200)
	c.callOperation("POST /api/v1/nodes/{id}/decommission", `{"disk_destroyed": true, "disk_fate": "destroyed", "disk_encrypted": true, "attested_by": "ops"}`, 200, blocked.Blockers[0].NodeID)
	time.Sleep(5 * time.Second)
	c.callOperation("GET /api/v1/erasures/{id}/receipt", "", 200, id)
	c.sendRequest("a", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
	c.callOperation("GET /api/v1/erasures/{id}/drops", "", 200, id)
	c.callOperation("POST /api/v1/erasures/lookup", `{"subjects": [{"key": "user.id", "value": 42}]}`, 200)
	for _, path := range []string{"/api/v1/erasures/drops", "/api/v1/erasures/summary", "/api/v1/receipts"} {
		c.callOperation("GET "+path, "", 200)
	}
	c.callOperation("GET /api/v1/erasures", "", 200)
	c.callOperation("POST /api/v1/rules", `{"keys": [{"key": "user.id", "aliases": ["rider_id"]}], "markers": [{"key": "user.id", "kind": "after", "text": "/riders/"}]}`, 200)
}

func (c *apiChecker) checkAdministration() {
	c.callOperation("GET /api/v1/tokens", "", 200)
	created := decodeJSON[token.Created](c.t, c.callOperation("POST /api/v1/tokens", `{"name": "gateway", "scopes": ["ingest"], "lifetime": "1h"}`, 201))
	c.callOperation("DELETE /api/v1/tokens/{id}", "", 200, created.ID)
	c.callOperation("DELETE /api/v1/tokens/{id}", "", 200, created.ID^1)
	c.callOperation("PUT /api/v1/rider-services/{name}", "", 200, "rider-app")
	c.callOperation("PUT /api/v1/rider-services/{name}", "", 400, "unknown_service:java")
	c.callOperation("GET /api/v1/rider-services", "", 200)
	c.callOperation("DELETE /api/v1/rider-services/{name}", "", 200, "rider-app")
	c.callOperation("POST /api/v1/ingest/token-limits", `{"name": "gateway", "records_per_second": 1000}`, 200)
	c.callOperation("POST /api/v1/ingest/service-drops", `{"name": "debug"}`, 200)
	c.sendRequest("a", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
	c.callOperation("GET /api/v1/ingest/traffic", "", 200)
	rules := decodeJSON[client.IngestRules](c.t, c.callOperation("GET /api/v1/ingest/rules", "", 200))
	c.callOperation("DELETE /api/v1/ingest/token-limits/{digest}", "", 200, rules.TokenLimits[0].Digest)
	c.callOperation("DELETE /api/v1/ingest/service-drops/{digest}", "", 200, rules.ServiceDrops[0].Digest)
	c.callOperation("POST /api/v1/compact", "", 202)
	c.callOperation("POST /api/v1/cluster/settings", `{"retention": "24h"}`, 409)
	c.callOperation("POST /api/v1/cluster/settings", `{"retention": "800h"}`, 200)
	c.callOperation("GET /api/v1/cluster", "", 200)
	c.callOperation("POST /api/v1/cluster/finalize-upgrade", "", 200)
	c.callOperation("POST /api/v1/partitions", `{"count": 4}`, 200)

	// A recovery needs lost replicas, so its answer is checked on the type that the handler encodes.
	const recoverPattern = "POST /api/v1/partitions/{id}/recover"
	c.callOperation(recoverPattern, "", 409, 0)
	recovery, _ := json.Marshal(client.Recovery{Seed: "a", MayBeLostAfter: new(uint64), LostThrough: new(uint64)})
	c.validateBody(recoverPattern, c.operations[recoverPattern].Responses.Status(200).Value.Content, "application/json", recovery)

	for _, path := range []string{"/api/v1/tokens", "/api/v1/audit", "/api/v1/cluster", "/api/v1/routing", "/api/v1/rules", "/api/v1/receipt-key", "/healthz", "/readyz", "/metrics"} {
		c.callOperation("GET "+path, "", 200)
	}
}

func TestOpenAPIDocumentMatchesHandlers(t *testing.T) {
	operations := loadOperations(t)
	synctest.Test(t, func(t *testing.T) {
		c := &apiChecker{testCluster: startTestCluster(t), operations: operations, calledPatterns: map[string]bool{}}
		c.checkRoutes()
		exportID, partID := c.checkReads()
		c.checkErasures()
		c.callOperation("GET /api/v1/exports/{id}/parts/{part}", "", 410, exportID, partID)
		c.callOperation("DELETE /api/v1/exports/{id}", "", 200, exportID)
		c.checkAdministration()
		c.checkLedger()
		for _, pattern := range slices.Sorted(maps.Keys(operations)) {
			if !c.calledPatterns[pattern] {
				t.Errorf("no answer of %s was validated", pattern)
			}
		}
	})
}
