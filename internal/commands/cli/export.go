package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

const outputFlagUsage = "directory for the parts (default export-ID)"

func newExportCommand() *cobra.Command {
	var (
		request         client.ExportRequest
		outputDirectory string
		noWait          bool
	)
	command := &cobra.Command{
		Use:   "export [FILTER...]",
		Short: "Export records to Parquet or OTLP JSON files",
		Long: `Export the matching records and download them as one consistent revision.

Each part is verified against its SHA-256. When an erasure withdraws a part
during the download, its local copy is deleted and only its replacement is
fetched. A directory with parts of another export is refused. The cluster keeps
the export for 24 hours, or until it is deleted.

` + filterSyntax,
		Example: `  tombline export --since 1h service.name=payments --output payments
  duckdb -c "SELECT name, count(*) FROM 'payments/*.parquet' GROUP BY 1"
  tombline export --signal logs --format otlp_json --no-wait
  tombline export download ID --output logs`,
		Args: refuseMistypedSubcommand,
	}
	options, selection := addClientFlags(command), addSelectionFlags(command)
	flags := command.Flags()
	flags.StringVar(&request.Format, "format", client.FormatParquet, "parquet or otlp_json")
	flags.IntVar(&request.RowsPerSecond, "rows-per-second", 0, "limit on the rate at which the cluster writes the export (default none)")
	flags.IntVar(&request.RowsPerPart, "rows-per-part", 0, "intended size of a part (default 125000)")
	flags.StringVarP(&outputDirectory, "output", "o", "", outputFlagUsage)
	flags.BoolVar(&noWait, "no-wait", false, "start the export, print its status and download nothing")
	completeFlag(command, "format", client.FormatParquet, client.FormatOTLPJSON)
	command.MarkFlagsMutuallyExclusive("output", "no-wait")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Selection, err = selection.parse(arguments); err != nil {
			return err
		}
		apiClient, err := options.newClient()
		if err != nil {
			return err
		}
		if outputDirectory != "" {
			if err := client.CheckExportDirectory(outputDirectory, ""); err != nil {
				return err
			}
		}
		export, err := apiClient.CreateExport(command.Context(), request)
		if err != nil {
			return err
		}
		if noWait {
			return printExport(command.OutOrStdout(), options, export)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Started export %s.\n", export.ID)
		return downloadExport(command, options, apiClient, export.ID, outputDirectory)
	}

	download := newExportSubcommand(options, "download ID", "Download an export, or bring an earlier download up to date", "download 01a2f17a7bbd283cfbb37d5ec057 --output logs",
		func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			return downloadExport(command, options, apiClient, arguments[0], outputDirectory)
		})
	download.Flags().StringVarP(&outputDirectory, "output", "o", "", outputFlagUsage)
	command.AddCommand(
		download,
		newExportSubcommand(options, "status ID", "Show the state and the parts of an export", "status 01a2f17a7bbd283cfbb37d5ec057 --json",
			func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
				export, err := apiClient.GetExport(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				return printExport(command.OutOrStdout(), options, export)
			}),
		newExportSubcommand(options, "delete ID", "Destroy the files of an export in the cluster", "delete 01a2f17a7bbd283cfbb37d5ec057",
			func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
				export, err := apiClient.DeleteExport(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				return printExport(command.OutOrStdout(), options, export)
			}),
		newExportSubcommand(options, "list", "List the exports, newest first", "list",
			func(command *cobra.Command, apiClient *client.Client, _ []string) error {
				return listExports(command, options, apiClient)
			}),
	)
	return command
}

func newExportSubcommand(options *clientOptions, use, short, example string, run func(*cobra.Command, *client.Client, []string) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Example: "  tombline export " + example, Args: requireArguments, RunE: options.withClient(run)}
	if strings.HasSuffix(use, " ID") {
		command.ValidArgsFunction = options.completeFromCluster(listExportIDs)
	}
	return command
}

func downloadExport(command *cobra.Command, options *clientOptions, apiClient *client.Client, id, directory string) error {
	directory = cmp.Or(directory, "export-"+filepath.Base(id))
	writing, downloading := newProgressBar(command.ErrOrStderr(), "Writing rows"), newProgressBar(command.ErrOrStderr(), "Downloading bytes")
	isWaiting := false
	export, err := apiClient.DownloadExport(command.Context(), id, directory, client.DownloadOptions{
		OnStatus: func(export *client.Export) {
			if export.State == client.ExportRunning && export.Reason != "" && !isWaiting {
				fmt.Fprintf(command.ErrOrStderr(), "\nThe export is delayed: %s\n", export.Reason)
			}
			isWaiting = export.Reason != ""
			if export.State == client.ExportRunning && export.WithdrawnRevisionCount == 0 {
				writing.update(export.RowCount, export.EstimatedRowCount)
			}
		},
		OnProgress: downloading.update,
	})
	writing.finish()
	downloading.finish()
	if errors.Is(err, client.ErrExportEnded) {
		err = fmt.Errorf("%w\nThe parts that an erasure had withdrawn by then are not in %s. Any others there follow no later erasure", err, directory)
	}
	switch {
	case errors.Is(err, client.ErrExportEnded) && export.State == client.ExportExpired:
		return &exitError{code: exitNotFound, err: err}
	case err != nil:
		return err
	case options.json:
		return printJSON(command.OutOrStdout(), struct {
			*client.Export
			Directory string `json:"directory"`
		}{export, directory})
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Stored revision %d of export %s in %s: %s rows, %d parts, %s.\n",
		export.Revision, export.ID, directory, formatCount(export.RowCount), len(export.Parts), formatBytes(export.SizeBytes))
	return err
}

func printExportTable(output io.Writer, exports []client.Export) error {
	table := newTable(output, "ID", "STATE", "SIGNAL", "SINCE", "UNTIL", "FORMAT", "REVISION", "ROWS", "SIZE", "NODE", "CREATED", "BY", "REASON")
	formatBound := func(bound time.Time) string {
		if bound.IsZero() {
			return ""
		}
		return bound.Format(time.RFC3339)
	}
	for _, export := range exports {
		table.addRow(export.ID, export.State, export.Signal, formatBound(export.Start), formatBound(export.End), export.Format, export.Revision, formatCount(export.RowCount),
			formatBytes(export.SizeBytes), export.Node, formatRelativeTime(export.CreatedAt, time.Now()), export.CreatedBy, export.Reason)
	}
	return table.flush()
}

func printExport(output io.Writer, options *clientOptions, export *client.Export) error {
	if options.json {
		return printJSON(output, export)
	}
	if err := printExportTable(output, []client.Export{*export}); err != nil {
		return err
	}
	for _, download := range export.WithdrawnDownloads {
		fmt.Fprintf(output, "An erasure withdrew %s, which %s had downloaded: delete every copy. This command names it %s.\n",
			download.FileName, strings.Join(download.Callers, ", "), client.GetWithdrawnFileName(export, download))
	}
	for _, download := range export.UncheckedDownloads {
		fmt.Fprintf(output, "Erasures no longer check %s, which %s had downloaded: delete every copy if a receipt names this export.\n",
			download.FileName, strings.Join(download.Callers, ", "))
	}
	if len(export.Parts) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	table := newTable(output, "PART", "ROWS", "SIZE")
	for _, part := range export.Parts {
		table.addRow(part.URL, formatCount(part.RowCount), formatBytes(part.SizeBytes))
	}
	return table.flush()
}

func listExports(command *cobra.Command, options *clientOptions, apiClient *client.Client) error {
	all := client.ExportList{Exports: []client.Export{}}
	for cursor := new(""); cursor != nil; {
		page, err := apiClient.ListExports(command.Context(), *cursor)
		if err != nil {
			return err
		}
		all.Exports, cursor = append(all.Exports, page.Exports...), page.NextCursor
	}
	if options.json {
		return printJSON(command.OutOrStdout(), all)
	}
	return printExportTable(command.OutOrStdout(), all.Exports)
}
