package partition

import (
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

func TestReducedEntriesGiveTheSameState(t *testing.T) {
	encodeBatch := func(id byte) []byte {
		header := appendBatchHeader(nil, &idempotency.Record{ID: Digest{id}}, true, []dropCount{{sequence: 7, count: 1}}, nil, 1)
		return record.AppendBatch(header, []record.Row{{Signal: record.Logs, Body: make([]byte, 100)}})
	}
	const cutIndex = 3
	log := [][]byte{encodeBatch(1), encodeBatch(2), encodeUpdateEntry(kindCut, update{}), encodeUpdateEntry(kindUpdate, update{Durable: cutIndex}), encodeBatch(3)}
	leader, standby := &replica{host: new(Host)}, &replica{host: new(Host)}
	for position, data := range log {
		if position <= cutIndex && leader.reduceEntry(1, log[0]) != nil {
			t.Fatalf("the first batch is reduced after %d entries, before storage has it", position)
		}
		leader.Apply([]multiraft.Entry{{Index: uint64(position + 1), Data: data}})
	}
	if leader.reduceEntry(uint64(len(log)), log[len(log)-1]) != nil {
		t.Fatal("the batch after the cut is reduced")
	}
	// A recovery from the standby learns from Durable which rows its log lacks.
	for index := uint64(1); index <= cutIndex; index++ {
		standby.Apply([]multiraft.Entry{{Index: index, Data: leader.reduceEntry(index, log[index-1])}})
		if standby.state.Durable != index || standby.unbuiltBytes != 0 {
			t.Fatalf("after entry %d the standby has Durable %d and %d bytes of rows, expected %[1]d and 0", index, standby.state.Durable, standby.unbuiltBytes)
		}
	}
	standby.Apply([]multiraft.Entry{{Index: 4, Data: log[3]}, {Index: 5, Data: log[4]}})
	actual, expected := []any{standby.state, standby.unwrittenRecords, standby.unwrittenDrops}, []any{leader.state, leader.unwrittenRecords, leader.unwrittenDrops}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the standby has %+v, expected %+v", actual, expected)
	}
}
