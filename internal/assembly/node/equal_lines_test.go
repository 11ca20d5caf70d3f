package node

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func formatLineAt(eventTime time.Time) string {
	return formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d"}`, eventTime.Truncate(time.Millisecond).UnixNano()), 1)
}

// exportLine posts body to host, and again after a second until it is acknowledged.
func (c *testCluster) exportLine(body, host string) {
	for {
		if code, _ := c.postLogs(host, "", "application/json", body); code != http.StatusServiceUnavailable {
			if code != http.StatusOK {
				c.t.Errorf("node %s answered %d, expected 200 or 503", host, code)
			}
			return
		}
		time.Sleep(time.Second)
	}
}

// stallMemberLinks holds for duration the bytes that the member sends to the collectors, or else their answers.
func (c *testCluster) stallMemberLinks(stallsRequests bool, duration time.Duration) {
	for _, collector := range []string{"a", "b", "c"} {
		from, to := collector, "member"
		if stallsRequests {
			from, to = to, from
		}
		c.network.Block(from, to)
		time.AfterFunc(duration, func() { c.network.Unblock(from, to) })
	}
}

const connectionBatchCount = 20

func (c *testCluster) openMemberConnections() {
	for index := range connectionBatchCount {
		c.expectIngest(fmt.Sprint(index), formatLogs("", `{}`, 1), false)
	}
}

func TestRetryOfALogLineBehindAStalledPeerLinkIsStoredOnce(t *testing.T) {
	for _, retryHost := range []string{"member", "a"} {
		t.Run(retryHost, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t)
				c.openMemberConnections()
				c.stallMemberLinks(true, 1100*time.Millisecond)
				// The sender gives up the first attempt after the member has forwarded it.
				var attempt sync.WaitGroup
				body := formatLineAt(time.Now())
				attempt.Go(func() { c.postLogs("member", "", "application/json", body) })
				time.Sleep(900 * time.Millisecond)
				c.exportLine(body, retryHost)
				attempt.Wait()
				c.expectLogCount(connectionBatchCount + 1)
			})
		})
	}
}

// exportEqualLines starts an export of body every 20 ms.
func (c *testCluster) exportEqualLines(body string, lineCount int) {
	var exports sync.WaitGroup
	for range lineCount {
		exports.Go(func() { c.exportLine(body, "member") })
		time.Sleep(20 * time.Millisecond)
	}
	exports.Wait()
}

func TestEqualLogLinesThatGet503AreEachStoredOnce(t *testing.T) {
	for _, stallsRequests := range []bool{true, false} {
		t.Run(fmt.Sprint("requests are lost: ", stallsRequests), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t)
				c.openMemberConnections()
				body := formatLineAt(time.Now())
				c.exportEqualLines(body, 3)
				c.stallMemberLinks(stallsRequests, 8*time.Second)
				c.exportEqualLines(body, 7)
				c.expectLogCount(connectionBatchCount + 10)
			})
		})
	}
}

func TestEqualLogLinesAcrossAChangeOfLeaderAreEachStoredOnce(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"handover": func(c *testCluster) { go c.first.collector.HandOver(c.t.Context()) },
		"election": func(c *testCluster) {
			c.network.Isolate("a")
			c.network.ResetConnections("a")
			time.AfterFunc(6*time.Second, c.network.Heal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The bursts spread over all partitions, and over the time around the fault.
				const payloadCount, lineCount = 40, 4
				c := startTestCluster(t)
				c.network.SetLatency(20*time.Millisecond, 20*time.Millisecond)
				var loggers sync.WaitGroup
				for index := range payloadCount {
					if index == payloadCount*3/4 {
						injectFault(c)
					}
					body := formatLineAt(time.Now())
					loggers.Go(func() { c.exportEqualLines(body, lineCount) })
					time.Sleep(10 * time.Millisecond)
				}
				loggers.Wait()
				time.Sleep(10 * time.Second)
				c.expectLogCount(payloadCount * lineCount)
			})
		})
	}
}

func TestEqualLogLinesThroughSeveralNodesAreAllStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, hosts := startTestCluster(t), strings.Fields("a a a a a b b member a b b b b a c")
		body := formatLineAt(time.Now())
		for _, host := range hosts {
			var exports sync.WaitGroup
			for range 3 {
				exports.Go(func() { c.exportLine(body, host) })
			}
			exports.Wait()
			time.Sleep(300 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for _, host := range hosts {
			c.exportLine(body, host)
		}
		c.expectLogCount(3 * len(hosts))
	})
}

func TestEqualLogLinesOfAnSDKThatAGatewayHasQueuedAreAllStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		body := strings.Replace(formatLineAt(time.Now().Add(-6*time.Hour)), "note", "telemetry.sdk.language", 1)
		for range 5 {
			c.expectIngest("", body, false)
		}
		time.Sleep(2500 * time.Millisecond)
		c.expectIngest("", body, true)
		c.expectLogCount(5)
	})
}

// checkRetriesOfRefusedLines has the member refuse three equal lines, and sends their retries to hosts. After
// repetitionDelay, it repeats the second retry as if its answer was lost.
func checkRetriesOfRefusedLines(t *testing.T, hosts []string, repetitionDelay time.Duration) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		body := formatLineAt(time.Now())
		c.stallMemberLinks(true, 8*time.Second)
		c.network.ResetConnections("member")
		var attempts sync.WaitGroup
		for range 3 {
			attempts.Go(func() {
				if code, _ := c.postLogs("member", "", "application/json", body); code != http.StatusServiceUnavailable {
					t.Errorf("the first attempt got %d, expected 503", code)
				}
			})
		}
		attempts.Wait()
		time.Sleep(10 * time.Second)
		for _, host := range hosts {
			c.exportLine(body, host)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(repetitionDelay)
		c.exportLine(body, hosts[1])
		time.Sleep(5 * time.Second)
		_, response := c.sendRequest("a", http.MethodPost, "/api/v1/count", `{"signal":"logs"}`, http.StatusOK)
		switch lineCount := decodeJSON[client.CountResponse](t, response).Count; lineCount {
		case 3:
		case 4:
			violation = errors.New("4 lines are stored, expected 3")
		default:
			t.Errorf("%d lines are stored after 4 successes, expected 3", lineCount)
		}
	})
	return violation
}

func TestRefusedEqualLogLinesAreEachStoredOnceThroughAnyNodes(t *testing.T) {
	for _, retryHosts := range []string{"a b member", "member a b"} {
		t.Run(retryHosts, func(t *testing.T) {
			require.NoError(t, checkRetriesOfRefusedLines(t, strings.Fields(retryHosts), 2*time.Second))
		})
	}
	hosts := strings.Fields("member member member")
	// journal/equal-log-lines-decidability.md shows why the member cannot tell this retry from a queued line.
	t.Run("member member member", func(t *testing.T) {
		require.ExpectFailure(t, "a retry of a log line without an ingest ID can be stored twice after a refusal", checkRetriesOfRefusedLines(t, hosts, 2*time.Second))
	})
	t.Run("member member member after a minute", func(t *testing.T) {
		require.NoError(t, checkRetriesOfRefusedLines(t, hosts, 62*time.Second))
	})
}

func TestLateRetriesOfEqualLogLinesThroughOtherNodesAreAllStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, hosts := startTestCluster(t), strings.Fields("member member a b a c")
		body := formatLineAt(time.Now())
		c.stallMemberLinks(true, 8*time.Second)
		c.network.ResetConnections("member")
		var attempts sync.WaitGroup
		for range hosts {
			attempts.Go(func() { c.postLogs("member", "", "application/json", body) })
		}
		attempts.Wait()
		for _, host := range hosts {
			time.Sleep(8 * time.Second)
			c.exportLine(body, host)
		}
		c.expectLogCount(len(hosts))
	})
}

func TestLogLinesWithoutATimeThatGet503AreEachStoredOnce(t *testing.T) {
	for _, stallsRequests := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, body := startTestCluster(t), formatLogs("", `{"body":{"stringValue":"heartbeat"}}`, 1)
			c.openMemberConnections()
			c.exportEqualLines(body, 3)
			c.stallMemberLinks(stallsRequests, 8*time.Second)
			c.exportEqualLines(body, 7)
			for range 2 {
				time.Sleep(2 * time.Second)
				c.exportLine(body, "member")
			}
			c.expectLogCount(connectionBatchCount + 12)
		})
	}
}
