package erasure

import (
	"encoding/json"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// collectRefusals returns the errors of results, which answer requests.
func (h *tokenHasher) collectRefusals(batchKey string, requests []client.ErasureRequest, results []Result) (*ledger.BatchRefusals, error) {
	h.addFields("content", batchKey)
	err := json.NewEncoder(h.mac).Encode(requests)
	refusals, groupIndexes := &ledger.BatchRefusals{Content: h.finish()}, map[status.Error]int{}
	for index, result := range results {
		if result.Err == nil {
			continue
		}
		refusal := *status.FromError(result.Err)
		if _, found := groupIndexes[refusal]; !found {
			groupIndexes[refusal], refusals.Groups = len(refusals.Groups), append(refusals.Groups, ledger.RefusalGroup{Error: refusal})
		}
		group := &refusals.Groups[groupIndexes[refusal]]
		group.Indexes = append(group.Indexes, index)
	}
	return refusals, err
}

// restoreResults replaces the errors of results with those of refusals, and returns the results that have none.
func restoreResults(refusals *ledger.BatchRefusals, results []Result) (accepted []*Result) {
	clear(results)
	for _, group := range refusals.Groups {
		for _, index := range group.Indexes {
			results[index].Err = &group.Error
		}
	}
	for index := range results {
		if results[index].Err == nil {
			accepted = append(accepted, &results[index])
		}
	}
	return accepted
}
