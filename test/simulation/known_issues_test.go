package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// knownIssuePrefix starts the name of the total with which a scenario shows its known issue.
const knownIssuePrefix = "known issue: "

// expectKnownIssue ends the test of a scenario that shows an open bug. The interleaving of a seed varies, so it may not show.
func expectKnownIssue(t *testing.T, scenarioName string, totals map[string]int) {
	for name := range totals {
		if violation, found := strings.CutPrefix(name, knownIssuePrefix); found {
			require.ExpectIntermittentFailure(t, scenarioName, errors.New(violation))
		}
	}
}

// expectCount is requireCount for a count that a known issue makes wrong.
func (i injector) expectCount(request client.CountRequest, expected int) {
	i.retryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, request)
		if err == nil && int(response.Count) != expected {
			i.addToTotal(fmt.Sprintf("%scount is %d, expected %d", knownIssuePrefix, response.Count, expected), 1)
		}
		return err
	})
}

func newSeriesCount() (request client.CountRequest) {
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: seriesEventName}}
	return request
}

// countDuringRollback counts while the only replica with an acknowledged batch is down.
func (i injector) countDuringRollback() {
	series, startLeader := i.rollBackWithoutWitnesses(1, 300*time.Millisecond)
	i.sleep(verify.QueryableDelay)
	i.expectCount(newSeriesCount(), 1)
	startLeader()
	series.checkResent()
}

// countDuringStorageOutage counts an acknowledged batch, which the spill has, while no storage node runs.
func (i injector) countDuringStorageOutage() {
	i.sleep(30 * time.Second) // Until storage has records, the spill gives a complete answer.
	i.waitUntilRepaired()
	restorePower := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	i.newBatchSeries().sendNewBatches(1)
	i.sleep(verify.QueryableDelay)
	ctx, cancel := context.WithTimeout(i.ctx, time.Minute)
	defer cancel()
	if _, err := i.listMachines()[0].newClient().Count(ctx, newSeriesCount()); err != nil {
		i.addToTotal(knownIssuePrefix+err.Error(), 1)
	}
	partial := newSeriesCount()
	partial.AllowPartial = true
	i.requireCount(partial, 1)
	restorePower()
	i.requireCount(newSeriesCount(), 1)
}

// loseBothLogsOfABatch destroys the two disks that have acknowledged a batch, while the third log is a standby.
func (i injector) loseBothLogsOfABatch() {
	i.sleep(8 * time.Second)
	description := i.waitUntilRepaired()
	(&batchSeries{injector: i, entry: i.listMachines()[0]}).sendNewBatches(1)
	holders := slices.DeleteFunc(i.listMachinesWithRole(cluster.RoleCollector), func(m *machine) bool {
		return !slices.ContainsFunc(i.disks.ListDurableFiles(m.disk)[0], func(file simdisk.DurableFile) bool { return bytes.Contains(file.Data, []byte(seriesEventName)) })
	})
	if len(holders) < 2 {
		i.failf("%d disks hold the acknowledged batch, expected at least 2", len(holders))
		return
	}
	i.replaceDisks(description, holders[:2])
	i.recoverPartitions(2)
	i.sleep(6 * time.Second)
	i.expectCount(newSeriesCount(), 1)
}

// eraseWithoutLinkShards removes every copy of the link between a record and the later one that names its subject.
func (i injector) eraseWithoutLinkShards() {
	i.waitUntilRepaired()
	i.sendLinkedRecord()
	i.sleep(8 * time.Second)
	i.sendNamingRecord()
	i.sleep(15 * time.Second)
	holders := i.listMachinesWithRole(cluster.RoleStorage)
	restorePower := cutPower(holders)
	for _, holder := range holders {
		i.removeFiles(holder, datadir.Shards+"/*.links.*")
	}
	restorePower()
	i.sleep(10 * time.Second)
	i.recoverPartitions(len(holders))
	erasure := ruleChange{injector: i}.fileErasure(linkedSubject)
	i.retryUntilSuccess("the erasure", func(ctx context.Context, c *client.Client) error {
		current, err := c.GetErasure(ctx, erasure)
		if err == nil && current.State != client.ErasureCompleted {
			_, err = i.recoverPartition(ctx, c, 0)
			return errors.Join(errors.New(current.Reason), err)
		}
		return err
	})
	i.requireCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	i.recoveredAt = time.Now()
}

func init() {
	configure := func(c *config.Config) {
		configureShortWindows(c)
		c.Partitions, c.Window, c.StandbyRate = 1, time.Hour, 1
	}
	for name, run := range map[string]func(injector){
		"known-issue-both-logs-of-a-batch": injector.loseBothLogsOfABatch,
		"lost-link-shards":                 injector.eraseWithoutLinkShards,
	} {
		scenarios[name] = scenario{configure: configure, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: run}
	}
	scenarios["known-issue-reads-during-a-rollback"] = scenario{configure: configureOnePartition, hasTwoStorageNodes: true, run: injector.countDuringRollback}
	// A late link of the other clients would stop the reads with a barrier.
	scenarios["known-issue-count-during-a-storage-outage"] = scenario{
		configure: configure, clientDuration: 10 * time.Second, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.countDuringStorageOutage,
	}
}
