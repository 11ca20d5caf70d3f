package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

func TestOnlyPacedRetriesSlowDownWithTheClusterSize(t *testing.T) {
	const nodeCount, duration = 1000, 10 * time.Minute
	type emptyMethod = transport.Method[struct{}, struct{}]
	for expectedDelay, call := range map[time.Duration]func(context.Context, *Client, emptyMethod, *struct{}) (*struct{}, error){
		maxRetryDelay:                          Call[struct{}, struct{}],
		nodeCount * time.Second / maxRetryRate: CallPaced[struct{}, struct{}],
	} {
		synctest.Test(t, func(t *testing.T) {
			roundCount := 0
			client := NewClient(nil, func() []transport.Target { roundCount++; return nil }, func() int { return nodeCount })
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			_, err := call(ctx, client, emptyMethod{}, &struct{}{})
			if delay := duration / time.Duration(roundCount); !status.Is(err, status.Unavailable) || delay < expectedDelay/2 || delay > 2*expectedDelay {
				t.Errorf("rounds are %s apart and end with %v, expected about %s and Unavailable", delay, err, expectedDelay)
			}
		})
	}
}
