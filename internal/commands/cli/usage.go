package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

// completionTimeout bounds the request behind one shell completion.
const completionTimeout = 2 * time.Second

// requireArguments accepts exactly the arguments that the Use of command names before its first flag.
func requireArguments(command *cobra.Command, arguments []string) error {
	usage, _, _ := strings.Cut(command.Use, " --")
	names := strings.Fields(usage)[1:]
	switch {
	case len(arguments) < len(names):
		return fmt.Errorf("the argument %s is missing", names[len(arguments)])
	case len(arguments) > len(names):
		return fmt.Errorf("too many arguments: got %d, expected %d", len(arguments), len(names))
	}
	return nil
}

// refuseMistypedSubcommand refuses a first argument that is a misspelled
// subcommand. "export lsit" would otherwise start an export with that filter.
func refuseMistypedSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 || strings.Trim(arguments[0], "abcdefghijklmnopqrstuvwxyz") != "" {
		return nil
	}
	command.SuggestionsMinimumDistance = 2
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("unknown command %q: did you mean %q?", arguments[0], suggestions[0])
	}
	return nil
}

// newGroupCommand returns a command that only has subcommands. Without a RunE,
// cobra answers an unknown subcommand with the help and the exit code 0.
func newGroupCommand(use, short, example string) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Example: example, Args: cobra.MatchAll(refuseMistypedSubcommand, cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

// completeFlag makes the shell offer values for the flag name of command.
func completeFlag[Value ~string](command *cobra.Command, name string, values ...Value) {
	completions := make([]string, len(values))
	for index, value := range values {
		completions[index] = string(value)
	}
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(completions, cobra.ShellCompDirectiveNoFileComp)))
}

// listCompletions fetches candidates, each with a description, from the cluster.
type listCompletions func(ctx context.Context, apiClient *client.Client, add func(value, description string)) error

// completeFromCluster returns the completion of a single argument.
func (o *clientOptions) completeFromCluster(list listCompletions) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, _ string) (completions []cobra.Completion, _ cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		if apiClient, err := o.newClient(); err == nil && len(arguments) == 0 {
			// An unreachable cluster has no completions, and the command itself reports why.
			_ = list(ctx, apiClient, func(value, description string) {
				completions = append(completions, cobra.CompletionWithDesc(value, description))
			})
		}
		return completions, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
	}
}

func listErasureIDs(ctx context.Context, apiClient *client.Client, add func(value, description string)) error {
	page, err := apiClient.ListErasures(ctx, client.ErasureFilter{})
	if err != nil {
		return err
	}
	for _, erasure := range page.Erasures {
		add(erasure.ID, erasure.State)
	}
	return nil
}

func listExportIDs(ctx context.Context, apiClient *client.Client, add func(value, description string)) error {
	page, err := apiClient.ListExports(ctx, "")
	if err != nil {
		return err
	}
	for _, export := range page.Exports {
		add(export.ID, export.State)
	}
	return nil
}

func listNodeNames(ctx context.Context, apiClient *client.Client, add func(value, description string)) error {
	cluster, err := apiClient.GetCluster(ctx)
	if err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		if node.State != client.NodeDecommissioned {
			add(node.Name, node.State)
		}
	}
	return nil
}

// suggestRemedy returns a hint about the client flags that may cure err, or "".
func suggestRemedy(err error) string {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return "Pass the address of a running node in --url or $TOMBLINE_URL. \"tombline dev\" starts a local cluster."
	case errors.Is(err, http.ErrSchemeMismatch):
		return "The node runs in development mode: use http:// in --url."
	case client.HasStatus(err, http.StatusBadRequest) && strings.Contains(err.Error(), "HTTPS server"):
		return "The node needs TLS: use https:// in --url, with --ca-file and --token-file."
	case isCertificateError:
		return "Pass the ca.pem of \"tombline init\" in --ca-file or $TOMBLINE_CA_FILE, and the advertised host of the node in --url."
	case client.HasStatus(err, http.StatusUnauthorized):
		return "Pass a valid token in --token-file or $TOMBLINE_TOKEN_FILE."
	}
	return ""
}
