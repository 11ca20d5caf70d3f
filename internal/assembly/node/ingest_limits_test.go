package node

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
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

func TestEqualLogLinesOfOneMillisecondAreAllStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		formatLine := func(eventTime time.Time) string {
			return formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d","spanId":"0102030405060708"}`, eventTime.UnixNano()), 1)
		}
		now := time.Now().Truncate(time.Millisecond)
		for range 5 {
			c.expectIngest("", formatLine(now), false)
		}
		// A precise time, an old time and an ingest ID each identify a batch.
		for _, expectsReplay := range []bool{false, true} {
			c.expectIngest("", formatLine(now.Add(time.Microsecond)), expectsReplay)
			c.expectIngest("", formatLine(now.Add(-time.Hour)), expectsReplay)
			c.expectIngest("batch", formatLine(now), expectsReplay)
		}
		time.Sleep(3 * time.Second)
		c.expectIngest("", formatLine(now), true)
		c.expectLogCount(8)
	})
}

func TestEarliestRetryOfALogLineIsStoredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		body := formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d"}`, time.Now().Truncate(time.Millisecond).UnixNano()), 1)
		single := strings.Replace(body, "note", "single", 1)
		c.expectIngest("", single, false)
		time.Sleep(800 * time.Millisecond)
		c.expectIngest("", single, true)
		// A queue spreads out equal lines. Only the last response is lost.
		for range 6 {
			time.Sleep(500 * time.Millisecond)
			c.expectIngest("", body, false)
		}
		time.Sleep(800 * time.Millisecond)
		c.expectIngest("", body, true)
		c.expectLogCount(7)
	})
}

// journal/equal-log-lines.md shows why the node cannot recognize this retry.
func TestRetryOfARecordWithoutATimeIsStoredOnce(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c, body := startTestCluster(t), formatLogs("", `{}`, 1)
		c.expectIngest("", body, false)
		time.Sleep(5 * time.Second)
		if _, header := c.postLogs("member", "", "application/json", body); header.Get("Idempotent-Replayed") != "true" {
			violation = errors.New("the retry was taken for a second line")
		}
	})
	require.ExpectFailure(t, "a retry without an ingest ID, a time or a span ID is stored again", violation)
}

// Without an ingest ID, nothing tells a delayed second emission from a retry.
func TestEqualLogLinesThatArriveLateAreAllStored(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		body := formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d"}`, time.Now().Truncate(time.Millisecond).UnixNano()), 1)
		c.expectIngest("", body, false)
		time.Sleep(5 * time.Second)
		if _, header := c.postLogs("member", "", "application/json", body); header.Get("Idempotent-Replayed") == "true" {
			violation = errors.New("the second line was taken for a retry")
		}
	})
	require.ExpectFailure(t, "equal requests without an ingest ID", violation)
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
