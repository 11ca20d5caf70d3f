package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/projection"
)

// maxPredictionError is the relative error within which the model is trusted.
const maxPredictionError = 0.25

// Day30Report holds the results of RunDay30.
type Day30Report struct {
	// columns lacks those with a failed scenario.
	columns []*day30Projection
}

func newDay30Report(columns []*day30Column) *Day30Report {
	report := &Day30Report{}
	for _, d := range columns {
		if p := newDay30Projection(d); p != nil {
			report.columns = append(report.columns, p)
		}
	}
	return report
}

// figure is one row of the report. getValue returns NaN for a column without it.
type figure struct {
	name     string
	getValue func(*day30Projection) float64
	// limit, unless it is 0, is the target. lateLimit replaces it for lateVariant.
	limit, lateLimit float64
	isHigherBetter   bool
}

func (r *Day30Report) listTargets() []figure {
	const minute, hour = 60, 3600
	figures := []figure{
		{name: "All CPU on day 30, records/CPU-s*", getValue: (*day30Projection).projectRecordsPerCPUSecond, limit: 180e3, isHigherBetter: true},
		{name: "20,000 erasures a day, cores*", getValue: (*day30Projection).projectErasureCores, limit: 3, lateLimit: 6},
		{name: "The same if no two files shared a sweep*", getValue: func(p *day30Projection) float64 {
			return p.projectErasureCores() + erasuresPerSecond*p.correction*p.sweepCPUSeconds*p.full.CountMeanWork().FileCount
		}},
		{name: "Erasure p99 at full load, s*", limit: 60, getValue: (*day30Projection).projectErasureP99Seconds},
		{name: "20,000 erasures at once, min*", limit: 60, getValue: func(p *day30Projection) float64 {
			return p.projectSeconds(p.projectBurstCost()) / minute
		}},
		{name: "The hottest rider, min*", limit: 5, getValue: func(p *day30Projection) float64 {
			return p.projectSeconds(p.projectHottestCost()) / minute
		}},
	}
	for _, name := range []string{presentTrace, absentTrace, presentRider, absentRider} {
		figures = append(figures,
			figure{name: "Cold reads of " + name + "*", limit: 500, getValue: func(p *day30Projection) float64 { return p.projectReadCount(name) }},
			figure{name: "Cold p99 of " + name + ", ms*", limit: 300, getValue: func(p *day30Projection) float64 {
				return 1e3 * (max(p.largest.reads[name].maxSeconds, p.dense.reads[name].maxSeconds) + p.projectProbeSeconds(absentTrace))
			}})
	}
	for index, rangeName := range []string{lastHour, olderQuarter, olderHour} {
		for _, kind := range []string{spanSearch, errorSearch, countByService} {
			figures = append(figures, figure{name: "CPU over the baseline's, " + kind + rangeName, limit: []float64{1, 5, 3}[index], getValue: func(p *day30Projection) float64 {
				return r.compareWithBaseline(p, func(column *day30Projection) float64 { return column.dense.reads[kind+rangeName].cpuSeconds })
			}})
		}
	}
	for _, rangeName := range []string{olderQuarter, olderHour} {
		figures = append(figures, figure{name: "Slowest search or count, " + rangeName + ", s*", limit: 3, getValue: func(p *day30Projection) float64 {
			return p.projectSearchSeconds(rangeName)
		}})
	}
	return append(figures,
		figure{name: "Rebuild of 25 TB, h*", limit: 8, getValue: func(p *day30Projection) float64 { return p.projectRebuildSeconds() / hour }},
		figure{name: "Restart until an erasure completes, s*", limit: 30, getValue: (*day30Projection).projectRestartSeconds},
		figure{name: "Memory of a storage node, GiB a core*", limit: 2, getValue: func(p *day30Projection) float64 {
			return p.projectNodeMemoryBytes() / projection.StorageCoreCount / (1 << 30)
		}})
}

func (p *day30Projection) getErasureP99Seconds() float64 {
	if latencies := p.ingest.Latencies[load.LatencyErasure]; latencies != nil {
		return latencies.P99 / 1e3
	}
	return math.NaN()
}

func (r *Day30Report) compareWithBaseline(p *day30Projection, getValue func(*day30Projection) float64) float64 {
	index := slices.IndexFunc(r.columns, func(other *day30Projection) bool { return other.isBaseline && other.variant == p.variant })
	if index < 0 || p.isBaseline {
		return math.NaN()
	}
	return getValue(p) / getValue(r.columns[index])
}

// evaluateScrub returns the cost of removing rowCount rows from one file.
func evaluateScrub(costs projection.Costs, rowCount float64) float64 {
	return costs.Evaluate(projection.Work{FileCount: 1, RowCount: rowCount, RootSum: math.Sqrt(rowCount)}) - costs.PerErasure
}

func listInputs() []figure {
	newInput := func(name string, getValue func(*day30Projection) float64) figure {
		return figure{name: name, getValue: getValue}
	}
	return []figure{
		newInput("Write path, records/CPU-s", func(p *day30Projection) float64 { return p.ingest.RecordsPerCPUSecond }),
		newInput("Erasure p99 at full load, s", (*day30Projection).getErasureP99Seconds),
		newInput("Scrub CPU for 10 rows of a file, ms", func(p *day30Projection) float64 { return evaluateScrub(p.storageCPU, 10) * 1e3 }),
		newInput("Scrub CPU for 1,000 rows of a file, ms", func(p *day30Projection) float64 { return evaluateScrub(p.storageCPU, 1000) * 1e3 }),
		newInput("Of both, shared by a sweep, ms", func(p *day30Projection) float64 { return p.sweepCPUSeconds * 1e3 }),
		newInput("Written for 1,000 rows of a file, KB", func(p *day30Projection) float64 { return evaluateScrub(p.writtenBytes, 1000) / 1e3 }),
		newInput("CPU for a discovered trace, µs", func(p *day30Projection) float64 { return (p.storageCPU.PerTrace + p.otherCPU.PerTrace) * 1e6 }),
		newInput("Probe CPU for a stored file, µs", func(p *day30Projection) float64 { return p.probeCPUSeconds * 1e6 }),
		newInput("Files of the largest store", func(p *day30Projection) float64 { return p.largest.fileCount }),
		newInput("Its restart, s", func(p *day30Projection) float64 { return p.largest.restart.seconds }),
		newInput("Rebuild rate of a receiver, MB/s", func(p *day30Projection) float64 { return p.dense.rebuildBytesPerSecond / 1e6 }),
		newInput("Peak resident size of a node, MiB", func(p *day30Projection) float64 {
			return max(p.ingestMemory, p.dense.peakResidentBytes, p.largest.peakResidentBytes) / (1 << 20)
		}),
		newInput("File copies of the mean rider*", func(p *day30Projection) float64 { return p.full.CountMeanWork().FileCount }),
		newInput("Writes of erasures, MB/s a node*", func(p *day30Projection) float64 {
			return p.writtenBytes.Evaluate(p.full.CountMeanWork()) * erasuresPerSecond / projection.StorageNodeCount / 1e6
		}),
		newInput("20,000 at once: 6 cores of each node, min*", func(p *day30Projection) float64 { return p.projectBurstCost().getTotal().getCPUSeconds() / 60 }),
		newInput("20,000 at once: a disk of 1 GB/s, min*", func(p *day30Projection) float64 { return p.projectBurstCost().getTotal().getDiskSeconds() / 60 }),
		newInput("The hottest rider: 6 cores of each node, min*", func(p *day30Projection) float64 { return p.projectHottestCost().getTotal().getCPUSeconds() / 60 }),
		newInput("The hottest rider: a disk of 1 GB/s, min*", func(p *day30Projection) float64 { return p.projectHottestCost().getTotal().getDiskSeconds() / 60 }),
		newInput("Sweeps of the largest store's hottest rider on this disk, s", func(p *day30Projection) float64 { return p.largest.hottest.sweepSeconds }),
	}
}

// comparison is a mean over erasures.
type comparison struct {
	name                string
	predicted, measured float64
}

func (c comparison) isAccurate() bool {
	return math.Abs(c.predicted-c.measured) <= maxPredictionError*c.measured
}

func (p *day30Projection) listComparisons() (comparisons []comparison) {
	add := func(name string, results []erasureResult, getValues func(index int, result erasureResult) (predicted, measured float64)) {
		mean := comparison{name: name}
		for index, result := range results {
			predicted, measured := getValues(index, result)
			mean.predicted, mean.measured = mean.predicted+predicted/float64(len(results)), mean.measured+measured/float64(len(results))
		}
		comparisons = append(comparisons, mean)
	}
	getRows := func(_ int, e erasureResult) (_, _ float64) { return e.predicted.RowCount, e.measured.RowCount }
	// Chance decides much of what one rider sends in an hour, so the dense store checks counts and costs separately.
	add("Dense store: rows of a request", slices.Concat([]erasureResult{p.dense.hottest}, p.dense.bursts, p.dense.erasures), getRows)
	var halves [2]storeResults
	for index, result := range p.dense.erasures {
		halves[index%2].absentErasures, halves[index%2].erasures = p.dense.absentErasures, append(halves[index%2].erasures, result)
	}
	costs := [...]unitCosts{fitUnitCosts(&halves[1]), fitUnitCosts(&halves[0])}
	add("Dense store: CPU, fitted to the other half, ms", p.dense.erasures, func(index int, e erasureResult) (_, _ float64) {
		return 1e3 * costs[index%2].evaluateCPUSeconds(e.measured), 1e3 * e.cpuSeconds
	})
	if !p.isBaseline {
		add("Month: changed files", p.month.erasures, func(_ int, e erasureResult) (_, _ float64) { return e.predicted.FileCount, e.measured.FileCount })
		add("Month: rows", p.month.erasures, getRows)
		add("Month: link tombstones", p.month.erasures, func(_ int, e erasureResult) (_, _ float64) { return e.predicted.TraceCount, e.measured.TraceCount })
		getCPU := func(_ int, e erasureResult) (_, _ float64) {
			return 1e3 * p.predictMonthCPUSeconds(e), 1e3 * e.cpuSeconds
		}
		add("Month: CPU, ms", p.month.erasures, getCPU)
		comparisons = append(comparisons, comparison{"Month: storage CPU of its hottest rider, ms", 1e3 * p.predictMonthHottestCPUSeconds(), 1e3 * p.month.hottest.storageCPUSeconds})
	}
	return comparisons
}

// CountMispredictions returns the number of predictions that are off by more than 25%.
func (r *Day30Report) CountMispredictions() (count int) {
	for _, p := range r.columns {
		for _, c := range p.listComparisons() {
			if !c.isAccurate() {
				count++
			}
		}
	}
	return count
}

func (f figure) formatCell(p *day30Projection) string {
	value, limit := f.getValue(p), f.limit
	if p.variant == lateVariant && f.lateLimit > 0 {
		limit = f.lateLimit
	}
	switch {
	case math.IsNaN(value):
		return ""
	case limit > 0 && !p.isBaseline && value != limit && (value < limit) == f.isHigherBetter:
		return "**" + formatNumber(value) + "**"
	}
	return formatNumber(value)
}

func (f figure) formatTarget() string {
	switch {
	case f.limit == 0:
		return ""
	case f.isHigherBetter:
		return "≥ " + formatNumber(f.limit)
	case f.lateLimit > 0:
		return fmt.Sprintf("≤ %s; %s %s", formatNumber(f.limit), lateVariant, formatNumber(f.lateLimit))
	}
	return "≤ " + formatNumber(f.limit)
}

// WriteMarkdown prints the targets, the inputs of the model and its predictions beside the measurements.
func (r *Day30Report) WriteMarkdown(output io.Writer) error {
	if len(r.columns) == 0 {
		return nil
	}
	var text strings.Builder
	writeRow := func(name, target string, formatCell func(*day30Projection) string) {
		text.WriteString("| " + name)
		for _, p := range r.columns {
			text.WriteString(" | " + formatCell(p))
		}
		text.WriteString(" | " + target + " |\n")
	}
	writeHeader := func(name string) {
		text.WriteString("\n")
		writeRow(name, "Target", (*day30Projection).getName)
		text.WriteString("|---|" + strings.Repeat("--:|", len(r.columns)+1) + "\n")
	}
	text.WriteString("A * marks a projection, and bold type a missed target.\n")
	for index, figures := range [][]figure{r.listTargets(), listInputs()} {
		writeHeader([]string{"Day 30", "Inputs"}[index])
		for _, f := range figures {
			writeRow(f.name, f.formatTarget(), f.formatCell)
		}
	}
	writeHeader("Predicted / measured, for one erasure")
	for index, first := range r.columns[0].listComparisons() {
		writeRow(first.name, "± 25%", func(p *day30Projection) string {
			comparisons := p.listComparisons()
			if index >= len(comparisons) {
				return ""
			}
			cell := formatNumber(comparisons[index].predicted) + " / " + formatNumber(comparisons[index].measured)
			if !comparisons[index].isAccurate() {
				return "**" + cell + "**"
			}
			return cell
		})
	}
	if count := r.CountMispredictions(); count > 0 {
		fmt.Fprintf(&text, "\n%d predictions are off by over 25%%. Do not trust the projected erasures of those columns.\n", count)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
