package simulation

import (
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// retryDuringLostErasure repeats a batch with the most riders that an unshared trace can
// name. One is erased by a request that the controllers lose before its discovery.
func (i injector) retryDuringLostErasure() {
	change := i.drawLostRuleChange()
	getRider := func(ordinal int) string { return fmt.Sprintf("rider-rules-%d%d-x", change.index, ordinal) }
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
	i.deliverLogsWithID("eight-riders", rows)
	i.sleep(10 * time.Second)
	i.requireCount(linked, 1)

	restore := func() {}
	i.reserveLedger(change, func() { restore = i.snapshotControllers() })
	startStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	change.fileErasure(erased)
	i.sleep(3 * time.Second)
	i.deliverLogsWithID("eight-riders", rows)
	restore()
	startStorage()
	i.waitUntilRepaired()
	i.ledgerReservation.Store(nil)
	i.waitForReceipt(change.fileErasure(erased))
	i.requireCount(linked, 0)
}

// countAfterLostReadBarrier rolls the controllers back to before the read barrier of a late link. A query node stays down for a minute, which delays discovery.
func (i injector) countAfterLostReadBarrier() {
	queryNode := i.addMachineWithDisk([]cluster.Role{cluster.RoleQuery}, i.disks.NewDisk(), false)
	i.sendLinkedRecord()
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	i.sleep(10 * time.Second)
	restore := i.snapshotControllers()
	startStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	i.sendNamingRecord()
	time.AfterFunc(time.Minute, queryNode.holdDown(stopKill))
	restore()
	startStorage()
	i.expectCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
}

func init() {
	// Both follow the workload, whose own late links would show the known issue.
	for name, finish := range map[string]func(injector){
		"retry-during-a-lost-erasure":   injector.retryDuringLostErasure,
		"known-issue-lost-read-barrier": injector.countAfterLostReadBarrier,
	} {
		scenarios[name] = scenario{
			configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: func(i injector) { i.sleep(time.Second) }, finish: finish,
		}
	}
}
