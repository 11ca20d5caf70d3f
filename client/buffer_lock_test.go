package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBufferIsLockedUnderEverySpellingOfItsPath(t *testing.T) {
	parent := t.TempDir()
	t.Chdir(parent)
	buffer, err := OpenBuffer("buffer", BufferConfig{})
	require.NoError(t, err)
	require.NoError(t, os.Symlink("buffer", "link"))
	for _, path := range []string{filepath.Join(parent, "buffer"), "link"} {
		if second, err := OpenBuffer(path, BufferConfig{}); err == nil {
			t.Errorf("OpenBuffer(%q) succeeded, expected the error of the lock", path)
			require.NoError(t, second.Close())
		}
	}

	t.Chdir(t.TempDir())
	appendNumberedBatches(t, buffer, 0, 0)
	require.NoError(t, buffer.Close())
	reopened, err := OpenBuffer(filepath.Join(parent, "link"), BufferConfig{})
	require.NoError(t, err)
	defer reopened.Close()
	if reopened.Len() != 1 {
		t.Errorf("Len() = %d, expected the 1 batch of another working directory", reopened.Len())
	}
}
