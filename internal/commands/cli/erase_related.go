package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
)

// requireRiderServices returns a usage error for flag unless a service is declared as used by riders alone.
func requireRiderServices(ctx context.Context, apiClient *client.Client, flag string) error {
	list, err := apiClient.ListRiderServices(ctx)
	if err != nil || len(list.Services) > 0 {
		return err
	}
	return newUsageError(`%s takes identifiers only from services that riders alone use, and none is declared: in any other, the device `+
		`beside a rider's ID can be a driver's. Run "tombline rider-services declare NAME", or list the identifiers with `+
		`"tombline erase KEY=VALUE --dry-run" and name those to erase. Nothing was erased`, flag)
}

// splitRelated returns the related identifiers of row that are the person's alone, and the others.
func splitRelated(row *client.ErasureFileRow) (unshared []client.Subject, excluded []client.RelatedIdentifier) {
	for _, related := range row.Related {
		if related.Sharing == client.SharingNone {
			unshared = append(unshared, related.Subject)
		} else {
			excluded = append(excluded, related)
		}
	}
	return unshared, excluded
}

// printRelated prints a table of identifiers, which omittedCount unchecked ones follow.
func printRelated(output io.Writer, identifiers []client.RelatedIdentifier, omittedCount int) error {
	rows := newTable(output, "KEY", "VALUE", "OTHER RECORDS", "WITH SOMEONE ELSE")
	for _, related := range identifiers {
		sharing := cmp.Or(map[string]string{client.SharingNone: "no", client.SharingOthers: "yes"}[related.Sharing], related.Sharing)
		if len(related.UndeclaredServices) > 0 {
			sharing += " (not a rider service: " + strings.Join(related.UndeclaredServices, ", ") + ")"
		}
		key := related.Key
		if related.Attribute != "" {
			key += " (as " + related.Attribute + ")"
		}
		rows.addRow(key, related.Value, formatCount(related.OtherRecordCount), sharing)
	}
	err := rows.flush()
	if omittedCount > 0 {
		fmt.Fprintf(output, "... and %s more, which were not checked\n", formatCount(omittedCount))
	}
	return err
}

// printRelatedOfDryRun prints the related identifiers of row, and how to erase them.
func printRelatedOfDryRun(output io.Writer, row *client.ErasureFileRow) error {
	fmt.Fprintln(output, "\nThese identifiers occur in those records. Their other records stay, and nothing will tie them to the person.")
	err := printRelated(output, row.Related, row.OmittedRelatedCount)
	unshared, excluded := splitRelated(row)
	if len(unshared) > 0 {
		fmt.Fprintln(output, "Pass --include-related to erase those that occur with nobody else too.")
	}
	if len(excluded) > 0 {
		fmt.Fprintln(output, "To erase one that you know to be the person's, add it as KEY=VALUE.")
	}
	if slices.ContainsFunc(excluded, func(related client.RelatedIdentifier) bool { return len(related.UndeclaredServices) > 0 }) {
		fmt.Fprintln(output, `If only riders use a service, "tombline rider-services declare NAME" lets --include-related take its identifiers.`)
	}
	return err
}

// selectRelated returns the subjects that --include-related adds to row, and prints the others to messages.
func selectRelated(messages io.Writer, row *client.ErasureFileRow) ([]client.Subject, error) {
	unshared, excluded := splitRelated(row)
	fmt.Fprintf(messages, "Related identifiers included: %d of %d.\n", len(unshared), len(row.Related)+row.OmittedRelatedCount)
	if len(excluded) == 0 {
		return unshared, nil
	}
	fmt.Fprintln(messages, "These are not included. If one is the person's, erase it as KEY=VALUE.")
	return unshared, printRelated(messages, excluded, row.OmittedRelatedCount)
}

// writeRelated writes a JSON Lines file with a request for each row that has related identifiers of its own, and prints the others.
func (j *fileJob) writeRelated(path string) error {
	var content bytes.Buffer
	var writtenCount, totalCount int
	for _, result := range j.results {
		if result.DuplicateOfLine != 0 {
			continue
		}
		unshared, excluded := splitRelated(&result)
		writtenCount, totalCount = writtenCount+len(unshared), totalCount+len(result.Related)+result.OmittedRelatedCount
		if len(unshared) > 0 {
			_ = json.NewEncoder(&content).Encode(client.ErasureRequest{Subjects: unshared, Reference: result.Reference, Literal: true}) // It holds only strings.
		}
		if len(excluded) > 0 {
			fmt.Fprintf(j.messages, "Not included for line %d:\n", result.Line)
			if err := printRelated(j.messages, excluded, result.OmittedRelatedCount); err != nil {
				return err
			}
		}
	}
	fmt.Fprintf(j.messages, "Related identifiers: %s, of which %s occur with nobody else and go to %s. Erase that file too, and then delete it.\n",
		formatCount(totalCount), formatCount(writtenCount), path)
	return os.WriteFile(path, content.Bytes(), 0o600)
}
