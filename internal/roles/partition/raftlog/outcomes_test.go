package raftlog

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOutcomesHoldTheChangedDropTotalsOrElseTheirIncrements(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	database, err := idempotency.OpenDatabase(env, "/idempotency")
	require.NoError(t, err)
	defer database.Close()
	log := &Log{Logger: env.Logger}
	table := NewTable(log, idempotency.NewTable(database, 1))
	applyDrop := func(index logpos.Index, service tombstone.ServiceID) {
		data := logentry.EncodeDrops([]logentry.DropCount{{Sequence: 7, Service: service, Count: uint64(index)}})
		_, err := log.Apply(multiraft.Entry{Index: index, Term: 1, Data: data}, state.Time{})
		require.NoError(t, err)
	}
	requireTotals := func(step string) {
		t.Helper()
		expected := []idempotency.Drop{{Sequence: 7, Service: 2, LogOffset: 30, Count: 20 + 30}}
		if actual := table.ReadOutcomes(20, 30).DropTotals; !slices.Equal(actual, expected) {
			t.Errorf("%s: DropTotals = %+v, expected %+v", step, actual, expected)
		}
	}
	applyDrop(10, 1)
	applyDrop(20, 2)
	_, err = table.Write()
	require.NoError(t, err)
	applyDrop(30, 2)
	requireTotals("with an unwritten increment")
	_, err = table.Write()
	require.NoError(t, err)
	requireTotals("after its write")
	log.Restore(log.State, 30)
	requireTotals("after a restart")

	// The table is lost, and the log starts after offset 30.
	log.Unwritten = state.Unwritten{}
	log.Restore(log.State, 0)
	applyDrop(40, 2)
	if _, err = table.Write(); !errors.Is(err, ErrTableIncomplete) {
		t.Fatalf("Write() = %v, expected %v", err, ErrTableIncomplete)
	}
	expected := []idempotency.Drop{{Sequence: 7, Service: 2, LogOffset: 40, Count: 40}}
	if actual := table.ReadOutcomes(20, 40); actual.After != 30 || len(actual.DropTotals) > 0 || !slices.Equal(actual.DropIncrements, expected) {
		t.Errorf("ReadOutcomes(20, 40) = %+v, expected a gap through offset 30 and the increments %+v", actual, expected)
	}
}
