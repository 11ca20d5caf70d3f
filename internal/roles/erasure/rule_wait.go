package erasure

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// maxConcurrentRuleWaits is high because each call waits for a cut, and its messages are small.
const maxConcurrentRuleWaits = 1024

// WaitForRules returns once every partition has logged the rule change with version, so that each later batch
// is filtered under it by whichever replica leads. Some rules keep records that earlier ones drop.
func (c *Client) WaitForRules(ctx context.Context, version logpos.Sequence) error {
	if c.agent.Completed().Sequence >= version {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledger.WriteTimeout)
	defer cancel()
	_, err := c.ReadLedgerHead(ctx) // The map then has every partition.
	if err == nil {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentRuleWaits)
		for _, placement := range c.agent.Map().Partitions {
			request := &partitionrpc.WaitForErasureRequest{Partition: placement.ID, Sequence: version}
			group.Go(func() error {
				return c.router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) error {
					_, err := partitionrpc.WaitForErasureMethod.Call(ctx, c.transport, transport.To(leader), request)
					return err
				})
			})
		}
		err = group.Wait()
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "rule version %d is committed, but not every partition applies it yet; repeat the request: %v", version, err)
	}
	return nil
}
