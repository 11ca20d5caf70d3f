package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/audit"
)

// writeRandomHistory makes changes of each kind that a backup holds. label is unique, and part of each name.
func (c *restorableCluster) writeRandomHistory(random *rand.Rand, label string) {
	for index := range 1 + random.IntN(3) {
		name := fmt.Sprint(label, index)
		switch random.IntN(6) {
		case 0:
			c.revokeToken(c.createToken(api.ScopeIngest))
		case 1:
			c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"alias_" + name}}}})
		case 2:
			c.addRules("a", subject.Rules{ExemptKeys: []string{"exempt_" + name}})
		default:
			rider := fmt.Sprint("r-", random.IntN(4))
			c.sendTraceRecord(random.IntN(4), rider)
			c.eraseSubject("user.id", rider, name)
		}
	}
}

// describeLedger returns the erasures with their receipts, the rules, the tokens and the audit events that no backup has caused.
func (c *restorableCluster) describeLedger() (lines []string) {
	for _, erasure := range decodeJSON[struct{ Erasures []client.Erasure }](c.t, c.fetchBody("/api/v1/erasures")).Erasures {
		lines = append(lines, c.waitForReceipt(erasure.ID))
	}
	rules := decodeJSON[client.RuleSet](c.t, c.fetchBody("/api/v1/rules"))
	lines = append(lines, fmt.Sprint(rules.Keys, rules.ExemptKeys), string(c.fetchBody("/api/v1/tokens")))
	for _, event := range decodeJSON[struct{ Events []audit.Event }](c.t, c.fetchBody("/api/v1/audit?limit=1000")).Events {
		if !strings.HasPrefix(string(event.Action), "ledger.") {
			lines = append(lines, fmt.Sprint(event.Time, event.Action, event.Target))
		}
	}
	slices.Sort(lines)
	return lines
}

func TestAddedBackupRepeatsNoAuditEventOfAnotherSequence(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		older := c.exportLedger()
		c.eraseSubject("user.id", "r-1", "CASE-A")
		newer := c.exportLedger()
		c.restart(newEmptyDisks(), older)
		c.storeRecords(1)
		c.restart(c.copyDisks(), newer)
		merged := c.exportLedger()
		c.restart(newEmptyDisks(), newer)
		c.storeRecords(1)
		c.restart(c.copyDisks(), merged)
		if body := string(c.fetchBody("/api/v1/audit")); strings.Count(body, "erasure.request") != 1 || strings.Count(body, "ledger.restore") != 4 {
			t.Errorf("the audit log is %s, expected 1 filing and 4 restores", body)
		}
	})
}

func TestAddingALedgerTwiceEqualsAddingItOnce(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.writeRandomHistory(random, "common")
				commonDisks, commonBackup := c.copyDisks(), c.exportLedger()
				c.writeRandomHistory(random, "saved")
				// The same file is recognized by its ID, so the second merge takes another export of the same state.
				first, second := c.exportLedger(), c.exportLedger()
				if seed%2 == 0 {
					c.restart(commonDisks, nil)
				} else {
					c.restart(newEmptyDisks(), commonBackup)
				}
				c.writeRandomHistory(random, "forked")

				var descriptions [][]string
				for _, encoded := range [][]byte{first, second} {
					c.restart(c.copyDisks(), encoded)
					time.Sleep(5 * time.Second)
					descriptions = append(descriptions, c.describeLedger())
				}
				if !slices.Equal(descriptions[0], descriptions[1]) {
					t.Errorf("after one merge:\n%s\nafter two:\n%s", strings.Join(descriptions[0], "\n"), strings.Join(descriptions[1], "\n"))
				}
			})
		})
	}
}
