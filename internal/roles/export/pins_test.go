package export

import (
	"errors"
	"math"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// A controller that replays a command of e9dc277 must store what the controllers of that release have stored.
func TestCreationByAnEarlierReleaseAddsNoField(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controllers := controltest.Start(t, simnet.New(1), func(group *control.Group) { control.HandleCommand(group, createEntryMethod, applyCreate) })
		command := &createCommand{Entry: entry{ID: "1", Holder: 1, Signal: "logs", Format: client.FormatOTLPJSON}, Caller: "analytics"}
		created, err := control.Call(t.Context(), controllers, createEntryMethod, command)
		require.NoError(t, err)
		expected := command.Entry
		if expected.State, expected.CreatedAt, expected.ExpiresAt = client.ExportRunning, created.CreatedAt, created.ExpiresAt; *created != expected {
			t.Fatalf("entry = %+v, expected %+v", created, expected)
		}
	})
}

func TestOnlyExportsWithFilesHoldLinksBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitMethod := transport.NewMethod[layout.Layout, struct{}]("test.commit")
		var state control.Reader
		controllers := controltest.Start(t, simnet.New(1), func(group *control.Group) {
			state = group
			control.HandleCommand(group, createEntryMethod, applyCreate)
			control.HandleCommand(group, transitionMethod, applyTransition)
			control.HandleCommand(group, commitMethod, func(tx *control.Tx, header *layout.Layout) (*struct{}, error) {
				_, err := new(catalog.Snapshot).WriteDelta(tx, &catalog.Delta{Header: *header})
				return &struct{}{}, err
			})
		})
		clusterMap := &cluster.Map{Nodes: []cluster.Node{{ID: 1}, {ID: 2}}}
		requireRound := func(expected layout.Round) {
			t.Helper()
			if actual, err := ReadOldestPin(state, clusterMap); err != nil || actual != (catalog.LinkPin{CommittedRound: expected, RowsExpiredThrough: layout.WindowID(expected)}) {
				t.Fatalf("ReadOldestPin = %+v, %v, expected %d in both fields", actual, err, expected)
			}
		}
		for _, holder := range clusterMap.Nodes {
			_, err := control.Call(t.Context(), controllers, commitMethod, &layout.Layout{Committed: layout.Round(10 * holder.ID), RowsExpiredThrough: layout.WindowID(10 * holder.ID)})
			require.NoError(t, err)
			_, err = control.Call(t.Context(), controllers, createEntryMethod, &createCommand{Entry: entry{ID: holder.ID.String(), Holder: holder.ID}})
			require.NoError(t, err)
		}
		requireRound(10)
		_, err := control.Call(t.Context(), controllers, transitionMethod, &transitionCommand{ID: cluster.NodeID(1).String(), State: client.ExportExpired})
		require.NoError(t, err)
		requireRound(10)
		_, err = control.Call(t.Context(), controllers, transitionMethod, &transitionCommand{ID: cluster.NodeID(1).String(), State: client.ExportFailed, IsDestroyed: true})
		require.NoError(t, err)
		requireRound(20)
		clusterMap.Nodes[1].Decommissioned = true
		requireRound(math.MaxUint64)
	})
}

func TestScansOfTheCatalogKeepNothingOfEndedExports(t *testing.T) {
	const exportCount = 20_000
	controltest.RunFirstCommand(t, func(tx *control.Tx) error {
		for index := range exportCount {
			if _, err := writeEntry(tx, &entry{ID: strconv.Itoa(index), Holder: 1, State: client.ExportExpired, IsDestroyed: true}); err != nil {
				return err
			}
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, pinError := ReadOldestPin(tx, &cluster.Map{})
		_, listError := listLinkUsers(tx, &linkUsersRequest{Through: 1})
		if runtime.ReadMemStats(&after); after.Mallocs-before.Mallocs > exportCount {
			t.Errorf("two scans of %d ended exports make %d allocations, expected fewer than one for each", exportCount, after.Mallocs-before.Mallocs)
		}
		return errors.Join(pinError, listError)
	})
}
