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
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// eraseAfterNamingRecordExpires erases a subject between the expiry of the record that names it and that of a later linked record.
// It returns how many linked records are left, and whether the receipt lists their download.
func eraseAfterNamingRecordExpires(i simulator.Injector) (storedCount int, isDownloadListed bool) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	sendNamingRecord(i)
	i.Sleep(i.Config.Retention * 3 / 4)
	sendLinkedRecord(i)
	i.Sleep(i.Config.Retention / 2)
	var namingCount, linkedCount client.CountRequest
	namingCount.Signal, namingCount.Filters = "logs", []client.Filter{{Key: linkedSubject.Key, Op: "eq", Value: linkedSubject.Value}}
	linkedCount.Selection = linkedSelection
	requireCount(i, namingCount, 0)
	requireCount(i, linkedCount, 1)
	exportID := downloadLinkedRecord(i)
	receipt := waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, linkedCount)
		if err == nil {
			storedCount = int(response.Count)
		}
		return err
	})
	return storedCount, slices.ContainsFunc(receipt.DownloadedExports, func(download client.DownloadedExport) bool { return download.ExportID == exportID })
}

func checkLinkOfExpiredRecord(i simulator.Injector) {
	if storedCount, isDownloadListed := eraseAfterNamingRecordExpires(i); storedCount != 0 || !isDownloadListed {
		i.Failf("%d linked records are stored and the receipt lists their download: %t, expected 0 and true", storedCount, isDownloadListed)
	}
}

const laterAlias = "customer.ref"

func newAliasedRow(traceID [16]byte, value string) record.Row {
	return record.Row{Signal: record.Logs, TraceID: traceID, Time: 1, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), laterAlias+"="+value)}
}

// checkAliasOfExpiredRecord is checkLinkOfExpiredRecord for records that precede their alias. They
// name the subject in its own trace and in a shared one, and each trace has one later record.
func checkAliasOfExpiredRecord(i simulator.Injector) {
	sharedTrace := [16]byte{4, 5, 6}
	rows := []record.Row{newAliasedRow([16]byte{1, 2, 3}, linkedSubject.Value), newAliasedRow(sharedTrace, linkedSubject.Value)}
	for number := range link.MaxValueCount {
		rows = append(rows, newAliasedRow(sharedTrace, fmt.Sprintf("rider-job-%d-x", number)))
	}
	deleteExports(i, i.ListMachines()[0].NewClient())
	deliverLogsWithID(i, "aliased", rows)
	i.Sleep(i.Config.Retention / 4)
	addAlias(i, laterAlias)
	i.Sleep(i.Config.Retention / 2)
	sendLinkedRecord(i)
	deliverLogsWithID(i, "summary", []record.Row{{Signal: record.Logs, TraceID: sharedTrace, Time: 2}})
	i.Sleep(i.Config.Retention / 2)
	var linkedCount, sharedCount client.CountRequest
	linkedCount.Selection = linkedSelection
	sharedCount.Signal, sharedCount.Filters = "logs", []client.Filter{{Key: "trace_id", Op: "eq", Value: hex.EncodeToString(sharedTrace[:])}}
	requireCount(i, linkedCount, 1)
	requireCount(i, sharedCount, 1)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	requireCount(i, linkedCount, 0)
	requireCount(i, sharedCount, 1)
}

func newExpiredLinkScenario(regroupInterval time.Duration, finish func(simulator.Injector)) simulator.Scenario {
	expiredLink := newRetentionScenario(time.Hour, finish)
	configureRetention := expiredLink.Configure
	expiredLink.Configure = func(c *config.Config) {
		configureRetention(c)
		c.RegroupInterval = regroupInterval
	}
	return expiredLink
}

func raiseLinkHorizon(i simulator.Injector) {
	i.RetryUntilSuccess("a longer link horizon", func(ctx context.Context, c *client.Client) error {
		_, err := c.ChangeSettings(ctx, client.SettingsRequest{LinkHorizon: "1h"})
		return err
	})
}

// linkDownloadAfterRaise names the subject of a downloaded record beyond the horizon of that download, and within the raised one.
func linkDownloadAfterRaise(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	sendLinkedRecord(i)
	exportID := downloadLinkedRecord(i)
	deleteExports(i, i.ListMachines()[0].NewClient())
	i.Sleep(10 * time.Second)
	raiseLinkHorizon(i)
	i.Sleep(3 * i.Config.LinkHorizon)
	sendNamingRecord(i)
	receipt := waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	if !slices.ContainsFunc(receipt.DownloadedExports, func(download client.DownloadedExport) bool { return download.ExportID == exportID }) {
		i.Failf("the receipt has the downloads %v, expected %s", receipt.DownloadedExports, exportID)
	}
}

// linkRecordAfterRaise sends a linked record within the raised horizon of a link that has expired before the raise.
func linkRecordAfterRaise(i simulator.Injector) {
	deleteExports(i, i.ListMachines()[0].NewClient())
	sendNamingRecord(i)
	i.Sleep(3 * i.Config.LinkHorizon)
	raiseLinkHorizon(i)
	i.Sleep(5 * time.Second)
	sendLinkedRecord(i)
	sentAt := time.Now()
	receipt := waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	if receipt.LinkedSince.Before(sentAt) {
		requireCount(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}, 0)
	} else if delay := receipt.LinkedSince.Sub(sentAt); delay > time.Hour+time.Minute {
		i.Failf("linked_since is %s after the raise, expected at most the horizon", delay)
	}
}

func init() {
	scenarios["linked-record-outlives-naming-record"] = newExpiredLinkScenario(time.Second, checkLinkOfExpiredRecord)
	scenarios["linked-record-outlives-naming-record-without-rounds"] = newExpiredLinkScenario(0, checkLinkOfExpiredRecord)
	scenarios["linked-record-outlives-aliased-record"] = newExpiredLinkScenario(time.Second, checkAliasOfExpiredRecord)
	scenarios["linked-record-outlives-aliased-record-without-rounds"] = newExpiredLinkScenario(0, checkAliasOfExpiredRecord)
	for name, finish := range map[string]func(simulator.Injector){"download-before-a-raised-horizon": linkDownloadAfterRaise, "link-before-a-raised-horizon": linkRecordAfterRaise} {
		scenarios[name] = simulator.Scenario{Configure: configureShortHorizon, Run: func(i simulator.Injector) { i.Sleep(5 * time.Second) }, Finish: finish}
	}
}
