package node

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestConnectionsAreEvictedByIdleTime(t *testing.T) {
	type namedConnection struct {
		net.Conn
		name string
	}
	synctest.Test(t, func(t *testing.T) {
		limiter := newConnectionLimiter(prometheus.NewRegistry())
		setState := func(name string, state http.ConnState) {
			limiter.recordState(namedConnection{name: name}, state)
			time.Sleep(time.Millisecond)
		}
		requireEvicted := func(expectedNames ...string) {
			t.Helper()
			for _, expected := range expectedNames {
				if actual, _ := limiter.takeEvictable().(namedConnection); actual.name != expected {
					t.Fatalf("takeEvictable() = %q, expected %q", actual.name, expected)
				}
			}
		}
		for _, name := range []string{"oldest", "active", "closed", "reused", "newest"} {
			setState(name, http.StateNew)
		}
		requireEvicted("")
		time.Sleep(minEvictionAge)
		requireEvicted("oldest")
		setState("active", http.StateActive)
		setState("closed", http.StateClosed)
		setState("reused", http.StateIdle)
		requireEvicted("newest", "")
		time.Sleep(minEvictionAge)
		requireEvicted("reused", "")
	})
}
