package simulation

import (
	"context"
	"net/http"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
)

func (i injector) readPage(request client.QueryRequest) (page client.QueryResponse) {
	i.retryUntilSuccess("a page", func(ctx context.Context, c *client.Client) error {
		response, err := c.Query(ctx, request)
		if err == nil {
			page = *response
		}
		return err
	})
	return page
}

// pageAcrossRollback continues a search in each order after its batches were resent to other offsets.
func (i injector) pageAcrossRollback() {
	i.sleep(8 * time.Second)
	leader, series := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader), i.newBatchSeries()
	series.sendNewBatches(2)
	i.sleep(6 * time.Second)
	keptRequest := i.continueSearch(client.OrderNewest, 1)
	var requests []client.QueryRequest
	var startStorage func()
	startLeader := i.rollBackUnnoticed(leader, func() {
		series.sendNewBatches(seriesBatchCount)
		i.retryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error { return series.checkCount(ctx, series.entry) })
		requests = append(requests, i.continueSearch(client.OrderNewest, 1), i.continueSearch(client.OrderOldest, 3))
		i.sleep(time.Second)
		startStorage = cutPower(i.listMachinesWithRole(cluster.RoleStorage))
		cutPower(i.listMachinesWithRole(cluster.RoleController))()
	})
	series.sendNewBatches(1)
	startStorage()
	startLeader()
	series.checkResent()
	// Until the new log has the offsets of the cursors, a replica that lags looks the same.
	for _, request := range requests {
		if _, err := series.entry.newClient().Query(i.ctx, request); !client.HasStatus(err, http.StatusConflict) && !client.HasStatus(err, http.StatusServiceUnavailable) {
			i.failf("the second page in order %s has the error %v, expected status 409 or 503", request.Order, err)
		}
	}
	series.sendNewBatches(100)
	for _, request := range requests {
		i.retryUntilSuccess("the refusal of the cursor", func(ctx context.Context, c *client.Client) error {
			page, err := c.Query(ctx, request)
			if err == nil {
				i.failf("the second page in order %s has %d records, expected status 409", request.Order, len(page.Records))
			}
			if client.HasStatus(err, http.StatusConflict) {
				return nil
			}
			return err
		})
	}
	if recordCount := len(i.readPage(keptRequest).Records); recordCount != 1 {
		i.failf("the page of a cursor from before the snapshot has %d records, expected 1", recordCount)
	}
}

// continueSearch returns the request for the records of the series that follow the first skippedCount in order.
func (i injector) continueSearch(order string, skippedCount int) client.QueryRequest {
	request := client.QueryRequest{Selection: newSeriesCount().Selection, Order: order, Limit: skippedCount}
	if cursor := i.readPage(request).NextCursor; cursor != nil {
		request.Cursor, request.Limit = *cursor, 0
	}
	return request
}

func init() {
	scenarios["paging-across-a-rollback"] = scenario{
		configure:               func(c *config.Config) { configureOnePartition(c); c.RegroupInterval = 0 },
		hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: 5 * time.Second, run: injector.pageAcrossRollback,
	}
}
