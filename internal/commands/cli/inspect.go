package cli

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/commands/inspect"
)

func newInspectCommand() *cobra.Command {
	options := inspect.Options{FS: vfs.Default, RereadDelay: 200 * time.Millisecond}
	var subjects []string
	var secretPath string
	command := &cobra.Command{
		Use:   "inspect --data-dir DIR --subject KEY=VALUE",
		Short: "Search every file of one node for a subject, offline",
		Long: `Decode every file of one node, dead extents and log tails included, without trusting
manifests or indexes, and count what names the subject. It needs no running node, writes
nothing, and works on a copy of the directory.

DIR may also be above or within data directories. The matching rules of all of them apply,
and "data_directories" in the output lists them. A node that was down during a rule change
lacks the new rules: give each new alias as a further --subject.

"occurrences" lists, by field and attribute key, each occurrence of the value in the
decoded data in any letter case, whether or not the matching rules find it there.

"damaged_files" lists the files with bytes that may hold records and do not decode, such as
a torn write. A node repairs or removes them when it runs.

The exit code is 1 with a match. Without one it is 2 if the audit could not be done or a file
is damaged, and else 0.`,
		Example: "  tombline inspect --data-dir data/n1 --subject user.id=r-1 --secret-file data/secret",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, pair := range subjects {
				key, value, found := strings.Cut(pair, "=")
				if !found {
					return newUsageError("--subject must have the form KEY=VALUE")
				}
				options.Subjects = append(options.Subjects, inspect.Subject{Key: key, Value: value})
			}
			if secretPath != "" {
				secret, err := security.LoadSecret(secretPath)
				if err != nil {
					return newUsageError("%w", err)
				}
				options.Secret = &secret
			}
			// The data directory may be above the working directory.
			var err error
			if options.DataDirectory, err = filepath.Abs(options.DataDirectory); err != nil {
				return newUsageError("%w", err)
			}
			report, err := inspect.Run(options)
			if err != nil {
				return newUsageError("%w", err)
			}
			if report.FileCount == 0 && len(report.DataDirectories) == 0 {
				return newUsageError("--data-dir %s has no file to audit; check that its volume is mounted", options.DataDirectory)
			}
			if err := printJSON(command.OutOrStdout(), report); err != nil {
				return err
			}
			switch {
			case report.MatchCount > 0:
				return &exitError{code: exitFailure}
			case len(report.DamagedFiles) > 0:
				return newUsageError("the audit is incomplete: parts of the %d damaged_files do not decode", len(report.DamagedFiles))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data directory of the node")
	flags.StringArrayVar(&subjects, "subject", nil, "subject as KEY=VALUE; may be repeated")
	flags.StringVar(&secretPath, "secret-file", "", "cluster secret, to audit the keyed indexes, owners and link rows too")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	cobra.CheckErr(command.MarkFlagRequired("subject"))
	return command
}
