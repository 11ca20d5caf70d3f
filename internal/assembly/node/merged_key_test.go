package node

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
)

func TestAddedBackupKeepsTheTombstonesOfAMergedKey(t *testing.T) {
	for _, hasAlias := range []bool{false, true} {
		runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
			const key, value = "customer.id", "48213007"
			merge := subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{key}}}}
			olderBackup := c.exportLedger()
			c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: key, Aliases: []string{"payer"}}}})
			erasure := c.eraseSubject("payer", value, "CASE-A")
			c.addRules("a", merge)
			encoded := c.exportLedger()

			c.restart(newEmptyDisks(), olderBackup)
			if hasAlias {
				c.addRules("a", merge)
			}
			c.requireIngest(c.adminToken, key, value, true)
			c.requireIngest(c.adminToken, key, "48213008", true)
			c.restart(c.copyDisks(), encoded)
			if replayed := c.eraseSubject("payer", value, "CASE-A"); replayed.ID != erasure.ID {
				t.Errorf("a repeated request has ID %s, expected %s", replayed.ID, erasure.ID)
			}
			if count, err := c.countLogs(); count != 1 || err != nil {
				t.Errorf("count = %d, %v, expected only the record of the other value", count, err)
			}
			if found, err := c.admin.LookUpSubjects(t.Context(), []client.Subject{{Key: key, Value: value}}); err != nil || !found[0].IsErased {
				t.Errorf("lookup = %+v, %v, expected an erased subject", found, err)
			}
			for _, spelling := range []string{key, "payer", "user.id"} {
				c.requireIngest(c.adminToken, spelling, value, false)
			}
			c.restart(newEmptyDisks(), c.exportLedger())
			c.requireIngest(c.adminToken, key, value, false)
		})
	}
}
