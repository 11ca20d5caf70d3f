package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *restorableCluster) newHostClient(host string) *client.Client {
	apiClient, err := client.New(client.Config{URL: "https://" + host + ":4318", Token: c.adminToken, HTTPClient: c.httpClient})
	require.NoError(c.t, err)
	return apiClient
}

func (c *restorableCluster) addRules(host string, addition subject.Rules) (rules client.RuleSet) {
	c.t.Helper()
	require.NoError(c.t, c.newHostClient(host).DoJSON(c.t.Context(), http.MethodPost, "/api/v1/rules", addition, &rules))
	return rules
}

func TestRuleChangeAppliesOnEveryNodeAtItsAnswer(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.sendTraceRecord(0, "r-1")
		c.eraseSubject("user.id", "r-1", "CASE-A")
		for index, key := range []string{"driver.id", "courier.id", "merchant.id"} {
			c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: key}}})
			time.Sleep(5 * time.Second)
			c.addRules(restorableHosts[index], subject.Rules{OtherPartyKeys: []string{strings.ReplaceAll(key, ".", "_")}})
			if !c.sendTraceAttribute(0, key, "d-7") {
				t.Errorf("the record of the other party %s is dropped", key)
			}
		}
		if rules := c.addRules("a", subject.Rules{}); !slices.Equal(rules.OtherPartyKeys, []string{"driver.id", "courier.id", "merchant.id"}) {
			t.Errorf("other_party_keys = %v, expected the spellings of the existing keys", rules.OtherPartyKeys)
		}
	})
}

func TestErasureIsDigestedUnderTheRulesBeforeIt(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		// The answer to a rule change waits for the partitions, of which "a" has no replica.
		c.startNode("controller", controllerRoles, nil, "controller")
		for _, name := range []string{"b", "c", "d"} {
			c.startNode(name, dataRoles, nil, "controller")
		}
		c.startNode("a", dataRoles[2:], nil, "controller")
		c.waitUntilReady()
		for index := range 6 {
			key, value := fmt.Sprint("fleet", index, ".driver.id"), fmt.Sprint("d-100000", index)
			c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: key}}})
			done := make(chan struct{})
			go func() { defer close(done); c.addRules("b", subject.Rules{ExemptKeys: []string{key}}) }()
			require.WaitUntil(t, time.Minute, time.Millisecond, "the exemption is committed", func() bool {
				return slices.Contains(decodeJSON[client.RuleSet](t, c.fetchBody("/api/v1/rules")).ExemptKeys, key)
			})
			c.eraseSubject(key, value, fmt.Sprint("CASE-", index))
			<-done
			c.requireIngest(c.adminToken, "trip.id", value, true)
		}
	})
}

func TestRepeatedErasureMayReorderAndRespellItsSubjects(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		file := func(subjects ...client.Subject) (*client.Erasure, error) {
			return c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: subjects, IdempotencyKey: "case", AllowNewKey: true})
		}
		if _, err := file(client.Subject{Key: "rider17", Value: "loyalty.card"}); !client.HasStatus(err, http.StatusBadRequest) {
			t.Fatalf("a swapped key and value returned %v, expected 400", err)
		}
		device := client.Subject{Key: "device.id", Value: "d-9"}
		first, err := file(client.Subject{Key: "user.id", Value: "r-1"}, device)
		require.NoError(t, err)
		c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "session.id", Aliases: []string{"device.id"}}}})
		if repeated, err := file(device, client.Subject{Key: "userId", Value: "r-1"}); err != nil || repeated.ID != first.ID {
			t.Fatalf("the repeated request returned %+v, %v, expected %s", repeated, err, first.ID)
		}
		if _, err := file(device, client.Subject{Key: "user.id", Value: "r-2"}); !client.HasStatus(err, http.StatusConflict) {
			t.Fatalf("another subject returned %v, expected 409", err)
		}
	})
}

func TestAddedErasureKeepsItsExemptionsStatusDropsAndDownloads(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		const earlierID, laterID = "r-10000050", "r-10000051"
		olderBackup := c.exportLedger()
		c.eraseSubject("user.id", earlierID, "CASE-A")
		c.addRules("a", subject.Rules{ExemptKeys: []string{"account.ref"}})
		c.network.Isolate("c")
		time.Sleep(10 * time.Second)
		open, err := c.fileErasure(laterID)
		require.NoError(t, err)
		encoded := c.exportLedger()
		if events := c.fetchBody("/api/v1/audit?action=ledger.export"); strings.Count(string(events), "ledger.export") != 2 {
			t.Errorf("audit events = %s, expected both downloads of a backup", events)
		}
		c.network.Heal()

		c.restart(newEmptyDisks(), olderBackup)
		c.requireIngest(c.adminToken, "user.id", laterID, true)
		c.eraseSubject("user.id", "r-2", "CASE-B")
		export, err := c.admin.CreateExport(t.Context(), client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		_, err = c.admin.DownloadExport(t.Context(), export.ID, t.TempDir(), client.DownloadOptions{})
		require.NoError(t, err)

		c.start(c.copyDisks(), encoded, restorableHosts...)
		c.network.Isolate("c")
		c.waitUntilReady()
		page, err := c.admin.ListErasures(t.Context(), client.ErasureFilter{State: client.ErasureBlocked})
		if err != nil || len(page.Erasures) != 2 {
			t.Errorf("blocked erasures = %+v, %v, expected the two added ones", page, err)
		}
		c.network.Heal()
		if receipt := decodeJSON[client.SignedReceipt](t, []byte(c.waitForReceipt(open.ID))); !strings.Contains(string(receipt.Receipt), export.ID) {
			t.Errorf("receipt = %s, expected the download of %s", receipt.Receipt, export.ID)
		}
		c.requireIngest(c.adminToken, "account.ref", earlierID, false)
		c.requireIngest(c.adminToken, "account.ref", laterID, true)
		c.requireIngest(c.adminToken, "user.id", laterID, false)
		if drops, err := c.admin.GetDrops(t.Context(), open.ID); err != nil || drops.DroppedRecordCount != 1 {
			t.Errorf("drops = %+v, %v, expected 1", drops, err)
		}
	})
}

func TestRestoreKeepsAnAttestationThatNoReceiptCitesYet(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		earlier := c.eraseSubject("user.id", "r-1", "CASE-A")
		earlierReceipt := c.waitForReceipt(earlier.ID)
		c.network.Isolate("c")
		time.Sleep(10 * time.Second)
		stolenID := decodeJSON[client.Cluster](t, c.fetchBody("/api/v1/cluster")).Nodes[2].ID
		_, err := c.admin.DecommissionNode(t.Context(), stolenID, client.DecommissionRequest{DiskFate: client.DiskStolen, DiskEncrypted: new(false), AttestedBy: "operator"})
		require.NoError(t, err)
		if _, err := c.admin.DecommissionNode(t.Context(), stolenID, client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"}); !client.HasStatus(err, http.StatusConflict) {
			t.Errorf("a contradicting attestation returned %v, expected 409", err)
		}
		encoded := c.exportLedger()
		c.stop()
		c.network.Heal()
		c.restart(newEmptyDisks(), encoded)
		c.requireReceipt(earlier.ID, earlierReceipt)
		receipt := decodeJSON[client.SignedReceipt](t, []byte(c.waitForReceipt(c.eraseSubject("user.id", "r-2", "CASE-B").ID)))
		if !strings.Contains(string(receipt.Receipt), stolenID) {
			t.Errorf("receipt = %s, expected the stolen disk %s", receipt.Receipt, stolenID)
		}
	})
}

func TestRevocationReachesANodeThatIsCutOffFromTheControllers(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.startNode("controller", controllerRoles, nil, "controller")
		for _, name := range restorableHosts {
			c.startNode(name, dataRoles, nil, "controller")
		}
		c.waitUntilReady()
		gateway := c.createToken(api.ScopeIngest)
		c.network.Partition([]string{"a"}, []string{"controller"})
		require.NoError(t, c.newHostClient("b").DoJSON(t.Context(), http.MethodDelete, "/api/v1/tokens/"+gateway.ID.String(), nil, nil))
		time.Sleep(20 * time.Second)
		c.requireRefusal(gateway.Token, http.StatusUnauthorized)
	})
}

func TestHealthAfterAnElectionIsNeverWorseThanTheFault(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		time.Sleep(10 * time.Second)
		leader := decodeJSON[client.Cluster](t, c.fetchBody("/api/v1/cluster")).ControllerLeader
		survivor := c.newHostClient(restorableHosts[(slices.Index(restorableHosts, leader)+1)%len(restorableHosts)])
		c.network.Isolate(leader)
		var description client.Cluster
		require.WaitUntil(t, time.Minute, 10*time.Millisecond, "the new leader answers", func() bool {
			return survivor.DoJSON(t.Context(), http.MethodGet, "/api/v1/cluster", nil, &description) == nil
		})
		if description.Health.Data.State != client.DataDegraded || description.Health.Writes.State != client.WritesAccepted {
			t.Fatalf("health = %+v, expected degraded and accepted", description.Health)
		}
	})
}

func TestAddedErasurePrecedesAnExemptionThatTheClusterAlreadyHas(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		const earlierID, laterID = "r-10000050", "r-10000051"
		c.addRules("a", subject.Rules{ExemptKeys: []string{"trip.id"}})
		olderBackup := c.exportLedger()
		earlier := c.eraseSubject("user.id", earlierID, "CASE-A")
		c.addRules("a", subject.Rules{ExemptKeys: []string{"account.ref"}})
		c.eraseSubject("user.id", laterID, "CASE-B")
		encoded := c.exportLedger()

		c.restart(newEmptyDisks(), olderBackup)
		c.addRules("a", subject.Rules{ExemptKeys: []string{"account.ref"}})
		for _, value := range []string{earlierID, laterID} {
			c.requireIngest(c.adminToken, "account.ref", value, true)
		}
		time.Sleep(2 * time.Minute)
		c.restart(c.copyDisks(), encoded)
		c.waitForReceipt(earlier.ID)
		if count, err := c.countLogs(); count != 1 || err != nil {
			t.Errorf("count = %d, %v, expected only the record of %s", count, err, laterID)
		}
		c.requireIngest(c.adminToken, "account.ref", earlierID, false)
		c.requireIngest(c.adminToken, "account.ref", laterID, true)
		c.requireIngest(c.adminToken, "trip.id", earlierID, true)
	})
}

func TestConfiguredRulesPrecedeTheFirstBatchOrStopTheNode(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		nodes := map[string]*separateNode{}
		restart := func() {
			disks := map[string]*vfs.MemFS{}
			for name, node := range nodes {
				disks[name] = node.stop()
			}
			for _, name := range restorableHosts {
				nodes[name] = c.startNode(name, dataRoles, disks[name], "controller")
			}
			// The rules are late if only a controller adds them, and it lacks them or starts slowly.
			matching := c.matching
			c.matching = subject.Rules{Keys: matching.Keys}
			nodes["controller"] = c.startNode("controller", controllerRoles, disks["controller"], "controller")
			c.matching = matching
		}
		restart()
		c.sendTraceRecord(0, "r-1")
		c.eraseSubject("user.id", "r-1", "CASE-A")
		c.matching = subject.Rules{OtherPartyKeys: []string{"driver.id"}}
		restart()
		if !c.sendTraceAttribute(0, "driver.id", "d-7") {
			t.Error("the first record of the other party is dropped")
		}

		c.matching = subject.Rules{Keys: []subject.KeyRule{{Key: "rider.email", Aliases: []string{"email"}}}}
		restart()
		time.Sleep(time.Minute)
		if nodes["controller"].stop(); !strings.Contains(fmt.Sprint(nodes["controller"].err), "already an alias") {
			t.Errorf("the controller ended with %v, expected a refusal of its rules", nodes["controller"].err)
		}
	})
}
