package control

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// digestList is a request of 16-byte digests in a binary encoding.
type digestList struct{ data []byte }

func (l *digestList) AppendBinary(dst []byte) ([]byte, error) { return append(dst, l.data...), nil }
func (l *digestList) UnmarshalBinary(data []byte) error {
	l.data = data
	return nil
}

func openLoopbackGroup(b *testing.B, config transport.Config) *Group {
	env := platform.NewSystemEnv()
	config.ListenAddress = "127.0.0.1:0"
	endpoint, err := transport.New(env, config)
	require.NoError(b, err)
	host := multiraft.NewHost(env, endpoint, multiraft.Config{})
	g, err := Open(env, host, endpoint, b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, g.Close())
		host.Close()
		require.NoError(b, endpoint.Close())
	})
	return g
}

// BenchmarkBulkCommands stores 10,000 keys a command on the real disk, then
// transfers the state to another node. -benchtime 1000x stores 10 million.
func BenchmarkBulkCommands(b *testing.B) {
	const keyCount = 10000
	secret := security.GenerateSecret()
	g := openLoopbackGroup(b, transport.Config{LocalID: 1, Secret: secret})
	store := RegisterCommand(g, "store", func(tx *Tx, request *digestList) (*struct{}, error) {
		for position := range keyCount {
			tx.Set(binary.BigEndian.AppendUint64([]byte("e/"), uint64(tx.Index()*keyCount+logpos.Index(position))), request.data[16*position:][:16])
		}
		return nil, nil
	})
	require.NoError(b, g.Start([]cluster.NodeID{1}))
	waitUntil(b, "the node leads", func() bool { return g.ReadIndex(context.Background()) == nil })
	random, request := rand.NewChaCha8([32]byte{}), &digestList{make([]byte, 16*keyCount)}
	var maxLogBytes int64
	for b.Loop() {
		_, _ = random.Read(request.data)
		_, err := store.Propose(b.Context(), request)
		require.NoError(b, err)
		maxLogBytes = max(maxLogBytes, g.Raft().Status().LogBytes)
	}
	receiver := openLoopbackGroup(b, transport.Config{LocalID: 2, Secret: secret, ResolveAddress: func(cluster.NodeID) (string, bool) { return g.transport.Address(), true }})
	start := time.Now()
	require.NoError(b, receiver.fetchState(b.Context(), transport.To(1), logpos.Index(b.N)))
	b.ReportMetric(time.Since(start).Seconds(), "transfer-s")
	b.ReportMetric(float64(maxLogBytes)/(1<<20), "max-log-MiB")
}
