package bench

import (
	"github.com/torvik/tombline/internal/loadtools/projection"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

const (
	// diskBytesPerSecond is what the disks of a storage node are assumed to read and write together: one NVMe SSD, at 250,000 requests of 4 KiB.
	diskBytesPerSecond = 1e9
	// A sweep gets three quarters of the cores.
	sweepCoreCount = 0.75 * projection.StorageCoreCount
	// The first two sweeps of a burst have unsharedErasureCount erasures, of which few share a block.
	unsharedErasureCount = 128 + 2048
)

// sweepCost is what erasures take on all storage nodes together. traceCount traces are discovered first.
type sweepCost struct{ cpuSeconds, diskBytes, traceCount float64 }

func (c sweepCost) getCPUSeconds() float64 {
	return c.cpuSeconds / projection.StorageNodeCount / sweepCoreCount
}

func (c sweepCost) getDiskSeconds() float64 {
	return c.diskBytes / projection.StorageNodeCount / diskBytesPerSecond
}

// projectSeconds returns the duration of the discovery, on one node, and of the sweeps. Those
// plan one redo batch while they write another. The baseline does one after the other.
func (p *day30Projection) projectSeconds(cost sweepCost) float64 {
	discoverySeconds := cost.traceCount * p.dense.discovery.discoverySeconds / max(p.dense.discovery.measured.TraceCount, 1)
	if p.isBaseline {
		return cost.getCPUSeconds() + cost.getDiskSeconds()
	}
	return discoverySeconds + max(cost.getCPUSeconds(), cost.getDiskSeconds())
}

// projectSingleCost returns the cost of work from the unit costs of single erasures.
func (p *day30Projection) projectSingleCost(work projection.Work) sweepCost {
	return sweepCost{p.projectWorkCPUSeconds(work), p.diskBytes.Evaluate(work) - p.diskBytes.PerErasure, work.TraceCount}
}

// scaleByRows returns the cost of work from that of a sample with about as many rows in each file. Only the files
// and traces beyond those of the scaled sample take their cost from costs, which are fitted to far smaller erasures.
func scaleByRows(work, sample projection.Work, sampleCost float64, costs projection.Costs) float64 {
	factor := work.RowCount / max(sample.RowCount, 1)
	return factor*max(sampleCost-costs.PerErasure, 0) + costs.PerFile*max(work.FileCount-factor*sample.FileCount, 0) +
		costs.PerTrace*max(work.TraceCount-factor*sample.TraceCount, 0)
}

// projectScaledCost is scaleByRows for the sum of samples of the dense store.
func (p *day30Projection) projectScaledCost(work projection.Work, samples ...erasureResult) sweepCost {
	var sample projection.Work
	for _, result := range samples {
		sample.Add(result.measured, 1/float64(len(samples)))
	}
	return sweepCost{
		p.correction * scaleByRows(work, sample, computeMean(samples, getStorageCPUSeconds), p.storageCPU),
		scaleByRows(work, sample, computeMean(samples, getDiskBytes), p.diskBytes), work.TraceCount,
	}
}

func (p *day30Projection) projectHottestCost() sweepCost {
	return p.projectScaledCost(p.full.CountWork(0), p.dense.hottest)
}

// projectBurstCost returns the cost of a day's erasures at once. The measured bursts lack the most
// active riders, whose rows cost less, so scaling them to the mean rider errs upwards.
func (p *day30Projection) projectBurstCost() sweepCost {
	var unshared, shared projection.Work
	mean := p.full.CountMeanWork()
	if p.isBaseline {
		// The riders of its dense store have more rows in a segment than at the full size.
		unshared.Add(mean, projection.ErasuresPerDay)
		return p.projectSingleCost(unshared)
	}
	unshared.Add(mean, unsharedErasureCount)
	shared.Add(mean, projection.ErasuresPerDay-unsharedErasureCount)
	shared.FileCount = min(shared.FileCount, p.full.CountFiles())
	first, second := p.projectSingleCost(unshared), p.projectScaledCost(shared, p.dense.bursts...)
	return sweepCost{first.cpuSeconds + second.cpuSeconds, first.diskBytes + second.diskBytes, first.traceCount + second.traceCount}
}

// projectErasureP99Seconds adds the work of the rider at the 99th percentile of activity to the measured latency.
func (p *day30Projection) projectErasureP99Seconds() float64 {
	return p.getErasureP99Seconds() + p.projectSeconds(p.projectSingleCost(p.full.CountWork(workload.DefaultRiderCount/100)))
}

// predictMonthHottestCPUSeconds returns the CPU time of the storage nodes as projectHottestCost does, from the hottest rider of the two days.
func (p *day30Projection) predictMonthHottestCPUSeconds() float64 {
	return scaleByRows(p.month.hottest.predicted, p.day.hottest.measured, p.day.hottest.storageCPUSeconds, p.dayCosts.storageCPU)
}
