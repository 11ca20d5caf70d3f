package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSendersOfALostLedgerWaitForAFreshStart(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		gateway, encoded := c.createToken(api.ScopeIngest, api.ScopeAdmin), c.exportLedger()

		c.restart(newEmptyDisks(), nil)
		c.requireRefusal(gateway.Token, http.StatusServiceUnavailable)
		declaration := client.FreshStart{DeclaredBy: "operator"}
		if err := c.newClient(gateway.Token).DeclareFreshStart(t.Context(), declaration); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("a fresh start with a token of the lost ledger returned %v, expected 503", err)
		}
		if count := c.readMetric("tombline_ledger_missing_refusals_total"); count != 2 {
			t.Errorf("%v refusals are counted, expected 2", count)
		}

		disks := c.copyDisks()
		c.start(disks, encoded, restorableHosts...)
		time.Sleep(time.Minute)
		if exitErrors := c.stop(); len(exitErrors) != len(disks) || !strings.Contains(exitErrors[0].Error(), "empty data directories") {
			t.Fatalf("a restore into another ledger ended with %v, expected every node to refuse it", exitErrors)
		}

		c.restart(disks, nil)
		c.requireRefusal(gateway.Token, http.StatusServiceUnavailable)
		require.NoError(t, c.admin.DeclareFreshStart(t.Context(), declaration))
		c.requireIngest(gateway.Token, "user.id", "r-1", true)
		c.restart(newEmptyDisks(), c.exportLedger())
		c.requireIngest(gateway.Token, "user.id", "r-1", true)
	})
}

func TestRestoreNeverRepeatsASequence(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.eraseSubject("user.id", "r-1", "CASE-A")
		encoded := c.exportLedger()
		lost := c.eraseSubject("user.id", "r-2", "CASE-B")
		for range 2 {
			c.restart(newEmptyDisks(), encoded)
			next := c.eraseSubject("user.id", "r-3", "CASE-C")
			if _, err := c.admin.GetErasure(t.Context(), lost.ID); next.Sequence <= lost.Sequence || !client.HasStatus(err, http.StatusNotFound) {
				t.Fatalf("sequence %d follows the lost %d, whose status returns %v; expected a higher one and 404", next.Sequence, lost.Sequence, err)
			}
			lost = next
		}
	})
}

func TestRestoreAddsWhatAnOlderClusterLacks(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		addAlias := func(key string) {
			require.NoError(t, c.admin.DoJSON(t.Context(), http.MethodPost, "/api/v1/rules", subject.Rules{Keys: []subject.KeyRule{{Key: key, Aliases: []string{"holder"}}}}, nil))
		}
		revoked := c.createToken(api.ScopeIngest)
		for _, value := range []string{"r-1", "r-2", "r-kept"} {
			c.requireIngest(revoked.Token, "user.id", value, true)
		}
		c.requireIngest(revoked.Token, "courier.id", "c-1", true)
		first := c.eraseSubject("user.id", "r-1", "CASE-A")
		olderDisks, olderBackup := c.copyDisks(), c.exportLedger()
		second, third := c.eraseSubject("user.id", "r-2", "CASE-B"), c.eraseSubject("courier.id", "c-1", "CASE-C")
		addAlias("user.id")
		c.revokeToken(revoked)
		receipts := map[string]string{}
		for _, erasure := range []*client.Erasure{first, second, third} {
			receipts[erasure.ID] = c.waitForReceipt(erasure.ID)
		}
		encoded, repeated := c.exportLedger(), c.exportLedger()

		requireMerged := func(expectedRecordCount int64) {
			t.Helper()
			c.requireIngest(c.adminToken, "user.id", "r-2", false)
			c.requireIngest(c.adminToken, "courier.id", "c-1", false)
			c.requireRefusal(revoked.Token, http.StatusUnauthorized)
			c.requireReplaceable(encoded, true)
			for id, receipt := range receipts {
				c.requireReceipt(id, receipt)
			}
			response, err := c.admin.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
			if err != nil || int64(response.Count) != expectedRecordCount {
				t.Fatalf("count = %+v, %v, expected %d", response, err, expectedRecordCount)
			}
			found, err := c.admin.LookUpSubjects(t.Context(), []client.Subject{{Key: "user.id", Value: "r-2"}})
			if err != nil || len(found[0].Erasures) != 1 || found[0].Erasures[0].Reference != "CASE-B" {
				t.Fatalf("lookup = %+v, %v, expected only the erasure of CASE-B", found, err)
			}
			if events := c.fetchBody("/api/v1/audit?action=token.revoke"); bytes.Count(events, []byte(revoked.ID.String())) != 1 {
				t.Fatalf("audit events = %s, expected one revocation", events)
			}
		}
		t.Log("The disks hold a prefix of the backup.")
		c.restart(olderDisks, encoded)
		requireMerged(1)
		c.restart(c.copyDisks(), olderBackup)
		requireMerged(1)

		t.Log("The cluster has skipped the sequences of the backup.")
		c.restart(newEmptyDisks(), olderBackup)
		c.requireIngest(c.adminToken, "user.id", "r-2", true)
		c.requireReplaceable(encoded, false)
		c.restart(c.copyDisks(), encoded)
		requireMerged(0)
		if replayed := c.eraseSubject("user.id", "r-2", "CASE-B"); replayed.ID != second.ID {
			t.Fatalf("a repeated request has ID %s, expected %s", replayed.ID, second.ID)
		}
		c.restart(newEmptyDisks(), c.exportLedger())
		requireMerged(0)

		t.Log("The cluster has used a sequence of the backup again, and an alias for another key.")
		c.restart(olderDisks, nil)
		reused := c.eraseSubject("user.id", "r-4", "CASE-D")
		if reused.ID != second.ID {
			t.Fatalf("the rolled-back cluster assigned %s, expected %s", reused.ID, second.ID)
		}
		receipts[reused.ID] = c.waitForReceipt(reused.ID)
		addAlias("device.id")
		for _, encodedBackup := range [][]byte{encoded, repeated} {
			c.restart(c.copyDisks(), encodedBackup)
			requireMerged(1)
			c.requireIngest(c.adminToken, "user.id", "r-4", false)
			page, err := c.admin.ListErasures(t.Context(), client.ErasureFilter{Reference: "CASE-B"})
			if err != nil || len(page.Erasures) != 1 || page.Erasures[0].ID == reused.ID {
				t.Fatalf("erasures of CASE-B = %+v, %v, expected one with a new ID", page, err)
			}
			c.waitForReceipt(page.Erasures[0].ID)
		}
	})
}

func TestMergedErasureWaitsForEveryDisk(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		olderDisks, olderBackup := c.copyDisks(), c.exportLedger()
		erasure, encoded := c.eraseSubject("user.id", "r-1", "CASE-A"), c.exportLedger()
		c.restart(newEmptyDisks(), olderBackup)
		time.Sleep(10 * time.Second)
		for _, disks := range [][]*vfs.MemFS{c.copyDisks(), olderDisks} {
			c.start(disks, encoded, restorableHosts...)
			c.network.Isolate("c")
			c.waitUntilReady()
			time.Sleep(10 * time.Second)
			if merged, err := c.admin.GetErasure(t.Context(), erasure.ID); err != nil || merged.State != client.ErasureBlocked {
				t.Fatalf("erasure = %+v, %v, expected it blocked on the disk that has not scrubbed", merged, err)
			}
			c.network.Heal()
			c.waitForReceipt(erasure.ID)
		}
	})
}

func TestNodesLoadRestoredTombstonesBeforeTheyServe(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		olderDisks := c.copyDisks()
		// The isolated node keeps the erasures open, so the restored cluster completes them.
		c.network.Isolate("c")
		time.Sleep(10 * time.Second)
		var ids []string
		for _, key := range []string{"user.id", "courier.id"} {
			erasure, err := c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: key, Value: "r-1"}}, AllowNewKey: true})
			require.NoError(t, err)
			ids = append(ids, erasure.ID)
		}
		openBackup := c.exportLedger()
		c.network.Heal()
		c.restart(newEmptyDisks(), openBackup)
		receipt, encoded := c.waitForReceipt(ids[0]), c.exportLedger()

		c.journalDelay = 20 * time.Second
		c.restart(olderDisks, encoded)
		c.requireIngest(c.adminToken, "courier.id", "r-1", false)
		c.requireReceipt(ids[0], receipt)
	})
}

func TestInterruptedRestoreAcceptsNoBatch(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		const requestCount, subjectCount = 160, 1000
		olderDisks := c.copyDisks()
		var firstID string
		for requestIndex := range requestCount {
			var request client.ErasureRequest
			for index := range subjectCount {
				request.Subjects = append(request.Subjects, client.Subject{Key: "user.id", Value: fmt.Sprint("r-", requestIndex, "-", index)})
			}
			erasure, err := c.admin.FileErasure(t.Context(), request)
			require.NoError(t, err)
			firstID = cmp.Or(firstID, erasure.ID)
		}
		c.eraseSubject("user.id", "r-1", "CASE-A")
		receipt, encoded := c.waitForReceipt(firstID), c.exportLedger()

		for _, disks := range [][]*vfs.MemFS{newEmptyDisks(), olderDisks} {
			c.start(disks, encoded, restorableHosts...)
			c.damageBackups(len(encoded) / 2)
			time.Sleep(10 * time.Second)
			c.start(c.copyDisks(), nil)
			time.Sleep(40 * time.Second)
			if head := c.readMetric("tombline_erasure_head_sequence"); head == 0 || head >= requestCount {
				t.Fatalf("the interrupted restore has reached sequence %v, expected part of %d", head, requestCount)
			}
			c.requireRefusal(c.adminToken, http.StatusServiceUnavailable)

			c.start(c.copyDisks(), encoded, "c")
			c.waitUntilReady()
			c.requireIngest(c.adminToken, "user.id", "r-1", false)
			c.requireIngest(c.adminToken, "user.id", "r-0-0", false)
			c.requireReceipt(firstID, receipt)
		}
	})
}

func TestOneControllerWithABackupDecidesTheFormation(t *testing.T) {
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		c.eraseSubject("user.id", "r-1", "CASE-A")
		encoded := c.exportLedger()
		for _, host := range restorableHosts {
			c.start(newEmptyDisks(), encoded, host)
			c.waitUntilReady()
			c.requireIngest(c.adminToken, "user.id", "r-1", false)
		}
	})
}

func TestMetricShowsErasuresWithoutABackup(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		requireUnsaved := func(expected bool) {
			t.Helper()
			time.Sleep(time.Second)
			if age := c.readMetric("tombline_ledger_oldest_unsaved_erasure_age_seconds"); (age > 0) != expected {
				t.Fatalf("age = %v, expected an unsaved erasure: %t", age, expected)
			}
		}
		requireUnsaved(false)
		c.eraseSubject("user.id", "r-1", "CASE-A")
		description, err := backup.Verify(bytes.NewReader(c.exportLedger()), nil)
		require.NoError(t, err)
		requireUnsaved(true)
		require.NoError(t, c.admin.ConfirmLedgerBackup(t.Context(), description))
		requireUnsaved(false)
		c.eraseSubject("user.id", "r-2", "CASE-B")
		requireUnsaved(true)
		description.Sequence += 2
		if err := c.admin.ConfirmLedgerBackup(t.Context(), description); !client.HasStatus(err, http.StatusBadRequest) {
			t.Fatalf("confirming a sequence above the head returned %v, expected 400", err)
		}
	})
}

func (c *apiChecker) checkLedger() {
	c.callOperation("GET /api/v1/ledger", "", 200)
	description, err := backup.Verify(bytes.NewReader(c.callOperation("GET /api/v1/ledger/backup", "", 200)), nil)
	require.NoError(c.t, err)
	encoded, err := json.Marshal(description)
	require.NoError(c.t, err)
	c.callOperation("POST /api/v1/ledger/backup/confirm", string(encoded), 200)
	c.callOperation("POST /api/v1/ledger/fresh-start", `{}`, 400)
	c.callOperation("POST /api/v1/ledger/fresh-start", `{"declared_by": "operator"}`, 200)
}
