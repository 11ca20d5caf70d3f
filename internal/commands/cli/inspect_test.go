package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestInspectFailsWithoutAFileToAuditOrWithADamagedOne(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	arguments := []string{"inspect", "--data-dir", directory, "--subject", "user.id=r-1"}
	requireCredentialCommand(t, 2, arguments...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node.log"), []byte("started\n"), 0o600))
	requireCredentialCommand(t, 0, arguments...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "0000000000000001.wal"), []byte("no frame"), 0o600))
	requireCredentialCommand(t, 2, arguments...)
}
