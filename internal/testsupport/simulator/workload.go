package simulator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

const (
	recorderName = "sim"
	// maxMachineCount bounds the machines that clients address, added ones included.
	maxMachineCount        = 10
	completionPollInterval = 50 * time.Millisecond
	// CopyCheckInterval is the virtual time between two checks of the durable copies.
	CopyCheckInterval = 400 * time.Millisecond
)

// runWorkload runs the clients among the faults, and checks the healed cluster.
func (i Injector) runWorkload() {
	var urls []string
	for index := range maxMachineCount {
		urls = append(urls, "http://"+getMachineName(index)+httpPort)
	}
	subjectsPerAlias := 0
	if i.scenario.Run == nil && i.Seed%7 == 0 {
		subjectsPerAlias = 12
	}
	recorderConfig := verify.Config{
		Name: recorderName, Seed: i.Seed, URLs: urls, HTTPClient: i.HTTPClient,
		BatchRate: Pick(i.Random, 0.5, 3, 3, 8), ReadRate: 3, ErasureRate: Pick(i.Random, 0.15, 0.5), ExportRate: 0.1,
		HasOtherParty: i.Seed%4 != 0 && !i.scenario.HasFixedRules, HasMalformedRecords: i.scenario.Run == nil, HasSlowExports: i.scenario.Run == nil,
		LinkHorizon: i.Config.LinkHorizon, SubjectsPerAlias: subjectsPerAlias,
		OnCompleted: func(subject client.Subject) { i.AuditCompletion(inspect.Subject(subject)) },
	}
	if i.scenario.Run == nil {
		recorderConfig.SpansUpgrade, recorderConfig.Retention = i.initialVersion != 0, i.Config.Retention
	}
	i.NewInjector(132).drawHorizonRaise(&recorderConfig)
	recorder, err := verify.NewRecorder(recorderConfig)
	if err != nil {
		i.Failf("create the recorder: %v", err)
		return
	}
	i.Processes.Go(i.watchCompletions)

	clientCtx, stopClients := context.WithCancel(i.Ctx)
	var clients sync.WaitGroup
	clients.Go(func() { recorder.Run(clientCtx) })
	clients.Go(func() {
		for platform.Sleep(clientCtx, CopyCheckInterval) == nil {
			i.CheckTwoCopies(nil)
		}
	})
	clients.Go(func() { i.NewInjector(101).readOverStalledLink(clientCtx) })
	clients.Go(func() { i.NewInjector(103).requestCompactions(clientCtx) })
	if i.divertsBatches() {
		clients.Go(func() { i.NewInjector(131).congestCollectors(clientCtx) })
	}
	if changeCount := i.Random.IntN(3); changeCount > 0 && !i.scenario.HasFixedRules {
		i.ruleChanges.Go(func() { i.NewInjector(100).changeRules(changeCount) })
	}
	// Clients continue through a long operation, but not up to its liveness timeout.
	timer := time.AfterFunc(cmp.Or(i.scenario.ClientDuration, i.faultDuration+FaultDuration), stopClients)
	i.injectFaults()
	timer.Stop()
	stopClients()
	clients.Wait()
	i.WaitForRuleChanges()

	finishCtx, cancel := context.WithTimeout(i.Ctx, LivenessTimeout)
	defer cancel()
	recorder.Finish(finishCtx)
	if finishCtx.Err() != nil {
		i.logBlockers()
	}
	var losses lossList
	description := i.WaitUntilRepaired()
	if !i.RecoveredAt.IsZero() {
		losses = i.ListLosses(description)
	}
	i.AddToTotal("shards", description.Layout.ShardCount)
	i.AddToTotal("windows", description.Layout.WindowCount)
	if i.scenario.Run == nil && i.Config.RegroupInterval > 0 && description.Layout.CommittedRound == 0 {
		i.Failf("liveness: no round is committed")
	}
	history := recorder.History()
	defer i.logHistoryOfFailure(history)
	i.forgetLostRaises(history)
	i.checkHistory(history, losses)
	i.waitForLinkEntries()
	if !i.hasCorruption || i.IsCorruptionExposed {
		i.CheckTwoCopies(losses.mayBeLost)
	}
	i.auditFinalState(i.listRetainedSubjects())
	finalAuditAt := time.Now()
	if i.scenario.Finish != nil {
		i.scenario.Finish(i)
	}
	i.checkOutcomes(history, losses, finalAuditAt)
	i.checkMetrics()
}

// logHistoryOfFailure writes history beside the event log.
func (s *simulation) logHistoryOfFailure(history *verify.History) {
	if s.t.Failed() {
		encoded, err := json.Marshal(history)
		s.Logf("the history starts at %s, and is saved: %v", history.Epoch.Sub(s.Start), errors.Join(err, os.WriteFile(s.eventLog.Name()+".json", encoded, 0o600)))
	}
}

// readOverStalledLink keeps one answer after the other in the send queue of a node
// while erasures land. auditedBody checks those that arrive.
func (i Injector) readOverStalledLink(ctx context.Context) {
	const hostName = "stalled-client"
	httpClient := i.newHTTPClient(hostName)
	for platform.Sleep(ctx, time.Second) == nil {
		target := Pick(i.Random, i.ListMachines()...)
		c, _ := client.New(client.Config{URL: target.GetURL(), HTTPClient: httpClient}) // The URL is valid.
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		// The first request opens the connection.
		if c.DoJSON(requestCtx, http.MethodGet, "/readyz", nil, nil) == nil {
			time.AfterFunc(DrawDuration(i.Random, time.Second, 15*time.Second), i.BlockLink(target.Name, hostName))
			if c.DoJSON(requestCtx, http.MethodPost, "/api/v1/query", client.QueryRequest{Selection: client.Selection{Signal: "logs"}}, nil) != nil {
				i.AddToTotal("stalled answers that failed or were reset", 1)
			}
		}
		cancel()
	}
}

// watchCompletions learns of completions sooner than the recorder, so that the audits miss less.
func (s *simulation) watchCompletions() {
	for attempt := 0; platform.Sleep(s.Ctx, completionPollInterval) == nil; {
		if len(s.listOpenSubjects()) == 0 {
			continue
		}
		machines := s.ListMachines()
		ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
		page, err := machines[attempt%len(machines)].NewClient().ListErasures(ctx, client.ErasureFilter{State: client.ErasureCompleted, Limit: 3})
		cancel()
		if err != nil {
			attempt++
			continue
		}
		var subjects []inspect.Subject
		for _, erasure := range page.Erasures {
			if subject, ok := verify.ParseSubject(erasure.Reference); ok {
				subjects = append(subjects, inspect.Subject(subject))
			}
		}
		s.AuditCompletion(subjects...)
	}
}

func (s *simulation) logBlockers() {
	ctx, cancel := context.WithTimeout(s.Ctx, requestTimeout)
	defer cancel()
	var page any
	err := s.ListMachines()[0].NewClient().DoJSON(ctx, http.MethodGet, "/api/v1/erasures?state=blocked&limit=1", nil, &page)
	s.Logf("newest blocked erasure: %v, %v", page, err)
}

func (s *simulation) checkHistory(history *verify.History, losses lossList) {
	if len(losses.Recoveries) > 0 || s.Rollback.Leader != nil {
		if err := checkRetryAnswers(history, func(answer, attempt *verify.Operation, attempts []*verify.Operation) bool {
			return losses.mayForgetAnswer(history, s.RecoveredAt, answer, attempt) || s.Rollback.mayForgetAnswer(history, answer, attempt, attempts)
		}); err != nil {
			s.Failf("retry answer in the history, which starts at %s: %v", history.Epoch.Sub(s.Start), err)
		}
	}
	losses.exemptBatches(history, s.RecoveredAt)
	s.Rollback.exemptBatches(history)
	report := verify.CheckAcrossLosses(s.ledgerLosses, history)
	if report.ViolationCount > 0 {
		for _, operation := range history.Operations[max(0, len(history.Operations)-10):] {
			s.Logf("late request: %s at %s: %d %q", operation.Kind, operation.Node, operation.Status, operation.Error)
		}
		s.Failf("history, which starts at %s: %v", history.Epoch.Sub(s.Start), report.Violations)
	}
	restoredCount, err := losses.checkRestoredRecords(history, s.RecoveredAt.Sub(history.Epoch), s.Config.Retention)
	if err != nil {
		s.Failf("restoration in the history, which starts at %s: %v", history.Epoch.Sub(s.Start), err)
	}
	s.AuditMutex.Lock()
	acknowledged := maps.Clone(s.acknowledged)
	s.AuditMutex.Unlock()
	survivingCount, err := losses.checkSurvivingRecords(history, acknowledged, s.RecoveredAt.Sub(history.Epoch), s.Config.Retention)
	if err != nil {
		s.Failf("recovery in the history, which starts at %s: %v", history.Epoch.Sub(s.Start), err)
	}
	s.AddToTotal("surviving records of partly lost batches", survivingCount)
	s.AddToTotal("records that retries of lost batches must restore", restoredCount)
	s.AddToTotal("acknowledged records", report.AcknowledgedRecordCount)
	s.AddToTotal("erasures with an exact count of removed records", report.ExactCountErasureCount)
	s.AddToTotal("linked records that must be erased", report.LinkedRecordCount)
	s.AddToTotal("completed erasures", report.CompletedErasureCount)
	s.AddToTotal("recoveries", len(losses.Recoveries))
	for kind, counts := range report.Operations {
		s.AddToTotal("successful requests: "+string(kind), counts.Succeeded)
	}
}

// listRetainedSubjects returns the subjects that a query for spans returns.
func (s *simulation) listRetainedSubjects() (subjects []inspect.Subject) {
	s.RetryUntilSuccess("the query for retained subjects", func(ctx context.Context, c *client.Client) error {
		response, err := c.Query(ctx, client.QueryRequest{Selection: client.Selection{Signal: "traces"}})
		if err != nil {
			return err
		}
		for _, returned := range response.Records {
			subject := inspect.Subject{Key: verify.SubjectKey, Value: string(subjectPattern.Find(returned))}
			if subject.Value != "" && !bytes.Contains(returned, []byte("session.id")) && !slices.Contains(subjects, subject) {
				subjects = append(subjects, subject)
			}
		}
		return nil
	})
	s.AddToTotal("retained subjects that the audit must find", len(subjects))
	return subjects
}

// ReadMetrics returns the response of m to GET /metrics.
func (s *simulation) ReadMetrics(m *Machine) ([]byte, error) {
	response, err := s.HTTPClient.Get(m.GetURL() + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (s *simulation) checkMetrics() {
	for _, m := range s.ListMachines() {
		s.RetryUntilSuccess("the metrics of "+m.Name, func(context.Context, *client.Client) error {
			text, err := s.ReadMetrics(m)
			s.checkNoSubjectValue("the metrics of "+m.Name, text)
			s.AddToTotal("diverted batches since the last restart", ParseDivertedCount(text))
			for event, count := range ParseRoundEvents(text) {
				s.AddToTotal("events of rounds since the last restart: "+event, count)
			}
			return err
		})
	}
}
