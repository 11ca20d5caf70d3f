package membership

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestWipeEmptiesTheTargetOfASymbolicLink(t *testing.T) {
	for _, name := range []string{datadir.Log, datadir.Storage, datadir.Shards, datadir.Exports} {
		env, dataDirectory, target := platform.NewSystemEnv(), t.TempDir(), filepath.Join(t.TempDir(), "target")
		identity, err := OpenIdentity(env, dataDirectory)
		require.NoError(t, err)
		require.NoError(t, errors.Join(identity.update(func(content *identityContent) { content.Wiping = true }), identity.Close()))
		require.NoError(t, os.Symlink(target, filepath.Join(dataDirectory, name)))
		if _, err := OpenIdentity(env, dataDirectory); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("OpenIdentity() = %v without the target of %s, expected %v", err, name, fs.ErrNotExist)
		}

		require.NoError(t, os.MkdirAll(filepath.Join(target, "0-1"), 0o700))
		identity, err = OpenIdentity(env, dataDirectory)
		require.NoError(t, err)
		require.NoError(t, identity.Close())
		if entries, err := os.ReadDir(target); len(entries) > 0 || err != nil {
			t.Errorf("the target of %s has the entries %v, %v after the wipe, expected none", name, entries, err)
		}
	}
}
