package partition

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const stateVersion = 1

// state is the replicated state of a partition, apart from its idempotency
// table and its records. At a cut it is the content of a Raft snapshot.
type state struct {
	Version int `json:"version"`
	// Offset is the offset of the last applied entry.
	Offset uint64 `json:"offset"`
	// CutOffset is the end of the last segment range. A cut with no record since
	// the previous one leaves it alone.
	CutOffset uint64 `json:"cut_offset"`
	// Erased is the stamp of the last erasure entry, and ErasedCutOffset the
	// CutOffset just after it. Every later record was filtered to Erased (I2).
	Erased          watermark.Stamp `json:"erased"`
	ErasedCutOffset uint64          `json:"erased_cut_offset"`
	// Durable is an offset that every active storage replica holds durably (I4).
	Durable uint64 `json:"durable"`
	// TableOffset is the offset of the last entry with an idempotency record or a drop.
	TableOffset uint64 `json:"table_offset"`
	// MapVersion is the newest cluster map that a leader has acted on.
	MapVersion    uint64 `json:"map_version"`
	RecoveryCount uint64 `json:"recovery_count"`
	// OpenSlots is sorted. It is replaced, never modified.
	OpenSlots slotSet `json:"open_slots"`
	// Terms lets a storage replica tell whether its segments are of this log.
	Terms partitionrpc.Terms `json:"terms,omitempty"`
	// Replicated is an offset that three log replicas hold. Storage keeps the outcomes of the later entries.
	Replicated uint64 `json:"replicated,omitempty"`
	// ImportedTailCount counts the elements of cluster.Partition.StoredTails that the log has imported.
	ImportedTailCount int `json:"imported_tail_count,omitempty"`
}

// newInitialState returns the state before the first entry of the log of partition.
func newInitialState(partition *cluster.Partition) state {
	initial := state{
		Version: stateVersion, Offset: multiraft.BootstrapIndex, Erased: partition.InitialStamp,
		CutOffset: partition.InitialOffset, ErasedCutOffset: partition.InitialOffset, Durable: partition.InitialOffset,
		ImportedTailCount: len(partition.StoredTails) - partition.InitialTailCount,
	}
	for _, slots := range partition.InitialSlots {
		initial.OpenSlots = initial.OpenSlots.add(slots)
	}
	return initial
}

func (s *state) encode() []byte {
	data, _ := json.Marshal(s) // A state holds only numbers.
	return data
}

func decodeState(data []byte) (state, error) {
	var decoded state
	if err := json.Unmarshal(data, &decoded); err != nil {
		return state{}, fmt.Errorf("decode partition state: %w", err)
	}
	if decoded.Version != stateVersion {
		return state{}, fmt.Errorf("partition state has version %d, expected %d", decoded.Version, stateVersion)
	}
	// Storage would otherwise copy the whole idempotency table of an earlier release.
	if len(decoded.Terms) == 0 {
		decoded.Replicated = decoded.Durable
	}
	return decoded, nil
}

func (s *state) applyUpdate(content update) {
	s.Durable = max(s.Durable, content.Durable)
	s.MapVersion = max(s.MapVersion, content.MapVersion)
	s.RecoveryCount = max(s.RecoveryCount, content.RecoveryCount)
	s.OpenSlots = s.OpenSlots.apply(content)
	s.Replicated = max(s.Replicated, content.Replicated)
	s.ImportedTailCount = max(s.ImportedTailCount, content.ImportedTailCount)
	if content.TermTag != 0 {
		s.Terms = s.Terms.SetLastTag(content.TermTag)
	}
}

// slotSet is a sorted list of slot ranges that neither overlap nor touch.
type slotSet []cluster.SlotRange

func (s slotSet) apply(content update) slotSet {
	if content.Seal != nil {
		s = s.remove(*content.Seal)
	}
	if content.Open != nil {
		s = s.add(*content.Open)
	}
	return s
}

func (s slotSet) overlaps(slots cluster.SlotRange) bool {
	return slices.ContainsFunc(s, func(open cluster.SlotRange) bool { return open.First <= slots.Last && slots.First <= open.Last })
}

func (s slotSet) covers(slots cluster.SlotRange) bool {
	return slices.ContainsFunc(s, func(open cluster.SlotRange) bool { return open.First <= slots.First && slots.Last <= open.Last })
}

func (s slotSet) contains(slot cluster.Slot) bool {
	return s.covers(cluster.SlotRange{First: slot, Last: slot})
}

func (s slotSet) remove(slots cluster.SlotRange) slotSet {
	var result slotSet
	for _, open := range s {
		if open.First < slots.First {
			result = append(result, cluster.SlotRange{First: open.First, Last: min(open.Last, slots.First-1)})
		}
		if open.Last > slots.Last {
			result = append(result, cluster.SlotRange{First: max(open.First, slots.Last+1), Last: open.Last})
		}
	}
	return result
}

func (s slotSet) add(slots cluster.SlotRange) slotSet {
	sorted := append(s.remove(slots), slots)
	slices.SortFunc(sorted, func(a, b cluster.SlotRange) int { return int(a.First) - int(b.First) })
	result := sorted[:1]
	for _, next := range sorted[1:] {
		if last := &result[len(result)-1]; last.Last+1 == next.First {
			last.Last = next.Last
		} else {
			result = append(result, next)
		}
	}
	return result
}
