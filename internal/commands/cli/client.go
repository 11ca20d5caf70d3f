package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

// clientOptions holds the flags that every client of the HTTP API shares.
type clientOptions struct {
	url       string
	tokenFile string
	caFile    string
	json      bool
}

// addClientFlags adds --url, --token-file, --ca-file and --json to command and its subcommands.
func addClientFlags(command *cobra.Command) *clientOptions {
	options := &clientOptions{}
	flags := command.PersistentFlags()
	flags.StringVar(&options.url, "url", cmp.Or(os.Getenv("TOMBLINE_URL"), client.DefaultURL), "base URL of any node ($TOMBLINE_URL)")
	flags.StringVar(&options.tokenFile, "token-file", os.Getenv("TOMBLINE_TOKEN_FILE"), "file that holds the bearer token ($TOMBLINE_TOKEN_FILE, or the token itself in $TOMBLINE_TOKEN)")
	flags.StringVar(&options.caFile, "ca-file", os.Getenv("TOMBLINE_CA_FILE"), "PEM file with the CA certificates for https ($TOMBLINE_CA_FILE)")
	flags.BoolVar(&options.json, "json", false, "print JSON instead of a table")
	return options
}

// newClient returns a client for the parsed flags.
func (o *clientOptions) newClient() (*client.Client, error) {
	config := client.Config{URL: o.url, Token: os.Getenv("TOMBLINE_TOKEN"), CAFile: o.caFile}
	if o.tokenFile != "" {
		var err error
		if config.Token, err = client.ReadTokenFile(o.tokenFile); err != nil {
			return nil, newUsageError("%w", err)
		}
	}
	apiClient, err := client.New(config)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return apiClient, nil
}

// withClient returns the RunE of a command that calls run with a client for the parsed flags.
func (o *clientOptions) withClient(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		apiClient, err := o.newClient()
		if err != nil {
			return err
		}
		return run(command, apiClient, arguments)
	}
}

// printResult prints value with --json, and summary otherwise.
func printResult(command *cobra.Command, options *clientOptions, value any, summary string) error {
	if options.json {
		return printJSON(command.OutOrStdout(), value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), summary)
	return err
}
