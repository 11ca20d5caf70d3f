package completion

import (
	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const (
	// A status lists at most maxBlockerCount blockers. The statuses of one answer
	// share maxResponseBlockerCount, but each gets at least one.
	maxBlockerCount         = 100
	maxResponseBlockerCount = 2000
)

// ReadStatuses returns the status of each of sequences, or status.NotFound.
func (m *Monitor) ReadStatuses(reader control.Reader, sequences []logpos.Sequence) (*StatusList, error) {
	finder := ledger.ErasureFinder{Reader: reader}
	erasures := make([]ledger.Erasure, len(sequences))
	for index, sequence := range sequences {
		var err error
		if erasures[index], err = finder.Find(sequence); err != nil {
			return nil, err
		}
	}
	return m.DescribeErasures(reader, erasures)
}

// DescribeErasures returns the status of each of erasures, in the same order.
func (m *Monitor) DescribeErasures(reader control.Reader, erasures []ledger.Erasure) (*StatusList, error) {
	state, err := ledger.ReadState(reader)
	if err != nil {
		return nil, err
	}
	isLedgerMissing, err := m.checkLedgerMissing(reader)
	if err != nil {
		return nil, err
	}
	list := &StatusList{Entries: make([]entryStatus, len(erasures))}
	blockerLimit := min(max(maxResponseBlockerCount/max(len(erasures), 1), 1), maxBlockerCount)
	var progress *progressSnapshot
	var requirements *requirementFinder
	blockerSummaryIndexes := map[blockerSummaryKey]int{}
	for index, erasure := range erasures {
		item := entryStatus{Sequence: erasure.Sequence, Reference: erasure.Reference, Shift: erasure.Relocation.GetShift(), RequestedAt: erasure.RequestedAt, BlockerSummaryIndex: -1}
		if state.Completed.Covers(erasure.GetRequiredStamp()) {
			first, err := ledger.FindFirstCompletion(reader, erasure)
			if err != nil {
				return nil, err
			}
			item.CompletedAt = ledger.GetCompletionTime(erasure, first)
			if item.RemovedRecords, err = ledger.ReadRemovedRecords(reader, erasure, first); err != nil {
				return nil, err
			}
		} else {
			if progress == nil {
				progress = m.tracker.getRecentProgressSnapshot(state.Head)
				if requirements, err = m.newRequirementFinder(reader, state, progress); err != nil {
					return nil, err
				}
			}
			required := requirements.findRequirement(erasure)
			key := progress.getBlockerSummaryKey(required)
			if _, found := blockerSummaryIndexes[key]; !found {
				blockerSummaryIndexes[key] = len(list.BlockerSummaries)
				summary := progress.summarizeBlockers(required, blockerLimit)
				if isLedgerMissing {
					m.addMissingLedgerBlocker(&summary, erasure.RequestedAt, blockerLimit)
				}
				list.BlockerSummaries = append(list.BlockerSummaries, summary)
			}
			if len(erasures) == 1 {
				list.BlockerSummaries[0].Progress = progress.countAcknowledgements(required)
			}
			item.BlockerSummaryIndex = blockerSummaryIndexes[key]
		}
		list.Entries[index] = item
	}
	return list, nil
}

// StatusList holds the statuses of several erasures. Those that wait for the
// same consumers share one element of BlockerSummaries.
type StatusList struct {
	Entries          []entryStatus    `json:"entries"`
	BlockerSummaries []blockerSummary `json:"blocker_summaries"`
}

type entryStatus struct {
	Sequence  logpos.Sequence `json:"sequence"`
	Reference string          `json:"reference,omitempty"`
	// Shift is that of its relocation.
	Shift logpos.Sequence `json:"shift,omitempty"`
	// The times are Unix nanoseconds.
	RequestedAt int64 `json:"requested_at"`
	CompletedAt int64 `json:"completed_at,omitempty"`
	client.RemovedRecords
	// BlockerSummaryIndex is -1 for a completed erasure.
	BlockerSummaryIndex int `json:"blocker_summary_index"`
}

type blockerSummary struct {
	Reason        string           `json:"reason"`
	NeedsOperator bool             `json:"needs_operator"`
	Blockers      []client.Blocker `json:"blockers"`
	BlockerCount  int              `json:"blocker_count"`
	// Progress is set only in a StatusList with one entry.
	Progress map[string]client.ConsumerProgress `json:"progress,omitempty"`
}
