package node

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
)

func formatLineAt(eventTime time.Time) string {
	return formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d"}`, eventTime.Truncate(time.Millisecond).UnixNano()), 1)
}

func TestPayloadAloneDecidesWhetherAnEqualRequestIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, now := startTestCluster(t), time.Now().Truncate(time.Millisecond)
		repeatableBodies := []string{formatLineAt(now), formatLineAt(now.Add(-20 * time.Hour)), formatLogs("", `{}`, 1)}
		preciseBody := formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d"}`, now.UnixNano()+1000), 1)
		hosts := strings.Fields("member member a b member c")
		for index, delay := range []time.Duration{0, 0, 100 * time.Millisecond, time.Second, 5 * time.Second, 70 * time.Second} {
			time.Sleep(delay)
			for _, body := range repeatableBodies {
				if code, header := c.postLogs(hosts[index], "", "application/json", body); code != http.StatusOK || header.Get("Idempotent-Replayed") == "true" {
					t.Fatalf("arrival %d of %s got %d and %v, expected 200 without a replay", index, body, code, header)
				}
			}
			// A precise time and an ingest ID each identify a batch.
			c.expectIngest("", preciseBody, index > 0)
			c.expectIngest("batch", repeatableBodies[0], index > 0)
		}
		c.expectLogCount(len(hosts)*len(repeatableBodies) + 2)
	})
}

// exportEqualLines starts an export of body to the member every 20 ms. Each retries a 503 after a second.
func (c *testCluster) exportEqualLines(body string, lineCount int, attemptCount *atomic.Int64) {
	var exports sync.WaitGroup
	for range lineCount {
		exports.Go(func() {
			for ; ; time.Sleep(time.Second) {
				attemptCount.Add(1)
				if code, _ := c.postLogs("member", "", "application/json", body); code != http.StatusServiceUnavailable {
					if code != http.StatusOK {
						c.t.Errorf("the status is %d, expected 200 or 503", code)
					}
					return
				}
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	exports.Wait()
}

func TestEqualLogLinesAreStoredAtLeastOnceAndAtMostOnceAnAttempt(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"handover": func(c *testCluster) { go c.first.collector.HandOver(c.t.Context()) },
		"election": func(c *testCluster) {
			c.network.Isolate("a")
			c.network.ResetConnections("a")
			time.AfterFunc(6*time.Second, c.network.Heal)
		},
		"lost responses": func(c *testCluster) {
			for _, collector := range []string{"a", "b", "c"} {
				c.network.Block(collector, "member")
				time.AfterFunc(8*time.Second, func() { c.network.Unblock(collector, "member") })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The payloads spread over all partitions, and over the time around the fault.
				const payloadCount, lineCount = 40, 4
				c := startTestCluster(t)
				c.network.SetLatency(20*time.Millisecond, 20*time.Millisecond)
				var loggers sync.WaitGroup
				var attemptCount atomic.Int64
				for index := range payloadCount {
					if index == payloadCount*3/4 {
						injectFault(c)
					}
					body := formatLineAt(time.Now())
					loggers.Go(func() { c.exportEqualLines(body, lineCount, &attemptCount) })
					time.Sleep(10 * time.Millisecond)
				}
				loggers.Wait()
				time.Sleep(10 * time.Second)
				_, response := c.sendRequest("a", http.MethodPost, "/api/v1/count", `{"signal":"logs"}`, http.StatusOK)
				if storedCount := int64(decodeJSON[client.CountResponse](t, response).Count); storedCount < payloadCount*lineCount || storedCount > attemptCount.Load() {
					t.Errorf("%d lines are stored, expected %d to %d", storedCount, payloadCount*lineCount, attemptCount.Load())
				}
			})
		})
	}
}

// All have one ID. If each waited for the commit of the previous one, most would time out.
func TestConcurrentEqualLogLinesShareCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 100
		c := startTestCluster(t)
		c.network.SetLatency(50*time.Millisecond, 50*time.Millisecond)
		var attemptCount atomic.Int64
		if c.exportEqualLines(formatLineAt(time.Now()), lineCount, &attemptCount); attemptCount.Load() != lineCount {
			t.Errorf("the lines took %d attempts, expected %d", attemptCount.Load(), lineCount)
		}
		c.expectLogCount(lineCount)
	})
}
