package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// lostStorageCase destroys both storage disks while only the log files of collectors have another copy of a batch.
type lostStorageCase struct {
	// isHolderStopped leaves that copy to one follower, which stops before storage takes the batch.
	isHolderStopped bool
	// isHolderReplaced keeps that follower down until another collector has replaced its replica.
	isHolderReplaced bool
	// isSpilled leaves that copy to the spill of the follower, instead of its log files.
	isSpilled bool
	// isRestarted restarts every collector after it has truncated its log.
	isRestarted bool
	// isErased files the erasure of the subject of the batch before the recovery.
	isErased bool
	// erasesOtherBatch files the erasure of a subject that only a second batch of the same log files names.
	erasesOtherBatch bool
	// restartsControllers restarts every controller before the recovery, so that they have to find the storage nodes down again.
	restartsControllers bool
	// hasStaleLeader delays the cluster map with the recovery on its way to the partition leader.
	hasStaleLeader bool
}

func (c lostStorageCase) run(i simulator.Injector) {
	i.Sleep(20 * time.Second)
	description, storage := i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage)
	leader, follower := findLogMachines(i)
	// The next truncation is then a whole interval away.
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(15 * time.Second)
	endStall := stallStorage(i, c.isSpilled)
	if err := sendAttempt(i, leader, attemptEventName, time.Minute); err != nil {
		i.Failf("the batch fails: %v", err)
	}
	if c.erasesOtherBatch {
		sendResentSubjects(i, leader, "other", [16]byte{1, 2, 3}, 0)
	}
	startHolder := func() {}
	if i.Sleep(300 * time.Millisecond); c.isHolderStopped {
		startHolder = stopHolder(i, follower, c.isSpilled)
		endStall()
		i.Sleep(25 * time.Second)
	}
	if c.isHolderReplaced {
		replaceStoppedLog(i)
	}
	for i.Ctx.Err() == nil && slices.ContainsFunc(storage, func(m *simulator.Machine) bool { return !hasText(i, m, datadir.Storage, attemptEventName) }) {
		i.Sleep(100 * time.Millisecond)
	}
	i.Sleep(time.Second)
	restorePower, removedDisks := i.RemoveDisks(storage)
	simulator.CombineEnds([]func(){restorePower, startHolder})()
	if i.Sleep(30 * time.Second); c.isRestarted {
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleCollector))()
	}
	if c.restartsControllers {
		i.Sleep(10 * time.Second)
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
		i.Sleep(15 * time.Second)
	}
	expectedCount := int64(1)
	if c.isErased {
		simulator.RuleChange{Injector: i}.FileErasure(attemptSubject)
		expectedCount = 0
	}
	if c.erasesOtherBatch {
		simulator.RuleChange{Injector: i}.FileErasure(getResentSubject(0))
		i.RecordErasureRequest(getResentSubject(0).Value)
		i.Sleep(10 * time.Second)
	}
	i.AttestDisks(description, storage, removedDisks)
	if c.hasStaleLeader {
		i.Sleep(3 * time.Second)
		for _, controller := range i.ListMachinesWithRole(cluster.RoleController) {
			time.AfterFunc(3*time.Second, i.BlockLink(controller.Name, leader.Name))
		}
	}
	i.RecoverPartitions(len(storage))
	i.Sleep(10 * time.Second)
	requireCount(i, newEventCount(attemptEventName), expectedCount)
	if err := sendAttempt(i, leader, attemptEventName, time.Minute); err != nil {
		i.Failf("the retry fails: %v", err)
	}
	i.Sleep(6 * time.Second)
	requireCount(i, newEventCount(attemptEventName), expectedCount)
}

// stallStorage keeps the storage replicas from taking segments if isStalled, so that the logs spill them.
func stallStorage(i simulator.Injector, isStalled bool) (endStall func()) {
	if !isStalled {
		return func() {}
	}
	return i.StallEverywhere(datadir.Storage)
}

// replaceStoppedLog returns once a new collector has taken the replica of one that is down.
func replaceStoppedLog(i simulator.Injector) {
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.Sleep(i.Config.RepairDelay + time.Minute)
}

// stopHolder stops follower, with isSpilled after it has truncated its log.
func stopHolder(i simulator.Injector, follower *simulator.Machine, isSpilled bool) (start func()) {
	if isSpilled {
		i.Sleep(25 * time.Second)
	}
	return follower.HoldDown(simulator.StopKill)
}

// loseStorageOfSplitTrace destroys both storage disks while only the logs of two partitions have a trace. One of them has its naming
// record, whose subject is erased before the recovery. The records of other people must return, and no record of that trace.
func loseStorageOfSplitTrace(i simulator.Injector) {
	i.Sleep(20 * time.Second)
	description, storage := i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage)
	leader, _ := findLogMachines(i)
	// The next truncations are then a whole interval away.
	const childCount, bystanderName = 12, "bystander"
	for number := range childCount {
		deliverLogsTo(i, leader, fmt.Sprint("first", number), []record.Row{{Signal: record.Logs, Time: 1}})
	}
	i.Sleep(15 * time.Second)
	subject := getResentSubject(0)
	sendResentSubjects(i, leader, "naming", [16]byte{1, 2, 3}, 0)
	for number := range childCount {
		deliverLogsTo(i, leader, fmt.Sprint("child", number), []record.Row{
			{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: uint64(linkedRecordTime.UnixNano())},
			{Signal: record.Logs, TraceID: [16]byte{4, 5, 6}, Time: 1, Name: []byte(bystanderName)},
		})
	}
	i.Sleep(2500 * time.Millisecond)
	restorePower, removedDisks := i.RemoveDisks(storage)
	restorePower()
	i.Sleep(15 * time.Second)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(subject)
	i.RecordErasureRequest(subject.Value)
	i.Sleep(10 * time.Second)
	for _, collector := range i.ListMachinesWithRole(cluster.RoleCollector) {
		if hasText(i, collector, datadir.Log, subject.Value) {
			i.Failf("%s has the erased subject, expected it to scrub its logs without storage", collector.Name)
		}
	}
	i.AttestDisks(description, storage, removedDisks)
	i.RecoverPartitions(len(storage))
	waitForReceipt(i, erasureID)
	i.AuditCompletion(subject)
	for range 2 {
		requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
		i.Sleep(10 * time.Second)
	}
	requireCount(i, newEventCount(bystanderName), childCount)
}

// loseStorageOfProtectedTraces destroys both storage disks while only the logs of several partitions have a vetoed and a shared trace.
// Their subject is erased before the recovery, so its links are searched while the identities of the others await their resend.
// With holder.isHolderReplaced, only the released replicas of one collector have those identities.
func loseStorageOfProtectedTraces(i simulator.Injector, holder lostStorageCase) {
	i.Sleep(20 * time.Second)
	description, storage := i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage)
	leader, follower := findLogMachines(i)
	const traceCount, childName, erasedValue = 6, "protected-child", "48213007"
	newRow := func(trace int, text string) record.Row {
		return record.Row{Signal: record.Logs, TraceID: [16]byte{7, 8, byte(trace)}, Time: 1, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), text)}
	}
	// The next truncations are then a whole interval away.
	truncateLogs := func(prefix string) {
		for number := range 12 {
			deliverLogsTo(i, leader, fmt.Sprint(prefix, number), []record.Row{{Signal: record.Logs, Time: 1}})
		}
		i.Sleep(15 * time.Second)
	}
	sendNamingRecords := func(trace int) {
		child := newRow(trace, "child")
		child.Name = []byte(childName)
		deliverLogsTo(i, leader, fmt.Sprint("naming", trace), []record.Row{newRow(trace, []string{"user_", "user.id="}[trace%2]+erasedValue)})
		deliverLogsTo(i, leader, fmt.Sprint("child", trace), []record.Row{child})
	}
	truncateLogs("first")
	endStall := stallStorage(i, holder.isSpilled)
	// The even traces have a mention and its veto, and the odd ones 10 identities, each in its own batch.
	for trace := range traceCount {
		for number := range []int{1, 9}[trace%2] {
			deliverLogsTo(i, leader, fmt.Sprint("owner", trace, "-", number), []record.Row{newRow(trace, fmt.Sprint("user.id=", 51000000+100*trace+number))})
		}
		if !holder.isHolderReplaced {
			sendNamingRecords(trace)
		}
	}
	startHolder := func() {}
	if i.Sleep(300 * time.Millisecond); holder.isHolderStopped {
		startHolder = stopHolder(i, follower, holder.isSpilled)
		endStall()
		i.Sleep(25 * time.Second)
	}
	if holder.isHolderReplaced {
		replaceStoppedLog(i)
		truncateLogs("second")
		for trace := range traceCount {
			sendNamingRecords(trace)
		}
	}
	i.Sleep(2200 * time.Millisecond)
	restorePower, removedDisks := i.RemoveDisks(storage)
	simulator.CombineEnds([]func(){restorePower, startHolder})()
	i.Sleep(15 * time.Second)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: verify.SubjectKey, Value: erasedValue})
	i.RecordErasureRequest(erasedValue)
	i.Sleep(10 * time.Second)
	i.AttestDisks(description, storage, removedDisks)
	// The leaders refuse the resends until the search has ended.
	var ends []func()
	for _, collector := range i.ListMachinesWithRole(cluster.RoleCollector) {
		ends = append(ends, simulator.SetFault(collector, &collector.Faults.IsLow, true))
	}
	i.Sleep(8 * time.Second)
	// The repair of a replaced replica ends only after its resend.
	if holder.isHolderReplaced {
		for _, partition := range description.Partitions {
			i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
				_, err := i.RecoverPartition(ctx, c, partition.ID)
				return err
			})
		}
	} else {
		i.RecoverPartitions(len(storage))
	}
	i.Sleep(20 * time.Second)
	if simulator.CombineEnds(ends)(); holder.isHolderReplaced {
		i.RecoverPartitions(len(storage))
	}
	waitForReceipt(i, erasureID)
	i.Sleep(10 * time.Second)
	requireCount(i, newEventCount(childName), traceCount)
}

// lostShardCase is lostStorageCase for shards.
type lostShardCase struct {
	// isPartial lets other shards survive. The batch has rows in each.
	isPartial                   bool
	isSpilled, isHolderReplaced bool
	// isLogLost also destroys the other collectors. The follower stops before it hears of the commit.
	isLogLost bool
	// isOutcomeLost destroys the nodes of both storage replicas instead, with whichever shards only they hold.
	isOutcomeLost bool
}

// run destroys the disks of a row shard after a round has taken a batch, which the log of a stopped
// follower still has.
func (c lostShardCase) run(i simulator.Injector) {
	isPartial := c.isPartial
	if isPartial {
		for range 2 {
			i.AddMachine([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
		}
	}
	i.Sleep(20 * time.Second)
	i.WaitUntilRepaired()
	leader, follower := findLogMachines(i)
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(15 * time.Second)
	const rowCount, eventName = 64, "regrouped-batch"
	var rows []record.Row
	for number := range rowCount {
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), verify.SubjectKey+"="+getResentSubject(number).Value)
		rows = append(rows, record.Row{Signal: record.Logs, Time: 1, Name: []byte(eventName), Body: body})
	}
	endStall := stallStorage(i, c.isSpilled)
	if c.isLogLost {
		// The batch then needs the follower.
		endStall = removeMachine(removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), leader), follower)[0].HoldDown(simulator.StopKill)
	}
	if deliverLogsTo(i, leader, eventName, rows); !c.isLogLost {
		i.Sleep(300 * time.Millisecond)
	}
	startHolder := stopHolder(i, follower, c.isSpilled)
	endStall()
	if i.Sleep(40 * time.Second); c.isHolderReplaced {
		replaceStoppedLog(i)
	}
	description := i.WaitForCluster("the nodes", func(*client.Cluster) bool { return true })
	lost := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleStorage), func(m *simulator.Machine) bool { return !hasText(i, m, datadir.Shards, eventName) })
	if isPartial {
		windows := readNewestLayout(i).Windows
		shards := windows[len(windows)-1].Shards[layout.RowShard]
		holders := shards[0].Holders
		// A storage replica must survive with the outcome of the batch.
		for index := 1; c.isLogLost && slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return id.String() == description.Partitions[0].Storage[0].NodeID }); index++ {
			holders = shards[index].Holders
		}
		lost = slices.DeleteFunc(lost, func(m *simulator.Machine) bool {
			return !slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return id.String() == simulator.FindNodeID(description, m.Name) })
		})
	}
	if c.isOutcomeLost {
		lost = nil
		for _, replica := range description.Partitions[0].Storage {
			lost = append(lost, i.FindMachine(replica.Node))
		}
	}
	if c.isLogLost {
		lost = append(lost, removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), follower)...)
	}
	restorePower, removedDisks := i.RemoveDisks(lost)
	restorePower()
	i.Sleep(10 * time.Second)
	startHolder()
	i.Sleep(40 * time.Second)
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	if hasLostBatches := len(i.WaitUntilRepaired().Partitions[0].LostBatches) > 0; hasLostBatches == isPartial && !c.isOutcomeLost {
		i.Failf("the loss is total: %t, expected %t", hasLostBatches, !isPartial)
	}
	i.Sleep(10 * time.Second)
	requireCount(i, newEventCount(eventName), rowCount)
	deliverLogsTo(i, leader, eventName, rows)
	i.Sleep(6 * time.Second)
	requireCount(i, newEventCount(eventName), rowCount)
}

// loseShardsOfErasedTrace destroys every shard while the log of a stopped follower has a trace with two people and
// an unnamed record. One of them was erased before the loss. Only the record of the other must return.
func loseShardsOfErasedTrace(i simulator.Injector, c lostShardCase) {
	i.Sleep(20 * time.Second)
	i.WaitUntilRepaired()
	leader, follower := findLogMachines(i)
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(15 * time.Second)
	const eventName = "erased-trace"
	newRow := func(text string) record.Row {
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), text)
		return record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Name: []byte(eventName), Body: body}
	}
	erased, other := getResentSubject(0), getResentSubject(1)
	endStall := stallStorage(i, c.isSpilled)
	deliverLogsTo(i, leader, eventName, []record.Row{newRow(erased.Key + "=" + erased.Value), newRow(other.Key + "=" + other.Value), newRow("child")})
	i.Sleep(300 * time.Millisecond)
	startHolder := stopHolder(i, follower, c.isSpilled)
	endStall()
	if i.Sleep(20 * time.Second); c.isHolderReplaced {
		replaceStoppedLog(i)
	}
	simulator.RuleChange{Injector: i}.FileErasure(erased)
	i.RecordErasureRequest(erased.Value)
	i.Sleep(20 * time.Second)
	requireCount(i, newEventCount(eventName), 1)
	description := i.WaitForCluster("the nodes", func(*client.Cluster) bool { return true })
	lost := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleStorage), func(m *simulator.Machine) bool { return !hasText(i, m, datadir.Shards, eventName) })
	restorePower, removedDisks := i.RemoveDisks(lost)
	restorePower()
	i.Sleep(10 * time.Second)
	startHolder()
	i.Sleep(40 * time.Second)
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	i.Sleep(10 * time.Second)
	requireCount(i, newEventCount(eventName), 1)
}

func readCount(i simulator.Injector, request client.CountRequest) (count uint64) {
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, request)
		if err == nil {
			count = response.Count
		}
		return err
	})
	return count
}

const delayedEventName, unnamedEventName = "delayed-batch", "delayed-unnamed"

// delayReturnOfLog destroys the disks of one shard of each of lostKinds while the log of a stopped follower has rows, each with its own trace.
// Those for which hasSubject is true name a subject. That of the first is erased, so the batch has a drop. The follower cannot read the other shards until reconnect.
func delayReturnOfLog(i simulator.Injector, hasSubject func(number int) bool, isReplaced bool, lostKinds ...layout.ShardKind) (leader, follower *simulator.Machine, rows []record.Row, reconnect func()) {
	for number := range 256 {
		name, text := unnamedEventName, "started"
		if hasSubject(number) {
			name, text = delayedEventName, verify.SubjectKey+"="+getResentSubject(number).Value
		}
		body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), text)
		rows = append(rows, record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, byte(number)}, Time: 1, Name: []byte(name), Body: body})
	}
	leader, follower, reconnect = delayReturnOfRows(i, rows, isReplaced, lostKinds...)
	return leader, follower, rows, reconnect
}

// delayReturnOfRows is delayReturnOfLog for rows. With isReplaced, the replica of the follower is replaced while it is stopped.
func delayReturnOfRows(i simulator.Injector, rows []record.Row, isReplaced bool, lostKinds ...layout.ShardKind) (leader, follower *simulator.Machine, reconnect func()) {
	for range 4 {
		i.AddMachine([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	}
	i.Sleep(20 * time.Second)
	i.WaitUntilRepaired()
	leader, follower = findLogMachines(i)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(getResentSubject(0)))
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(15 * time.Second)
	deliverLogsTo(i, leader, delayedEventName, rows)
	return leader, follower, loseShardsBesideStoppedLog(i, follower, isReplaced, lostKinds...)
}

// loseShardsBesideStoppedLog is the part of delayReturnOfRows after the batch, which the log of follower keeps.
func loseShardsBesideStoppedLog(i simulator.Injector, follower *simulator.Machine, isReplaced bool, lostKinds ...layout.ShardKind) (reconnect func()) {
	i.Sleep(300 * time.Millisecond)
	startHolder := follower.HoldDown(simulator.StopKill)
	if i.Sleep(40 * time.Second); isReplaced {
		replaceStoppedLog(i)
	}
	description, windows := i.WaitForCluster("the nodes", func(*client.Cluster) bool { return true }), readNewestLayout(i).Windows
	var holders []cluster.NodeID
	for _, kind := range lostKinds {
		holders = append(holders, windows[len(windows)-1].Shards[kind][0].Holders...)
	}
	lost := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleStorage), func(m *simulator.Machine) bool {
		return !slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return id.String() == simulator.FindNodeID(description, m.Name) })
	})
	restorePower, removedDisks := i.RemoveDisks(lost)
	restorePower()
	i.Sleep(10 * time.Second)
	startHolder()
	i.Sleep(40 * time.Second)
	var reconnects []func()
	for _, storage := range i.ListMachinesWithRole(cluster.RoleStorage) {
		reconnects = append(reconnects, i.BlockLink(follower.Name, storage.Name))
	}
	i.AttestDisks(description, lost, removedDisks)
	if isReplaced {
		// The repair ends only after reconnect, so the caller must call RecoverPartitions.
		i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
			_, err := i.RecoverPartition(ctx, c, 0)
			return err
		})
	} else {
		i.RecoverPartitions(len(lost))
	}
	return simulator.CombineEnds(reconnects)
}

// loseRestoredRows loses a shard of the rows that a retry has restored, while the log of the follower has them and their first batch.
// With isRetryFirst, the next retry precedes the return of that log.
func loseRestoredRows(i simulator.Injector, isRetryFirst bool) {
	leader, follower, rows, reconnect := delayReturnOfLog(i, func(int) bool { return true }, false, layout.RowShard)
	deliverLogsTo(i, leader, delayedEventName, rows)
	reconnectAgain := loseShardsBesideStoppedLog(i, follower, false, layout.RowShard)
	if isRetryFirst {
		deliverLogsTo(i, leader, delayedEventName, rows)
	}
	reconnect()
	reconnectAgain()
	i.Sleep(time.Minute)
	deliverLogsTo(i, leader, delayedEventName, rows)
	i.Sleep(6 * time.Second)
	requireCount(i, newEventCount(delayedEventName), int64(len(rows)-1))
}

// retryBeforeReturnOfLog requires records of the lost shard after delayReturnOfLog, and with isRetried after two retries of
// the batch. Those restore only the records with a subject, because the batch has a drop.
func retryBeforeReturnOfLog(i simulator.Injector, isRetried bool) {
	leader, _, rows, reconnect := delayReturnOfLog(i, func(number int) bool { return number%2 == 0 }, false, layout.RowShard)
	survivingCount := readCount(i, newEventCount(unnamedEventName))
	if isRetried {
		deliverLogsTo(i, leader, delayedEventName, rows)
		deliverLogsTo(i, leader, delayedEventName, rows)
	}
	reconnect()
	i.Sleep(time.Minute)
	// The records without a subject whose link shard is lost stay absent in either case.
	count := readCount(i, newEventCount(unnamedEventName))
	if count <= survivingCount || int(count) > len(rows)/2 {
		i.Failf("the count is %d, expected more than the %d records of the other shards, and at most %d", count, survivingCount, len(rows)/2)
	}
	requireCount(i, newEventCount(delayedEventName), int64(len(rows)/2-1))
	deliverLogsTo(i, leader, delayedEventName, rows)
	i.Sleep(6 * time.Second)
	requireCount(i, newEventCount(unnamedEventName), int64(count))
	requireCount(i, newEventCount(delayedEventName), int64(len(rows)/2-1))
}

// eraseDuringReturnOfLog erases every subject of delayReturnOfLog while the follower waits for the
// controllers. Only its log links the traces whose row shard and link shard are lost.
func eraseDuringReturnOfLog(i simulator.Injector, isReplaced bool) {
	leader, follower, rows, reconnect := delayReturnOfLog(i, func(int) bool { return true }, isReplaced, layout.RowShard, layout.LinkShard)
	var children []record.Row
	var subjects []client.Subject
	for number := 1; number < len(rows); number++ {
		children = append(children, record.Row{Signal: record.Logs, TraceID: rows[number].TraceID, Time: uint64(linkedRecordTime.UnixNano())})
		subjects = append(subjects, client.Subject(getResentSubject(number)))
	}
	deliverLogsTo(i, leader, "children", children)
	// An attempt that fails is followed by a scrub, so this one must wait instead.
	var reconnects []func()
	for _, controller := range i.ListMachinesWithRole(cluster.RoleController) {
		reconnects = append(reconnects, i.BlockLink(follower.Name, controller.Name))
	}
	i.Sleep(3 * time.Second)
	reconnect()
	for group := range slices.Chunk(subjects, 16) {
		i.RetryUntilSuccess("the filing", func(ctx context.Context, c *client.Client) error {
			_, err := c.FileErasure(ctx, client.ErasureRequest{Subjects: group})
			return err
		})
	}
	if simulator.CombineEnds(reconnects)(); isReplaced {
		i.RecoverPartitions(2)
	}
	i.Sleep(2 * time.Minute)
	requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

// returnVetoedMentions erases subjects that only mentions in the log of a replaced follower name, beside the identities of other
// people. The links of those traces are lost, and their other records must stay.
func returnVetoedMentions(i simulator.Injector) {
	const traceCount, childName = 128, "vetoed-child"
	var rows, children []record.Row
	var subjects []client.Subject
	for number := range traceCount {
		trace := [16]byte{3, 4, byte(number)}
		for _, text := range []string{fmt.Sprint("user.id=", 51000000+number), fmt.Sprint("user_", 48213000+number)} {
			rows = append(rows, record.Row{Signal: record.Logs, TraceID: trace, Time: 1, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), text)})
		}
		children = append(children, record.Row{Signal: record.Logs, TraceID: trace, Time: 1, Name: []byte(childName)})
		subjects = append(subjects, client.Subject{Key: verify.SubjectKey, Value: fmt.Sprint(48213000 + number)})
	}
	leader, _, reconnect := delayReturnOfRows(i, rows, true, layout.RowShard, layout.LinkShard)
	for group := range slices.Chunk(subjects, 16) {
		i.RetryUntilSuccess("the filing", func(ctx context.Context, c *client.Client) error {
			_, err := c.FileErasure(ctx, client.ErasureRequest{Subjects: group})
			return err
		})
	}
	reconnect()
	i.RecoverPartitions(2)
	i.Sleep(time.Minute)
	deliverLogsTo(i, leader, "children", children)
	i.Sleep(10 * time.Second)
	requireCount(i, newEventCount(childName), traceCount)
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"retry-before-the-return-of-a-log":            func(i simulator.Injector) { retryBeforeReturnOfLog(i, true) },
		"delayed-return-of-a-log":                     func(i simulator.Injector) { retryBeforeReturnOfLog(i, false) },
		"second-loss-of-restored-records":             func(i simulator.Injector) { loseRestoredRows(i, false) },
		"retry-after-a-loss-of-restored-records":      func(i simulator.Injector) { loseRestoredRows(i, true) },
		"erasure-during-the-return-of-a-log":          func(i simulator.Injector) { eraseDuringReturnOfLog(i, false) },
		"erasure-during-the-return-of-a-replaced-log": func(i simulator.Injector) { eraseDuringReturnOfLog(i, true) },
		"vetoes-in-the-return-of-a-replaced-log":      returnVetoedMentions,
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, HasFixedRules: true, HasSmallTasks: true, Run: run,
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				configureOnePartition(c)
				c.Window, c.LinkHorizon = time.Hour, 12*time.Hour
			},
		}
	}
	for name, lost := range map[string]lostShardCase{
		"lost-shards-of-an-erased-trace":                   {},
		"lost-shards-of-an-erased-trace-in-a-spill":        {isSpilled: true},
		"lost-shards-of-an-erased-trace-in-a-replaced-log": {isHolderReplaced: true},
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, HasFixedRules: true,
			Run: func(i simulator.Injector) { loseShardsOfErasedTrace(i, lost) },
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				configureOnePartition(c)
				c.Window, c.LinkHorizon = time.Hour, 12*time.Hour
			},
		}
	}
	for name, lost := range map[string]lostShardCase{
		"lost-shards-beside-a-stopped-log":     {},
		"lost-shards-beside-a-stopped-spill":   {isSpilled: true},
		"lost-shards-beside-a-replaced-log":    {isHolderReplaced: true},
		"lost-shard-beside-a-stopped-log":      {isPartial: true},
		"lost-shard-beside-a-stopped-spill":    {isPartial: true, isSpilled: true},
		"lost-shard-beside-a-replaced-log":     {isPartial: true, isHolderReplaced: true},
		"lost-shard-beside-a-replaced-spill":   {isPartial: true, isSpilled: true, isHolderReplaced: true},
		"lost-shard-and-outcome-of-a-seed":     {isPartial: true, isLogLost: true, isOutcomeLost: true},
		"lost-shard-beside-the-tail-of-a-seed": {isPartial: true, isLogLost: true},
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, HasFixedRules: true, HasSmallTasks: lost.isPartial, Run: lost.run,
			Configure: func(c *config.Config) {
				configureShortWindows(c)
				configureOnePartition(c)
				c.Window = time.Hour
			},
		}
	}
	scenarios["lost-storage-of-a-split-trace"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: loseStorageOfSplitTrace, HasFixedRules: true,
		Configure: func(c *config.Config) { configureOnePartition(c); c.Partitions, c.RegroupInterval = 2, 0 },
	}
	for name, holder := range map[string]lostStorageCase{
		"lost-storage-of-protected-traces":                     {},
		"lost-storage-of-protected-traces-of-a-stopped-log":    {isHolderStopped: true},
		"lost-storage-of-protected-traces-of-a-replaced-log":   {isHolderStopped: true, isHolderReplaced: true},
		"lost-storage-of-protected-traces-of-a-replaced-spill": {isHolderStopped: true, isHolderReplaced: true, isSpilled: true},
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, HasFixedRules: true,
			Run:       func(i simulator.Injector) { loseStorageOfProtectedTraces(i, holder) },
			Configure: func(c *config.Config) { configureOnePartition(c); c.Partitions, c.RegroupInterval = 3, 0 },
		}
	}
	for name, lost := range map[string]lostStorageCase{
		"lost-storage-beside-running-logs":    {},
		"lost-storage-beside-a-stopped-log":   {isHolderStopped: true},
		"lost-storage-beside-a-restarted-log": {isHolderStopped: true, isRestarted: true},
		"lost-storage-beside-a-replaced-log":  {isHolderStopped: true, isHolderReplaced: true},
		"lost-storage-beside-an-erased-log":   {isHolderStopped: true, isErased: true},
		"lost-storage-beside-a-stale-leader":  {isHolderStopped: true, hasStaleLeader: true},

		"lost-storage-beside-a-stopped-spill":        {isHolderStopped: true, isSpilled: true},
		"lost-storage-beside-an-erased-spill":        {isHolderStopped: true, isSpilled: true, isErased: true},
		"lost-storage-beside-a-replaced-spill":       {isHolderStopped: true, isSpilled: true, isHolderReplaced: true},
		"lost-storage-beside-an-erased-replaced-log": {isHolderStopped: true, isHolderReplaced: true, isErased: true},
		"lost-storage-beside-restarted-controllers":  {isHolderStopped: true, restartsControllers: true},
		"lost-storage-beside-another-erased-batch":   {isHolderStopped: true, erasesOtherBatch: true},
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: lost.run,
			HasFixedRules: lost.isErased || lost.erasesOtherBatch,
			Configure:     func(c *config.Config) { configureOnePartition(c); c.RegroupInterval = 0 },
		}
	}
}
