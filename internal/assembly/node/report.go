package node

import (
	"context"
	"math"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// watermarkConsumer is a consumer under the epoch of the node that has no state but its watermark.
type watermarkConsumer struct {
	view         cluster.View
	kind         cluster.ConsumerKind
	getWatermark func() watermark.Stamp
}

// Acknowledge implements replicaset.Consumer.
func (c watermarkConsumer) Acknowledge() []cluster.Acknowledgement {
	self := c.view.Map().FindNode(c.view.LocalID())
	if self == nil {
		return nil
	}
	return []cluster.Acknowledgement{{Kind: c.kind, Epoch: self.Epoch, Watermark: c.getWatermark()}}
}

// AddToReport implements replicaset.Consumer.
func (watermarkConsumer) AddToReport(*cluster.Report) {}

// collectReport returns the content of a heartbeat. A consumer that is not
// running acknowledges nothing, which blocks erasures.
func (n *node) collectReport() cluster.Report {
	report := cluster.Report{CPUSeconds: readCPUSeconds()}
	if n.controlGroup != nil {
		n.controlGroup.AddWriteErrors(&report)
	}
	if !n.isStarted.Load() {
		return report
	}
	report.DiskAvailableBytes, report.IsDiskLow = n.disk.AvailableBytes(), n.disk.IsLow()
	report.Backfill = n.stores.MeasureBackfill()
	report.Serving = n.tombstones.View().Stamp().Covers(n.agent.Completed())
	for _, consumer := range n.consumers {
		report.Acknowledgements = append(report.Acknowledgements, consumer.Acknowledge()...)
		consumer.AddToReport(&report)
	}
	n.omitScrubbedSequences(&report)
	n.addWriteStalls(&report)
	n.addTombstoneSpace(&report)
	if n.collector != nil {
		report.IngestRefusal = n.collector.DescribeRefusal()
	}
	if n.getSettings().RegroupInterval > 0 {
		report.PendingCompactionBytes += report.SpillBytes
	}
	// A running node is behind no later completion, since each one waits for it.
	if report.Serving {
		n.isServing.Store(true)
	}
	report.Serving = n.isServing.Load()
	return report
}

// omitScrubbedSequences clears those in report that add nothing to their watermark, or that the cluster version lacks.
func (n *node) omitScrubbedSequences(report *cluster.Report) {
	isSupported, isAnyLeft := cluster.ScrubbedSequenceGate.IsOpen(n.agent.Map().ClusterVersion), false
	for index, acknowledgement := range report.Acknowledgements {
		if isSupported && acknowledgement.ScrubbedSequence > acknowledgement.Watermark.Sequence {
			isAnyLeft = true
		} else {
			report.Acknowledgements[index].ScrubbedSequence = 0
		}
	}
	n.hasScrubbedSequence.Store(isAnyLeft)
}

// addTombstoneSpace states in report, which has its acknowledgements, whether the tombstone set can grow.
func (n *node) addTombstoneSpace(report *cluster.Report) {
	linkBytes := n.tombstones.MeasureLinkBytes()
	if n.hasRole(cluster.RoleController) {
		linkBytes *= 2 // The control database has another copy.
	}
	isSupported := cluster.LinkLimitGate.IsOpen(n.agent.Map().ClusterVersion)
	report.IsAtLinkLimit = n.linkShare.IsExhausted(linkBytes) && isSupported
	report.IsDiskCritical = isSupported && n.disk.IsCritical()
	if limitBytes := n.disk.GetLinkBacklogLimit(); isSupported && n.controlGroup != nil && limitBytes < math.MaxInt64 {
		report.IsLinkBacklogFull = ledger.HasMoreReplicatedLinks(n.controlGroup, limitBytes)
	}
	report.AddWriteError(0, n.tombstones.WriteErrors())
	// No consumer of the node advances without its tombstones.
	if _, err := n.tombstones.WriteErrors().GetLastingError(); err != nil {
		for index := range report.Acknowledgements {
			report.Acknowledgements[index].Cause = replicaset.ClassifyError(err)
		}
	}
}

// getLinkBacklogLimit is store.Config.GetLinkBacklogLimit.
func (n *node) getLinkBacklogLimit() int64 {
	if n.agent.IsLinkBacklogFull() {
		return -1
	}
	return n.disk.GetLinkBacklogLimit()
}

// reportWatermarks asks for an early heartbeat when a watermark may have risen
// while an erasure is open. It also logs the stalled writes that hold watermarks back.
func (n *node) reportWatermarks(ctx context.Context) {
	n.workers.Go(func() { n.logWriteStalls(ctx) })
	n.agent.ReportSoon()
	for {
		var exportsChanged <-chan struct{}
		if n.exports != nil {
			exportsChanged = n.exports.Changed()
		}
		select {
		case <-ctx.Done():
			return
		case <-n.readers.Changed():
		case <-n.stores.Changed():
		case <-exportsChanged:
		}
		if !n.agent.Completed().Covers(n.tombstones.View().Stamp()) || n.hasScrubbedSequence.Load() {
			n.agent.ReportSoon()
		}
	}
}

func readCPUSeconds() float64 {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
