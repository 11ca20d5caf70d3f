package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

var linkedCount = client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}

func makeJobRow(timestamp uint64, body string) record.Row {
	return record.Row{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: timestamp, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), body)}
}

// sendJob sends one batch with nine records in riderFormat, the linked record with linkedBody, and a record with otherBody.
func (i injector) sendJob(riderFormat, linkedBody, otherBody string) {
	rows := []record.Row{makeJobRow(uint64(linkedRecordTime.UnixNano()), linkedBody), makeJobRow(1, otherBody)}
	for index := range link.MaxValueCount + 1 {
		rows = append(rows, makeJobRow(1, fmt.Sprintf(riderFormat, index)))
	}
	i.deliverLogs(rows)
}

// regroupJobBeforeAlias returns once the rows of a job have linkedSubject as their owner, and its link rows have expired.
func (i injector) regroupJobBeforeAlias() {
	i.deleteExports(i.listMachines()[0].newClient())
	i.sendJob(laterAlias+"=other-%d", "summary", linkedSubject.Key+"="+linkedSubject.Value)
	i.sleep(20 * time.Second)
	round := i.readNewestLayout().Committed
	i.retryUntilSuccess("the expiry of the link rows", func(context.Context, *client.Client) error {
		i.deliverLogs([]record.Row{{Signal: record.Logs, Time: uint64(time.Now().UnixNano())}})
		if slices.ContainsFunc(i.readNewestLayout().Windows, func(window *layout.Window) bool { return window.After < round && !window.HasExpiredLinks }) {
			return fmt.Errorf("a window before round %d has link rows, expected none", round)
		}
		return nil
	})
	i.sleep(30 * time.Second)
	i.addAlias(laterAlias)
}

// eraseOwnerRightAfterAlias does not wait for the backfill, and one copy applies all entries at once.
func (i injector) eraseOwnerRightAfterAlias() {
	i.regroupJobBeforeAlias()
	storage := i.listMachinesWithRole(cluster.RoleStorage)
	startFirst := cutPower(storage[:1])
	erasure := ruleChange{injector: i}.fileErasure(linkedSubject)
	startFirst()
	i.waitForReceipt(erasure)
	for index := range storage {
		i.waitUntilRepaired()
		start := cutPower(storage[index : index+1])
		i.requireCount(linkedCount, 1)
		start()
	}
}

func (i injector) eraseOwnerWithoutStorage() {
	i.regroupJobBeforeAlias()
	startStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	erasure := ruleChange{injector: i}.fileErasure(linkedSubject)
	startStorage()
	i.waitForReceipt(erasure)
	i.expectCount(linkedCount, 1)
}

func init() {
	addScenario := func(name string, configure func(*config.Config), finish func(injector)) {
		scenarios[name] = scenario{configure: configure, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: func(i injector) { i.sleep(time.Second) }, finish: finish}
	}
	addScenario("owner-before-an-alias", configureShortHorizon, injector.eraseOwnerRightAfterAlias)
	addScenario("known-issue-owner-before-an-alias", configureShortHorizon, injector.eraseOwnerWithoutStorage)
}
