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
)

// deliverMixedBatch sends the same large batch at each call. Its first record is in the trace of
// sendNamingRecord, and every second of the others in a trace of its own.
func (i injector) deliverMixedBatch() { i.deliverMixedBatchTo(i.listMachines()[0]) }

func (i injector) deliverMixedBatchTo(entry *machine) {
	random, rows := i.newInjector(200).random, make([]record.Row, largeBatchRowCount)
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
	i.deliverLogsTo(entry, "mixed", rows)
}

// giveUpPages damages each copy of the largest segment under directory at percents, and recovers the partition.
func (i injector) giveUpPages(directory string, percents ...int) {
	for _, replica := range i.waitUntilRepaired().Partitions[0].Storage {
		for _, percent := range percents {
			i.damageLargeSegment(replica, directory, percent)
		}
	}
	i.retryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, newLargeBatchCount())
		if err != nil {
			_, recoveryErr := i.recoverPartition(ctx, c, 0)
			return errors.Join(err, recoveryErr)
		}
		if response.Count >= largeBatchRowCount-1 {
			i.failf("%d records are left after the damage, expected a loss", response.Count)
		}
		return nil
	})
	i.isCorruptionExposed = true
}

// retryPartlyLostBatch repeats a batch that has lost one record to an erasure, and others to a recovery after delay.
func (i injector) retryPartlyLostBatch(directory string, delay time.Duration) {
	i.sendNamingRecord()
	i.deliverMixedBatch()
	i.sleep(10 * time.Second)
	ruleChange{injector: i}.fileErasure(linkedSubject)
	i.sleep(delay)
	i.giveUpPages(directory, 20, 50, 70)
	for range 2 {
		i.deliverMixedBatch()
		i.sleep(6 * time.Second)
	}
	i.requireCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	withoutTrace := newLargeBatchCount()
	withoutTrace.Filters = append(withoutTrace.Filters, client.Filter{Key: "trace_id", Op: "not_exists"})
	i.requireCount(withoutTrace, largeBatchRowCount/2)
}

// retryResentBatch repeats an intact batch whose rows are not at the position of its answer, after a recovery has given up others.
// importRecords, unless nil, brings its idempotency record into another log first.
func (i injector) retryResentBatch(importRecords func()) {
	series, startLeader := i.rollBackWithoutWitnesses(1, 300*time.Millisecond)
	i.sleep(19 * time.Second)
	startLeader()
	series.checkResent()
	if importRecords != nil {
		importRecords()
	}
	i.deliverMixedBatch()
	i.sleep(30 * time.Second)
	i.giveUpPages(datadir.Shards, 50)
	series.sendBatch(0)
	i.sleep(6 * time.Second)
}

// retryPartlyLostResentBatch repeats a resent batch of which a recovery has given up a part. Another batch has taken the position of its answer.
func (i injector) retryPartlyLostResentBatch() {
	startLeader := i.rollBackWrite(func(leader *machine) {
		(&batchSeries{injector: i, entry: leader}).sendNewBatches(16)
		i.deliverMixedBatchTo(leader)
		i.sleep(300 * time.Millisecond)
	})
	for range 40 {
		i.deliverLogs([]record.Row{{Signal: record.Logs, Time: 1}})
	}
	startLeader()
	i.sleep(45 * time.Second)
	i.giveUpPages(datadir.Shards, 50)
	i.deliverMixedBatch()
	i.sleep(6 * time.Second)
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
}

// retryBesideErasedRider repeats a partly lost batch whose records name another rider, in the trace of an erased one.
// The erasure has removed its last record, which a later rule would keep.
func (i injector) retryBesideErasedRider() {
	const driverKey = "courier.id"
	addRules := func(rules client.Rules) {
		i.retryUntilSuccess("a rule change", func(ctx context.Context, c *client.Client) error {
			_, err := c.AddRules(ctx, rules)
			return err
		})
	}
	addRules(client.Rules{Keys: []client.KeyRule{{Key: driverKey}}})
	random, rows := i.newInjector(200).random, make([]record.Row, largeBatchRowCount)
	for index := range rows {
		text := fmt.Append(nil, largeBatchText, " ", linkedSubject.Key, "=other-4711 ")
		for len(text) < 1024 {
			text = append(text, byte('A'+random.IntN(26)))
		}
		rows[index] = record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Body: protowire.AppendBytes([]byte{0x0a}, text)}
	}
	rows = append(rows, record.Row{Signal: record.Logs, TraceID: rows[0].TraceID, Time: uint64(linkedRecordTime.UnixNano()), Body: protowire.AppendString([]byte{0x0a}, driverKey+"=d-4711")})
	i.sendNamingRecord()
	i.deliverLogsWithID("other-rider", rows)
	i.sleep(10 * time.Second)
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	addRules(client.Rules{OtherPartyKeys: []string{driverKey}})
	i.sleep(10 * time.Second)
	i.giveUpPages(datadir.Storage, 50)
	i.deliverLogsWithID("other-rider", rows)
	i.sleep(6 * time.Second)
	i.requireCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	i.requireCount(newLargeBatchCount(), largeBatchRowCount)
}

func init() {
	for name, run := range map[string]func(injector){
		"retry-of-a-partly-lost-resent-batch": injector.retryPartlyLostResentBatch,
		"retry-of-a-resent-batch-after-a-partial-loss": func(i injector) {
			i.retryResentBatch(nil)
			i.requireCount(newSeriesCount(), 1)
		},
		"retry-of-a-moved-resent-batch-after-a-partial-loss": func(i injector) {
			i.retryResentBatch(func() {
				i.retryUntilSuccess("the new partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 8) })
			})
			i.requireCount(newSeriesCount(), 1)
		},
		"retry-of-a-resent-batch-after-the-loss-of-its-logs": func(i injector) {
			i.retryResentBatch(func() { i.removeEverywhereAndRecover(cluster.RoleCollector, datadir.Log) })
			i.requireCount(newSeriesCount(), 1)
		},
	} {
		scenarios[name] = scenario{hasTwoStorageNodes: true, run: run, configure: func(c *config.Config) {
			configureOnePartition(c)
			c.RegroupInterval, c.RegroupDelay, c.Window = 2*time.Second, 5*time.Second, 6*time.Second
		}}
	}
	addScenario := func(name string, regroupInterval, linkHorizon time.Duration, run func(injector)) {
		scenarios[name] = scenario{hasTwoStorageNodes: true, run: run, configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RegroupInterval, c.LinkHorizon = 1, 6*time.Second, regroupInterval, linkHorizon
		}}
	}
	for name, directory := range map[string]string{"retry-of-a-partly-lost-batch": datadir.Storage, "retry-of-a-partly-lost-regrouped-batch": datadir.Shards} {
		regroupInterval := time.Second
		if directory == datadir.Storage {
			regroupInterval = 0
		}
		addScenario(name, regroupInterval, config.Default().LinkHorizon, func(i injector) {
			i.retryPartlyLostBatch(directory, 10*time.Second)
			i.requireCount(newLargeBatchCount(), largeBatchRowCount-1)
		})
	}
	addScenario("retry-beside-an-erased-rider", 0, config.Default().LinkHorizon, injector.retryBesideErasedRider)
	addScenario("known-issue-retry-of-a-partly-lost-old-trace", time.Second, 15*time.Second, func(i injector) {
		i.retryPartlyLostBatch(datadir.Shards, time.Minute)
		i.expectCount(newLargeBatchCount(), largeBatchRowCount-1)
	})
}
