package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/commands/dev"
)

func newDevCommand() *cobra.Command {
	var options dev.Options
	var runsDemo bool
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a cluster on this machine, one process a node, without tokens",
		Long: `Run a cluster on the loopback interface, one process a node, without tokens.

When the cluster accepts writes, DIR/cluster.json lists its nodes, with the command that
restarts each. A node that dies is not restarted. Each node logs to DIR/NAME.log.
Started again on the same DIR, the cluster reopens its data.`,
		Example: `  tombline dev --dir data --demo
  tombline dev --dir data --nodes 3 --storage-nodes 2 --base-port 5000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			previous, found, err := dev.ReadShape(options.Directory)
			if err != nil {
				return err
			}
			if found && !command.Flags().Changed("nodes") {
				options.NodeCount = previous.NodeCount
			}
			if found && !command.Flags().Changed("storage-nodes") {
				options.StorageNodeCount = previous.StorageNodeCount
			}
			_, configError := config.Load(options.ConfigPath)
			if err := errors.Join(options.Validate(), configError); err != nil {
				return newUsageError("%w", err)
			}
			if options.LedgerBackupPath != "" {
				description, err := verifyLedgerBackup(options.LedgerBackupPath, filepath.Join(options.Directory, dev.SecretFileName))
				if err != nil {
					return fmt.Errorf("--restore-ledger: %w", err)
				}
				printRestoreNotice(command, description)
			}
			err = runDevCluster(command, options, runsDemo)
			if command.Context().Err() != nil {
				return nil // A signal is the normal way to stop.
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for the data and logs of all nodes")
	flags.IntVar(&options.NodeCount, "nodes", 3, "number of nodes; the first three are the controllers")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, "number of further nodes that take the storage role from the others")
	flags.IntVar(&options.PartitionCount, "partitions", 0, "number of partitions of a new cluster (default: one for each collector, less one in seven)")
	flags.IntVar(&options.BasePort, "base-port", 4317, "gRPC port of the first node; HTTP is on the next, and each node takes ten ports")
	flags.StringVar(&options.ConfigPath, "config", "", "configuration file for all nodes")
	flags.StringVar(&options.LedgerBackupPath, "restore-ledger", "", restoreLedgerUsage+"; DIR/secret must be that of its cluster")
	flags.BoolVar(&runsDemo, "demo", false, "send sample traffic, erase a rider and replay that rider's phone buffer")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func runDevCluster(command *cobra.Command, options dev.Options, runsDemo bool) (err error) {
	ctx, stop := cancelOnHangup(command.Context())
	defer stop()
	output := command.OutOrStdout()
	cluster, err := dev.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()

	nodes := newTable(output, "NODE", "ROLES", "HTTP", "GRPC", "PID")
	for _, node := range cluster.Nodes {
		nodes.addRow(node.Name, strings.Join(node.Roles, ","), node.HTTPURL, node.GRPCAddress, node.PID)
	}
	if err := nodes.flush(); err != nil {
		return err
	}
	if cluster.IsLedgerMissing {
		fmt.Fprintln(command.ErrOrStderr(), missingLedgerNotice)
	} else if runsDemo {
		if err := cluster.RunDemo(ctx, output); err != nil {
			return fmt.Errorf("demo: %w", err)
		}
	}
	fmt.Fprintf(output, "\nThe cluster is running at %s; open that address in a browser for the console.\nPress Ctrl-C to stop it.\n", cluster.Nodes[0].HTTPURL)
	for {
		select {
		case <-ctx.Done():
			return nil
		case exit := <-cluster.Exits():
			fmt.Fprintln(command.ErrOrStderr(), exit)
		}
	}
}
