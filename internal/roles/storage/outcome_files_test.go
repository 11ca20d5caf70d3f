package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func writeOutcomes(t testing.TB, filesystem vfs.FS, count uint64, recordBytes int) *outcomeFiles {
	files, err := openOutcomeFiles(filesystem, "/")
	require.NoError(t, err)
	for after := range count {
		require.NoError(t, files.appendOutcomes(&partitionrpc.Outcomes{After: logpos.Offset(after), History: partitionrpc.History{Through: logpos.Offset(after + 1)}, Records: make([]byte, recordBytes)}))
	}
	return files
}

func TestOutcomesSurviveAPowerLossUntilTheyAreReplicated(t *testing.T) {
	const count, replicated = 20, 11
	filesystem := vfs.NewCrashableMem()
	files := writeOutcomes(t, filesystem, count, maxOutcomeFileBytes/4)
	fileCount := len(files.starts)
	if require.NoError(t, files.dropThrough(replicated, 1)); len(files.starts) >= fileCount {
		t.Errorf("all %d files stay after dropThrough(%d)", fileCount, replicated)
	}
	reopened, err := openOutcomeFiles(filesystem.CrashClone(vfs.CrashCloneCfg{}), "/")
	require.NoError(t, err)
	for _, current := range []*outcomeFiles{files, reopened} {
		for after := logpos.Offset(replicated); after < count; after++ {
			if page, err := current.readPage(after); err != nil || len(page) == 0 || page[0].After != after {
				t.Fatalf("readPage(%d) returns %d outcomes and %v, expected those from that offset", after, len(page), err)
			}
		}
	}
	require.NoError(t, files.dropThrough(count, 1))
	if reopened, err = openOutcomeFiles(filesystem, "/"); err != nil || reopened.history.Through != count {
		t.Fatalf("the history is %+v and the error %v, expected one through offset %d", reopened.history, err, count)
	}
}

func TestGapInOutcomesSurvivesARestart(t *testing.T) {
	const gapThrough = 7
	filesystem := vfs.NewMem()
	files := writeOutcomes(t, filesystem, 3, 10)
	for after := logpos.Offset(gapThrough); after < gapThrough+2; after++ {
		require.NoError(t, files.appendOutcomes(&partitionrpc.Outcomes{After: after, History: partitionrpc.History{Through: after + 1}}))
		reopened, err := openOutcomeFiles(filesystem, "/")
		require.NoError(t, err)
		if before, actual := files.getFirstOffset(), reopened.getFirstOffset(); before != gapThrough || actual != gapThrough {
			t.Fatalf("getFirstOffset() is %d, and %d after a restart, expected %d", before, actual, gapThrough)
		}
		files = reopened
	}
}

func FuzzDamagedOutcomeFile(f *testing.F) {
	const count = 3
	files := writeOutcomes(f, vfs.NewMem(), count, 10)
	intact, err := platform.ReadFile(files.filesystem, files.getPath(0))
	require.NoError(f, err)
	f.Add(uint(5), byte(0x80), []byte(outcomeMagic))
	f.Fuzz(func(t *testing.T, index uint, mask byte, suffix []byte) {
		damaged := slices.Concat(intact, suffix)
		damaged[index%uint(len(intact))] ^= mask
		if stored := decodeOutcomeFile(damaged); len(stored) < count-1 {
			t.Fatalf("one damaged byte leaves %d of %d outcomes", len(stored), count)
		}
	})
}

func TestDamagedOutcomesRaiseTheFirstOffset(t *testing.T) {
	const count = 12
	files := writeOutcomes(t, vfs.NewMem(), count, maxOutcomeFileBytes/4)
	if files.findDamage(); files.getFirstOffset() != 0 {
		t.Fatalf("getFirstOffset() of intact files is %d, expected 0", files.getFirstOffset())
	}
	path := files.getPath(files.starts[1])
	data, err := platform.ReadFile(files.filesystem, path)
	require.NoError(t, err)
	data[len(outcomeMagic)+100] ^= 1
	require.NoError(t, platform.WriteFileAtomically(files.filesystem, path, data))
	if files.findDamage(); files.getFirstOffset() != files.starts[1]+1 {
		t.Errorf("getFirstOffset() is %d, expected %d, the end of the damaged outcomes", files.getFirstOffset(), files.starts[1]+1)
	}
}
