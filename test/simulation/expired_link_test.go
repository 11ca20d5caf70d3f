package simulation

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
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

func (i injector) checkLinkOfExpiredRecord() {
	if storedCount, isDownloadListed := i.eraseAfterNamingRecordExpires(); storedCount != 0 || !isDownloadListed {
		i.failf("%d linked records are stored and the receipt lists their download: %t, expected 0 and true", storedCount, isDownloadListed)
	}
}

const laterAlias = "customer.ref"

func newAliasedRow(traceID [16]byte, value string) record.Row {
	return record.Row{Signal: record.Logs, TraceID: traceID, Time: 1, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), laterAlias+"="+value)}
}

// checkAliasOfExpiredRecord is checkLinkOfExpiredRecord for records that precede their alias. They
// name the subject in its own trace and in a shared one, and each trace has one later record.
func (i injector) checkAliasOfExpiredRecord() {
	sharedTrace := [16]byte{4, 5, 6}
	rows := []record.Row{newAliasedRow([16]byte{1, 2, 3}, linkedSubject.Value), newAliasedRow(sharedTrace, linkedSubject.Value)}
	for number := range link.MaxValueCount {
		rows = append(rows, newAliasedRow(sharedTrace, fmt.Sprintf("rider-job-%d-x", number)))
	}
	i.deleteExports(i.listMachines()[0].newClient())
	i.deliverLogsWithID("aliased", rows)
	i.sleep(i.config.Retention / 4)
	i.addAlias(laterAlias)
	i.sleep(i.config.Retention / 2)
	i.sendLinkedRecord()
	i.deliverLogsWithID("summary", []record.Row{{Signal: record.Logs, TraceID: sharedTrace, Time: 2}})
	i.sleep(i.config.Retention / 2)
	var linkedCount, sharedCount client.CountRequest
	linkedCount.Selection = linkedSelection
	sharedCount.Signal, sharedCount.Filters = "logs", []client.Filter{{Key: "trace_id", Op: "eq", Value: hex.EncodeToString(sharedTrace[:])}}
	i.requireCount(linkedCount, 1)
	i.requireCount(sharedCount, 1)
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	i.requireCount(linkedCount, 0)
	i.requireCount(sharedCount, 1)
}

func newExpiredLinkScenario(regroupInterval time.Duration, finish func(injector)) scenario {
	expiredLink := newRetentionScenario(time.Hour, finish)
	configureRetention := expiredLink.configure
	expiredLink.configure = func(c *config.Config) {
		configureRetention(c)
		c.RegroupInterval = regroupInterval
	}
	return expiredLink
}

func init() {
	scenarios["linked-record-outlives-naming-record"] = newExpiredLinkScenario(time.Second, injector.checkLinkOfExpiredRecord)
	scenarios["linked-record-outlives-naming-record-without-rounds"] = newExpiredLinkScenario(0, injector.checkLinkOfExpiredRecord)
	scenarios["linked-record-outlives-aliased-record"] = newExpiredLinkScenario(time.Second, injector.checkAliasOfExpiredRecord)
	scenarios["linked-record-outlives-aliased-record-without-rounds"] = newExpiredLinkScenario(0, injector.checkAliasOfExpiredRecord)
}
