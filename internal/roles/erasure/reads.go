package erasure

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	// A status lists at most maxBlockerCount blockers. The statuses of one answer
	// share maxResponseBlockerCount, but each gets at least one.
	maxBlockerCount         = 100
	maxResponseBlockerCount = 2000
)

// lateLinksStatement is part of signed receipts, so it never changes.
const lateLinksStatement = "Records that only a later arrival links to a subject are removed within minutes of that arrival on a healthy cluster, " +
	"and reported as overdue after two hours."

// readStatuses returns the status of each of sequences, or status.NotFound.
func (s *Service) readStatuses(reader control.Reader, sequences []uint64) (*statusList, error) {
	finder := recordFinder{reader: reader}
	erasures := make([]erasureRecord, len(sequences))
	for index, sequence := range sequences {
		var err error
		if erasures[index], err = finder.find(sequence); err != nil {
			return nil, err
		}
	}
	return s.describeErasures(reader, erasures)
}

func (s *Service) describeErasures(reader control.Reader, erasures []erasureRecord) (*statusList, error) {
	state, err := readState(reader)
	if err != nil {
		return nil, err
	}
	isLedgerMissing, err := s.checkLedgerMissing(reader)
	if err != nil {
		return nil, err
	}
	list := &statusList{Entries: make([]entryStatus, len(erasures))}
	blockerLimit := min(max(maxResponseBlockerCount/max(len(erasures), 1), 1), maxBlockerCount)
	var progress *progressSnapshot
	var requirements *requirementFinder
	blockerSummaryIndexes := map[blockerSummaryKey]int{}
	for index, erasure := range erasures {
		item := entryStatus{Sequence: erasure.sequence, Reference: erasure.Reference, Shift: erasure.relocation.getShift(), RequestedAt: erasure.requestedAt, BlockerSummaryIndex: -1}
		if state.Completed.Covers(erasure.getRequiredStamp()) {
			first, err := findFirstCompletion(reader, erasure)
			if err != nil {
				return nil, err
			}
			item.CompletedAt = getCompletionTime(erasure, first)
			if item.RemovedRecords, err = readRemovedRecords(reader, erasure, first); err != nil {
				return nil, err
			}
		} else {
			if progress == nil {
				progress = s.tracker.getRecentProgressSnapshot(state.Head)
				if requirements, err = s.newRequirementFinder(reader, state, progress); err != nil {
					return nil, err
				}
			}
			required := requirements.findRequirement(erasure)
			key := progress.getBlockerSummaryKey(required)
			if _, found := blockerSummaryIndexes[key]; !found {
				blockerSummaryIndexes[key] = len(list.BlockerSummaries)
				summary := progress.summarizeBlockers(required, blockerLimit)
				if isLedgerMissing {
					s.addMissingLedgerBlocker(&summary, erasure.requestedAt, blockerLimit)
				}
				list.BlockerSummaries = append(list.BlockerSummaries, summary)
			}
			if len(erasures) == 1 {
				list.BlockerSummaries[0].Progress = progress.countAcknowledgements(required.stamp)
			}
			item.BlockerSummaryIndex = blockerSummaryIndexes[key]
		}
		list.Entries[index] = item
	}
	return list, nil
}

// getCompletionTime is never before the request, although two leaders' clocks may disagree.
func getCompletionTime(erasure erasureRecord, first completion) int64 {
	return max(first.CompletedAt, erasure.requestedAt)
}

func readReceipts(reader control.Reader, request *sequencesRequest) (*[]*client.Receipt, error) {
	state, err := readState(reader)
	finder, receipts := recordFinder{reader: reader}, make([]*client.Receipt, len(request.Sequences))
	for index := 0; err == nil && index < len(receipts); index++ {
		var erasure erasureRecord
		if erasure, err = finder.find(request.Sequences[index]); err == nil {
			receipts[index], err = readReceipt(reader, state, erasure)
		}
	}
	return &receipts, err
}

// readReceipt returns the content of a receipt without its ErasureID.
func readReceipt(reader control.Reader, state ledgerState, erasure erasureRecord) (*client.Receipt, error) {
	if !state.Completed.Covers(erasure.getRequiredStamp()) {
		return nil, status.Errorf(status.Conflict, "the erasure is not completed, so it has no receipt yet")
	}
	first, err := findFirstCompletion(reader, erasure)
	if err != nil {
		return nil, err
	}
	receipt := &client.Receipt{
		Version: client.ReceiptVersion, Sequence: erasure.sequence, Reference: erasure.Reference,
		RequestedAt: convertTime(erasure.requestedAt), CompletedAt: convertTime(getCompletionTime(erasure, first)),
		SubjectKeys: erasure.Keys, SubjectCount: erasure.SubjectCount, RuleVersion: first.Stamp.Rules, Consumers: first.Consumers,
		AttestedDisks: []client.AttestedDisk{}, LinksLostAt: first.LinksLostAt,
	}
	if receipt.RemovedRecords, err = readRemovedRecords(reader, erasure, first); err != nil {
		return nil, err
	}
	if first.DownloadsLostAt != 0 {
		receipt.DownloadsLostAt = convertTime(first.DownloadsLostAt)
	}
	if first.LinkedSince != 0 {
		linkedSince := first.LinkedSince
		for _, key := range erasure.Keys {
			linkedSince = max(linkedSince, first.KeyTimes[key])
		}
		receipt.LinkedSince, receipt.LateLinks = new(convertTime(linkedSince)), lateLinksStatement
	}
	attestationError := scanValues(reader, []byte(attestationPrefix), []byte(attestationPrefix), func(attestation *citedAttestation) bool {
		if first.Stamp.Covers(attestation.Stamp) {
			receipt.AttestedDisks = append(receipt.AttestedDisks, attestation.Disk)
		}
		return true
	})
	slices.SortStableFunc(receipt.AttestedDisks, func(a, b client.AttestedDisk) int { return a.AttestedAt.Compare(b.AttestedAt) })
	receipt.DownloadedExports, receipt.UncheckedExports, err = listReceiptDownloads(reader, erasure)
	return receipt, cmp.Or(attestationError, err)
}
