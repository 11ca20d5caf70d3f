package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// sendDroppedLogs sends logs of the service noisy, which must be dropped.
func sendDroppedLogs(c configuredCluster, ingestID string, logs []storedLog) {
	c.requireResponse(fmt.Sprintf(`"rejectedLogRecords":"%d"`, len(logs)), ingestID,
		`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"noisy"}}]},`+formatStoredLogsAt(time.Now(), logs)[1:])
}

// The rule change precedes or follows the expiry of the link rows. Only those have the mention of a dropped record.
func TestIdentityOfEarlierRulesVetoesNoDroppedMentionAfterTheHorizon(t *testing.T) {
	const horizon, mention = 15 * time.Second, "charged user_59990020"
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window, o.Config.LinkHorizon = 2*time.Second, time.Second, 4*time.Second, horizon
	}
	for name, delays := range map[string]struct{ mention, rules time.Duration }{
		"rule change before the expiry": {},
		"rule change after the expiry":  {rules: 4 * horizon},
		"mention in a later window":     {mention: horizon / 2, rules: 4 * horizon},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			runConfiguredCluster(t, configure, func(t *testing.T, c configuredCluster) {
				c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "noisy"}))
				control, affected, vetoed := fmt.Sprintf("%032x", 1), fmt.Sprintf("%032x", 2), fmt.Sprintf("%032x", 3)
				laterVetoed, job, droppedVeto := fmt.Sprintf("%032x", 4), fmt.Sprintf("%032x", 5), fmt.Sprintf("%032x", 6)
				sendDroppedLogs(c, "veto", []storedLog{{droppedVeto, "user_id=99001122"}})
				c.requireResponse("{}", "stored", formatStoredLogsAt(time.Now(), []storedLog{
					{control, "user_id=ada1815x"}, {control, "charged user_48213007"}, {control, "Storgata 1"},
					{affected, "user_id=bob1906x"}, {affected, "Storgata 2"},
					{vetoed, "user_id=77001122"}, {vetoed, "Storgata 3"},
					{laterVetoed, "user_id=eve1912x"}, {laterVetoed, "Storgata 4"},
					{job, "user_id=66001100"}, {job, "Storgata 5"},
					{droppedVeto, "charged user_48213007"}, {droppedVeto, "Storgata 6"},
				}))
				time.Sleep(delays.mention)
				sendDroppedLogs(c, "mentions", []storedLog{{affected, mention}, {vetoed, mention}, {laterVetoed, mention}, {job, mention}})
				// These follow the link rows that have the mentions.
				time.Sleep(horizon / 3)
				c.requireResponse("{}", "identity", formatStoredLogsAt(time.Now(), []storedLog{{laterVetoed, "user_id=88001122"}}))
				var riders []storedLog
				for index := range link.MaxValueCount {
					riders = append(riders, storedLog{job, fmt.Sprint("user_id=", 66001101+index)})
				}
				sendDroppedLogs(c, "riders", riders)
				addPattern := func() {
					c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: "[0-9]{8}"}}})
				}
				if delays.rules == 0 {
					addPattern()
				}
				// Links expire only in closed windows, and a small one stays open until later records arrive.
				for index := range 3 {
					time.Sleep(horizon / 3)
					c.requireResponse("{}", fmt.Sprint("later-", index), formatStoredLogsAt(time.Now(), []storedLog{{body: "unrelated"}}))
				}
				if time.Sleep(delays.rules); delays.rules > 0 {
					addPattern()
				}
				time.Sleep(4 * horizon)
				exportID := createLogExport(t, c)
				c.eraseSubject("user.id", "48213007", "CASE-A")
				c.requireLogCount(13)

				// Only the two records of affected go.
				c.eraseSubject("user.id", "59990020", "CASE-B")
				count, err := c.countLogs()
				require.NoError(t, err)
				if count != 11 {
					c.requireLogCount(13)
					violation = fmt.Errorf("%d records remain, expected 11", count)
				}
				if rowCount := waitForExport(t, c, exportID).RowCount; uint64(rowCount) != count {
					t.Errorf("the export has %d rows, expected %d", rowCount, count)
				}
				// Of the job, only the record that names this rider goes.
				c.eraseSubject("user.id", "66001100", "CASE-C")
				c.requireLogCount(count - 1)
				c.eraseSubject("user.id", "77001122", "CASE-D")
				c.requireLogCount(count - 3)
			})
			// The link row of a mention in a later window has a late marker, and does not expire.
			if delays.mention == 0 {
				require.ExpectFailure(t, "a dropped mention expires before a rule change withdraws its veto", violation)
			}
			require.NoError(t, violation)
		})
	}
}
