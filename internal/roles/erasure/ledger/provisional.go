package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// These keys are outside KeyPrefix, because no backup needs them.
const (
	provisionalStateKey = "provisional/state"
	// provisionalGroupPrefix is followed by the number of the last entry of a group. The value is its provisional.Entries.
	provisionalGroupPrefix = "provisional/g/"
)

// ProvisionalState describes the queue of provisional entries: the link rows with pending
// markers whose batches may be acknowledged, and whose search has not ended (I14).
//
// An entry takes no sequence, so no node can prove that restored controllers have lost it. But entries are
// added only in an open epoch, which starts with an empty ledger entry whose loss the nodes do prove.
type ProvisionalState struct {
	provisional.Version
	// Sequence is that of provisional.Delta.
	Sequence logpos.Sequence `json:"sequence,omitempty"`
	IsOpen   bool            `json:"is_open,omitempty"`
	// MayLackEntries is set if the controllers may run on older disks from within the open epoch. It
	// acts as a read barrier until the next epoch starts with one.
	MayLackEntries bool `json:"may_lack_entries,omitempty"`
}

// ReadProvisionalState returns the state of the queue.
func ReadProvisionalState(reader control.Reader) (state ProvisionalState, err error) {
	_, err = ReadValue(reader, []byte(provisionalStateKey), &state)
	return state, err
}

// ScanProvisionalGroups visits the groups above the entry number after, in order, until visit
// returns false. through is the number of the last of entries, which are valid during the call.
func ScanProvisionalGroups(reader control.Reader, after uint64, visit func(entries provisional.Entries, through uint64) bool) error {
	var decodeError error
	err := reader.Scan(MakeKey(provisionalGroupPrefix, after+1), control.PrefixEnd([]byte(provisionalGroupPrefix)), false, func(key, entries []byte) bool {
		if err := provisional.Entries(entries).Validate(); err != nil {
			decodeError = fmt.Errorf("decode the provisional entries through number %d: %w", GetLastNumber(key), err)
		}
		return decodeError == nil && visit(entries, GetLastNumber(key))
	})
	return cmp.Or(err, decodeError)
}

// ReadDelta returns what advances a node from the version known to s, which is the state of reader.
func (s ProvisionalState) ReadDelta(reader control.Reader, known provisional.Version) (delta provisional.Delta, err error) {
	delta = provisional.Delta{Version: s.Version, Sequence: s.Sequence}
	if unknownCount := s.CountUnknown(known); unknownCount > 0 {
		err = ScanProvisionalGroups(reader, s.AddedCount-uint64(unknownCount), func(entries provisional.Entries, _ uint64) bool {
			for index := range entries.Count() {
				delta.AppendHash(entries.GetTrace(index).Hash())
			}
			return true
		})
	}
	return delta, err
}

// AddProvisionalRequest appends a group to the queue.
type AddProvisionalRequest struct {
	// MaxCount bounds the entries of the queue.
	MaxCount int
	Entries  provisional.Entries
}

// AppendBinary appends MaxCount as a varint, and then Entries.
func (r *AddProvisionalRequest) AppendBinary(dst []byte) ([]byte, error) {
	return append(binary.AppendUvarint(dst, uint64(r.MaxCount)), r.Entries...), r.Entries.Validate()
}

// UnmarshalBinary reverses AppendBinary. r aliases data.
func (r *AddProvisionalRequest) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	if r.MaxCount, r.Entries = input.ReadCount(math.MaxInt32), nil; !input.Failed {
		r.Entries = input.Data
	}
	return r.Entries.Validate()
}

// RemoveProvisionalRequest states that the entries through the number Through, which ends a group, have their link tombstones.
type RemoveProvisionalRequest struct {
	Through uint64 `json:"through"`
}

// ProvisionalCommands change the queue, and return its new state.
type ProvisionalCommands struct {
	// Add fails with status.LimitExceeded beyond AddProvisionalRequest.MaxCount. It and Repair need Sequencer.PrepareSequences.
	Add    control.Command[AddProvisionalRequest, ProvisionalState]
	Remove control.Command[RemoveProvisionalRequest, ProvisionalState]
	// Close ends the epoch if the queue is empty, so that a restart of the controllers needs no read barrier.
	Close control.Command[struct{}, ProvisionalState]
	// Invalidate sets MayLackEntries in an open epoch, and Repair replaces that with a read barrier.
	Invalidate, Repair control.Command[struct{}, ProvisionalState]
}

// provisionalWriter changes the queue within one command.
type provisionalWriter struct {
	ProvisionalState
	replica *Replica
	tx      *control.Tx
}

func (r *Replica) registerProvisionalCommands(group *control.Group) ProvisionalCommands {
	return ProvisionalCommands{
		Add:        registerProvisionalCommand(r, group, "erasure.add_provisional", (*provisionalWriter).addGroup),
		Remove:     registerProvisionalCommand(r, group, "erasure.remove_provisional", (*provisionalWriter).removeGroups),
		Close:      registerProvisionalCommand(r, group, "erasure.close_provisional", (*provisionalWriter).closeEpoch),
		Invalidate: registerProvisionalCommand(r, group, "erasure.invalidate_provisional", (*provisionalWriter).invalidateEpoch),
		Repair:     registerProvisionalCommand(r, group, "erasure.repair_provisional", (*provisionalWriter).repairEpoch),
	}
}

func registerProvisionalCommand[Request any](r *Replica, group *control.Group, name string, update func(*provisionalWriter, *Request) error) control.Command[Request, ProvisionalState] {
	return control.RegisterCommand(group, name, func(tx *control.Tx, request *Request) (*ProvisionalState, error) {
		return r.updateProvisional(tx, func(w *provisionalWriter) error { return update(w, request) })
	})
}

func (r *Replica) updateProvisional(tx *control.Tx, update func(*provisionalWriter) error) (*ProvisionalState, error) {
	previous, err := ReadProvisionalState(tx)
	if err != nil {
		return nil, err
	}
	w := &provisionalWriter{previous, r, tx}
	if err := update(w); err != nil || w.ProvisionalState == previous {
		return &previous, err
	}
	return &w.ProvisionalState, WriteValue(tx, []byte(provisionalStateKey), w.ProvisionalState)
}

func (w *provisionalWriter) addGroup(request *AddProvisionalRequest) error {
	if count := w.CountEntries() + request.Entries.Count(); count > request.MaxCount {
		return status.Errorf(status.LimitExceeded, "there would be %d provisional entries, expected at most %d", count, request.MaxCount)
	}
	if !w.IsOpen || w.MayLackEntries {
		if err := w.appendEpochEntry(); err != nil {
			return err
		}
	}
	w.IsOpen, w.AddedCount = true, w.AddedCount+uint64(request.Entries.Count())
	w.tx.Set(MakeKey(provisionalGroupPrefix, w.AddedCount), request.Entries)
	return nil
}

func (w *provisionalWriter) removeGroups(request *RemoveProvisionalRequest) error {
	if request.Through <= w.RemovedCount {
		return nil
	}
	state, stateError := ReadState(w.tx)
	err := w.tx.Scan(MakeKey(provisionalGroupPrefix, w.RemovedCount+1), MakeKey(provisionalGroupPrefix, request.Through+1), false, func(key, _ []byte) bool {
		w.RemovedCount, w.Sequence = GetLastNumber(key), state.Head.Sequence
		w.tx.Delete(key)
		return true
	})
	return errors.Join(stateError, err)
}

func (w *provisionalWriter) closeEpoch(*struct{}) error {
	w.IsOpen = w.IsOpen && w.CountEntries() > 0
	return nil
}

func (w *provisionalWriter) invalidateEpoch(*struct{}) error {
	w.MayLackEntries = w.MayLackEntries || w.IsOpen
	return nil
}

func (w *provisionalWriter) repairEpoch(*struct{}) error {
	if !w.MayLackEntries {
		return nil
	}
	return w.appendEpochEntry()
}

// appendEpochEntry starts a closed epoch with an empty ledger entry.
func (w *provisionalWriter) appendEpochEntry() error {
	ledger, err := NewWriter(w.tx)
	if err != nil {
		return err
	}
	if ledger.State.IsRestoring {
		return ErrRestoring
	}
	err = ledger.SkipSequences(ledger.State.Head.Sequence + 1)
	w.startEpoch(ledger)
	return errors.Join(err, w.replica.Commit(ledger))
}

// startEpoch starts a closed epoch at the head of ledger, which no node has seen. The entries stay. The
// partition logs have the markers of any lost ones, where the discovery of the read barrier finds them.
func (w *provisionalWriter) startEpoch(ledger *Writer) {
	head := ledger.State.Head.Sequence
	if w.MayLackEntries {
		ledger.State.Links.BarrierSequence = head
	}
	w.Epoch, w.Sequence, w.IsOpen, w.MayLackEntries = head, head, false, false
}
