// Package cli defines the commands of the tombline binary.
//
// A command writes its result to cmd.OutOrStdout and its progress to
// cmd.ErrOrStderr, and reports failure by returning an error. Only Run turns an
// error into an exit code.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/buildinfo"
)

// The exit codes.
const (
	// exitFailure is any other error, or a negative result such as a match of inspect.
	exitFailure = 1
	// exitUsage is a wrong flag or argument, or a request that the server found invalid.
	exitUsage = 2
	// exitUnavailable is a node that is unreachable or answers 503, or a timeout.
	exitUnavailable = 3
	// exitDenied is a missing token or scope.
	exitDenied = 4
	// exitNotFound is an unknown or expired ID.
	exitNotFound = 5
	// exitInterrupted is SIGINT or SIGTERM, numbered as shells do.
	exitInterrupted = 130
)

// NewRootCommand returns the tombline command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tombline",
		Short: "A store for traces, logs and metrics that erases a person's data on request",
		Long: `Tombline stores OpenTelemetry traces, logs and metrics, and erases a person's data on request.

Exit codes: 0 success, 1 failure or negative result, 2 invalid usage or request,
3 cluster unavailable or timeout, 4 not authorized, 5 not found, 130 interrupted.`,
		Example: `  tombline dev --dir data --demo
  tombline query service.name=payments status=error --since 15m
  tombline erase user.id=r-1 --reference CASE-1042 --wait
  source <(tombline completion bash)`,
		Version:       buildinfo.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Data", newQueryCommand(), newExportCommand(), newEraseCommand(), newReceiptCommand(), newRulesCommand(), newRiderServicesCommand())
	addGroup("Operation", newDevCommand(), newInitCommand(), newNodeCommand(), newClusterCommand(), newIngestCommand(), newTokenCommand(), newSecretCommand(), newLedgerCommand(), newInspectCommand())
	root.AddCommand(newVersionCommand())
	root.SetVersionTemplate("tombline {{.Version}}\n")
	return root
}

// Run executes root with arguments, prints any error to stderr and returns the exit code.
func Run(ctx context.Context, root *cobra.Command, arguments []string, stdout, stderr io.Writer) int {
	hasStarted := false
	notifyOnStart(root, func() { hasStarted = true })
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !hasStarted {
		fmt.Fprintf(stderr, "Error: %v\nRun '%s --help' for usage.\n", err, command.CommandPath())
		return exitUsage
	}
	if message := err.Error(); message != "" {
		fmt.Fprintf(stderr, "Error: %s\n", message)
	}
	if remedy := suggestRemedy(err); remedy != "" {
		fmt.Fprintln(stderr, remedy)
	}
	return getExitCode(err)
}

// notifyOnStart makes command and its subcommands call notify after their flags
// and arguments have been validated.
func notifyOnStart(command *cobra.Command, notify func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			notify()
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		notifyOnStart(subcommand, notify)
	}
}

// exitError sets the exit code. With a nil err, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string {
	if e.err == nil {
		return ""
	}
	return e.err.Error()
}

func (e *exitError) Unwrap() error { return e.err }

// newUsageError returns an error with the exit code exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, err: fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	if apiError, ok := errors.AsType[*client.APIError](err); ok {
		switch apiError.StatusCode {
		case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
			return exitUsage
		case http.StatusUnauthorized, http.StatusForbidden:
			return exitDenied
		case http.StatusNotFound, http.StatusGone:
			return exitNotFound
		}
		if client.IsTransient(err) {
			return exitUnavailable
		}
		return exitFailure
	}
	if errors.Is(err, context.Canceled) {
		return exitInterrupted
	}
	_, isInterrupted := errors.AsType[*client.ResponseReadError](err)
	if _, isNetworkError := errors.AsType[*url.Error](err); isNetworkError || isInterrupted || errors.Is(err, context.DeadlineExceeded) {
		return exitUnavailable
	}
	return exitFailure
}

func newVersionCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  tombline version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if printsJSON {
				return printJSON(command.OutOrStdout(), map[string]string{"version": buildinfo.GetVersion(), "go_version": runtime.Version(), "platform": platform})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "tombline %s %s %s\n", buildinfo.GetVersion(), runtime.Version(), platform)
			return err
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}
