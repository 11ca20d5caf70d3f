package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// retryDuringLostErasure repeats a batch with the most riders that an unshared trace can
// name. One is erased by a request that the controllers lose before its discovery.
func retryDuringLostErasure(i simulator.Injector) {
	change := i.DrawLostRuleChange()
	getRider := func(ordinal int) string { return fmt.Sprintf("rider-rules-%d%d-x", change.Index, ordinal) }
	rows := []record.Row{{Signal: record.Logs, Time: uint64(linkedRecordTime.UnixNano())}}
	for ordinal := range link.MaxValueCount {
		naming := makeNamingRow(getRider(ordinal))
		naming.Signal, naming.Time = record.Logs, 1
		rows = append(rows, naming)
	}
	for index := range rows {
		rows[index].TraceID = [16]byte{1, 2, 3}
	}
	linked, erased := client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, inspect.Subject{Key: verify.SubjectKey, Value: getRider(0)}
	deliverLogsWithID(i, "eight-riders", rows)
	i.Sleep(10 * time.Second)
	requireCount(i, linked, 1)

	restore := func() {}
	i.ReserveLedger(change, func() { restore = snapshotControllers(i) })
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	change.FileErasure(erased)
	i.Sleep(3 * time.Second)
	deliverLogsWithID(i, "eight-riders", rows)
	restore()
	startStorage()
	i.WaitUntilRepaired()
	i.LedgerReservation.Store(nil)
	waitForReceipt(i, change.FileErasure(erased))
	requireCount(i, linked, 0)
}

// countAfterLostLateLink rolls the controllers back right after the 200 of a late link. It has got a read barrier
// if storage is in downBefore, and else a link tombstone. The nodes in downAfter miss the next minute.
func countAfterLostLateLink(i simulator.Injector, downBefore, downAfter []*simulator.Machine, checkCount func(client.CountRequest)) {
	sendLinkedRecord(i)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	i.Sleep(10 * time.Second)
	restore := snapshotControllers(i)
	restorePower := simulator.CutPower(downBefore)
	sendNamingRecord(i)
	for _, m := range downAfter {
		time.AfterFunc(time.Minute, m.HoldDown(simulator.StopKill))
	}
	restore()
	restorePower()
	for range 10 {
		checkCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
		i.Sleep(time.Second)
	}
}

func requireNoRecords(i simulator.Injector, request client.CountRequest) { requireCount(i, request, 0) }

// countAfterLostReadBarrier keeps a query node down, which delays discovery.
func countAfterLostReadBarrier(i simulator.Injector) {
	queryNode := i.AddMachineWithDisk([]cluster.Role{cluster.RoleQuery}, i.Disks.NewDisk(), false)
	countAfterLostLateLink(i, i.ListMachinesWithRole(cluster.RoleStorage), []*simulator.Machine{queryNode}, func(request client.CountRequest) { requireNoRecords(i, request) })
}

func countAfterLostLinkTombstone(i simulator.Injector) {
	countAfterLostLateLink(i, nil, nil, func(request client.CountRequest) { requireNoRecords(i, request) })
}

// countWithoutBarrierWitnesses waits for a round, because a partial count without collectors reads only shards.
func countWithoutBarrierWitnesses(i simulator.Injector) {
	sendLinkedRecord(i)
	i.Sleep(time.Minute)
	countAfterLostLateLink(i, i.ListMachinesWithRole(cluster.RoleStorage), i.ListMachinesWithRole(cluster.RoleCollector), func(request client.CountRequest) {
		request.AllowPartial = true
		requireNoRecords(i, request)
	})
}

func getResentSubject(number int) inspect.Subject {
	return inspect.Subject{Key: verify.SubjectKey, Value: fmt.Sprintf("rider-resent-%d-x", number)}
}

// sendResentSubjects sends one record in the trace traceID for each of numbers through entry.
func sendResentSubjects(i simulator.Injector, entry *simulator.Machine, ingestID string, traceID [16]byte, numbers ...int) {
	var rows []record.Row
	for _, number := range numbers {
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), verify.SubjectKey+"="+getResentSubject(number).Value)
		rows = append(rows, record.Row{Signal: record.Logs, TraceID: traceID, Time: 1, Body: body})
	}
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.GetURL()}, HTTPClient: i.HTTPClient}) // The URL is valid.
	defer sender.Close()
	i.RetryUntilSuccess("the batch "+ingestID, func(ctx context.Context, _ *client.Client) error {
		_, err := sender.Send(ctx, client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: otlp.AppendRequest(nil, record.Logs, rows)})
		return err
	})
}

// rollBackWrite is rollBackWithoutWitnesses for the batches that write sends to the leader.
func rollBackWrite(i simulator.Injector, write func(leader *simulator.Machine)) (startLeader func()) {
	i.Sleep(8 * time.Second)
	leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	defer simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	return rollBackUnnoticed(i, leader, func() { write(leader) })
}

// eraseBeforeResend files erasures after every node has started, and before the batches of the lost history return.
// Subjects 0 and 1 share a trace with a downloaded record. The batch of subject 2 is retried, and that of subject 3 is not.
func eraseBeforeResend(i simulator.Injector, copyAge time.Duration) {
	sendLinkedRecord(i)
	i.Sleep(6 * time.Second)
	exportID := downloadLinkedRecord(i)
	startLeader := rollBackWrite(i, func(leader *simulator.Machine) {
		sendResentSubjects(i, leader, "linking", [16]byte{1, 2, 3}, 0, 1)
		sendResentSubjects(i, leader, "retried", [16]byte{}, 2)
		sendResentSubjects(i, leader, "single", [16]byte{}, 3)
		i.Sleep(copyAge)
	})
	others := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), i.Rollback.Leader)
	i.Sleep(8 * time.Second)
	sendResentSubjects(i, others[0], "retried", [16]byte{}, 2)
	i.Sleep(6 * time.Second)
	restoreSpace := simulator.CombineEnds([]func(){simulator.SetFault(others[0], &others[0].Faults.IsLow, true), simulator.SetFault(others[1], &others[1].Faults.IsLow, true)})
	i.Sleep(8 * time.Second)
	startLeader()
	i.Sleep(5 * time.Second)
	var erasureIDs []string
	for number := range 4 {
		erasureIDs = append(erasureIDs, simulator.RuleChange{Injector: i}.FileErasure(getResentSubject(number)))
	}
	i.Sleep(15 * time.Second)
	restoreSpace()
	i.Rollback.StartedAt = time.Now()
	for number, erasureID := range erasureIDs {
		receipt, isLinked, maxCount := waitForReceipt(i, erasureID), number < 2, uint64(1)
		if isLinked {
			maxCount++
		}
		if count := receipt.RemovedRecordCount; count != nil && (*count == 0 || *count > maxCount) {
			i.Failf("the receipt of subject %d counts %d removed records, expected 1 to %d or no count", number, *count, maxCount)
		}
		listed := slices.Concat(receipt.DownloadedExports, receipt.UncheckedExports)
		if isLinked && !slices.ContainsFunc(listed, func(export client.DownloadedExport) bool { return export.ExportID == exportID }) {
			i.Failf("the receipt of subject %d lacks export %s", number, exportID)
		}
	}
}

// countDropsAcrossRollback requires the drops of two arrivals of a batch in the lost history, and one in the new.
func countDropsAcrossRollback(i simulator.Injector, copyAge time.Duration) {
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(getResentSubject(0))
	waitForReceipt(i, erasureID)
	startLeader := rollBackWrite(i, func(leader *simulator.Machine) {
		for range 2 {
			sendResentSubjects(i, leader, "dropped", [16]byte{}, 0, 1)
		}
		i.Sleep(copyAge)
	})
	i.Sleep(12 * time.Second)
	sendResentSubjects(i, i.ListMachines()[0], "dropped", [16]byte{}, 0, 1)
	startLeader()
	i.Sleep(simulator.MaxResendDuration)
	i.RetryUntilSuccess("the drop count", func(ctx context.Context, c *client.Client) error {
		drops, err := c.GetDrops(ctx, erasureID)
		if err == nil && drops.DroppedRecordCount != 3 {
			i.Failf("%d records are counted as dropped, expected 3", drops.DroppedRecordCount)
		}
		return err
	})
}

// eraseBeforeResendOfStorage erases mentionedSubject while only a storage replica of the lost history has the batch with bodies.
// No search reads the link rows of that replica, so its derived link alone decides the trace.
func eraseBeforeResendOfStorage(i simulator.Injector, expectedCount int64, bodies ...string) {
	i.Sleep(8 * time.Second)
	storage, collectors := i.ListMachinesWithRole(cluster.RoleStorage), i.ListMachinesWithRole(cluster.RoleCollector)
	leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	startCurrent, startControllers := storage[1].HoldDown(simulator.StopKill), simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))
	var startDiverged func()
	startLeader := rollBackUnnoticed(i, leader, func() {
		deliverLogsTo(i, leader, "", makeLinkedRowsWith(bodies...))
		i.Sleep(24 * time.Second)
		startDiverged = storage[0].HoldDown(simulator.StopKill)
	})
	startControllers()
	startCurrent()
	i.Sleep(12 * time.Second)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(mentionedSubject)
	i.Sleep(5 * time.Second)
	reconnect := blockLinks(i, storage[:1], collectors)
	startDiverged()
	i.Sleep(15 * time.Second)
	reconnect()
	startLeader()
	waitForReceipt(i, erasureID)
	i.Sleep(simulator.MaxResendDuration)
	requireCount(i, linkedCount, expectedCount)
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"veto-in-diverged-storage":         func(i simulator.Injector) { eraseBeforeResendOfStorage(i, 1, "user.id=70000001", mentionBody) },
		"lone-mention-in-diverged-storage": func(i simulator.Injector) { eraseBeforeResendOfStorage(i, 0, mentionBody) },
	} {
		addLostStorageScenario(name, run)
	}
	scenarios["retry-during-a-lost-erasure"] = simulator.Scenario{Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: retryDuringLostErasure}
	// These follow the workload, whose reads would make the nodes fetch the ledger entry.
	for name, finish := range map[string]func(simulator.Injector){
		"lost-read-barrier":              countAfterLostReadBarrier,
		"lost-link-tombstone":            countAfterLostLinkTombstone,
		"read-barrier-without-witnesses": countWithoutBarrierWitnesses,
	} {
		scenarios[name] = simulator.Scenario{
			Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish,
		}
	}
	for name, run := range map[string]func(simulator.Injector){
		"receipts-after-a-resent-log":   func(i simulator.Injector) { eraseBeforeResend(i, 300*time.Millisecond) },
		"receipts-after-a-resent-spill": func(i simulator.Injector) { eraseBeforeResend(i, 24*time.Second) },
		"drops-of-a-resent-log":         func(i simulator.Injector) { countDropsAcrossRollback(i, 300*time.Millisecond) },
		"drops-of-a-resent-spill":       func(i simulator.Injector) { countDropsAcrossRollback(i, 24*time.Second) },
	} {
		// The clients end before the rollback, so that only these batches start a cut.
		scenarios[name] = simulator.Scenario{Configure: configureOnePartition, HasTwoStorageNodes: true, ClientDuration: 3 * time.Second, Run: run}
	}
}
