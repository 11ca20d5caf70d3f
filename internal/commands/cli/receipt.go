package cli

import (
	"encoding/json"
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
		newReceiptVerifyCommand(options),
	)
	return command
}

func newReceiptVerifyCommand(options *clientOptions) *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use:   "verify FILE --key-file KEY_FILE",
		Short: "Check the signature of a receipt without a cluster, and print its content",
		Long: `Check the signature of a receipt without a cluster, and print its content. The exit code is 1 if it is invalid.

KEY_FILE is the output of "tombline receipt key". Anyone can sign a receipt with a key of their own,
so take the key from the cluster and not from whoever hands over the receipt.`,
		Example: receiptExample,
		Args:    requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if keyFile == "" {
				return newUsageError(`--key-file is missing: save the output of "tombline receipt key" and pass that file`)
			}
			var key client.ReceiptKey
			if err := readJSONFile(command, keyFile, &key); err != nil {
				return err
			}
			var signed client.SignedReceipt
			if err := readJSONFile(command, arguments[0], &signed); err != nil {
				return err
			}
			receipt, err := signed.Verify(key.PublicKey)
			if err != nil {
				return fmt.Errorf("%s is not a valid receipt: %w", arguments[0], err)
			}
			if options.json {
				return printJSON(command.OutOrStdout(), map[string]any{"valid": true, "receipt": receipt})
			}
			return printReceipt(command.OutOrStdout(), receipt)
		},
	}
	command.Flags().StringVar(&keyFile, "key-file", "", "file with the trusted public key of the cluster")
	return command
}

func readJSONFile(command *cobra.Command, path string, value any) error {
	content, err := readInputFile(command, path)
	if err != nil {
		return err
	}
	text, err := codec.DecodeText(content)
	if err == nil {
		err = json.Unmarshal([]byte(text), value)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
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
	fields.addRow("Rule version:", receipt.RuleVersion)
	if receipt.LinkedSince != nil {
		fields.addRow("Linked since:", receipt.LinkedSince.Format(time.RFC3339))
		fields.addRow("Late links:", receipt.LateLinks)
	}
	fields.addRow("Consumers:", strings.Join(consumers, ", "))
	for _, disk := range receipt.AttestedDisks {
		fields.addRow("Attested disk:", fmt.Sprintf("%s (%s), by %s at %s", disk.Node, disk.NodeID, disk.AttestedBy, disk.AttestedAt.Format(time.RFC3339)))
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
