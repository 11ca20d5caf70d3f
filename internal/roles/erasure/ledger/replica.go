package ledger

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/store"
)

// Commit writes what is pending, and publishes the state once tx has committed.
func (r *Replica) Commit(w *Writer) error {
	state := w.State
	w.Tx.AfterCommit(func() { r.publishState(state) })
	err := errors.Join(w.FlushChunk(), WriteValue(w.Tx, []byte(StateKey), state))
	slices.SortFunc(w.indexWrites, func(a, b keyValue) int { return bytes.Compare(a.key, b.key) })
	for _, write := range w.indexWrites {
		w.Tx.Set(write.key, write.value)
	}
	return err
}

// Propose commits a command that has no response.
func Propose[Request any](ctx context.Context, command control.Command[Request, struct{}], request *Request) error {
	_, err := command.Propose(ctx, request)
	return err
}

// registerLinkCommand registers a command that calls update and commits the ledger. It is refused during a restore.
func registerLinkCommand[Request any](r *Replica, group *control.Group, name string, update func(*Writer, *Request) error) control.Command[Request, struct{}] {
	return control.RegisterCommand(group, name, func(tx *control.Tx, request *Request) (*struct{}, error) {
		w, err := NewWriter(tx)
		if err != nil {
			return nil, err
		}
		if w.State.IsRestoring {
			return nil, ErrRestoring
		}
		if err := update(w, request); err != nil {
			return nil, err
		}
		return &struct{}{}, r.Commit(w)
	})
}

// Replica is the state machine of the ledger on one controller.
type Replica struct {
	Commands Commands

	controller *controller.Service
	// state is the applied value of StateKey.
	state        atomic.Pointer[State]
	stateChanged platform.Notifier
}

// Commands holds the commands of the ledger, which only the leader can propose.
type Commands struct {
	File     control.Command[FileRequest, FileResult]
	AddRules control.Command[RulesRequest, client.RuleSet]
	Complete control.Command[CompleteRequest, bool]
	Skip     control.Command[SkipRequest, struct{}]
	Upgrade  control.Command[upgradeRequest, struct{}]

	StartLinks            control.Command[struct{}, struct{}]
	AppendLinks           control.Command[AppendLinksRequest, struct{}]
	AdvanceDiscovered     control.Command[DiscoveredRequest, struct{}]
	SetUnscannedSince     control.Command[UptimeRequest, struct{}]
	ExpireLinks           control.Command[UptimeRequest, struct{}]
	AppendBarrier         control.Command[struct{}, struct{}]
	EndBarrier            control.Command[EndBarrierRequest, struct{}]
	HoldCompletions       control.Command[BlockRequest, struct{}]
	UpdateRetainedLinks   control.Command[RetainedLinksUpdate, struct{}]
	AddReplicatedLinks    control.Command[store.ReplicatedLinkBatch, struct{}]
	DeleteReplicatedLinks control.Command[[][]byte, struct{}]

	Provisional ProvisionalCommands

	RecordDownload   control.Command[DownloadReport, struct{}]
	ApplyTraceLookup control.Command[TraceLookupResult, struct{}]
}

// NewReplica returns a replica of the empty ledger, without Commands.
func NewReplica(controllerService *controller.Service) *Replica {
	r := &Replica{controller: controllerService}
	r.state.Store(&State{})
	return r
}

// registerCommands uses the names that the control log stores.
func (r *Replica) registerCommands(group *control.Group) {
	r.Commands = Commands{
		File:     control.RegisterCommand(group, "erasure.file", r.ApplyFile),
		AddRules: control.RegisterCommand(group, "erasure.add_rules", r.ApplyAddRules),
		Complete: control.RegisterCommand(group, "erasure.complete", r.ApplyComplete),
		Skip:     control.RegisterCommand(group, "erasure.skip", r.ApplySkip),
		Upgrade:  control.RegisterCommand(group, "erasure.upgrade_matcher", r.applyUpgrade),

		StartLinks:            registerLinkCommand(r, group, "erasure.start_links", (*Writer).StartLinks),
		AppendLinks:           registerLinkCommand(r, group, "erasure.append_links", (*Writer).AppendLinks),
		AdvanceDiscovered:     registerLinkCommand(r, group, "erasure.advance_discovered", (*Writer).AdvanceDiscovered),
		SetUnscannedSince:     registerLinkCommand(r, group, "erasure.set_unscanned_since", (*Writer).setUnscannedSince),
		ExpireLinks:           registerLinkCommand(r, group, "erasure.expire_links", (*Writer).expireLinks),
		AppendBarrier:         registerLinkCommand(r, group, "erasure.append_barrier", (*Writer).appendBarrier),
		EndBarrier:            registerLinkCommand(r, group, "erasure.end_barrier", (*Writer).endBarrier).WithGate(BarrierSearchGate),
		HoldCompletions:       registerLinkCommand(r, group, "erasure.hold_completions", (*Writer).blockCompletions),
		UpdateRetainedLinks:   registerLinkCommand(r, group, "erasure.update_retained_links", (*Writer).updateRetainedLinks),
		AddReplicatedLinks:    registerLinkCommand(r, group, "erasure.deposit_links", (*Writer).addReplicatedLinks),
		DeleteReplicatedLinks: registerLinkCommand(r, group, "erasure.delete_deposits", (*Writer).deleteReplicatedLinks),

		Provisional: r.registerProvisionalCommands(group),

		RecordDownload:   control.RegisterCommand(group, "erasure.record_download", ApplyRecordDownload),
		ApplyTraceLookup: registerLinkCommand(r, group, "erasure.apply_trace_lookup", (*Writer).applyTraceLookup),
	}
}

// State returns the applied state, which the caller must not change.
func (r *Replica) State() *State { return r.state.Load() }

// Changed returns a channel that is closed when the next command commits the state.
func (r *Replica) Changed() <-chan struct{} { return r.stateChanged.Changed() }

// WaitUntil returns nil once condition, which it calls after each change of the state, is true.
func (r *Replica) WaitUntil(ctx context.Context, condition func() bool) error {
	return r.stateChanged.WaitUntil(ctx, condition)
}

// Head returns the newest sequence that this controller has applied.
func (r *Replica) Head() logpos.Sequence { return r.state.Load().Head.Sequence }

func (r *Replica) publishState(state State) {
	r.state.Store(&state)
	r.stateChanged.Notify()
}
