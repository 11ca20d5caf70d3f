package node

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// eraseTraceAfterRuleChange erases the trace with the number 0, and returns a time before the rule change.
func (c *restorableCluster) eraseTraceAfterRuleChange() (changedAt time.Time) {
	c.sendTraceRecord(0, "r-1")
	time.Sleep(5 * time.Second)
	changedAt = time.Now()
	c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"payer"}}}})
	c.eraseSubject("user.id", "r-1", "CASE-A")
	return changedAt
}

// requireLinkHorizon fails unless the link tombstone of eraseTraceAfterRuleChange lasts, and a new receipt states horizon.
func (c *restorableCluster) requireLinkHorizon(changedAt time.Time, horizon time.Duration) {
	c.t.Helper()
	time.Sleep(5 * time.Minute)
	if c.sendTraceAttribute(0, "", "") {
		c.t.Errorf("a record of the erased trace is stored within the link horizon of %s", horizon)
	}
	var signed struct{ Receipt client.Receipt }
	require.NoError(c.t, json.Unmarshal([]byte(c.waitForReceipt(c.eraseSubject("user.id", "r-2", "CASE-B").ID)), &signed))
	if delay := signed.Receipt.LinkedSince.Sub(changedAt); delay < horizon || delay > horizon+time.Minute {
		c.t.Errorf("linked_since is %s after the rule change, expected %s", delay, horizon)
	}
}

func TestLinksIgnoreTheHorizonAndRetentionOfAFile(t *testing.T) {
	runConfiguredCluster(t, nil, func(_ *testing.T, c configuredCluster) {
		c.editFiles(func(file *config.Config) { file.Retention, file.LinkHorizon = 10*time.Second, time.Second })
		c.restartNodes(restorableHosts...)
		c.requireLinkHorizon(c.eraseTraceAfterRuleChange(), config.Default().LinkHorizon)
	})
}

// After an upgrade, the file of the last controller to start raises the horizon in the same way.
func TestRaisedHorizonExtendsLinkTombstonesAndLinkedSince(t *testing.T) {
	runConfiguredCluster(t, func(o *Options) { o.Config.LinkHorizon = time.Minute }, func(t *testing.T, c configuredCluster) {
		changedAt := c.eraseTraceAfterRuleChange()
		c.changeSettings(client.SettingsRequest{LinkHorizon: "20m"})
		c.requireLinkHorizon(changedAt, 20*time.Minute)
		time.Sleep(20 * time.Minute)
		if !c.sendTraceAttribute(0, "", "") {
			t.Error("a record of the erased trace is dropped after the link horizon")
		}
	})
}
