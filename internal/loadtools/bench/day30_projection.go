package bench

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/loadtools/projection"
)

// Inputs of the projection that this benchmark does not measure. journal/measurements/day-30-benchmark.md names their sources.
const (
	// A short load leaves out the merges of the locator, the lookups in 12 hours of links and
	// the verification of all files, which a cluster without regrouping has too.
	locatorCoreCount, linkLookupCoreCount, verificationCoreCount = 0.82, 0.14, 1.0
	// linkFilterBytes of a storage node hold the Bloom filters of its link shards.
	linkFilterBytes = 900 << 20
	// finalLocatorRunCount runs of a full node have too many members to be merged.
	finalLocatorRunCount = 4
	// A lost node is copied from partnerCount nodes, which can each spare sourceBytesPerSecond.
	partnerCount, sourceBytesPerSecond = 12, 100e6
	// rebuildEfficiency is the share of that rate which the planner reaches.
	rebuildEfficiency = 0.85
	// maxRebuildBytesPerSecond is the default of rebuild_rate.
	maxRebuildBytesPerSecond = 64 << 20
)

const (
	erasuresPerSecond    = projection.ErasuresPerDay / 86_400.0
	fullStorageCoreCount = projection.StorageNodeCount * projection.StorageCoreCount
)

// unitCosts are the costs of an erasure in the blocks of one store. otherCPU is that of the collectors and controllers.
type unitCosts struct{ storageCPU, otherCPU, writtenBytes, diskBytes projection.Costs }

func (c unitCosts) evaluateCPUSeconds(work projection.Work) float64 {
	return c.storageCPU.Evaluate(work) + c.otherCPU.Evaluate(work)
}

func getStorageCPUSeconds(result erasureResult) float64 { return result.storageCPUSeconds }

func getDiskBytes(result erasureResult) float64 { return result.diskReadBytes + result.writtenBytes }

func fitUnitCosts(store *storeResults) unitCosts {
	var storageCPU, otherCPU, writtenBytes, diskBytes []projection.Sample
	for _, result := range slices.Concat(store.absentErasures, store.erasures) {
		storageCPU = append(storageCPU, projection.Sample{Work: result.measured, Cost: result.storageCPUSeconds})
		writtenBytes = append(writtenBytes, projection.Sample{Work: result.measured, Cost: result.writtenBytes})
		diskBytes = append(diskBytes, projection.Sample{Work: result.measured, Cost: getDiskBytes(result)})
		// Those nodes see only the link tombstones.
		otherCPU = append(otherCPU, projection.Sample{Work: projection.Work{TraceCount: result.measured.TraceCount}, Cost: result.cpuSeconds - result.storageCPUSeconds})
	}
	return unitCosts{projection.FitCosts(storageCPU), projection.FitCosts(otherCPU), projection.FitCosts(writtenBytes), projection.FitCosts(diskBytes)}
}

// day30Projection extends the measurements of a column to the full store.
type day30Projection struct {
	*day30Column
	// largest is the measured store with the most files.
	largest *storeResults
	full    *projection.Store
	// unitCosts are those of the dense store. The smaller blocks of the month have dayCosts.
	unitCosts
	dayCosts unitCosts
	// sweepCPUSeconds is the part of the cost of a file in the dense store that the files of a larger sweep share.
	sweepCPUSeconds float64
	// probeCPUSeconds is what each stored file adds to an erasure that does not change it.
	probeCPUSeconds float64
	// correction is the factor by which the month costs more than predicted, or 1.
	correction float64
}

// newDay30Projection returns nil if a scenario of d has failed.
func newDay30Projection(d *day30Column) *day30Projection {
	if d.ingest == nil || d.dense == nil || !d.isBaseline && (d.day == nil || d.month == nil) {
		return nil
	}
	p := &day30Projection{
		day30Column: d, largest: d.dense, full: projection.NewFullStore(d.newWorkloadConfig(), !d.isBaseline), unitCosts: fitUnitCosts(d.dense), correction: 1,
	}
	if !d.isBaseline {
		p.largest, p.dayCosts = d.month, fitUnitCosts(d.day)
		// An erasure in the dense store changes one block of a node, which alone pays for the redo log and for waking the process.
		p.sweepCPUSeconds = min(max(evaluateScrub(p.storageCPU, 10)-evaluateScrub(p.dayCosts.storageCPU, 10), 0), p.storageCPU.PerFile)
		// This is multiplied by 350,000 files, so one sample with background work in it must not count.
		excess := computeMedianStorageCPUSeconds(d.month.absentErasures) - computeMedianStorageCPUSeconds(d.day.absentErasures)
		p.probeCPUSeconds = max(excess, 0) / max(d.month.fileCount-d.day.fileCount, 1)
		p.correction = max(1, computeMean(d.month.erasures, func(result erasureResult) float64 { return result.cpuSeconds })/
			computeMean(d.month.erasures, p.predictMonthCPUSeconds))
	}
	return p
}

func computeMean(results []erasureResult, getValue func(erasureResult) float64) (mean float64) {
	for _, result := range results {
		mean += getValue(result) / float64(len(results))
	}
	return mean
}

func computeMedianStorageCPUSeconds(results []erasureResult) float64 {
	sorted := slices.SortedFunc(slices.Values(results), func(first, second erasureResult) int {
		return cmp.Compare(first.storageCPUSeconds, second.storageCPUSeconds)
	})
	return sorted[len(sorted)/2].storageCPUSeconds
}

// predictMonthCPUSeconds returns the CPU time of result from its predicted work.
func (p *day30Projection) predictMonthCPUSeconds(result erasureResult) float64 {
	return p.dayCosts.evaluateCPUSeconds(result.predicted) + p.probeCPUSeconds*(p.month.fileCount-p.day.fileCount)
}

// projectWorkCPUSeconds returns what work adds to the CPU time of the storage nodes.
func (p *day30Projection) projectWorkCPUSeconds(work projection.Work) float64 {
	return p.correction * (p.storageCPU.Evaluate(work) - p.storageCPU.PerErasure - p.sweepCPUSeconds*work.FileCount)
}

// projectErasureCores returns the cores that 20,000 erasures a day take, each in a sweep of its own.
func (p *day30Projection) projectErasureCores() float64 {
	work := p.full.CountMeanWork()
	storage := p.projectWorkCPUSeconds(work) + (p.storageCPU.PerErasure/day30StorageNodeCount+p.sweepCPUSeconds)*projection.StorageNodeCount +
		p.probeCPUSeconds*p.full.CountFiles()
	// Every partition logs each erasure and its link tombstones.
	return erasuresPerSecond * (storage + p.otherCPU.Evaluate(work)*projection.PartitionCount/collectorCount)
}

func (p *day30Projection) projectRecordsPerCPUSecond() float64 {
	coreCount := projection.RecordsPerSecond/p.ingest.RecordsPerCPUSecond + p.projectErasureCores() + verificationCoreCount
	if !p.isBaseline {
		coreCount += locatorCoreCount + linkLookupCoreCount
	}
	return projection.RecordsPerSecond / coreCount
}

func (p *day30Projection) countFullNodeFiles() float64 {
	return p.full.CountFiles() / projection.StorageNodeCount
}

// projectReadCount returns the file reads of the lookup name. Those of an absent trace grow with the store, and the others stay.
func (p *day30Projection) projectReadCount(name string) float64 {
	reads := p.largest.reads
	probeCount := reads[absentTrace].readCount - reads[emptyQuery].readCount
	if p.isBaseline {
		probeCount *= p.full.CountFiles() / p.largest.fileCount
	} else {
		// A node has a locator run for each doubling of its files.
		growth := math.Log(p.countFullNodeFiles()) / math.Log(p.largest.fileCount/day30StorageNodeCount)
		probeCount = projection.StorageNodeCount * (probeCount/day30StorageNodeCount*growth + finalLocatorRunCount)
	}
	// The month has the reads of many windows, and the dense store those of large dictionaries.
	for _, store := range slices.Compact([]*storeResults{p.dense, p.largest}) {
		probeCount += max(store.reads[name].readCount-store.reads[absentTrace].readCount, 0)
	}
	return probeCount
}

// projectProbeSeconds returns the time that the files of a full node add to the query name, which has no match.
func (p *day30Projection) projectProbeSeconds(name string) float64 {
	seconds := max(p.largest.reads[name].cpuSeconds-p.dense.reads[emptyQuery].cpuSeconds, 0) / p.largest.fileCount * p.countFullNodeFiles()
	if p.isBaseline {
		// Its probes are reads, which run on all cores.
		return seconds / projection.StorageCoreCount
	}
	return seconds
}

// projectSearchSeconds returns the time of the slowest search of rangeName, if its CPU time
// grows with the rows and half of the storage cores share it.
func (p *day30Projection) projectSearchSeconds(rangeName string) (slowest float64) {
	for _, kind := range []string{spanSearch, errorSearch, countByService} {
		result := p.dense.reads[kind+rangeName]
		cpuSeconds := max(result.cpuSeconds-p.dense.reads[emptyQuery].cpuSeconds, 0) * p.dense.sampleFactor
		slowest = max(slowest, result.maxSeconds+cpuSeconds/(fullStorageCoreCount/2)+p.projectProbeSeconds(kind+emptyQuarter))
	}
	return slowest
}

func (p *day30Projection) projectRebuildSeconds() float64 {
	receiverRate := min(p.dense.rebuildBytesPerSecond, maxRebuildBytesPerSecond)
	if p.isBaseline {
		// Each replica of the node goes to one receiver.
		return projection.StorageNodeBytes / (receiverRate * projection.PartitionCount * projection.CopyCount / projection.StorageNodeCount)
	}
	if p.config.RebuildMegabytesPerSecond > 0 {
		receiverRate = p.config.RebuildMegabytesPerSecond * 1e6
	}
	// The receivers are the partners of the partners.
	return projection.StorageNodeBytes / min(2*partnerCount*receiverRate, partnerCount*sourceBytesPerSecond) / rebuildEfficiency
}

// scaleToFullNode returns value, which a storage node of the month has, for a full one.
func (p *day30Projection) scaleToFullNode(value float64) float64 {
	if p.isBaseline {
		return math.NaN()
	}
	return value * p.countFullNodeFiles() / (p.month.fileCount / day30StorageNodeCount)
}

// projectRestartSeconds assumes that the CPU time of a restart is serial, and grows with the files.
func (p *day30Projection) projectRestartSeconds() float64 {
	return p.largest.restart.seconds + p.scaleToFullNode(p.largest.restart.cpuSeconds)
}

// projectNodeMemoryBytes assumes that the whole heap of an idle node grows with its files, and that the collector doubles it.
func (p *day30Projection) projectNodeMemoryBytes() float64 {
	return max(p.ingestMemory, p.dense.peakResidentBytes) + 2*(p.scaleToFullNode(p.largest.heapBytes)+linkFilterBytes)
}
