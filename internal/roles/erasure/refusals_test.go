package erasure_test

import (
	"net/http"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
)

func TestBatchReplayKeepsItsFirstAnswerAfterARuleChange(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		batches := map[string][]client.ErasureRequest{
			"mixed":   {makeRequest("driver.id", "d-1"), makeRequest("user.id", "r-1"), makeRequest("user.id", " "), makeRequest("driver.id", "d-2")},
			"refused": {makeRequest("driver.id", "d-3")},
		}
		firstResults := map[string][]client.ErasureResult{}
		for key, requests := range batches {
			firstResults[key] = must(node.api.FileErasures(t.Context(), requests, client.WithIdempotencyKey(key)))
		}
		rules := must(node.ledger.AddRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}}))
		for key, requests := range batches {
			results, err := c.nodes[1].api.FileErasures(t.Context(), requests, client.WithIdempotencyKey(key))
			if err != nil {
				t.Fatalf("replay of batch %s: %v", key, err)
			}
			for index, expected := range firstResults[key] {
				actual := results[index]
				if expected.Error != nil && (actual.Error == nil || *actual.Error != *expected.Error) ||
					expected.Error == nil && (!actual.Replayed || actual.ID != expected.ID) {
					t.Errorf("result %d of batch %s = %+v, expected %+v", index, key, actual, expected)
				}
			}
			requests[0].AllowNewKey = true
			if _, err := node.api.FileErasures(t.Context(), requests, client.WithIdempotencyKey(key)); !client.HasStatus(err, http.StatusConflict) {
				t.Errorf("batch %s with another option returned %v, expected a conflict", key, err)
			}
		}
		if head := must(node.ledger.ReadHead(t.Context())); head != logpos.Sequence(rules.Version) {
			t.Errorf("head = %d after the replays, expected %d", head, rules.Version)
		}
	})
}
