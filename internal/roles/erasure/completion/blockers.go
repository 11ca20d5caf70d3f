package completion

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/roles/controller"
)

const (
	// operatorDelay is the time without progress after which a blocker needs an operator.
	operatorDelay = time.Minute
	// cutOffDelay is the time without progress after which a broken link of its node explains a blocker with one of inputCauses.
	cutOffDelay = 5 * time.Second
)

// inputCauses are those of a consumer that waits for another node.
var inputCauses = []string{replicaset.CauseNoLeader, replicaset.CauseLagging, causeInProgress, causeLinksUnreadable}

// The causes that the controller determines. A consumer reports the others itself.
const (
	causeReplaced        = "replaced"
	causeUnreachable     = "unreachable"
	causeQuarantined     = "quarantined"
	causeRecovering      = "recovering"
	causeBackfill        = "rule_backfill"
	causeInProgress      = "in_progress"
	causeDiscovery       = "discovery"
	causeLinksUnreadable = "links_unreadable"
)

const (
	noAction        = "none: the erasure is in progress"
	inspectAction   = "check the log, the disk and the network of the node"
	attestationHint = `if its disk is destroyed, POST /api/v1/nodes/{id}/decommission with {"disk_destroyed": true, "attested_by": "NAME"}; if it is lost or stolen, with disk_fate and disk_encrypted`
)

var consumerNames = map[cluster.ConsumerKind]string{
	cluster.ConsumerLog:     "log replica",
	cluster.ConsumerSpill:   "spill",
	cluster.ConsumerStorage: "storage replica",
	cluster.ConsumerIndex:   "index",
	cluster.ConsumerExport:  "export store",
	cluster.ConsumerReader:  "reader",
}

// kindOrder puts the consumers that others wait for first.
var kindOrder = []cluster.ConsumerKind{
	cluster.ConsumerLog, cluster.ConsumerSpill, cluster.ConsumerStorage, cluster.ConsumerIndex, cluster.ConsumerExport, cluster.ConsumerReader,
}

var causeTexts = map[string]causeText{
	causeReplaced:               {4, "is on a data directory that was replaced", "start a node on the old data directory, or, " + attestationHint},
	causeUnreachable:            {4, "is unreachable", "restart or reconnect the node, or, " + attestationHint},
	causeQuarantined:            {3, "is on a data directory that was rolled back", "keep the node running and bring up the other replicas of its partitions, so that it can wipe itself"},
	replicaset.CauseDiskFull:    {3, "has a full disk", "free or add disk space on the node"},
	replicaset.CauseIOError:     {3, "has I/O errors", "repair the disk of the node, or decommission the node"},
	replicaset.CauseCorrupt:     {3, "has corrupt data", "bring up another replica of the partition, from which it repairs itself"},
	replicaset.CauseDiverged:    {3, "has diverged and holds batches that the other replicas lack", "see its log for why it cannot resend them, or decommission the node, which discards them"},
	replicaset.CauseNoLeader:    {2, "has no partition leader", "bring up a majority of the log replicas of the partition"},
	causeLinksUnreadable:        {1, "does not supply its links to the search for the traces of the subject", ""},
	replicaset.CauseLinkBacklog: {0, "scrubs once the search for traces has caught up, because a disk has no space for further links", ""},
	causeRecovering:             {1, "has not reported since it or the controller started", "check that the node is running; if it is, it reports within seconds"},
	causeBackfill:               {0, "is scanning older data under the new matching rules", ""},
	causeDiscovery:              {0, "is searching for the traces of the subject", ""},
	replicaset.CauseLagging:     {0, "is catching up", ""},
	replicaset.CauseScrubbing:   {0, "is scrubbing", ""},
	causeInProgress:             {0, "has not acknowledged yet", ""},
}

type causeText struct {
	// urgency sorts the blockers, highest first.
	urgency     int
	description string
	// action is empty for a cause that passes by itself.
	action string
}

// blockerSummaryKey is equal for two requirements that the same consumers fail to meet.
type blockerSummaryKey struct {
	sequenceRank, scrubbedRank, rulesRank int
	needsDiscovery                        bool
}

// sortedWatermarks has the components of the acknowledgements of all consumers, each in ascending order.
type sortedWatermarks struct{ sequences, scrubbedSequences, rules []logpos.Sequence }

func (v *progressSnapshot) sortWatermarks() (sorted sortedWatermarks) {
	for index := range v.consumers {
		sorted.sequences = append(sorted.sequences, v.consumers[index].watermark.Sequence)
		sorted.scrubbedSequences = append(sorted.scrubbedSequences, v.consumers[index].scrubbedSequence)
		sorted.rules = append(sorted.rules, v.consumers[index].watermark.Rules)
	}
	slices.Sort(sorted.sequences)
	slices.Sort(sorted.scrubbedSequences)
	slices.Sort(sorted.rules)
	return sorted
}

func (v *progressSnapshot) getBlockerSummaryKey(required requirement) (key blockerSummaryKey) {
	sorted := v.sortedWatermarks()
	key.sequenceRank, _ = slices.BinarySearch(sorted.sequences, required.sequence)
	key.scrubbedRank, _ = slices.BinarySearch(sorted.scrubbedSequences, required.stamp.Sequence)
	key.rulesRank, _ = slices.BinarySearch(sorted.rules, required.stamp.Rules)
	key.needsDiscovery = required.discovery != nil
	return key
}

// diagnosis says why a consumer does not cover a stamp.
type diagnosis struct {
	consumer *consumerProgress
	cause    string
	// stalledFor is the time since the consumer last made progress.
	stalledFor time.Duration
}

func (d diagnosis) needsOperator() bool {
	return d.cause == causeReplaced || d.stalledFor >= operatorDelay
}

func (v *progressSnapshot) diagnose(consumer *consumerProgress, required watermark.Stamp) diagnosis {
	result := diagnosis{consumer: consumer, cause: cmp.Or(consumer.cause, causeInProgress)}
	since := consumer.sequenceSince
	if consumer.watermark.Sequence >= required.Sequence {
		since = consumer.rulesSince
		if causeTexts[result.cause].action == "" {
			result.cause = causeBackfill
		}
	}
	if !since.IsZero() {
		result.stalledFor = max(v.takenAt.Sub(since), 0)
	}
	switch node := v.nodes[consumer.Node]; {
	case node.Replaced:
		result.cause = causeReplaced
	case node.State == controller.StateDown:
		result.cause = causeUnreachable
		if !node.LastHeard.IsZero() {
			result.stalledFor = max(result.stalledFor, v.takenAt.Sub(node.LastHeard))
		}
	case node.Quarantined:
		result.cause = causeQuarantined
	case node.Report == nil:
		result.cause = causeRecovering
	case node.IsCutOff && result.stalledFor >= cutOffDelay && slices.Contains(inputCauses, result.cause):
		result.cause = causeUnreachable
	}
	return result
}

// listDiagnoses returns a diagnosis for each consumer that does not meet required.
func (v *progressSnapshot) listDiagnoses(required requirement) []diagnosis {
	var diagnoses []diagnosis
	for index := range v.consumers {
		if consumer := &v.consumers[index]; !required.isMetBy(consumer) {
			diagnoses = append(diagnoses, v.diagnose(consumer, required.stamp))
		}
	}
	// A discovery that has not failed is named only if nothing else is left.
	if required.discovery != nil && (len(diagnoses) == 0 || required.discovery.cause != causeDiscovery) {
		added := v.diagnose(required.discovery, required.stamp)
		if !slices.ContainsFunc(diagnoses, added.isRepeatedBy) {
			diagnoses = append(diagnoses, added)
		}
	}
	return diagnoses
}

// isRepeatedBy reports whether other names the same consumer, with a cause that is at least as urgent.
func (d diagnosis) isRepeatedBy(other diagnosis) bool {
	first, second := d.consumer, other.consumer
	return first.Kind == second.Kind && first.Node == second.Node && reflect.DeepEqual(first.Partition, second.Partition) &&
		causeTexts[other.cause].urgency >= causeTexts[d.cause].urgency
}

// countAcknowledgements counts, for each kind, the consumers and those that meet required.
func (v *progressSnapshot) countAcknowledgements(required requirement) map[string]client.ConsumerProgress {
	countsByKind := map[string]client.ConsumerProgress{}
	for index := range v.consumers {
		consumer := &v.consumers[index]
		counts := countsByKind[string(consumer.Kind)]
		counts.ConsumerCount++
		if required.isMetBy(consumer) {
			counts.AcknowledgedCount++
		}
		countsByKind[string(consumer.Kind)] = counts
	}
	return countsByKind
}

// summarizeBlockers lists at most limit of the consumers that do not meet required, the most urgent first.
func (v *progressSnapshot) summarizeBlockers(required requirement, limit int) blockerSummary {
	diagnoses := v.listDiagnoses(required)
	result := blockerSummary{
		Reason:        "every consumer has acknowledged; the controller is committing the completion",
		NeedsOperator: slices.ContainsFunc(diagnoses, diagnosis.needsOperator),
		Blockers:      []client.Blocker{},
		BlockerCount:  len(diagnoses),
	}
	// Within a rank, the node whose backfill ends last comes first.
	if slices.ContainsFunc(diagnoses, func(d diagnosis) bool { return d.getBackfill().RemainingBytes > 0 }) {
		slices.SortStableFunc(diagnoses, func(first, second diagnosis) int {
			return cmp.Compare(estimateRemainingTime(second.getBackfill()), estimateRemainingTime(first.getBackfill()))
		})
	}
	getRank := func(d diagnosis) int {
		urgency := 2 * causeTexts[d.cause].urgency
		if d.needsOperator() {
			urgency++
		}
		return slices.Index(kindOrder, d.consumer.Kind) - urgency*len(kindOrder)
	}
	// There are few ranks, and a bucket sort keeps the order within each.
	buckets := map[int][]diagnosis{}
	for _, d := range diagnoses {
		if rank := getRank(d); len(buckets[rank]) < limit {
			buckets[rank] = append(buckets[rank], d)
		}
	}
	for _, rank := range slices.Sorted(maps.Keys(buckets)) {
		for _, d := range buckets[rank][:min(len(buckets[rank]), limit-len(result.Blockers))] {
			result.Blockers = append(result.Blockers, v.describeBlocker(d))
		}
	}
	if len(result.Blockers) > 0 {
		result.Reason = formatReason(result.Blockers[0])
	}
	return result
}

func (v *progressSnapshot) describeBlocker(d diagnosis) client.Blocker {
	id := d.consumer.Node.String()
	blocker := client.Blocker{
		Consumer: string(d.consumer.Kind), Node: v.clusterMap.GetNodeName(d.consumer.Node), NodeID: id, Partition: (*uint32)(d.consumer.Partition),
		Cause: d.cause, Since: v.wallTime.Add(-d.stalledFor).Round(time.Millisecond).UTC(),
		Action: strings.ReplaceAll(causeTexts[d.cause].action, "{id}", id), Backfill: d.describeBackfill(),
	}
	if blocker.Action == "" {
		if blocker.Action = noAction; d.needsOperator() {
			blocker.Action = inspectAction
		}
	}
	return blocker
}

func formatReason(blocker client.Blocker) string {
	name := consumerNames[cluster.ConsumerKind(blocker.Consumer)]
	if blocker.Partition != nil {
		name += fmt.Sprintf(" of partition %d", *blocker.Partition)
	}
	return fmt.Sprintf("%s on %s %s%s", name, blocker.Node, cmp.Or(causeTexts[blocker.Cause].description, "reports "+blocker.Cause), formatBackfill(blocker.Backfill))
}
