package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// exportExpiringAliasedRecords exports rows so slowly that the records which name their riders, under a later alias, expire first.
func exportExpiringAliasedRecords(i simulator.Injector) {
	m := &exportModel{Injector: i, holder: i.ListMachines()[0]}
	deleteExports(i, m.holder.NewClient())
	rows := m.listRows()
	for rider := range modelRiderCount {
		rows = append(rows, newAliasedRow([16]byte{7, byte(rider)}, makeModelSubject(rider).Value))
	}
	deliverLogs(i, rows)
	i.Sleep(i.Config.Retention * 3 / 4)
	addAlias(i, laterAlias)
	i.Sleep(5 * time.Second)
	fastID, slowID := m.createExport(0), m.createExport(1)
	m.checkRevision(fastID, false)
	m.waitForExport(slowID)
	for ; m.erasedRiderCount < modelRiderCount; m.erasedRiderCount++ {
		waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(makeModelSubject(m.erasedRiderCount)))
	}
	m.checkRevision(fastID, false)
	m.checkRevision(slowID, false, "expired")
}

// holdDownControllers returns once the controllers have been down for duration.
func holdDownControllers(i simulator.Injector, duration time.Duration) (start func()) {
	start = simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))
	i.Sleep(duration)
	return start
}

// deliverToCollector returns the partition that has stored rows. It needs no controller.
func deliverToCollector(i simulator.Injector, rows ...record.Row) (partition string) {
	partition, _, _ = strings.Cut(deliverLogsTo(i, i.ListMachinesWithRole(cluster.RoleCollector)[0], "", rows).Position, ":")
	return partition
}

// shareTraceOfAnOutage sends a job at the end of a controller outage, and makes it shared with an alias before its round.
func shareTraceOfAnOutage(i simulator.Injector) {
	start, traceID := holdDownControllers(i, 2*time.Minute), [16]byte{1, 2, 3}
	rows := []record.Row{newNamingRow(traceID), {Signal: record.Logs, TraceID: traceID, Time: uint64(linkedRecordTime.UnixNano())}}
	for number := range link.MaxValueCount {
		rows = append(rows, newAliasedRow(traceID, fmt.Sprintf("rider-job-%d-x", number)))
	}
	deliverToCollector(i, rows...)
	start()
	addAlias(i, laterAlias)
	startedAt := time.Now()
	i.WaitForCluster("the round of the job", func(description *client.Cluster) bool {
		return time.Since(startedAt) > 5*time.Second && !slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.PendingCompactionBytes > 0 })
	})
	if elapsed := time.Since(startedAt); elapsed > 90*time.Second {
		i.Failf("the last batch of the outage is regrouped after %s of simulated time, expected regroup_delay and regroup_interval", elapsed)
	}
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 1)
}

func newNamingRow(traceID [16]byte) record.Row {
	body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), linkedSubject.Key+"="+linkedSubject.Value)
	return record.Row{Signal: record.Logs, TraceID: traceID, Time: 1, Body: body}
}

// eraseBehindFutureArrival logs a linked record behind a batch of a controller outage, and its naming record in the other partition.
func eraseBehindFutureArrival(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	start := holdDownControllers(i, 4*i.Config.Retention)
	delayedPartition := deliverToCollector(i, record.Row{Signal: record.Logs, Time: 1})
	start()
	i.WaitUntilRepaired()
	traceID := [16]byte{1}
	for deliverToCollector(i, newNamingRow(traceID)) == delayedPartition {
		traceID[1]++
	}
	for partition := ""; partition != delayedPartition; {
		partition = deliverToCollector(i, record.Row{Signal: record.Logs, TraceID: traceID, Time: uint64(linkedRecordTime.UnixNano())})
	}
	i.Sleep(link.ComputeRetention(i.Config.Retention, i.Config.LinkHorizon) + 10*time.Second)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
}

func init() {
	sharedTrace := newRetentionScenario(time.Minute, shareTraceOfAnOutage)
	sharedTrace.Configure = func(c *config.Config) {
		c.Partitions, c.LinkHorizon, c.RegroupInterval, c.RegroupDelay, c.Window = 1, time.Minute, 5*time.Second, 30*time.Second, 5*time.Second
	}
	scenarios["shared-trace-of-a-controller-outage"] = sharedTrace
	futureArrival := newRetentionScenario(time.Minute, eraseBehindFutureArrival)
	futureArrival.Configure = func(c *config.Config) {
		c.Partitions, c.Retention, c.LinkHorizon, c.RegroupInterval = 2, time.Minute, 10*time.Second, 0
	}
	scenarios["linked-record-behind-a-future-arrival"] = futureArrival
	scenarios["export-outlasts-aliased-records"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			configureShortHorizon(c)
			c.RegroupInterval, c.LinkHorizon, c.Retention = time.Second, 10*time.Minute, 100*time.Second
		},
		Run: func(i simulator.Injector) { i.Sleep(5 * time.Second) }, Finish: exportExpiringAliasedRecords,
	}
}
