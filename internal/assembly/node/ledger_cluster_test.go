package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

var restorableHosts = []string{"a", "b", "c"}

// restorableCluster is three secured nodes whose disks a test can copy, replace and cut the power of.
type restorableCluster struct {
	t          *testing.T
	network    *simnet.Network
	secret     security.Secret
	httpClient *http.Client
	adminToken string
	admin      *client.Client
	disks      []*vfs.MemFS
	// backupDisks hold the file /backup of each restoring node.
	backupDisks []vfs.FS
	cancel      context.CancelFunc
	// exits receives the result of each Run.
	exits      chan error
	batchCount int
	// journalDelay is the duration of each write of tombstones, from the next start.
	journalDelay time.Duration
	// matching is the configured rules of the nodes, from the next start.
	matching subject.Rules
	// wrapDisk, unless it is nil, returns the filesystem of a node that startNode starts.
	wrapDisk func(vfs.FS) vfs.FS
	// observeStep is Env.ObserveStep of the nodes that startNode starts.
	observeStep func(name string, hasEnded bool)
	// configure, unless it is nil, edits the options of a node that startNode starts.
	configure func(*Options)
}

type slowJournalFS struct {
	vfs.FS
	delay time.Duration
}

func (f slowJournalFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil || !strings.HasSuffix(path, "tombstones/journal") {
		return file, err
	}
	return slowJournalFile{file, f.delay}, nil
}

type slowJournalFile struct {
	vfs.File
	delay time.Duration
}

func (f slowJournalFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(f.delay)
	return f.File.WriteAt(data, offset)
}

func runRestorableCluster(t *testing.T, test func(*testing.T, *restorableCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &restorableCluster{t: t, network: simnet.New(1), secret: security.GenerateSecret()}
		c.httpClient, c.adminToken = newTLSClient(t, c.network, c.secret), c.signToken()
		c.admin = c.newClient(c.adminToken)
		defer c.stop()
		c.restart(newEmptyDisks(), nil)
		test(t, c)
	})
}

func newEmptyDisks() []*vfs.MemFS {
	return []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem()}
}

func cloneDisks(disks []*vfs.MemFS) (clones []*vfs.MemFS) {
	for _, disk := range disks {
		clones = append(clones, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return clones
}

// copyDisks returns what the disks would hold after a simultaneous power loss.
func (c *restorableCluster) copyDisks() []*vfs.MemFS {
	synctest.Wait()
	return cloneDisks(c.disks)
}

func (c *restorableCluster) signToken() string {
	claims, err := token.NewClaims("admin", api.AllScopes, time.Now(), 0)
	require.NoError(c.t, err)
	return token.NewSigner(c.secret).Sign(claims)
}

func (c *restorableCluster) newClient(bearerToken string) *client.Client {
	apiClient, err := client.New(client.Config{URL: "https://a:4318", Token: bearerToken, HTTPClient: c.httpClient})
	require.NoError(c.t, err)
	return apiClient
}

// start replaces the running nodes with ones on copies of disks. The nodes on restoringHosts restore encodedBackup.
func (c *restorableCluster) start(disks []*vfs.MemFS, encodedBackup []byte, restoringHosts ...string) {
	c.stop()
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(c.t.Context())
	c.disks, c.backupDisks, c.exits = cloneDisks(disks), nil, make(chan error, len(disks))
	for index, name := range restorableHosts {
		options := Options{
			Name: name, Roles: cluster.AllRoles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(),
			GRPCListen: name + ":4317", HTTPListen: name + ":4318", PeerListen: name + ":4319",
			GRPCAdvertise: name + ":4317", HTTPAdvertise: name + ":4318", PeerAdvertise: name + ":4319",
		}
		options.Config.Join, options.Config.ExpectedNodes, options.Config.Partitions = []string{"a:4319", "b:4319", "c:4319"}, len(disks), 1
		options.Config.Matching = c.matching
		if encodedBackup != nil && slices.Contains(restoringHosts, name) {
			backupDisk := vfs.NewMem()
			c.backupDisks = append(c.backupDisks, backupDisk)
			require.NoError(c.t, platform.WriteFileAtomically(backupDisk, "/backup", encodedBackup))
			var err error
			options.LedgerBackup, err = backup.OpenFile(backupDisk, "/backup", c.secret)
			require.NoError(c.t, err)
		}
		env := c.network.AddHost(name).NewEnv(slowJournalFS{c.disks[index], c.journalDelay})
		go func() { c.exits <- Run(ctx, env, options) }()
	}
}

// damageBackups overwrites the verified backups at offset, so that each restoring node exits at that block.
func (c *restorableCluster) damageBackups(offset int) {
	for _, disk := range c.backupDisks {
		file, err := disk.OpenReadWrite("/backup", vfs.WriteCategoryUnspecified)
		require.NoError(c.t, err)
		_, err = file.WriteAt(make([]byte, 16), int64(offset))
		require.NoError(c.t, errors.Join(err, file.Close()))
	}
}

// restart gives encodedBackup, which may be nil, to every node, and returns as soon as the first node is ready.
func (c *restorableCluster) restart(disks []*vfs.MemFS, encodedBackup []byte) {
	c.t.Helper()
	c.start(disks, encodedBackup, restorableHosts...)
	c.waitUntilReady()
}

func (c *restorableCluster) waitUntilReady() {
	c.t.Helper()
	require.WaitUntil(c.t, 2*time.Minute, 100*time.Millisecond, "the node is ready", func() bool {
		return c.admin.DoJSON(c.t.Context(), http.MethodGet, "/readyz", nil, nil) == nil
	})
}

// stop returns the errors with which nodes had exited by themselves.
func (c *restorableCluster) stop() (exitErrors []error) {
	if c.cancel == nil {
		return nil
	}
	c.cancel()
	c.httpClient.CloseIdleConnections()
	for range restorableHosts {
		if err := <-c.exits; err != nil {
			exitErrors = append(exitErrors, err)
		}
	}
	c.cancel = nil
	return exitErrors
}

func (c *restorableCluster) fetchBody(path string) []byte {
	c.t.Helper()
	request, err := c.admin.NewRequest(c.t.Context(), http.MethodGet, path, nil)
	require.NoError(c.t, err)
	response, err := c.admin.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return body
}

func (c *restorableCluster) exportLedger() []byte { return c.fetchBody("/api/v1/ledger/backup") }

func (c *restorableCluster) requireReplaceable(encodedBackup []byte, expected bool) {
	c.t.Helper()
	description, err := backup.ReadDescription(bytes.NewReader(encodedBackup))
	require.NoError(c.t, err)
	body, err := c.admin.OpenLedgerBackup(c.t.Context(), &description)
	if err == nil {
		err = body.Close()
	}
	if expected && err != nil || !expected && !client.HasStatus(err, http.StatusConflict) {
		c.t.Fatalf("an export that replaces the backup returned %v, expected success: %t", err, expected)
	}
}

func (c *restorableCluster) createToken(scopes ...api.Scope) (created token.Created) {
	require.NoError(c.t, c.admin.DoJSON(c.t.Context(), http.MethodPost, "/api/v1/tokens", token.CreateRequest{Name: "gateway", Scopes: scopes}, &created))
	return created
}

func (c *restorableCluster) revokeToken(created token.Created) {
	require.NoError(c.t, c.admin.DoJSON(c.t.Context(), http.MethodDelete, "/api/v1/tokens/"+created.ID.String(), nil, nil))
}

// eraseSubject returns a completed erasure whose reference and idempotency key are reference.
func (c *restorableCluster) eraseSubject(key, value, reference string) *client.Erasure {
	c.t.Helper()
	erasure, err := c.admin.FileErasure(c.t.Context(), client.ErasureRequest{
		Subjects: []client.Subject{{Key: key, Value: value}}, AllowNewKey: true, Reference: reference, IdempotencyKey: reference,
	})
	require.NoError(c.t, err)
	c.waitForReceipt(erasure.ID)
	return erasure
}

func (c *restorableCluster) waitForReceipt(id string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	_, err := c.admin.WaitForErasure(ctx, id)
	require.NoError(c.t, err)
	return string(c.fetchBody("/api/v1/erasures/" + id + "/receipt"))
}

// sendRecord makes one attempt to ingest a new log record with key=value.
func (c *restorableCluster) sendRecord(bearerToken, key, value string) (isStored bool, err error) {
	c.batchCount++
	body := fmt.Sprintf(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d", "attributes": [{"key": %q, "value": {"stringValue": %q}}]}]}]}]}`, c.batchCount, key, value)
	var response map[string]any
	err = c.newClient(bearerToken).DoJSON(c.t.Context(), http.MethodPost, "/v1/logs", decodeJSON[any](c.t, []byte(body)), &response)
	return err == nil && !strings.Contains(fmt.Sprint(response), "rejected"), err
}

func (c *restorableCluster) requireIngest(bearerToken, key, value string, expectsStored bool) {
	c.t.Helper()
	var isStored bool
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	require.NoError(c.t, client.Backoff{}.Retry(ctx, func() (err error) {
		isStored, err = c.sendRecord(bearerToken, key, value)
		return err
	}))
	if isStored != expectsStored {
		c.t.Fatalf("a record with %s=%s is stored: %t, expected %t", key, value, isStored, expectsStored)
	}
}

func (c *restorableCluster) requireRefusal(bearerToken string, expectedStatus int) {
	c.t.Helper()
	if _, err := c.sendRecord(bearerToken, "user.id", "r-1"); !client.HasStatus(err, expectedStatus) {
		c.t.Fatalf("ingest returned %v, expected status %d", err, expectedStatus)
	}
}

func (c *restorableCluster) requireReceipt(id, expected string) {
	c.t.Helper()
	if actual := c.waitForReceipt(id); actual != expected {
		c.t.Fatalf("receipt = %s, expected %s", actual, expected)
	}
}

// readMetric returns the highest value that a node reports for name.
func (c *restorableCluster) readMetric(name string) (highest float64) {
	for _, host := range restorableHosts {
		_, reply := (&testCluster{t: c.t, client: c.httpClient}).sendRequest(host, http.MethodGet, "/metrics", "", http.StatusOK)
		if _, rest, found := strings.Cut(string(reply), "\n"+name+" "); found {
			var value float64
			_, err := fmt.Sscan(rest, &value)
			require.NoError(c.t, err)
			highest = max(highest, value)
		}
	}
	return highest
}
