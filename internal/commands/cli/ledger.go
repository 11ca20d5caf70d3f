package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/backup"
)

const restoreLedgerUsage = `file from "tombline ledger export" to form the cluster from, or to add to its ledger`

const missingLedgerNotice = `The cluster was formed again without its erasure ledger, so it answers every batch with 503.
Stop it and start it with --restore-ledger, or run "tombline ledger fresh-start".`

func newLedgerCommand() *cobra.Command {
	command := newGroupCommand("ledger", "Back up the erasure ledger", `  tombline ledger export --output ledger.backup
  tombline ledger status`)
	options := addClientFlags(command)
	command.AddCommand(newLedgerExportCommand(options), newLedgerStatusCommand(options), newLedgerVerifyCommand(options), newFreshStartCommand(options))
	return command
}

func newLedgerExportCommand(options *clientOptions) *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "export --output FILE",
		Short: "Write a backup of the tombstones, rules, receipts, tokens and audit log",
		Long: `Write a backup of the tombstones, rules, receipts, tokens and audit log, while the cluster runs.
It needs the scope admin. The file is encrypted: --restore-ledger needs the cluster secret too.

An existing FILE is replaced atomically, and only if it is a backup whose entries the cluster still has.`,
		Example: "  tombline ledger export --output /mnt/backup/ledger.backup",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			description, err := downloadLedgerBackup(command.Context(), apiClient, outputPath)
			if err != nil {
				return err
			}
			if err := apiClient.ConfirmLedgerBackup(command.Context(), description); err != nil {
				return fmt.Errorf("%s is complete, but the cluster has not recorded the backup: %w", outputPath, err)
			}
			return printResult(command, options, description, fmt.Sprintf("Wrote %s: %s.", outputPath, backup.Describe(description)))
		}),
	}
	command.Flags().StringVarP(&outputPath, "output", "o", "", "file to write, with mode 0600")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

// downloadLedgerBackup durably replaces the file at path with a complete backup, or leaves it unchanged.
func downloadLedgerBackup(ctx context.Context, apiClient *client.Client, path string) (description client.LedgerBackup, err error) {
	// A rename would replace the link itself. A dangling link may lead to a volume that is not mounted.
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		targetPath, err := filepath.EvalSymlinks(path)
		if err != nil {
			return description, fmt.Errorf("resolve the symbolic link %s: %w", path, err)
		}
		path = targetPath
	}
	replaced, err := readReplacedBackup(path)
	if err != nil {
		return description, fmt.Errorf("%s is not replaced: %w", path, err)
	}
	// A scheduled export of an empty or rolled-back cluster must not destroy the backup that it needs.
	body, err := apiClient.OpenLedgerBackup(ctx, replaced)
	if client.HasStatus(err, http.StatusConflict) {
		return description, fmt.Errorf("%s is not replaced: %w", path, err)
	} else if err != nil {
		return description, err
	}
	defer body.Close()
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+platform.TemporarySuffix)
	if err != nil {
		return description, err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It no longer exists after the rename.
	description, err = backup.Verify(io.TeeReader(body, file), nil)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return description, fmt.Errorf("download the backup: %w", err)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return description, err
	}
	return description, platform.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// readReplacedBackup returns nil if the file at path is absent or empty.
func readReplacedBackup(path string) (*client.LedgerBackup, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, newUsageError("--output must name a regular file")
	case info.Size() == 0:
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	description, err := backup.ReadDescription(file)
	return &description, err
}

func newLedgerStatusCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show whether the newest backup lacks erasures",
		Example: "  tombline ledger status --json",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			ledger, err := apiClient.GetLedger(command.Context())
			if err != nil {
				return err
			}
			lastBackup, verdict := "none", "No erasure is waiting for a backup."
			if ledger.LastBackup != nil {
				lastBackup = backup.Describe(*ledger.LastBackup)
			}
			if ledger.OldestUnsavedErasureAt != nil {
				verdict = "No backup has the erasures filed since " + ledger.OldestUnsavedErasureAt.Format(time.RFC3339) + "."
			}
			if ledger.Missing {
				verdict = missingLedgerNotice
			}
			return printResult(command, options, ledger, fmt.Sprintf("Ledger %s ends at sequence %d.\nNewest backup: %s.\n%s", ledger.LedgerID, ledger.Sequence, lastBackup, verdict))
		}),
	}
}

func newLedgerVerifyCommand(options *clientOptions) *cobra.Command {
	var secretPath string
	command := &cobra.Command{
		Use:     "verify FILE --secret-file FILE",
		Short:   "Check offline that a backup is intact and that a secret can restore it",
		Example: "  tombline ledger verify ledger.backup --secret-file cluster.secret",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := verifyLedgerBackup(arguments[0], secretPath)
			if err != nil {
				return err
			}
			return printResult(command, options, description, fmt.Sprintf("%s is intact: %s.", arguments[0], backup.Describe(description)))
		},
	}
	command.Flags().StringVar(&secretPath, "secret-file", "", "secret of the cluster")
	cobra.CheckErr(command.MarkFlagRequired("secret-file"))
	return command
}

func verifyLedgerBackup(path, secretPath string) (client.LedgerBackup, error) {
	secret, err := security.LoadSecret(secretPath)
	if err != nil {
		return client.LedgerBackup{}, newUsageError("the backup needs the secret of its cluster in %s: %w", secretPath, err)
	}
	file, err := backup.OpenFile(vfs.Default, path, secret)
	if err != nil {
		return client.LedgerBackup{}, err
	}
	return file.LedgerBackup, file.Close()
}

func printRestoreNotice(command *cobra.Command, description client.LedgerBackup) {
	fmt.Fprintf(command.OutOrStdout(), "Restoring %s.\nRepeat every later erasure, rule change and token revocation that the cluster has lost.\n", backup.Describe(description))
}

func newFreshStartCommand(options *clientOptions) *cobra.Command {
	var request client.FreshStart
	command := &cobra.Command{
		Use:   "fresh-start --declared-by NAME",
		Short: "Give up a lost ledger and accept its senders again",
		Long: `Give up a lost ledger and accept its senders again. This cannot be revoked.

Records of the people whom that ledger had erased are then stored when a sender replays them, and
the tokens that it had revoked work again. File those erasures and revocations again first.`,
		Example: "  tombline ledger fresh-start --declared-by 'Ada Lovelace, OPS-1042'",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			if err := apiClient.DeclareFreshStart(command.Context(), request); err != nil {
				return err
			}
			return printResult(command, options, request, "The cluster now accepts the senders of earlier ledgers.")
		}),
	}
	command.Flags().StringVar(&request.DeclaredBy, "declared-by", "", "who takes the decision, for the audit log")
	cobra.CheckErr(command.MarkFlagRequired("declared-by"))
	return command
}
