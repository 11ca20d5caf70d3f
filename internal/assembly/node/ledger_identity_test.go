package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

var (
	controllerRoles = cluster.AllRoles[:1]
	dataRoles       = cluster.AllRoles[1:]
)

// separateNode is a node that a test starts and stops by itself.
type separateNode struct {
	disk   *vfs.MemFS
	cancel context.CancelFunc
	exited chan struct{}
	err    error
}

// stop returns a copy of the disk.
func (n *separateNode) stop() *vfs.MemFS {
	n.cancel()
	<-n.exited
	return n.disk.CrashClone(vfs.CrashCloneCfg{})
}

// runSeparateNodes gives test a cluster without nodes, whose clients call the host "a".
func runSeparateNodes(t *testing.T, test func(*testing.T, *restorableCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &restorableCluster{t: t, network: simnet.New(1), secret: security.GenerateSecret()}
		c.httpClient, c.adminToken = newTLSClient(t, c.network, c.secret), c.signToken()
		c.admin = c.newClient(c.adminToken)
		defer c.httpClient.CloseIdleConnections()
		test(t, c)
	})
}

// startNode starts a node on a copy of disk, or on an empty one if that is nil.
func (c *restorableCluster) startNode(name string, roles []cluster.Role, disk *vfs.MemFS, joinHosts ...string) *separateNode {
	n := &separateNode{disk: vfs.NewCrashableMem(), exited: make(chan struct{})}
	if disk != nil {
		n.disk = disk.CrashClone(vfs.CrashCloneCfg{})
	}
	options := Options{
		Name: name, Roles: roles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(),
		GRPCListen: name + ":4317", HTTPListen: name + ":4318", PeerListen: name + ":4319",
		GRPCAdvertise: name + ":4317", HTTPAdvertise: name + ":4318", PeerAdvertise: name + ":4319",
	}
	options.Config.Partitions, options.Config.Matching = 1, c.matching
	for _, host := range joinHosts {
		options.Config.Join = append(options.Config.Join, host+":4319")
	}
	if c.configure != nil {
		c.configure(&options)
	}
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(c.t.Context())
	env := c.network.AddHost(name).NewEnv(n.disk)
	env.ObserveStep = c.observeStep
	if c.wrapDisk != nil {
		env.FS = c.wrapDisk(env.FS)
	}
	go func() { defer close(n.exited); n.err = Run(ctx, env, options) }()
	c.t.Cleanup(func() { n.stop() })
	return n
}

func (c *restorableCluster) fileErasure(value string) (*client.Erasure, error) {
	return c.admin.FileErasure(c.t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: value}}})
}

func (c *restorableCluster) countLogs() (uint64, error) {
	response, err := c.admin.Count(c.t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
	if err != nil {
		return 0, err
	}
	return response.Count, nil
}

func TestRunningNodesIgnoreTheControllersOfAnotherCluster(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		controller := c.startNode("controller", controllerRoles, nil, "controller")
		var dataNode *separateNode
		for _, name := range restorableHosts {
			dataNode = c.startNode(name, dataRoles, nil, "controller", "x")
		}
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		for _, name := range []string{"x", "y", "z"} {
			c.startNode(name, cluster.AllRoles, nil, "x")
		}
		controllerDisk := controller.stop()
		time.Sleep(15 * time.Second)
		if erasure, err := c.fileErasure("r-1"); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("filing returned %+v, %v, expected 503 while only another cluster answers", erasure, err)
		}
		if count, err := c.countLogs(); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("count = %d, %v, expected 503 while only another cluster answers", count, err)
		}

		t.Log("A node that starts meanwhile waits for its own controller.")
		dataNode = c.startNode("c", dataRoles, dataNode.stop(), "controller", "x")
		time.Sleep(30 * time.Second)
		controller = c.startNode("controller", controllerRoles, controllerDisk, "controller")
		time.Sleep(10 * time.Second)
		c.eraseSubject("user.id", "r-1", "CASE-A")
		if count, err := c.countLogs(); count != 0 || err != nil {
			t.Fatalf("count = %d, %v, expected 0", count, err)
		}

		t.Log("It exits if another cluster has the address of every controller.")
		controller.stop()
		c.startNode("controller", controllerRoles, nil, "controller")
		dataNode = c.startNode("c", dataRoles, dataNode.stop(), "controller", "x")
		time.Sleep(30 * time.Second)
		if dataNode.stop(); dataNode.err == nil || !strings.Contains(dataNode.err.Error(), "belongs to cluster") {
			t.Fatalf("the node ended with %v, expected a refusal of its data directory", dataNode.err)
		}
	})
}

func TestClusterWithoutItsLedgerCompletesNoErasure(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		gateway, disks := c.createToken(api.ScopeIngest), c.copyDisks()
		time.Sleep(time.Minute)
		c.restart(newEmptyDisks(), nil)
		laterToken := c.createToken(api.ScopeIngest)
		c.requireRefusal(gateway.Token, http.StatusServiceUnavailable)
		c.requireRefusal(c.adminToken, http.StatusServiceUnavailable)
		time.Sleep(5 * time.Second)
		description := decodeJSON[client.Cluster](t, c.fetchBody("/api/v1/cluster"))
		if !description.LedgerMissing || description.Health.Writes.State != client.WritesRefused {
			t.Fatalf("ledger_missing = %t and writes = %+v, expected a missing ledger", description.LedgerMissing, description.Health.Writes)
		}
		erasure, err := c.fileErasure("r-1")
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		erasure, err = c.admin.GetErasure(t.Context(), erasure.ID)
		if err != nil || erasure.State != client.ErasureBlocked || !erasure.NeedsOperator || erasure.Blockers[0].Cause != "ledger_missing" {
			t.Fatalf("erasure = %+v, %v, expected it blocked by the missing ledger", erasure, err)
		}
		require.NoError(t, c.admin.DeclareFreshStart(t.Context(), client.FreshStart{DeclaredBy: "operator"}))
		c.waitForReceipt(erasure.ID)
		c.requireIngest(gateway.Token, "user.id", "r-1", false)

		t.Log("A token of a later cluster does not stop the first one.")
		c.restart(disks, nil)
		c.requireRefusal(laterToken.Token, http.StatusServiceUnavailable)
		time.Sleep(5 * time.Second)
		c.requireIngest(gateway.Token, "user.id", "r-2", true)
		c.eraseSubject("user.id", "r-2", "CASE-B")
	})
}

func TestRolledBackControllerReusesNoSequenceOfSilentNodes(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
			// The client calls the controller, which has no data.
			controller, dataHosts := c.startNode("a", controllerRoles, nil, "a"), []string{"b", "c", "d"}
			for _, name := range dataHosts {
				c.startNode(name, dataRoles, nil, "a")
			}
			c.waitUntilReady()
			time.Sleep(time.Minute)
			disk := controller.stop()
			controller = c.startNode("a", controllerRoles, disk, "a")
			c.waitUntilReady()
			first := c.eraseSubject("user.id", "r-1", "CASE-A")
			if first.Sequence != 1 {
				t.Fatalf("sequence = %d after a restart without a silent node, expected 1", first.Sequence)
			}
			if newerDisk := controller.stop(); !isRolledBack {
				disk = newerDisk
			}
			c.network.Isolate("a")
			c.network.Unblock("a", "client")
			c.network.Unblock("client", "a")
			c.startNode("a", controllerRoles, disk, "a")
			var second *client.Erasure
			require.WaitUntil(t, time.Minute, time.Second, "the erasure is filed", func() (isFiled bool) {
				var err error
				second, err = c.fileErasure("r-2")
				return err == nil
			})
			c.network.Heal()
			if second.Sequence <= first.Sequence {
				t.Fatalf("the second erasure has sequence %d, expected one above %d", second.Sequence, first.Sequence)
			}
			time.Sleep(30 * time.Second)
			c.waitForReceipt(second.ID)
			found, err := c.admin.LookUpSubjects(t.Context(), []client.Subject{{Key: "user.id", Value: "r-1"}, {Key: "user.id", Value: "r-2"}})
			if err != nil || !found[0].IsErased || !found[1].IsErased {
				t.Fatalf("lookup = %+v, %v, expected both subjects erased", found, err)
			}
			c.requireIngest(c.adminToken, "user.id", "r-2", false)
			ledger := decodeJSON[client.Ledger](t, c.fetchBody("/api/v1/ledger"))
			require.NoError(t, c.admin.ConfirmLedgerBackup(t.Context(), client.LedgerBackup{ID: "backup", LedgerID: ledger.LedgerID, Sequence: second.Sequence, CreatedAt: time.Now()}))
			if ledger = decodeJSON[client.Ledger](t, c.fetchBody("/api/v1/ledger")); (ledger.OldestUnsavedErasureAt != nil) != isRolledBack {
				t.Errorf("ledger = %+v, expected an unsaved erasure only if a tombstone was adopted after the backup", ledger)
			}
			if rules := decodeJSON[client.RuleSet](t, c.fetchBody("/api/v1/rules")); (rules.Version != 0) != isRolledBack {
				t.Fatalf("rule version = %d, expected a backfill only after a rollback", rules.Version)
			}
		})
	}
}

// sendTraceRecord stores or drops a log record of the trace with number, which names riderID unless that is empty.
func (c *restorableCluster) sendTraceRecord(number int, riderID string) (isStored bool) {
	return c.sendTraceAttribute(number, "user.id", riderID)
}

// sendTraceAttribute is sendTraceRecord with value under key.
func (c *restorableCluster) sendTraceAttribute(number int, key, value string) (isStored bool) {
	c.batchCount++
	attributes := ""
	if value != "" {
		attributes = fmt.Sprintf(`{"key": %q, "value": {"stringValue": %q}}`, key, value)
	}
	body := fmt.Sprintf(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d", "traceId": "%032x", "attributes": [%s]}]}]}]}`, c.batchCount, number+1, attributes)
	var response map[string]any
	require.WaitUntil(c.t, time.Minute, 10*time.Millisecond, "the batch is accepted", func() bool {
		return c.admin.DoJSON(c.t.Context(), http.MethodPost, "/v1/logs", decodeJSON[any](c.t, []byte(body)), &response) == nil
	})
	return !strings.Contains(fmt.Sprint(response), "rejected")
}

func TestBackupOfAnotherHistoryIsKeptAndKeepsItsIdempotencyKeys(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		fileBatch := func() (sequences []logpos.Sequence) {
			results, err := c.admin.FileErasures(t.Context(), []client.ErasureRequest{
				{Subjects: []client.Subject{{Key: "user.id", Value: "r-3"}}}, {Subjects: []client.Subject{{Key: "user.id", Value: "r-4"}}},
			}, client.WithIdempotencyKey("batch"))
			require.NoError(t, err)
			for _, result := range results {
				c.waitForReceipt(result.ID)
				sequences = append(sequences, logpos.Sequence(result.Sequence))
			}
			return sequences
		}
		c.sendTraceRecord(1, "r-1")
		c.sendTraceRecord(2, "r-2")
		time.Sleep(10 * time.Second)
		olderDisks := c.copyDisks()
		lostSequences := fileBatch()
		c.eraseSubject("user.id", "r-1", "CASE-A")
		encoded := c.exportLedger()

		c.restart(olderDisks, nil)
		_, firstError := c.fileErasure("r-5")
		_, err := c.fileErasure("r-6")
		require.NoError(t, errors.Join(firstError, err))
		c.eraseSubject("user.id", "r-2", "CASE-B")
		c.requireReplaceable(encoded, false)

		c.restart(c.copyDisks(), encoded)
		c.requireReplaceable(encoded, true)
		head := decodeJSON[client.Ledger](t, c.fetchBody("/api/v1/ledger")).Sequence
		replayed, sequences := c.eraseSubject("user.id", "r-1", "CASE-A"), fileBatch()
		if replayed.Sequence > head || sequences[1] > logpos.Sequence(head) || sequences[0] <= lostSequences[1] || sequences[1] != sequences[0]+1 {
			t.Fatalf("repeated requests have the sequences %d and %v, expected renumbered ones through %d", replayed.Sequence, sequences, head)
		}
	})
}

func TestRestoredClusterHasTheLinkTombstonesAtItsFirstBatch(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		const riderCount = 4
		for number := range riderCount {
			c.sendTraceRecord(number, fmt.Sprint("r-", number))
			c.eraseSubject("user.id", fmt.Sprint("r-", number), fmt.Sprint("CASE-", number))
		}
		c.journalDelay = 2 * time.Second
		c.start(newEmptyDisks(), c.exportLedger(), restorableHosts...)
		for number := range riderCount {
			if c.sendTraceRecord(number, "") {
				t.Errorf("a record of the erased trace %d is stored", number)
			}
		}
	})
}
