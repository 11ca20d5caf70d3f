package simulation

import (
	"bytes"
	"context"
	"path"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func hasOverwrittenFile(i simulator.Injector, target *simulator.Machine) bool {
	return slices.ContainsFunc(i.Disks.ListDurableFiles(target.Disk)[0], func(file simdisk.DurableFile) bool { return path.Base(file.Path) == simulator.OverwrittenFileName })
}

// requireLogReplicaBlocker fails unless inspect finds subject in the overwritten entries of holder, and its log replica blocks the erasure.
func requireLogReplicaBlocker(i simulator.Injector, holder *simulator.Machine, subject inspect.Subject, erasureID string) {
	report := i.InspectDisk(holder.Name, holder.Disk.Clone(), []inspect.Subject{subject})
	if !slices.ContainsFunc(report.Files, func(file inspect.FileMatches) bool {
		return path.Base(file.Path) == simulator.OverwrittenFileName && file.RecordCount > 0
	}) {
		i.Failf("inspect finds the subject in %+v, expected the file %s", report.Files, simulator.OverwrittenFileName)
	}
	requireBlockingLog(i, holder, erasureID)
}

func requireBlockingLog(i simulator.Injector, holder *simulator.Machine, erasureID string) {
	i.RetryUntilSuccess("the status of the erasure", func(ctx context.Context, c *client.Client) error {
		erasure, err := c.GetErasure(ctx, erasureID)
		if err == nil && !slices.ContainsFunc(erasure.Blockers, func(blocker client.Blocker) bool {
			return blocker.Node == holder.Name && blocker.Consumer == string(cluster.ConsumerLog)
		}) {
			i.Failf("the erasure is %s with the blockers %+v, expected the log replica on %s", erasure.State, erasure.Blockers, holder.Name)
		}
		return err
	})
}

// eraseBesideOverwrittenFile calls injectFault for the only holder of an overwritten naming record, after
// its log has passed the erasure. The leader refuses the resend until 30 s later. beforeErasure runs once the holder has the file.
func eraseBesideOverwrittenFile(i simulator.Injector, beforeErasure func(), injectFault func(holder *simulator.Machine)) {
	// After the batch or the erasure of a rule change, the new leader truncates its log: that is eraseBeforeSnapshot.
	i.WaitForRuleChanges()
	sendLinkedRecord(i)
	startLeader := rollBackWrite(i, func(leader *simulator.Machine) { sendResentSubjects(i, leader, "linking", [16]byte{1, 2, 3}, 0) })
	holder, subject := i.Rollback.Leader, getResentSubject(0)
	// If a tick has stored the commit before the kill, the holder diverges instead.
	content := readPartitionLog(i, holder)
	hasStoredCommit := slices.ContainsFunc(content.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= content.State.Commit && bytes.Contains(entry.Data, []byte(subject.Value))
	})
	var ends []func()
	for _, m := range i.ListMachinesWithRole(cluster.RoleCollector) {
		ends = append(ends, simulator.SetFault(m, &m.Faults.IsLow, true))
	}
	i.Sleep(8 * time.Second)
	startLeader()
	if i.Sleep(10 * time.Second); !hasStoredCommit {
		beforeErasure()
	}
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(subject)
	i.RecordErasureRequest(subject.Value)
	i.Sleep(15 * time.Second)
	if !hasStoredCommit {
		requireLogReplicaBlocker(i, holder, subject, erasureID)
		injectFault(holder)
		i.Sleep(30 * time.Second)
	}
	if hasOverwrittenFile(i, holder) {
		i.AddToTotal("overwritten files that outlast a fault", 1)
		requireLogReplicaBlocker(i, holder, subject, erasureID)
	}
	simulator.CombineEnds(ends)()
	i.Rollback.StartedAt = time.Now()
	waitForReceipt(i, erasureID)
	if i.AuditCompletion(subject); hasOverwrittenFile(i, holder) {
		i.Failf("the erasure has completed while %s has the file %s", holder.Name, simulator.OverwrittenFileName)
	}
}

// eraseAcrossFault is eraseBesideOverwrittenFile for a fault that must not lose the naming record.
func eraseAcrossFault(i simulator.Injector, injectFault func(holder *simulator.Machine)) {
	eraseBesideOverwrittenFile(i, func() {}, injectFault)
	requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func eraseAcrossDrain(i simulator.Injector) {
	waitForExit := func() {}
	eraseAcrossFault(i, func(holder *simulator.Machine) {
		spare := i.AddMachineWithDisk(holder.Roles, i.Disks.NewDisk(), false)
		id := simulator.FindNodeID(i.WaitUntilRegistered(i.ListMachines()), holder.Name)
		// As a leader, the spare would accept the resend.
		time.AfterFunc(35*time.Second, i.BlockLink(holder.Name, spare.Name))
		i.RetryUntilSuccess("the request to drain", func(ctx context.Context, c *client.Client) error {
			_, err := c.DecommissionNode(ctx, id, client.DecommissionRequest{})
			return err
		})
		waitForExit = func() { i.WaitForDecommission(holder) }
	})
	waitForExit()
}

// eraseOtherSubjectBeforeResend erases a subject that the overwritten batch does not name, which must complete while no leader has space for the batch.
func eraseOtherSubjectBeforeResend(i simulator.Injector) {
	eraseBesideOverwrittenFile(i, func() {
		waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(getResentSubject(1)))
	}, func(*simulator.Machine) {})
	requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

// eraseBeforeSnapshot returns the only holder of a naming record after the new leader has truncated its log. If that has no
// space to prepare a snapshot, the entry stays in the log of the holder. Otherwise it moves to the file of overwritten entries.
func eraseBeforeSnapshot(i simulator.Injector) {
	sendLinkedRecord(i)
	startLeader := rollBackWrite(i, func(leader *simulator.Machine) { sendResentSubjects(i, leader, "linking", [16]byte{1, 2, 3}, 0) })
	holder, subject := i.Rollback.Leader, getResentSubject(0)
	others := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), holder)
	entries := readPartitionLog(i, holder).Entries
	for number := 0; i.Ctx.Err() == nil && slices.ContainsFunc(others, func(m *simulator.Machine) bool {
		return readPartitionLog(i, m).Snapshot.GetMetadata().GetIndex() <= entries[len(entries)-1].GetIndex()
	}); number++ {
		deliverLogsTo(i, others[0], "", []record.Row{{Signal: record.Logs, Time: uint64(1 + number)}})
		i.Sleep(3 * time.Second)
	}
	var ends []func()
	for _, m := range i.ListMachinesWithRole(cluster.RoleCollector) {
		ends = append(ends, simulator.SetFault(m, &m.Faults.IsLow, true))
	}
	i.Sleep(8 * time.Second)
	startLeader()
	i.Sleep(10 * time.Second)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(subject)
	i.RecordErasureRequest(subject.Value)
	for range 2 {
		i.Sleep(20 * time.Second)
		if slices.ContainsFunc(readPartitionLog(i, holder).Entries, func(entry *raftpb.Entry) bool { return bytes.Contains(entry.Data, []byte(subject.Value)) }) {
			i.AddToTotal("log entries that outlast a refused snapshot", 1)
			requireBlockingLog(i, holder, erasureID)
		} else {
			requireLogReplicaBlocker(i, holder, subject, erasureID)
		}
		simulator.CutPower([]*simulator.Machine{holder})()
	}
	simulator.CombineEnds(ends)()
	i.Rollback.StartedAt = time.Now()
	waitForReceipt(i, erasureID)
	i.AuditCompletion(subject)
	requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"erasure-before-a-resend-on-full-disks":   eraseOtherSubjectBeforeResend,
		"erasure-before-a-snapshot-on-full-disks": eraseBeforeSnapshot,
		"erasure-across-a-restart-before-a-resend": func(i simulator.Injector) {
			eraseAcrossFault(i, func(holder *simulator.Machine) { simulator.CutPower([]*simulator.Machine{holder})() })
		},
		"erasure-across-a-drain-before-a-resend": eraseAcrossDrain,
		"erasure-beside-a-damaged-overwritten-file": func(i simulator.Injector) {
			eraseBesideOverwrittenFile(i, func() {}, func(holder *simulator.Machine) {
				defer simulator.CutPower([]*simulator.Machine{holder})()
				flipInLargestFile(i, holder, datadir.Log, simulator.OverwrittenFileName, i.Random.Float64())
			})
		},
	} {
		// The clients end before the rollback, so that no later entry stores the commit.
		scenarios[name] = simulator.Scenario{Configure: configureOnePartition, HasTwoStorageNodes: true, ClientDuration: 3 * time.Second, Run: run}
	}
}
