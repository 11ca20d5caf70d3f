package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/assembly/node"
	"github.com/torvik/tombline/internal/base/buildinfo"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/roles/membership"
)

// memoryLimitRatio is the share of the memory of the cgroup, or else of the
// machine, at which the garbage collector runs early.
const memoryLimitRatio = 0.6

// stopTimeout is node.Options.StopTimeout. It is below the 30 s after which Kubernetes kills a process.
const stopTimeout = 25 * time.Second

// nodeFlags holds the flags of "tombline node" that are not fields of node.Options.
type nodeFlags struct {
	roles, join                                    []string
	secretPath, configPath, logPath, advertiseHost string
	partitionCount, expectedNodeCount              int
	recoversControllers                            bool
	ledgerBackupPath                               string
}

func newNodeCommand() *cobra.Command {
	var options node.Options
	var extra nodeFlags
	command := &cobra.Command{
		Use:   "node --data-dir DIR --secret-file FILE --join ADDRESS,...",
		Short: "Run one node",
		Long: `Run one node. Every node of a cluster gets the same secret, configuration file and --join list.

--join names the peer addresses of the controllers. A new cluster forms when all of them run, and
takes writes once it has 3 collectors and 2 storage nodes. Clients need TLS and a token.`,
		Example: `  tombline node --name a --data-dir /var/lib/tombline --secret-file /etc/tombline/secret \
    --join a.example:4319,b.example:4319,c.example:4319 --advertise-host a.example`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := extra.complete(&options); err != nil {
				return newUsageError("%w", err)
			}
			if extra.recoversControllers {
				return recoverControllers(command, options)
			}
			if options.RecoveryConfirmation != "" {
				return newUsageError("--confirm-recovery needs --recover-controllers")
			}
			if extra.ledgerBackupPath != "" {
				file, err := backup.OpenFile(vfs.Default, extra.ledgerBackupPath, options.Secret)
				if err != nil {
					return fmt.Errorf("--restore-ledger: %w", err)
				}
				defer file.Close()
				options.LedgerBackup = file
				printRestoreNotice(command, file.LedgerBackup)
			}
			return runNode(command, options, &extra)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "name of the node (default: the host name)")
	flags.StringSliceVar(&extra.roles, "roles", []string{"controller", "collector", "storage", "query"}, "roles of the node")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "directory for the data of the node")
	flags.StringSliceVar(&extra.join, "join", nil, "peer addresses of the controllers (default: join in the configuration file)")
	flags.StringVar(&extra.secretPath, "secret-file", "", "cluster secret from \"tombline init\"")
	flags.StringVar(&options.SecretMarkerPath, "secret-marker-file", "", "file on another disk than --data-dir that records that the secret has formed a cluster (default: SECRET_FILE.used)")
	flags.StringVar(&options.DecommissionMarkerPath, "decommission-marker-file", "", "file outside --data-dir that a decommission creates and that prevents a start, for a supervisor that always restarts")
	flags.StringVar(&extra.configPath, "config", "", "configuration file")
	flags.StringVar(&options.Zone, "zone", "", "failure domain; the replicas of a partition go to different zones")
	flags.StringVar(&options.GRPCListen, "grpc-listen", ":4317", "listen address for OTLP/gRPC")
	flags.StringVar(&options.HTTPListen, "http-listen", ":4318", "listen address for OTLP/HTTP and the API")
	flags.StringVar(&options.PeerListen, "peer-listen", ":4319", "listen address for other nodes")
	flags.StringVar(&extra.advertiseHost, "advertise-host", "", "host under which others reach this node (default: that of the listen address, else the host name)")
	flags.StringVar(&options.GRPCAdvertise, "grpc-advertise", "", "HOST:PORT under which clients reach --grpc-listen")
	flags.StringVar(&options.HTTPAdvertise, "http-advertise", "", "HOST:PORT under which clients reach --http-listen")
	flags.StringVar(&options.PeerAdvertise, "peer-advertise", "", "HOST:PORT under which nodes reach --peer-listen")
	flags.StringVar(&options.CertificateFile, "tls-cert-file", "", "PEM certificate for clients (default: one from the authority in ca.pem)")
	flags.StringVar(&options.KeyFile, "tls-key-file", "", "PEM key of --tls-cert-file")
	flags.IntVar(&extra.partitionCount, "partitions", 0, "number of partitions of a new cluster (default: one for each collector, less one in seven)")
	flags.IntVar(&extra.expectedNodeCount, "expected-nodes", 0, "number of nodes that a new cluster waits for before it places partitions")
	flags.StringVar(&extra.logPath, "log-file", "", "file to append the log to (default: standard error)")
	flags.BoolVar(&options.Dev, "dev", false, "serve clients without TLS and tokens; only on loopback addresses")
	completeFlag(command, "roles", cluster.AllRoles...)
	flags.BoolVar(&extra.recoversControllers, "recover-controllers", false, "make this stopped controller the only one, after a majority is permanently lost, and exit")
	flags.StringVar(&options.RecoveryConfirmation, "confirm-recovery", "", "code that a refused --recover-controllers has printed, which permits one more attempt")
	flags.StringVar(&extra.ledgerBackupPath, "restore-ledger", "", restoreLedgerUsage)
	command.MarkFlagsMutuallyExclusive("restore-ledger", "recover-controllers")
	command.MarkFlagsRequiredTogether("tls-cert-file", "tls-key-file")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	cobra.CheckErr(command.MarkFlagRequired("secret-file"))
	return command
}

// complete fills the fields of options that derive from f.
func (f *nodeFlags) complete(options *node.Options) (err error) {
	if options.Config, err = config.Load(f.configPath); err != nil {
		return err
	}
	if options.Secret, err = security.LoadSecret(f.secretPath); err != nil {
		return err
	}
	options.SecretMarkerPath = cmp.Or(options.SecretMarkerPath, f.secretPath+".used")
	options.Config.Partitions = cmp.Or(f.partitionCount, options.Config.Partitions)
	options.Config.ExpectedNodes = cmp.Or(f.expectedNodeCount, options.Config.ExpectedNodes)
	if len(f.join) > 0 {
		options.Config.Join = f.join
	}
	if len(options.Config.Join) == 0 {
		return errors.New("--join is missing: it lists the peer addresses of the controllers")
	}
	for _, name := range f.roles {
		if !slices.Contains(cluster.AllRoles, cluster.Role(name)) {
			return fmt.Errorf("--roles has %q, expected some of %v", name, cluster.AllRoles)
		}
	}
	options.Roles = slices.DeleteFunc(slices.Clone(cluster.AllRoles), func(role cluster.Role) bool { return !slices.Contains(f.roles, string(role)) })

	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	options.Name = cmp.Or(options.Name, hostName)
	for advertise, listen := range map[*string]string{
		&options.GRPCAdvertise: options.GRPCListen, &options.HTTPAdvertise: options.HTTPListen, &options.PeerAdvertise: options.PeerListen,
	} {
		host, port, err := net.SplitHostPort(listen)
		if err != nil {
			return fmt.Errorf("listen address: %w", err)
		}
		address := net.ParseIP(host)
		if options.Dev && !address.IsLoopback() {
			return fmt.Errorf("--dev needs loopback listen addresses, not %q", listen)
		}
		if address.IsUnspecified() {
			host = ""
		}
		*advertise = cmp.Or(*advertise, net.JoinHostPort(cmp.Or(f.advertiseHost, host, hostName), port))
	}
	return nil
}

// isSystemdService reports whether this process is the command of a unit, and no descendant of one. Systemd sets SYSTEMD_EXEC_PID from version 248.
func isSystemdService() bool {
	return os.Getenv("SYSTEMD_EXEC_PID") == strconv.Itoa(os.Getpid()) || os.Getenv("INVOCATION_ID") != "" && os.Getppid() == 1
}

func recoverControllers(command *cobra.Command, options node.Options) error {
	options.IsSupervised = isSystemdService()
	keptSequence, err := node.RecoverControllers(command.Context(), platform.NewSystemEnv(), options)
	if refused, isRefused := errors.AsType[*node.RefusedRecoveryError](err); isRefused {
		return fmt.Errorf("%w\nThe control group is unchanged. Start the node without --recover-controllers, or try again with --confirm-recovery %s", err, refused.Confirmation)
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), `Node %s is now the only controller. Its ledger has the erasure requests through sequence %d.
1. Start it without --recover-controllers, and every other surviving node. It adopts what they hold.
2. Once "tombline cluster" lists them all, attest the lost disks with "tombline cluster decommission --disk-destroyed".
3. File again every erasure with a higher sequence whose ID then returns 404: no surviving controller had it.
`, options.Name, keptSequence)
	return err
}

func runNode(command *cobra.Command, options node.Options, extra *nodeFlags) error {
	if _, err := os.Stat(options.DecommissionMarkerPath); err == nil {
		return newUsageError("node %s is decommissioned: remove %s to add it as a new node", options.Name, options.DecommissionMarkerPath)
	}
	ignoreTerminalSignals()
	logOutput := command.ErrOrStderr()
	if extra.logPath != "" {
		logFile, err := os.OpenFile(extra.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		if err != nil {
			return newUsageError("--log-file: %w", err)
		}
		defer logFile.Close()
		logOutput = logFile
	}
	env := platform.NewSystemEnv()
	env.Logger = slog.New(slog.NewTextHandler(logOutput, nil))
	env.Fail = func(err error) {
		env.Logger.Error("the node stops, because its durable state is unknown", "error", err)
		os.Exit(exitFailure)
	}
	platform.TuneRuntime()
	if _, err := memlimit.Set(memlimit.WithRatio(memoryLimitRatio), memlimit.WithLogger(slog.New(slog.DiscardHandler)),
		memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem))); err != nil {
		env.Logger.Warn("the heap has no limit; set GOMEMLIMIT", "error", err)
	}

	env.Logger.Info("the node starts", "name", options.Name, "version", buildinfo.GetVersion(), "join", options.Config.Join)
	options.StopTimeout = stopTimeout
	err := node.Run(command.Context(), env, options)
	if errors.Is(err, membership.ErrDecommissioned) {
		env.Logger.Info("the node is decommissioned and its data directory is wiped")
		return nil
	}
	return err
}
