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
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

const overwrittenFileName = "overwritten" // See docs/format/partition-log.md.

func (i injector) hasOverwrittenFile(target *machine) bool {
	return slices.ContainsFunc(i.disks.ListDurableFiles(target.disk)[0], func(file simdisk.DurableFile) bool { return path.Base(file.Path) == overwrittenFileName })
}

// requireLogReplicaBlocker fails unless inspect finds subject in the overwritten entries of holder, and its log replica blocks the erasure.
func (i injector) requireLogReplicaBlocker(holder *machine, subject inspect.Subject, erasureID string) {
	report := i.inspectDisk(holder.name, holder.disk.Clone(), []inspect.Subject{subject})
	if !slices.ContainsFunc(report.Files, func(file inspect.FileMatches) bool {
		return path.Base(file.Path) == overwrittenFileName && file.RecordCount > 0
	}) {
		i.failf("inspect finds the subject in %+v, expected the file %s", report.Files, overwrittenFileName)
	}
	i.retryUntilSuccess("the status of the erasure", func(ctx context.Context, c *client.Client) error {
		erasure, err := c.GetErasure(ctx, erasureID)
		if err == nil && !slices.ContainsFunc(erasure.Blockers, func(blocker client.Blocker) bool {
			return blocker.Node == holder.name && blocker.Consumer == string(cluster.ConsumerLog)
		}) {
			i.failf("the erasure is %s with the blockers %+v, expected the log replica on %s", erasure.State, erasure.Blockers, holder.name)
		}
		return err
	})
}

// eraseBesideOverwrittenFile calls injectFault for the only holder of an overwritten naming record, after
// its log has passed the erasure. The leader refuses the resend until 30 s later.
func (i injector) eraseBesideOverwrittenFile(injectFault func(holder *machine)) {
	i.sendLinkedRecord()
	startLeader := i.rollBackWrite(func(leader *machine) { i.sendResentSubjects(leader, "linking", [16]byte{1, 2, 3}, 0) })
	holder, subject := i.rollback.leader, getResentSubject(0)
	// If a tick has stored the commit before the kill, the holder diverges instead.
	content := i.readPartitionLog(holder)
	hasStoredCommit := slices.ContainsFunc(content.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= content.State.Commit && bytes.Contains(entry.Data, []byte(subject.Value))
	})
	var ends []func()
	for _, m := range i.listMachinesWithRole(cluster.RoleCollector) {
		ends = append(ends, setFault(m, &m.faults.isLow, true))
	}
	i.sleep(8 * time.Second)
	startLeader()
	i.sleep(10 * time.Second)
	erasureID := ruleChange{injector: i}.fileErasure(subject)
	i.noteErasureRequest(subject.Value)
	i.sleep(15 * time.Second)
	if !hasStoredCommit {
		i.requireLogReplicaBlocker(holder, subject, erasureID)
		injectFault(holder)
		i.sleep(30 * time.Second)
	}
	if i.hasOverwrittenFile(holder) {
		i.addToTotal("overwritten files that outlast a fault", 1)
		i.requireLogReplicaBlocker(holder, subject, erasureID)
	}
	combineEnds(ends)()
	i.rollback.startedAt = time.Now()
	i.waitForReceipt(erasureID)
	if i.auditCompletion(subject); i.hasOverwrittenFile(holder) {
		i.failf("the erasure has completed while %s has the file %s", holder.name, overwrittenFileName)
	}
}

// eraseAcrossFault is eraseBesideOverwrittenFile for a fault that must not lose the naming record.
func (i injector) eraseAcrossFault(injectFault func(holder *machine)) {
	i.eraseBesideOverwrittenFile(injectFault)
	i.requireNoRecords(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func (i injector) eraseAcrossDrain() {
	waitForExit := func() {}
	i.eraseAcrossFault(func(holder *machine) {
		spare := i.addMachineWithDisk(holder.roles, i.disks.NewDisk(), false)
		id := findNodeID(i.waitUntilRegistered(i.listMachines()), holder.name)
		// As a leader, the spare would accept the resend.
		time.AfterFunc(35*time.Second, i.blockLink(holder.name, spare.name))
		i.retryUntilSuccess("the request to drain", func(ctx context.Context, c *client.Client) error {
			_, err := c.DecommissionNode(ctx, id, client.DecommissionRequest{})
			return err
		})
		waitForExit = func() { i.waitForDecommission(holder) }
	})
	waitForExit()
}

// eraseOtherSubjectBeforeResend erases a subject that the overwritten batch does not name.
func (i injector) eraseOtherSubjectBeforeResend() {
	i.eraseAcrossFault(func(holder *machine) {
		erasureID := ruleChange{injector: i}.fileErasure(getResentSubject(1))
		i.sleep(time.Minute)
		if _, err := holder.newClient().GetReceipt(i.ctx, erasureID); err != nil {
			i.addToTotal(knownIssuePrefix+"an overwritten batch blocks other erasures on full disks", 1)
		}
	})
}

func init() {
	for name, run := range map[string]func(injector){
		"known-issue-erasure-before-a-resend-on-full-disks": injector.eraseOtherSubjectBeforeResend,
		"erasure-across-a-restart-before-a-resend":          func(i injector) { i.eraseAcrossFault(func(holder *machine) { cutPower([]*machine{holder})() }) },
		"erasure-across-a-drain-before-a-resend":            injector.eraseAcrossDrain,
		"erasure-beside-a-damaged-overwritten-file": func(i injector) {
			i.eraseBesideOverwrittenFile(func(holder *machine) {
				defer cutPower([]*machine{holder})()
				i.flipInLargestFile(holder, datadir.Log, overwrittenFileName, i.random.Float64())
			})
		},
	} {
		// The clients end before the rollback, so that no later entry stores the commit.
		scenarios[name] = scenario{configure: configureOnePartition, hasTwoStorageNodes: true, clientDuration: 3 * time.Second, run: run}
	}
}
