package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/transport"
)

func TestRetriesSlowDownWithTheClusterSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, secondCount = 1000, 600
		client := NewClient(nil, func() []transport.Target { return []transport.Target{transport.To(1)} })
		client.CountNodes = func() int { return nodeCount }
		ctx, cancel := context.WithTimeout(t.Context(), secondCount*time.Second)
		defer cancel()
		callCount := 0
		err := client.callLeader(ctx, func(context.Context, transport.Target) error {
			callCount++
			return status.Errorf(status.NotLeader, "no leader")
		})
		if rate := callCount * nodeCount / secondCount; !status.Is(err, status.Unavailable) || rate < maxRetryRate/2 || rate > 2*maxRetryRate {
			t.Fatalf("%d nodes make %d calls a second and get %v, expected about %d and Unavailable", nodeCount, rate, err, maxRetryRate)
		}
	})
}
