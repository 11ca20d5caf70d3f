package ledger

import (
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
)

// BarrierSearchGate covers Commands.EndBarrier and the fields that it sets.
var BarrierSearchGate = version.NewGate("erasure.barrier_search", 3)

// EndBarrierRequest states that each pending marker before the read barrier at Sequence has its link tombstone or a provisional entry.
type EndBarrierRequest struct {
	Sequence logpos.Sequence `json:"sequence"`
}

func (w *Writer) endBarrier(request *EndBarrierRequest) error {
	w.State.Links.SearchedBarrier = max(w.State.Links.SearchedBarrier, request.Sequence)
	return nil
}
