package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

// extractPagingDuplicates moves a known issue from history to the totals: a search whose cursor is of the lost history
// returns a record of that history again at its new position. Each page, and every other search, is checked in full.
func (s *simulation) extractPagingDuplicates(history *verify.History) {
	stoppedAt := s.rollback.stoppedAt.Sub(history.Epoch)
	for index := range history.Operations {
		search := &history.Operations[index]
		if search.Kind != verify.KindQuery || search.Start > stoppedAt || search.End < stoppedAt {
			continue
		}
		returnCounts := map[verify.RecordID]int{}
		search.Records = slices.DeleteFunc(search.Records, func(id verify.RecordID) bool {
			returnCounts[id]++
			isKnownIssue := returnCounts[id] == 2 && history.Batches[id/recordIDsPerBatch].IsInTwoHistories
			if isKnownIssue {
				s.addToTotal(knownIssuePrefix+"two pages of a search across the rollback have the same record", 1)
			}
			return isKnownIssue
		})
	}
}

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
	var requests []client.QueryRequest
	var startStorage func()
	startLeader := i.rollBackUnnoticed(leader, func() {
		series.sendNewBatches(seriesBatchCount)
		i.retryUntilSuccess("the count", func(ctx context.Context, _ *client.Client) error { return series.checkCount(ctx, series.entry) })
		for _, order := range []string{client.OrderNewest, client.OrderOldest} {
			request := client.QueryRequest{Selection: newSeriesCount().Selection, Order: order, Limit: 1}
			if cursor := i.readPage(request).NextCursor; cursor != nil {
				request.Cursor, request.Limit = *cursor, 0
			}
			requests = append(requests, request)
		}
		i.sleep(time.Second)
		startStorage = cutPower(i.listMachinesWithRole(cluster.RoleStorage))
		cutPower(i.listMachinesWithRole(cluster.RoleController))()
	})
	series.sendNewBatches(1)
	startStorage()
	startLeader()
	series.checkResent()
	// The new batch sorts before the cursor of OrderNewest, and after that of OrderOldest.
	for index, expected := range []int{seriesBatchCount - 1, seriesBatchCount} {
		if recordCount := len(i.readPage(requests[index]).Records); recordCount != expected {
			i.addToTotal(fmt.Sprintf("%sthe second page in order %s has %d records, expected %d", knownIssuePrefix, requests[index].Order, recordCount, expected), 1)
		}
	}
}

func init() {
	scenarios["known-issue-paging-across-a-rollback"] = scenario{
		configure:               func(c *config.Config) { configureOnePartition(c); c.RegroupInterval = 0 },
		hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: 5 * time.Second, run: injector.pageAcrossRollback,
	}
}
