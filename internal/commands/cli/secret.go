package cli

import (
	"errors"
	"fmt"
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
copy cluster.secret to every node and restart the nodes one at a time. Repeating a step changes nothing.`
	prepare := func(secret security.Secret) (security.Secret, error) {
		return secret.Prepare(security.GenerateDatedSecret(time.Now()))
	}
	command.AddCommand(
		newRotationStepCommand("prepare", "Create the next secret, which the nodes then accept too", prepare,
			`Then run "tombline secret activate".`),
		newRotationStepCommand("activate", "Use the next secret, and still accept the previous one", security.Secret.Activate,
			`Then give every client the new ca.pem and a new token, and run "tombline secret retire".`),
		newRotationStepCommand("retire", "Stop accepting the previous secret and its tokens", security.Secret.Retire,
			"That ends the rotation."),
	)
	return command
}

func newRotationStepCommand(name, summary string, advance func(security.Secret) (security.Secret, error), nextStep string) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: name, Short: summary, Example: "  tombline secret " + name + " --dir credentials", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			secretPath := filepath.Join(directory, secretFileName)
			secret, err := security.LoadSecret(secretPath)
			if err != nil {
				return err
			}
			if secret, err = advance(secret); err != nil {
				return fmt.Errorf("%s: %w", secretPath, err)
			}
			if err := errors.Join(secret.ReplaceFile(secretPath), removePreviousAdminToken(directory, secret)); err != nil {
				return err
			}
			if err := initializeDirectory(directory, func(string, string) {}); err != nil {
				return err
			}
			current, next, previous := secret.ComputeFingerprints()
			_, err = fmt.Fprintf(command.OutOrStdout(), `Copy %s to every node, and restart them one at a time, until each reports
  tombline_secret_info{current=%q,next=%q,previous=%q}
%s
`, secretPath, current, next, previous, nextStep)
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", ".", `directory of "tombline init"`)
	return command
}

// removePreviousAdminToken removes the admin token of directory if the previous secret has signed it.
func removePreviousAdminToken(directory string, secret security.Secret) error {
	path := filepath.Join(directory, adminTokenFileName)
	previous, isRotating := secret.GetPrevious()
	text, _ := client.ReadTokenFile(path) // initializeDirectory handles a missing or unreadable file.
	if _, err := token.NewSigner(previous).Verify(text); isRotating && err == nil {
		return os.Remove(path)
	}
	return nil
}
