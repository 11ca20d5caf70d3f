package ledger

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/controltest"
)

// keyListReader scans sorted keys without values, and counts its visits.
type keyListReader struct {
	control.Reader
	keys       [][]byte
	visitCount int
}

func (r *keyListReader) Scan(lower, _ []byte, _ bool, visit func(key, value []byte) bool) error {
	for index, _ := slices.BinarySearchFunc(r.keys, lower, bytes.Compare); index < len(r.keys); index++ {
		if r.visitCount++; !visit(r.keys[index], nil) {
			break
		}
	}
	return nil
}

func TestCompletionReadsOneDepositOfEachSequence(t *testing.T) {
	const sequenceCount = 8
	random := rand.New(rand.NewPCG(1, 1))
	makeStamp := func() watermark.Stamp {
		return watermark.Stamp{Sequence: logpos.Sequence(random.IntN(sequenceCount)), Rules: logpos.Sequence(random.IntN(sequenceCount))}
	}
	for range 500 {
		state := State{Completed: makeStamp().Min(makeStamp()).Min(makeStamp())}
		reader, acknowledged, lowest := &keyListReader{}, makeStamp().Max(state.Completed), makeStamp()
		expected := acknowledged
		for range random.IntN(40) {
			limit := makeStamp().Max(lowest)
			reader.keys = append(reader.keys, MakeKey(replicatedLinksPrefix, uint64(limit.Sequence), uint64(limit.Rules), random.Uint64()))
			expected = expected.Min(limit).Max(state.Completed)
		}
		slices.SortFunc(reader.keys, bytes.Compare)
		if actual, err := limitToReplicatedLinks(reader, state, acknowledged); actual != expected || err != nil || reader.visitCount > sequenceCount {
			t.Fatalf("limitToReplicatedLinks() = %v, %v after %d deposits, expected %v after at most %d", actual, err, reader.visitCount, expected, sequenceCount)
		}
	}
}

func TestDeletionOfDepositsKeepsThoseThatArrivedInBetween(t *testing.T) {
	controltest.RunFirstCommand(t, func(tx *control.Tx) error {
		w := &Writer{Tx: tx}
		addDeposits := func(sequences ...logpos.Sequence) (err error) {
			for _, sequence := range sequences {
				err = errors.Join(err, w.addReplicatedLinks(&store.ReplicatedLinkBatch{Links: []byte{1}, Limit: watermark.Stamp{Sequence: sequence}}))
			}
			return err
		}
		addError := addDeposits(1, 2, 4)
		keys, _, readError := ReadOldestReplicatedLinks(tx)
		if err := errors.Join(addError, readError, addDeposits(3, 5), w.deleteReplicatedLinks(&keys), addDeposits(1)); err != nil {
			return err
		}
		_, remaining, err := ReadOldestReplicatedLinks(tx)
		var sequences []logpos.Sequence
		for _, deposit := range remaining {
			sequences = append(sequences, deposit.Limit.Sequence)
		}
		if expected := []logpos.Sequence{1, 3, 5}; !slices.Equal(sequences, expected) {
			t.Errorf("the deposits have the limits %v, expected %v", sequences, expected)
		}
		return err
	})
}
