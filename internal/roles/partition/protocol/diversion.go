package protocol

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// A batch is diverted in two commits. The owner, the partition of its ID, logs a binding of the ID to another slot, and
// from then on responds to that ID only with the binding. The caller sends the batch again, with that slot in its ID, so
// its target stores and deduplicates it like any other. journal/decisions/diversion.md has the measurements.

const (
	// An owner diverts no batch while its queue delay is below minDivertedDelay plus targetDelayFactor
	// times that of the target, and every batch from diversionDelayRange above that.
	minDivertedDelay    = 15 * time.Millisecond
	targetDelayFactor   = 2
	diversionDelayRange = 40 * time.Millisecond
	// BackloggedQueueDelay is the least queue delay of a leader whose builder or followers lag, or that refuses batches.
	BackloggedQueueDelay = 250 * time.Millisecond
)

// Target is a slot that a batch can be diverted to.
type Target struct {
	Slot cluster.Slot
	// QueueDelay is the last known AppendResponse.QueueDelay of the partition of Slot.
	QueueDelay time.Duration
}

// ComputeDivertedShare returns the share of its batches, from 0 to 1, that an owner with ownerDelay diverts to t.
func (t *Target) ComputeDivertedShare(ownerDelay time.Duration) float64 {
	return min(max(float64(ownerDelay-minDivertedDelay-targetDelayFactor*t.QueueDelay)/float64(diversionDelayRange), 0), 1)
}

// Binding states that Owner has committed a binding from OriginalSlot to TargetSlot, after RecoveryCount log recoveries.
type Binding struct {
	OriginalSlot, TargetSlot cluster.Slot
	Owner                    cluster.PartitionID
	RecoveryCount            uint64
}

// FollowBinding makes r the request for the target of binding. The caller must set Partition.
func (r *AppendRequest) FollowBinding(binding *Binding) {
	r.ID, r.Binding, r.Target = idempotency.ReplaceSlot(r.ID, binding.TargetSlot), binding, nil
}

// BindMethod binds an unused ID. Its response has no Binding if the batch must be sent
// to the owner. It can be repeated after any error. It fails as AppendMethod does, and is not redirected.
var BindMethod = transport.NewMethod[BindRequest, AppendResponse]("partition.bind").WithGate(cluster.DiversionGate)

// BindRequest is the request of BindMethod.
type BindRequest struct {
	Partition  cluster.PartitionID `json:"partition"`
	ID         Digest              `json:"id"`
	TargetSlot cluster.Slot        `json:"target_slot"`
	// IsResent marks a binding of a history that the log has lost.
	IsResent bool `json:"is_resent,omitempty"`
}

// CheckReplicaMethod describes any log replica of a partition to a new leader, unless the replica has failed.
var CheckReplicaMethod = transport.NewMethod[cluster.PartitionID, CheckReplicaResponse]("partition.check_replica").WithGate(cluster.DiversionGate)

// CheckReplicaResponse is the response of CheckReplicaMethod. The terms are those of multiraft.Status.
type CheckReplicaResponse struct {
	FirstLeaderTerm uint64 `json:"first_leader_term"`
	LastTerm        uint64 `json:"last_term"`
	// HasUnsentBindings is set while the replica may have to resend a binding that a leader has overwritten.
	HasUnsentBindings bool `json:"has_unsent_bindings,omitempty"`
}

// Bind calls BindMethod on the leader of request.Partition.
func Bind(ctx context.Context, router *routing.Router, t *transport.Transport, request *BindRequest) (*AppendResponse, error) {
	return callLeaderOnce(ctx, router, t, request.Partition, BindMethod, request)
}
