package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// sendTraceUnderKey sends the linked record, and one that names linkedSubject under key, in one batch.
func sendTraceUnderKey(i simulator.Injector, key string) {
	body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), key+"="+linkedSubject.Value)
	deliverLogs(i, []record.Row{
		{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Body: body},
		{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: uint64(linkedRecordTime.UnixNano())},
	})
}

// addAlias adds alias to the key of linkedSubject.
func addAlias(i simulator.Injector, alias string) {
	i.RetryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) error {
		_, err := c.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: linkedSubject.Key, Aliases: []string{alias}}}})
		return err
	})
}

// damageFiles flips a bit in each file of target for which findOffset is not negative.
func damageFiles(i simulator.Injector, target *simulator.Machine, findOffset func(simdisk.DurableFile) int) {
	i.RecordCorruption(target)
	target.Update(func() {
		files := slices.DeleteFunc(i.Disks.ListDurableFiles(target.Disk)[0], func(file simdisk.DurableFile) bool { return findOffset(file) < 0 })
		for _, file := range files {
			target.Disk.FlipBits(file.Path, findOffset(file), 1)
		}
		if len(files) == 0 {
			i.Failf("%s has no file to damage", target.Name)
		}
	})
}

// loseDerivedLink has the leader remove a naming record under a new alias while it builds the segment, which
// the followers copy. Storage is down, so the link is not settled when injectFault runs.
func loseDerivedLink(i simulator.Injector, injectFault func(description *client.Cluster, leader *simulator.Machine)) {
	const alias = "customer.ref"
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	description := i.WaitUntilRepaired()
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	sendTraceUnderKey(i, alias)
	addAlias(i, alias)
	i.Sleep(10 * time.Second)
	injectFault(description, i.FindMachine(description.Partitions[0].Leader))
	startStorage()
	i.RetryUntilSuccess("the backfill", func(ctx context.Context, c *client.Client) error {
		rules, err := c.GetRules(ctx)
		if err == nil && rules.BackfilledVersion != rules.Version {
			err = fmt.Errorf("version %d is backfilled, expected %d", rules.BackfilledVersion, rules.Version)
		}
		return err
	})
	requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func destroyDiskWithDerivedLink(i simulator.Injector) {
	loseDerivedLink(i, func(description *client.Cluster, leader *simulator.Machine) {
		i.ReplaceDisks(description, []*simulator.Machine{leader})
	})
}

func damageDerivedLink(i simulator.Injector) {
	loseDerivedLink(i, func(_ *client.Cluster, leader *simulator.Machine) {
		defer simulator.CutPower([]*simulator.Machine{leader})()
		damageFiles(i, leader, func(file simdisk.DurableFile) int {
			if !strings.Contains(file.Path, "derived-links-") {
				return -1
			}
			return len(file.Data) / 2
		})
	})
}

// damageLinkPagesOfSpills does so after the spills have removed the naming record, and before storage has their segment.
func damageLinkPagesOfSpills(i simulator.Injector) {
	const frameKindOffset, pageSummaryKind, payloadOffset = 13, 2, 15
	i.WaitUntilRepaired()
	i.Sleep(10 * time.Second)
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	sendTraceUnderKey(i, linkedSubject.Key)
	i.Sleep(15 * time.Second)
	erasure := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	i.Sleep(10 * time.Second)
	for _, collector := range i.ListMachinesWithRole(cluster.RoleCollector) {
		damageFiles(i, collector, func(file simdisk.DurableFile) int {
			for offset := len(file.Data) - payloadOffset - 1; offset >= 0 && simulator.IsSegmentPath(file.Path); offset-- {
				if bytes.HasPrefix(file.Data[offset:], []byte("TLSG")) && file.Data[offset+frameKindOffset] == pageSummaryKind {
					return offset + payloadOffset
				}
			}
			return -1
		})
	}
	startStorage()
	i.RetryUntilSuccess("the erasure", func(ctx context.Context, c *client.Client) error {
		_, err := c.GetReceipt(ctx, erasure)
		if err != nil {
			_, recoveryError := i.RecoverPartition(ctx, c, 0)
			err = errors.Join(err, recoveryError)
		}
		return err
	})
	requireNoRecords(i, client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func init() {
	for name, finish := range map[string]func(simulator.Injector){
		"disk-with-a-derived-link":     destroyDiskWithDerivedLink,
		"damaged-derived-link":         damageDerivedLink,
		"damaged-link-pages-of-spills": damageLinkPagesOfSpills,
	} {
		scenarios[name] = simulator.Scenario{
			Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: finish,
			// This one files its erasure while storage is down.
			HasFixedRules: name == "damaged-link-pages-of-spills",
		}
	}
}
