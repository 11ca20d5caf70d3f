package membership

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// newJoinedDirectory returns a closed directory of cluster 9 at generation 3.
func newJoinedDirectory(t *testing.T) (*vfs.MemFS, *Identity) {
	fs := vfs.NewCrashableMem()
	identity := mustOpenIdentity(t, fs)
	for range 3 {
		_, err := identity.generation.advance()
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(identity.update(func(content *identityContent) { content.ClusterID = 9 }), identity.Close()))
	return fs, identity
}

func TestBitFlipInAnIdentityFileChangesNothing(t *testing.T) {
	original, expected := newJoinedDirectory(t)
	names, err := original.List("/data")
	require.NoError(t, err)
	for _, name := range names {
		path := "/data/" + name
		data, err := platform.ReadFile(original, path)
		require.NoError(t, err)
		for offset, value := range data {
			if value == 0 {
				continue
			}
			fs, damaged := original.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(data)
			damaged[offset] ^= 1 << (offset % 8)
			require.NoError(t, platform.WriteFileAtomically(fs, path, damaged))
			identity := mustOpenIdentity(t, fs)
			if content := identity.content.Load(); content.ID != expected.ID() || content.ClusterID != 9 || content.Quarantined || identity.generation.get() != 3 {
				t.Fatalf("byte %d of %s: identity = %+v at generation %d, expected no change", offset, name, content, identity.generation.get())
			}
			require.NoError(t, identity.Close())
			if repaired, _ := platform.ReadFile(fs, path); name != generationFileName && !bytes.Equal(repaired, data) {
				t.Fatalf("byte %d of %s is not repaired", offset, name)
			}
		}
	}
}

func TestDirectoryWithoutAGenerationIsQuarantined(t *testing.T) {
	fs, expected := newJoinedDirectory(t)
	require.NoError(t, platform.WriteFileAtomically(fs, "/data/"+generationFileName, []byte("damage")))
	identity := mustOpenIdentity(t, fs)
	defer identity.Close()
	if content := identity.content.Load(); content.ID != expected.ID() || !content.Quarantined {
		t.Fatalf("identity = %+v, expected the same ID in quarantine", content)
	}
}
