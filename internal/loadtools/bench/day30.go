package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/projection"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// Day30Config configures RunDay30. Of Config it uses the two tombline programs, Directory,
// CPUSets, BasePort, TimeScale and Progress. Baseline is a release that does not regroup.
type Day30Config struct {
	Config
	// Variants are elements of ListDay30Variants.
	Variants []string
	// The dense store is one block with an hour of DenseRiderCount riders.
	DenseRiderCount int
	// The compressed month retains MonthWindowCount windows, each of WindowPeriod in real time.
	MonthWindowCount int
	WindowPeriod     time.Duration
	// SampleCount is the length of a series of erasures.
	SampleCount int
	// RebuildMegabytesPerSecond replaces the measured rate of one receiver, unless it is 0.
	RebuildMegabytesPerSecond float64
}

const (
	// lateVariant is the scattered model with device and session IDs and 1% late links.
	lateVariant = "late"
	// With monthServiceCount services, a small block has as few dictionary entries for each row as a full one.
	monthServiceCount = 3
	// With two nodes, a window that opens with a small round keeps its one shard.
	day30StorageNodeCount = 2
	minDayWindowCount     = 4
	coresPerCPUSet        = 4
)

// ListDay30Variants returns the names of the workloads of RunDay30.
func ListDay30Variants() []string {
	return []string{string(workload.Scattered), string(workload.Rides), lateVariant}
}

// day30Column holds the measurements of one program under one workload. Each part stays nil if its scenario fails.
type day30Column struct {
	config     *Day30Config
	variant    string
	isBaseline bool

	ingest       *load.ServicesReport
	ingestMemory float64
	// day has a fifteenth of the windows of month.
	dense, day, month *storeResults
}

func (d *day30Column) getName() string {
	if d.isBaseline {
		return "baseline " + d.variant
	}
	return d.variant
}

// newWorkloadConfig returns the workload of all 9 million riders.
func (d *day30Column) newWorkloadConfig() workload.Config {
	config := workload.Config{Seed: platform.RandomUint64(), RiderModel: workload.RiderModel(d.variant), Traits: workload.RealisticTraits, ReplayFraction: 0.02}
	if d.variant == lateVariant {
		config.RiderModel, config.DeviceAndSessionIDs, config.LateRootFraction = workload.Scattered, true, 0.01
	}
	return config
}

// newClusterOptions returns a cluster with separate storage nodes. The baseline does not know the settings of regrouping.
func (d *day30Column) newClusterOptions(settings ...string) clusterOptions {
	settings = slices.DeleteFunc(settings, func(setting string) bool { return d.isBaseline && strings.HasPrefix(setting, "regroup_") })
	return clusterOptions{isBaseline: d.isBaseline, storageNodeCount: day30StorageNodeCount, configuration: strings.Join(settings, "\n")}
}

func (c *Day30Config) validate() error {
	switch {
	case len(c.Variants) == 0 || slices.ContainsFunc(c.Variants, func(name string) bool { return !slices.Contains(ListDay30Variants(), name) }):
		return fmt.Errorf("the workloads are %v, expected some of %v", c.Variants, ListDay30Variants())
	case c.SampleCount < 2 || c.DenseRiderCount < 16*c.SampleCount:
		return fmt.Errorf("sample count is %d, expected at least 2 and at most a sixteenth of the %d dense riders", c.SampleCount, c.DenseRiderCount)
	case c.MonthWindowCount < minDayWindowCount:
		return fmt.Errorf("the month has %d windows, expected at least %d", c.MonthWindowCount, minDayWindowCount)
	case c.WindowPeriod <= 0 || !(c.TimeScale > 0) || c.RebuildMegabytesPerSecond < 0:
		return errors.New("the window period and the time scale must be positive, and the rebuild rate must not be negative")
	}
	return nil
}

// RunDay30 returns what it measured, also if a scenario failed.
func RunDay30(ctx context.Context, config Day30Config) (*Day30Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if len(config.CPUSets) == 0 {
		var err error
		if config.CPUSets, err = divideCPUs(); err != nil {
			return nil, err
		}
	}
	config.portStride = portsPerNode * (collectorCount + day30StorageNodeCount + 1)
	var columns []*day30Column
	for _, isBaseline := range []bool{false, true} {
		for _, variant := range config.Variants {
			if !isBaseline || config.Baseline != "" && variant != lateVariant {
				columns = append(columns, &day30Column{config: &config, variant: variant, isBaseline: isBaseline})
			}
		}
	}
	// The longest scenarios start first.
	var months, denseStores, loads, days []scenario
	for _, d := range columns {
		denseStores, loads = append(denseStores, scenario{"dense, " + d.getName(), d.measureDenseStore}), append(loads, scenario{"ingest, " + d.getName(), d.measureIngest})
		if !d.isBaseline {
			months, days = append(months, scenario{"month, " + d.getName(), d.measureMonth}), append(days, scenario{"two days, " + d.getName(), d.measureDay})
		}
	}
	_, err := runScenarios(ctx, config.Config, slices.Concat(months, denseStores, loads, days))
	return newDay30Report(columns), err
}

// measureIngest sends the traffic of all riders from stock clients, at the peak rate.
func (d *day30Column) measureIngest(r *runner, ctx context.Context) error { //nolint:revive // It has the signature of scenario.run.
	config := newLoad(0, r.scaleSeconds(40))
	config.Workload, config.Target.Gzip, config.Target.GRPCAddresses = d.newWorkloadConfig(), true, []string{}
	config.Workload.MaxLateRootDelay, config.SettleTime = config.Duration/2, min(config.SettleTime, config.Duration)
	// The expected counts assume that linked records are erased.
	if config.SkipCounts = d.isBaseline; !d.isBaseline {
		config.ErasedFraction = workload.DefaultErasedFraction
	}
	// At this rate, rounds of 5 s give runs of the size that rounds of 30 s give the full cluster.
	options := d.newClusterOptions("regroup_interval: 5s", "regroup_delay: 5s")
	options.storageNodeCount = 0
	return r.useCluster(ctx, options, func(c *cluster) error {
		report, err := c.measureLoad(ctx, config)
		if err != nil {
			return err
		}
		r.printProgress("%s records/s, %s records/CPU-s", formatNumber(report.RecordsPerSecond), formatNumber(report.RecordsPerCPUSecond))
		if d.ingestMemory, err = readPeakResidentBytes(c.listPIDs()); err == nil {
			d.ingest = report
		}
		return err
	})
}

// storeResults holds the measurements on one loaded store.
type storeResults struct {
	// fileCount counts the segments of all storage nodes.
	fileCount float64
	// erasures holds the single erasures, and absentErasures those of people without records.
	erasures, absentErasures []erasureResult
	// bursts and, except in the month, hottest are measured after the links have expired.
	bursts                []erasureResult
	hottest, discovery    erasureResult
	reads                 map[string]readResult
	restart               restartResult
	rebuildBytesPerSecond float64
	// peakResidentBytes and heapBytes are the largest of a storage node.
	peakResidentBytes, heapBytes float64
	// sampleFactor is the ratio of the full record rate to that of the store.
	sampleFactor float64
}

// measureDenseStore measures unit costs and searches on a block of full density.
func (d *day30Column) measureDenseStore(r *runner, ctx context.Context) error { //nolint:revive // It has the signature of scenario.run.
	s := newStoreRun(r, d, newHistory(d.newWorkloadConfig(), d.config.DenseRiderCount, 1))
	// Rounds of a second give runs of the size that rounds of 30 s give the full cluster.
	settings := []string{"regroup_interval: 1s", "regroup_delay: 500ms"}
	if !d.isBaseline {
		settings = append(settings, "cut_interval: 500ms")
	}
	return s.run(ctx, d.newClusterOptions(settings...), &d.dense,
		s.loadDenseStore, s.measureLastHour, s.closeWindow, s.addLocatorWindows, s.settle, s.measureLookups, s.measureOlderSearches,
		s.measureSingleErasures, s.measureDiscovery, s.measureErasuresWithoutLinks, s.measureBursts, s.measureHottestRider,
		s.measureRestart, s.measureRebuild, s.verifyCounts)
}

// newCompressedRun returns the run and the cluster of a store that gets windowCount windows, and retains at most those of the month.
func (d *day30Column) newCompressedRun(r *runner, windowCount int) (*storeRun, clusterOptions) {
	config := d.newWorkloadConfig()
	// The blocks have spans of next year, as at the full size.
	config.ActiveServiceCount, config.FastClockRider = monthServiceCount, 2
	// Two series of erasures leave some riders.
	h := newHistory(config, 2*d.config.SampleCount+7, windowCount)
	retention := time.Duration(d.config.MonthWindowCount) * d.config.WindowPeriod
	return newStoreRun(r, d, h), d.newClusterOptions("regroup_interval: 1h", "cut_interval: 5s",
		fmt.Sprint("retention: ", retention), fmt.Sprint("link_horizon: ", d.getMonthHorizon()))
}

// measureDay measures the unit costs of the small blocks of the month.
func (d *day30Column) measureDay(r *runner, ctx context.Context) error { //nolint:revive // It has the signature of scenario.run.
	s, options := d.newCompressedRun(r, max(d.config.MonthWindowCount/15, minDayWindowCount))
	return s.run(ctx, options, &d.day, s.loadMonth, s.settle, s.measureSingleErasures, s.measureErasuresWithoutLinks, s.measureHottestRider, s.verifyCounts)
}

// measureMonth measures what grows with the age of a store.
func (d *day30Column) measureMonth(r *runner, ctx context.Context) error { //nolint:revive // It has the signature of scenario.run.
	s, options := d.newCompressedRun(r, d.config.MonthWindowCount+max(d.config.MonthWindowCount/20, 10))
	return s.run(ctx, options, &d.month, s.loadMonth, s.settle, s.measureLookups, s.measureOlderSearches, s.measureSingleErasures, s.measureHottestRider, s.measureRestart, s.verifyCounts)
}

func (d *day30Column) getMonthHorizon() time.Duration {
	return projection.LinkHorizonWindowCount * d.config.WindowPeriod
}

// divideCPUs returns lists of coresPerCPUSet CPUs that cover three quarters of those that this process may use.
func divideCPUs() (sets []string, err error) {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	for first := 0; first+coresPerCPUSet <= len(cpus)*3/4; first += coresPerCPUSet {
		sets = append(sets, fmt.Sprintf("%d,%d,%d,%d", cpus[first], cpus[first+1], cpus[first+2], cpus[first+3]))
	}
	return sets, nil
}
