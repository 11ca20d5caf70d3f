// Package state is the state machine of a partition log. It does no I/O, reads no clock and takes no
// lock: the caller passes each committed entry with the time, and carries out the effects.
package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// maxErasureHistory bounds Machine.erasures. A storage replica that lags behind
// all of them learns of none until it gets closer.
const maxErasureHistory = 1024

// Config is what the cluster map states about a log replica when it opens.
type Config struct {
	Partition cluster.PartitionID
	// RecoveryCount is the LogRecoveryCount of the partition. State.RecoveryCount reaches it at the first cut after the recovery.
	RecoveryCount uint64
	// RebindCount is the RebindCount of the partition. The log responds to no batch until State.ReboundCount has reached it.
	RebindCount uint64
	// StorageSuffixes holds the offsets whose idempotency records the log must import from storage.
	StorageSuffixes []cluster.OffsetRange
	// ReplacedOffsets is the result of FindReplacedOffsets.
	ReplacedOffsets cluster.OffsetRange
}

// Machine is what one replica has applied of its log, and has not yet made durable elsewhere.
type Machine struct {
	Config
	State State
	// Checkpoint is the state that the log starts from. No byte of an earlier entry is on disk.
	Checkpoint State
	// StrippedThrough is the end of the last range that has a batch without its rows.
	StrippedThrough logpos.Offset
	// Boundaries lists the applied cuts after Checkpoint.
	Boundaries []Boundary
	// Uncut collects the batches after the last cut; it is nil while there are none.
	Uncut *Range
	// Unbuilt lists the cut ranges that neither the spill nor storage holds yet.
	Unbuilt   []*Range
	Unwritten Unwritten
	// erasures lists the recent erasure entries, which storage replicas have to pass.
	erasures []erasurePosition
}

// Boundary is an applied cut, at which the log can be truncated.
type Boundary struct {
	Index     logpos.Index
	State     State
	AppliedAt time.Time
}

// erasurePosition states that every record above cutOffset was filtered to stamp.
type erasurePosition struct {
	cutOffset logpos.Offset
	stamp     watermark.Stamp
}

// Time is the time at which an entry is applied. It never changes State.
type Time struct {
	// Local is monotonic, and times builds and truncations.
	Local time.Time
	// ArrivalSeconds is the time by the clock of retention.
	ArrivalSeconds uint64
}

// Effects is what the caller of Machine.Apply has to do.
type Effects struct {
	// Offset is that of the entry, for the proposal that waits for it.
	Offset logpos.Offset
	// Tombstones, unless nil, is an encoded tombstone.Delta to add to the set of the node.
	Tombstones []byte
	// MustNotify is set if a waiter may be able to proceed. No batch sets it.
	MustNotify bool
}

// Apply applies the next committed entry. It decodes no record. After an error, m must get no further entry.
func (m *Machine) Apply(logEntry multiraft.Entry, now Time) (Effects, error) {
	m.State.Offset = partitionrpc.ComputeOffset(m.State.RecoveryCount, logEntry.Index)
	m.State.Terms = m.State.Terms.AddEntry(logEntry.Term, m.State.Offset, min(m.State.Durable, m.State.Replicated))
	if logEntry.Data == nil {
		return Effects{Offset: m.State.Offset}, nil
	}
	decoded, err := logentry.Decode(logEntry.Data)
	if err != nil {
		return Effects{}, fmt.Errorf("apply entry %d: %w", logEntry.Index, err)
	}
	m.applyEntry(logEntry.Index, &decoded, now)
	effects := Effects{Offset: m.State.Offset, MustNotify: decoded.Kind != logentry.KindBatch}
	if decoded.Kind == logentry.KindErasure {
		effects.Tombstones = decoded.Payload
	}
	return effects, nil
}

func (m *Machine) applyEntry(index logpos.Index, decoded *logentry.Entry, now Time) {
	offset := m.State.Offset
	m.applyDrops(decoded.Drops)
	// The storage replicas that a durable offset from before a recovery speaks of may be lost too (I4).
	if partitionrpc.GetRecoveryCount(decoded.Update.Durable) < m.RecoveryCount {
		decoded.Update.Durable = 0
	}
	switch decoded.Kind {
	case logentry.KindBatch:
		if decoded.IsDeduplicated && !m.isReplaced() {
			m.SetPosition(&decoded.Record, offset)
			m.addRecord(decoded.Record)
		}
		if decoded.IsStored {
			m.State.Durable, m.StrippedThrough = max(m.State.Durable, offset), offset
		}
		if decoded.HasContent() || decoded.IsStored {
			if m.Uncut == nil {
				m.Uncut = newRange(m.State, now.Local)
			}
			m.Uncut.appendBatch(offset, decoded)
		}
	case logentry.KindImport:
		for _, idempotencyRecord := range decoded.Imported {
			m.addRecord(idempotencyRecord)
		}
	case logentry.KindUpdate:
		m.State.applyUpdate(decoded.Update)
	case logentry.KindCut, logentry.KindErasure:
		m.applyCut(index, decoded, now)
	}
}

// SetPosition completes the idempotency record of the batch at offset. One from a diverged log keeps the position of its first response.
func (m *Machine) SetPosition(idempotencyRecord *idempotency.Record, offset logpos.Offset) {
	if idempotencyRecord.Offset == 0 {
		idempotencyRecord.Partition, idempotencyRecord.Offset = m.Partition, offset
	}
}

func (m *Machine) addRecord(idempotencyRecord idempotency.Record) {
	m.Unwritten.addRecord(idempotency.LoggedRecord{LogOffset: m.State.Offset, Record: idempotencyRecord})
	m.State.TableOffset = m.State.Offset
}

// applyDrops counts the drops of the entry at m.state.Offset, for their erasures and for partitionrpc.AllErasures.
func (m *Machine) applyDrops(drops []logentry.DropCount) {
	if len(drops) == 0 {
		return
	}
	if m.Unwritten.LastDropOffsets == nil {
		m.Unwritten.LastDropOffsets = map[idempotency.DropKey]logpos.Offset{}
	}
	totals := slices.Clone(drops)
	for index := range totals {
		m.Unwritten.LastDropOffsets[idempotency.DropKey{Sequence: totals[index].Sequence, Service: uint64(totals[index].Service)}] = m.State.Offset
		totals[index].Sequence = partitionrpc.AllErasures
	}
	m.State.TableOffset = m.State.Offset
	for _, drop := range slices.Concat(drops, logentry.CombineDrops(totals)) {
		m.Unwritten.Drops = append(m.Unwritten.Drops, idempotency.Drop{
			Sequence: drop.Sequence, Service: uint64(drop.Service), LogOffset: m.State.Offset, Count: drop.Count, Seconds: drop.Seconds,
		})
	}
}

func (m *Machine) applyCut(index logpos.Index, decoded *logentry.Entry, now Time) {
	// The first cut after a recovery ends a range even without a batch. Until storage
	// has a segment with the new offsets, the durable offset cannot rise and no spill shrinks.
	if recoveryCount := decoded.Update.RecoveryCount; recoveryCount > m.State.RecoveryCount {
		if m.Uncut == nil {
			m.Uncut = newRange(m.State, now.Local)
			m.Uncut.ArrivalSeconds = now.ArrivalSeconds
		}
		m.State.Offset = partitionrpc.ComputeOffset(recoveryCount, index)
	} else if m.Uncut != nil && m.Uncut.IsStored {
		m.State.Durable, m.StrippedThrough = max(m.State.Durable, m.State.Offset), m.State.Offset // Storage takes whole ranges.
	}
	if m.Uncut != nil {
		m.State.CutOffset = m.State.Offset
		m.Uncut.Offsets.Through, m.Uncut.CutAt = m.State.Offset, now.Local
		m.Unbuilt, m.Uncut = append(m.Unbuilt, m.Uncut), nil
	}
	m.State.applyUpdate(decoded.Update)
	if decoded.Kind == logentry.KindErasure {
		m.State.Erased, m.State.ErasedCutOffset = decoded.Erased, m.State.CutOffset
		m.erasures = append(m.erasures, erasurePosition{cutOffset: m.State.CutOffset, stamp: decoded.Erased})
		for len(m.erasures) > maxErasureHistory || len(m.erasures) > 1 && m.erasures[1].cutOffset <= m.State.Durable {
			m.erasures = m.erasures[1:]
		}
	}
	m.Boundaries = append(m.Boundaries, Boundary{Index: index, State: m.State, AppliedAt: now.Local})
}

// Restore replaces the state with the snapshot restored. The idempotency table was complete through tableThrough at open.
func (m *Machine) Restore(restored State, tableThrough logpos.Offset) {
	m.State, m.Checkpoint = restored, restored
	m.Boundaries, m.Uncut, m.Unbuilt = nil, nil, nil
	m.erasures = []erasurePosition{{cutOffset: restored.ErasedCutOffset, stamp: restored.Erased}}
	m.Unwritten.LastDropOffsets, m.Unwritten.DropsListedAfter = nil, restored.TableOffset
	// At open, the table itself shows whether it is complete. Before a later snapshot, a copy has completed it.
	if tableThrough >= restored.TableOffset {
		tableThrough = restored.Offset
	}
	m.Unwritten.CopiedThrough = max(m.Unwritten.CopiedThrough, tableThrough)
	m.ReleaseUnwritten(restored.Offset)
}

// ReleaseUnwritten releases the idempotency records and drops through offset from memory.
func (m *Machine) ReleaseUnwritten(offset logpos.Offset) {
	m.Unwritten.releaseThrough(offset, min(m.State.Replicated, m.State.Durable))
}

// GetOffset returns the offset of a Raft index after the last recovery.
func (m *Machine) GetOffset(index logpos.Index) logpos.Offset {
	return partitionrpc.ComputeOffset(m.RecoveryCount, index)
}

// GetHistory returns the applied history.
func (m *Machine) GetHistory() partitionrpc.History {
	return partitionrpc.History{Terms: m.State.Terms, Through: m.State.Offset}
}

// FindPassedStamp returns the stamp of the last erasure entry that precedes
// every record above offset.
func (m *Machine) FindPassedStamp(offset logpos.Offset) watermark.Stamp {
	for _, erasure := range slices.Backward(m.erasures) {
		if erasure.cutOffset <= offset {
			return erasure.stamp
		}
	}
	return watermark.Stamp{}
}
