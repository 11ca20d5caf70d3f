package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// deliverMixedBatch sends the same large batch at each call. Its first record is in the trace of
// sendNamingRecord, and every second of the others in a trace of its own.
func deliverMixedBatch(i simulator.Injector) simulator.SentBatch {
	return deliverMixedBatchTo(i, i.ListMachines()[0])
}

func deliverMixedBatchTo(i simulator.Injector, entry *simulator.Machine) simulator.SentBatch {
	random, rows := i.NewInjector(200).Random, make([]record.Row, largeBatchRowCount)
	for index := range rows {
		text := []byte(largeBatchText)
		for len(text) < 1024 {
			text = append(text, byte('A'+random.IntN(26)))
		}
		rows[index] = record.Row{Signal: record.Logs, Time: 1, Body: protowire.AppendBytes([]byte{0x0a}, text)}
		if index%2 == 0 {
			rows[index].TraceID = [16]byte(text[len(text)-16:])
		}
	}
	rows[0].TraceID, rows[0].Time = [16]byte{1, 2, 3}, uint64(linkedRecordTime.UnixNano())
	return deliverLogsTo(i, entry, "mixed", rows)
}

// declarePagesLost damages each copy of the largest segment under directory at percents, and recovers the partition.
func declarePagesLost(i simulator.Injector, directory string, percents ...int) {
	for _, replica := range i.WaitUntilRepaired().Partitions[0].Storage {
		for _, percent := range percents {
			damageLargeSegment(i, replica, directory, percent)
		}
	}
	i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, newLargeBatchCount())
		if err != nil {
			_, recoveryErr := i.RecoverPartition(ctx, c, 0)
			return errors.Join(err, recoveryErr)
		}
		if response.Count >= largeBatchRowCount-1 {
			i.Failf("%d records are left after the damage, expected a loss", response.Count)
		}
		return nil
	})
	i.IsCorruptionExposed = true
}

// retryPartlyLostBatch repeats a batch that has lost one record to an erasure, and others to a recovery after delay.
func retryPartlyLostBatch(i simulator.Injector, directory string, delay time.Duration) simulator.SentBatch {
	sendNamingRecord(i)
	original := deliverMixedBatch(i)
	i.Sleep(10 * time.Second)
	simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	i.Sleep(delay)
	declarePagesLost(i, directory, 20, 50, 70)
	for range 2 {
		deliverMixedBatch(i)
		i.Sleep(6 * time.Second)
	}
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	withoutTrace := newLargeBatchCount()
	withoutTrace.Filters = append(withoutTrace.Filters, client.Filter{Key: "trace_id", Op: "not_exists"})
	requireCount(i, withoutTrace, largeBatchRowCount/2)
	return original
}

// countDuringRestoration counts from the indexes, which a copy that is not repaired yet can still read.
func countDuringRestoration(i simulator.Injector, directory string) {
	deliverMixedBatch(i)
	i.Sleep(20 * time.Second)
	declarePagesLost(i, directory, 20, 50, 70)
	deliverMixedBatch(i)
	var request client.CountRequest
	request.Signal, request.End = "logs", time.Unix(3600, 0)
	for range 60 {
		for _, machine := range i.ListMachines() {
			if response, err := machine.NewClient().Count(context.Background(), request); err == nil && response.Count >= largeBatchRowCount {
				i.Failf("node %s counts %d records, expected at most %d", machine.Name, response.Count, largeBatchRowCount-1)
			}
		}
		i.Sleep(100 * time.Millisecond)
	}
	requireCount(i, request, largeBatchRowCount-1)
}

// retryResentBatch repeats an intact batch whose rows are not at the position of its answer, after a recovery has given up others.
// importRecords, unless nil, brings its idempotency record into another log first.
func retryResentBatch(i simulator.Injector, importRecords func()) {
	series, startLeader := rollBackWithoutWitnesses(i, 1, 300*time.Millisecond)
	i.Sleep(19 * time.Second)
	startLeader()
	series.checkResent()
	if importRecords != nil {
		importRecords()
	}
	deliverMixedBatch(i)
	i.Sleep(30 * time.Second)
	declarePagesLost(i, datadir.Shards, 50)
	series.sendBatch(0)
	i.Sleep(6 * time.Second)
}

// retryPartlyLostResentBatch repeats a resent batch of which a recovery has given up a part. Another batch has taken the position of its answer.
func retryPartlyLostResentBatch(i simulator.Injector) {
	startLeader := rollBackWrite(i, func(leader *simulator.Machine) {
		(&batchSeries{Injector: i, entry: leader}).sendNewBatches(16)
		deliverMixedBatchTo(i, leader)
		i.Sleep(300 * time.Millisecond)
	})
	for range 40 {
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: 1}})
	}
	startLeader()
	i.Sleep(45 * time.Second)
	declarePagesLost(i, datadir.Shards, 50)
	deliverMixedBatch(i)
	i.Sleep(6 * time.Second)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

// newOtherRiderRows returns the large batch of another rider in the trace of sendNamingRecord, and a record of linkedSelection with linkedText.
func newOtherRiderRows(i simulator.Injector, linkedText string) []record.Row {
	random, rows := i.NewInjector(200).Random, make([]record.Row, largeBatchRowCount)
	for index := range rows {
		text := fmt.Append(nil, largeBatchText, " ", linkedSubject.Key, "=other-4711 ")
		for len(text) < 1024 {
			text = append(text, byte('A'+random.IntN(26)))
		}
		rows[index] = record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Body: protowire.AppendBytes([]byte{0x0a}, text)}
	}
	return append(rows, record.Row{Signal: record.Logs, TraceID: rows[0].TraceID, Time: uint64(linkedRecordTime.UnixNano()), Body: protowire.AppendString([]byte{0x0a}, linkedText)})
}

// retryInSharedTrace is retryBesideErasedRider for a trace that has become shared after a round has stored its owners.
func retryInSharedTrace(i simulator.Injector) {
	rows, linkedCount := newOtherRiderRows(i, "started"), client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}
	sendNamingRecord(i)
	deliverLogsWithID(i, "other-rider", rows)
	i.Sleep(20 * time.Second)
	job := make([]record.Row, 9)
	for index := range job {
		job[index] = record.Row{Signal: record.Logs, TraceID: rows[0].TraceID, Time: 2, Body: protowire.AppendString([]byte{0x0a}, fmt.Sprint(linkedSubject.Key, "=", 5550000+index))}
	}
	deliverLogsWithID(i, "job", job)
	i.Sleep(10 * time.Second)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	requireCount(i, linkedCount, 0)
	declarePagesLost(i, datadir.Shards, 50)
	deliverLogsWithID(i, "other-rider", rows)
	i.Sleep(6 * time.Second)
	requireCount(i, linkedCount, 0)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

// retryBesideErasedRider repeats a partly lost batch whose records name another rider, in the trace of an erased one.
// The erasure has removed its last record, which a later rule would keep.
func retryBesideErasedRider(i simulator.Injector) {
	const driverKey = "courier.id"
	addRules := func(rules client.Rules) {
		i.RetryUntilSuccess("a rule change", func(ctx context.Context, c *client.Client) error {
			_, err := c.AddRules(ctx, rules)
			return err
		})
	}
	addRules(client.Rules{Keys: []client.KeyRule{{Key: driverKey}}})
	rows := newOtherRiderRows(i, driverKey+"=d-4711")
	sendNamingRecord(i)
	deliverLogsWithID(i, "other-rider", rows)
	i.Sleep(10 * time.Second)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	addRules(client.Rules{OtherPartyKeys: []string{driverKey}})
	i.Sleep(10 * time.Second)
	declarePagesLost(i, datadir.Storage, 50)
	deliverLogsWithID(i, "other-rider", rows)
	i.Sleep(6 * time.Second)
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"retry-of-a-partly-lost-resent-batch": retryPartlyLostResentBatch,
		"retry-of-a-resent-batch-after-a-partial-loss": func(i simulator.Injector) {
			retryResentBatch(i, nil)
			requireCount(i, newSeriesCount(), 1)
		},
		"retry-of-a-moved-resent-batch-after-a-partial-loss": func(i simulator.Injector) {
			retryResentBatch(i, func() {
				i.RetryUntilSuccess("the new partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 8) })
			})
			requireCount(i, newSeriesCount(), 1)
		},
		"retry-of-a-resent-batch-after-the-loss-of-its-logs": func(i simulator.Injector) {
			retryResentBatch(i, func() { removeEverywhereAndRecover(i, cluster.RoleCollector, datadir.Log) })
			requireCount(i, newSeriesCount(), 1)
		},
	} {
		scenarios[name] = simulator.Scenario{HasTwoStorageNodes: true, Run: run, Configure: func(c *config.Config) {
			configureOnePartition(c)
			c.RegroupInterval, c.RegroupDelay, c.Window = 2*time.Second, 5*time.Second, 6*time.Second
		}}
	}
	addScenario := func(name string, regroupInterval, linkHorizon time.Duration, run func(simulator.Injector)) {
		scenarios[name] = simulator.Scenario{HasTwoStorageNodes: true, Run: run, Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RegroupInterval, c.LinkHorizon = 1, 6*time.Second, regroupInterval, linkHorizon
		}}
	}
	for name, directory := range map[string]string{"retry-of-a-partly-lost-batch": datadir.Storage, "retry-of-a-partly-lost-regrouped-batch": datadir.Shards} {
		regroupInterval := time.Second
		if directory == datadir.Storage {
			regroupInterval = 0
		}
		addScenario("count-during-the-"+name, regroupInterval, config.Default().LinkHorizon, func(i simulator.Injector) { countDuringRestoration(i, directory) })
		addScenario(name, regroupInterval, config.Default().LinkHorizon, func(i simulator.Injector) {
			retryPartlyLostBatch(i, directory, 10*time.Second)
			requireCount(i, newLargeBatchCount(), largeBatchRowCount-1)
		})
	}
	addScenario("retry-beside-an-erased-rider", 0, config.Default().LinkHorizon, retryBesideErasedRider)
	addScenario("retry-in-a-shared-trace", time.Second, config.Default().LinkHorizon, retryInSharedTrace)
	knownIssues["retry-of-a-partly-lost-old-trace"] = "the retry of an old lost batch omits its records with a trace"
	addScenario("retry-of-a-partly-lost-old-trace", time.Second, 15*time.Second, func(i simulator.Injector) {
		batch := retryPartlyLostBatch(i, datadir.Shards, time.Minute)
		requireCountOrReportedLoss(i, batch, newLargeBatchCount(), largeBatchRowCount-1)
		i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
			response, err := c.Count(ctx, newLargeBatchCount())
			if err == nil && response.Count != largeBatchRowCount-1 {
				reportViolation(i, "the count is %d after the retry, expected %d", response.Count, largeBatchRowCount-1)
			}
			return err
		})
	})
}
