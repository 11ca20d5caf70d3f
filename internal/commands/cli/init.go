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
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
)

// The files of "tombline init".
const (
	secretFileName     = "cluster.secret"
	authorityFileName  = "ca.pem"
	adminTokenFileName = "admin.token"
)

func newInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create the secret, the CA certificate and the first token of a cluster",
		Example: `  tombline init --dir credentials`,
		Long: `Create three files in --dir:

  cluster.secret  gives full access: copy it to every node, for --secret-file, and back it up
  ca.pem          is public: clients verify the nodes with it, through --ca-file
  admin.token     has every scope: use it, through --token-file, to create narrower tokens

An existing cluster.secret or admin.token is kept, so running init again restores missing files.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := newTable(command.OutOrStdout())
			err := initializeDirectory(directory, func(outcome, path string) { output.addRow(outcome, path) })
			return errors.Join(err, output.flush())
		},
	}
	command.Flags().StringVar(&directory, "dir", ".", "output directory")
	return command
}

// initializeDirectory creates the missing credentials and reports each file.
func initializeDirectory(directory string, report func(outcome, path string)) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	secretPath := filepath.Join(directory, secretFileName)
	secret, err := security.LoadSecret(secretPath)
	outcome := "kept"
	if errors.Is(err, fs.ErrNotExist) {
		secret, outcome = security.GenerateDatedSecret(time.Now()), "created"
		err = secret.WriteFile(secretPath)
	}
	if err != nil {
		return err
	}
	report(outcome, secretPath)

	authorityPath := filepath.Join(directory, authorityFileName)
	authority, err := secret.EncodeAuthority()
	if err != nil {
		return err
	}
	if err := os.WriteFile(authorityPath, authority, 0o644); err != nil {
		return err
	}
	report("created", authorityPath)
	return ensureAdminToken(directory, secret, report)
}

// ensureAdminToken creates the admin token of directory unless it exists, and reports the file.
func ensureAdminToken(directory string, secret security.Secret, report func(outcome, path string)) error {
	secretPath, tokenPath := filepath.Join(directory, secretFileName), filepath.Join(directory, adminTokenFileName)
	signer := token.NewSigner(secret)
	if existing, err := client.ReadTokenFile(tokenPath); err == nil {
		if _, err := signer.Verify(existing); err != nil {
			return fmt.Errorf("%s is not signed with %s: remove it and run init again", tokenPath, secretPath)
		}
		report("kept", tokenPath)
		return nil
	}
	claims, err := token.NewClaims("admin", api.AllScopes, time.Now(), 0)
	if err != nil {
		return err
	}
	if err := writeTokenFile(tokenPath, func() (string, error) { return signer.Sign(claims), nil }); err != nil {
		return err
	}
	report("created", tokenPath)
	return nil
}
