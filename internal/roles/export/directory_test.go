package export_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func listFileNames(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestDownloadRefusesTheDirectoryOfAnotherExport(t *testing.T) {
	c, directory := newTestCluster(t, generateRows(t, workload.Config{Seed: 1, Mix: workload.Mix{Spans: 1}}, 1)), t.TempDir()
	firstID := c.createExport("traces", client.FormatOTLPJSON, 100)
	c.checkDownload(firstID, directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.parquet"), nil, 0o600))
	expected := listFileNames(t, directory)
	_, err := c.client.DownloadExport(t.Context(), c.createExport("traces", client.FormatParquet, 100), directory, client.DownloadOptions{})
	if actual := listFileNames(t, directory); !errors.Is(err, client.ErrOtherExport) || !slices.Equal(actual, expected) {
		t.Fatalf("DownloadExport = %v and leaves %q, expected %v and %q", err, actual, client.ErrOtherExport, expected)
	}
	require.NoError(t, client.CheckExportDirectory(directory, firstID))
}

func TestDownloadOfAnEndedExportDeletesWithdrawnFiles(t *testing.T) {
	c, directory := newTestCluster(t, generateRows(t, workload.Config{Seed: 1, Mix: workload.Mix{Spans: 1}}, 1)), t.TempDir()
	id := c.createExport("traces", client.FormatOTLPJSON, 50)
	c.checkDownload(id, directory)
	expected := listFileNames(t, directory)
	c.fileErasure(c.listRiders()[0])
	c.waitForCompletion()
	deleted, err := c.client.DeleteExport(t.Context(), id)
	if require.NoError(t, err); len(deleted.WithdrawnDownloads) == 0 {
		t.Fatal("withdrawn_downloads is empty, expected a part")
	}
	for _, download := range deleted.WithdrawnDownloads {
		index := slices.Index(expected, client.GetWithdrawnFileName(deleted, download))
		expected = slices.Delete(expected, index, index+1)
	}
	_, err = c.client.DownloadExport(t.Context(), id, directory, client.DownloadOptions{})
	if actual := listFileNames(t, directory); !errors.Is(err, client.ErrExportEnded) || !slices.Equal(actual, expected) {
		t.Fatalf("DownloadExport = %v and leaves %q, expected %v and %q", err, actual, client.ErrExportEnded, expected)
	}
}
