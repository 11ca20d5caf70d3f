package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// formatLogs returns a JSON request with recordCount copies of logRecord under a resource with the attribute note.
func formatLogs(note, logRecord string, recordCount int) string {
	return fmt.Sprintf(`{"resourceLogs":[{"resource":{"attributes":[{"key":"note","value":{"stringValue":%q}}]},"scopeLogs":[{"logRecords":[%s]}]}]}`,
		note, strings.TrimSuffix(strings.Repeat(logRecord+",", recordCount), ","))
}

func formatList(format string, first, count int) string {
	var list strings.Builder
	for index := range count {
		fmt.Fprintf(&list, format, first+index)
	}
	return list.String()
}

func (c *testCluster) expectLogCount(expected int) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	c.postExpectingText("/count", `{"signal":"logs"}`, http.StatusOK, fmt.Sprintf(`"count":%d`, expected))
}

func (c *testCluster) expectIngest(ingestID, body string, expectsReplay bool) {
	c.t.Helper()
	if code, header := c.postLogs("member", ingestID, "application/json", body); code != http.StatusOK || (header.Get("Idempotent-Replayed") == "true") != expectsReplay {
		c.t.Fatalf("batch %q got %d and %v, expected 200 and a replay: %t", ingestID, code, header, expectsReplay)
	}
}

func TestDistinctiveValuesOfAResourceCountOnceAndStillErase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 12_000
		c, classPath := startTestCluster(t), formatList("lib%05d ", 0, 400)
		c.expectIngest("first", formatLogs(classPath, `{}`, recordCount), false)
		c.expectIngest("second", formatLogs(classPath+"r-1000050", `{}`, 3), false)
		c.expectLogCount(recordCount + 3)
		c.postExpectingText("/erasures", formatErasureRequest("user.id", "r-1000050", ""), http.StatusAccepted, "")
		c.expectLogCount(recordCount)
		c.expectIngest("third", formatLogs(classPath+"r-1000050", `{}`, 5), false)
		c.expectLogCount(recordCount)
		c.expectDropCount(5)
	})
}

func TestBatchWithALongClassPathIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 8192
		c := startTestCluster(t)
		classPath := formatList(strings.Repeat("/caches", 14)+"/f%039[1]d/netty-4.1.%[1]d.jar:", 0, 1000)
		c.expectIngest("batch", formatLogs(classPath, `{}`, recordCount), false)
		c.expectLogCount(recordCount)
	})
}

func TestBatchWithTooManyInheritedTokensIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if code, _ := startTestCluster(t).postLogs("member", "batch", "application/json", formatLogs(formatList("lib%05d ", 0, 17_000), `{}`, 8000)); code != http.StatusRequestEntityTooLarge {
			t.Errorf("the batch got %d, expected 413", code)
		}
	})
}

func (c *testCluster) expectDropCount(expected int) {
	c.t.Helper()
	if _, reply := c.sendRequest("a", http.MethodGet, "/api/v1/erasures/drops", "", http.StatusOK); !strings.Contains(string(reply), fmt.Sprintf(`"dropped_record_count":%d`, expected)) {
		c.t.Fatalf("drops = %s, expected %d", reply, expected)
	}
}

func TestRetryGetsItsFirstAnswerBeyondTheLimitOfNewRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 7200
		c, body := startTestCluster(t), formatLogs(formatList("cid=%d ", 70_000, 600), `{}`, recordCount)
		c.expectIngest("first", body, false)
		c.postExpectingText("/rules", `{"keys":[{"key":"courier.id","aliases":["cid"]}]}`, http.StatusOK, "")
		c.postExpectingText("/erasures", formatErasureRequest("courier.id", "70001", ""), http.StatusAccepted, "")
		time.Sleep(10 * time.Second)
		c.expectIngest("first", body, true)
		c.expectDropCount(recordCount)
		if code, _ := c.postLogs("member", "second", "application/json", body); code != http.StatusRequestEntityTooLarge {
			t.Errorf("a new batch got %d, expected 413", code)
		}
	})
}

func TestBatchesWithALargeResourceAreCutByTheirWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := startTestCluster(t), formatLogs(strings.Repeat(" ", 11<<20), `{}`, 260)
		group := strings.TrimSuffix(strings.TrimPrefix(body, `{"resourceLogs":[`), "]}")
		c.expectIngest("first", `{"resourceLogs":[`+group+","+strings.Replace(group, "note", "other", 1)+"]}", false)
		// Builds take no virtual time, and no cut is due by its interval yet.
		time.Sleep(300 * time.Millisecond)
		c.postExpectingText("/count", `{"signal":"logs"}`, http.StatusOK, `"count":520`)
	})
}
