package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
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
	copyCheckInterval      = 400 * time.Millisecond
)

// runWorkload runs the clients among the faults, and checks the healed cluster.
func (i injector) runWorkload() {
	var urls []string
	for index := range maxMachineCount {
		urls = append(urls, "http://"+getMachineName(index)+httpPort)
	}
	subjectsPerAlias := 0
	if i.scenario.run == nil && i.seed%7 == 0 {
		subjectsPerAlias = 12
	}
	recorder, err := verify.NewRecorder(verify.Config{
		Name: recorderName, Seed: i.seed, URLs: urls, HTTPClient: i.httpClient,
		BatchRate: pick(i.random, 0.5, 3, 3, 8), ReadRate: 3, ErasureRate: pick(i.random, 0.15, 0.5), ExportRate: 0.1,
		HasOtherParty: i.seed%4 != 0, LinkHorizon: i.config.LinkHorizon, SubjectsPerAlias: subjectsPerAlias,
		OnCompleted: func(subject client.Subject) { i.auditCompletion(inspect.Subject(subject)) },
	})
	if err != nil {
		i.failf("create the recorder: %v", err)
		return
	}
	i.processes.Go(i.watchCompletions)

	clientCtx, stopClients := context.WithCancel(i.ctx)
	var clients sync.WaitGroup
	clients.Go(func() { recorder.Run(clientCtx) })
	clients.Go(func() {
		for platform.Sleep(clientCtx, copyCheckInterval) == nil {
			i.checkTwoCopies(nil)
		}
	})
	clients.Go(func() { i.newInjector(101).readOverStalledLink(clientCtx) })
	clients.Go(func() { i.newInjector(103).requestCompactions(clientCtx) })
	if changeCount := i.random.IntN(3); changeCount > 0 {
		clients.Go(func() { i.newInjector(100).changeRules(changeCount) })
	}
	// Clients continue through a long operation, but not up to its liveness timeout.
	timer := time.AfterFunc(cmp.Or(i.scenario.clientDuration, 2*faultDuration), stopClients)
	i.injectFaults()
	timer.Stop()
	stopClients()
	clients.Wait()

	finishCtx, cancel := context.WithTimeout(i.ctx, livenessTimeout)
	defer cancel()
	recorder.Finish(finishCtx)
	if finishCtx.Err() != nil {
		i.logBlockers()
	}
	var losses lossList
	description := i.waitUntilRepaired()
	if !i.recoveredAt.IsZero() {
		losses = i.listLosses(description)
	}
	i.addToTotal("shards", description.Layout.ShardCount)
	i.addToTotal("windows", description.Layout.WindowCount)
	if i.scenario.run == nil && i.config.RegroupInterval > 0 && description.Layout.CommittedRound == 0 {
		i.failf("liveness: no round is committed")
	}
	history := recorder.History()
	defer i.logHistoryOfFailure(history)
	i.checkHistory(history, losses)
	i.waitForLinkEntries()
	if !i.hasCorruption || i.isCorruptionExposed {
		i.checkTwoCopies(losses.mayBeLost)
	}
	i.auditFinalState(i.listRetainedSubjects())
	finalAuditAt := time.Now()
	if i.scenario.finish != nil {
		i.scenario.finish(i)
	}
	i.checkOutcomes(history, losses, finalAuditAt)
	i.checkMetrics()
}

// logHistoryOfFailure writes history beside the event log.
func (s *simulation) logHistoryOfFailure(history *verify.History) {
	if s.t.Failed() {
		encoded, err := json.Marshal(history)
		s.logf("the history starts at %s, and is saved: %v", history.Epoch.Sub(s.start), errors.Join(err, os.WriteFile(*workerLog+".json", encoded, 0o600)))
	}
}

// readOverStalledLink keeps one answer after the other in the send queue of a node
// while erasures land. auditedBody checks those that arrive.
func (i injector) readOverStalledLink(ctx context.Context) {
	const hostName = "stalled-client"
	httpClient := i.newHTTPClient(hostName)
	for platform.Sleep(ctx, time.Second) == nil {
		target := pick(i.random, i.listMachines()...)
		c, _ := client.New(client.Config{URL: target.getURL(), HTTPClient: httpClient}) // The URL is valid.
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		// The first request opens the connection.
		if c.DoJSON(requestCtx, http.MethodGet, "/readyz", nil, nil) == nil {
			time.AfterFunc(drawDuration(i.random, time.Second, 15*time.Second), i.blockLink(target.name, hostName))
			if c.DoJSON(requestCtx, http.MethodPost, "/api/v1/query", client.QueryRequest{Selection: client.Selection{Signal: "logs"}}, nil) != nil {
				i.addToTotal("stalled answers that failed or were reset", 1)
			}
		}
		cancel()
	}
}

// watchCompletions learns of completions sooner than the recorder, so that the audits miss less.
func (s *simulation) watchCompletions() {
	for attempt := 0; platform.Sleep(s.ctx, completionPollInterval) == nil; {
		if len(s.listOpenSubjects()) == 0 {
			continue
		}
		machines := s.listMachines()
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		page, err := machines[attempt%len(machines)].newClient().ListErasures(ctx, client.ErasureFilter{State: client.ErasureCompleted, Limit: 3})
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
		s.auditCompletion(subjects...)
	}
}

func (s *simulation) logBlockers() {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	var page any
	err := s.listMachines()[0].newClient().DoJSON(ctx, http.MethodGet, "/api/v1/erasures?state=blocked&limit=1", nil, &page)
	s.logf("newest blocked erasure: %v, %v", page, err)
}

func (s *simulation) checkHistory(history *verify.History, losses lossList) {
	if len(losses.recoveries) > 0 || s.rollback.leader != nil {
		if err := checkRetryAnswers(history, func(answer, attempt *verify.Operation, attempts []*verify.Operation) bool {
			return losses.mayForgetAnswer(history, s.recoveredAt, answer, attempt) || s.rollback.mayForgetAnswer(history, answer, attempt, attempts)
		}); err != nil {
			s.failf("retry answer in the history, which starts at %s: %v", history.Epoch.Sub(s.start), err)
		}
	}
	losses.exemptBatches(history, s.recoveredAt)
	s.rollback.exemptBatches(history)
	report := verify.CheckAcrossLosses(s.ledgerLosses, history)
	if report.ViolationCount > 0 {
		for _, operation := range history.Operations[max(0, len(history.Operations)-10):] {
			s.logf("late request: %s at %s: %d %q", operation.Kind, operation.Node, operation.Status, operation.Error)
		}
		s.failf("history, which starts at %s: %v", history.Epoch.Sub(s.start), report.Violations)
	}
	restoredCount, err := losses.checkRestoredRecords(history, s.recoveredAt.Sub(history.Epoch), s.config.Retention)
	if err != nil {
		s.failf("restoration in the history, which starts at %s: %v", history.Epoch.Sub(s.start), err)
	}
	s.addToTotal("records that retries of lost batches must restore", restoredCount)
	s.addToTotal("acknowledged records", report.AcknowledgedRecordCount)
	s.addToTotal("erasures with an exact count of removed records", report.ExactCountErasureCount)
	s.addToTotal("linked records that must be erased", report.LinkedRecordCount)
	s.addToTotal("completed erasures", report.CompletedErasureCount)
	s.addToTotal("recoveries", len(losses.recoveries))
	for kind, counts := range report.Operations {
		s.addToTotal("successful requests: "+string(kind), counts.Succeeded)
	}
}

// listRetainedSubjects returns the subjects that a query for spans returns.
func (s *simulation) listRetainedSubjects() (subjects []inspect.Subject) {
	s.retryUntilSuccess("the query for retained subjects", func(ctx context.Context, c *client.Client) error {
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
	s.addToTotal("retained subjects that the audit must find", len(subjects))
	return subjects
}

func (s *simulation) checkMetrics() {
	for _, m := range s.listMachines() {
		s.retryUntilSuccess("the metrics of "+m.name, func(context.Context, *client.Client) error {
			response, err := s.httpClient.Get(m.getURL() + "/metrics")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			s.checkNoSubjectValue("the metrics of "+m.name, text)
			return err
		})
	}
}
