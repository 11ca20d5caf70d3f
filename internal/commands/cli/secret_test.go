package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func readCredential(t *testing.T, directory, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return content
}

func runRotationSteps(t *testing.T, directory string, steps ...string) {
	t.Helper()
	for _, step := range steps {
		requireCredentialCommand(t, 0, "secret", step, "--dir", directory)
	}
}

func TestRetireKeepsTheAuthorityThatNodesStillServe(t *testing.T) {
	directory := t.TempDir()
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	requireAuthorityCount := func(expected int) {
		t.Helper()
		if actual := bytes.Count(readCredential(t, directory, "ca.pem"), []byte("BEGIN CERTIFICATE")); actual != expected {
			t.Errorf("ca.pem has %d authorities, expected %d", actual, expected)
		}
	}
	runRotationSteps(t, directory, "prepare", "activate", "retire", "retire")
	requireAuthorityCount(2)
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	requireAuthorityCount(1)
}

func TestRotationKeepsTheFilesForItsUndo(t *testing.T) {
	directory := t.TempDir()
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	oldSecret, oldToken := readCredential(t, directory, secretFileName), readCredential(t, directory, adminTokenFileName)
	runRotationSteps(t, directory, "prepare", "prepare", "activate", "activate")
	if !bytes.Equal(readCredential(t, directory, secretFileName+".before-prepare"), oldSecret) || !bytes.Equal(readCredential(t, directory, adminTokenFileName+".before-activate"), oldToken) {
		t.Fatal("the saved secret or token differs from that of init")
	}
	// This undo leaves the token of the abandoned secret.
	require.NoError(t, os.WriteFile(filepath.Join(directory, secretFileName), oldSecret, 0o600))
	runRotationSteps(t, directory, "prepare")
	secret, err := security.LoadSecret(filepath.Join(directory, secretFileName))
	require.NoError(t, err)
	_, err = token.NewSigner(secret).Verify(string(bytes.TrimSpace(readCredential(t, directory, adminTokenFileName))))
	require.NoError(t, err)
}

func TestUndoOfRetireRestoresTheOldAuthority(t *testing.T) {
	directory := t.TempDir()
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	runRotationSteps(t, directory, "prepare", "activate", "retire")
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	runRotationSteps(t, directory, "retire")
	if actual := bytes.Count(readCredential(t, directory, "ca.pem.before-retire"), []byte("BEGIN CERTIFICATE")); actual != 2 {
		t.Errorf("ca.pem.before-retire has %d authorities, expected 2", actual)
	}
}
