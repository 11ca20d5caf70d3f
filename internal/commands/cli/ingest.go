package cli

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

const (
	ingestExample = `  tombline ingest top
  tombline ingest limit edge-gateways 50000
  tombline ingest drop debug-exporter
  tombline ingest rules
  tombline ingest lift-limit edge-gateways
  tombline ingest lift-drop debug-exporter`
	// maxTrafficItemCount is the most services and tokens that the API lists.
	maxTrafficItemCount = 1000
	unnamedDigest       = "0000000000000000"
)

func newIngestCommand() *cobra.Command {
	command := newGroupCommand("ingest", "Show who sends, limit a token or drop a service; needs the scope admin", ingestExample)
	options := addClientFlags(command)
	addCommand := func(use, short string, run func(*cobra.Command, *client.Client, []string) (*client.IngestRules, error)) *cobra.Command {
		subcommand := &cobra.Command{Use: use, Short: short, Example: ingestExample, Args: requireArguments}
		subcommand.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			if slices.Contains(arguments, "") {
				return newUsageError("an argument is empty, expected: %s", use)
			}
			rules, err := run(command, apiClient, arguments)
			if err != nil {
				return err
			}
			return printIngestRules(command, options, rules)
		})
		command.AddCommand(subcommand)
		return subcommand
	}
	command.AddCommand(newIngestTopCommand(options))
	addCommand("rules", "Show the limits of tokens and the dropped services", func(command *cobra.Command, apiClient *client.Client, _ []string) (*client.IngestRules, error) {
		return apiClient.GetIngestRules(command.Context())
	})
	addCommand("limit TOKEN_NAME RECORDS_PER_SECOND", "Limit the rate of a token in the whole cluster; its senders retry the excess", limitToken)
	addCommand("lift-limit TOKEN_NAME", "Remove the limit of a token", liftTokenLimit)
	dropCommand := addCommand("drop SERVICE", "Drop the arriving records of a service; its senders do not retry them", dropService)
	dropCommand.Long = `Drop the records of a service that arrive from now on. They are lost: its senders get a partial success and do not retry them.

SERVICE is an exact service.name, or with --digest the digest that "tombline ingest top" and the metrics show.`
	dropCommand.Flags().Bool("digest", false, "SERVICE is a digest")
	addCommand("lift-drop SERVICE", "Store the records of a service again; SERVICE is its name or its digest", liftServiceDrop)
	return command
}

func limitToken(command *cobra.Command, apiClient *client.Client, arguments []string) (*client.IngestRules, error) {
	recordsPerSecond, err := strconv.ParseUint(arguments[1], 10, 64)
	if err != nil {
		return nil, newUsageError("RECORDS_PER_SECOND is %q, expected a positive integer such as 50000", arguments[1])
	}
	rules, err := apiClient.LimitToken(command.Context(), client.TokenLimitRequest{Name: arguments[0], RecordsPerSecond: recordsPerSecond})
	if err == nil {
		warnUnlessSending(command, apiClient, func(traffic *client.IngestTraffic) bool {
			return slices.ContainsFunc(traffic.Tokens, func(token client.TokenTraffic) bool { return token.Name == arguments[0] })
		})
	}
	return rules, err
}

func dropService(command *cobra.Command, apiClient *client.Client, arguments []string) (*client.IngestRules, error) {
	request := client.ServiceDropRequest{Name: arguments[0]}
	if isDigest, _ := command.Flags().GetBool("digest"); isDigest {
		request = client.ServiceDropRequest{Digest: arguments[0]}
	}
	rules, err := apiClient.DropService(command.Context(), request)
	if err == nil {
		warnUnlessSending(command, apiClient, func(traffic *client.IngestTraffic) bool {
			return slices.ContainsFunc(traffic.Services, func(service client.ServiceTraffic) bool {
				return service.Name == arguments[0] || service.Digest == request.Digest
			})
		})
	}
	return rules, err
}

// warnUnlessSending points out a likely misspelling: a rule can precede its sender, so the API takes any name.
func warnUnlessSending(command *cobra.Command, apiClient *client.Client, isListed func(*client.IngestTraffic) bool) {
	if traffic, err := apiClient.GetIngestTraffic(command.Context(), maxTrafficItemCount); err == nil && !isListed(traffic) {
		fmt.Fprintln(command.ErrOrStderr(), `Warning: the rule is set, but "tombline ingest top" shows no recent traffic under that name. Check its spelling.`)
	}
}

// liftTokenLimit, like liftServiceDrop, fails for a name without a rule: a misspelling would otherwise leave the rule in force.
func liftTokenLimit(command *cobra.Command, apiClient *client.Client, arguments []string) (*client.IngestRules, error) {
	rules, err := apiClient.GetIngestRules(command.Context())
	if err != nil {
		return nil, err
	}
	for _, limit := range rules.TokenLimits {
		if limit.Name == arguments[0] {
			return apiClient.LiftTokenLimit(command.Context(), limit.Digest)
		}
	}
	return nil, fmt.Errorf(`no limit has the token name %q: see "tombline ingest rules"`, arguments[0])
}

func liftServiceDrop(command *cobra.Command, apiClient *client.Client, arguments []string) (*client.IngestRules, error) {
	rules, err := apiClient.GetIngestRules(command.Context())
	if err != nil {
		return nil, err
	}
	for _, drop := range rules.ServiceDrops {
		if drop.Name == arguments[0] || drop.Digest == arguments[0] {
			return apiClient.LiftServiceDrop(command.Context(), drop.Digest)
		}
	}
	return nil, fmt.Errorf(`no drop has the name or digest %q: see "tombline ingest rules", and give the digest if that shows no name`, arguments[0])
}

func formatServiceName(name, digest string) string {
	if digest == unnamedDigest {
		return "(no service.name)"
	}
	return cmp.Or(name, "(name not available)")
}

func printIngestRules(command *cobra.Command, options *clientOptions, rules *client.IngestRules) error {
	if options.json || len(rules.TokenLimits)+len(rules.ServiceDrops) == 0 {
		return printResult(command, options, rules, "No token is limited, and no service is dropped.")
	}
	rows := newTable(command.OutOrStdout(), "RULE", "NAME", "RECORDS/S", "DIGEST", "SET BY", "SET AT")
	for _, limit := range rules.TokenLimits {
		rows.addRow("token limit", limit.Name, formatCount(limit.RecordsPerSecond), limit.Digest, limit.SetBy, limit.SetAt.Format(time.RFC3339))
	}
	for _, drop := range rules.ServiceDrops {
		rows.addRow("service drop", formatServiceName(drop.Name, drop.Digest), "", drop.Digest, drop.SetBy, drop.SetAt.Format(time.RFC3339))
	}
	return rows.flush()
}

func newIngestTopCommand(options *clientOptions) *cobra.Command {
	command := &cobra.Command{Use: "top", Short: "Show the services and tokens that have sent most in the last seconds", Example: ingestExample, Args: cobra.NoArgs}
	limit := command.Flags().Int("limit", 20, "how many services, and how many tokens, up to 1000")
	command.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		traffic, err := apiClient.GetIngestTraffic(command.Context(), *limit)
		if err != nil {
			return err
		}
		if traffic.MissingNodeCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: the rates lack the nodes that are down or have not responded: %d.\n", traffic.MissingNodeCount)
		}
		if options.json || len(traffic.Services)+len(traffic.Tokens) == 0 {
			return printResult(command, options, traffic, "Nothing has arrived in the last seconds.")
		}
		return printIngestTraffic(command, traffic)
	})
	return command
}

// formatRate keeps the decimals of a rate below 10.
func formatRate(rate float64) string {
	if rate < 10 {
		return strconv.FormatFloat(rate, 'f', -1, 64)
	}
	return formatCount(int64(math.Round(rate)))
}

func printIngestTraffic(command *cobra.Command, traffic *client.IngestTraffic) error {
	const otherName = "(all others)"
	output := command.OutOrStdout()
	fmt.Fprintln(output, "Records a second, by service:")
	rows := newTable(output, "SERVICE", "DIGEST", "STORED", "DUPLICATE", "ERASED", "DROPPED")
	traffic.OtherServices.Name, traffic.OtherTokens.Name = otherName, otherName
	for _, service := range append(traffic.Services, traffic.OtherServices) {
		if records := service.RecordsPerSecond; records != (client.RecordRates{}) {
			rows.addRow(formatServiceName(service.Name, service.Digest), service.Digest,
				formatRate(records.Stored), formatRate(records.Duplicate), formatRate(records.Erased), formatRate(records.Dropped))
		}
	}
	if err := rows.flush(); err != nil {
		return err
	}
	fmt.Fprintln(output, "\nRecords, bytes and requests a second, by token:")
	rows = newTable(output, "TOKEN", "DIGEST", "STORED", "DUPLICATE", "REJECTED", "BYTES", "ACCEPTED REQ", "LIMITED REQ", "UNAVAILABLE REQ", "INVALID REQ")
	for _, token := range append(traffic.Tokens, traffic.OtherTokens) {
		if records, requests := token.RecordsPerSecond, token.RequestsPerSecond; requests != (client.RequestRates{}) {
			rejected := math.Round(100*(records.Erased+records.Dropped+records.Malformed)) / 100
			rows.addRow(token.Name, token.Digest, formatRate(records.Stored), formatRate(records.Duplicate), formatRate(rejected), formatBytes(int64(token.BytesPerSecond)),
				formatRate(requests.Accepted), formatRate(requests.Limited), formatRate(requests.Unavailable), formatRate(requests.Invalid))
		}
	}
	return rows.flush()
}
