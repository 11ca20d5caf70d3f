package test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/test/harness"
)

var (
	exportRowCount        = flag.Int("export.rows", 150_000, "spans in the export")
	exportDuration        = flag.Duration("export.duration", 4*time.Second, "time to which the export is slowed")
	exportErasureInterval = flag.Duration("export.erasure-interval", time.Second, "time between erasures during the export")
)

// exportedSpan identifies one row. riderID is the hexadecimal part of user.id, or 0 without one.
type exportedSpan struct{ spanID, riderID uint64 }

func compareSpans(a, b exportedSpan) int {
	return cmp.Or(cmp.Compare(a.spanID, b.spanID), cmp.Compare(a.riderID, b.riderID))
}

func parseRiderID(userID string) uint64 {
	riderID, _ := strconv.ParseUint(strings.TrimPrefix(userID, "r-"), 16, 64)
	return riderID
}

func formatRiderID(riderID uint64) string { return fmt.Sprintf("r-%016x", riderID) }

func parseExportedSpan(spanID, userID string) exportedSpan {
	number, _ := strconv.ParseUint(spanID, 16, 64)
	return exportedSpan{number, parseRiderID(userID)}
}

func TestExportUnderErasures(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	cluster := harness.StartCluster(t, harness.Options{})
	holder, entry := cluster.Nodes[0], cluster.Nodes[1]
	sent, ridersBySpan := sendSpans(t, cluster, *exportRowCount)
	request := client.ExportRequest{Selection: client.Selection{Signal: "traces"}, RowsPerPart: min(len(sent)/16, 125_000)}

	startedAt := time.Now()
	export := waitUntilExportIsReady(t, entry, createExport(t, holder, request))
	readyDuration := time.Since(startedAt)
	directory := t.TempDir()
	export = downloadExport(t, entry, export.ID, directory, nil)
	t.Logf("full speed: %d rows in %d parts and %d MB are ready after %v and downloaded after %v",
		export.RowCount, len(export.Parts), export.SizeBytes/1e6, readyDuration, time.Since(startedAt))
	expectExportedSpans(t, directory, export, sent)
	harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return entry.Client.DeleteExport(ctx, export.ID) })

	request.RowsPerSecond = int(float64(len(sent)) / exportDuration.Seconds())
	startedAt, directory = time.Now(), t.TempDir()
	exportID := createExport(t, holder, request)
	stopErasures := startErasures(t, cluster.Nodes[2], sent)
	listedURLs, firstReadyDuration := map[string]bool{}, time.Duration(0)
	recordStatus := func(status *client.Export) {
		for _, part := range status.Parts {
			listedURLs[part.URL], firstReadyDuration = true, cmp.Or(firstReadyDuration, time.Since(startedAt))
		}
	}
	downloadExport(t, entry, exportID, directory, recordStatus)
	downloadDuration := time.Since(startedAt)
	isErased := stopErasures()
	t.Logf("slowed: ready after %v and downloaded after %v, with %d erasures of riders in the export", firstReadyDuration, downloadDuration, len(isErased))
	if firstReadyDuration < *exportDuration*9/10 || len(isErased) == 0 {
		t.Fatalf("expected an export of %v that erasures hit", *exportDuration)
	}

	export = downloadExport(t, entry, exportID, directory, recordStatus)
	isErased[eraseDuringDownloads(t, cluster, export, directory)] = true
	export = downloadExport(t, entry, exportID, directory, recordStatus)
	expectExportedSpans(t, directory, export, slices.DeleteFunc(sent, func(span exportedSpan) bool { return isErased[*ridersBySpan[span]] }))
	for _, part := range export.Parts {
		delete(listedURLs, part.URL)
	}
	for url := range listedURLs {
		expectPartIsGone(t, cluster, url)
	}
	var erasedIDs []string
	for riderID := range isErased {
		erasedIDs = append(erasedIDs, formatRiderID(riderID))
	}
	expectNoBytes(t, cluster, erasedIDs...)
	t.Logf("revision %d has %d rows; %d withdrawn parts answer 410", export.Revision, export.RowCount, len(listedURLs))
}

func TestExportContinuesAfterRestartsOfAllNodesInTurn(t *testing.T) {
	harness.SkipUnlessSlow(t)
	cluster := harness.StartCluster(t, harness.Options{})
	sent, ridersBySpan := sendSpans(t, cluster, 5000)
	exportID := createExport(t, cluster.Nodes[0], client.ExportRequest{Selection: client.Selection{Signal: "traces"}, RowsPerPart: 500, RowsPerSecond: len(sent) / 15})
	startTraffic(t, cluster.Nodes, workload.New(workload.Config{Seed: 2, Mix: workload.Mix{Spans: 1}}), trafficOptions{firstStream: 1000, batchCount: 5}).waitUntilSent()
	cluster.Nodes[0].Kill()
	erasedID := sent[slices.IndexFunc(sent, func(span exportedSpan) bool { return span.riderID != 0 })].riderID
	erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return cluster.Nodes[2].Client.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: workload.RiderKey, Value: formatRiderID(erasedID)}}, IdempotencyKey: "restart"})
	})
	cluster.Nodes[0].Start()
	waitUntilErased(t, cluster.Nodes[2], erasure.ID)
	for _, index := range []int{1, 2, 0} {
		time.Sleep(3 * time.Second) // The holder sends the definition every 2 s.
		cluster.Nodes[index].Stop()
		cluster.Nodes[index].Restart()
	}
	directory := t.TempDir()
	export := downloadExport(t, cluster.Nodes[1], exportID, directory, nil)
	expectExportedSpans(t, directory, export, slices.DeleteFunc(sent, func(span exportedSpan) bool { return *ridersBySpan[span] == erasedID }))
	expectNoBytes(t, cluster, formatRiderID(erasedID))
}

// sendSpans sends spanCount spans and returns them sorted, with the one rider whom the trace of each names, or 0.
func sendSpans(t *testing.T, cluster *harness.Cluster, spanCount int) (sent []exportedSpan, ridersBySpan map[exportedSpan]*uint64) {
	t.Helper()
	ridersBySpan = map[exportedSpan]*uint64{}
	ridersByTrace := map[[16]byte]*uint64{}
	load := workload.New(workload.Config{Seed: 1, Mix: workload.Mix{Spans: 1}})
	startTraffic(t, cluster.Nodes, load, trafficOptions{batchCount: spanCount / workload.DefaultBatchSize, onAck: func(batch *workload.Batch) {
		traces, err := (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces(batch.Body)
		if err != nil {
			t.Error(err)
			return
		}
		for _, resource := range traces.ResourceSpans().All() {
			for _, span := range resource.ScopeSpans().At(0).Spans().All() {
				spanID := span.SpanID()
				row := exportedSpan{spanID: binary.BigEndian.Uint64(spanID[:])}
				if userID, found := span.Attributes().Get(workload.RiderKey); found {
					row.riderID = parseRiderID(userID.Str())
				}
				traceRider := cmp.Or(ridersByTrace[span.TraceID()], new(uint64))
				*traceRider = cmp.Or(*traceRider, row.riderID)
				sent, ridersBySpan[row], ridersByTrace[span.TraceID()] = append(sent, row), traceRider, traceRider
			}
		}
	}}).waitUntilSent()
	slices.SortFunc(sent, compareSpans)
	return sent, ridersBySpan
}

// startErasures erases one rider at each interval, three of four from spans. The
// returned function stops it, waits for completion and returns the riders from spans.
func startErasures(t *testing.T, node *harness.Node, spans []exportedSpan) (stop func() map[uint64]bool) {
	isErased, random := map[uint64]bool{}, rand.New(rand.NewPCG(1, 1))
	ticking, stopTicking := context.WithCancel(t.Context())
	var group errgroup.Group
	var erasureIDs []string
	group.Go(func() error {
		ticker := time.NewTicker(*exportErasureInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticking.Done():
				return nil
			case <-ticker.C:
			}
			riderID := random.Uint64()
			if len(erasureIDs)%4 != 3 {
				for riderID = 0; riderID == 0; {
					riderID = spans[random.IntN(len(spans))].riderID
				}
				isErased[riderID] = true
			}
			erasure, err := node.Client.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: workload.RiderKey, Value: formatRiderID(riderID)}}})
			if err != nil {
				return err
			}
			erasureIDs = append(erasureIDs, erasure.ID)
		}
	})
	return func() map[uint64]bool {
		stopTicking()
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		var longest time.Duration
		for _, erasureID := range erasureIDs {
			waitUntilErased(t, node, erasureID)
			erasure := getErasure(t, node, erasureID)
			longest = max(longest, erasure.CompletedAt.Sub(erasure.RequestedAt))
		}
		t.Logf("the slowest of %d erasures completed in %v", len(erasureIDs), longest)
		return isErased
	}
}

// eraseDuringDownloads stalls two downloads through each node, erases a rider who
// is in the first part only, and returns that rider. directory holds export.
func eraseDuringDownloads(t *testing.T, cluster *harness.Cluster, export *client.Export, directory string) (riderID uint64) {
	t.Helper()
	parts := slices.SortedFunc(slices.Values(export.Parts), func(a, b client.ExportPart) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) })
	touched, untouched := parts[0], parts[1]
	isInUntouched := map[uint64]bool{0: true}
	for _, span := range readPart(t, directory, export, untouched) {
		isInUntouched[span.riderID] = true
	}
	spans := readPart(t, directory, export, touched)
	riderID = spans[slices.IndexFunc(spans, func(span exportedSpan) bool { return !isInUntouched[span.riderID] })].riderID

	var touchedDownloads, untouchedDownloads []stalledDownload
	for _, node := range cluster.Nodes {
		touchedDownloads = append(touchedDownloads, startStalledDownload(t, node, touched.URL))
		untouchedDownloads = append(untouchedDownloads, startStalledDownload(t, node, untouched.URL))
	}
	erasureID := fileErasure(t, cluster.Nodes[0], formatRiderID(riderID))
	expectPartIsGone(t, cluster, touched.URL)
	waitUntilErased(t, cluster.Nodes[0], erasureID)
	for index, node := range cluster.Nodes {
		if err := touchedDownloads[index].getSocketError(); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the download of the withdrawn part through %s has the socket error %v at completion, expected a reset", node.Name, err)
		}
		if byteCount, _ := io.Copy(io.Discard, touchedDownloads[index].body); byteCount >= touched.SizeBytes/2 {
			t.Errorf("%s delivered %d of %d bytes of the withdrawn part", node.Name, byteCount, touched.SizeBytes)
		}
		hash := sha256.New()
		if _, err := io.Copy(hash, untouchedDownloads[index].body); err != nil || hex.EncodeToString(hash.Sum(nil)) != untouched.SHA256 {
			t.Errorf("the download of the untouched part through %s has the error %v or a wrong checksum", node.Name, err)
		}
	}
	return riderID
}

// stalledDownload is a response of which only the header was read.
type stalledDownload struct {
	socket syscall.RawConn
	body   io.Reader
}

func startStalledDownload(t *testing.T, node *harness.Node, partURL string) (download stalledDownload) {
	t.Helper()
	// A small receive buffer leaves most of the part on the server.
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			if err := syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10); err != nil {
				t.Error(err)
			}
		})
	}}
	request, err := node.Client.NewRequest(t.Context(), http.MethodGet, partURL, nil)
	if err != nil {
		t.Fatal(err)
	}
	connection, err := dialer.DialContext(t.Context(), "tcp", request.URL.Host)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	if download.socket, err = connection.(syscall.Conn).SyscallConn(); err == nil {
		err = errors.Join(connection.SetDeadline(time.Now().Add(harness.Timeout)), request.Write(connection))
	}
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request) //nolint:bodyclose // Closing the connection ends it.
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s through %s: %v, %v", partURL, node.Name, response, err)
	}
	download.body = response.Body
	return download
}

// getSocketError returns the pending error of the connection without reading from it.
func (d stalledDownload) getSocketError() (err error) {
	controlErr := d.socket.Control(func(descriptor uintptr) {
		var number int
		if number, err = syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_ERROR); number != 0 {
			err = syscall.Errno(number)
		}
	})
	return cmp.Or(controlErr, err)
}

func expectPartIsGone(t *testing.T, cluster *harness.Cluster, partURL string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if err := node.Client.DoJSON(t.Context(), http.MethodGet, partURL, nil, nil); !client.HasStatus(err, http.StatusGone) {
			t.Fatalf("GET of the withdrawn part %s through %s: error = %v, expected 410", partURL, node.Name, err)
		}
	}
}

func createExport(t *testing.T, node *harness.Node, request client.ExportRequest) (exportID string) {
	t.Helper()
	return harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return node.Client.CreateExport(ctx, request) }).ID
}

func waitUntilExportIsReady(t *testing.T, node *harness.Node, exportID string) (export *client.Export) {
	t.Helper()
	harness.WaitUntil(t, "the export is ready", func() (err error) {
		if export, err = node.Client.GetExport(t.Context(), exportID); err == nil && export.State != client.ExportReady {
			err = fmt.Errorf("export = %+v", export)
		}
		return err
	})
	return export
}

func downloadExport(t *testing.T, node *harness.Node, exportID, directory string, onStatus func(*client.Export)) *client.Export {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *exportDuration+harness.Timeout)
	defer cancel()
	export, err := node.Client.DownloadExport(ctx, exportID, directory, client.DownloadOptions{OnStatus: onStatus})
	if err != nil {
		t.Fatalf("download export %s: %v", exportID, err)
	}
	return export
}

// exportedRow holds the columns that the Parquet files of the tests are checked by.
type exportedRow struct {
	SpanID     string `parquet:"span_id,optional"`
	Attributes string `parquet:"attributes"`
}

// getAttribute returns the string attribute key of r, or "".
func (r exportedRow) getAttribute(t *testing.T, key string) string {
	var attributes map[string]any
	if err := json.Unmarshal([]byte(r.Attributes), &attributes); err != nil {
		t.Fatal(err)
	}
	value, _ := attributes[key].(string)
	return value
}

func readPartRows(t *testing.T, directory string, export *client.Export, part client.ExportPart) []exportedRow {
	t.Helper()
	rows, err := parquet.ReadFile[exportedRow](filepath.Join(directory, client.GetPartFileName(export, part)))
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func readPart(t *testing.T, directory string, export *client.Export, part client.ExportPart) (spans []exportedSpan) {
	t.Helper()
	for _, row := range readPartRows(t, directory, export, part) {
		spans = append(spans, parseExportedSpan(row.SpanID, row.getAttribute(t, workload.RiderKey)))
	}
	return spans
}

// expectExportedSpans compares the files in directory with expected, which is
// sorted. It reads them with DuckDB if that is on the PATH.
func expectExportedSpans(t *testing.T, directory string, export *client.Export, expected []exportedSpan) {
	t.Helper()
	found := make([]exportedSpan, 0, len(expected))
	if _, err := exec.LookPath("duckdb"); err == nil {
		command := exec.CommandContext(t.Context(), "duckdb", "-list", "-noheader", "-c", `SELECT span_id, attributes->>'$."user.id"' FROM '*.parquet'`)
		var stderr bytes.Buffer
		command.Dir, command.Stderr = directory, &stderr
		output, err := command.Output()
		if err != nil {
			t.Fatalf("duckdb: %v\n%s", err, &stderr)
		}
		for line := range strings.Lines(string(output)) {
			spanID, userID, _ := strings.Cut(strings.TrimSpace(line), "|")
			found = append(found, parseExportedSpan(spanID, userID))
		}
		t.Logf("DuckDB read %d rows", len(found))
	} else {
		for _, part := range export.Parts {
			found = append(found, readPart(t, directory, export, part)...)
		}
	}
	slices.SortFunc(found, compareSpans)
	if !slices.Equal(found, expected) || export.RowCount != int64(len(expected)) {
		t.Fatalf("the files have %d rows and row_count is %d, expected exactly the %d rows that were sent and not erased", len(found), export.RowCount, len(expected))
	}
}
