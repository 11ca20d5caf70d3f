package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

// recorderFlags are the flags of the commands that record a history.
type recorderFlags struct {
	config                                      verify.Config
	clusterFile, tokenFile, caFile, historyFile string
	timeout                                     time.Duration
	asJSON                                      bool
}

func addRecorderFlags(command *cobra.Command) *recorderFlags {
	f := &recorderFlags{}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&f.config.URLs, "url", []string{client.DefaultURL}, "base URLs of the nodes")
	flags.StringVar(&f.clusterFile, "cluster-file", "", "cluster.json of \"tombline dev\": supplies the addresses")
	flags.StringVar(&f.tokenFile, "token-file", os.Getenv("TOMBLINE_TOKEN_FILE"), "file that holds the bearer token ($TOMBLINE_TOKEN_FILE)")
	flags.StringVar(&f.caFile, "ca-file", os.Getenv("TOMBLINE_CA_FILE"), "PEM file with the CA certificates for https ($TOMBLINE_CA_FILE)")
	flags.StringVar(&f.historyFile, "history", "", "file to write the history to, for \"verify check\"")
	flags.DurationVar(&f.config.RequestTimeout, "request-timeout", 10*time.Second, "timeout of one request")
	flags.DurationVar(&f.timeout, "timeout", 5*time.Minute, "timeout of the final wait for answers and completions")
	flags.BoolVar(&f.asJSON, "json", false, "print the report as JSON")
	command.MarkFlagsMutuallyExclusive("url", "cluster-file")
	return f
}

func (f *recorderFlags) newRecorder(grpcAddresses ...string) (_ *verify.Recorder, err error) {
	if f.config.Seed == 0 {
		f.config.Seed = platform.RandomUint64()
	}
	f.config.Name = fmt.Sprintf("%012x", platform.RandomUint64()>>16)
	if f.tokenFile != "" {
		if f.config.Token, err = client.ReadTokenFile(f.tokenFile); err != nil {
			return nil, err
		}
	}
	if f.config.HTTPClient, err = client.NewHTTPClient(f.caFile); err != nil {
		return nil, err
	}
	if f.clusterFile != "" {
		description, err := devcluster.Read(f.clusterFile)
		if err != nil {
			return nil, err
		}
		f.config.URLs = nil
		for _, node := range description.Nodes {
			f.config.URLs = append(f.config.URLs, node.HTTPURL)
			grpcAddresses = append(grpcAddresses, node.GRPCAddress)
		}
	}
	for index, url := range f.config.URLs {
		f.config.URLs[index] = strings.TrimRight(url, "/")
	}
	for _, address := range grpcAddresses {
		if err := f.addGRPCConnection(address); err != nil {
			return nil, fmt.Errorf("gRPC address %s: %w", address, err)
		}
	}
	return verify.NewRecorder(f.config)
}

// addGRPCConnection adds a connection that opens at its first call, with TLS if the URLs have it.
func (f *recorderFlags) addGRPCConnection(address string) error {
	transportCredentials := insecure.NewCredentials()
	if len(f.config.URLs) > 0 && strings.HasPrefix(f.config.URLs[0], "https:") {
		tlsConfig, err := client.LoadTLSConfig(f.caFile)
		if err != nil {
			return err
		}
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	// A short backoff lets calls reach a node that has just restarted.
	parameters := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: f.config.RequestTimeout}
	parameters.Backoff.BaseDelay, parameters.Backoff.MaxDelay = 100*time.Millisecond, 250*time.Millisecond
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transportCredentials), grpc.WithConnectParams(parameters))
	if err == nil {
		f.config.GRPCConnections = append(f.config.GRPCConnections, connection)
	}
	return err
}

func (f *recorderFlags) closeGRPCConnections() {
	for _, connection := range f.config.GRPCConnections {
		_ = connection.Close() // Close fails only for a closed connection.
	}
}

// report writes history to its file, checks it and prints the result.
func (f *recorderFlags) report(command *cobra.Command, history *verify.History) (err error) {
	if f.historyFile != "" {
		err = writeHistory(f.historyFile, history)
	}
	report := verify.Check(history)
	return errors.Join(err, printReport(command.OutOrStdout(), report, f.asJSON, report.ViolationCount))
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Record requests and answers while faults happen, and check them against the promises",
		Long: `Record requests and answers while faults happen, and check them against the promises.

After --duration, or the first SIGINT or SIGTERM, the faults must end: the command then waits for
every open batch and erasure, and reads everything back, which takes at least 30 seconds.`,
		Example: "  tombline-load verify --cluster-file data/cluster.json --duration 2m",
		Args:    cobra.NoArgs,
	}
	f := addRecorderFlags(command)
	flags := command.Flags()
	duration := flags.Duration("duration", time.Minute, "time to send for")
	shouldFinish := flags.Bool("finish", true, "wait for open operations and read everything back at the end")
	flags.Float64Var(&f.config.BatchRate, "batch-rate", 20, "new batches a second")
	flags.Float64Var(&f.config.ReadRate, "read-rate", 4, "searches, counts and trace lookups a second; negative for none")
	flags.Float64Var(&f.config.CompatibleReadRate, "compatible-read-rate", 2, "Loki and Prometheus queries a second; 0 for none")
	flags.Float64Var(&f.config.ErasureRate, "erasure-rate", 0.5, "erasures a second; negative for none")
	flags.Float64Var(&f.config.ExportRate, "export-rate", 0.1, "exports a second; negative for none")
	flags.IntVar(&f.config.SubjectsPerAlias, "subjects-per-alias", 0, "permanently add an alias to the matching rules for each group of this many subjects (default: none)")
	flags.BoolVar(&f.config.HasLateAliases, "late-aliases", false, "add each alias of --subjects-per-alias after the erasures of its subjects, with a text marker")
	flags.BoolVar(&f.config.HasOtherParty, "other-party", false, "permanently add another party's key to the matching rules")
	flags.DurationVar(&f.config.LinkHorizon, "link-horizon", verify.DefaultLinkHorizon, "link_horizon of the cluster")
	flags.DurationVar(&f.config.RaisedLinkHorizon, "raise-link-horizon", 0, "permanently raise link_horizon to this value after a third of --duration")
	flags.BoolVar(&f.config.SpansUpgrade, "spans-upgrade", false, "the cluster starts at cluster version 2, as with release 0.4.0, and may be upgraded during the run")
	flags.DurationVar(&f.config.Retention, "retention", 0, "retention of the cluster, if records can expire during the run")
	flags.DurationVar(&f.config.ExpiryDelay, "expiry-delay", 0, "cluster uptime after --retention by which a record must be gone (default: a tenth of it and a minute)")
	grpcAddresses := flags.StringSlice("grpc-address", nil, "HOST:PORT of the nodes, to send half of the protobuf batches over gRPC")
	flags.Uint64Var(&f.config.Seed, "seed", 0, "seed of the random choices (default random)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		defer f.closeGRPCConnections()
		f.config.HasMalformedRecords, f.config.HasSlowExports, f.config.RaiseDelay = true, true, *duration/3
		recorder, err := f.newRecorder(*grpcAddresses...)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "recording %s for %v\n", f.config.Name, *duration)
		runContext, cancelRun := context.WithTimeout(command.Context(), *duration)
		defer cancelRun()
		if recorder.Run(runContext); *shouldFinish {
			fmt.Fprintln(command.ErrOrStderr(), "waiting for open operations and reading everything back")
			finishContext, cancelFinish := context.WithTimeout(context.WithoutCancel(command.Context()), f.timeout)
			defer cancelFinish()
			recorder.Finish(finishContext)
		}
		return f.report(command, recorder.History())
	}
	command.AddCommand(newAuditCommand(), newCheckCommand())
	return command
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --data-dir DIR",
		Short: "Search a data directory for the subjects of all completed erasures of \"verify\"",
		Args:  cobra.NoArgs,
	}
	f := addRecorderFlags(command)
	flags := command.Flags()
	dataDirectory := flags.String("data-dir", "", "data directory of a node on this machine")
	secretFile := flags.String("secret-file", "", "cluster secret, to audit the keyed indexes too")
	binary := flags.String("tombline", "tombline", "path of the tombline binary")
	node := flags.String("node", "", "name of the node in the report (default: --data-dir)")
	withControls := flags.Bool("controls", false, "also search for retained subjects, to show that inspect finds them; for a node with the storage role")
	absence := flags.Duration("absence", 0, "the node is stopped until this command ends: also check for this long that no new erasure completes")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		recorder, err := f.newRecorder()
		if err != nil {
			return err
		}
		if *node == "" {
			*node = *dataDirectory
		}
		ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
		defer cancel()
		if *absence > 0 {
			recorder.WatchAbsence(ctx, *node, *absence)
		}
		err = recorder.Audit(ctx, *node, func(subjects []client.Subject) (int, error) {
			return runInspect(command, *binary, *dataDirectory, *secretFile, subjects)
		}, *withControls)
		return errors.Join(err, f.report(command, recorder.History()))
	}
	return command
}

// runInspect returns the match count of "tombline inspect". The output of a run with a match goes to stderr.
func runInspect(command *cobra.Command, binary, dataDirectory, secretFile string, subjects []client.Subject) (int, error) {
	arguments := []string{"inspect", "--data-dir", dataDirectory, "--secret-file", secretFile}
	for _, subject := range subjects {
		arguments = append(arguments, "--subject="+subject.Key+"="+subject.Value)
	}
	process := exec.CommandContext(command.Context(), binary, arguments...)
	process.Stderr = command.ErrOrStderr()
	output, err := process.Output()
	var result struct {
		MatchCount int `json:"match_count"`
	}
	if decodeError := json.Unmarshal(output, &result); decodeError != nil {
		return 0, errors.Join(err, decodeError)
	}
	if result.MatchCount > 0 {
		_, _ = command.ErrOrStderr().Write(output)
	}
	return result.MatchCount, nil
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check the histories of one cluster together",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print the report as JSON")
	recoveries := command.Flags().StringArray("controller-recovery", nil, "`KEPT,LOST` in Unix seconds: the survivor had every request until KEPT, and no controller answered at LOST; repeatable")
	restores := command.Flags().StringArray("ledger-restore", nil, "`KEPT,LOST` in Unix seconds: the backup began after KEPT, and no node ran at LOST; repeatable")
	command.RunE = func(command *cobra.Command, paths []string) error {
		var losses []verify.LedgerLoss
		for index, text := range slices.Concat(*recoveries, *restores) {
			var kept, lost int64
			if _, err := fmt.Sscanf(text, "%d,%d", &kept, &lost); err != nil || kept > lost {
				return fmt.Errorf("the loss %q is malformed, expected KEPT,LOST in ascending Unix seconds", text)
			}
			losses = append(losses, verify.LedgerLoss{KeptUntil: time.Unix(kept, 0), LostAt: time.Unix(lost, 0), IsRestore: index >= len(*recoveries)})
		}
		slices.SortFunc(losses, func(a, b verify.LedgerLoss) int { return a.LostAt.Compare(b.LostAt) })
		histories := make([]*verify.History, len(paths))
		for index, path := range paths {
			var err error
			if histories[index], err = readHistory(path); err != nil {
				return fmt.Errorf("read history %s: %w", path, err)
			}
		}
		report := verify.CheckAcrossLosses(losses, histories...)
		return printReport(command.OutOrStdout(), report, *asJSON, report.ViolationCount)
	}
	return command
}

// writeHistory writes history as JSON, compressed with gzip.
func writeHistory(path string, history *verify.History) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(history), compressor.Close(), file.Close())
}

func readHistory(path string) (*verify.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var history verify.History
	if err := json.NewDecoder(decompressor).Decode(&history); err != nil {
		return nil, err
	}
	if history.Version != verify.HistoryVersion {
		return nil, fmt.Errorf("version is %d, expected %d", history.Version, verify.HistoryVersion)
	}
	return &history, nil
}
