package wal

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A misaligned buffer gets the EINVAL that every write gets on a device with sectors above blockBytes.
func TestAppendSucceedsIfDirectWriteIsRefused(t *testing.T) {
	env, directory := platform.NewSystemEnv(), t.TempDir()
	log, _, err := Open(env, directory, Options{})
	require.NoError(t, err)
	log.buffer = make([]byte, bufferBytes+1)[1:1]
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.NoError(t, log.Append(ctx, State{Term: 1}, []*raftpb.Entry{newEntry(1, 1, "data")}))
	require.NoError(t, log.Close())

	log, content, err := Open(env, directory, Options{})
	require.NoError(t, err)
	defer log.Close()
	if len(content.Entries) != 1 {
		t.Fatalf("the log has %d entries, expected 1", len(content.Entries))
	}
}
