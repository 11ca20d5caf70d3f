package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestUpgradeGivesStoredRecordsTheirTraces(t *testing.T) {
	const traceID, otherTraceID, shortID = "5b8efff798038103d269b633813fc60c", "7d1c9e0a5b3f4e62a8c4d2f019b6e735", "d269b633813fc60c"
	for name, testCase := range map[string]struct{ regroupInterval, linkHorizon time.Duration }{
		"storage replicas": {0, time.Hour}, "windows": {2 * time.Second, time.Hour}, "expired link rows": {2 * time.Second, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(o *Options) {
				o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window, o.Config.LinkHorizon = testCase.regroupInterval, time.Second, 10*time.Second, testCase.linkHorizon
			}
			runConfiguredCluster(t, func(o *Options) { configure(o); withVersions(1, 2)(o) }, func(t *testing.T, c configuredCluster) {
				var records []string
				for _, log := range []struct{ traceID, body string }{
					{traceID, "user.id=48213007"}, {"", `{"trace_id":"` + traceID + `","msg":"Storgata 1"}`}, {traceID, `{"userId":"me","msg":"Storgata 2"}`},
					{"", `{"trace_id":"` + otherTraceID + `","user_id":48213007}`}, {otherTraceID, "Storgata 3"},
					{shortID, "user.id=48213007"}, {fmt.Sprintf("%x", shortID), "Storgata 4"},
					{fmt.Sprintf("%x", "no-trace"), "user.id=48213007"}, {fmt.Sprintf("%x", "no-trace"), "unrelated"},
					{"", "or=(user_id.eq.48213007,state.eq.open)"},
				} {
					records = append(records, fmt.Sprintf(`{"timeUnixNano":"%d","traceId":%q,"body":{"stringValue":%q}}`, time.Now().UnixNano(), log.traceID, log.body))
				}
				c.requireResponse("", "before", `{"scopeLogs":[{"logRecords":[`+strings.Join(records, ",")+`]}]}`)
				time.Sleep(80 * time.Second)

				c.configure = configure
				c.restartNodes(restorableHosts...)
				c.requireLogCount(uint64(len(records)))
				_, err := c.admin.FinalizeUpgrade(t.Context())
				require.NoError(t, err)
				require.WaitUntil(t, time.Minute, time.Second, "the scan of the upgrade has ended", func() bool {
					rules, err := c.admin.GetRules(t.Context())
					return err == nil && rules.Upgrade != nil && rules.BackfilledVersion == rules.Version
				})
				c.waitForReceipt(c.eraseSubject("user.id", "48213007", "CASE-A").ID)
				var response map[string]any
				require.NoError(t, c.admin.DoJSON(t.Context(), "POST", "/api/v1/query", map[string]any{"signal": "logs"}, &response))
				if kept := fmt.Sprint(response["records"]); strings.Count(kept, "body:") != 1 || !strings.Contains(kept, "body:unrelated") {
					t.Errorf("the erasure has left %s, expected only the unrelated record", kept)
				}
			})
		})
	}
}
