package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// defaultGRPCAddress is the gRPC address of the first node of "tombline dev".
const defaultGRPCAddress = "127.0.0.1:4317"

// commonFlags are the flags of both generators. After resolve, target, workload and pids are complete.
type commonFlags struct {
	target   load.Target
	workload workload.Config
	pids     []int
	asJSON   bool

	clusterFile, tokenFile, protocol, routing, profile string
	tracesPath, logsPath, metricsPath                  string
	mix                                                []float64
}

func addCommonFlags(command *cobra.Command, defaultBatchSize int) *commonFlags {
	f := &commonFlags{}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&f.target.URLs, "url", []string{client.DefaultURL}, "base URLs of the nodes")
	flags.StringVar(&f.clusterFile, "cluster-file", "", "cluster.json of \"tombline dev\": supplies the URLs, gRPC addresses and process IDs")
	flags.StringVar(&f.tokenFile, "token-file", os.Getenv("TOMBLINE_TOKEN_FILE"), "file that holds the bearer token ($TOMBLINE_TOKEN_FILE)")
	flags.StringVar(&f.target.CAFile, "ca-file", os.Getenv("TOMBLINE_CA_FILE"), "PEM file with the CA certificates for https ($TOMBLINE_CA_FILE)")
	flags.StringVar(&f.protocol, "protocol", "http", "http or grpc")
	flags.StringSliceVar(&f.target.GRPCAddresses, "grpc-address", nil, "HOST:PORT of the nodes for --protocol grpc (default "+defaultGRPCAddress+" with the default --url)")
	flags.BoolVar(&f.target.Gzip, "gzip", false, "compress the requests")
	flags.BoolVar(&f.target.OmitIngestID, "omit-ingest-id", false, "send no ingest ID, as stock exporters do")
	flags.StringVar((*string)(&f.target.ConnectionMode), "connections", string(load.ConnectionReuse), "with HTTP: reuse them, open a new one for each batch, or open one and resume the TLS session")
	flags.StringVar(&f.routing, "routing", "round-robin", "round-robin over the given nodes; balancer, in which a closed gRPC connection is replaced by one to a random node; or direct to the partition leaders")
	flags.IntVar(&f.target.SenderCount, "senders", 1, "senders that take turns, each with its own gRPC connections")
	flags.StringVar(&f.tracesPath, "traces-path", "/v1/traces", "URL path for spans")
	flags.StringVar(&f.logsPath, "logs-path", "/v1/logs", "URL path for log records")
	flags.StringVar(&f.metricsPath, "metrics-path", "/v1/metrics", "URL path for metric points")
	flags.StringToStringVar(&f.target.Headers, "header", nil, "extra header of the ingest requests as `NAME=VALUE`; repeatable")
	flags.DurationVar(&f.target.AttemptTimeout, "attempt-timeout", 10*time.Second, "timeout of one ingest request")
	flags.DurationVar(&f.target.Timeout, "timeout", 3*time.Minute, "timeout of each wait: retries, an erasure's completion, settling, verification")
	flags.StringVar(&f.profile, "profile", string(workload.Lean), "lean (150 bytes a record) or rich (450 to 700)")
	flags.StringVar((*string)(&f.workload.RiderIDs), "rider-ids", string(workload.PrefixedIDs), "form of the rider IDs: prefixed, uuid or number")
	flags.BoolVar(&f.workload.RequestIDs, "request-ids", false, "add a request UUID to each lean span and log record; rich ones always have it")
	flags.IntVar(&f.workload.BatchSize, "batch-size", defaultBatchSize, "records in a batch")
	flags.Float64SliceVar(&f.mix, "mix", nil, "relative numbers of `SPANS,LOGS,POINTS` (default 81,19,10)")
	flags.Uint64Var(&f.workload.Seed, "seed", 0, "seed of all IDs; verification needs one that the cluster has not seen (default random)")
	flags.BoolVar(&f.asJSON, "json", false, "print the report as JSON")
	command.MarkFlagsMutuallyExclusive("url", "cluster-file")
	return f
}

func (f *commonFlags) resolve() (err error) {
	f.workload.Profile = workload.Profile(f.profile)
	switch {
	case f.protocol != "http" && f.protocol != "grpc":
		return fmt.Errorf("--protocol is %q, expected http or grpc", f.protocol)
	case f.routing != "round-robin" && f.routing != "balancer" && f.routing != "direct":
		return fmt.Errorf("--routing is %q, expected round-robin, balancer or direct", f.routing)
	case f.routing == "balancer" && f.protocol != "grpc":
		return fmt.Errorf("--protocol is %q, expected grpc with --routing balancer", f.protocol)
	case f.workload.Profile != workload.Lean && f.workload.Profile != workload.Rich:
		return fmt.Errorf("--profile is %q, expected lean or rich", f.profile)
	case !slices.Contains([]workload.IDForm{workload.PrefixedIDs, workload.UUIDs, workload.NumericIDs}, f.workload.RiderIDs):
		return fmt.Errorf("--rider-ids is %q, expected prefixed, uuid or number", f.workload.RiderIDs)
	case f.target.SenderCount < 1:
		return fmt.Errorf("--senders is %d, expected at least 1", f.target.SenderCount)
	case f.workload.BatchSize < 1:
		return fmt.Errorf("--batch-size is %d, expected at least 1", f.workload.BatchSize)
	}
	if f.mix != nil {
		if len(f.mix) != 3 || min(f.mix[0], f.mix[1], f.mix[2]) < 0 || !(f.mix[0]+f.mix[1]+f.mix[2] > 0) {
			return fmt.Errorf("--mix is %v, expected three numbers that are not negative and not all 0", f.mix)
		}
		f.workload.Mix = workload.Mix{Spans: f.mix[0], Logs: f.mix[1], Points: f.mix[2]}
	}
	f.target.DirectRouting, f.target.ReconnectAnywhere = f.routing == "direct", f.routing == "balancer"
	f.target.Paths = map[client.Signal]string{client.SignalTraces: f.tracesPath, client.SignalLogs: f.logsPath, client.SignalMetrics: f.metricsPath}
	if f.tokenFile != "" {
		if f.target.Token, err = client.ReadTokenFile(f.tokenFile); err != nil {
			return err
		}
	}
	if f.clusterFile != "" {
		if err := f.readClusterFile(); err != nil {
			return err
		}
	}
	switch {
	case f.protocol == "http":
		f.target.GRPCAddresses = nil
	case len(f.target.GRPCAddresses) > 0:
	case len(f.target.URLs) == 1 && f.target.URLs[0] == client.DefaultURL:
		f.target.GRPCAddresses = []string{defaultGRPCAddress}
	default:
		return errors.New("--protocol grpc with --url needs --grpc-address")
	}
	return nil
}

func (f *commonFlags) readClusterFile() error {
	description, err := devcluster.Read(f.clusterFile)
	if err != nil {
		return err
	}
	var pids []int
	f.target.URLs, f.target.GRPCAddresses = nil, nil
	for _, node := range description.Nodes {
		pids = append(pids, node.PID)
		if node.HTTPURL != "" {
			f.target.URLs = append(f.target.URLs, node.HTTPURL)
		}
		if node.GRPCAddress != "" {
			f.target.GRPCAddresses = append(f.target.GRPCAddresses, node.GRPCAddress)
		}
	}
	if f.pids == nil {
		f.pids = pids
	}
	return nil
}
