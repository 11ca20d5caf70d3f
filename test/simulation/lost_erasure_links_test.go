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

// countAfterLostLateLink rolls the controllers back right after the 200 of a late link. It has got a read barrier
// if storage is in downBefore, and else a link tombstone. The nodes in downAfter miss the next minute.
func (i injector) countAfterLostLateLink(downBefore, downAfter []*machine, checkCount func(client.CountRequest)) {
	i.sendLinkedRecord()
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	i.sleep(10 * time.Second)
	restore := i.snapshotControllers()
	restorePower := cutPower(downBefore)
	i.sendNamingRecord()
	for _, m := range downAfter {
		time.AfterFunc(time.Minute, m.holdDown(stopKill))
	}
	restore()
	restorePower()
	for range 10 {
		checkCount(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
		i.sleep(time.Second)
	}
}

func (i injector) requireNoRecords(request client.CountRequest) { i.requireCount(request, 0) }

// countAfterLostReadBarrier keeps a query node down, which delays discovery.
func (i injector) countAfterLostReadBarrier() {
	queryNode := i.addMachineWithDisk([]cluster.Role{cluster.RoleQuery}, i.disks.NewDisk(), false)
	i.countAfterLostLateLink(i.listMachinesWithRole(cluster.RoleStorage), []*machine{queryNode}, i.requireNoRecords)
}

func (i injector) countAfterLostLinkTombstone() {
	i.countAfterLostLateLink(nil, nil, i.requireNoRecords)
}

// countWithoutBarrierWitnesses waits for a round, because a partial count without collectors reads only shards.
func (i injector) countWithoutBarrierWitnesses() {
	i.sendLinkedRecord()
	i.sleep(time.Minute)
	i.countAfterLostLateLink(i.listMachinesWithRole(cluster.RoleStorage), i.listMachinesWithRole(cluster.RoleCollector), func(request client.CountRequest) {
		request.AllowPartial = true
		i.requireNoRecords(request)
	})
}

func init() {
	scenarios["retry-during-a-lost-erasure"] = scenario{configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.retryDuringLostErasure}
	// These follow the workload, whose reads would make the nodes fetch the ledger entry.
	for name, finish := range map[string]func(injector){
		"lost-read-barrier":              injector.countAfterLostReadBarrier,
		"lost-link-tombstone":            injector.countAfterLostLinkTombstone,
		"read-barrier-without-witnesses": injector.countWithoutBarrierWitnesses,
	} {
		scenarios[name] = scenario{
			configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: func(i injector) { i.sleep(time.Second) }, finish: finish,
		}
	}
}
