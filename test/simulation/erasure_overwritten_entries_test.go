package simulation

import (
	"bytes"
	"context"
	"path"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition"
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

// overwriteOnFullDisks leaves a naming record as an overwritten entry on holder alone, while the leader has no space for its resend.
// With hasStoredCommit, a tick has stored the commit before the kill, and the holder has diverged instead.
func overwriteOnFullDisks(i simulator.Injector) (holder *simulator.Machine, hasStoredCommit bool, ends []func()) {
	// After the batch or the erasure of a rule change, the new leader truncates its log: that is eraseBeforeSnapshot.
	i.WaitForRuleChanges()
	sendLinkedRecord(i)
	startLeader := rollBackWrite(i, func(leader *simulator.Machine) { sendResentSubjects(i, leader, "linking", [16]byte{1, 2, 3}, 0) })
	holder, subject := i.Rollback.Leader, getResentSubject(0)
	content := readPartitionLog(i, holder)
	hasStoredCommit = slices.ContainsFunc(content.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= content.State.Commit && bytes.Contains(entry.Data, []byte(subject.Value))
	})
	for _, m := range i.ListMachinesWithRole(cluster.RoleCollector) {
		ends = append(ends, simulator.SetFault(m, &m.Faults.IsLow, true))
	}
	i.Sleep(8 * time.Second)
	startLeader()
	i.Sleep(10 * time.Second)
	return holder, hasStoredCommit, ends
}

// failRewrite keeps holder from scrubbing its file of overwritten entries.
func failRewrite(holder *simulator.Machine) (end func()) {
	return simulator.SetFault(holder, &holder.Faults.FullPathPart, "/"+simulator.OverwrittenFileName)
}

// eraseOverwrittenBatchOnFullDisks requires the erasure of an overwritten naming record to complete before its resend.
func eraseOverwrittenBatchOnFullDisks(i simulator.Injector) {
	holder, hasStoredCommit, ends := overwriteOnFullDisks(i)
	if hasStoredCommit {
		simulator.CombineEnds(ends)()
		ends = nil
	}
	subject := getResentSubject(0)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(subject)
	i.RecordErasureRequest(subject.Value)
	waitForReceipt(i, erasureID)
	i.AuditCompletion(subject)
	if !hasStoredCommit && !hasOverwrittenFile(i, holder) {
		i.Failf("%s has no file %s, expected the batch to wait for space", holder.Name, simulator.OverwrittenFileName)
	}
	if paths := listLinkedRecordPaths(i); len(paths) > 0 {
		i.Failf("the linked record is in %q after the completion", paths)
	}
	simulator.CombineEnds(ends)()
	i.Rollback.StartedAt = time.Now()
}

// eraseBesideOverwrittenFile calls injectFault for the only holder of an overwritten naming record, after its log has passed the
// erasure. The holder can neither resend nor scrub the record until 30 s later. beforeErasure runs once the holder has the file.
func eraseBesideOverwrittenFile(i simulator.Injector, beforeErasure func(), injectFault func(holder *simulator.Machine)) {
	holder, hasStoredCommit, ends := overwriteOnFullDisks(i)
	subject := getResentSubject(0)
	if ends = append(ends, failRewrite(holder)); !hasStoredCommit {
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
	i.AuditCompletion(subject)
	if hasText(i, holder, datadir.Log, subject.Value) {
		i.Failf("the erasure has completed while a log file of %s has the subject", holder.Name)
	}
	// The scrub can precede the resend, which is repeated every second.
	if i.Sleep(5 * time.Second); hasOverwrittenFile(i, holder) {
		i.Failf("%s has the file %s after the completion, expected its resend", holder.Name, simulator.OverwrittenFileName)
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
	ends = append(ends, failRewrite(holder))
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

// eraseAcrossInterruptedTruncation kills a follower between the checkpoint that passes an erasure and the removal of the
// log file with the subject. It then reaches no storage replica, so it keeps the batches of that file.
func eraseAcrossInterruptedTruncation(i simulator.Injector) {
	// The erasure of a rule change would truncate the log.
	i.Sleep(5 * time.Second)
	i.WaitForRuleChanges()
	i.Sleep(15 * time.Second)
	leader, holder := findLogMachines(i)
	// The next truncation is then a whole interval away.
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(15 * time.Second)
	var ends []func()
	for _, storage := range i.ListMachinesWithRole(cluster.RoleStorage) {
		ends = append(ends, i.BlockLink(holder.Name, storage.Name))
	}
	if err := sendAttempt(i, leader, attemptEventName, time.Minute); err != nil {
		i.Failf("the batch fails: %v", err)
	}
	// A cut closes the log file.
	i.Sleep(3 * time.Second)
	files := i.Disks.ListDurableFiles(holder.Disk)[0]
	index := slices.IndexFunc(files, func(file simdisk.DurableFile) bool {
		return path.Base(path.Dir(file.Path)) == partition.LogDirectoryName && bytes.Contains(file.Data, []byte(attemptSubject.Value))
	})
	if index < 0 {
		i.Failf("no log file of %s has the batch", holder.Name)
		return
	}
	ends = append(ends, i.KillAtChange(holder, files[index].Path))
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(attemptSubject)
	waitForReceipt(i, erasureID)
	i.AuditCompletion(attemptSubject)
	// The holder writes its backups once its calls of storage have timed out.
	for range 20 {
		if i.Sleep(500 * time.Millisecond); hasText(i, holder, datadir.Log, attemptSubject.Value) {
			i.Failf("the erased subject has returned to the disk of %s", holder.Name)
		}
	}
	simulator.CombineEnds(ends)()
}

func init() {
	scenarios["erasure-across-an-interrupted-truncation"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: eraseAcrossInterruptedTruncation,
		Configure: func(c *config.Config) { configureOnePartition(c); c.RegroupInterval = 0 },
	}
	for name, run := range map[string]func(simulator.Injector){
		"erasure-of-an-overwritten-batch-on-full-disks": eraseOverwrittenBatchOnFullDisks,
		"erasure-before-a-resend-on-full-disks":         eraseOtherSubjectBeforeResend,
		"erasure-before-a-snapshot-on-full-disks":       eraseBeforeSnapshot,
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
