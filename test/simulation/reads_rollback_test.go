package simulation

import (
	"context"
	"net/http"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func readPage(i simulator.Injector, request client.QueryRequest) (page client.QueryResponse) {
	i.RetryUntilSuccess("a page", func(ctx context.Context, c *client.Client) error {
		response, err := c.Query(ctx, request)
		if err == nil {
			page = *response
		}
		return err
	})
	return page
}

// pageAcrossRollback continues a search in each order after its batches were resent to other offsets.
func pageAcrossRollback(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	leader, series := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader), newBatchSeries(i)
	series.sendNewBatches(2)
	i.Sleep(6 * time.Second)
	keptRequest := continueSearch(i, client.OrderNewest, 1)
	var requests []client.QueryRequest
	var startStorage func()
	startLeader := rollBackUnnoticed(i, leader, func() {
		series.sendNewBatches(seriesBatchCount)
		i.RetryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error { return series.checkCount(ctx, series.entry) })
		requests = append(requests, continueSearch(i, client.OrderNewest, 1), continueSearch(i, client.OrderOldest, 3))
		i.Sleep(time.Second)
		startStorage = simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	})
	series.sendNewBatches(1)
	startStorage()
	startLeader()
	series.checkResent()
	// Until the new log has the offsets of the cursors, a replica that lags looks the same.
	for _, request := range requests {
		if _, err := series.entry.NewClient().Query(i.Ctx, request); !client.HasStatus(err, http.StatusConflict) && !client.HasStatus(err, http.StatusServiceUnavailable) {
			i.Failf("the second page in order %s has the error %v, expected status 409 or 503", request.Order, err)
		}
	}
	series.sendNewBatches(100)
	for _, request := range requests {
		i.RetryUntilSuccess("the refusal of the cursor", func(ctx context.Context, c *client.Client) error {
			page, err := c.Query(ctx, request)
			if err == nil {
				i.Failf("the second page in order %s has %d records, expected status 409", request.Order, len(page.Records))
			}
			if client.HasStatus(err, http.StatusConflict) {
				return nil
			}
			return err
		})
	}
	if recordCount := len(readPage(i, keptRequest).Records); recordCount != 1 {
		i.Failf("the page of a cursor from before the snapshot has %d records, expected 1", recordCount)
	}
}

// continueSearch returns the request for the records of the series that follow the first skippedCount in order.
func continueSearch(i simulator.Injector, order string, skippedCount int) client.QueryRequest {
	request := client.QueryRequest{Selection: newSeriesCount().Selection, Order: order, Limit: skippedCount}
	if cursor := readPage(i, request).NextCursor; cursor != nil {
		request.Cursor, request.Limit = *cursor, 0
	}
	return request
}

func init() {
	scenarios["paging-across-a-rollback"] = simulator.Scenario{
		Configure:               func(c *config.Config) { configureOnePartition(c); c.RegroupInterval = 0 },
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: 5 * time.Second, Run: pageAcrossRollback,
	}
}
