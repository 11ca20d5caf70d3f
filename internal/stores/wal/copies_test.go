package wal

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// writeReplacedEntries writes a log in which entry 2 of term 1 is replaced, and whose last entry holds a frame as its data.
func writeReplacedEntries(t testing.TB) (fs vfs.FS, path string) {
	fs = vfs.NewMem()
	log, _, err := Open(platform.Env{FS: fs, Logger: slog.New(slog.DiscardHandler)}, "/log", Options{})
	require.NoError(t, err)
	appendEntry := func(state State, index uint64, data []byte) {
		require.NoError(t, log.Append(t.Context(), state, []*raftpb.Entry{{Index: new(index), Term: new(state.Term), Data: data}}))
	}
	appendEntry(State{Term: 1}, 1, []byte("kept"))
	appendEntry(State{Term: 1, Commit: 1}, 2, []byte("replaced"))
	appendEntry(State{Term: 2, Commit: 1}, 2, []byte("replacement"))
	appendEntry(State{Term: 3, Commit: 2, RecoveryCount: 1}, 3, AppendEntryFrame(nil, 9, 9, []byte("forged")))
	require.NoError(t, log.Close())
	return fs, log.getPath(1)
}

func describeCopies(t testing.TB, fs vfs.FS) (descriptions []string) {
	copies, _, err := ReadEntryCopies(fs, "/log")
	require.NoError(t, err)
	for _, found := range copies {
		descriptions = append(descriptions, fmt.Sprint(found.Index, found.Term, found.RecoveryCount, found.IsCommitted))
	}
	return descriptions
}

func TestEntryCopiesIncludeReplacedEntries(t *testing.T) {
	fs, _ := writeReplacedEntries(t)
	if actual, expected := describeCopies(t, fs), []string{"1 1 0 true", "2 1 0 false", "2 2 0 true", "3 3 1 false"}; !slices.Equal(actual, expected) {
		t.Errorf("the copies are %q, expected %q", actual, expected)
	}
}

func TestDamageCostsOneEntryCopyAndCommitsNoReplacedOne(t *testing.T) {
	fs, path := writeReplacedEntries(t)
	data, err := platform.ReadFile(fs, path)
	require.NoError(t, err)
	data = []byte(strings.TrimRight(string(data), "\x00") + "\x00\x00\x00\x00\x00\x00\x00\x00")
	for offset := range data {
		data[offset] ^= 1
		require.NoError(t, platform.WriteFileAtomically(fs, path, data))
		data[offset] ^= 1
		isWrong := func(description string) bool {
			return description == "2 1 0 true" || strings.HasPrefix(description, "9")
		}
		if copies := describeCopies(t, fs); len(copies) < 3 || slices.ContainsFunc(copies, isWrong) {
			t.Fatalf("the copies after damage at offset %d are %q", offset, copies)
		}
	}
}

func FuzzReadEntryCopies(f *testing.F) {
	fs, path := writeReplacedEntries(f)
	data, err := platform.ReadFile(fs, path)
	require.NoError(f, err)
	f.Add(data[:min(len(data), 1024)])
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, platform.WriteFileAtomically(fs, path, data))
		describeCopies(t, fs)
	})
}
