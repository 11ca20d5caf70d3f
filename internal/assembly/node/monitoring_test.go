package node

import (
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestNodesExportTheMonitoredMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		// A labeled metric appears with its first observation.
		c.sendRequest("a", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
		c.sendRequest("a", http.MethodPost, "/api/v1/count", `{"signal": "traces"}`, http.StatusOK)
		_, body := c.sendRequest("a", http.MethodPost, "/api/v1/tokens", `{"name": "expiring", "scopes": ["query"], "lifetime": "1h"}`, http.StatusCreated)
		c.token = decodeJSON[struct{ Token string }](t, body).Token
		c.sendRequest("a", http.MethodGet, "/api/v1/cluster", "", http.StatusOK)
		time.Sleep(time.Second)
		var exported string
		for _, host := range []string{"a", "b", "c"} {
			_, reply := c.sendRequest(host, http.MethodGet, "/metrics", "", http.StatusOK)
			exported += string(reply)
		}
		namePattern := regexp.MustCompile(`\b(tombline|process)_\w+`)
		for _, path := range []string{"deploy/prometheus/alerts.yaml", "deploy/grafana/dashboard.json", "docs/operations/runbook.md", "docs/operations/deployment.md"} {
			for _, name := range namePattern.FindAllString(readRepositoryFile(t, path), -1) {
				if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
					t.Errorf("%s names the metric %s, which no node exports", path, name)
				}
			}
		}
	})
}

func TestDashboardQueriesParse(t *testing.T) {
	dashboard := decodeJSON[struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}](t, []byte(readRepositoryFile(t, "deploy/grafana/dashboard.json")))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if _, err := parser.NewParser(parser.Options{}).ParseExpr(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")); err != nil {
				t.Errorf("%s: %v", target.Expr, err)
			}
		}
	}
}

func TestEachAlertHasTestAndRunbookSection(t *testing.T) {
	runbook, tests := readRepositoryFile(t, "docs/operations/runbook.md"), readRepositoryFile(t, "deploy/prometheus/alerts_test.yaml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/prometheus/alerts.yaml"), -1) {
		if name := match[1]; !strings.Contains(runbook, "# "+name+"\n") || !strings.Contains(tests, "alertname: "+name+"\n") {
			t.Errorf("the alert %s lacks a section in docs/operations/runbook.md or a case in alerts_test.yaml", name)
		}
	}
}

func TestPromtoolAcceptsAlertRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip(err)
	}
	for _, arguments := range []string{"check rules alerts.yaml", "test rules alerts_test.yaml", "check config --syntax-only prometheus.yaml"} {
		words := strings.Fields(arguments)
		readRepositoryFile(t, "deploy/prometheus/"+words[len(words)-1]) // Makes the test cache depend on the file.
		command := exec.CommandContext(t.Context(), "promtool", words...)
		command.Dir = "../../../deploy/prometheus"
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", arguments, err, output)
		}
	}
}
