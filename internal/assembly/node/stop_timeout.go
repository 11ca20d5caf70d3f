package node

import (
	"context"
	"fmt"
	"time"
)

// limitStop calls Env.Fail if the run has not closed within StopTimeout after ctx has ended.
// A database that waits for disk space can be neither interrupted nor closed.
func (n *node) limitStop(ctx context.Context) {
	if n.StopTimeout == 0 {
		return
	}
	go func() {
		select {
		case <-n.closed:
			return
		case <-ctx.Done():
		}
		select {
		case <-n.closed:
		case <-time.After(n.StopTimeout):
			n.env.Fail(fmt.Errorf("the node has not closed its files within %v, as when its disk is full or stalled", n.StopTimeout))
		}
	}()
}
