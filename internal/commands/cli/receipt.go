package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
)

const receiptExample = `  tombline receipt key > receipt-key.json
  tombline receipt get er-17-3fa9c1d2 > receipt.json
  tombline receipt download --since 2027-01-01 --until 2027-04-01 > receipts.jsonl
  tombline receipt verify receipt.json --key-file receipt-key.json`

func newReceiptCommand() *cobra.Command {
	command := newGroupCommand("receipt", "Fetch and verify the signed receipts of erasures", receiptExample)
	options := addClientFlags(command)
	newFetchCommand := func(use, description string, fetch func(*cobra.Command, *client.Client, []string) (any, error)) *cobra.Command {
		return &cobra.Command{Use: use, Short: description, Example: receiptExample, Args: requireArguments, RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			document, err := fetch(command, apiClient, arguments)
			if err != nil {
				return err
			}
			return printJSON(command.OutOrStdout(), document)
		})}
	}
	get := newFetchCommand("get ID", "Print the receipt of a completed erasure as JSON", func(command *cobra.Command, apiClient *client.Client, arguments []string) (any, error) {
		return apiClient.GetReceipt(command.Context(), arguments[0])
	})
	get.ValidArgsFunction = options.completeFromCluster(listErasureIDs)
	command.AddCommand(
		get,
		newFetchCommand("key", "Print the public key that verifies the receipts of the cluster", func(command *cobra.Command, apiClient *client.Client, _ []string) (any, error) {
			return apiClient.GetReceiptKey(command.Context())
		}),
		newReceiptDownloadCommand(options),
		newReceiptVerifyCommand(options),
	)
	return command
}

func newReceiptDownloadCommand(options *clientOptions) *cobra.Command {
	command := &cobra.Command{Use: "download", Short: "Print the receipts of a period, one on each line", Example: receiptExample, Args: cobra.NoArgs}
	parseFlags := addErasureFilterFlags(command)
	command.RunE = options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		filter, err := parseFlags()
		if err != nil {
			return err
		}
		return apiClient.DownloadReceipts(command.Context(), filter, command.OutOrStdout())
	})
	return command
}

func newReceiptVerifyCommand(options *clientOptions) *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use:   "verify FILE --key-file KEY_FILE",
		Short: "Check the signature of a receipt without a cluster, and print its content",
		Long: `Check the signature of a receipt without a cluster, and print its content. The exit code is 1 if it is invalid.
FILE may hold several receipts, as "tombline receipt download" prints them.

KEY_FILE is the output of "tombline receipt key". Anyone can sign a receipt with a key of their own,
so take the key from the cluster and not from whoever hands over the receipt.`,
		Example: receiptExample,
		Args:    requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if keyFile == "" {
				return newUsageError(`--key-file is missing: save the output of "tombline receipt key" and pass that file`)
			}
			var key client.ReceiptKey
			if err := readJSONFile(command, keyFile, func(value *client.ReceiptKey) error { key = *value; return nil }); err != nil {
				return err
			}
			// Nothing is printed unless every receipt is valid.
			var receipts []*client.Receipt
			if err := readJSONFile(command, arguments[0], func(signed *client.SignedReceipt) error {
				receipt, err := signed.Verify(key.PublicKey)
				if receipts = append(receipts, receipt); err != nil {
					return fmt.Errorf("%s is not a valid receipt: number %d: %w", arguments[0], len(receipts), err)
				}
				return nil
			}); err != nil {
				return err
			}
			return printReceipts(command, options, receipts)
		},
	}
	command.Flags().StringVar(&keyFile, "key-file", "", "file with the trusted public key of the cluster")
	return command
}

// readJSONFile visits each JSON value of the file at path, which must have at least one.
func readJSONFile[Value any](command *cobra.Command, path string, visit func(*Value) error) error {
	content, err := readInputFile(command, path)
	if err != nil {
		return err
	}
	text, err := codec.DecodeText(content)
	decoder := json.NewDecoder(strings.NewReader(text))
	for count := 0; err == nil; count++ {
		value := new(Value)
		if err = decoder.Decode(value); errors.Is(err, io.EOF) && count > 0 {
			return nil
		} else if err == nil {
			if err := visit(value); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("decode %s: %w", path, err)
}

func printReceipts(command *cobra.Command, options *clientOptions, receipts []*client.Receipt) (err error) {
	output := command.OutOrStdout()
	for index := 0; err == nil && index < len(receipts); index++ {
		if options.json {
			err = printJSON(output, map[string]any{"valid": true, "receipt": receipts[index]})
		} else if err = printReceipt(output, receipts[index]); len(receipts) > 1 {
			fmt.Fprintln(output)
		}
	}
	if len(receipts) > 1 {
		fmt.Fprintf(command.ErrOrStderr(), "All %s receipts are valid.\n", formatCount(len(receipts)))
	}
	return err
}

func describeDisk(disk client.AttestedDisk) string {
	fate := cmp.Or(disk.Fate, client.DiskDestroyed)
	switch {
	case disk.WasEncrypted == nil:
		return fate
	case *disk.WasEncrypted:
		return fate + ", encrypted"
	}
	return fate + ", not encrypted"
}

func printReceipt(output io.Writer, receipt *client.Receipt) error {
	var consumers []string
	for _, kind := range slices.Sorted(maps.Keys(receipt.Consumers)) {
		consumers = append(consumers, fmt.Sprintf("%s: %d", kind, receipt.Consumers[kind]))
	}
	fields := newTable(output)
	fields.addRow("Signature:", "valid")
	fields.addRow("Erasure:", receipt.ErasureID)
	fields.addRow("Reference:", receipt.Reference)
	fields.addRow("Requested:", receipt.RequestedAt.Format(time.RFC3339))
	fields.addRow("Completed:", receipt.CompletedAt.Format(time.RFC3339))
	fields.addRow("Subject keys:", strings.Join(receipt.SubjectKeys, ", "))
	addRemovedRecords(fields, receipt.RemovedRecords)
	fields.addRow("Rule version:", receipt.RuleVersion)
	if receipt.LinkedSince != nil {
		fields.addRow("Linked since:", receipt.LinkedSince.Format(time.RFC3339))
		fields.addRow("Late links:", receipt.LateLinks)
	}
	if !receipt.LinksLostAt.IsZero() {
		fields.addRow("Links lost:", "linked records that arrived before "+receipt.LinksLostAt.Format(time.RFC3339)+" may have stayed")
	}
	if !receipt.DownloadsLostAt.IsZero() {
		fields.addRow("Downloads lost:", "exports that were downloaded before "+receipt.DownloadsLostAt.Format(time.RFC3339)+" may be missing from this receipt")
	}
	if !receipt.ControllersRecoveredAt.IsZero() {
		fields.addRow("Recovery:", "a node that only the controllers before "+receipt.ControllersRecoveredAt.Format(time.RFC3339)+" knew may have kept records")
	}
	fields.addRow("Consumers:", strings.Join(consumers, ", "))
	for _, disk := range receipt.AttestedDisks {
		fields.addRow("Attested disk:", fmt.Sprintf("%s (%s), %s, by %s at %s", disk.Node, disk.NodeID, describeDisk(disk), disk.AttestedBy, disk.AttestedAt.Format(time.RFC3339)))
		if disk.Confirmation != "" {
			fields.addRow("Confirmation:", disk.Confirmation)
		}
	}
	addExports := func(label string, exports []client.DownloadedExport) {
		for _, export := range exports {
			fields.addRow(label, fmt.Sprintf("%s, by %s at %s", export.ExportID, export.Caller, export.DownloadedAt.Format(time.RFC3339)))
		}
	}
	addExports("Downloaded export:", receipt.DownloadedExports)
	addExports("Unchecked export:", receipt.UncheckedExports)
	return fields.flush()
}
