package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestInspectFailsWithoutAFileToAudit(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	arguments := []string{"inspect", "--data-dir", directory, "--subject", "user.id=r-1"}
	requireCredentialCommand(t, 2, arguments...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node.log"), []byte("started\n"), 0o600))
	requireCredentialCommand(t, 0, arguments...)
}
