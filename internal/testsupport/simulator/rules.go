package simulator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

// RuleChange is one client that stores records whose subjects no rule finds, and then adds that rule.
type RuleChange struct {
	Injector
	Index int
	// A record names its subject in attribute, after prefix.
	Attribute, Prefix string
	// addition is empty if attribute becomes a subject key through an erasure.
	addition client.Rules
	key      string
	// Of what follows BeginLoss, EndLoss leaves only what the nodes hold. Both may be nil.
	BeginLoss, EndLoss func()
}

func (i Injector) changeRules(count int) {
	for index := range count {
		i.drawRuleChange(index).Run()
	}
}

// WaitForRuleChanges waits for the rule changes of the workload, whose batches and erasures continue after Scenario.ClientDuration.
func (s *simulation) WaitForRuleChanges() { s.ruleChanges.Wait() }

func (i Injector) drawRuleChange(index int) RuleChange {
	change := RuleChange{Injector: i, Index: index, Attribute: fmt.Sprintf("field%d", index), key: verify.SubjectKey}
	switch i.Random.IntN(3) {
	case 0:
		change.addition.Keys = []client.KeyRule{{Key: change.key, Aliases: []string{change.Attribute}}}
	case 1:
		change.Prefix = fmt.Sprintf("/riders%d/", index)
		change.addition.Markers = []client.Marker{{Key: change.key, Kind: "after", Text: change.Prefix}}
	default:
		change.key = change.Attribute
	}
	return change
}

// Run changes the rules between batches and erasures, and checks that the erased subjects are invisible.
func (c RuleChange) Run() {
	var subjects []inspect.Subject
	for ordinal := range 3 {
		subjects = append(subjects, inspect.Subject{Key: c.key, Value: fmt.Sprintf("rider-rules-%d%d-x", c.Index, ordinal)})
	}
	erasedAfter, erasedBefore := subjects[0], subjects[1]
	erased := []inspect.Subject{erasedAfter}
	c.SendBatch(0, subjects)
	c.Sleep(DrawDuration(c.Random, 0, 15*time.Second))
	c.SendBatch(1, subjects)
	if c.key == verify.SubjectKey {
		erased = append(erased, erasedBefore)
		c.FileErasure(erasedBefore)
		c.Sleep(DrawDuration(c.Random, 0, 3*time.Second))
		c.SendBatch(2, subjects)
	}
	if c.BeginLoss != nil {
		c.BeginLoss()
	}
	if c.key == verify.SubjectKey {
		c.RetryUntilSuccess("the rule change", func(ctx context.Context, node *client.Client) error {
			_, err := node.AddRules(ctx, c.addition)
			return err
		})
	}
	c.Logf("rule change %d: %+v", c.Index, c.addition)
	id := c.FileErasure(erasedAfter)
	filedAt := time.Now()
	c.checkInvisible(erased)
	if c.EndLoss != nil {
		c.EndLoss()
		c.checkInvisible(erased)
		// A subject without records shows when the adopted tombstones are scrubbed.
		id = c.FileErasure(inspect.Subject{Key: c.key, Value: fmt.Sprintf("rider-rules-%d9-x", c.Index)})
	}
	c.SendBatch(3, subjects)
	// This erasure waits for the backfill, which also covers the one before the change.
	c.RetryUntilSuccess("the erasure after a rule change", func(ctx context.Context, node *client.Client) error {
		erasure, err := node.GetErasure(ctx, id)
		// Recovered controllers keep the tombstone of a request that they have missed, but not its ID.
		if client.HasStatus(err, http.StatusNotFound) && slices.ContainsFunc(c.ledgerLosses, func(loss verify.LedgerLoss) bool {
			var sequence uint64
			_, parseError := fmt.Sscanf(id, "er-%d-", &sequence)
			return c.EndLoss == nil && filedAt.After(loss.KeptUntil) && parseError == nil && sequence > loss.KeptSequence
		}) {
			c.checkInvisible(erased)
			id, filedAt = c.FileErasure(erasedAfter), time.Time{}
		}
		if err == nil && erasure.State != client.ErasureCompleted {
			err = fmt.Errorf("it is blocked by %+v", erasure.Blockers)
		}
		return err
	})
	if c.Ctx.Err() == nil {
		c.AuditCompletion(erased...)
		c.AddToTotal("rule changes", 1)
	}
	if rejectedCount := c.SendBatch(4, subjects); rejectedCount != len(erased) {
		c.Failf("a batch after rule change %d has %d rejected records, expected %d", c.Index, rejectedCount, len(erased))
	}
}

// SendBatch sends one log record for each of subjects.
func (c RuleChange) SendBatch(ordinal int, subjects []inspect.Subject) (rejectedCount int) {
	var records []json.RawMessage
	for _, subject := range subjects {
		records = append(records, fmt.Appendf(nil, `{"timeUnixNano":"1","attributes":[{"key":%q,"value":{"stringValue":%q}}]}`, c.Attribute, c.Prefix+subject.Value))
	}
	input := map[string]any{"resourceLogs": []any{map[string]any{"scopeLogs": []any{map[string]any{"logRecords": records}}}}}
	var output struct {
		PartialSuccess struct {
			RejectedLogRecords int `json:",string"`
		}
	}
	c.RetryUntilSuccess("a batch of a rule change", func(ctx context.Context, node *client.Client) error {
		return node.DoJSON(ctx, http.MethodPost, "/v1/logs", input, &output, client.WithIdempotencyKey(fmt.Sprintf("rules-%d-%d", c.Index, ordinal)))
	})
	return output.PartialSuccess.RejectedLogRecords
}

// FileErasure files the erasure of subject, whose key may be new.
func (c RuleChange) FileErasure(subject inspect.Subject) (id string) {
	c.RetryUntilSuccess("filing an erasure of a rule change", func(ctx context.Context, node *client.Client) error {
		erasure, err := node.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{client.Subject(subject)}, AllowNewKey: true})
		if err == nil {
			id = erasure.ID
		}
		return err
	})
	return id
}

// checkInvisible checks that records which were indexed under older rules are masked (I9).
func (c RuleChange) checkInvisible(erased []inspect.Subject) {
	c.RetryUntilSuccess("the query after a rule change", func(ctx context.Context, node *client.Client) error {
		response, err := node.Query(ctx, client.QueryRequest{Selection: client.Selection{Signal: "logs", Filters: []client.Filter{{Key: c.Attribute, Op: "exists"}}}})
		if err != nil {
			return err
		}
		for _, returned := range response.Records {
			if value := string(subjectPattern.Find(returned)); slices.Contains(erased, inspect.Subject{Key: c.key, Value: value}) {
				c.Failf("a query after rule change %d returns the erased subject %s", c.Index, value)
			}
		}
		return nil
	})
}
