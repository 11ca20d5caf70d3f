package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// These scenarios erase a subject whose trace has expired or outdated evidence, and count its one record that names nobody.

var mentionedSubject = inspect.Subject{Key: linkedSubject.Key, Value: "48213007"}

const mentionBody = "charged user_48213007"

// sendLinkedRecordWith sends one batch with the linked record and a record for each of bodies.
func sendLinkedRecordWith(i simulator.Injector, bodies ...string) {
	deliverLogs(i, makeLinkedRowsWith(bodies...))
}

func makeLinkedRowsWith(bodies ...string) []record.Row {
	rows := []record.Row{makeJobRow(uint64(linkedRecordTime.UnixNano()), "summary")}
	for _, body := range bodies {
		rows = append(rows, makeJobRow(1, body))
	}
	return rows
}

// waitForLinkExpiry returns once the rows that were sent before the call are regrouped, and their link rows have expired.
func waitForLinkExpiry(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	i.Sleep(20 * time.Second)
	round := readNewestLayout(i).Committed
	i.RetryUntilSuccess("the expiry of the link rows", func(context.Context, *client.Client) error {
		deliverLogs(i, []record.Row{{Signal: record.Logs, Time: uint64(time.Now().UnixNano())}})
		if slices.ContainsFunc(readNewestLayout(i).Windows, func(window *layout.Window) bool { return window.After < round && !window.HasExpiredLinks }) {
			return fmt.Errorf("a window before round %d has link rows, expected none", round)
		}
		return nil
	})
	i.Sleep(30 * time.Second)
}

func eraseAndWait(i simulator.Injector, subject inspect.Subject) client.Receipt {
	return waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(subject))
}

// requireExportedLinkedRecord fails unless the export is ready with the linked record.
func requireExportedLinkedRecord(i simulator.Injector, exportID string) {
	i.RetryUntilSuccess("the export", func(ctx context.Context, c *client.Client) error {
		found, err := c.GetExport(ctx, exportID)
		if err != nil || found.State == client.ExportRunning {
			return fmt.Errorf("the export is %+v: %w", found, err)
		}
		if found.State != client.ExportReady || found.RowCount != 1 {
			i.Failf("the export is %s with %d rows, expected ready with 1", found.State, found.RowCount)
		}
		return nil
	})
}

func makeNumberedTraceRow(trace int, timestamp uint64, body string) record.Row {
	row := makeJobRow(timestamp, body)
	row.TraceID = [16]byte{7, byte(trace), byte(trace >> 8)}
	return row
}

// mentionBesideRounds sends the identity and then the mention of one trace after another, each to any partition,
// while rounds take the linked records of all those traces.
func mentionBesideRounds(i simulator.Injector) {
	const traceCount, groupCount = 600, 6
	for first := 0; first < traceCount; first += traceCount / groupCount {
		var rows []record.Row
		for trace := first; trace < first+traceCount/groupCount; trace++ {
			rows = append(rows, makeNumberedTraceRow(trace, uint64(linkedRecordTime.UnixNano()), "route"))
		}
		deliverLogs(i, rows)
		for trace := first; trace < first+traceCount/groupCount; trace++ {
			deliverLogs(i, []record.Row{makeNumberedTraceRow(trace, 1, fmt.Sprint("user.id=", 70000000+trace))})
			deliverLogs(i, []record.Row{makeNumberedTraceRow(trace, 1, mentionBody)})
			i.Sleep(simulator.DrawDuration(i.Random, 0, 200*time.Millisecond))
		}
	}
	eraseAndWait(i, mentionedSubject)
	requireCount(i, linkedCount, traceCount)
}

// mentionAfterAddedPartitions adds partitions while the pass of an erasure waits for the next cut of partition 0.
// It then sends the identity and the erased mention of each trace after another, each to any partition.
func mentionAfterAddedPartitions(i simulator.Injector) {
	const traceCount, senderCount = 1500, 15
	var rows []record.Row
	for trace := range traceCount {
		rows = append(rows, makeNumberedTraceRow(trace, uint64(linkedRecordTime.UnixNano()), "route"))
	}
	// Partition 0 becomes idle, so the next batch starts a whole cut interval.
	i.Sleep(15 * time.Second)
	deliverLogs(i, rows)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(mentionedSubject)
	i.Sleep(200 * time.Millisecond)
	i.RetryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	// The pass sees only the markers that their own search has not resolved by the cut, so several must be in progress at any time.
	var senders sync.WaitGroup
	for first := range senderCount {
		senders.Go(func() {
			for trace := first; trace < traceCount; trace += senderCount {
				deliverLogs(i, []record.Row{makeNumberedTraceRow(trace, 1, fmt.Sprint("user.id=", 70000000+trace))})
				deliverLogs(i, []record.Row{makeNumberedTraceRow(trace, 1, mentionBody)})
				i.Sleep(time.Duration(30+first) * time.Millisecond)
			}
		})
	}
	senders.Wait()
	waitForReceipt(i, erasureID)
	requireCount(i, linkedCount, traceCount)
}

// eraseMentionAfterWithdrawal has the mention vetoed by the identity in identityBody, which addition then withdraws.
func eraseMentionAfterWithdrawal(identityBody string, addition client.Rules, hasExpiredLinks bool) func(simulator.Injector) {
	return func(i simulator.Injector) {
		sendLinkedRecordWith(i, identityBody, mentionBody)
		acknowledgedAt := time.Now()
		if hasExpiredLinks {
			waitForLinkExpiry(i)
		}
		i.RetryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) error {
			_, err := c.AddRules(ctx, addition)
			return err
		})
		waitForLinkedRecord(i, acknowledgedAt)
		eraseAndWait(i, mentionedSubject)
		requireCount(i, linkedCount, 0)
	}
}

// waitForLinkedRecord returns once linkedCount is 1. It may be 0 only in a query that starts before the record must be queryable.
func waitForLinkedRecord(i simulator.Injector, acknowledgedAt time.Time) {
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		age := time.Since(acknowledgedAt)
		response, err := c.Count(ctx, linkedCount)
		switch {
		case err != nil || response.Count == 1:
			return err
		case response.Count > 1 || age >= verify.QueryableDelay:
			i.Failf("count is %d at %v after the acknowledgement, expected 1", response.Count, age)
		}
		return fmt.Errorf("count is %d at %v after the acknowledgement, expected 1", response.Count, age)
	})
}

// retryVetoedMention retries the batch with an erased mention after the link rows of its trace have expired. It calls prepare before that.
func retryVetoedMention(i simulator.Injector, prepare func()) {
	mention := []record.Row{makeJobRow(1, mentionBody)}
	sendLinkedRecordWith(i, "user.id=70000001")
	deliverLogsWithID(i, "mention", mention)
	eraseAndWait(i, mentionedSubject)
	waitForLinkExpiry(i)
	prepare()
	deliverLogsWithID(i, "mention", mention)
	i.Sleep(10 * time.Second)
	requireCount(i, linkedCount, 1)
}

// auditOtherIdentifier requires that the digest of an identifier that the erasure does not name has expired with its link row.
func auditOtherIdentifier(i simulator.Injector) {
	email := inspect.Subject{Key: "user.email", Value: "ada@example.com"}
	sendLinkedRecordWith(i, "user.id=70000001 user.email="+email.Value, mentionBody)
	waitForLinkExpiry(i)
	eraseAndWait(i, inspect.Subject{Key: "user.id", Value: "70000001"})
	i.RecordErasureRequest(email.Value)
	i.AuditCompletion(email)
}

func retryVetoedMentionAfterARaisedHorizon(i simulator.Injector) {
	retryVetoedMention(i, func() {
		i.RetryUntilSuccess("the change of the settings", func(ctx context.Context, c *client.Client) error {
			_, err := c.ChangeSettings(ctx, client.SettingsRequest{LinkHorizon: "12h", Confirm: true})
			return err
		})
		i.Sleep(5 * time.Second)
	})
}

func retryVetoedMentionBesideAnExport(i simulator.Injector) {
	var exportID string
	retryVetoedMention(i, func() { exportID = downloadLinkedRecord(i) })
	requireExportedLinkedRecord(i, exportID)
	// The trace still takes records.
	deliverLogs(i, []record.Row{makeJobRow(uint64(linkedRecordTime.UnixNano()), "later summary")})
	i.Sleep(10 * time.Second)
	requireCount(i, linkedCount, 2)
}

// listAliasedRiders returns the bodies of a job that laterAlias makes shared.
func listAliasedRiders() (bodies []string) {
	for index := range link.MaxValueCount + 1 {
		bodies = append(bodies, fmt.Sprintf("%s=other-%d", laterAlias, index))
	}
	return bodies
}

// eraseOwnerAfterItsRidersExpire leaves only the linked record of a job, which has linkedSubject as its owner.
func eraseOwnerAfterItsRidersExpire(i simulator.Injector) {
	rows := []record.Row{makeJobRow(1, linkedSubject.Key+"="+linkedSubject.Value)}
	for _, body := range listAliasedRiders() {
		rows = append(rows, makeJobRow(1, body))
	}
	deliverLogs(i, rows)
	sentAt := time.Now()
	i.Sleep(i.Config.LinkHorizon * 9 / 10)
	sendLinkedRecordWith(i)
	waitForLinkExpiry(i)
	addAlias(i, laterAlias)
	i.Sleep(time.Until(sentAt.Add(i.Config.Retention + i.Config.LinkHorizon/2)))
	var riderCount client.CountRequest
	riderCount.Signal, riderCount.Filters = "logs", []client.Filter{{Key: linkedSubject.Key, Op: "eq", Value: linkedSubject.Value}}
	requireCount(i, riderCount, 0)
	eraseAndWait(i, linkedSubject)
	requireCount(i, linkedCount, 1)
}

// eraseAfterExportedTraceExpires exports a trace in which the values under laterAlias among bodies unlink subject.
func eraseAfterExportedTraceExpires(subject inspect.Subject, bodies ...string) func(simulator.Injector) {
	return func(i simulator.Injector) {
		sendLinkedRecordWith(i, bodies...)
		i.Sleep(10 * time.Second)
		addAlias(i, laterAlias)
		exportID := downloadLinkedRecord(i)
		i.Sleep(i.Config.Retention + time.Minute)
		requireCount(i, linkedCount, 0)
		eraseAndWait(i, subject)
		requireExportedLinkedRecord(i, exportID)
	}
}

// countKeptTrace files linkedSubject twice at once, after send has sent a job that names it.
func countKeptTrace(send func(i simulator.Injector, naming record.Row, others []record.Row)) func(simulator.Injector) {
	return func(i simulator.Injector) {
		var others []record.Row
		for index := range link.MaxValueCount + 1 {
			others = append(others, makeJobRow(1, fmt.Sprintf("%s=other-%d", linkedSubject.Key, index)))
		}
		send(i, makeJobRow(1, linkedSubject.Key+"="+linkedSubject.Value), others)
		request := client.ErasureRequest{Subjects: []client.Subject{client.Subject(linkedSubject)}}
		results, err := i.ListMachines()[0].NewClient().FileErasures(i.Ctx, []client.ErasureRequest{request, request})
		if err != nil {
			i.Failf("file the erasures: %v", err)
			return
		}
		for _, filed := range results {
			if receipt := waitForReceipt(i, filed.ID); receipt.KeptSharedTraceCount != 1 {
				i.Failf("the receipt of %s counts %d kept traces, expected 1", filed.ID, receipt.KeptSharedTraceCount)
			}
		}
		requireCount(i, linkedCount, 1)
	}
}

func sendJobAtOnce(i simulator.Injector, naming record.Row, others []record.Row) {
	deliverLogs(i, append(others, naming))
	sendLinkedRecordWith(i)
}

func sendJobAfterItsFirstRider(i simulator.Injector, naming record.Row, others []record.Row) {
	deliverLogs(i, []record.Row{naming})
	i.Sleep(i.Config.LinkHorizon / 2)
	deliverLogs(i, others)
	sendLinkedRecordWith(i)
	waitForLinkExpiry(i)
}

func sendJobOfADroppedService(i simulator.Injector, naming record.Row, others []record.Row) {
	unnamed := settings.NameDigest(0).String()
	i.RetryUntilSuccess("the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.DropService(ctx, client.ServiceDropRequest{Digest: unnamed})
		return err
	})
	i.Sleep(5 * time.Second)
	deliverLogs(i, append(others, naming))
	i.RetryUntilSuccess("the end of the drop", func(ctx context.Context, c *client.Client) error {
		_, err := c.LiftServiceDrop(ctx, unnamed)
		return err
	})
	i.Sleep(5 * time.Second)
	sendLinkedRecordWith(i)
}

func init() {
	addScenario := func(name string, finish func(simulator.Injector)) {
		scenarios[name] = simulator.Scenario{
			Configure: configureShortHorizon, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish,
		}
	}
	scenarios["mentions-beside-rounds"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			c.Partitions, c.CutInterval, c.SpillQuota, c.RegroupInterval, c.RegroupDelay = 6, 2*time.Second, config.Default().SpillQuota, 10*time.Second, time.Second
		},
		Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: mentionBesideRounds,
	}
	scenarios["mentions-after-added-partitions"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			c.Partitions, c.CutInterval, c.SpillQuota = 1, 5*time.Second, config.Default().SpillQuota
		},
		Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: mentionAfterAddedPartitions,
	}
	otherParty := client.Rules{OtherPartyKeys: []string{"driver_user_id"}}
	addScenario("veto-before-other-party", eraseMentionAfterWithdrawal("driver_user_id=99887766", otherParty, false))
	addScenario("veto-before-other-party-with-expired-links", eraseMentionAfterWithdrawal("driver_user_id=99887766", otherParty, true))
	valuePattern := client.Rules{Keys: []client.KeyRule{{Key: linkedSubject.Key, ValuePattern: "[0-9]{8}|rider-.*"}}}
	addScenario("veto-before-value-pattern", eraseMentionAfterWithdrawal("enduser.id=ada1815", valuePattern, false))
	addScenario("kept-trace-of-a-repeated-subject", countKeptTrace(sendJobAtOnce))
	addScenario("kept-trace-with-expired-links", countKeptTrace(sendJobAfterItsFirstRider))
	addScenario("kept-trace-of-a-dropped-service", countKeptTrace(sendJobOfADroppedService))
	addScenario("retried-mention-after-a-raised-horizon", retryVetoedMentionAfterARaisedHorizon)
	addScenario("retried-mention-beside-an-export", retryVetoedMentionBesideAnExport)
	addScenario("other-identifier-beside-a-vetoed-mention", auditOtherIdentifier)
	expiringRiders := newRetentionScenario(time.Minute, eraseOwnerAfterItsRidersExpire)
	configureRetention := expiringRiders.Configure
	expiringRiders.Configure = func(c *config.Config) {
		configureRetention(c)
		c.Retention = 5 * time.Minute
	}
	scenarios["owner-outlives-aliased-riders"] = expiringRiders
	sharedBodies := append(listAliasedRiders(), linkedSubject.Key+"="+linkedSubject.Value)
	scenarios["export-outlives-aliased-riders"] = newRetentionScenario(time.Hour, eraseAfterExportedTraceExpires(linkedSubject, sharedBodies...))
	scenarios["export-outlives-aliased-veto"] = newRetentionScenario(time.Hour, eraseAfterExportedTraceExpires(mentionedSubject, laterAlias+"=70000001", mentionBody))
}
