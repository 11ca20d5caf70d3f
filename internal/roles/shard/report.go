package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/stores/store"
)

// maxReportCount bounds one result of ListReports. The others follow once the layout has absorbed these.
const maxReportCount = 512

// Acknowledge implements replicaset.Consumer. The shards wait for no input: whatever arrives
// later is scrubbed to the floor first.
func (h *Host) Acknowledge() []cluster.Acknowledgement {
	return replicaset.AcknowledgeSegments(h.set, h.findNodeEpoch(h.config.View.LocalID()), h.config.Tombstones.View().Stamp(), replicaset.CauseLagging)
}

// findNodeEpoch returns 0 if the map does not have the node with id.
func (h *Host) findNodeEpoch(id cluster.NodeID) cluster.Epoch {
	if node := h.config.View.Map().FindNode(id); node != nil {
		return node.Epoch
	}
	return 0
}

// AddToReport implements replicaset.Consumer.
func (h *Host) AddToReport(report *cluster.Report) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.set.Status()
	report.StoredBytes += current.StoredBytes
	report.PendingCompactionBytes += current.PendingCompactionBytes + h.pendingMergeBytes + h.set.CountPendingLocatorBytes()
	report.Serving = report.Serving && current.IntactScrubbed.Covers(h.config.View.Completed())
}

// ListReports returns at most maxReportCount of the copies that differ from the layout.
func (h *Host) ListReports() []layout.ShardReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	reports := make([]layout.ShardReport, 0, min(len(h.reports), maxReportCount))
	for _, report := range h.reports {
		if len(reports) == maxReportCount {
			break
		}
		reports = append(reports, report)
	}
	return reports
}

// updateReportLocked derives the report of held from its planned job.
func (h *Host) updateReportLocked(held *localShard, sizeBytes int64, corrupt []store.Range) {
	_, wasReported := h.reports[held.id]
	delete(h.reports, held.id)
	planned := held.job
	if planned.role < roleUnlisted {
		return
	}
	report := layout.ShardReport{
		ID: held.id, Version: planned.window.Version, SizeBytes: sizeBytes,
		IsCopied:   planned.role == roleJoining && len(corrupt) == 0,
		IsCorrupt:  planned.role == roleHolder && len(corrupt) > 0,
		IsUnlisted: planned.role == roleUnlisted && len(corrupt) == 0 && held.isNeededElsewhere,
		IsPartial:  planned.role != roleHolder && len(corrupt) > 0 && sizeBytes > 0 && (held.retryDelay > 0 || len(planned.placement.Holders) <= 1),
	}
	for _, rounds := range corrupt {
		if salvager := held.salvagers[rounds]; salvager != nil {
			if damage, found := salvager.GetDamage(); found {
				report.Damage = append(report.Damage, damage)
			}
		}
	}
	isFinal := planned.role == roleHolder && planned.window.IsClosed && planned.kind == jobNone && planned.placement.Holders[0] == h.config.View.LocalID()
	hasOtherSize := isFinal && max(sizeBytes-planned.placement.SizeBytes, planned.placement.SizeBytes-sizeBytes) > sizeBytes/16
	if !report.IsCopied && !report.IsCorrupt && !report.IsUnlisted && !report.IsPartial && !hasOtherSize {
		return
	}
	h.reports[held.id] = report
	if !wasReported {
		h.config.ReportSoon()
	}
}

func (h *Host) registerMetrics(registerer prometheus.Registerer) {
	addGauge := func(name, help string, getLocked func() int64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			return float64(getLocked())
		})
	}
	addGauge("tombline_shard_bytes", "Size of the runs and blocks of the node.", func() int64 { return h.set.Status().StoredBytes })
	addGauge("tombline_shard_segments", "Runs and blocks of the node.", func() int64 { return int64(h.set.Status().SegmentCount) })
	addGauge("tombline_shard_pending_jobs", "Shards that wait for a copy, a repair, a merge or their removal.", func() int64 { return int64(len(h.scheduled)) })
}
