package recovery

import (
	"errors"
	"log/slog"
	"reflect"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const overwrittenPath = "/" + overwrittenFileName

var overwrittenEntries = []entryCopy{{Offset: 9, Term: 2, Data: []byte("first")}, {Offset: 7, Term: 3, Data: []byte("second")}}

// loadUncommitted starts on the root directory of fs, and requires the entries expected.
func loadUncommitted(t *testing.T, fs vfs.FS, expected []entryCopy) *UncommittedEntries {
	t.Helper()
	u := &UncommittedEntries{}
	require.NoError(t, u.loadEntries(overwrittenFile{fs: fs, logger: slog.New(slog.DiscardHandler), directory: "/"}))
	if entries := u.listEntries(); len(entries)+len(expected) > 0 && !reflect.DeepEqual(entries, expected) {
		t.Fatalf("loaded the entries %v, expected %v", entries, expected)
	}
	return u
}

func storeOverwrittenEntries(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	u := loadUncommitted(t, fs, nil)
	u.addEntries(overwrittenEntries)
	require.NoError(t, u.StoreEntries())
	return fs
}

func requireNoFiles(t *testing.T, fs vfs.FS) {
	t.Helper()
	if names, err := fs.List("/"); err != nil || len(names) > 0 {
		t.Fatalf("the directory has the files %v, expected none: %v", names, err)
	}
}

func TestOverwrittenEntriesStayOnDiskUntilTheyAreFinished(t *testing.T) {
	fs, auditedCount := storeOverwrittenEntries(t), 0
	require.NoError(t, wal.AuditFile(fs, overwrittenPath, func([]byte) { auditedCount++ }))
	if auditedCount != len(overwrittenEntries) {
		t.Errorf("the audit finds %d entries, expected %d", auditedCount, len(overwrittenEntries))
	}
	require.NoError(t, loadUncommitted(t, fs, overwrittenEntries).removeEntries(overwrittenEntries[:1]))
	require.NoError(t, loadUncommitted(t, fs, overwrittenEntries[1:]).removeEntries(overwrittenEntries[1:]))
	requireNoFiles(t, fs)
}

func TestStartDeletesUnusableOverwrittenEntries(t *testing.T) {
	unpublished := storeOverwrittenEntries(t)
	require.NoError(t, unpublished.Rename(overwrittenPath, overwrittenPath+platform.TemporarySuffix))
	loadUncommitted(t, unpublished, nil)
	requireNoFiles(t, unpublished)
}

func TestDamagedFileSuppliesItsIntactOverwrittenEntries(t *testing.T) {
	fs := storeOverwrittenEntries(t)
	data, err := platform.ReadFile(fs, overwrittenPath)
	require.NoError(t, err)
	headerBytes := len(wal.AppendEntryFrame(nil, 0, 0, nil))
	for offset := range data {
		var afterTruncation, afterBitFlip []entryCopy
		if offset >= headerBytes+len(overwrittenEntries[0].Data) {
			afterTruncation, afterBitFlip = overwrittenEntries[:1], overwrittenEntries[:1]
		} else if offset >= headerBytes {
			afterBitFlip = overwrittenEntries[1:]
		}
		require.NoError(t, platform.WriteFileAtomically(fs, overwrittenPath, data[:offset]))
		loadUncommitted(t, fs, afterTruncation)
		data[offset] ^= 1
		require.NoError(t, platform.WriteFileAtomically(fs, overwrittenPath, data))
		loadUncommitted(t, fs, afterBitFlip)
		data[offset] ^= 1
	}
}

func TestFailedWriteOfOverwrittenEntriesLeavesNoFile(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	u := loadUncommitted(t, fs, nil)
	u.addEntries(overwrittenEntries)
	if err := u.StoreEntries(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("storeEntries() = %v, expected ENOSPC", err)
	}
	requireNoFiles(t, fs)
}
