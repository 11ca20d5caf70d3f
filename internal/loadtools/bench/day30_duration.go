package bench

import (
	"math"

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
	// A sweep takes up to sweepLinkCount link tombstones, and a pass of a burst's discovery yields about passLinkCount.
	sweepLinkCount, passLinkCount = 1 << 20, 2 << 20
)

// sweepCost is what erasures take on all storage nodes together.
type sweepCost struct{ cpuSeconds, diskBytes float64 }

func (c sweepCost) add(other sweepCost) sweepCost {
	return sweepCost{c.cpuSeconds + other.cpuSeconds, c.diskBytes + other.diskBytes}
}

func (c sweepCost) getCPUSeconds() float64 {
	return c.cpuSeconds / projection.StorageNodeCount / sweepCoreCount
}

func (c sweepCost) getDiskSeconds() float64 {
	return c.diskBytes / projection.StorageNodeCount / diskBytesPerSecond
}

// erasureCost has the sweeps of the tombstones, and those of traceCount link tombstones.
type erasureCost struct {
	rows, links sweepCost
	traceCount  float64
}

func (c erasureCost) getTotal() sweepCost { return c.rows.add(c.links) }

// projectSeconds returns the duration of cost. The discovery runs on one node beside the sweeps of the tombstones,
// and the sweeps of its link tombstones follow. A sweep plans one redo batch while it writes another, except in the baseline.
func (p *day30Projection) projectSeconds(cost erasureCost) float64 {
	if p.isBaseline {
		return cost.rows.getCPUSeconds() + cost.rows.getDiskSeconds()
	}
	discoverySeconds := cost.traceCount * p.dense.discovery.discoverySeconds / max(p.dense.discovery.measured.TraceCount, 1)
	return max(discoverySeconds, cost.rows.getCPUSeconds(), cost.rows.getDiskSeconds()) + max(cost.links.getCPUSeconds(), cost.links.getDiskSeconds())
}

// addLinkSweeps returns rows with the sweeps of traceCount link tombstones, of which groupCount share their
// riders. Each sweep reads the remaining link pages of its riders again, which is charged as a change.
func (p *day30Projection) addLinkSweeps(rows sweepCost, traceCount, groupCount float64) erasureCost {
	visitCount := traceCount * (math.Ceil(groupCount/sweepLinkCount) + 1) / 2
	return erasureCost{rows, sweepCost{p.correction * p.storageCPU.PerTrace * visitCount, p.diskBytes.PerTrace * visitCount}, traceCount}
}

// projectSingleCost returns the cost of the files and rows of work from the unit costs of single erasures.
func (p *day30Projection) projectSingleCost(work projection.Work) sweepCost {
	work.TraceCount = 0
	return sweepCost{p.projectWorkCPUSeconds(work), p.diskBytes.Evaluate(work) - p.diskBytes.PerErasure}
}

// scaleByRows returns the cost of work from that of a sample with about as many rows in each file. Only the files
// and traces beyond those of the scaled sample take their cost from costs, which are fitted to far smaller erasures.
func scaleByRows(work, sample projection.Work, sampleCost float64, costs projection.Costs) float64 {
	factor := work.RowCount / max(sample.RowCount, 1)
	return factor*max(sampleCost-costs.PerErasure, 0) + costs.PerFile*max(work.FileCount-factor*sample.FileCount, 0) +
		costs.PerTrace*max(work.TraceCount-factor*sample.TraceCount, 0)
}

// projectScaledCost is scaleByRows for the files and rows of work, and the mean of samples of the dense store.
func (p *day30Projection) projectScaledCost(work projection.Work, samples ...erasureResult) sweepCost {
	var sample projection.Work
	work.TraceCount = 0
	for _, result := range samples {
		sample.Add(result.measured, 1/float64(len(samples)))
	}
	return sweepCost{
		p.correction * scaleByRows(work, sample, computeMean(samples, getStorageCPUSeconds), p.storageCPU),
		scaleByRows(work, sample, computeMean(samples, getDiskBytes), p.diskBytes),
	}
}

func (p *day30Projection) projectHottestCost() erasureCost {
	work := p.full.CountWork(0)
	return p.addLinkSweeps(p.projectScaledCost(work, p.dense.hottest), work.TraceCount, work.TraceCount)
}

// projectBurstCost returns the cost of a day's erasures at once. The measured bursts lack the most
// active riders, whose rows cost less, so scaling them to the mean rider errs upwards.
func (p *day30Projection) projectBurstCost() erasureCost {
	var unshared, shared projection.Work
	mean := p.full.CountMeanWork()
	if p.isBaseline {
		// The riders of its dense store have more rows in a segment than at the full size.
		unshared.Add(mean, projection.ErasuresPerDay)
		return erasureCost{rows: p.projectSingleCost(unshared)}
	}
	unshared.Add(mean, unsharedErasureCount)
	shared.Add(mean, projection.ErasuresPerDay-unsharedErasureCount)
	shared.FileCount = min(shared.FileCount, p.full.CountFiles())
	return p.addLinkSweeps(p.projectSingleCost(unshared).add(p.projectScaledCost(shared, p.dense.bursts...)), unshared.TraceCount+shared.TraceCount, passLinkCount)
}

// projectErasureP99Seconds adds the work of the rider at the 99th percentile of activity to the measured latency.
func (p *day30Projection) projectErasureP99Seconds() float64 {
	work := p.full.CountWork(workload.DefaultRiderCount / 100)
	return p.getErasureP99Seconds() + p.projectSeconds(p.addLinkSweeps(p.projectSingleCost(work), work.TraceCount, work.TraceCount))
}

// predictMonthHottestCPUSeconds returns the CPU time of the storage nodes as projectHottestCost does, from the hottest rider of the two days.
func (p *day30Projection) predictMonthHottestCPUSeconds() float64 {
	return scaleByRows(p.month.hottest.predicted, p.day.hottest.measured, p.day.hottest.storageCPUSeconds, p.dayCosts.storageCPU)
}
