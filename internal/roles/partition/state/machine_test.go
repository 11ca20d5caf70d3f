package state

import (
	"cmp"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// The limit on the unbuilt bytes of a node is the only one that spans its partitions.
func TestLargeResourcesCountAsUnbuiltBytes(t *testing.T) {
	const rowCount, resourceBytes = 1000, 1 << 20
	batch := new(batches.Linked)
	batch.Batch.Rows = slices.Repeat([]record.Row{{Signal: record.Logs, Resource: make([]byte, resourceBytes)}}, rowCount)
	cutRange := &Range{Proposed: new(batches.ProposedRows)}
	cutRange.Proposed.AddBatch(new(build.Pool), new(batches.ProposedEntry), batch)
	if actual, expected := cutRange.MeasureMemory(), int64(3*resourceBytes); actual < expected || actual > 2*expected {
		t.Errorf("the range counts %d bytes, expected %d to twice that", actual, expected)
	}
}

func applyData(t *testing.T, m *Machine, index logpos.Index, data []byte) {
	t.Helper()
	_, err := m.Apply(multiraft.Entry{Index: index, Data: data}, Time{})
	require.NoError(t, err)
}

func TestRecoveredLogIgnoresEarlierDurableOffsets(t *testing.T) {
	seed, recoveredOffset := &Machine{Config: Config{RecoveryCount: 1}}, partitionrpc.ComputeOffset(1, 2)
	for index, step := range []struct {
		data            []byte
		expectedDurable logpos.Offset
	}{
		{logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{Durable: 1}), 0},
		{logentry.EncodeUpdate(logentry.KindCut, logentry.Update{}), 0},
		{logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{Durable: recoveredOffset}), recoveredOffset},
	} {
		if applyData(t, seed, logpos.Index(index+1), step.data); seed.State.Durable != step.expectedDurable {
			t.Fatalf("Durable = %d after entry %d, expected %d", seed.State.Durable, index+1, step.expectedDurable)
		}
	}
}

func TestReducedEntriesGiveTheSameState(t *testing.T) {
	encodeBatch := func(id byte) []byte {
		header := logentry.AppendBatchHeader(nil, &idempotency.Record{ID: protocol.Digest{id}}, true, []logentry.DropCount{{Sequence: 7, Count: 1}}, nil, 1)
		return record.AppendBatch(header, []record.Row{{Signal: record.Logs, Body: make([]byte, 100)}})
	}
	const cutIndex = 3
	log := [][]byte{encodeBatch(1), encodeBatch(2), logentry.EncodeUpdate(logentry.KindCut, logentry.Update{}), logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{Durable: cutIndex}), encodeBatch(3)}
	leader, standby := new(Machine), new(Machine)
	reduce := func(offset logpos.Offset, data []byte) []byte { return ReduceEntry(offset, leader.State.Durable, data) }
	for position, data := range log {
		if position <= cutIndex && reduce(1, log[0]) != nil {
			t.Fatalf("the first batch is reduced after %d entries, before storage has it", position)
		}
		applyData(t, leader, logpos.Index(position+1), data)
	}
	if reduce(logpos.Offset(len(log)), log[len(log)-1]) != nil {
		t.Fatal("the batch after the cut is reduced")
	}
	// A recovery from the standby learns from Durable which rows its log lacks.
	for index := logpos.Index(1); index <= cutIndex; index++ {
		applyData(t, standby, index, reduce(logpos.Offset(index), log[index-1]))
		var unbuiltBytes int64
		for _, unbuilt := range append(slices.Clone(standby.Unbuilt), cmp.Or(standby.Uncut, new(Range))) {
			unbuiltBytes += unbuilt.MeasureMemory()
		}
		if standby.State.Durable != logpos.Offset(index) || unbuiltBytes != 0 {
			t.Fatalf("after entry %d the standby has Durable %d and %d bytes of rows, expected %[1]d and 0", index, standby.State.Durable, unbuiltBytes)
		}
	}
	applyData(t, standby, 4, log[3])
	applyData(t, standby, 5, log[4])
	actual, expected := []any{standby.State, standby.Unwritten.Records, standby.Unwritten.Drops}, []any{leader.State, leader.Unwritten.Records, leader.Unwritten.Drops}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the standby has %+v, expected %+v", actual, expected)
	}
}

func BenchmarkApplyBatch(b *testing.B) {
	data := record.AppendBatch(logentry.AppendBatchHeader(nil, new(idempotency.Record), true, nil, nil, 1), []record.Row{{Signal: record.Logs}})
	machine := new(Machine)
	b.ReportAllocs()
	for index := logpos.Index(1); b.Loop(); index++ {
		if _, err := machine.Apply(multiraft.Entry{Index: index, Data: data}, Time{}); err != nil {
			b.Fatal(err)
		}
		if index%10_000 == 0 {
			machine.Uncut = nil
			machine.ReleaseUnwritten(logpos.Offset(index))
		}
	}
}
