// Package bench is the benchmark suite. It starts "tombline dev" clusters and the
// peers on loopback, drives them with package load, and compares the results with
// the targets.
//
// A wrong answer from any store is an error of its scenario. Stores that are
// compared run alternately, on the same CPUs and from the same seed. Every process
// that a scenario starts has ended when the scenario returns.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// Config configures Run.
type Config struct {
	// Tombline is the path of the program under test. The other programs are optional.
	Tombline, Baseline, VictoriaTraces, VictoriaLogs, Prometheus string
	// Directory holds the temporary data directories.
	Directory string
	// PeerDatasetDirectory, if set, keeps the peers' copy of the query data sets for later runs, and Tombline's copy of the on-call data set.
	PeerDatasetDirectory string
	// Each element of CPUSets is a CPU list for taskset, on which one scenario runs
	// at a time. Without any, one scenario runs at a time and is not pinned.
	CPUSets []string
	// Each CPU set uses portsPerCPUSet ports from BasePort on.
	BasePort int
	// portStride, unless 0, replaces portsPerCPUSet.
	portStride int
	// Scenarios are elements of ListScenarios. Empty selects all.
	Scenarios   []string
	RepeatCount int
	// TimeScale multiplies the duration of every load.
	TimeScale float64
	// RecordCount is the spans and log records of the query data set.
	RecordCount    int
	TombstoneCount int
	// QueryPattern is a regular expression that selects the on-call queries by name.
	QueryPattern string
	// SkipErasures leaves the erasures out of the phone and overload scenarios, so that Tombline may be a release without links.
	SkipErasures bool
	// Progress receives a line for each measurement.
	Progress io.Writer
}

const portsPerCPUSet = 200

type scenario struct {
	name string
	run  func(*runner, context.Context) error
}

func listScenarios() []scenario {
	return []scenario{
		newIngestScenario("ingest", "lean", workload.Lean, workload.DefaultMix),
		{"queries", (*runner).measureQueries},
		{"last-hour", (*runner).measureLastHour},
		newReadsScenario("reads", readState{}),
		newReadsScenario("reads-cold", readState{suffix: ", cold", isCold: true}),
		newReadsScenario("reads-open", readState{suffix: ", open window", isOpen: true}),
		newReadsScenario("reads-ingest", readState{suffix: ", under ingest", hasIngest: true}),
		{"tombstones", (*runner).measureTombstones},
		newIngestScenario("rich", "rich", workload.Rich, workload.DefaultMix),
		newIngestScenario("logs", "mostly logs", workload.Lean, workload.Mix{Spans: 19, Logs: 81, Points: 10}),
		{"batches", (*runner).measureBatchShapes},
		{"phones", (*runner).measurePhones},
		newTLSPhoneScenario("phones-tls", "TLS connections that stay open", load.ConnectionReuse),
		newTLSPhoneScenario("phones-new", "a full TLS handshake each", load.ConnectionNew),
		newTLSPhoneScenario("phones-resume", "a new connection with a session ticket each", load.ConnectionResume),
		{"overload-http", (*runner).measureHTTPOverload},
		{"overload-grpc", (*runner).measureGRPCOverload},
		{"fairness", (*runner).measureFairness},
		{"replay-storm", (*runner).measureReplayStorm},
		{"latency", (*runner).measureLatency},
		{"scrub", (*runner).measureScrub},
		{"spill", (*runner).measureSpill},
		{"failover", (*runner).measureFailover},
	}
}

// ListScenarios returns the names of the scenarios in the order in which they start.
func ListScenarios() []string {
	var names []string
	for _, s := range listScenarios() {
		names = append(names, s.name)
	}
	return names
}

func (c *Config) validate() error {
	for _, name := range c.Scenarios {
		if !slices.Contains(ListScenarios(), name) {
			return fmt.Errorf("scenario %q is unknown, expected one of %v", name, ListScenarios())
		}
	}
	if _, err := regexp.Compile(c.QueryPattern); err != nil {
		return fmt.Errorf("the query pattern is invalid: %w", err)
	}
	switch {
	case (c.VictoriaTraces == "") != (c.VictoriaLogs == ""):
		return errors.New("expected both VictoriaTraces and VictoriaLogs, or neither")
	case c.RepeatCount < 1 || !(c.TimeScale > 0) || c.TombstoneCount < 1:
		return fmt.Errorf("repeat count %d, time scale %v and tombstone count %d must be positive", c.RepeatCount, c.TimeScale, c.TombstoneCount)
	case c.RecordCount < minRecordCount:
		return fmt.Errorf("record count is %d, expected at least %d", c.RecordCount, minRecordCount)
	}
	return nil
}

// runner is the state of one scenario.
type runner struct {
	config    *Config
	scenario  string
	cpus      string
	basePort  int
	directory string
	table     Table
}

// Run returns what it measured, also if a scenario failed.
func Run(ctx context.Context, config Config) (*Table, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	scenarios := slices.DeleteFunc(listScenarios(), func(s scenario) bool {
		return len(config.Scenarios) > 0 && !slices.Contains(config.Scenarios, s.name)
	})
	return runScenarios(ctx, config, scenarios)
}

// runScenarios starts scenarios in order, each on the next free CPU set.
func runScenarios(ctx context.Context, config Config, scenarios []scenario) (*Table, error) {
	if len(config.CPUSets) == 0 {
		config.CPUSets = []string{""}
	}
	freeSets := make(chan int, len(config.CPUSets))
	for index := range config.CPUSets {
		freeSets <- index
	}
	runners, errs := make([]runner, len(scenarios)), make([]error, len(scenarios))
	var group sync.WaitGroup
	for index, s := range scenarios {
		setIndex := <-freeSets
		if ctx.Err() != nil {
			break
		}
		runners[index] = runner{config: &config, scenario: s.name, cpus: config.CPUSets[setIndex], basePort: config.BasePort + setIndex*cmp.Or(config.portStride, portsPerCPUSet)}
		group.Go(func() {
			if err := runners[index].runScenario(ctx, s); err != nil {
				errs[index] = fmt.Errorf("scenario %s: %w", s.name, err)
				runners[index].printProgress("failed: %v", err)
			}
			freeSets <- setIndex
		})
	}
	group.Wait()
	table := &Table{}
	for index := range runners {
		table.rows = append(table.rows, runners[index].table.rows...)
	}
	return table, errors.Join(append(errs, ctx.Err())...)
}

func (r *runner) runScenario(ctx context.Context, s scenario) (err error) {
	if r.directory, err = os.MkdirTemp(r.config.Directory, "tombline-bench-"); err != nil {
		return err
	}
	return errors.Join(s.run(r, ctx), os.RemoveAll(r.directory))
}

func (r *runner) hasPeers() bool { return r.config.VictoriaTraces != "" }

func (r *runner) scaleSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * r.config.TimeScale * float64(time.Second))
}

func (r *runner) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.config.Progress, "%s %s: %s\n", time.Now().Format(time.TimeOnly), r.scenario, fmt.Sprintf(format, arguments...))
}

// addValue records one measurement of Tombline.
func (r *runner) addValue(m metric, value float64) {
	r.printProgress("%s: %s %s", m.name, formatNumber(value), m.unit)
	row := r.table.getRow(m)
	row.values = append(row.values, value)
}

// addReference records one measurement of what m compares Tombline with.
func (r *runner) addReference(m metric, value float64) {
	r.printProgress("%s (%s): %s %s", m.name, m.reference, formatNumber(value), m.unit)
	row := r.table.getRow(m)
	row.references = append(row.references, value)
}
