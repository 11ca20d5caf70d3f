package simulation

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

// ruleChange is one client that stores records whose subjects no rule finds, and then adds that rule.
type ruleChange struct {
	injector
	index int
	// A record names its subject in attribute, after prefix.
	attribute, prefix string
	// addition is empty if attribute becomes a subject key through an erasure.
	addition client.Rules
	key      string
	// Of what follows beginLoss, endLoss leaves only what the nodes hold. Both may be nil.
	beginLoss, endLoss func()
}

func (i injector) changeRules(count int) {
	for index := range count {
		i.drawRuleChange(index).run()
	}
}

func (i injector) drawRuleChange(index int) ruleChange {
	change := ruleChange{injector: i, index: index, attribute: fmt.Sprintf("field%d", index), key: verify.SubjectKey}
	switch i.random.IntN(3) {
	case 0:
		change.addition.Keys = []client.KeyRule{{Key: change.key, Aliases: []string{change.attribute}}}
	case 1:
		change.prefix = fmt.Sprintf("/riders%d/", index)
		change.addition.Markers = []client.Marker{{Key: change.key, Kind: "after", Text: change.prefix}}
	default:
		change.key = change.attribute
	}
	return change
}

func (c ruleChange) run() {
	var subjects []inspect.Subject
	for ordinal := range 3 {
		subjects = append(subjects, inspect.Subject{Key: c.key, Value: fmt.Sprintf("rider-rules-%d%d-x", c.index, ordinal)})
	}
	erasedAfter, erasedBefore := subjects[0], subjects[1]
	erased := []inspect.Subject{erasedAfter}
	c.sendBatch(0, subjects)
	c.sleep(drawDuration(c.random, 0, 15*time.Second))
	c.sendBatch(1, subjects)
	if c.key == verify.SubjectKey {
		erased = append(erased, erasedBefore)
		c.fileErasure(erasedBefore)
		c.sleep(drawDuration(c.random, 0, 3*time.Second))
		c.sendBatch(2, subjects)
	}
	if c.beginLoss != nil {
		c.beginLoss()
	}
	if c.key == verify.SubjectKey {
		c.retryUntilSuccess("the rule change", func(ctx context.Context, node *client.Client) error {
			_, err := node.AddRules(ctx, c.addition)
			return err
		})
	}
	c.logf("rule change %d: %+v", c.index, c.addition)
	id := c.fileErasure(erasedAfter)
	filedAt := time.Now()
	c.checkInvisible(erased)
	if c.endLoss != nil {
		c.endLoss()
		c.checkInvisible(erased)
		// A subject without records shows when the adopted tombstones are scrubbed.
		id = c.fileErasure(inspect.Subject{Key: c.key, Value: fmt.Sprintf("rider-rules-%d9-x", c.index)})
	}
	c.sendBatch(3, subjects)
	// This erasure waits for the backfill, which also covers the one before the change.
	c.retryUntilSuccess("the erasure after a rule change", func(ctx context.Context, node *client.Client) error {
		erasure, err := node.GetErasure(ctx, id)
		// Recovered controllers keep the tombstone of a request that they have missed, but not its ID.
		if client.HasStatus(err, http.StatusNotFound) && slices.ContainsFunc(c.ledgerLosses, func(loss verify.LedgerLoss) bool { return c.endLoss == nil && filedAt.After(loss.KeptUntil) }) {
			c.checkInvisible(erased)
			id, filedAt = c.fileErasure(erasedAfter), time.Time{}
		}
		if err == nil && erasure.State != client.ErasureCompleted {
			err = fmt.Errorf("it is blocked by %+v", erasure.Blockers)
		}
		return err
	})
	if c.ctx.Err() == nil {
		c.auditCompletion(erased...)
		c.addToTotal("rule changes", 1)
	}
	if rejectedCount := c.sendBatch(4, subjects); rejectedCount != len(erased) {
		c.failf("a batch after rule change %d has %d rejected records, expected %d", c.index, rejectedCount, len(erased))
	}
}

func (c ruleChange) sendBatch(ordinal int, subjects []inspect.Subject) (rejectedCount int) {
	var records []json.RawMessage
	for _, subject := range subjects {
		records = append(records, fmt.Appendf(nil, `{"timeUnixNano":"1","attributes":[{"key":%q,"value":{"stringValue":%q}}]}`, c.attribute, c.prefix+subject.Value))
	}
	input := map[string]any{"resourceLogs": []any{map[string]any{"scopeLogs": []any{map[string]any{"logRecords": records}}}}}
	var output struct {
		PartialSuccess struct {
			RejectedLogRecords int `json:",string"`
		}
	}
	c.retryUntilSuccess("a batch of a rule change", func(ctx context.Context, node *client.Client) error {
		return node.DoJSON(ctx, http.MethodPost, "/v1/logs", input, &output, client.WithIdempotencyKey(fmt.Sprintf("rules-%d-%d", c.index, ordinal)))
	})
	return output.PartialSuccess.RejectedLogRecords
}

func (c ruleChange) fileErasure(subject inspect.Subject) (id string) {
	c.retryUntilSuccess("filing an erasure of a rule change", func(ctx context.Context, node *client.Client) error {
		erasure, err := node.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{client.Subject(subject)}, AllowNewKey: true})
		if err == nil {
			id = erasure.ID
		}
		return err
	})
	return id
}

// checkInvisible checks that records which were indexed under older rules are masked (I9).
func (c ruleChange) checkInvisible(erased []inspect.Subject) {
	c.retryUntilSuccess("the query after a rule change", func(ctx context.Context, node *client.Client) error {
		response, err := node.Query(ctx, client.QueryRequest{Selection: client.Selection{Signal: "logs", Filters: []client.Filter{{Key: c.attribute, Op: "exists"}}}})
		if err != nil {
			return err
		}
		for _, returned := range response.Records {
			if value := string(subjectPattern.Find(returned)); slices.Contains(erased, inspect.Subject{Key: c.key, Value: value}) {
				c.failf("a query after rule change %d returns the erased subject %s", c.index, value)
			}
		}
		return nil
	})
}
