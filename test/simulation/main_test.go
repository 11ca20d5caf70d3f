// Package simulation runs random seeds and fixed scenarios on the simulator.
// The name of each scenario file starts with the guarantee that it checks.
package simulation

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/simulator"
	"github.com/torvik/tombline/test/harness"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount    = flag.Uint64("seed-count", 0, "number of seeds of TestSeeds (default 4, or 16 with -slow)")
	logDirectory = flag.String("log-directory", "", "existing directory that keeps the event log of each failed seed")
	scenarioName = flag.String("scenario", "", "name of a scenario of TestRegressions that replaces the random faults")
	workerLog    = flag.String("worker-log", "", "run -first-seed in this process and write its event log to this file")
)

const (
	// hangTimeout is the real time after which a seed counts as deadlocked.
	hangTimeout       = 2 * time.Minute
	printedEventCount = 100
	totalsPrefix      = "totals: "
)

// outlinePattern matches the events that are printed from the whole log of a failed seed.
var outlinePattern = regexp.MustCompile(`^ *[0-9.]+ (operation|fault)|msg="(replica changed|leadership changed|recovered a partition)"`)

// TestSeeds runs each seed in a process of its own. That ties a panic to its seed,
// and the pooled Parquet decoders hold channels, which cannot move between bubbles.
func TestSeeds(t *testing.T) {
	if *workerLog != "" {
		runWorker(t)
		return
	}
	var totalsMutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("%9d  %s", totals[name], name)
		}
	})
	defaultCount := uint64(4)
	if harness.IsSlowRun() {
		defaultCount = 16
	}
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, defaultCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			seedTotals := runSeedProcess(t, seed, *scenarioName)
			totalsMutex.Lock()
			defer totalsMutex.Unlock()
			for name, count := range seedTotals {
				totals[name] += count
			}
		})
	}
}

func runWorker(t *testing.T) {
	eventLog, err := os.Create(*workerLog)
	if err != nil {
		t.Fatal(err)
	}
	defer eventLog.Close()
	synctest.Test(t, func(t *testing.T) {
		totals, _ := json.Marshal(simulator.RunSeed(t, *firstSeed, scenarios[*scenarioName], eventLog)) // A map of numbers always encodes.
		fmt.Printf("%s%s\n", totalsPrefix, totals)
	})
}

func runSeedProcess(t *testing.T, seed uint64, scenarioName string) (totals map[string]int) {
	logFile, err := os.CreateTemp(cmp.Or(*logDirectory, t.TempDir()), fmt.Sprintf("seed-%d-*.log", seed))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestSeeds$", "-test.timeout="+hangTimeout.String(),
		fmt.Sprint("-first-seed=", seed), "-scenario="+scenarioName, "-worker-log="+logFile.Name())
	// One thread is cheapest. Every fourth seed has two, for races between goroutines that never block.
	command.Env = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMAXPROCS=", 1+seed%4/3))
	output, err := command.CombinedOutput()
	if err != nil {
		events, _ := os.ReadFile(logFile.Name()) // The failure is reported also without them.
		expectKnownIssue(t, scenarioName, string(events))
		lines := strings.SplitAfter(string(events), "\n")
		lastStart := max(0, len(lines)-printedEventCount)
		outline := slices.DeleteFunc(slices.Clone(lines[:lastStart]), func(line string) bool { return !outlinePattern.MatchString(line) })
		t.Fatalf("seed %d fails: %v\n%s\nthe faults and replica changes of %s:\n%s\nits end:\n%s\nrepeat with: go test ./test/simulation -run TestSeeds -first-seed %d -scenario %q -seed-count 1 -count 20",
			seed, err, output, filepath.Base(logFile.Name()), strings.Join(outline, ""), strings.Join(lines[lastStart:], ""), seed, scenarioName)
	}
	_, encoded, _ := strings.Cut(string(output), totalsPrefix)
	if err := json.NewDecoder(strings.NewReader(encoded)).Decode(&totals); err != nil {
		t.Fatalf("decode the totals of seed %d: %v", seed, err)
	}
	totals["CPU milliseconds"] = int((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Milliseconds())
	if err := os.Remove(logFile.Name()); err != nil {
		t.Error(err)
	}
	return totals
}
