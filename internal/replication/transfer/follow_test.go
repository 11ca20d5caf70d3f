package transfer

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func openSpillNode(t *testing.T, network *simnet.Network, secret security.Secret, id cluster.NodeID) (*transport.Transport, *store.Store) {
	getHostName := func(id cluster.NodeID) string { return fmt.Sprint("n", uint64(id)) }
	env := network.AddHost(getHostName(id)).NewEnv(vfs.NewMem())
	peer, err := transport.New(env, transport.Config{
		LocalID: id, ListenAddress: getHostName(id) + ":1", Secret: secret,
		ResolveAddress: func(id cluster.NodeID) (string, bool) { return getHostName(id) + ":1", true },
	})
	require.NoError(t, err)
	tombstones, err := tombstone.OpenWithOptions(env, "/tombstones", [32]byte{}, tombstone.Options{})
	require.NoError(t, err)
	manager := store.NewManager(env, tombstones, store.Config{})
	spill, err := manager.Open("/spill", store.Options{Spill: true})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, closeFunc := range []func() error{peer.Close, spill.Close, manager.Close, tombstones.Close} {
			require.NoError(t, closeFunc())
		}
	})
	return peer, spill
}

func TestFollowSkipsWhatTheDonorDropsAfterItsDescription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret := simnet.New(1), security.GenerateSecret()
		leader, source := openSpillNode(t, network, secret, 1)
		follower, destination := openSpillNode(t, network, secret, 2)
		for offset := range logpos.Offset(2) {
			require.NoError(t, source.Build(t.Context(), nil, store.Range{After: offset, Through: offset + 1}, watermark.Stamp{}, time.Now(), 0))
		}
		callCount := 0
		Spill.Serve(leader, nil, nil, func(cluster.PartitionID) (*store.Store, error) {
			if callCount++; callCount == 2 {
				return source, source.DropThrough(1)
			}
			return source, nil
		})
		for range 2 {
			_, err := SourceReplica{Transport: follower, Kind: Spill, Node: 1}.Follow(t.Context(), destination, watermark.Stamp{}, 0)
			require.NoError(t, err)
		}
		if current := destination.Status(); current.Start != 1 || current.Through != 2 {
			t.Errorf("Status() = %+v, expected the offsets (1, 2]", current)
		}
	})
}
