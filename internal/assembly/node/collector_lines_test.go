package node

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

type collectorTransport struct{ http.RoundTripper }

func (t collectorTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("User-Agent", "OpenTelemetry Collector Contrib/0.165.0 (linux/amd64)")
	return t.RoundTripper.RoundTrip(request)
}

func TestEqualLogLinesThatACollectorHasConvertedAreAllStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.client = &http.Client{Transport: collectorTransport{c.client.Transport}}
		second := time.Now().Add(-6 * time.Hour).Truncate(time.Second)
		for _, delay := range []time.Duration{0, 0, 0, 950 * time.Millisecond, 0} {
			time.Sleep(delay)
			c.expectIngest("", formatLineAt(second), false)
		}
		time.Sleep(2500 * time.Millisecond)
		c.expectIngest("", formatLineAt(second), true)
		for _, expectsReplay := range []bool{false, true} {
			c.expectIngest("", formatLineAt(second.Add(time.Millisecond)), expectsReplay)
			time.Sleep(950 * time.Millisecond)
		}
		c.expectLogCount(6)
	})
}
