package test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/test/harness"
)

// runLoadTool runs tombline-load with arguments and --json, decodes its output into report and returns it.
func runLoadTool(t *testing.T, report any, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline-load"), append(arguments, "--json")...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, report)
	}
	if err != nil {
		t.Fatalf("tombline-load %s: %v\n%s%s", arguments[0], err, &stderr, output)
	}
	return output
}

func TestPhonesReplayAcrossErasures(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	var report load.PhonesReport
	runLoadTool(t, &report, append(strings.Fields(`phones --seed 1 --phones 24 --processes 2 --online-batches 3 --offline-batches 4
		--erase-fraction 0.25 --retry-fraction 0.5 --late-retry-delay 0s --crash-probability 0.03 --tombstones 20000 --routing direct`),
		"--cluster-file", cluster.DescriptionPath(), "--dir", t.TempDir())...)
	if report.ErasedRiderCount != 12 || report.CrashCount == 0 || report.RetryAcrossErasureCount == 0 || report.DroppedRecordCount == 0 || report.StoredRecordCount != 12*14*10 {
		t.Fatalf("report = %+v, expected 12 erased riders, crashes, retries across an erasure, drops, and 1,680 stored records", report)
	}
}

func TestServicesVerifiesItsRunAndMerges(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	var report load.ServicesReport
	output := runLoadTool(t, &report, append(strings.Fields(`services --seed 1 --records 20000 --rate 8000 --batch-size 100 --profile rich --protocol grpc --gzip
		--routing direct --erasure-rate 4 --probe-rate 2 --lookup-rate 4 --search-rate 3 --settle-time 0s`), "--cluster-file", cluster.DescriptionPath())...)
	if !report.Verified || report.RecordCount+report.PointCount+report.DroppedCount != 20000 || (runtime.GOOS == "linux" && report.RecordsPerCPUSecond <= 0) {
		t.Fatalf("report = %s, expected a verified run of 20,000 records with its CPU time", output)
	}
	path := filepath.Join(t.TempDir(), "report.json")
	if err := os.WriteFile(path, output, 0o600); err != nil {
		t.Fatal(err)
	}
	var merged load.ServicesReport
	runLoadTool(t, &merged, "merge", path, path)
	if merged.RecordCount != 2*report.RecordCount || merged.Latencies["ack"].P99 != report.Latencies["ack"].P99 {
		t.Fatalf("merged report = %+v, expected twice %d records and the same percentiles", merged, report.RecordCount)
	}
}

func TestDay30BenchmarkProjectsEveryTarget(t *testing.T) {
	harness.SkipUnlessSlow(t)
	if runtime.GOOS != "linux" {
		t.Skip("the benchmark reads /proc")
	}
	t.Parallel()
	basePort := harness.ReservePorts(t, 180)
	command := exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline-load"), "day30", "--quick", "--cpus", "", "--cpus", "", "--cpus", "",
		"--tombline", harness.GetBinary(t, "tombline"), "--dir", t.TempDir(), "--base-port", strconv.Itoa(basePort))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("tombline-load day30: %v\n%s%s", err, &stderr, output)
	}
	for _, name := range []string{"20,000 erasures a day", "Cold reads of an absent trace", "Rebuild of 25 TB", "Restart until", "Month: changed files"} {
		if !regexp.MustCompile(`\| ` + name + `[^|]* \| \**[0-9]`).Match(output) {
			t.Errorf("the report has no value for %q:\n%s", name, output)
		}
	}
}
