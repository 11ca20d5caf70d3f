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
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const frequentRounds = "cut_interval: 100ms\nregroup_interval: 100ms\nregroup_delay: 0s\n"

var writesFixture = flag.Bool("fixture.write", false, "replace "+version5Fixture.path+" with a cluster that the current code writes")

// writeFixture replaces the archive at version5Fixture.path.
func writeFixture(t *testing.T) {
	directory := t.TempDir()
	// The subtest ends, and so releases its ports, before the fixture is opened.
	if !t.Run("write", func(t *testing.T) {
		encoded, err := json.MarshalIndent(fillFixtureCluster(t, startFixtureCluster(t, directory, version5Fixture.basePort)), "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, fixtureManifestName), encoded, 0o600))
	}) {
		t.FailNow()
	}
	names := []string{fixtureManifestName, "secret", "secret.used", "shape.json", fixtureBackupName, fixtureBufferName}
	for index := range fixtureNodeCount {
		names = append(names, fmt.Sprint("n", index+1))
	}
	writeArchive(t, version5Fixture.path, directory, names)
}

// fillFixtureCluster leaves records in shards, in storage replicas, in the spill and in the log, and kills cluster.
func fillFixtureCluster(t *testing.T, cluster *harness.Cluster) *fixtureManifest {
	entry, collectors, storage := cluster.Nodes[0], cluster.Nodes[:3], cluster.Nodes[3:]
	manifest := &fixtureManifest{ReceiptKey: harness.Retry(t, entry.Client.GetReceiptKey)}
	sendStage := func(stage string) {
		for _, signal := range allSignals {
			batch := newRiderBatch(t, stage, signal)
			manifest.Batches = append(manifest.Batches, fixtureBatch{batch, sendBatch(t, entry, batch)})
		}
	}

	devCommand := slices.Clone(cluster.Nodes[fixtureNodeCount-1].Command)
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
	harness.WaitUntil(t, "the revocation is cached", func() error {
		_, err := os.Stat(filepath.Join(cluster.Nodes[fixtureNodeCount-1].DataDirectory, "revocations"))
		return err
	})
	cluster.Nodes[fixtureNodeCount-1].Command = devCommand

	expireFirstWindow(t, cluster)
	manifest.Version3.addForkedHistory(t, cluster, manifest.ReceiptKey)
	skipSequences(t, cluster)

	manifest.Rules = harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{
			Keys:    []client.KeyRule{{Key: "user.id", Aliases: []string{fixtureAlias}}, {Key: patternKey, ValuePattern: "[0-9]{8}"}},
			Markers: []client.Marker{{Key: "user.id", Kind: "after", Text: "/riders/"}},

			ExemptKeys: []string{"trip.id"}, OtherPartyKeys: []string{"driver.id"},
		})
	}).Rules
	generator, richRecordCount := workload.New(workload.Config{Seed: 1, BatchSize: 60, Profile: workload.Rich, Mix: workload.Mix{Spans: 1, Logs: 1, Points: 1}}).NewGenerator(0), 0
	sendRichBatches := func() { richRecordCount += sendEverySignal(t, entry, generator) }

	restartWithConfig(t, cluster, frequentRounds+"window: 1ms\n", nil)
	changeSettings(t, entry, client.SettingsRequest{LinkHorizon: "2s"})
	sendStage("merged")
	sendRichBatches()
	fillFixtureWindows(t, entry, storage[0])

	changeSettings(t, entry, client.SettingsRequest{LinkHorizon: fixtureLinkHorizon})
	restartWithConfig(t, cluster, frequentRounds, nil)
	sendStage("regrouped")
	sendRichBatches()
	eraseFromJob(t, entry)
	manifest.Version4.addMentions(t, entry, manifest.ReceiptKey)
	manifest.Version4.addIngestRules(t, entry)
	manifest.Version5.SplitPosition = sendSplitRequest(t, entry).Get("Tombline-Position")
	sendAndWaitForRound(t, entry, func() { sendTextTraceLog(t, entry, regroupedTextTrace) })
	sendFlushedTraces(t, entry)
	sendTraceLogs(t, entry, uncertainTrace, "user_id="+uncertainRider, "Storgata 1")
	sendTraceLogs(t, entry, barrierTrace, "Storgata 1")
	sendTraceBatch(t, entry, "first", erasedTrace, "", completedRider)
	sendAndWaitForRound(t, entry, func() { sendTraceBatch(t, entry, "child", lateTrace, "") })
	sendAndWaitForRound(t, entry, func() { sendTraceBatch(t, entry, "root", lateTrace, linkedRider) })
	manifest.Version2.LateExportID = downloadLateChild(t, entry)
	var request client.ErasureRequest
	for _, rider := range listRiders("flushed", flushedRiderCount) {
		request.Subjects = append(request.Subjects, client.Subject{Key: "user.id", Value: rider})
	}
	_, err = entry.Client.FileErasure(t.Context(), request)
	require.NoError(t, err)
	// The completion also proves that storage holds the batches.
	manifest.CompletedErasureID = fileErasure(t, entry, completedRider)
	waitUntilErased(t, entry, manifest.CompletedErasureID)
	manifest.Receipt = getVerifiedReceipt(t, entry, manifest.CompletedErasureID, manifest.ReceiptKey)
	selection := client.Selection{Signal: "traces", Filters: []client.Filter{{Key: "user.id", Op: "eq", Value: keptRider}}}
	manifest.Export = downloadExport(t, entry, createExport(t, entry, client.ExportRequest{Selection: selection}), t.TempDir(), nil)
	writeFixtureBackupAndBuffer(t, cluster)

	// A restart also writes the state of the control group, which is so far only in its log, to a table.
	restartWithConfig(t, cluster, "cut_interval: 5s\nregroup_interval: 0s\n", writeTombstoneRuns)
	sendStage("replicated")
	sendRichBatches()
	manifest.Version2.recordAnswers(t, entry, richRecordCount)
	storage[1].Pause()
	// After a rule change, a filing needs one storage node.
	sendStage("spilled")
	manifest.BlockedErasureID = fileErasure(t, entry, blockedRider)
	// Each collector has then built its spill. After a rule change, a spill acknowledges only after the discovery.
	harness.WaitUntil(t, "every log is truncated", func() error {
		blockers := getErasure(t, entry, manifest.BlockedErasureID).Blockers
		if slices.ContainsFunc(blockers, func(blocker client.Blocker) bool { return blocker.Consumer == "log_replica" }) {
			return fmt.Errorf("blockers = %+v", blockers)
		}
		return nil
	})
	waitForSpill(t, collectors, func(smallest, _ int64) bool { return smallest > 0 })
	manifest.Version2.PatchedRiderCount = pauseDuringScrub(t, entry, storage[0])
	sendStage("logged")
	sendGzipBatch(t, entry)
	sendTextTraceLog(t, entry, loggedTextTrace)
	manifest.DropCount = harness.Retry(t, func(ctx context.Context) (uint64, error) {
		return entry.Client.GetDroppedRecordCount(ctx, manifest.CompletedErasureID)
	})
	manifest.Version4.Cluster = readClusterSummary(t, entry)
	sendTraceLogs(t, entry, barrierTrace, "user.id="+forkedRider)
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
