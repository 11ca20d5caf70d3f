package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// runCommand returns the standard output and the exit code of tombline with arguments.
func runCommand(t *testing.T, arguments ...string) (output []byte, exitCode int) {
	t.Helper()
	command := exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline"), arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return output, command.ProcessState.ExitCode()
}

func TestReceiptVerifiesOfflineAndNamesExportsAndAttestedDisks(t *testing.T) {
	t.Parallel()
	const userID = "rider-with-receipt"
	cluster := harness.StartCluster(t, harness.Options{NodeCount: 4, Config: "cut_interval: 300ms\n"})
	entry, lost := cluster.Nodes[0], cluster.Nodes[3]
	sendBatch(t, entry, newBatch(t, "spans", client.SignalTraces, userID, "other-rider"))
	sendBatch(t, entry, newBatch(t, "logs", client.SignalLogs, "other-rider"))
	spans, logs := client.ExportRequest{Selection: client.Selection{Signal: "traces"}}, client.ExportRequest{Selection: client.Selection{Signal: "logs"}}
	// Only the first export both holds the rider and is downloaded.
	exportID := downloadExport(t, entry, createExport(t, entry, spans), t.TempDir(), nil).ID
	downloadExport(t, entry, createExport(t, entry, logs), t.TempDir(), nil)
	waitUntilExportIsReady(t, entry, createExport(t, entry, spans))

	lost.Kill()
	request := client.ErasureRequest{Subjects: []client.Subject{{Key: "userId", Value: userID}}, Reference: "CASE-1042", IdempotencyKey: "case-1042"}
	erasureID := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return entry.Client.FileErasure(ctx, request) }).ID
	lostID := waitUntilBlockedOnlyBy(t, entry, erasureID, []*harness.Node{lost}).Blockers[0].NodeID
	if _, err := entry.Client.GetReceipt(t.Context(), erasureID); !client.HasStatus(err, http.StatusConflict) {
		t.Fatalf("receipt of a blocked erasure: error = %v, expected 409", err)
	}
	attestation := client.DecommissionRequest{DiskFate: client.DiskStolen, AttestedBy: "operator"}
	if _, err := entry.Client.DecommissionNode(t.Context(), lostID, attestation); !client.HasStatus(err, http.StatusBadRequest) {
		t.Fatalf("attestation of a stolen disk without disk_encrypted: error = %v, expected 400", err)
	}
	attestation.DiskEncrypted = new(false)
	harness.WaitUntil(t, "the node is down and its disk is attested", func() error {
		_, err := entry.Client.DecommissionNode(t.Context(), lostID, attestation)
		return err
	})
	waitUntilErased(t, entry, erasureID)
	key, _ := runCommand(t, "receipt", "key", "--url", cluster.Nodes[1].HTTPURL)
	signed, _ := runCommand(t, "receipt", "get", erasureID, "--url", cluster.Nodes[2].HTTPURL)
	cluster.KillAll()

	verify := func(signed []byte) ([]byte, int) {
		keyPath, receiptPath := filepath.Join(t.TempDir(), "key.json"), filepath.Join(t.TempDir(), "receipt.json")
		for path, content := range map[string][]byte{keyPath: key, receiptPath: signed} {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		return runCommand(t, "receipt", "verify", receiptPath, "--key-file", keyPath, "--json", "--url", entry.HTTPURL)
	}
	output, exitCode := verify(signed)
	var result struct{ Receipt client.Receipt }
	if err := json.Unmarshal(output, &result); err != nil || exitCode != 0 {
		t.Fatalf("receipt verify: exit code %d, output %s", exitCode, output)
	}
	receipt := result.Receipt
	if receipt.Reference != "CASE-1042" || !slices.Equal(receipt.SubjectKeys, []string{"user.id"}) || !receipt.CompletedAt.After(receipt.RequestedAt) || bytes.Contains(signed, []byte(userID)) {
		t.Errorf("receipt = %s, expected the reference, the key, both times and no subject value", signed)
	}
	for _, kind := range []string{"log_replica", "spill", "storage_replica", "index", "export", "reader"} {
		if receipt.Consumers[kind] == 0 {
			t.Errorf("consumers = %v, expected %s among them", receipt.Consumers, kind)
		}
	}
	if disks := receipt.AttestedDisks; len(disks) != 1 || disks[0].Node != lost.Name || disks[0].AttestedBy != "operator" {
		t.Errorf("attested_disks = %+v, expected the disk of %s", disks, lost.Name)
	}
	if !bytes.Contains(signed, []byte(`"fate": "stolen"`)) || !bytes.Contains(signed, []byte(`"was_encrypted": false`)) {
		t.Errorf("receipt = %s, expected a stolen disk that was not encrypted", signed)
	}
	// The attested node may have removed rows that no other has.
	if count := receipt.RemovedRecordCount; count == nil || *count != 1 || !receipt.RemovedRecordCountIsLowerBound {
		t.Errorf("receipt = %s, expected at least 1 removed record", signed)
	}
	if exports := receipt.DownloadedExports; len(exports) != 1 || exports[0].ExportID != exportID {
		t.Errorf("downloaded_exports = %+v, expected only %s", exports, exportID)
	}
	if output, exitCode := verify(bytes.Replace(signed, []byte("CASE-1042"), []byte("CASE-1043"), 1)); exitCode != 1 {
		t.Errorf("receipt verify of a changed receipt: exit code %d, expected 1; output %s", exitCode, output)
	}
}

func TestReceiptListsExportsDownloadedUnderOlderRules(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{NodeCount: 3, Config: "cut_interval: 300ms\n"}).Nodes[0]
	// Under the default rules the record has no subject.
	logs := plog.NewLogs()
	logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Body().SetStr("trip.id=t-1")
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	sendBatch(t, entry, client.Batch{ID: "logs", Signal: client.SignalLogs, Body: body})
	request := client.ExportRequest{Selection: client.Selection{Signal: "logs"}}
	exportID := downloadAndDeleteExport(t, entry, request)

	receiptKey := harness.Retry(t, entry.Client.GetReceiptKey)
	eraseAndListUnchecked := func(key, value string) (exportIDs []string) {
		request := client.ErasureRequest{Subjects: []client.Subject{{Key: key, Value: value}}, AllowNewKey: true, IdempotencyKey: value}
		erasureID := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return entry.Client.FileErasure(ctx, request) }).ID
		waitUntilErased(t, entry, erasureID)
		for _, export := range getVerifiedReceipt(t, entry, erasureID, receiptKey).UncheckedExports {
			exportIDs = append(exportIDs, export.ExportID)
		}
		return exportIDs
	}
	if actual := eraseAndListUnchecked("trip.id", "t-1"); !slices.Equal(actual, []string{exportID}) {
		t.Errorf("unchecked_exports for a new key = %q, expected only %s", actual, exportID)
	}
	sendBatch(t, entry, newBatch(t, "later-logs", client.SignalLogs, "other-rider"))
	downloadExport(t, entry, createExport(t, entry, request), t.TempDir(), nil)
	if actual := eraseAndListUnchecked("trip.id", "t-2"); !slices.Equal(actual, []string{exportID}) {
		t.Errorf("unchecked_exports after a download under the new rules = %q, expected only %s", actual, exportID)
	}
	if actual := eraseAndListUnchecked("user.id", "r-1"); len(actual) != 0 {
		t.Errorf("unchecked_exports for an unchanged key = %q, expected none", actual)
	}
}

// downloadAndDeleteExport returns the ID of a downloaded export of request whose files are removed.
func downloadAndDeleteExport(t *testing.T, entry *harness.Node, request client.ExportRequest) string {
	t.Helper()
	exportID := downloadExport(t, entry, createExport(t, entry, request), t.TempDir(), nil).ID
	harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return entry.Client.DeleteExport(ctx, exportID) })
	harness.WaitUntil(t, "the files of the export are removed", func() error {
		if _, err := os.Stat(filepath.Join(entry.DataDirectory, datadir.Exports, exportID)); !errors.Is(err, os.ErrNotExist) {
			return errors.New("the export directory exists")
		}
		return nil
	})
	return exportID
}

func TestReceiptListsEndedExportsWhoseRowsWereLinkedLater(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		config       string
		erasureDelay time.Duration
	}{
		"by link tombstones": {},
		// The final lookup is due 10 s after the horizon, and the leader checks every 5 s.
		"after the final lookup": {"link_horizon: 10s\n", 32 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry := harness.StartCluster(t, harness.Options{NodeCount: 3, Config: "cut_interval: 300ms\nregroup_interval: 30s\n" + test.config}).Nodes[0]
			// Each trace has the name of its rider. A span with a session.id has a subject, and one with a label has none.
			labelKeys := map[string]string{"earlier-root": "label", "later-root": "label", "with-session": "session.id", "without-root": "label"}
			for trace, key := range labelKeys {
				sendLabelledTrace(t, entry, "child", key, trace, "")
			}
			for trace, key := range labelKeys {
				waitForCount(t, entry, client.SignalTraces, key, trace, 1)
			}
			regroupRecords(t, entry)
			sendRoot := func(trace string) { sendLabelledTrace(t, entry, "root", "root.label", trace, trace) }
			sendRoot("earlier-root")
			labelKeys["not-regrouped"] = "label"
			sendLabelledTrace(t, entry, "child", "label", "not-regrouped", "")
			exportIDs := map[string]string{}
			for trace, key := range labelKeys {
				selection := client.Selection{Signal: "traces", Filters: []client.Filter{{Key: key, Op: "eq", Value: trace}}}
				exportIDs[trace] = downloadAndDeleteExport(t, entry, client.ExportRequest{Selection: selection})
			}
			for _, trace := range []string{"later-root", "with-session", "not-regrouped"} {
				sendRoot(trace)
			}
			time.Sleep(test.erasureDelay)

			erasureIDs, receiptKey := map[string]string{}, harness.Retry(t, entry.Client.GetReceiptKey)
			for trace := range labelKeys {
				erasureIDs[trace] = fileErasure(t, entry, trace)
			}
			for trace, erasureID := range erasureIDs {
				waitUntilErased(t, entry, erasureID)
				receipt := getVerifiedReceipt(t, entry, erasureID, receiptKey)
				actual, expected := map[string]string{}, map[string]string{}
				for field, exports := range map[string][]client.DownloadedExport{"downloaded": receipt.DownloadedExports, "unchecked": receipt.UncheckedExports} {
					for _, export := range exports {
						actual[export.ExportID] += field
					}
				}
				if trace == "with-session" {
					expected[exportIDs[trace]] = "unchecked"
				} else if trace != "without-root" {
					expected[exportIDs[trace]] = "downloaded"
				}
				if !maps.Equal(actual, expected) {
					t.Errorf("the receipt for trace %q lists %v, expected %v", trace, actual, expected)
				}
			}
		})
	}
}
