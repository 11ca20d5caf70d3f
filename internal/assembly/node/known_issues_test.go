package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRemovedIdentityOfEarlierRulesVetoesNoMention(t *testing.T) {
	const voucher = "3f2b8c1e-7a44-4d09-9b5e-0c6d21f8a7b3"
	var violation error
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		control, affected := fmt.Sprintf("%032x", 1), fmt.Sprintf("%032x", 2)
		c.requireResponse("{}", "batch", formatStoredLogs([]storedLog{
			{control, "driver_user_id=99887766"}, {control, "charged user_48213007"}, {control, "Storgata 1"},
			{affected, "driver_user_id=99887755, voucher from " + voucher}, {affected, "charged user_59990020"}, {affected, "Storgata 2"},
		}))
		c.eraseSubject("user.id", voucher, "CASE-A")
		c.requireLogCount(5)
		c.addRules("a", subject.Rules{OtherPartyKeys: []string{"driver_user_id"}})
		c.eraseSubject("user.id", "48213007", "CASE-B")
		c.requireLogCount(3)

		c.eraseSubject("user.id", "59990020", "CASE-C")
		count, err := c.countLogs()
		if require.NoError(t, err); count != 1 {
			c.requireLogCount(2)
			violation = fmt.Errorf("%d records remain, expected only that of the first driver", count)
		}
	})
	require.ExpectFailure(t, "an identity of earlier rules whose record is gone still vetoes a mention", violation)
}

// countExportedKeptTraces erases the first rider of a job that logs 10 with format, after its export and, if isExpired, its retention.
func countExportedKeptTraces(t *testing.T, format string, isExpired bool) (violation error) {
	const retention = time.Minute
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Retention, o.Config.LinkHorizon = 2*time.Second, time.Second, retention, retention/4
	}
	runConfiguredCluster(t, configure, func(t *testing.T, c configuredCluster) {
		logs := []storedLog{{fmt.Sprintf("%032x", 1), "job"}}
		for index := range link.MaxValueCount + 2 {
			logs = append(logs, storedLog{logs[0].traceID, fmt.Sprintf(format, 48213000+index)})
		}
		c.requireResponse("{}", "job", formatStoredLogsAt(time.Now(), logs))
		exportID := createLogExport(t, c)
		if isExpired {
			time.Sleep(3 * retention)
			c.requireLogCount(0)
		}
		if count := c.eraseAndCountKeptTraces("48213000"); count != 1 {
			violation = fmt.Errorf("the receipt counts %d kept traces, expected 1", count)
		}
		if rowCount := waitForExport(t, c, exportID).RowCount; int(rowCount) != len(logs)-1 {
			t.Errorf("the export has %d rows, expected %d", rowCount, len(logs)-1)
		}
	})
	return violation
}

func TestReceiptCountsASharedTraceThatOnlyAnExportHas(t *testing.T) {
	require.NoError(t, countExportedKeptTraces(t, "user.id=%d", true))
}

func TestReceiptCountsOnceASharedTraceThatAnExportHasToo(t *testing.T) {
	require.NoError(t, countExportedKeptTraces(t, "user.id=%d", false))
}

func TestReceiptCountsATraceOfMentionsThatOnlyAnExportHas(t *testing.T) {
	require.NoError(t, countExportedKeptTraces(t, "cache miss user_%d", false))
	require.ExpectFailure(t, "a receipt omits a trace that only an export has, unless identities of user.id share it", countExportedKeptTraces(t, "cache miss user_%d", true))
}

// Neither a comparison nor a mention beyond link.MentionCounterCount links a trace of any size.
func TestExportAddsNoKeptTraceForAMatchThatLinksNothing(t *testing.T) {
	mentions := ""
	for index := range link.MentionCounterCount {
		mentions += fmt.Sprintf("user_%d ", 59991000+index)
	}
	runConfiguredCluster(t, func(*Options) {}, func(t *testing.T, c configuredCluster) {
		var logs []storedLog
		for number, body := range []string{"user_id > 48213000", mentions + "user_48213000", "user.id=48213000"} {
			traceID := fmt.Sprintf("%032x", number+1)
			logs = append(logs, storedLog{traceID, body})
			for index := range link.MaxValueCount + 1 {
				logs = append(logs, storedLog{traceID, fmt.Sprint("user.id=", 59990000+index)})
			}
		}
		c.requireResponse("{}", "jobs", formatStoredLogsAt(time.Now(), logs))
		createLogExport(t, c)
		if count := c.eraseAndCountKeptTraces("48213000"); count != 1 {
			t.Errorf("the receipt counts %d kept traces, expected only the one with the identity", count)
		}
	})
}
