package node

import (
	"context"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/cluster"
)

// collectReport returns the content of a heartbeat. A consumer that is not
// running acknowledges nothing, which blocks erasures.
func (n *node) collectReport() cluster.Report {
	report := cluster.Report{CPUSeconds: readCPUSeconds()}
	if !n.isStarted.Load() {
		return report
	}
	report.DiskAvailableBytes = n.disk.AvailableBytes()
	report.Serving = n.tombstones.View().Stamp().Covers(n.agent.Completed())
	if self := n.agent.Map().FindNode(n.agent.LocalID()); self != nil {
		report.Acknowledgements = append(report.Acknowledgements,
			cluster.Acknowledgement{Kind: cluster.ConsumerReader, Epoch: self.Epoch, Watermark: n.readers.Watermark()})
		if n.exports != nil {
			report.Acknowledgements = append(report.Acknowledgements,
				cluster.Acknowledgement{Kind: cluster.ConsumerExport, Epoch: self.Epoch, Watermark: n.exports.Watermark()})
		}
	}
	if n.collector != nil {
		n.collector.AddToReport(&report)
	}
	if n.storage != nil {
		n.storage.AddToReport(&report)
	}
	// A running node is behind no later completion, since each one waits for it.
	if report.Serving {
		n.isServing.Store(true)
	}
	report.Serving = n.isServing.Load()
	return report
}

// reportWatermarks asks for an early heartbeat when a watermark may have risen
// while an erasure is open.
func (n *node) reportWatermarks(ctx context.Context) {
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
		if !n.agent.Completed().Covers(n.tombstones.View().Stamp()) {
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
