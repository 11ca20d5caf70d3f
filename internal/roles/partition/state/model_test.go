package state

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// modelLog is a random log, with what a Machine must derive from it. The entry at index i is entries[i-1].
type modelLog struct {
	entries [][]byte
	// sequenceByOffset has, for each batch with rows, the sequence of the last erasure entry before it.
	sequenceByOffset map[logpos.Offset]logpos.Sequence
	offsetByID       map[[16]byte]logpos.Offset
}

func generateLog(t *testing.T, random *rand.Rand) modelLog {
	model := modelLog{sequenceByOffset: map[logpos.Offset]logpos.Sequence{}, offsetByID: map[[16]byte]logpos.Offset{}}
	var sequence logpos.Sequence
	for offset := logpos.Offset(1); offset <= 200; offset++ {
		var data []byte
		switch random.IntN(10) {
		case 0:
			data = logentry.EncodeUpdate(logentry.KindCut, logentry.Update{})
		case 1:
			sequence++
			var err error
			data, err = logentry.EncodeErasure(watermark.Stamp{Sequence: sequence}, &tombstone.Delta{Through: sequence})
			require.NoError(t, err)
		case 2:
			data = logentry.EncodeDrops([]logentry.DropCount{{Sequence: sequence, Count: 1}})
		case 3:
			data = logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{MapVersion: uint64(offset)})
		default:
			var batch idempotency.Record
			binary.BigEndian.PutUint64(batch.ID[:], uint64(offset))
			rows, isDeduplicated := slices.Repeat([]record.Row{{Signal: record.Logs}}, random.IntN(3)), random.IntN(4) > 0
			if data = logentry.AppendBatchHeader(nil, &batch, isDeduplicated, nil, nil, len(rows)); len(rows) > 0 {
				data, model.sequenceByOffset[offset] = record.AppendBatch(data, rows), sequence
			}
			if isDeduplicated {
				model.offsetByID[batch.ID] = offset
			}
		}
		model.entries = append(model.entries, data)
	}
	model.entries = append(model.entries, logentry.EncodeUpdate(logentry.KindCut, logentry.Update{}))
	return model
}

func (l modelLog) applyAfter(t *testing.T, m *Machine, after logpos.Index) {
	for index := after + 1; index <= logpos.Index(len(l.entries)); index++ {
		applyData(t, m, index, l.entries[index-1])
	}
}

func TestEachBatchIsInOneRangeWithTheStampBeforeIt(t *testing.T) {
	for seed := range uint64(50) {
		model, machine := generateLog(t, rand.New(rand.NewPCG(seed, 0))), new(Machine)
		machine.Unwritten.SetIndexed(true)
		model.applyAfter(t, machine, 0)

		sequenceByOffset, through := map[logpos.Offset]logpos.Sequence{}, logpos.Offset(0)
		for _, cutRange := range machine.Unbuilt {
			if cutRange.Offsets.After != through {
				t.Fatalf("seed %d: a range starts after offset %d, expected %d", seed, cutRange.Offsets.After, through)
			}
			through = cutRange.Offsets.Through
			for _, batch := range cutRange.Batches {
				if sequenceByOffset[batch.Offset] = cutRange.Filtered.Sequence; batch.Offset <= cutRange.Offsets.After || batch.Offset > through {
					t.Fatalf("seed %d: the batch at offset %d is in the range %v", seed, batch.Offset, cutRange.Offsets)
				}
			}
			if passed := machine.FindPassedStamp(cutRange.Offsets.After); passed != cutRange.Filtered {
				t.Fatalf("seed %d: FindPassedStamp(%d) = %v, expected %v", seed, cutRange.Offsets.After, passed, cutRange.Filtered)
			}
		}
		if !reflect.DeepEqual(sequenceByOffset, model.sequenceByOffset) {
			t.Fatalf("seed %d: the ranges have the batches %v, expected %v", seed, sequenceByOffset, model.sequenceByOffset)
		}
		for id, offset := range model.offsetByID {
			if first, found := machine.Unwritten.FindRecord(id); !found || first.Offset != offset {
				t.Fatalf("seed %d: FindRecord() = %+v, %v, expected offset %d", seed, first, found, offset)
			}
		}
		if actual := len(machine.Unwritten.Records); actual != len(model.offsetByID) {
			t.Fatalf("seed %d: %d idempotency records, expected %d", seed, actual, len(model.offsetByID))
		}
	}
}

// A replica restarts from its checkpoint and its spill (I4).
func TestReplayFromACheckpointYieldsTheRangesThatTheSpillLacks(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		model, original := generateLog(t, random), &Machine{State: State{Version: stateVersion}}
		model.applyAfter(t, original, 0)
		spillThrough := original.Unbuilt[random.IntN(len(original.Unbuilt))].Offsets.Through
		checkpoint, found := original.FindCheckpoint(spillThrough, logpos.Index(spillThrough+logpos.Offset(random.Uint64N(50))))
		if !found {
			t.Fatalf("seed %d: no checkpoint for a spill through offset %d", seed, spillThrough)
		}
		snapshot, err := Decode(checkpoint.State.Encode())
		require.NoError(t, err)
		restarted := new(Machine)
		restarted.Restore(snapshot, snapshot.TableOffset)
		model.applyAfter(t, restarted, checkpoint.Index)

		original.DiscardBuilt(spillThrough)
		if actual, expected := string(restarted.State.Encode()), string(original.State.Encode()); actual != expected {
			t.Fatalf("seed %d: the restarted replica has the state %s, expected %s", seed, actual, expected)
		}
		if !slices.EqualFunc(restarted.Unbuilt, original.Unbuilt, func(a, b *Range) bool { return reflect.DeepEqual(a, b) }) {
			t.Fatalf("seed %d: the restarted replica has %d unbuilt ranges that differ from the expected %d", seed, len(restarted.Unbuilt), len(original.Unbuilt))
		}
	}
}
