package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

const riderServicesExample = `  tombline rider-services list
  tombline rider-services declare rider-app
  tombline rider-services revoke rider-app`

func newRiderServicesCommand() *cobra.Command {
	command := newGroupCommand("rider-services", "Declare the services from which erase --include-related takes identifiers", riderServicesExample)
	options := addClientFlags(command)
	addCommand := func(use, short string, call func(context.Context, *client.Client, []string) (*client.RiderServiceList, error)) *cobra.Command {
		subcommand := &cobra.Command{Use: use, Short: short, Example: riderServicesExample, Args: requireArguments}
		subcommand.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			if slices.Contains(arguments, "") {
				return newUsageError("NAME is empty, expected a value of service.name")
			}
			list, err := call(command.Context(), apiClient, arguments)
			if err != nil {
				return err
			}
			return printRiderServices(command, options, list)
		})
		command.AddCommand(subcommand)
		return subcommand
	}
	addCommand("list", "Show the services that only riders use", func(ctx context.Context, apiClient *client.Client, _ []string) (*client.RiderServiceList, error) {
		return apiClient.ListRiderServices(ctx)
	})
	declareCommand := addCommand("declare NAME", "Declare that only riders use a service; needs the scope admin",
		func(ctx context.Context, apiClient *client.Client, arguments []string) (*client.RiderServiceList, error) {
			return apiClient.DeclareRiderService(ctx, arguments[0])
		})
	declareCommand.Long = `Declare that only riders use the service whose service.name is NAME, in every service.namespace.

A device or session beside a rider's ID in its records then counts as that rider's, and "erase --include-related"
erases it permanently. Do not declare an app that drivers or staff also use, or a backend that serves them.`
	addCommand("revoke NAME", "Remove a declaration; needs the scope admin", revokeRiderService)
	return command
}

// revokeRiderService fails for a name that is not declared: a misspelling would otherwise leave the declaration in force.
func revokeRiderService(ctx context.Context, apiClient *client.Client, arguments []string) (*client.RiderServiceList, error) {
	list, err := apiClient.ListRiderServices(ctx)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(list.Services, func(service client.RiderService) bool { return service.Name == arguments[0] }) {
		return nil, fmt.Errorf(`the service %q is not declared: see "tombline rider-services list"`, arguments[0])
	}
	return apiClient.RevokeRiderService(ctx, arguments[0])
}

func printRiderServices(command *cobra.Command, options *clientOptions, list *client.RiderServiceList) error {
	if options.json || len(list.Services) == 0 {
		return printResult(command, options, list, "No service is declared.")
	}
	rows := newTable(command.OutOrStdout(), "SERVICE", "DECLARED")
	for _, service := range list.Services {
		rows.addRow(service.Name, service.DeclaredAt.Format(time.RFC3339))
	}
	return rows.flush()
}
