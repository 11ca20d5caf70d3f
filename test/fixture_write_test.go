package test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var writesFixture = flag.Bool("fixture.write", false, "replace "+fixturePath+" with a cluster that the current code writes")

// writeFixture replaces the archive at fixturePath.
func writeFixture(t *testing.T) {
	directory := t.TempDir()
	// The subtest ends, and so releases its ports, before the fixture is opened.
	if !t.Run("write", func(t *testing.T) {
		encoded, err := json.MarshalIndent(fillFixtureCluster(t, startFixtureCluster(t, directory, fixtureBasePort)), "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, fixtureManifestName), encoded, 0o600))
	}) {
		t.FailNow()
	}
	names := []string{fixtureManifestName, "secret", "shape.json"}
	for index := range fixtureNodeCount {
		names = append(names, fmt.Sprint("n", index+1))
	}
	writeArchive(t, fixturePath, directory, names)
}

// fillFixtureCluster leaves records in storage, in the spill and in the log, and kills cluster.
func fillFixtureCluster(t *testing.T, cluster *harness.Cluster) *fixtureManifest {
	entry, collectors, storage := cluster.Nodes[0], cluster.Nodes[:3], cluster.Nodes[3:]
	manifest := &fixtureManifest{ReceiptKey: harness.Retry(t, entry.Client.GetReceiptKey)}
	sendStage := func(stage string) {
		for _, signal := range allSignals {
			batch := newRiderBatch(t, stage, signal)
			manifest.Batches = append(manifest.Batches, fixtureBatch{batch, sendBatch(t, entry, batch)})
		}
	}

	url, credentialsDirectory := restartSecured(cluster.Nodes[fixtureNodeCount-1])
	adminToken, err := client.ReadTokenFile(filepath.Join(credentialsDirectory, "admin.token"))
	require.NoError(t, err)
	admin := newTokenClient(t, url, credentialsDirectory, adminToken)
	waitUntilTokenIsAccepted(t, admin)
	var valid, revoked struct{ ID, Token string }
	for name, created := range map[string]any{"valid": &valid, "revoked": &revoked} {
		require.NoError(t, admin.DoJSON(t.Context(), http.MethodPost, "/api/v1/tokens", map[string]any{"name": name, "scopes": []string{"admin"}}, created))
	}
	require.NoError(t, admin.DoJSON(t.Context(), http.MethodDelete, "/api/v1/tokens/"+revoked.ID, nil, nil))
	manifest.ValidToken, manifest.RevokedToken = valid.Token, revoked.Token

	manifest.Rules = harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{
			Keys:    []client.KeyRule{{Key: "user.id", Aliases: []string{fixtureAlias}}},
			Markers: []client.Marker{{Key: "user.id", Kind: "after", Text: "/riders/"}},
		})
	}).Rules
	sendStage("stored")
	// The completion also proves that storage holds the batches.
	manifest.CompletedErasureID = fileErasure(t, entry, completedRider)
	waitUntilErased(t, entry, manifest.CompletedErasureID)
	manifest.Receipt = getVerifiedReceipt(t, entry, manifest.CompletedErasureID, manifest.ReceiptKey)
	selection := client.Selection{Signal: "traces", Filters: []client.Filter{{Key: "user.id", Op: "eq", Value: keptRider}}}
	manifest.Export = downloadExport(t, entry, createExport(t, entry, client.ExportRequest{Selection: selection}), t.TempDir(), nil)
	harness.WaitUntil(t, "the revocation is cached", func() error {
		_, err := os.Stat(filepath.Join(cluster.Nodes[fixtureNodeCount-1].DataDirectory, "revocations"))
		return err
	})

	// A restart writes the state of the control group, which is so far only in its log, to a table.
	for _, node := range collectors {
		node.Stop()
		node.Restart()
	}
	for _, node := range storage {
		node.Pause()
	}
	sendStage("spilled")
	manifest.BlockedErasureID = fileErasure(t, entry, blockedRider)
	// Each collector has then built and scrubbed its spill, and truncated its log.
	waitUntilBlockedOnlyBy(t, entry, manifest.BlockedErasureID, storage)
	waitForSpill(t, collectors, func(smallest, _ int64) bool { return smallest > 0 })
	sendStage("logged")
	manifest.DropCount = harness.Retry(t, func(ctx context.Context) (uint64, error) {
		return entry.Client.GetDroppedRecordCount(ctx, manifest.CompletedErasureID)
	})
	cluster.KillAll()
	return manifest
}

// writeArchive writes the files and directory trees names of directory to a gzipped tar file at path.
func writeArchive(t *testing.T, path, directory string, names []string) {
	t.Helper()
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	archive, source := tar.NewWriter(compressor), os.DirFS(directory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		require.NoError(t, fs.WalkDir(source, name, func(name string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.IsDir() {
				return archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: 0o700})
			}
			content, err := fs.ReadFile(source, name)
			if err == nil {
				err = archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))})
			}
			if err == nil {
				_, err = archive.Write(content)
			}
			return err
		}))
	}
	require.NoError(t, errors.Join(archive.Close(), compressor.Close()))
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o644))
}

// extractArchive writes the content of the output of writeArchive into directory.
func extractArchive(t *testing.T, path, directory string) {
	t.Helper()
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	archive := tar.NewReader(decompressor)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		require.NoError(t, err)
		target := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.Mkdir(target, 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(target, content, 0o600))
	}
}
