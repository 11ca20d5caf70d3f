package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// restartWithConfig calls editDirectory, unless it is nil, for each node while all are stopped.
func restartWithConfig(t *testing.T, cluster *harness.Cluster, config string, editDirectory func(t *testing.T, dataDirectory string)) {
	t.Helper()
	restartAfter(cluster, func(node *harness.Node) {
		node.SetConfig("retention: 876000h\n" + config)
		if editDirectory != nil {
			editDirectory(t, node.DataDirectory)
		}
	})
}

// restartAfter calls prepare for each node while all are stopped.
func restartAfter(cluster *harness.Cluster, prepare func(*harness.Node)) {
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	for _, node := range cluster.Nodes {
		prepare(node)
	}
	cluster.RestartAll()
}

// writeTombstoneRuns opens the tombstones with a low flush count. The 32,768 at which a node writes a run would take megabytes.
func writeTombstoneRuns(t *testing.T, dataDirectory string) {
	set, err := tombstone.OpenWithOptions(platform.NewSystemEnv(), filepath.Join(dataDirectory, "tombstones"), [32]byte{}, tombstone.Options{FlushCount: flushedRiderCount})
	require.NoError(t, err)
	require.NoError(t, set.Close())
}

// sendEverySignal sends one batch of generator for each signal.
func sendEverySignal(t *testing.T, node *harness.Node, generator *workload.Generator) (recordCount int) {
	t.Helper()
	for _, signal := range allSignals {
		var batch workload.Batch
		for len(batch.Body) == 0 || batch.Signal.String() != string(signal) {
			generator.Next(&batch, time.Now())
		}
		sendBatch(t, node, client.Batch{Signal: signal, Body: batch.Body})
		recordCount += len(batch.Riders)
	}
	return recordCount
}

// sendAndWaitForRound calls send, and waits until a later round is committed.
func sendAndWaitForRound(t *testing.T, node *harness.Node, send func()) {
	t.Helper()
	earlier := harness.Retry(t, node.Client.GetCluster).Layout.CommittedRound
	send()
	harness.WaitUntil(t, "a round is committed", func() error {
		if harness.Retry(t, node.Client.GetCluster).Layout.CommittedRound == earlier {
			return fmt.Errorf("the committed round is still %d", earlier)
		}
		return nil
	})
}

// fillFixtureWindows adds windows with late links, which outlast the expiry of links, until storage has each kind of locator run.
func fillFixtureWindows(t *testing.T, entry, storage *harness.Node) {
	t.Helper()
	sendTraceBatch(t, entry, "first", ownedTrace, "", linkedRider)
	windowCount := 0
	harness.WaitUntil(t, "each kind of locator run exists", func() error {
		if hasEveryLocatorKind(t, storage.DataDirectory) {
			return nil
		}
		sendAndWaitForRound(t, entry, func() {
			sendTraceBatch(t, entry, fmt.Sprint(windowCount), fmt.Sprint("window-", windowCount/2), [...]string{"", "window-rider"}[windowCount%2])
		})
		windowCount++
		return fmt.Errorf("one is missing after %d windows", windowCount)
	})
}

// downloadLateChild downloads and deletes an export of the span of lateTrace that names no rider.
func downloadLateChild(t *testing.T, node *harness.Node) (exportID string) {
	t.Helper()
	filters := []client.Filter{{Key: "session.id", Op: "eq", Value: lateTrace}, {Key: "user.id", Op: "not_exists"}}
	exportID = createExport(t, node, client.ExportRequest{Selection: client.Selection{Signal: "traces", Filters: filters}})
	downloadExport(t, node, exportID, t.TempDir(), nil)
	_, err := node.Client.DeleteExport(t.Context(), exportID)
	require.NoError(t, err)
	return exportID
}

func exportLedger(t *testing.T, node *harness.Node, path string) {
	t.Helper()
	if output, err := runTombline(t, "ledger", "export", "--output", path, "--url", node.HTTPURL); err != nil {
		t.Fatalf("tombline ledger export: %v\n%s", err, output)
	}
}

func writeFixtureBackupAndBuffer(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	exportLedger(t, cluster.Nodes[0], filepath.Join(cluster.Directory, fixtureBackupName))
	buffer, err := client.OpenBuffer(filepath.Join(cluster.Directory, fixtureBufferName), client.BufferConfig{})
	require.NoError(t, err)
	_, err = buffer.Append(newBatch(t, "buffered", client.SignalLogs, bufferedRider))
	require.NoError(t, errors.Join(err, buffer.Close()))
}

// recordAnswers sends the patchable riders, and stores the answers of node once it has them and richRecordCount generated records.
func (m *version2Manifest) recordAnswers(t *testing.T, node *harness.Node, richRecordCount int) {
	t.Helper()
	sendBatch(t, node, newBatch(t, "patchable", client.SignalLogs, listRiders("patchable", patchableRiderCount)...))
	// The completion proves that both storage replicas hold every batch.
	waitUntilErased(t, node, fileErasure(t, node, "rider-without-records"))
	m.RichRecords = listRichRecords(t, node)
	for _, records := range m.RichRecords {
		richRecordCount -= len(records)
	}
	if richRecordCount != 0 {
		t.Fatalf("queries lack %d generated records, expected 0", richRecordCount)
	}
	m.Cursor = *runQuery(t, node, makeSlowestSpanQuery("")).NextCursor
	m.CursorRecord = runQuery(t, node, makeSlowestSpanQuery(m.Cursor)).Records[0]
}

// pauseDuringScrub erases one patchable rider after another, until it has paused storage with a patch in a redo log.
func pauseDuringScrub(t *testing.T, entry, storage *harness.Node) (erasedCount int) {
	t.Helper()
	const scrubTimeout = 3 * time.Second
	for index, rider := range listRiders("patchable", patchableRiderCount-1) {
		fileErasure(t, entry, rider)
		for deadline := time.Now().Add(scrubTimeout); time.Now().Before(deadline); {
			if !hasRedoPatch(t, storage.DataDirectory) {
				continue
			}
			storage.Pause()
			// A rename that has begun still ends.
			if time.Sleep(100 * time.Millisecond); hasRedoPatch(t, storage.DataDirectory) {
				return index + 1
			}
			storage.Resume()
			break
		}
	}
	t.Fatalf("node %s was never paused during a scrub", storage.Name)
	return 0
}

func sendGzipBatch(t *testing.T, node *harness.Node) {
	t.Helper()
	sender, err := client.NewSender(client.SenderConfig{URLs: []string{node.HTTPURL}, Gzip: true, OmitIngestID: true})
	require.NoError(t, err)
	defer sender.Close()
	_, err = sender.Send(t.Context(), newBatch(t, "gzip", client.SignalLogs, slices.Repeat([]string{gzipRider}, gzipRecordCount)...))
	require.NoError(t, err)
}
