// Package partitionrpc defines the calls between the log of a partition and the roles that
// read from it. It holds no state, so those roles need not import package partition.
package partitionrpc

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The methods that a partition leader serves. Elsewhere they fail with status.NotLeader.
var (
	FlushMethod     = transport.NewMethod[FlushRequest, FlushResponse]("partition.flush")
	DropCountMethod = transport.NewMethod[DropCountRequest, DropCountResponse]("partition.drop_count")
	PollMethod      = transport.NewMethod[PollRequest, PollResponse]("partition.poll")
	// WaitForErasureMethod forces no cut.
	WaitForErasureMethod = transport.NewMethod[WaitForErasureRequest, WaitForErasureResponse]("partition.wait_for_erasure")
)

// ProbeMethod tells a collector whether it reaches a storage node.
var ProbeMethod = transport.NewMethod[struct{}, struct{}]("partition.probe_storage")

// ServeProbes makes a storage node serve ProbeMethod.
func ServeProbes(t *transport.Transport) {
	ProbeMethod.Handle(t, func(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
}

// recoveryShift places the recovery count above the log index in an offset.
// A recovered log may be shorter than what storage has consumed, and its new
// entries must not reuse those offsets.
const recoveryShift = 40

// ComputeOffset returns the offset of the entry at the Raft index of a log that was recovered recoveryCount times.
func ComputeOffset(recoveryCount uint64, index logpos.Index) logpos.Offset {
	return logpos.Offset(recoveryCount<<recoveryShift + uint64(index))
}

// GetIndex reverses ComputeOffset. It returns 0 for an offset with another recoveryCount.
func GetIndex(recoveryCount uint64, offset logpos.Offset) logpos.Index {
	if GetRecoveryCount(offset) != recoveryCount {
		return 0
	}
	return logpos.Index(offset - GetRecoveryOffset(offset))
}

// GetRecoveryCount returns how many log recoveries precede offset.
func GetRecoveryCount(offset logpos.Offset) uint64 { return uint64(offset >> recoveryShift) }

// GetRecoveryOffset returns the offset of the last log recovery before offset, or 0. Below it,
// storage may have rows that the spill of the recovered log never had.
func GetRecoveryOffset(offset logpos.Offset) logpos.Offset {
	return ComputeOffset(GetRecoveryCount(offset), 0)
}

// FlushRequest asks the leader of Partition to make every acknowledged record readable.
type FlushRequest struct {
	// The leader waits for its next cut if that is due within MaxCutDelay. Forced cuts
	// make all partitions build at once, which delays acknowledgements.
	MaxCutDelay time.Duration       `json:"max_cut_delay,omitempty"`
	Partition   cluster.PartitionID `json:"partition"`
	// TraceHashes, unless empty, holds sorted results of record.TraceDigest.Hash. Only the records
	// that name a subject in those traces then need to be readable, so a cut is rarely forced.
	TraceHashes []uint64 `json:"trace_hashes,omitempty"`
}

// FlushResponse holds an offset that no acknowledged record exceeds and that
// the spill or the storage replicas have reached.
type FlushResponse struct {
	Offset logpos.Offset `json:"offset"`
}

// PollRequest reports the progress of a storage replica to the leader of
// Partition, which responds as soon as it has something newer, or after a timeout.
type PollRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Epoch     cluster.Epoch       `json:"epoch"`
	// Through is the offset through which the replica holds the records durably.
	Through logpos.Offset `json:"through"`
	// Passed is the stamp of the last erasure entry that the replica has passed.
	Passed watermark.Stamp `json:"passed"`
	// History is that of the last Outcomes which the replica has stored.
	History History `json:"history"`
	// Wait allows the leader to delay its response.
	Wait bool `json:"wait"`
	// OmitsOutcomes is set by a replica that only compares its history.
	OmitsOutcomes bool `json:"omits_outcomes,omitempty"`
}

// PollResponse describes the spill of the leader, which holds (Start, Through].
type PollResponse struct {
	Start   logpos.Offset `json:"start"`
	Through logpos.Offset `json:"through"`
	// Passed is the stamp of the last erasure entry that precedes every record
	// above PollRequest.Through.
	Passed watermark.Stamp `json:"passed"`
	// Current is set if no record above Through was acknowledged more than
	// the maxUnbuiltAge of package partition ago.
	Current bool `json:"current"`
	// Outcomes, unless nil, continues PollRequest.History. The replica takes no segment until they reach Through.
	Outcomes *Outcomes `json:"outcomes,omitempty"`
	// Replicated is an offset through which three log replicas hold the outcomes.
	Replicated logpos.Offset `json:"replicated,omitempty"`
	// DivergedAfter, unless nil, replaces the other fields. The log has other entries than PollRequest.History after it.
	DivergedAfter *logpos.Offset `json:"diverged_after,omitempty"`
}

// AllErasures is the sequence under which the drops of all erasures are counted together.
const AllErasures = idempotency.AllErasures

// DropCountRequest asks the leader of Partition how many arriving records the
// erasure with Sequence has dropped.
type DropCountRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Sequence  logpos.Sequence     `json:"sequence"`
	// Head is the ledger sequence against which the names of the services are checked.
	Head logpos.Sequence `json:"head"`
}

// DropCountResponse is the response to a DropCountRequest.
type DropCountResponse struct {
	Services []ServiceDrops `json:"services"`
}

// ServiceDrops counts the dropped records of one service.
type ServiceDrops struct {
	ID tombstone.ServiceID `json:"id"`
	// Name is empty unless tombstone.View.FindServiceName knows it on the leader.
	Name  string `json:"name,omitempty"`
	Count uint64 `json:"count"`
	// LastSeconds is the Unix time of the newest drop, or 0.
	LastSeconds uint64 `json:"last_seconds"`
}

// WaitForErasureRequest waits until segments hold every record before the erasure entry with Sequence.
type WaitForErasureRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Sequence  logpos.Sequence     `json:"sequence"`
}

// WaitForErasureResponse holds the end of a segment at or after that entry.
type WaitForErasureResponse struct {
	Offset logpos.Offset `json:"offset"`
}
