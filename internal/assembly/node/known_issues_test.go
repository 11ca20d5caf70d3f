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

func TestReceiptCountsASharedTraceThatOnlyAnExportHas(t *testing.T) {
	const retention = time.Minute
	configure := func(o *Options) {
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Retention, o.Config.LinkHorizon = 2*time.Second, time.Second, retention, retention/4
	}
	var violation error
	runConfiguredCluster(t, configure, func(t *testing.T, c configuredCluster) {
		resources := []string{formatServiceLogs("jobs", 1, "", 1)}
		for index := range link.MaxValueCount + 2 {
			resources = append(resources, formatServiceLogs("jobs", 1, fmt.Sprint("r-", index), 1))
		}
		c.requireResponse("{}", "job", resources...)
		exportID := createLogExport(t, c)
		time.Sleep(3 * retention)
		c.requireLogCount(0)
		if count := c.eraseAndCountKeptTraces("r-0"); count != 1 {
			violation = fmt.Errorf("the receipt counts %d kept traces, expected 1", count)
		}
		if rowCount := waitForExport(t, c, exportID).RowCount; int(rowCount) != len(resources)-1 {
			t.Errorf("the export has %d rows, expected %d", rowCount, len(resources)-1)
		}
	})
	require.ExpectFailure(t, "a receipt omits a shared trace that only an export has", violation)
}
