package simulation

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const attemptEventName = "attempted-batch"

var attemptSubject = inspect.Subject{Key: verify.SubjectKey, Value: "rider-attempted-1-x"}

// sendAttempt sends one log record with eventName and attemptSubject through entry, until it has a response or timeout has passed.
func sendAttempt(i simulator.Injector, entry *simulator.Machine, eventName string, timeout time.Duration) error {
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.GetURL()}, HTTPClient: i.HTTPClient}) // The URL is valid.
	defer sender.Close()
	ctx, cancel := context.WithTimeout(i.Ctx, timeout)
	defer cancel()
	text := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), attemptSubject.Key+"="+attemptSubject.Value)
	body := otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: 1, Name: []byte(eventName), Body: text}})
	_, err := sender.Send(ctx, client.Batch{ID: attemptEventName, Signal: client.SignalLogs, Body: body})
	return err
}

func newEventCount(eventName string) (request client.CountRequest) {
	request.Signal, request.Filters = "logs", []client.Filter{{Key: "name", Op: "eq", Value: eventName}}
	return request
}

// hasText reports whether a file of m under directory contains text.
func hasText(i simulator.Injector, m *simulator.Machine, directory, text string) bool {
	return slices.ContainsFunc(i.Disks.ListDurableFiles(m.Disk)[0], func(file simdisk.DurableFile) bool {
		return strings.HasPrefix(file.Path, simulator.GetDirectoryPath(directory)) && bytes.Contains(file.Data, []byte(text))
	})
}

// overwriteAttempt leaves an attempt as a replaced frame on a deposed leader, and stops that. It returns the two other collectors.
func overwriteAttempt(i simulator.Injector) (description *client.Cluster, others []*simulator.Machine, startDeposed func()) {
	// An erasure entry would truncate the log.
	i.Sleep(5 * time.Second)
	i.WaitForRuleChanges()
	i.Sleep(15 * time.Second)
	deposed, _ := findLogMachines(i)
	description, others = i.WaitUntilRepaired(), removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), deposed)
	endIsolation := i.Isolate(deposed)
	if sendAttempt(i, deposed, attemptEventName, 300*time.Millisecond) == nil {
		i.Failf("an isolated leader has acknowledged a batch")
	}
	// The restart discards the messages that the isolation has delayed.
	startDeposed = deposed.HoldDown(simulator.StopKill)
	(&batchSeries{Injector: i, entry: others[0]}).sendBatch(0)
	endIsolation()
	startDeposed()
	hasLiveAttempt := func() bool {
		return slices.ContainsFunc(readPartitionLog(i, deposed).Entries, func(entry *raftpb.Entry) bool { return bytes.Contains(entry.Data, []byte(attemptEventName)) })
	}
	for i.Ctx.Err() == nil && (hasLiveAttempt() || slices.ContainsFunc(i.Disks.ListDurableFiles(deposed.Disk)[0], func(file simdisk.DurableFile) bool {
		return strings.HasSuffix(file.Path, simulator.OverwrittenFileName)
	})) {
		i.Sleep(20 * time.Millisecond)
	}
	if startDeposed = deposed.HoldDown(simulator.StopKill); !hasText(i, deposed, datadir.Log, attemptEventName) {
		i.Failf("the log of %s has no replaced frame of the attempt", deposed.Name)
	}
	return description, others, startDeposed
}

// replaceAndRecover destroys the disks of lost, calls each of ends and recovers the partition.
func replaceAndRecover(i simulator.Injector, description *client.Cluster, lost []*simulator.Machine, ends ...func()) {
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds(append(ends, restorePower))()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	i.Sleep(6 * time.Second)
}

// loseRetryOfOverwrittenAttempt destroys the two disks that have acknowledged the retry of an overwritten attempt.
func loseRetryOfOverwrittenAttempt(i simulator.Injector, isErased bool) {
	description, others, startDeposed := overwriteAttempt(i)
	expectedCount := int64(1)
	if isErased {
		simulator.RuleChange{Injector: i}.FileErasure(attemptSubject)
		expectedCount = 0
	}
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	if err := sendAttempt(i, others[0], attemptEventName, time.Minute); err != nil {
		i.Failf("the retry fails: %v", err)
	}
	replaceAndRecover(i, description, others, startDeposed, startStorage)
	requireCount(i, newEventCount(attemptEventName), expectedCount)
	if err := sendAttempt(i, others[0], attemptEventName, time.Minute); err != nil {
		i.Failf("the retry after the recovery fails: %v", err)
	}
	i.Sleep(6 * time.Second)
	requireCount(i, newEventCount(attemptEventName), expectedCount)
}

// loseWinnerOfOverwrittenAttempt lets another payload take the ID of an overwritten attempt, whose retry
// must get its 409 only once the winner survives the two logs.
func loseWinnerOfOverwrittenAttempt(i simulator.Injector) {
	const winnerEventName = "winning-batch"
	description, others, startDeposed := overwriteAttempt(i)
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	if err := sendAttempt(i, others[0], winnerEventName, time.Minute); err != nil {
		i.Failf("the other payload fails: %v", err)
	}
	if err := sendAttempt(i, others[0], attemptEventName, 10*time.Second); err == nil || client.HasStatus(err, http.StatusConflict) {
		i.Failf("the retry returns %v while only two disks have the winner, expected a 503", err)
	}
	startStorage()
	if err := sendAttempt(i, others[0], attemptEventName, time.Minute); !client.HasStatus(err, http.StatusConflict) {
		i.Failf("the retry returns %v, expected a 409", err)
	}
	replaceAndRecover(i, description, others, startDeposed)
	requireCount(i, newEventCount(attemptEventName), 0)
	requireCount(i, newEventCount(winnerEventName), 1)
}

// resendRefusedAttempt lets another payload take the ID of an attempt before its deposed leader returns. That resends
// the attempt, because another replica has restarted.
func resendRefusedAttempt(i simulator.Injector) {
	const winnerEventName = "winning-batch"
	i.Sleep(20 * time.Second)
	deposed, follower := findLogMachines(i)
	endIsolation := i.Isolate(deposed)
	// The first entry of the next term replaces this batch.
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{deposed.GetURL()}, HTTPClient: i.HTTPClient}) // The URL is valid.
	defer sender.Close()
	ctx, cancel := context.WithTimeout(i.Ctx, 200*time.Millisecond)
	defer cancel()
	_, err := sender.Send(ctx, client.Batch{ID: "earlier", Signal: client.SignalLogs, Body: otlp.AppendRequest(nil, record.Logs, []record.Row{{Signal: record.Logs, Time: 1}})})
	if err == nil || sendAttempt(i, deposed, attemptEventName, 300*time.Millisecond) == nil {
		i.Failf("an isolated leader has acknowledged a batch")
	}
	// The restart discards the messages that the isolation has delayed.
	startDeposed := deposed.HoldDown(simulator.StopKill)
	follower.HoldDown(simulator.StopKill)()
	if err := sendAttempt(i, follower, winnerEventName, time.Minute); err != nil {
		i.Failf("the other payload fails: %v", err)
	}
	endIsolation()
	startDeposed()
	i.Sleep(20 * time.Second)
	requireCount(i, newEventCount(attemptEventName), 0)
	requireCount(i, newEventCount(winnerEventName), 1)
}

// conflictWithErasedBatch reuses the ID of a batch without a stored record, while a log replica is down and no other batch arrives.
func conflictWithErasedBatch(i simulator.Injector) {
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(attemptSubject))
	i.Sleep(30 * time.Second)
	leader, follower := findLogMachines(i)
	defer follower.HoldDown(simulator.StopKill)()
	if err := sendAttempt(i, leader, attemptEventName, time.Minute); err != nil {
		i.Failf("the first payload fails: %v", err)
	}
	if err := sendAttempt(i, leader, "other-batch", 20*time.Second); !client.HasStatus(err, http.StatusConflict) {
		i.Failf("the other payload returns %v, expected a 409", err)
	}
}

// loseBatchesBesideJoiningSpill destroys the two logs with a series that a joining replica has copied, without installing its snapshot.
func loseBatchesBesideJoiningSpill(i simulator.Injector) {
	leader, lagging := findLogMachines(i)
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), lagging)
	description := i.WaitUntilRepaired()
	startStorage, startLagging := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage)), lagging.HoldDown(simulator.StopKill)
	series := &batchSeries{Injector: i, entry: leader}
	series.sendSpacedBatches()
	i.Sleep(30 * time.Second)
	joining := i.AddMachineWithDisk([]cluster.Role{cluster.RoleCollector}, i.Disks.NewDisk(), false)
	// The replica must store the term of its leader before it gets a snapshot.
	restoreSpace := simulator.SetFault(joining, &joining.Faults.FullPathPart, ".seg")
	i.Sleep(5 * time.Second)
	restoreSpace()
	restoreSpace = simulator.SetFault(joining, &joining.Faults.FullPathPart, "/wal/")
	i.Sleep(5 * time.Second)
	startJoining := joining.HoldDown(simulator.StopKill)
	if len(i.ListSegmentPaths(joining, datadir.Log)) == 0 {
		i.Failf("%s has copied no spill", joining.Name)
	}
	replaceAndRecover(i, description, lost, restoreSpace, startJoining, startLagging, startStorage)
	requireCount(i, newSeriesCount(), seriesBatchCount)
	for number := range seriesBatchCount {
		if ack := series.sendBatch(number); !ack.Replayed {
			i.Failf("the retry of batch %d gets %+v, expected a replay", number, ack)
		}
	}
}

// requestDrain starts the drain of target, and does not wait for it.
func requestDrain(i simulator.Injector, description *client.Cluster, target *simulator.Machine) {
	i.RetryUntilSuccess("the request to drain", func(ctx context.Context, c *client.Client) error {
		_, err := c.DecommissionNode(ctx, simulator.FindNodeID(description, target.Name), client.DecommissionRequest{})
		return err
	})
}

// loseBatchesBesideDestroyingLog recovers a partition while the last copy of a series is in a log that the map lists as destroying.
func loseBatchesBesideDestroyingLog(i simulator.Injector, returnsLate bool) {
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.WaitUntilRegistered(i.ListMachines())
	leader, released := findLogMachines(i)
	description, series := i.WaitUntilRepaired(), &batchSeries{Injector: i, entry: leader}
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	series.sendSpacedBatches()
	requestDrain(i, description, released)
	waitForState := func(state cluster.ReplicaState) {
		for hasState, deadline := false, time.Now().Add(time.Minute); !hasState && i.Ctx.Err() == nil; i.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				i.Failf("no log replica reaches the state %s", state)
			}
			current, err := i.ListMachinesWithRole(cluster.RoleController)[0].NewClient().GetCluster(i.Ctx)
			hasState = err == nil && slices.ContainsFunc(current.Partitions[0].Log, func(replica client.Replica) bool { return replica.State == string(state) })
		}
	}
	waitForState(cluster.ReplicaLeaving)
	// The node stores a new map before it acts on it.
	endDelay := simulator.SetFault(released, &released.Faults.MaxSyncDelay, time.Second)
	waitForState(cluster.ReplicaDestroying)
	startReleased := released.HoldDown(simulator.StopKill)
	if len(i.ListSegmentPaths(released, datadir.Log)) == 0 {
		i.Failf("%s has deleted its spill", released.Name)
	}
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), released)
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){endDelay, restorePower, startStorage})()
	if !returnsLate {
		startReleased()
		i.Sleep(20 * time.Second)
	}
	i.AttestDisks(description, lost, removedDisks)
	if returnsLate {
		recoverFirstPartition(i)
		i.Sleep(20 * time.Second)
		startReleased()
	}
	i.RecoverPartitions(len(lost))
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

// loseBatchesWithOverwrittenAttempts destroys the two disks that have acknowledged the batches which a deposed leader has only proposed.
func loseBatchesWithOverwrittenAttempts(i simulator.Injector) {
	deposed, _ := findLogMachines(i)
	description := i.WaitUntilRepaired()
	others := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleCollector), func(m *simulator.Machine) bool { return m == deposed })
	var ends []func()
	for _, m := range i.ListMachines() {
		if m != deposed {
			ends = append(ends, i.BlockLink(deposed.Name, m.Name))
		}
	}
	batch := simulator.SentBatch{SentAt: time.Now()}
	batch.Position = (&batchSeries{Injector: i, entry: others[0]}).sendBatch(0).Position
	batch.AcknowledgedAt = time.Now()
	replaceAndRecover(i, description, others, ends...)
	requireCountOrReportedLoss(i, batch, newSeriesCount(), 1)
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"last-copy-in-an-overwritten-entry":    func(i simulator.Injector) { loseRetryOfOverwrittenAttempt(i, false) },
		"erased-copy-in-an-overwritten-entry":  func(i simulator.Injector) { loseRetryOfOverwrittenAttempt(i, true) },
		"refused-copy-in-an-overwritten-entry": loseWinnerOfOverwrittenAttempt,
		"resend-of-a-refused-attempt":          resendRefusedAttempt,
		"conflict-with-an-erased-batch":        conflictWithErasedBatch,
		"last-copy-in-a-destroying-log":        func(i simulator.Injector) { loseBatchesBesideDestroyingLog(i, false) },
		"last-copy-in-a-late-destroying-log":   func(i simulator.Injector) { loseBatchesBesideDestroyingLog(i, true) },
	} {
		scenarios[name] = simulator.Scenario{Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: run}
	}
	scenarios["last-copy-in-a-joining-spill"] = simulator.Scenario{
		Configure:               func(c *config.Config) { configureOnePartition(c); c.RepairDelay = 8 * time.Second },
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: 20 * time.Second, Run: loseBatchesBesideJoiningSpill,
	}
	scenarios["lost-logs-beside-a-muted-leader"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: loseBatchesWithOverwrittenAttempts,
	}
}
