package simulation

import (
	"context"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// retryAfterDropOfService repeats an acknowledged batch that has lost records, after an operator has dropped its service.
func retryAfterDropOfService(i simulator.Injector) {
	deliverMixedBatch(i)
	i.Sleep(20 * time.Second)
	i.RetryUntilSuccess("the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.DropService(ctx, client.ServiceDropRequest{Digest: settings.NameDigest(0).String()})
		return err
	})
	declarePagesLost(i, datadir.Storage, 20, 50, 70)
	deliverMixedBatch(i)
	i.Sleep(10 * time.Second)
	withoutTrace := newLargeBatchCount()
	withoutTrace.Filters = append(withoutTrace.Filters, client.Filter{Key: "trace_id", Op: "not_exists"})
	requireCount(i, withoutTrace, largeBatchRowCount/2)
	i.RetryUntilSuccess("the end of the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.LiftServiceDrop(ctx, settings.NameDigest(0).String())
		return err
	})
	i.Sleep(5 * time.Second)
}

func init() {
	scenarios["retry-of-a-partly-lost-batch-of-a-dropped-service"] = simulator.Scenario{
		HasTwoStorageNodes: true, Run: retryAfterDropOfService, Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.RegroupInterval = 1, 0
		},
	}
}
