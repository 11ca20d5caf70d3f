package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

func newSettingsCommand(options *clientOptions) *cobra.Command {
	var request client.SettingsRequest
	var storageCopies int
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show the settings of the cluster, or change its retention, link horizon or storage copies",
		Long: `Show the settings of the cluster, or change its retention, link horizon or storage copies.

A lower value deletes data. The command then says what, and changes nothing without --confirm.
Configuration files only seed these three values when a cluster forms.`,
		Example: "  tombline cluster settings\n  tombline cluster settings --retention 336h --dry-run\n  tombline cluster settings --retention 336h --confirm",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			if command.Flags().Changed("storage-copies") {
				request.StorageCopies = &storageCopies
			}
			for name, value := range map[string]string{"retention": request.Retention, "link-horizon": request.LinkHorizon} {
				if command.Flags().Changed(name) && value == "" {
					return newUsageError("--%s is empty, expected a duration such as 720h", name)
				}
			}
			if request == (client.SettingsRequest{}) {
				cluster, err := apiClient.GetCluster(command.Context())
				if err != nil {
					return err
				}
				return printResult(command, options, cluster.Settings, formatSettings(cluster.Settings))
			}
			change, err := apiClient.ChangeSettings(command.Context(), request)
			if err != nil {
				return err
			}
			result := "Nothing was changed."
			if change.Applied {
				result = "The cluster has these settings. Give the configuration files the same values.\n" + formatSettings(change.Settings)
			}
			return printResult(command, options, change, change.Description+"\n"+result)
		}),
	}
	command.Flags().StringVar(&request.Retention, "retention", "", "how long a record is kept after its arrival, such as 720h")
	command.Flags().StringVar(&request.LinkHorizon, "link-horizon", "", "how far apart two records of a trace can arrive and still be linked, such as 12h")
	command.Flags().IntVar(&storageCopies, "storage-copies", 0, "copies of each stored record, 2 or 3")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "say what the change would delete")
	command.Flags().BoolVar(&request.Confirm, "confirm", false, "accept that a lower value permanently deletes data")
	return command
}

// formatSettings returns lines of a configuration file.
func formatSettings(settings client.Settings) string {
	return fmt.Sprintf("retention: %s\nlink_horizon: %s\nstorage_copies: %d\nregroup_interval: %s\nregroup_delay: %s\nwindow: %s\nrepair_delay: %s",
		settings.Retention, settings.LinkHorizon, settings.StorageCopies, settings.RegroupInterval, settings.RegroupDelay, settings.Window, settings.RepairDelay)
}

func newFinalizeUpgradeCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "finalize-upgrade",
		Short:   "Raise the cluster version once every node is upgraded; older releases cannot run afterwards",
		Example: "  tombline cluster finalize-upgrade",
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			finalized, err := apiClient.FinalizeUpgrade(command.Context())
			if err != nil {
				return err
			}
			return printResult(command, options, finalized, fmt.Sprintf("The cluster has version %d.", finalized.Version))
		}),
	}
}

// formatVersions returns the cluster versions that node supports, or "" if it has not reported them.
func formatVersions(node client.Node) string {
	switch node.MaxClusterVersion {
	case 0:
		return ""
	case node.MinClusterVersion:
		return fmt.Sprint(node.MinClusterVersion)
	}
	return fmt.Sprintf("%d-%d", node.MinClusterVersion, node.MaxClusterVersion)
}
