package node

import (
	"bytes"
	"testing"

	"github.com/torvik/tombline/client"
)

func TestErasureThatABackupRenumberedIsListedOnce(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		findListedID := func() string {
			t.Helper()
			for _, reference := range []string{"CASE-A", "CASE-B", "CASE-C"} {
				for _, path := range []string{"/api/v1/erasures", "/api/v1/erasures?reference=" + reference} {
					if count := bytes.Count(c.fetchBody(path), []byte(reference)); count != 1 {
						t.Fatalf("%s lists %d erasures with the reference %s, expected 1", path, count, reference)
					}
				}
			}
			found, err := c.admin.LookUpSubjects(t.Context(), []client.Subject{{Key: "user.id", Value: "r-2"}})
			if err != nil || len(found[0].Erasures) != 1 {
				t.Fatalf("lookup = %+v, %v, expected one erasure", found, err)
			}
			return found[0].Erasures[0].ID
		}
		c.eraseSubject("user.id", "r-1", "CASE-A")
		olderDisks := c.copyDisks()
		originalID := c.eraseSubject("user.id", "r-2", "CASE-B").ID
		firstDisks, firstBackup := c.copyDisks(), c.exportLedger()
		c.restart(olderDisks, nil)
		c.eraseSubject("user.id", "r-3", "CASE-C")
		c.restart(c.copyDisks(), firstBackup)
		renumberedID := findListedID()
		receipt, secondDisks := c.waitForReceipt(renumberedID), c.copyDisks()

		c.restart(firstDisks, c.exportLedger())
		if id := findListedID(); id != originalID {
			t.Errorf("the listed ID is %s, expected %s", id, originalID)
		}
		c.requireReceipt(renumberedID, receipt)

		t.Log("A backup with both IDs is added to a ledger with the renumbered one, and to one with neither.")
		mergedBackup := c.exportLedger()
		c.restart(secondDisks, mergedBackup)
		if id := findListedID(); id != renumberedID {
			t.Errorf("the listed ID is %s, expected %s", id, renumberedID)
		}
		c.restart(olderDisks, nil)
		c.eraseSubject("user.id", "r-4", "CASE-D")
		c.restart(c.copyDisks(), mergedBackup)
		findListedID()
	})
}
