package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const (
	fixtureBackupName = "ledger.backup"
	fixtureBufferName = "sender-buffer"

	// erasedTrace has a link tombstone of completedRider. linkedRider owns a span of ownedTrace, in a
	// window whose links have expired. Only a link row connects that rider to a span of lateTrace.
	erasedTrace = "erased-trace"
	ownedTrace  = "owned-trace"
	lateTrace   = "late-trace"
	linkedRider = "linked-rider"
	// The records of gzipRider are only in a log entry with a gzip body, and that of bufferedRider in the sender buffer.
	gzipRider     = "gzip-rider"
	bufferedRider = "buffered-rider"

	// gzipRecordCount records compress well enough to be logged as they came.
	gzipRecordCount = 20
	// flushedRiderCount tombstones fill two blocks of a tombstone run.
	flushedRiderCount = 100
	// patchableRiderCount riders have one log record each in a storage replica.
	patchableRiderCount = 30
	// emptyRedoLogBytes is the size of a redo log without a patch.
	emptyRedoLogBytes = 9
)

// version2Manifest is the part of a fixtureManifest that version1Fixture lacks.
type version2Manifest struct {
	// RichRecords has the generated records, as queries returned them.
	RichRecords map[client.Signal][]json.RawMessage
	// Cursor leads to CursorRecord in the query of makeSlowestSpanQuery.
	Cursor       string
	CursorRecord json.RawMessage
	// PatchedRiderCount of the patchable riders are erased. The patch of the last is in a redo log.
	PatchedRiderCount int
	// LateExportID names a deleted export whose download only its trace set connects to linkedRider.
	LateExportID string
}

// repairPattern matches the log line of a node that could not read a file. Its answers may be right all the same.
var repairPattern = regexp.MustCompile(`(?i).*(damaged|corrupt|unreadable|checksum|unknown version).*`)

func TestVersion2FixtureOpensWithItsData(t *testing.T) {
	t.Parallel()
	directory, manifest := version2Fixture.extractFiles(t)
	// An older matcher has read the rows of the second export.
	cluster := openVersion2Data(t, directory, manifest, manifest.Version2.LateExportID, manifest.Export.ID)
	rulesVersion := harness.Retry(t, cluster.Nodes[0].Client.GetRules).Version
	manifest.Rules = manifest.Rules.ApplyUpgrade(subject.Upgrade{Version: logpos.Sequence(rulesVersion), MatcherVersion: subject.MatcherVersion, ErasedKeys: []string{}})
	expectRemainingVersion2Data(t, cluster, manifest)
}

// openVersion2Data starts the cluster in directory, checks its records, and erases linkedRider, whose receipt must list uncheckedExportIDs.
func openVersion2Data(t *testing.T, directory string, manifest *fixtureManifest, uncheckedExportIDs ...string) *harness.Cluster {
	expectVersion2Files(t, directory)
	tombstoneRuns := readFiles(t, directory, "n*/tombstones/*.run")
	cluster := startFixtureCluster(t, directory, 0)
	entry := cluster.Nodes[0]
	waitUntilErased(t, entry, manifest.BlockedErasureID)
	if !slices.EqualFunc(readFiles(t, directory, "n*/tombstones/*.run"), tombstoneRuns, bytes.Equal) {
		t.Error("a node has discarded a tombstone run")
	}

	actual := manifest.Version2
	actual.RichRecords, actual.CursorRecord = listRichRecords(t, entry), runQuery(t, entry, makeSlowestSpanQuery(actual.Cursor)).Records[0]
	expectEqualJSON(t, actual, manifest.Version2)
	waitForCount(t, entry, client.SignalLogs, "user.id", gzipRider, gzipRecordCount)
	waitForCount(t, entry, client.SignalLogs, "batch", "patchable", patchableRiderCount-manifest.Version2.PatchedRiderCount)
	expectBufferedBatch(t, entry, directory)
	for _, trace := range []string{ownedTrace, lateTrace} {
		waitForCount(t, entry, client.SignalTraces, "session.id", trace, 2)
	}
	erasureID := fileErasure(t, entry, linkedRider)
	waitUntilErased(t, entry, erasureID)
	receipt, lateID := getVerifiedReceipt(t, entry, erasureID, manifest.ReceiptKey), manifest.Version2.LateExportID
	if !slices.Contains(uncheckedExportIDs, lateID) && (len(receipt.DownloadedExports) != 1 || receipt.DownloadedExports[0].ExportID != lateID) {
		t.Errorf("the receipt lists the downloads %+v, expected that of export %s", receipt.DownloadedExports, lateID)
	}
	listed := receipt.UncheckedExports
	if !slices.EqualFunc(listed, uncheckedExportIDs, func(download client.DownloadedExport, id string) bool { return download.ExportID == id }) {
		t.Errorf("the receipt lists the unchecked downloads %+v, expected those of the exports %q", listed, uncheckedExportIDs)
	}
	for _, trace := range []string{ownedTrace, lateTrace, erasedTrace} {
		waitForCount(t, entry, client.SignalTraces, "session.id", trace, 0)
	}
	return cluster
}

// expectRemainingVersion2Data ends the test of a result of openVersion2Data, and kills cluster.
func expectRemainingVersion2Data(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) {
	entry, directory := cluster.Nodes[0], cluster.Directory
	expectFixtureData(t, cluster, manifest)
	expectVersion2Tombstones(t, entry)
	for _, log := range readFiles(t, directory, "n*.log") {
		if line := repairPattern.Find(log); line != nil {
			t.Errorf("a node could not read a file: %s", line)
		}
	}
	cluster.KillAll()
	expectBackupIsRestored(t, directory, manifest)
}

// expectVersion2Files fails unless directory has each kind of file that version1Fixture lacks.
func expectVersion2Files(t *testing.T, directory string) {
	t.Helper()
	expectRecordsInFiles(t, directory, "n4", "shards/*.rows.*.seg")
	for _, pattern := range []string{"n1/map", "n4/layout", "n4/shards/*.links.*.seg", "n1/tombstones/*.links", "n1/tombstones/*.run"} {
		if len(readFiles(t, directory, pattern)) == 0 {
			t.Errorf("no file matches %q", pattern)
		}
	}
	if storageDirectory := filepath.Join(directory, "n4"); !hasEveryLocatorKind(t, storageDirectory) || !hasRedoPatch(t, storageDirectory) {
		t.Error("node n4 lacks a kind of locator run, or a patch in a redo log")
	}
	// A log entry has the zero byte, the signal and the zeroed gzip header.
	if !bytes.Contains(bytes.Join(readFiles(t, directory, "n*/log/*/wal/*"), nil), []byte("\x00\x02\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x00")) {
		t.Error("no log has an entry with a gzip body")
	}
}

// readFiles returns the content of the files in directory that match pattern, without those that a running node removes meanwhile.
func readFiles(t *testing.T, directory, pattern string) (contents [][]byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		if content, err := os.ReadFile(path); !os.IsNotExist(err) {
			require.NoError(t, err)
			contents = append(contents, content)
		}
	}
	return contents
}

func hasEveryLocatorKind(t *testing.T, dataDirectory string) bool {
	const kindOffset, kindCount = 5, 3
	kinds := map[byte]bool{}
	for _, run := range readFiles(t, dataDirectory, "shards/*.loc") {
		kinds[run[kindOffset]] = true
	}
	return len(kinds) == kindCount
}

func hasRedoPatch(t *testing.T, dataDirectory string) bool {
	return slices.ContainsFunc(readFiles(t, dataDirectory, "storage/*/redo"), func(log []byte) bool { return len(log) > emptyRedoLogBytes })
}

func listRiders(prefix string, riderCount int) (riders []string) {
	for index := range riderCount {
		riders = append(riders, fmt.Sprint(prefix, "-rider-", index))
	}
	return riders
}

func selectRichRecords(signal client.Signal) client.Selection {
	return client.Selection{Signal: string(signal), Filters: []client.Filter{{Key: workload.RunKey, Op: "exists"}}}
}

func makeSlowestSpanQuery(cursor string) client.QueryRequest {
	return client.QueryRequest{Selection: selectRichRecords(client.SignalTraces), Order: client.OrderSlowest, Limit: 1, Cursor: cursor}
}

func runQuery(t *testing.T, node *harness.Node, request client.QueryRequest) *client.QueryResponse {
	t.Helper()
	return harness.Retry(t, func(ctx context.Context) (*client.QueryResponse, error) { return node.Client.Query(ctx, request) })
}

func listRichRecords(t *testing.T, node *harness.Node) map[client.Signal][]json.RawMessage {
	t.Helper()
	records := map[client.Signal][]json.RawMessage{}
	for _, signal := range allSignals {
		records[signal] = runQuery(t, node, client.QueryRequest{Selection: selectRichRecords(signal), Limit: 10_000}).Records
	}
	return records
}

// expectEqualJSON reports the first line in which the indented JSON of actual differs from that of expected.
func expectEqualJSON(t *testing.T, actual, expected any) {
	t.Helper()
	listLines := func(value any) [][]byte {
		encoded, err := json.MarshalIndent(value, "", " ")
		require.NoError(t, err)
		return bytes.Split(encoded, []byte("\n"))
	}
	actualLines := listLines(actual)
	// Only the last line closes the value, so neither list is a prefix of the other.
	for index, line := range listLines(expected) {
		if !bytes.Equal(actualLines[index], line) {
			t.Fatalf("line %d of the JSON is %s, expected %s", index+1, actualLines[index], line)
		}
	}
}

func expectBufferedBatch(t *testing.T, node *harness.Node, directory string) {
	t.Helper()
	buffer, err := client.OpenBuffer(filepath.Join(directory, fixtureBufferName), client.BufferConfig{})
	require.NoError(t, err)
	defer buffer.Close()
	_, err = buffer.Drain(t.Context(), func(_ context.Context, batch client.Batch) error {
		_, err := node.Send(batch)
		return err
	})
	require.NoError(t, err)
	waitForCount(t, node, client.SignalLogs, "user.id", bufferedRider, 1)
}

// expectVersion2Tombstones expects that node drops the riders of the tombstone run, and a span of erasedTrace.
func expectVersion2Tombstones(t *testing.T, node *harness.Node) {
	t.Helper()
	if ack := sendBatch(t, node, newBatch(t, "flushed", client.SignalLogs, listRiders("flushed", flushedRiderCount+1)...)); ack.RejectedCount != flushedRiderCount {
		t.Errorf("%d records of erased riders were rejected, expected %d", ack.RejectedCount, flushedRiderCount)
	}
	sendTraceBatch(t, node, "later", erasedTrace, "")
	// After a restore, the link tombstones can follow that batch, but they precede this completion.
	waitUntilErased(t, node, fileErasure(t, node, "absent-rider"))
	waitForCount(t, node, client.SignalTraces, "session.id", erasedTrace, 0)
}

func expectBackupIsRestored(t *testing.T, fixtureDirectory string, manifest *fixtureManifest) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.Link(filepath.Join(fixtureDirectory, "secret"), filepath.Join(directory, "secret")))
	node := harness.StartCluster(t, harness.Options{Directory: directory, LedgerBackupPath: filepath.Join(fixtureDirectory, fixtureBackupName)}).Nodes[0]
	expectEqualJSON(t, getVerifiedReceipt(t, node, manifest.CompletedErasureID, manifest.ReceiptKey), manifest.Receipt)
	expectVersion2Tombstones(t, node)
}
