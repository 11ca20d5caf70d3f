package node

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// formatServiceLogs returns a resource of service with count records of the trace with the number trace. An empty rider is absent.
func formatServiceLogs(service string, trace int, rider string, count int) string {
	logRecord := fmt.Sprintf(`{"timeUnixNano":"1","traceId":"%032x"`, trace)
	if rider != "" {
		logRecord += fmt.Sprintf(`,"attributes":[{"key":"user.id","value":{"stringValue":%q}}]`, rider)
	}
	return fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},"scopeLogs":[{"logRecords":[%s]}]}`,
		service, strings.TrimSuffix(strings.Repeat(logRecord+"},", count), ","))
}

// postResources returns the response of host, or the status code 0 if the connection fails.
func (c *restorableCluster) postResources(host, bearerToken, ingestID string, resources ...string) (statusCode int, header http.Header, text string) {
	body := strings.NewReader(`{"resourceLogs":[` + strings.Join(resources, ",") + `]}`)
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+host+":4318/v1/logs", body)
	request.Header = http.Header{"Authorization": {"Bearer " + bearerToken}, "Content-Type": {"application/json"}, "Idempotency-Key": {ingestID}}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, nil, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(content)
}

func (c *restorableCluster) requireResponse(expectedText, ingestID string, resources ...string) {
	c.t.Helper()
	if statusCode, _, body := c.postResources("b", c.adminToken, ingestID, resources...); statusCode != http.StatusOK || !strings.Contains(body, expectedText) {
		c.t.Fatalf("batch %s got %s, expected 200 with %s", ingestID, body, expectedText)
	}
}

// changeRules returns the rules of a call of the client once every node has them.
func (c *restorableCluster) changeRules(rules *client.IngestRules, err error) *client.IngestRules {
	c.t.Helper()
	require.NoError(c.t, err)
	time.Sleep(3 * time.Second)
	return rules
}

func TestDroppedRecordsAreRejectedAndStillLinkTheirTraces(t *testing.T) {
	runWithAndWithoutRounds(t, func(t *testing.T, c configuredCluster) {
		const twoRejected = `"rejectedLogRecords":"2","errorMessage":"some records were not stored: 2 dropped because an operator`
		earlier := formatServiceLogs("noisy", 1, "", 1)
		c.requireResponse("{}", "earlier", earlier)
		rules := c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "noisy"}))
		c.requireResponse("{}", "earlier", earlier)

		// Only dropped records name r-1 and r-2. Their traces have other records in the same batch, before it and after it.
		mixed := []string{formatServiceLogs("trips", 2, "", 3), formatServiceLogs("noisy", 2, "r-1", 2), formatServiceLogs("trips", 9, "r-9", 1)}
		c.requireResponse(twoRejected, "mixed", mixed...)
		c.requireResponse("{}", "before", formatServiceLogs("trips", 3, "", 4))
		c.requireResponse(twoRejected, "only dropped", formatServiceLogs("noisy", 3, "r-2", 2))
		c.requireResponse("{}", "after", formatServiceLogs("trips", 3, "", 5))
		traffic, err := c.admin.GetIngestTraffic(t.Context(), 10)
		if require.NoError(t, err); len(traffic.Services) != 2 || traffic.Services[1].Name != "noisy" || traffic.Services[1].RecordsPerSecond.Dropped == 0 {
			t.Errorf("the traffic is %+v, expected trips, and noisy with dropped records", traffic.Services)
		}
		time.Sleep(10 * time.Second)
		c.requireLogCount(14)
		c.eraseSubject("user.id", "r-1", "first")
		c.requireLogCount(11)

		// The rule and the first responses outlast a restart, and the responses also the rule.
		c.restartNodes(restorableHosts...)
		c.eraseSubject("user.id", "r-2", "second")
		c.requireLogCount(2)
		c.requireResponse("1 dropped because they match an erased subject; 2 dropped because an operator", "both",
			formatServiceLogs("noisy", 4, "r-1", 1), formatServiceLogs("noisy", 5, "", 2))
		c.changeRules(c.admin.LiftServiceDrop(t.Context(), rules.ServiceDrops[0].Digest))
		c.requireResponse(twoRejected, "mixed", mixed...)
		c.requireResponse("{}", "lifted", formatServiceLogs("noisy", 6, "", 1))
		time.Sleep(10 * time.Second)
		c.requireLogCount(3)
	})
}

func TestSubjectInAServiceNameReachesNoMetricOrAuditEvent(t *testing.T) {
	runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
		const rider, service = "77113355", "phone-77113355"
		digest := c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: service})).ServiceDrops[0].Digest
		readLists := func() string {
			c.requireResponse("dropped", fmt.Sprint(time.Now()), formatServiceLogs(service, 1, "", 1))
			return string(c.fetchBody("/api/v1/ingest/traffic")) + string(c.fetchBody("/api/v1/ingest/rules"))
		}
		if lists := readLists(); strings.Count(lists, service) != 2 {
			t.Errorf("the traffic and the rules are %s, expected the name in both", lists)
		}
		var metrics string
		for _, host := range restorableHosts {
			c.admin = c.newHostClient(host)
			metrics += string(c.fetchBody("/metrics"))
		}
		if expected := fmt.Sprintf(`tombline_ingest_service_records_total{result="dropped",service_digest=%q} 1`, digest); !strings.Contains(metrics, expected) {
			t.Errorf("the metrics lack %s", expected)
		}
		events := string(c.fetchBody("/api/v1/audit?action=service.drop"))
		if !strings.Contains(events, digest) || strings.Contains(events+metrics, rider) {
			t.Errorf("the audit events are %s, expected the digest, and the name neither there nor in a metric", events)
		}
		c.eraseSubject("user.id", rider, "first")
		if lists := readLists(); strings.Contains(lists, rider) || strings.Count(lists, digest) != 2 {
			t.Errorf("after the erasure, the traffic and the rules are %s, expected only the digest", lists)
		}
	})
}

// measureRate sends batches of 100 through hosts for duration, from senders that obey Retry-After, and returns the stored records a second.
func (c *restorableCluster) measureRate(bearerToken string, duration time.Duration, hosts ...string) float64 {
	const batchSize = 100
	var storedCount atomic.Int64
	var senders sync.WaitGroup
	start := time.Now()
	for sender := range 2 * len(hosts) {
		senders.Go(func() {
			for index := 0; time.Since(start) < duration; index++ {
				statusCode, header, body := c.postResources(hosts[sender%len(hosts)], bearerToken, fmt.Sprint(start, sender, index), formatServiceLogs("trips", 1, "", batchSize))
				delay := 100 * time.Millisecond
				if statusCode == http.StatusOK {
					storedCount.Add(batchSize)
				} else if strings.Contains(body, "has limited this token") {
					seconds, err := strconv.Atoi(header.Get("Retry-After"))
					if delay = time.Duration(seconds) * time.Second; err != nil || statusCode != http.StatusServiceUnavailable {
						c.t.Errorf("a limited request got %d and %v, expected 503 with Retry-After", statusCode, header)
					}
				}
				time.Sleep(delay)
			}
		})
	}
	senders.Wait()
	return float64(storedCount.Load()) / duration.Seconds()
}

func TestTokenLimitIsThatOfTheWholeCluster(t *testing.T) {
	runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
		const limit = 300
		created := c.createToken(api.ScopeIngest)
		rules := c.changeRules(c.admin.LimitToken(t.Context(), client.TokenLimitRequest{Name: created.Name, RecordsPerSecond: limit}))
		for _, hosts := range [][]string{{"c"}, restorableHosts} {
			if rate := c.measureRate(created.Token, 40*time.Second, hosts...); rate < 0.9*limit || rate > 1.15*limit {
				t.Errorf("through %v, %.0f records a second were stored, expected about %d", hosts, rate, limit)
			}
		}
		traffic, err := c.admin.GetIngestTraffic(t.Context(), 10)
		if require.NoError(t, err); len(traffic.Tokens) != 1 || traffic.Tokens[0].Digest != rules.TokenLimits[0].Digest || traffic.Tokens[0].RequestsPerSecond.Limited == 0 {
			t.Errorf("the traffic is %+v, expected the token with limited requests", traffic.Tokens)
		}
		if rate := c.measureRate(c.adminToken, 2*time.Second, "a"); rate < 4*limit {
			t.Errorf("another token has stored %.0f records a second, expected no limit", rate)
		}
		c.changeRules(c.admin.LiftTokenLimit(t.Context(), rules.TokenLimits[0].Digest))
		if rate := c.measureRate(created.Token, 2*time.Second, "a"); rate < 4*limit {
			t.Errorf("without its limit, the token has stored %.0f records a second", rate)
		}
		var audit struct{ Events []struct{ Action string } }
		if require.NoError(t, json.Unmarshal(c.fetchBody("/api/v1/audit?target="+rules.TokenLimits[0].Digest), &audit)); fmt.Sprint(audit.Events) != "[{token.lift_limit} {token.limit}]" {
			t.Errorf("the audit events are %v, expected the limit and its end", audit.Events)
		}
	})
}

func TestIngestRulesNeedTheSecondClusterVersion(t *testing.T) {
	runConfiguredCluster(t, withVersions(1, 1), func(t *testing.T, c configuredCluster) {
		c.configure = nil
		c.restartNodes(restorableHosts...)
		request := client.ServiceDropRequest{Name: "noisy"}
		if _, err := c.admin.DropService(t.Context(), request); !client.HasStatus(err, http.StatusConflict) || !strings.Contains(err.Error(), "finalize") {
			t.Fatalf("DropService() = %v, expected a 409 that names the finalization", err)
		}
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		c.changeRules(c.admin.DropService(t.Context(), request))
	})
}

func TestRecoveredControllerAdoptsTheIngestRules(t *testing.T) {
	runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
		digest := c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "trips"})).ServiceDrops[0].Digest
		staleDisk := c.nodes["a"].stop()
		time.Sleep(10 * time.Second)
		c.changeRules(c.newHostClient("b").LiftServiceDrop(t.Context(), digest))
		c.nodes["b"].stop()
		c.nodes["c"].stop()
		c.recoverController("a", cluster.AllRoles, staleDisk, restorableHosts...)
		time.Sleep(20 * time.Second)
		c.restartNodes("b", "c")
		time.Sleep(time.Minute)
		c.requireResponse("{}", "after the recovery", formatServiceLogs("trips", 1, "", 1))
	})
}
