package export_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/parquet-go/parquet-go"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/cli"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/subject/subjecttest"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func newSmallCluster(t *testing.T) *testCluster {
	return newTestCluster(t, generateRows(t, workload.Config{Seed: 1, BatchSize: 100, RiderCount: 200}, 30))
}

func subtractParts(first, second []client.ExportPart) []client.ExportPart {
	return slices.DeleteFunc(slices.Clone(first), func(part client.ExportPart) bool { return slices.Contains(second, part) })
}

func TestErasureReplacesOnlyTouchedParts(t *testing.T) {
	c, directory := newSmallCluster(t), t.TempDir()
	id := c.createExport("traces", client.FormatOTLPJSON, 400)
	first := c.checkDownload(id, directory)

	c.fileErasure(c.digestSubject("user.id", "nobody"))
	if unchanged := c.waitForState(id, client.ExportReady); unchanged.Revision != 1 || !slices.Equal(unchanged.Parts, first.Parts) {
		t.Fatalf("an erasure without a match changed the export to %+v", unchanged)
	}
	sequence := c.fileErasure(c.listRiders()[0])
	second := c.waitForState(id, client.ExportReady)
	withdrawn := subtractParts(first.Parts, second.Parts)
	if second.Revision != 2 || second.WithdrawnRevisionCount != 1 || len(withdrawn) != 1 || len(first.Parts) < 4 || second.RowCount >= first.RowCount {
		t.Fatalf("one rider withdrew %d of %d parts, and left %+v", len(withdrawn), len(first.Parts), second)
	}
	c.requireGone(withdrawn[0])
	c.waitForCompletion()
	if len(c.downloads) != 1 || c.downloads[sequence] != id {
		t.Fatalf("reported downloads %v, expected export %s for sequence %d", c.downloads, id, sequence)
	}
	c.checkDownload(id, directory)
	if count := strings.Count(c.listAuditActions(), "export.download"); count != len(first.Parts)+1 {
		t.Fatalf("%d parts were fetched, expected %d and one replacement", count, len(first.Parts))
	}
}

func TestHolderWithAnOldMapWaitsForNewPartitions(t *testing.T) {
	c := newSmallCluster(t)
	c.partitionCount.Store(2)
	c.checkDownload(c.createExport("traces", client.FormatOTLPJSON, 400), t.TempDir())
}

func TestDownloadRecordsEverySubjectOnce(t *testing.T) {
	// With 1,000 riders, the holder does not keep the fingerprints in memory.
	for _, riderCount := range []int{10, 1000} {
		rows := make([]record.Row, 1000)
		for index := range rows {
			rows[index] = record.Row{Signal: record.Logs, Time: 1, Body: wire.AppendBytes(nil, 1, fmt.Sprint("user.id=r-", index%riderCount))}
		}
		c := newTestCluster(t, rows)
		id := c.waitForState(c.createExport("logs", client.FormatOTLPJSON, 0), client.ExportReady).ID
		if len(c.downloadedFingerprints) != 0 {
			t.Fatalf("%d subjects are recorded before a download, expected 0", len(c.downloadedFingerprints))
		}
		c.checkDownload(id, t.TempDir())
		c.checkDownload(id, t.TempDir())
		var expected []uint64
		for index := range riderCount {
			digest := c.digestSubject("user.id", fmt.Sprint("r-", index))
			expected = append(expected, binary.LittleEndian.Uint64(digest[:]))
		}
		if slices.Sort(expected); !slices.Equal(c.downloadedFingerprints, expected) {
			t.Fatalf("the %d recorded subjects differ from the %d riders", len(c.downloadedFingerprints), riderCount)
		}
	}
}

func TestRuleChangeRecordsTheNewSubjectsOfADownload(t *testing.T) {
	c := newTestCluster(t, []record.Row{{Signal: record.Logs, Time: 1, Body: wire.AppendBytes(nil, 1, "trip.id=t-1")}})
	c.checkDownload(c.createExport("logs", client.FormatOTLPJSON, 0), t.TempDir())
	c.extendRules(subject.Rules{Keys: []subject.KeyRule{{Key: "trip.id"}}})
	c.waitForCompletion()
	digest := c.digestSubject("trip.id", "t-1")
	if expected := []uint64{binary.LittleEndian.Uint64(digest[:])}; !slices.Equal(c.downloadedFingerprints, expected) {
		t.Fatalf("recorded fingerprints = %x, expected %x", c.downloadedFingerprints, expected)
	}
}

func TestRunningExportHoldsNoErasureBack(t *testing.T) {
	c := newSmallCluster(t)
	c.pauseScan = make(chan struct{})
	id := c.createExport("traces", client.FormatOTLPJSON, 100)
	waitUntil(t, "rows are on disk", func() bool { return len(listFiles(t, c.holderFS)) > 0 })
	riders := c.listRiders()
	c.fileErasure(riders[:len(riders)/2]...)
	c.waitForCompletion()
	close(c.pauseScan)
	if ready := c.checkDownload(id, t.TempDir()); ready.Revision != 1 || len(c.downloads) != 0 {
		t.Fatalf("revision %d and downloads %v, expected revision 1 and none", ready.Revision, c.downloads)
	}
	c.waitForCompletion()
}

func TestWaitingExportNamesThePartition(t *testing.T) {
	c := newSmallCluster(t)
	c.pauseScan = make(chan struct{})
	id := c.createExport("traces", client.FormatOTLPJSON, 100)
	waitUntil(t, "the status has the reason", func() bool {
		described, err := c.client.GetExport(context.Background(), id)
		require.NoError(t, err)
		return described.State == client.ExportRunning && described.Reason == "it waits for partition 7, which cannot be read: the scan is paused"
	})
	close(c.pauseScan)
	if ready := c.checkDownload(id, t.TempDir()); ready.Reason != "" {
		t.Fatalf("reason = %q, expected none", ready.Reason)
	}
}

func TestErasuresDuringRateLimitedExport(t *testing.T) {
	c := newSmallCluster(t)
	created, err := c.client.CreateExport(context.Background(), client.ExportRequest{
		Selection: client.Selection{Signal: "traces"}, Format: client.FormatOTLPJSON, RowsPerPart: 20, RowsPerSecond: 3000,
	})
	require.NoError(t, err)
	for _, rider := range c.listRiders()[:15] {
		c.fileErasure(rider)
		c.waitForCompletion()
	}
	c.checkDownload(created.ID, t.TempDir())
}

func TestEverySpellingIsErasedInBothFormats(t *testing.T) {
	cases := subjecttest.ListCases(1, time.Unix(1_800_000_000, 0))
	var rows []record.Row
	for _, test := range cases {
		var batch record.Batch
		_, err := otlp.Parse(&batch, test.Signal, test.Request)
		require.NoError(t, err)
		rows = append(rows, batch.Rows...)
	}
	c := newTestCluster(t, rows)
	ids := map[record.Signal][]string{}
	for _, signal := range record.Signals {
		for _, format := range []string{client.FormatParquet, client.FormatOTLPJSON} {
			ids[signal] = append(ids[signal], c.waitForState(c.createExport(signal.String(), format, 20), client.ExportReady).ID)
		}
	}
	// The tombstones that exist already must be found again after the rule change.
	eraseKnownSubjects := func() {
		var digests []record.SubjectDigest
		for _, test := range cases {
			if digest, err := c.tombstones.View().Matcher().DigestLookup(test.Key, test.Value); err == nil {
				digests = append(digests, digest)
			}
		}
		c.fileErasure(digests...)
		c.waitForCompletion()
	}
	eraseKnownSubjects()
	c.extendRules(subjecttest.OperatorRules())
	c.waitForCompletion()
	eraseKnownSubjects()
	for signal, signalIDs := range ids {
		survivorCount := len(slices.DeleteFunc(slices.Clone(cases), func(test subjecttest.Case) bool { return test.Signal != signal || test.RemovesRecord() }))
		for _, id := range signalIDs {
			if ready := c.waitForState(id, client.ExportReady); ready.RowCount != int64(survivorCount) {
				t.Errorf("the %s export of %s has %d rows, expected %d", ready.Format, signal, ready.RowCount, survivorCount)
			}
		}
	}
}

func TestParquetColumnsAndAudit(t *testing.T) {
	c := newSmallCluster(t)
	span := &c.rows[slices.IndexFunc(c.rows, func(row record.Row) bool { return row.Signal == record.Traces })]
	span.Name = []byte("invalid \xff")
	ready := c.waitForState(c.createExport("traces", "", 0), client.ExportReady)
	data, err := c.fetchPart(ready.Parts[0], "")
	require.NoError(t, err)
	type columns struct {
		Time        int64  `parquet:"time_unix_nano"`
		SpanID      string `parquet:"span_id,optional"`
		ServiceName string `parquet:"service_name,optional"`
		Name        string `parquet:"name"`
		Attributes  string `parquet:"attributes"`
	}
	rows, err := parquet.Read[columns](bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	expected := columns{int64(span.Time), fmt.Sprintf("%x", span.SpanID), string(record.ServiceName(span.Resource)), "invalid \ufffd", string(otlp.AppendAttributesJSON(nil, span.Attributes))}
	if len(rows) != len(c.selectRows(record.Traces)) || !slices.Contains(rows, expected) {
		t.Fatalf("%d rows lack %+v or are not %d", len(rows), expected, len(c.selectRows(record.Traces)))
	}

	rider, matcher, counts := c.listRiders()[0], c.tombstones.View().Matcher(), map[string]int{}
	for _, path := range listFiles(t, c.holderFS) {
		require.NoError(t, export.AuditFile(c.holderFS, path, func(row *record.Row) {
			if slices.Contains(matcher.AppendSubjects(nil, row), rider) {
				counts[filepath.Ext(path)]++
			}
		}))
	}
	if counts[".parquet"] == 0 || counts[".parquet"] != counts[".rows"] {
		t.Fatalf("the audit found the rider %v times", counts)
	}
}

func TestStalledDownloads(t *testing.T) {
	// Each part is larger than the socket buffers.
	rows := generateRows(t, workload.Config{Seed: 1, BatchSize: 20, RiderCount: 200, Mix: workload.Mix{Spans: 1}}, 3)
	padding := bytes.Repeat([]byte("x "), 200<<10)
	for index := range rows {
		rows[index].Rest = wire.AppendBytes(nil, 3, padding)
	}
	c := newTestCluster(t, rows)
	ready := c.waitForState(c.createExport("traces", client.FormatOTLPJSON, 40), client.ExportReady)
	var bodies []io.Reader
	for _, part := range ready.Parts {
		response, err := c.openPart(part, "")
		require.NoError(t, err)
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	c.fileErasure(c.listRiders()[0])
	c.waitForCompletion()
	withdrawn := subtractParts(ready.Parts, c.waitForState(ready.ID, client.ExportReady).Parts)
	if len(withdrawn) != 1 || len(ready.Parts) != 2 {
		t.Fatalf("%d of %d parts were withdrawn, expected 1 of 2", len(withdrawn), len(ready.Parts))
	}
	for index, part := range ready.Parts {
		size, err := io.Copy(io.Discard, bodies[index])
		if isComplete := err == nil && size == part.SizeBytes; isComplete == (part == withdrawn[0]) {
			t.Errorf("part %d, withdrawn %v: read %d of %d bytes, then %v", index, part == withdrawn[0], size, part.SizeBytes, err)
		}
	}
}

func TestRangesAndResumedDownload(t *testing.T) {
	c, directory := newSmallCluster(t), t.TempDir()
	ready := c.waitForState(c.createExport("traces", client.FormatOTLPJSON, 1000), client.ExportReady)
	whole, err := c.fetchPart(ready.Parts[0], "")
	require.NoError(t, err)
	for byteRange, expected := range map[string][]byte{"bytes=10-19": whole[10:20], "bytes=-8": whole[len(whole)-8:], "bytes=0-1,5-6": whole} {
		if actual, err := c.fetchPart(ready.Parts[0], byteRange); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("range %s: %d bytes and %v, expected %d bytes", byteRange, len(actual), err, len(expected))
		}
	}
	if _, err := c.fetchPart(client.ExportPart{URL: ready.Parts[0].URL + "0"}, ""); !client.HasStatus(err, http.StatusNotFound) {
		t.Errorf("a mistyped part: %v, expected 404", err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, client.GetPartFileName(ready, ready.Parts[0])+".incomplete"), whole[:100], 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, client.GetPartFileName(ready, ready.Parts[1])), []byte("damaged"), 0o600))
	c.checkDownload(ready.ID, directory)
}

func TestHolderRestart(t *testing.T) {
	c := newSmallCluster(t)
	ready := c.checkDownload(c.createExport("traces", client.FormatOTLPJSON, 400), t.TempDir())
	// No data point names a rider, so the erasure does not replace the damaged part.
	damaged := c.waitForState(c.createExport("metrics", "", 0), client.ExportReady)
	c.pauseScan = make(chan struct{})
	runningOffset := uint64(c.flushCount.Load() + 1)
	runningID, abandonedID := c.createExport("traces", client.FormatOTLPJSON, 100), c.createExport("traces", "", 100)
	disk := c.crashHolder()
	sequence := c.fileErasure(c.listRiders()[0])

	c.isHolderDown.Store(true)
	for _, id := range []string{ready.ID, abandonedID} {
		if _, err := c.client.GetExport(context.Background(), id); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("an export without its holder: %v, expected 503", err)
		}
	}
	c.isHolderDown.Store(false)
	require.NoError(t, platform.WriteFileAtomically(disk, disk.PathJoin(exportsDirectory, damaged.ID, filepath.Base(damaged.Parts[0].URL)+".parquet"), []byte("damaged")))
	_, err := c.client.DeleteExport(context.Background(), abandonedID)
	require.NoError(t, err)
	close(c.pauseScan)
	c.startHolder(disk)
	c.checkDownload(runningID, t.TempDir())
	if offset := c.scanOffset.Load(); offset != runningOffset {
		t.Errorf("the restarted export reads through offset %d, expected %d", offset, runningOffset)
	}
	_, err = c.client.DeleteExport(context.Background(), runningID)
	require.NoError(t, err)
	c.waitForState(damaged.ID, client.ExportFailed)
	withdrawn := subtractParts(ready.Parts, c.checkDownload(ready.ID, t.TempDir()).Parts)
	c.waitForCompletion()
	if len(withdrawn) != 1 || c.downloads[sequence] != ready.ID {
		t.Fatalf("%d parts were withdrawn and downloads %v reported, expected one of each", len(withdrawn), c.downloads)
	}
	c.startHolder(c.crashHolder())
	c.requireGone(withdrawn[0])
	if revision := c.waitForState(ready.ID, client.ExportReady).Revision; revision != 2 {
		t.Fatalf("revision %d after the second restart, expected 2", revision)
	}
	for _, path := range listFiles(t, c.holderFS) {
		if !strings.Contains(path, ready.ID) {
			t.Errorf("%s of a failed export remains", path)
		}
	}
	_, err = c.client.DeleteExport(context.Background(), ready.ID)
	require.NoError(t, err)
	c.waitForLinkRelease()
}

func TestExportFailsAtTheSixthRestartOfItsHolder(t *testing.T) {
	const maxRestartCount = 5
	c := newSmallCluster(t)
	c.pauseScan = make(chan struct{})
	id := c.createExport("traces", "", 100)
	for range maxRestartCount + 1 {
		waitUntil(t, "the export is scanning", func() bool { return c.scanOffset.Swap(0) != 0 })
		c.startHolder(c.crashHolder())
	}
	c.waitForState(id, client.ExportFailed)
	if paths := listFiles(t, c.holderFS); len(paths) > 0 {
		t.Errorf("%q of a failed export remain", paths)
	}
	c.waitForLinkRelease()
}

func TestDeleteAndExpiry(t *testing.T) {
	c, ctx := newSmallCluster(t), context.Background()
	deleted, expired := c.waitForState(c.createExport("logs", "", 0), client.ExportReady), c.waitForState(c.createExport("metrics", "", 0), client.ExportReady)
	_, err := c.client.DeleteExport(ctx, deleted.ID)
	require.NoError(t, err)
	if _, err := c.holderFS.Stat(c.holderFS.PathJoin(exportsDirectory, deleted.ID)); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the directory of a deleted export: %v", err)
	}
	c.clockOffset.Store(int64(export.Lifetime))
	c.requireGone(expired.Parts[0])
	c.clockOffset.Store(0)
	for _, ended := range []*client.Export{deleted, expired} {
		c.waitForState(ended.ID, client.ExportExpired)
		c.requireGone(ended.Parts[0])
	}
	c.startHolder(c.crashHolder())
	waitUntil(t, "the expired files are removed", func() bool { return len(listFiles(t, c.holderFS)) == 0 })
	c.waitForLinkRelease()

	var page client.ExportList
	require.NoError(t, c.client.DoJSON(ctx, http.MethodGet, "/api/v1/exports?limit=1", nil, &page))
	rest, err := c.client.ListExports(ctx, *page.NextCursor)
	require.NoError(t, err)
	if len(page.Exports) != 1 || len(rest.Exports) != 1 || page.Exports[0].ID == rest.Exports[0].ID || rest.NextCursor != nil {
		t.Fatalf("the pages are %+v and %+v", page, rest)
	}
	if actions := c.listAuditActions(); actions != "export.delete export.create export.create " {
		t.Fatalf("the audit log has %q", actions)
	}
	if _, err := c.client.GetExport(ctx, "unknown"); !client.HasStatus(err, http.StatusNotFound) {
		t.Fatalf("an unknown export: %v, expected 404", err)
	}
}

func TestInvalidRequests(t *testing.T) {
	c := newTestCluster(t, nil)
	for _, body := range []map[string]any{
		{}, {"signal": "traces", "format": "secret"}, {"signal": "logs", "rows_per_second": -1}, {"signal": "logs", "rows_per_part": 1},
		{"signal": "logs", "filters": []client.Filter{{Key: "k", Op: "regex", Value: "(secret"}}},
		{"signal": "logs", "filters": []client.Filter{{Key: "k", Op: "eq"}}},
	} {
		err := c.client.DoJSON(context.Background(), http.MethodPost, "/api/v1/exports", body, nil)
		if !client.HasStatus(err, http.StatusBadRequest) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%v: %v, expected 400 without the value", body, err)
		}
	}
	if empty := c.checkDownload(c.createExport("logs", client.FormatOTLPJSON, 0), t.TempDir()); len(empty.Parts) != 0 {
		t.Fatalf("an export without rows has %d parts", len(empty.Parts))
	}
}

func TestExportCommand(t *testing.T) {
	c, directory := newSmallCluster(t), t.TempDir()
	var stdout, stderr bytes.Buffer
	arguments := []string{"export", "--url", c.url, "--since", "7d", "service.name", "--rows-per-part", "1000", "--output", directory}
	exitCode := cli.Run(context.Background(), cli.NewRootCommand(), arguments, &stdout, &stderr)
	if names, _ := vfs.Default.List(directory); exitCode != 0 || !strings.Contains(stdout.String(), fmt.Sprintf("%d parts", len(names))) || len(names) < 2 {
		t.Fatalf("exit code %d with the files %v: %s%s", exitCode, names, &stdout, &stderr)
	}
}
