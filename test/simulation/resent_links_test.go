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
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

func getResentSubject(number int) inspect.Subject {
	return inspect.Subject{Key: verify.SubjectKey, Value: fmt.Sprintf("rider-resent-%d-x", number)}
}

// sendResentSubjects sends one record in the trace traceID for each of numbers through entry.
func (i injector) sendResentSubjects(entry *machine, ingestID string, traceID [16]byte, numbers ...int) {
	var rows []record.Row
	for _, number := range numbers {
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), verify.SubjectKey+"="+getResentSubject(number).Value)
		rows = append(rows, record.Row{Signal: record.Logs, TraceID: traceID, Time: 1, Body: body})
	}
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.getURL()}, HTTPClient: i.httpClient}) // The URL is valid.
	defer sender.Close()
	i.retryUntilSuccess("the batch "+ingestID, func(ctx context.Context, _ *client.Client) error {
		_, err := sender.Send(ctx, client.Batch{ID: ingestID, Signal: client.SignalLogs, Body: otlp.AppendRequest(nil, record.Logs, rows)})
		return err
	})
}

// rollBackWrite is rollBackWithoutWitnesses for the batches that write sends to the leader.
func (i injector) rollBackWrite(write func(leader *machine)) (startLeader func()) {
	i.sleep(8 * time.Second)
	leader := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader)
	defer cutPower(i.listMachinesWithRole(cluster.RoleController))()
	return i.rollBackUnnoticed(leader, func() { write(leader) })
}

// eraseBeforeResend files erasures after every node has started, and before the batches of the lost history return.
// Subjects 0 and 1 share a trace with a downloaded record. The batch of subject 2 is retried, and that of subject 3 is not.
func (i injector) eraseBeforeResend(copyAge time.Duration) {
	i.sendLinkedRecord()
	i.sleep(6 * time.Second)
	exportID := i.downloadLinkedRecord()
	startLeader := i.rollBackWrite(func(leader *machine) {
		i.sendResentSubjects(leader, "linking", [16]byte{1, 2, 3}, 0, 1)
		i.sendResentSubjects(leader, "retried", [16]byte{}, 2)
		i.sendResentSubjects(leader, "single", [16]byte{}, 3)
		i.sleep(copyAge)
	})
	others := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), i.rollback.leader)
	i.sleep(8 * time.Second)
	i.sendResentSubjects(others[0], "retried", [16]byte{}, 2)
	i.sleep(6 * time.Second)
	restoreSpace := combineEnds([]func(){setFault(others[0], &others[0].faults.isLow, true), setFault(others[1], &others[1].faults.isLow, true)})
	i.sleep(8 * time.Second)
	startLeader()
	i.sleep(5 * time.Second)
	var erasureIDs []string
	for number := range 4 {
		erasureIDs = append(erasureIDs, ruleChange{injector: i}.fileErasure(getResentSubject(number)))
	}
	i.sleep(15 * time.Second)
	restoreSpace()
	i.rollback.startedAt = time.Now()
	for number, erasureID := range erasureIDs {
		receipt, isLinked, maxCount := i.waitForReceipt(erasureID), number < 2, uint64(1)
		if isLinked {
			maxCount++
		}
		if count := receipt.RemovedRecordCount; count != nil && (*count == 0 || *count > maxCount) {
			i.failf("the receipt of subject %d counts %d removed records, expected 1 to %d or no count", number, *count, maxCount)
		}
		listed := slices.Concat(receipt.DownloadedExports, receipt.UncheckedExports)
		if isLinked && !slices.ContainsFunc(listed, func(export client.DownloadedExport) bool { return export.ExportID == exportID }) {
			i.failf("the receipt of subject %d lacks export %s", number, exportID)
		}
	}
}

// countDropsAcrossRollback requires the drops of two arrivals of a batch in the lost history, and one in the new.
func (i injector) countDropsAcrossRollback(copyAge time.Duration) {
	erasureID := ruleChange{injector: i}.fileErasure(getResentSubject(0))
	i.waitForReceipt(erasureID)
	startLeader := i.rollBackWrite(func(leader *machine) {
		for range 2 {
			i.sendResentSubjects(leader, "dropped", [16]byte{}, 0, 1)
		}
		i.sleep(copyAge)
	})
	i.sleep(12 * time.Second)
	i.sendResentSubjects(i.listMachines()[0], "dropped", [16]byte{}, 0, 1)
	startLeader()
	i.sleep(maxResendDuration)
	i.retryUntilSuccess("the drop count", func(ctx context.Context, c *client.Client) error {
		drops, err := c.GetDrops(ctx, erasureID)
		if err == nil && drops.DroppedRecordCount != 3 {
			i.failf("%d records are counted as dropped, expected 3", drops.DroppedRecordCount)
		}
		return err
	})
}

func init() {
	for name, run := range map[string]func(injector){
		"receipts-after-a-resent-log":   func(i injector) { i.eraseBeforeResend(300 * time.Millisecond) },
		"receipts-after-a-resent-spill": func(i injector) { i.eraseBeforeResend(24 * time.Second) },
		"drops-of-a-resent-log":         func(i injector) { i.countDropsAcrossRollback(300 * time.Millisecond) },
		"drops-of-a-resent-spill":       func(i injector) { i.countDropsAcrossRollback(24 * time.Second) },
	} {
		// The clients end before the rollback, so that only these batches start a cut.
		scenarios[name] = scenario{configure: configureOnePartition, hasTwoStorageNodes: true, clientDuration: 3 * time.Second, run: run}
	}
}
