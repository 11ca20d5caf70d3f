package state

import (
	"encoding/json"
	"fmt"
	"maps"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const stateVersion = 1

// State is the replicated state of a partition, apart from its idempotency
// table and its records. At a cut it is the content of a Raft snapshot.
type State struct {
	Version int `json:"version"`
	// Offset is the offset of the last applied entry.
	Offset logpos.Offset `json:"offset"`
	// CutOffset is the end of the last segment range. A cut with no record since
	// the previous one leaves it alone.
	CutOffset logpos.Offset `json:"cut_offset"`
	// Erased is the stamp of the last erasure entry, and ErasedCutOffset the
	// CutOffset just after it. Every later record was filtered to Erased (I2).
	Erased          watermark.Stamp `json:"erased"`
	ErasedCutOffset logpos.Offset   `json:"erased_cut_offset"`
	// Durable is an offset that every active storage replica holds durably (I4).
	Durable logpos.Offset `json:"durable"`
	// TableOffset is the offset of the last entry with an idempotency record or a drop.
	TableOffset logpos.Offset `json:"table_offset"`
	// MapVersion is the newest cluster map that a leader has acted on.
	MapVersion    uint64 `json:"map_version"`
	RecoveryCount uint64 `json:"recovery_count"`
	// OpenSlots is sorted. It is replaced, never modified.
	OpenSlots SlotSet `json:"open_slots"`
	// Terms lets a storage replica tell whether its segments are of this log.
	Terms partitionrpc.Terms `json:"terms,omitempty"`
	// Replicated is an offset that three log replicas hold. Storage keeps the outcomes of the later entries.
	Replicated logpos.Offset `json:"replicated,omitempty"`
	// ImportedTailCount counts the elements of cluster.Partition.StorageSuffixes that the log has imported.
	ImportedTailCount int `json:"imported_tail_count,omitempty"`
	// ReboundCount is the number of the last log recovery after which the log has restored its bindings.
	ReboundCount uint64 `json:"rebound_count,omitempty"`
	// ConfirmedTerm is the last term whose leader has found that the log lacks no committed binding.
	ConfirmedTerm uint64 `json:"confirmed_term,omitempty"`
	Fences        Fences `json:"fences,omitempty"`
}

// Fences has the highest logentry.Fence.RecoveryCount of each owner. It is replaced, never modified.
type Fences map[cluster.PartitionID]uint64

// Add returns f with fence, which may be nil.
func (f Fences) Add(fence *logentry.Fence) Fences {
	if fence == nil || fence.RecoveryCount <= f[fence.Owner] {
		return f
	}
	raised := Fences{}
	maps.Copy(raised, f)
	raised[fence.Owner] = fence.RecoveryCount
	return raised
}

// NewInitial returns the state before the first entry of the log of partition.
func NewInitial(partition *cluster.Partition) State {
	initial := State{
		Version: stateVersion, Offset: multiraft.BootstrapIndex, Erased: partition.InitialStamp,
		CutOffset: partition.InitialOffset, ErasedCutOffset: partition.InitialOffset, Durable: partition.InitialOffset,
		ImportedTailCount: len(partition.StorageSuffixes) - partition.InitialTailCount,
	}
	for _, slots := range partition.InitialSlots {
		initial.OpenSlots = initial.OpenSlots.add(slots)
	}
	return initial
}

// Encode returns s as the data of a Raft snapshot.
func (s *State) Encode() []byte {
	data, _ := json.Marshal(s) // A state holds only numbers.
	return data
}

// Decode reverses State.Encode.
func Decode(data []byte) (State, error) {
	var decoded State
	if err := json.Unmarshal(data, &decoded); err != nil {
		return State{}, fmt.Errorf("decode partition state: %w", err)
	}
	if decoded.Version != stateVersion {
		return State{}, fmt.Errorf("partition state has version %d, expected %d", decoded.Version, stateVersion)
	}
	// Storage would otherwise copy the whole idempotency table of an earlier release.
	if len(decoded.Terms) == 0 {
		decoded.Replicated = decoded.Durable
	}
	return decoded, nil
}

func (s *State) applyUpdate(content logentry.Update) {
	s.Durable = max(s.Durable, content.Durable)
	s.MapVersion = max(s.MapVersion, content.MapVersion)
	s.RecoveryCount = max(s.RecoveryCount, content.RecoveryCount)
	s.OpenSlots = s.OpenSlots.Apply(content)
	s.Replicated = max(s.Replicated, content.Replicated)
	s.ImportedTailCount = max(s.ImportedTailCount, content.ImportedTailCount)
	s.ReboundCount, s.Fences = max(s.ReboundCount, content.ReboundCount), s.Fences.Add(content.Fence)
	s.ConfirmedTerm = max(s.ConfirmedTerm, content.ConfirmedTerm)
	if content.TermTag != 0 {
		s.Terms = s.Terms.SetLastTag(content.TermTag)
	}
}
