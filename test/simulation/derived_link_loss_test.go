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
)

// sendTraceUnderKey sends the linked record, and one that names linkedSubject under key, in one batch.
func (i injector) sendTraceUnderKey(key string) {
	body := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), key+"="+linkedSubject.Value)
	i.deliverLogs([]record.Row{
		{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1, Body: body},
		{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: uint64(linkedRecordTime.UnixNano())},
	})
}

// addAlias adds alias to the key of linkedSubject.
func (i injector) addAlias(alias string) {
	i.retryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) error {
		_, err := c.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: linkedSubject.Key, Aliases: []string{alias}}}})
		return err
	})
}

// damageFiles flips a bit in each file of target for which findOffset is not negative.
func (i injector) damageFiles(target *machine, findOffset func(simdisk.DurableFile) int) {
	i.noteCorruption(target)
	target.update(func() {
		files := slices.DeleteFunc(i.disks.ListDurableFiles(target.disk)[0], func(file simdisk.DurableFile) bool { return findOffset(file) < 0 })
		for _, file := range files {
			target.disk.FlipBits(file.Path, findOffset(file), 1)
		}
		if len(files) == 0 {
			i.failf("%s has no file to damage", target.name)
		}
	})
}

// loseDerivedLink has the leader remove a naming record under a new alias while it builds the segment, which
// the followers copy. Storage is down, so the link is not settled when injectFault runs.
func (i injector) loseDerivedLink(injectFault func(description *client.Cluster, leader *machine)) {
	const alias = "customer.ref"
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	description := i.waitUntilRepaired()
	startStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	i.sendTraceUnderKey(alias)
	i.addAlias(alias)
	i.sleep(10 * time.Second)
	injectFault(description, i.findMachine(description.Partitions[0].Leader))
	startStorage()
	i.retryUntilSuccess("the backfill", func(ctx context.Context, c *client.Client) error {
		rules, err := c.GetRules(ctx)
		if err == nil && rules.BackfilledVersion != rules.Version {
			err = fmt.Errorf("version %d is backfilled, expected %d", rules.BackfilledVersion, rules.Version)
		}
		return err
	})
	i.requireNoRecords(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func (i injector) destroyDiskWithDerivedLink() {
	i.loseDerivedLink(func(description *client.Cluster, leader *machine) { i.replaceDisks(description, []*machine{leader}) })
}

func (i injector) damageDerivedLink() {
	i.loseDerivedLink(func(_ *client.Cluster, leader *machine) {
		defer cutPower([]*machine{leader})()
		i.damageFiles(leader, func(file simdisk.DurableFile) int {
			if !strings.Contains(file.Path, "derived-links-") {
				return -1
			}
			return len(file.Data) / 2
		})
	})
}

// damageLinkPagesOfSpills does so after the spills have removed the naming record, and before storage has their segment.
func (i injector) damageLinkPagesOfSpills() {
	const frameKindOffset, pageSummaryKind, payloadOffset = 13, 2, 15
	i.waitUntilRepaired()
	i.sleep(10 * time.Second)
	startStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	i.sendTraceUnderKey(linkedSubject.Key)
	i.sleep(15 * time.Second)
	erasure := ruleChange{injector: i}.fileErasure(linkedSubject)
	i.sleep(10 * time.Second)
	for _, collector := range i.listMachinesWithRole(cluster.RoleCollector) {
		i.damageFiles(collector, func(file simdisk.DurableFile) int {
			for offset := len(file.Data) - payloadOffset - 1; offset >= 0 && isSegmentPath(file.Path); offset-- {
				if bytes.HasPrefix(file.Data[offset:], []byte("TLSG")) && file.Data[offset+frameKindOffset] == pageSummaryKind {
					return offset + payloadOffset
				}
			}
			return -1
		})
	}
	startStorage()
	i.retryUntilSuccess("the erasure", func(ctx context.Context, c *client.Client) error {
		_, err := c.GetReceipt(ctx, erasure)
		if err != nil {
			_, recoveryError := i.recoverPartition(ctx, c, 0)
			err = errors.Join(err, recoveryError)
		}
		return err
	})
	i.requireNoRecords(client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}})
}

func init() {
	for name, finish := range map[string]func(injector){
		"disk-with-a-derived-link":     injector.destroyDiskWithDerivedLink,
		"damaged-derived-link":         injector.damageDerivedLink,
		"damaged-link-pages-of-spills": injector.damageLinkPagesOfSpills,
	} {
		scenarios[name] = scenario{
			configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: func(i injector) { i.sleep(time.Second) }, finish: finish,
		}
	}
}
