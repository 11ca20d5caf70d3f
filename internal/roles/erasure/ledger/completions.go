package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
)

// ForkCompletionPrefix starts the key of each completion of a fork, which ends in the fork ID and the watermark.
const ForkCompletionPrefix = "e/fork/"

var errNoCompletion = errors.New("the ledger has no completion")

// CompleteRequest proposes Stamp as the minimum over the registry of RegistryVersion.
type CompleteRequest struct {
	Stamp           watermark.Stamp `json:"stamp"`
	RegistryVersion uint64          `json:"registry_version"`
	Consumers       map[string]int  `json:"consumers"`
	// LogsHash is HashLogs of that registry. It is 0 in a logged command that did not wait for
	// linked records, whose replay must complete the same erasures.
	LogsHash uint64 `json:"logs_hash,omitempty"`
	// Removals is nil in a logged command that did not count the removed records.
	Removals *CountedRemovals `json:"removals,omitempty"`
	// HasLostDownloads is the result of completion.checkDownloadsLost.
	HasLostDownloads bool `json:"has_lost_downloads,omitempty"`
	// HasLostLinks is the result of completion.checkLinksLost.
	HasLostLinks bool `json:"has_lost_links,omitempty"`
	// HasRecoveredControllers is the result of completion.checkControllersRecovered.
	HasRecoveredControllers bool `json:"has_recovered_controllers,omitempty"`
	// LinkRenewal is the result of ComputeLinkRenewal.
	LinkRenewal *LinkRenewal `json:"link_renewal,omitzero" gate:"erasure.link_renewal"`
}

// ApplyComplete commits the minimum over the consumers and the completion that follows from it, unless
// the registry has changed since the leader computed it (I6). The response tells whether a stamp advanced.
func (r *Replica) ApplyComplete(tx *control.Tx, request *CompleteRequest) (*bool, error) {
	writer, err := NewWriter(tx)
	if err != nil {
		return nil, err
	}
	if writer.State.IsRestoring || request.Stamp.Sequence < writer.State.RestoredSequence {
		return new(false), nil
	}
	if !request.Stamp.Covers(writer.State.GetAcknowledged()) || request.Stamp == writer.State.Completed || !writer.State.Head.Covers(request.Stamp) {
		return new(false), nil
	}
	if isAccepted, err := controller.AdvanceCompleted(tx, r.controller, request.Stamp, request.RegistryVersion); err != nil || !isAccepted {
		return new(false), err
	}
	writer.State.Acknowledged = request.Stamp
	if request.HasLostDownloads {
		writer.State.DownloadsLostAt = tx.Time().UnixNano()
	}
	if request.HasRecoveredControllers {
		writer.State.ControllersRecoveredAt = tx.Time().UnixNano()
	}
	if request.HasLostLinks {
		writer.State.Links.LostAt = tx.Time().UnixNano()
	}
	added := Completion{Stamp: request.Stamp, CompletedAt: tx.Time().UnixNano(), Consumers: request.Consumers, DownloadsLostAt: writer.State.DownloadsLostAt}
	added.ControllersRecoveredAt = writer.State.ControllersRecoveredAt
	if request.LogsHash != 0 {
		if added.LinkedSince, err = controller.ReadUnlinkedThrough(tx); err != nil {
			return nil, err
		}
		added.LinkedSince = max(added.LinkedSince, writer.State.Links.Since)
		if added.KeyTimes, err = writer.readKeyTimes(); err != nil {
			return nil, err
		}
		if added.Stamp, err = ComputeCompleted(tx, writer.State, request.Stamp, request.LogsHash); err != nil {
			return nil, err
		}
		if added.LinksLostAt, err = controller.FindLastLinkLoss(tx); err != nil {
			return nil, err
		}
		if lostAt := writer.State.Links.LostAt; lostAt != 0 && ConvertTime(lostAt).After(added.LinksLostAt) {
			added.LinksLostAt = ConvertTime(lostAt)
		}
	}
	if request.Removals != nil {
		added.Stamp, added.Removals = request.Removals.limitCompletion(writer.State, added.Stamp), &request.Removals.removalSummary
		writer.State.CountsOverlapThrough = max(writer.State.CountsOverlapThrough, request.Removals.OverlapsThrough)
		if request.Removals.OverlapsThrough != 0 {
			writer.State.CountedCopyID = request.Removals.CopyID
		}
		writer.State.Departures = cmp.Or(request.Removals.Departures, writer.State.Departures)
	}
	if added.Stamp == writer.State.Completed {
		return new(true), r.Commit(writer)
	}
	writer.State.Completed = added.Stamp
	return new(true), errors.Join(
		WriteValue(tx, MakeKey(CompletionPrefix, uint64(added.Stamp.Sequence), uint64(added.Stamp.Rules)), added),
		recordAttestations(tx, added.Stamp),
		request.LinkRenewal.apply(tx),
		cmp.Or(request.Removals, &CountedRemovals{}).writeCounts(tx),
		r.Commit(writer),
	)
}

// recordAttestations marks the attestations that no earlier completion relied on with stamp.
func recordAttestations(tx *control.Tx, stamp watermark.Stamp) error {
	attestations, err := controller.ListAttestations(tx)
	if err != nil {
		return err
	}
	for _, attestation := range attestations {
		if _, err := WriteIfAbsent(tx, MakeKey(AttestationPrefix, uint64(attestation.NodeID)), CiteAttestation(attestation, stamp)); err != nil {
			return err
		}
	}
	return nil
}

// CiteAttestation returns attestation as the receipts of the completions from stamp on list it.
func CiteAttestation(attestation controller.Attestation, stamp watermark.Stamp) CitedAttestation {
	disk := client.AttestedDisk{NodeID: attestation.NodeID.String(), Node: attestation.NodeName, AttestedBy: attestation.AttestedBy, AttestedAt: attestation.Time.UTC()}
	disk.Fate, disk.WasEncrypted, disk.Confirmation = attestation.Disk.Fate, attestation.Disk.WasEncrypted, attestation.Disk.Confirmation
	return CitedAttestation{Disk: disk, Stamp: stamp}
}

// limitToDerivedLinks lowers completed to the Limit of each link batch above the sequence acknowledged.
func limitToDerivedLinks(reader control.Reader, state State, acknowledged logpos.Sequence, completed watermark.Stamp) (watermark.Stamp, error) {
	if acknowledged >= state.Links.DerivedThrough {
		return completed, nil
	}
	err := ScanLinkBatches(reader, acknowledged, func(batch *LinkBatch) bool {
		if batch.Limit != nil {
			completed = completed.Min(*batch.Limit).Max(state.Completed)
		}
		return completed != state.Completed && batch.Through < state.Links.DerivedThrough
	})
	return completed, err
}

// FindFirstCompletion returns the completion that the receipt of a completed erasure cites.
func FindFirstCompletion(reader control.Reader, erasure Erasure) (Completion, error) {
	if erasure.Relocation != nil {
		prefix := string(MakeKey(ForkCompletionPrefix, erasure.Relocation.ForkID))
		first, err := findCompletion(reader, prefix, watermark.Stamp{Sequence: erasure.Sequence, Rules: max(erasure.Rules, erasure.Relocation.ForkRules)})
		if !errors.Is(err, errNoCompletion) {
			return first, err
		}
	}
	return findCompletion(reader, CompletionPrefix, erasure.GetRequiredStamp())
}

// Completion is one advance of the completed stamp, which is also its key.
type Completion struct {
	Stamp       watermark.Stamp `json:"stamp"`
	CompletedAt int64           `json:"completed_at"`
	Consumers   map[string]int  `json:"consumers"`
	// LinkedSince is the later of linkState.Since and controller.ReadUnlinkedThrough, or 0 in a completion that did not wait for linked records.
	LinkedSince int64 `json:"linked_since,omitempty"`
	// KeyTimes is RuleState.KeyTimes.
	KeyTimes map[string]int64 `json:"key_times,omitempty"`
	// LinksLostAt is controller.FindLastLinkLoss.
	LinksLostAt time.Time `json:"links_lost_at,omitzero"`
	// DownloadsLostAt and ControllersRecoveredAt are those of the State.
	DownloadsLostAt        int64 `json:"downloads_lost_at,omitempty"`
	ControllersRecoveredAt int64 `json:"controllers_recovered_at,omitempty"`
	// Removals is nil in a completion that did not count the removed records.
	Removals *removalSummary `json:"removals,omitempty"`
}

// CitedAttestation is an attestation with the first completion that relied on it.
type CitedAttestation struct {
	Disk  client.AttestedDisk `json:"disk"`
	Stamp watermark.Stamp     `json:"stamp"`
}

// findCompletion returns the first completion under prefix that covers required, or errNoCompletion.
func findCompletion(reader control.Reader, prefix string, required watermark.Stamp) (result Completion, err error) {
	decodeError := fmt.Errorf("%w for sequence %d", errNoCompletion, required.Sequence)
	err = reader.Scan(MakeKey(prefix, uint64(required.Sequence)), control.PrefixEnd([]byte(prefix)), false, func(key, encoded []byte) bool {
		if GetLastNumber(key) < uint64(required.Rules) {
			return true
		}
		decodeError = DecodeValue(key, encoded, &result)
		return false
	})
	return result, cmp.Or(err, decodeError)
}

// ComputeCompleted returns the completed stamp for the consumers' minimum acknowledged, which
// covers state.Completed: an erasure also needs its discovery and its link entries.
func ComputeCompleted(reader control.Reader, state State, acknowledged watermark.Stamp, logsHash uint64) (watermark.Stamp, error) {
	completed := watermark.Stamp{Sequence: min(acknowledged.Sequence, state.GetDiscovered(logsHash)), Rules: acknowledged.Rules}
	batch, err := FindLinkBatch(reader, acknowledged.Sequence)
	if batch != nil {
		completed.Sequence = max(min(completed.Sequence, batch.After), state.Completed.Sequence)
	}
	if acknowledged.Sequence < state.Links.BlockingSequence || completed.Sequence < state.RestoredSequence {
		completed = state.Completed
	}
	completed, limitError := limitToDerivedLinks(reader, state, acknowledged.Sequence, completed)
	completed, searchError := LimitToPendingSearches(reader, state, completed)
	return completed, cmp.Or(limitError, searchError, err)
}

// LimitToPendingSearches lowers completed for the link tombstones that the leader has yet to find or append.
func LimitToPendingSearches(reader control.Reader, state State, completed watermark.Stamp) (watermark.Stamp, error) {
	if queueID, err := FindQueueID(reader); queueID != nil || state.GetLastDiscovered() < state.Links.HeldThrough || err != nil {
		return state.Completed, err
	}
	return limitToReplicatedLinks(reader, state, completed)
}

// GetCompletionTime is never before the request, although two leaders' clocks may disagree.
func GetCompletionTime(erasure Erasure, first Completion) int64 {
	return max(first.CompletedAt, erasure.RequestedAt)
}

// SetInitialWatermark makes completed the initial watermark of the consumers of a cluster that has none yet.
func (r *Replica) SetInitialWatermark(tx *control.Tx, completed watermark.Stamp) error {
	_, err := controller.AdvanceCompleted(tx, r.controller, completed, 0)
	return err
}
