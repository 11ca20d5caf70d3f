package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
)

func newSecretCommand() *cobra.Command {
	command := newGroupCommand("secret", "Rotate the cluster secret without stopping the cluster", "  tombline secret prepare --dir credentials")
	command.Long = `Run prepare, activate and retire in this order, in the directory of "tombline init". After each,
copy cluster.secret to every node and restart the nodes one at a time. Repeating a step changes nothing.
Each step keeps the files that it replaces, as NAME.before-STEP, for an undo.`
	prepare := func(secret security.Secret) (security.Secret, error) {
		return secret.Prepare(security.GenerateDatedSecret(time.Now()))
	}
	command.AddCommand(
		newRotationStepCommand("prepare", "Create the next secret, which the nodes then accept too", prepare,
			`Replace each saved copy of that file too: after the rotation, the earlier one restores no new ledger backup.
Then run "tombline secret activate".`),
		newRotationStepCommand("activate", "Use the next secret, and still accept the previous one", security.Secret.Activate,
			`Then give every client the new ca.pem and a new token, and run "tombline secret retire".`),
		newRotationStepCommand("retire", "Stop accepting the previous secret and its tokens", security.Secret.Retire,
			`ca.pem still has both authorities. After the last restart, run "tombline init" in that directory to remove the old one.`),
	)
	return command
}

func newRotationStepCommand(name, summary string, advance func(security.Secret) (security.Secret, error), nextStep string) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: name, Short: summary, Example: "  tombline secret " + name + " --dir credentials", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			secretPath := filepath.Join(directory, secretFileName)
			earlier, err := security.LoadSecret(secretPath)
			if err != nil {
				return err
			}
			secret, err := advance(earlier)
			if err != nil {
				return fmt.Errorf("%s: %w", secretPath, err)
			}
			if err := writeRotationStep(directory, ".before-"+name, earlier, secret); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), `Copy %s to every node, and restart them one at a time, until each reports
  tombline_secret_info{%s}
%s
`, secretPath, formatFingerprints(secret), nextStep)
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", ".", `directory of "tombline init"`)
	return command
}

// writeRotationStep replaces the files of directory, whose secret is earlier, with those of secret. It
// keeps the replaced secret, authority and token under their names with undoSuffix.
func writeRotationStep(directory, undoSuffix string, earlier, secret security.Secret) error {
	secretPath, tokenPath := filepath.Join(directory, secretFileName), filepath.Join(directory, adminTokenFileName)
	if formatFingerprints(secret) != formatFingerprints(earlier) {
		if err := os.Remove(secretPath + undoSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		authority, err := earlier.EncodeAuthority()
		if err != nil {
			return err
		}
		if err := errors.Join(earlier.WriteFile(secretPath+undoSuffix), os.WriteFile(filepath.Join(directory, authorityFileName+undoSuffix), authority, 0o644)); err != nil {
			return err
		}
	}
	if err := secret.ReplaceFile(secretPath); err != nil {
		return err
	}
	// The token of the previous secret is about to end, and that of an undone rotation has ended.
	if text, err := client.ReadTokenFile(tokenPath); err == nil {
		if _, err := token.NewSigner(secret.ListAccepted()[0]).Verify(text); err != nil {
			if err := os.Rename(tokenPath, tokenPath+undoSuffix); err != nil {
				return err
			}
		}
	}
	// Nodes serve the old authority until they restart with the retired secret.
	if len(secret.ListAccepted()) > 1 {
		return initializeDirectory(directory, func(string, string) {})
	}
	return ensureAdminToken(directory, secret, func(string, string) {})
}

// formatFingerprints returns the labels of tombline_secret_info on a node with secret.
func formatFingerprints(secret security.Secret) string {
	current, next, previous := secret.ComputeFingerprints()
	return fmt.Sprintf("current=%q,next=%q,previous=%q", current, next, previous)
}
