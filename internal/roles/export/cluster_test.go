package export_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/interfaces/exportapi"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, time.Minute, 2*time.Millisecond, description, condition)
}

// The proxy is the controller and serves HTTP on loopback. The holder has the query role.
const (
	proxyID cluster.NodeID = iota + 1
	holderID

	exportsDirectory = "/exports"
)

// testCluster implements cluster.View for the proxy and export.Engine and discovery.OwnerResolver for the holder.
type testCluster struct {
	peertest.StableView
	t           testing.TB
	network     *simnet.Network
	tombstones  *tombstone.Set
	provisional *provisional.Set
	readers     *reader.Registry
	state       control.Reader
	url         string
	client      *client.Client
	// clockOffset is added to the clock of the controller.
	clockOffset                            atomic.Int64
	isHolderDown                           atomic.Bool
	isFlushFailing, isHolderDecommissioned atomic.Bool
	// partitionCount is what the proxy knows. The holder learns of one more partition at each flush.
	partitionCount, flushCount atomic.Int32
	// scanOffset and ownerOffset are those of partition 0 in the last export. Each flush raises the offsets.
	scanOffset, ownerOffset atomic.Uint64

	holderFS   *vfs.MemFS
	holderHost *simnet.Host
	manager    *export.Manager
	stopHolder func()

	// rows is what the engine returns, erased or not.
	rows []record.Row
	// pauseScan, unless nil, holds the scan after half of the rows until it is closed.
	pauseScan chan struct{}
	// onRecordDownload, unless nil, runs before a report is committed.
	onRecordDownload func(ledger.DownloadReport)

	mutex sync.Mutex
	// downloads maps an erasure sequence to the export that was reported for it.
	downloads              map[logpos.Sequence]string
	downloadedFingerprints []uint64
}

func (c *testCluster) LocalID() cluster.NodeID    { return proxyID }
func (c *testCluster) IsDown(cluster.NodeID) bool { return c.isHolderDown.Load() }
func (c *testCluster) Map() *cluster.Map {
	return &cluster.Map{
		Nodes:      []cluster.Node{{ID: proxyID, Name: "proxy"}, {ID: holderID, Name: "holder", Roles: []cluster.Role{cluster.RoleQuery}, Decommissioned: c.isHolderDecommissioned.Load()}},
		Partitions: make([]cluster.Partition, c.partitionCount.Load()),
	}
}

func (c *testCluster) FlushPartitions(context.Context) ([]logpos.Offset, error) {
	if c.isFlushFailing.Load() {
		return nil, errors.New("flush partition 7: it has no leader")
	}
	flushCount := c.flushCount.Add(1)
	return slices.Repeat([]logpos.Offset{logpos.Offset(flushCount)}, int(flushCount)), nil
}

func (c *testCluster) selectRows(signal record.Signal) []record.Row {
	return slices.DeleteFunc(slices.Clone(c.rows), func(row record.Row) bool { return row.Signal != signal })
}

func (c *testCluster) Count(_ context.Context, _ *tombstone.View, request query.CountRequest) (*query.CountResult, error) {
	return &query.CountResult{Count: uint64(len(c.selectRows(request.Signal)))}, nil
}

func (c *testCluster) PlanScan(_ context.Context, _ *tombstone.View, request query.OffsetScanRequest) (*execute.ScanPlan, error) {
	return &execute.ScanPlan{OffsetScanRequest: request}, nil
}

func (c *testCluster) ScanOffsets(ctx context.Context, selected *execute.ScanPlan, reportOutage execute.OutageFunc, visit execute.VisitFunc) error {
	if expectedCount := int(c.partitionCount.Load()); len(selected.Offsets) < expectedCount {
		return fmt.Errorf("the export reads %d partitions, expected %d", len(selected.Offsets), expectedCount)
	}
	c.scanOffset.Store(uint64(selected.Offsets[0]))
	rows, sentCount := c.selectRows(selected.Signal), 0
	for chunk := range slices.Chunk(rows, 300) {
		if sentCount += len(chunk); c.pauseScan != nil && sentCount > len(rows)/2 {
			reportOutage("partition 7", errors.New("the scan is paused"))
			select {
			case <-c.pauseScan:
				reportOutage("partition 7", nil)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := visit(chunk, 0); err != nil {
			return err
		}
	}
	return nil
}

func (c *testCluster) LoadHistory(context.Context) (time.Duration, error) { return 0, nil }

func (c *testCluster) GetIncompleteArrival() (time.Duration, bool) { return 0, false }

func (c *testCluster) NeedsOwners(*record.Row) bool { return false }

func (c *testCluster) ResolveOwners(context.Context, *tombstone.View, []discovery.Chunk) error {
	return errors.New("ResolveOwners is called although no row needs owners")
}

func (c *testCluster) newEndpoint(env platform.Env, id cluster.NodeID) (*transport.Transport, *control.Client) {
	endpoint := peertest.OpenTransport(c.t, env, id)
	endpoint.RaiseClusterVersion(version.Supported.Max)
	return endpoint, control.NewClient(endpoint, func() []transport.Target { return []transport.Target{transport.To(proxyID)} }, func() int { return 1 })
}

func newTestCluster(t testing.TB, rows []record.Row) *testCluster {
	c := &testCluster{t: t, network: simnet.New(1), rows: rows, downloads: map[logpos.Sequence]string{}}
	c.network.SetLatency(0, 0)
	env := c.network.AddHost(peertest.GetHostName(proxyID)).NewEnv(vfs.NewMem())
	env.Now = func() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) }
	c.tombstones = tombstonetest.OpenSet(t, env, "/tombstones")
	c.provisional = provisional.NewSet(c.tombstones, func(context.Context, cluster.NodeID) error { return nil })
	endpoint, controllers := c.newEndpoint(env, proxyID)
	host := multiraft.NewHost(env, endpoint, multiraft.Config{TickInterval: 10 * time.Millisecond})
	group, err := control.Open(env, host, endpoint, "/control")
	require.NoError(t, err)
	c.state = group
	export.RegisterCatalog(env, group, endpoint)
	audit.RegisterService(group)
	require.NoError(t, group.Start([]cluster.NodeID{proxyID}))

	c.readers = reader.NewRegistry(env, c.tombstones, func(context.Context) (logpos.Sequence, error) { return c.tombstones.View().Stamp().Sequence, nil })
	mux, auditLog := api.NewMux(api.Config{Dev: true}), audit.NewClient(controllers)
	auditLog.Register(mux)
	exportapi.Register(mux, export.NewClient(endpoint, c, controllers), c.readers, auditLog)
	server := &http.Server{Handler: mux}
	c.readers.ConfigureServer(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(c.readers.WrapListener(listener)) })
	c.url = "http://" + listener.Addr().String()
	c.client, err = client.New(client.Config{URL: c.url})
	require.NoError(t, err)

	c.startHolder(vfs.NewCrashableMem())
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		serving.Wait()
		c.stopHolder()
		require.NoError(t, c.readers.Close())
		require.NoError(t, group.Close())
		host.Close()
		require.NoError(t, endpoint.Close())
	})
	return c
}

func (c *testCluster) startHolder(fs *vfs.MemFS) {
	c.holderFS = fs
	c.startHolderOnDisk(fs)
}

func (c *testCluster) startHolderOnDisk(fs vfs.FS) {
	c.holderHost = c.network.AddHost(peertest.GetHostName(holderID))
	env := c.holderHost.NewEnv(fs)
	env.Metrics = prometheus.NewRegistry()
	endpoint, controllers := c.newEndpoint(env, holderID)
	manager, err := export.Open(env, export.Config{
		Directory: exportsDirectory, DownloadDirectory: "/downloads", GetUptime: func() time.Duration { return time.Hour },
		Transport: endpoint, Control: controllers, Tombstones: c.tombstones, Provisional: c.provisional, Engine: c,
		NewOwnerResolver: func(offsets []logpos.Offset) discovery.OwnerResolver {
			c.ownerOffset.Store(uint64(offsets[0]))
			return c
		},
		RecordDownload: func(_ context.Context, report ledger.DownloadReport) error {
			if c.onRecordDownload != nil {
				c.onRecordDownload(report)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.downloadedFingerprints = append(c.downloadedFingerprints, report.Fingerprints...)
			for _, sequence := range report.Sequences {
				c.downloads[sequence] = report.Export.ExportID
			}
			return nil
		},
	})
	require.NoError(c.t, err)
	c.manager, c.stopHolder = manager, sync.OnceFunc(func() {
		require.NoError(c.t, manager.Close())
		require.NoError(c.t, endpoint.Close())
	})
}

// waitForLinkRelease returns once no export keeps links from expiring.
func (c *testCluster) waitForLinkRelease() {
	c.t.Helper()
	waitUntil(c.t, "the exports release their links", func() bool {
		pin, err := export.ReadOldestPin(c.state, c.Map())
		return err == nil && pin.CommittedRound == math.MaxUint64
	})
}

// crashHolder cuts the power of the holder and returns what its disk keeps.
func (c *testCluster) crashHolder() *vfs.MemFS {
	c.holderHost.Kill()
	survivor := c.holderFS.CrashClone(vfs.CrashCloneCfg{})
	c.stopHolder()
	return survivor
}

func (c *testCluster) digestSubject(key, value string) record.SubjectDigest {
	digest, err := c.tombstones.View().Matcher().DigestSubject(key, value)
	require.NoError(c.t, err)
	return digest
}

// fileErasure adds one ledger entry and returns its sequence.
func (c *testCluster) fileErasure(digests ...record.SubjectDigest) logpos.Sequence {
	return tombstonetest.ApplyErasure(c.t, c.tombstones, digests...)
}

func (c *testCluster) extendRules(addition subject.Rules) {
	view := c.tombstones.View()
	rules, _, err := view.Matcher().Rules().Extend(addition)
	require.NoError(c.t, err)
	sequence := view.Stamp().Sequence + 1
	require.NoError(c.t, c.tombstones.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, RuleChanges: []tombstone.RuleChange{{Sequence: sequence, Rules: rules}}}))
}

// waitForCompletion waits for both consumers, and then requires that no file
// which survives a power loss of the holder has an erased row.
func (c *testCluster) waitForCompletion() {
	c.t.Helper()
	view := c.tombstones.View()
	waitUntil(c.t, "the erasure completes", func() bool { return c.manager.Watermark().Min(c.readers.Watermark()).Covers(view.Stamp()) })
	fs := c.holderFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom()})
	for _, path := range listFiles(c.t, fs) {
		require.NoError(c.t, export.AuditFile(fs, path, func(row *record.Row) {
			if c.isErased(view, row) {
				c.t.Fatalf("%s holds an erased row after completion", path)
			}
		}))
	}
}

func (c *testCluster) isErased(view *tombstone.View, row *record.Row) bool {
	sequence, err := view.FindErasure(view.Matcher().AppendSubjects(nil, row))
	require.NoError(c.t, err)
	return sequence != 0
}

func listFiles(t testing.TB, fs vfs.FS) (paths []string) {
	ids, err := fs.List(exportsDirectory)
	require.NoError(t, err)
	for _, id := range ids {
		names, _ := fs.List(fs.PathJoin(exportsDirectory, id)) // The directory may have been removed since.
		for _, name := range names {
			paths = append(paths, fs.PathJoin(exportsDirectory, id, name))
		}
	}
	return paths
}

func generateRows(t testing.TB, config workload.Config, batchCount int) (rows []record.Row) {
	var (
		generator = workload.New(config).NewGenerator(0)
		request   workload.Batch
		batch     record.Batch
	)
	for index := range batchCount {
		generator.Next(&request, time.Unix(1_800_000_000, int64(index)*1e7))
		_, err := otlp.Parse(&batch, request.Signal, request.Body)
		require.NoError(t, err)
		for index := range batch.Rows {
			rows = append(rows, batch.Rows[index].Clone())
		}
	}
	return rows
}

// listRiders returns the distinct riders of the spans, in the order of the rows.
func (c *testCluster) listRiders() (digests []record.SubjectDigest) {
	for _, row := range c.selectRows(record.Traces) {
		if value, found := record.FindAttribute(row.Attributes, workload.RiderKey); found {
			if digest := c.digestSubject(workload.RiderKey, string(value.Bytes())); !slices.Contains(digests, digest) {
				digests = append(digests, digest)
			}
		}
	}
	return digests
}

func (c *testCluster) createExport(signal, format string, rowsPerPart int) string {
	created, err := c.client.CreateExport(context.Background(), client.ExportRequest{Selection: client.Selection{Signal: signal}, Format: format, RowsPerPart: rowsPerPart})
	require.NoError(c.t, err)
	return created.ID
}

func (c *testCluster) waitForState(id, state string) (found *client.Export) {
	c.t.Helper()
	waitUntil(c.t, "the export is "+state, func() bool {
		var err error
		found, err = c.client.GetExport(context.Background(), id)
		if err == nil && found.State == client.ExportFailed && state != client.ExportFailed {
			c.t.Fatalf("the export failed: %s", found.Reason)
		}
		return err == nil && found.State == state
	})
	return found
}

func (c *testCluster) openPart(part client.ExportPart, byteRange string) (*http.Response, error) {
	request, err := c.client.NewRequest(context.Background(), http.MethodGet, part.URL, nil)
	require.NoError(c.t, err)
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	return c.client.Do(request)
}

func (c *testCluster) fetchPart(part client.ExportPart, byteRange string) ([]byte, error) {
	response, err := c.openPart(part, byteRange)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// checkDownload downloads an export in OTLP JSON and requires exactly the rows that are not erased.
func (c *testCluster) checkDownload(id, directory string) *client.Export {
	c.t.Helper()
	downloaded, err := c.client.DownloadExport(context.Background(), id, directory, client.DownloadOptions{})
	require.NoError(c.t, err)
	var actual, expected []string
	names, err := vfs.Default.List(directory)
	require.NoError(c.t, err)
	for _, name := range names {
		require.NoError(c.t, export.AuditFile(vfs.Default, directory+"/"+name, func(row *record.Row) { actual = append(actual, string(otlp.AppendFlatJSON(nil, row))) }))
	}
	signal, _ := record.ParseSignal(downloaded.Signal)
	for _, row := range c.selectRows(signal) {
		if !c.isErased(c.tombstones.View(), &row) {
			expected = append(expected, normalizeRow(c.t, row))
		}
	}
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) || downloaded.RowCount != int64(len(expected)) || len(names) != len(downloaded.Parts) {
		c.t.Fatalf("%d files with %d rows (row_count %d) differ from %d parts with %d rows", len(names), len(actual), downloaded.RowCount, len(downloaded.Parts), len(expected))
	}
	return downloaded
}

// normalizeRow returns the flat record of row after a round trip through OTLP JSON.
func normalizeRow(t testing.TB, row record.Row) string {
	line := otlp.AppendRequestJSON(nil, row.Signal, []record.Row{row})
	body, err := otlp.ConvertJSON(row.Signal, line)
	require.NoError(t, err)
	var batch record.Batch
	_, err = otlp.Parse(&batch, row.Signal, body)
	require.NoError(t, err)
	return string(otlp.AppendFlatJSON(nil, &batch.Rows[0]))
}

func (c *testCluster) requireGone(part client.ExportPart) {
	c.t.Helper()
	if _, err := c.fetchPart(part, ""); !client.HasStatus(err, http.StatusGone) {
		c.t.Fatalf("GET %s: %v, expected 410", part.URL, err)
	}
}

func (c *testCluster) listAuditActions() string {
	var page struct{ Events []audit.Event }
	require.NoError(c.t, c.client.DoJSON(context.Background(), http.MethodGet, "/api/v1/audit", nil, &page))
	var actions strings.Builder
	for _, event := range page.Events {
		fmt.Fprint(&actions, event.Action, " ")
	}
	return actions.String()
}
