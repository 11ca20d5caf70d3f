package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

func newSafeToStopCommand(options *clientOptions) *cobra.Command {
	var request client.StopRequest
	command := &cobra.Command{
		Use:   "safe-to-stop [NODE...]",
		Short: "Say whether reads and writes would continue without these nodes or zones; exits with 1 if not",
		Example: "  tombline cluster safe-to-stop n4\n" +
			"  tombline cluster safe-to-stop --zone zone-a",
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			if request.Nodes = arguments; len(request.Nodes)+len(request.Zones) == 0 {
				return newUsageError("expected the name or ID of a node, or --zone")
			}
			check, err := apiClient.CheckStop(command.Context(), request)
			if err != nil {
				return err
			}
			summary := fmt.Sprintf("Safe to stop. Selected nodes: %d. Erasures complete only after they are back.", check.NodeCount)
			if !check.IsSafe {
				summary = "Not safe to stop.\n" + strings.Join(check.Reasons, "\n")
			}
			if err := printResult(command, options, check, summary); err != nil || check.IsSafe {
				return err
			}
			return &exitError{code: exitFailure}
		}),
	}
	command.ValidArgsFunction = options.completeFromCluster(listNodeNames)
	command.Flags().StringArrayVar(&request.Zones, "zone", nil, "all nodes of this zone; may be repeated")
	return command
}
