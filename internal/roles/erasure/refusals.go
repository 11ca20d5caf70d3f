package erasure

import (
	"encoding/json"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
)

// batchRefusals lists the requests of a batch that the receiving node refused. Whether a
// request is valid depends on the rules, so the answer to a replay comes from this record.
type batchRefusals struct {
	// Content is a keyed digest of the batch with the options that permit a request,
	// which the payload digest omits.
	Content []byte         `json:"content"`
	Groups  []refusalGroup `json:"groups,omitempty"`
}

// refusalGroup holds the indexes of the requests that have one error.
type refusalGroup struct {
	Error   status.Error `json:"error"`
	Indexes []int        `json:"indexes"`
}

// collectRefusals returns the errors of results, which answer requests.
func (h *tokenHasher) collectRefusals(batchKey string, requests []client.ErasureRequest, results []Result) (*batchRefusals, error) {
	h.addFields("content", batchKey)
	err := json.NewEncoder(h.mac).Encode(requests)
	refusals, groupIndexes := &batchRefusals{Content: h.finish()}, map[status.Error]int{}
	for index, result := range results {
		if result.Err == nil {
			continue
		}
		refusal := *status.FromError(result.Err)
		if _, found := groupIndexes[refusal]; !found {
			groupIndexes[refusal], refusals.Groups = len(refusals.Groups), append(refusals.Groups, refusalGroup{Error: refusal})
		}
		group := &refusals.Groups[groupIndexes[refusal]]
		group.Indexes = append(group.Indexes, index)
	}
	return refusals, err
}

// restoreResults replaces the errors of results with those of r, and returns the results that have none.
func (r *batchRefusals) restoreResults(results []Result) (accepted []*Result) {
	clear(results)
	for _, group := range r.Groups {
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
