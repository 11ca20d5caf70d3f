package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
)

// eraseAfterNamingRecordExpires erases a subject between the expiry of the record that names it and that of a later linked record.
// It returns how many linked records are left, and whether the receipt lists their download.
func (i injector) eraseAfterNamingRecordExpires() (storedCount int, isDownloadListed bool) {
	i.deleteExports(i.listMachines()[0].newClient())
	i.sendNamingRecord()
	i.sleep(i.config.Retention * 3 / 4)
	i.sendLinkedRecord()
	i.sleep(i.config.Retention / 2)
	var namingCount, linkedCount client.CountRequest
	namingCount.Signal, namingCount.Filters = "logs", []client.Filter{{Key: linkedSubject.Key, Op: "eq", Value: linkedSubject.Value}}
	linkedCount.Selection = linkedSelection
	i.requireCount(namingCount, 0)
	i.requireCount(linkedCount, 1)
	exportID := i.downloadLinkedRecord()
	receipt := i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	i.retryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, linkedCount)
		if err == nil {
			storedCount = int(response.Count)
		}
		return err
	})
	return storedCount, slices.ContainsFunc(receipt.DownloadedExports, func(download client.DownloadedExport) bool { return download.ExportID == exportID })
}

func newExpiredLinkScenario(regroupInterval time.Duration) scenario {
	expiredLink := newRetentionScenario(time.Hour, func(i injector) {
		if storedCount, isDownloadListed := i.eraseAfterNamingRecordExpires(); storedCount != 0 || !isDownloadListed {
			i.failf("%d linked records are stored and the receipt lists their download: %t, expected 0 and true", storedCount, isDownloadListed)
		}
	})
	configureRetention := expiredLink.configure
	expiredLink.configure = func(c *config.Config) {
		configureRetention(c)
		c.RegroupInterval = regroupInterval
	}
	return expiredLink
}

func init() {
	scenarios["linked-record-outlives-naming-record"] = newExpiredLinkScenario(time.Second)
	scenarios["linked-record-outlives-naming-record-without-rounds"] = newExpiredLinkScenario(0)
}
