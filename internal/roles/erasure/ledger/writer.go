package ledger

import (
	"cmp"
	"errors"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Writer appends entries within one command.
type Writer struct {
	Tx    *control.Tx
	State State
	Rules RuleState
	// FollowsClock is false in a command of an earlier release, whose skips must replay as they applied.
	FollowsClock bool
	// chunk and tombstones hold the erasures that FlushChunk has not written yet.
	chunk      Chunk
	tombstones []tombstone.Tombstone
	// tokens and indexWrites let a batch read and write its random keys in key order,
	// which keeps the key-value store within its caches.
	tokens      map[string][]byte
	indexWrites []keyValue
}

type keyValue struct{ key, value []byte }

// NewWriter returns a writer for the command of tx. Replica.Commit completes its changes.
func NewWriter(tx *control.Tx) (*Writer, error) {
	state, stateError := ReadState(tx)
	rules, err := ReadRuleState(tx)
	return &Writer{Tx: tx, State: state, Rules: rules}, cmp.Or(stateError, err)
}

// FlushChunk writes the erasures that were appended since its last call, with their tombstones.
func (w *Writer) FlushChunk() error {
	if len(w.chunk.Entries) == 0 {
		return nil
	}
	through := w.State.Head.Sequence
	w.chunk.After, w.chunk.RequestedAt = through-logpos.Sequence(len(w.chunk.Entries)), w.Tx.Time().UnixNano()
	previousReference := ""
	for _, added := range w.chunk.Entries {
		if added.Reference != "" && added.Reference != previousReference {
			w.indexWrites = append(w.indexWrites, keyValue{key: MakeKey(ReferencePrefix, HashReference(added.Reference), uint64(through))})
			previousReference = added.Reference
		}
	}
	err := errors.Join(
		WriteValue(w.Tx, MakeKey(EntryPrefix, uint64(through)), w.chunk),
		w.WriteDelta(tombstone.Delta{After: w.chunk.After, Through: through, Tombstones: w.tombstones}),
	)
	w.chunk.Entries, w.tombstones = w.chunk.Entries[:0], w.tombstones[:0]
	return err
}

// WriteDelta stores delta, which must start at the end of the previous one.
func (w *Writer) WriteDelta(delta tombstone.Delta) error {
	encoded, err := delta.AppendBinary(nil)
	w.Tx.Set(MakeKey(DeltaPrefix, uint64(delta.Through)), encoded)
	return err
}

// SkipSequences raises the head to through, without an entry.
func (w *Writer) SkipSequences(through logpos.Sequence) error {
	if err := w.FlushChunk(); err != nil || through <= w.State.Head.Sequence {
		return err
	}
	gap := tombstone.Delta{After: w.State.Head.Sequence, Through: through}
	w.State.Head.Sequence = through
	return w.WriteDelta(gap)
}
