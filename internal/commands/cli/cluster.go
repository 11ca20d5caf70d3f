package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

func newClusterCommand() *cobra.Command {
	command := newGroupCommand("cluster", "Show and change the nodes, partitions and settings", "  tombline cluster\n  tombline cluster decommission n4")
	options := addClientFlags(command)
	command.RunE = options.withClient(options.showCluster)
	command.AddCommand(
		&cobra.Command{
			Use: "status", Short: "Show the nodes, the partitions, the windows and the erasure progress",
			Example: "  tombline cluster status --json", Args: cobra.NoArgs, RunE: command.RunE,
		},
		newSettingsCommand(options),
		newSafeToStopCommand(options),
		newFinalizeUpgradeCommand(options),
		newDecommissionCommand(options),
		newRecoverCommand(options),
		newAddPartitionsCommand(options),
		newCompactCommand(options),
	)
	return command
}

func (o *clientOptions) showCluster(command *cobra.Command, apiClient *client.Client, _ []string) error {
	cluster, err := apiClient.GetCluster(command.Context())
	if err != nil {
		return err
	}
	if o.json {
		return printJSON(command.OutOrStdout(), cluster)
	}
	return printCluster(command.OutOrStdout(), cluster)
}

func printCluster(output io.Writer, cluster *client.Cluster) error {
	data, writes := cluster.Health.Data, cluster.Health.Writes
	fmt.Fprintf(output, "Data: %s. %s\nWrites: %s. %s\n", data.State, data.Description, strings.ReplaceAll(writes.State, "_", " "), writes.Description)
	configuration, settings := cluster.Health.Configuration, cluster.Settings
	fmt.Fprintf(output, "Configuration: %s. %s\nRetention: %s, link horizon: %s, storage copies: %d\nCluster version: %d\n",
		configuration.State, configuration.Description, settings.Retention, settings.LinkHorizon, settings.StorageCopies, cluster.ClusterVersion)
	fmt.Fprintf(output, "Controller leader: %s\nErasure sequence: %d, completed through %d\n\n", cluster.ControllerLeader, cluster.ErasureSequence, cluster.CompletedSequence)
	if cluster.LateLinksOverdue {
		fmt.Fprintf(output, "Overdue: records that are linked to an erased person may have waited %d minutes for their removal.\n\n", cluster.LateLinkAgeSeconds/60)
	}
	nodes := newTable(output, "NAME", "ID", "STATE", "ROLES", "ZONE", "STORED", "SPILL", "PENDING COMPACTION", "VERSIONS", "BUILD")
	for _, node := range cluster.Nodes {
		nodes.addRow(node.Name, node.ID, formatNodeState(node), strings.Join(node.Roles, ","), node.Zone,
			formatBytes(node.StoredBytes), formatBytes(node.SpillBytes), formatBytes(node.PendingCompactionBytes), formatVersions(node), node.Build)
	}
	if err := nodes.flush(); err != nil {
		return err
	}
	fmt.Fprintln(output)
	if len(cluster.Partitions) == 0 {
		_, err := fmt.Fprintln(output, "No partitions yet: the cluster needs 3 collectors, 2 storage nodes and its expected node count.")
		return err
	}
	partitions := newTable(output, "PARTITION", "HEALTH", "LEADER", "LOG REPLICAS", "STORAGE REPLICAS")
	for _, partition := range cluster.Partitions {
		partitions.addRow(partition.ID, formatPartitionHealth(partition), partition.Leader, formatReplicas(partition.Log), formatReplicas(partition.Storage))
	}
	if err := partitions.flush(); err != nil || cluster.Layout.WindowCount == 0 {
		return err
	}
	return printLayout(output, cluster.Layout)
}

func printLayout(output io.Writer, layout client.Layout) error {
	fmt.Fprintln(output)
	windows := newTable(output, "WINDOW", "HEALTH", "STATE", "NEWEST ARRIVAL", "SHARDS", "SIZE")
	for _, window := range layout.Windows {
		state := "closed"
		if window.Open {
			state = "open"
		}
		windows.addRow(window.ID, formatShardHealth(window.ShardCounts), state, window.NewestArrival.Format(time.RFC3339), window.ShardCount, formatBytes(window.SizeBytes))
	}
	windows.addRow(fmt.Sprintf("all %d", layout.WindowCount), formatShardHealth(layout.ShardCounts), "", "", layout.ShardCount, formatBytes(layout.SizeBytes))
	return windows.flush()
}

func formatShardHealth(counts client.ShardCounts) string {
	var parts []string
	addCount := func(count int, state string) {
		if count > 0 {
			parts = append(parts, fmt.Sprint(count, " ", state))
		}
	}
	addCount(counts.UnreadableCount, "unreadable")
	addCount(counts.UnderReplicatedCount-counts.UnreadableCount, "under-replicated")
	addCount(counts.LostCount, "lost")
	return cmp.Or(strings.Join(parts, ", "), "ok")
}

func formatPartitionHealth(partition client.Partition) string {
	switch {
	case partition.Unreadable && partition.Leader == "":
		return "unreadable, no leader"
	case partition.Unreadable:
		return "unreadable"
	case partition.Leader == "":
		return "no leader"
	case partition.UnderReplicated:
		return "under-replicated"
	}
	return "ok"
}

func formatNodeState(node client.Node) string {
	switch {
	case node.State == client.NodeDecommissioned:
		return node.State
	case node.Quarantined:
		return node.State + " (quarantined)"
	case node.Replaced:
		return node.State + " (replaced)"
	}
	return node.State
}

// formatReplicas returns text such as "n1@120 n4@35(joining)".
func formatReplicas(replicas []client.Replica) string {
	texts := make([]string, len(replicas))
	for index, replica := range replicas {
		texts[index] = fmt.Sprintf("%s@%d", replica.Node, replica.Offset)
		if replica.Failure != "" {
			texts[index] += "(failed)"
		} else if replica.Corrupt {
			texts[index] += "(corrupt)"
		} else if replica.State != "active" {
			texts[index] += "(" + replica.State + ")"
		}
	}
	return strings.Join(texts, " ")
}

func newDecommissionCommand(options *clientOptions) *cobra.Command {
	var request client.DecommissionRequest
	var wasEncrypted bool
	command := &cobra.Command{
		Use:   "decommission NODE",
		Short: "Drain and wipe a live node, or attest that the disk of a dead one is destroyed, lost or stolen",
		Long: `Drain and wipe a live node, or attest that the disk of a dead one is destroyed, lost or stolen.

NODE is an ID, or the name of exactly one node that is not decommissioned. An attestation
lets erasures complete without that disk, and their receipts cite it. It cannot be revoked.`,
		Example: "  tombline cluster decommission n4\n  tombline cluster decommission 3f2a9c0d51e7b684 --disk-destroyed --attested-by 'YOUR NAME, TICKET'\n" +
			"  tombline cluster decommission n4 --disk-fate stolen --disk-encrypted=true --attested-by 'YOUR NAME, TICKET'",
		Args: requireArguments,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			cluster, err := apiClient.GetCluster(command.Context())
			if err != nil {
				return err
			}
			id, err := resolveNodeID(cluster, arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("disk-encrypted") {
				request.DiskEncrypted = &wasEncrypted
			}
			node, err := apiClient.DecommissionNode(command.Context(), id, request)
			if err != nil {
				return err
			}
			return printResult(command, options, node, fmt.Sprintf("Node %s (%s) is %s.", node.Name, node.ID, node.State))
		}),
	}
	command.ValidArgsFunction = options.completeFromCluster(listNodeNames)
	command.Flags().BoolVar(&request.DiskDestroyed, "disk-destroyed", false, "attest that the data directory of the node no longer exists anywhere")
	command.Flags().StringVar(&request.DiskFate, "disk-fate", "", "attest what became of the disk: destroyed, lost or stolen")
	command.Flags().BoolVar(&wasEncrypted, "disk-encrypted", false, "attest that the disk was encrypted, or with =false that it was not; required if it is lost or stolen")
	completeFlag(command, "disk-fate", client.DiskDestroyed, client.DiskLost, client.DiskStolen)
	command.Flags().StringVar(&request.AttestedBy, "attested-by", "", "who makes the attestation")
	return command
}

// resolveNodeID returns the ID of the node that nameOrID denotes.
func resolveNodeID(cluster *client.Cluster, nameOrID string) (string, error) {
	var ids []string
	for _, node := range cluster.Nodes {
		if node.ID == nameOrID {
			return node.ID, nil
		}
		if node.Name == nameOrID && node.State != client.NodeDecommissioned {
			ids = append(ids, node.ID)
		}
	}
	switch len(ids) {
	case 0:
		return "", &exitError{code: exitNotFound, err: fmt.Errorf("no node has the ID or name %q", nameOrID)}
	case 1:
		return ids[0], nil
	}
	return "", newUsageError("%d nodes have the name %q: give one of the IDs %s", len(ids), nameOrID, strings.Join(ids, ", "))
}

func newRecoverCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "recover PARTITION",
		Short:   "Re-form a partition from its survivors after attested losses; this may lose data",
		Example: `  tombline cluster recover 3`,
		Args:    requireArguments,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			id, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return newUsageError("partition %q is not a number", arguments[0])
			}
			recovery, err := apiClient.RecoverPartition(command.Context(), uint32(id))
			if err != nil {
				return err
			}
			return printResult(command, options, recovery, fmt.Sprintf("Recovered partition %d: %s.", id, recovery.Description))
		}),
	}
}

func newAddPartitionsCommand(options *clientOptions) *cobra.Command {
	var request client.PartitionCount
	command := &cobra.Command{
		Use:     "add-partitions --count TOTAL",
		Short:   "Add partitions online until there are TOTAL",
		Example: `  tombline cluster add-partitions --count 24`,
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			if request.Count < 1 {
				return newUsageError("--count is required: the new total number of partitions")
			}
			if err := apiClient.SetPartitionCount(command.Context(), request.Count); err != nil {
				return err
			}
			return printResult(command, options, request, fmt.Sprintf("The cluster has %d partitions. Slots move to the new ones in the background.", request.Count))
		}),
	}
	command.Flags().IntVar(&request.Count, "count", 0, "the new total number of partitions")
	return command
}

func newCompactCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "compact",
		Short:   "Regroup and merge all stored records now",
		Example: `  tombline cluster compact`,
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			if err := apiClient.RequestCompaction(command.Context()); err != nil {
				return err
			}
			return printResult(command, options, struct{}{}, "Compaction has started. `tombline cluster` shows the bytes that are left.")
		}),
	}
}
