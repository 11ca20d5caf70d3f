package simulation

import (
	"context"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// sendContestedBatch sends row under one fixed ingest ID through entry, until it has a response or timeout has passed.
func sendContestedBatch(i simulator.Injector, entry *simulator.Machine, row record.Row, timeout time.Duration) error {
	sender, _ := client.NewSender(client.SenderConfig{URLs: []string{entry.GetURL()}, HTTPClient: i.HTTPClient}) // The URL is valid.
	defer sender.Close()
	ctx, cancel := context.WithTimeout(i.Ctx, timeout)
	defer cancel()
	_, err := sender.Send(ctx, client.Batch{ID: "contested", Signal: client.SignalLogs, Body: otlp.AppendRequest(nil, record.Logs, []record.Row{row})})
	return err
}

// countAfterRefusedAttempt erases a subject that only an overwritten attempt names, whose retry gets a 409. It returns
// the count of the one other record of that trace. With isResendDelayed, the holder of the attempt reaches no leader until after the filing.
func countAfterRefusedAttempt(i simulator.Injector, isResendDelayed bool) (count int64) {
	const unnamedEventName = "unnamed-record"
	traceID := [16]byte{1, 2, 3}
	text := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), attemptSubject.Key+"="+attemptSubject.Value)
	attempt := record.Row{Signal: record.Logs, TraceID: traceID, Time: 1, Body: text}
	i.Sleep(5 * time.Second)
	deliverLogs(i, []record.Row{{Signal: record.Logs, TraceID: traceID, Time: 1, Name: []byte(unnamedEventName)}})
	i.Sleep(15 * time.Second)

	deposed, _ := findLogMachines(i)
	others := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), deposed)
	endIsolation := i.Isolate(deposed)
	if sendContestedBatch(i, deposed, attempt, 300*time.Millisecond) == nil {
		i.Failf("an isolated leader has acknowledged a batch")
	}
	startDeposed := deposed.HoldDown(simulator.StopKill)
	(&batchSeries{Injector: i, entry: others[0]}).sendBatch(0)
	if err := sendContestedBatch(i, others[0], record.Row{Signal: record.Logs, Time: 1}, time.Minute); err != nil {
		i.Failf("the other payload fails: %v", err)
	}
	if err := sendContestedBatch(i, others[0], attempt, time.Minute); !client.HasStatus(err, http.StatusConflict) {
		i.Failf("the retry returns %v, expected a 409", err)
	}

	// The deposed leader waits 2 s for the paused replica before it resends.
	resume := i.Pause(others[1])
	i.Sleep(5 * time.Second)
	endIsolation()
	startDeposed()
	for i.Ctx.Err() == nil && !hasOverwrittenFile(i, deposed) {
		i.Sleep(20 * time.Millisecond)
	}
	var ends []func()
	if isResendDelayed {
		for _, other := range others {
			ends = append(ends, i.BlockLink(deposed.Name, other.Name), i.BlockLink(other.Name, deposed.Name))
		}
	}
	resume()
	i.Sleep(10 * time.Second)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(attemptSubject)
	i.RecordErasureRequest(attemptSubject.Value)
	i.Sleep(40 * time.Second) // A resend times out after 30 s.
	simulator.CombineEnds(ends)()
	waitForReceipt(i, erasureID)
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, newEventCount(unnamedEventName))
		if err == nil {
			count = int64(response.Count)
		}
		return err
	})
	return count
}

func init() {
	knownIssues["erasure-before-a-refused-resend"] = "an overwritten attempt links its traces although another payload has won its ingest ID"
	for name, isResendDelayed := range map[string]bool{"erasure-after-a-refused-resend": false, "erasure-before-a-refused-resend": true} {
		scenarios[name] = simulator.Scenario{
			Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, HasFixedRules: true, ClientDuration: time.Second,
			Run: func(i simulator.Injector) {
				if count := countAfterRefusedAttempt(i, isResendDelayed); count != 1 {
					reportViolation(i, "%d records that name nobody remain, expected 1", count)
				}
			},
		}
	}
}
