package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// clockTicksPerSecond is USER_HZ, which Linux fixes at 100.
	clockTicksPerSecond = 100
	// quietPeriod spans two heartbeats, so that each node has reported within it.
	quietPeriod = 2 * time.Second
	// statusDelayPerNode slows the polls of the cluster status, whose cost to the
	// controller grows with the nodes, as does the number of generators.
	statusDelayPerNode = 10 * time.Millisecond
)

// ReadProcessCPUSeconds returns the user and system time of the local process pid.
func ReadProcessCPUSeconds(pid int) (float64, error) {
	path := fmt.Sprintf("/proc/%d/stat", pid)
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	// The command name may hold spaces. utime and stime are the 12th and 13th fields after it.
	fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:])
	if len(fields) < 13 {
		return 0, fmt.Errorf("%s has %d fields after the command name, expected at least 13", path, len(fields))
	}
	seconds := 0.0
	for _, field := range fields[11:13] {
		tickCount, err := strconv.ParseUint(string(field), 10, 64)
		if err != nil {
			return 0, fmt.Errorf("parse %s: %w", path, err)
		}
		seconds += float64(tickCount) / clockTicksPerSecond
	}
	return seconds, nil
}

// usage is the resources that the servers have used since they started.
type usage struct {
	// cpuSeconds is keyed by process ID or node name.
	cpuSeconds  map[string]float64
	storedBytes int64
}

// readUsage prefers the configured PIDs to the figures that the nodes report.
func (r *servicesRun) readUsage(ctx context.Context) (usage, error) {
	result := usage{cpuSeconds: map[string]float64{}}
	for _, pid := range r.config.PIDs {
		if seconds, err := ReadProcessCPUSeconds(pid); err == nil {
			result.cpuSeconds[strconv.Itoa(pid)] = seconds
		}
	}
	if !r.hasClusterAPI {
		return result, nil
	}
	cluster, err := r.connection.getCluster(ctx)
	if err != nil {
		return result, fmt.Errorf("read the cluster status: %w", err)
	}
	for _, node := range cluster.Nodes {
		result.storedBytes += node.StoredBytes
		if len(r.config.PIDs) == 0 && node.State == "up" {
			result.cpuSeconds[node.Name] = node.CPUSeconds
		}
	}
	return result, nil
}

// recordUsage reports the difference of two readings. CPU time stays unknown
// unless every process is in both, because a partial sum would overstate the efficiency.
func (r *servicesRun) recordUsage(before, after usage) {
	r.report.StoredBytes = after.storedBytes - before.storedBytes
	total := 0.0
	isComplete := len(before.cpuSeconds) == len(after.cpuSeconds) && len(before.cpuSeconds) >= max(len(r.config.PIDs), 1)
	for process, start := range before.cpuSeconds {
		end, found := after.cpuSeconds[process]
		isComplete = isComplete && found && end >= start
		total += end - start
	}
	if isComplete {
		r.report.ServerCPUSeconds = total
	} else {
		r.addWarning("server CPU time is unknown: a process ended or restarted, or neither process IDs nor the cluster API are available")
	}
}

// requestCompaction starts the remaining passes. A release without that request has none that it defers.
func (r *servicesRun) requestCompaction(ctx context.Context) {
	_, err := call(ctx, r.connection, func(ctx context.Context, node *client.Client) (struct{}, error) {
		return struct{}{}, node.RequestCompaction(ctx)
	})
	if response, isResponse := errors.AsType[*client.APIError](err); err != nil && (!isResponse || response.StatusCode != http.StatusNotFound) {
		r.addWarning("the request for compaction has failed, so the cluster settles by itself: %v", err)
	}
}

// waitUntilSettled waits for SettleTime, requests a compaction, and waits until no node
// has had spill or pending compaction for quietPeriod.
func (r *servicesRun) waitUntilSettled(ctx context.Context) error {
	if err := platform.Sleep(ctx, r.config.SettleTime); err != nil || !r.hasClusterAPI {
		return err
	}
	r.requestCompaction(ctx)
	lastBusy := time.Now()
	isSettled, err := r.connection.waitUntil(ctx, func() (bool, error) {
		cluster, err := r.connection.getCluster(ctx)
		if err != nil {
			return false, fmt.Errorf("read the cluster status: %w", err)
		}
		extraDelay := time.Duration(len(cluster.Nodes)) * statusDelayPerNode
		for _, node := range cluster.Nodes {
			if node.State == "up" && node.SpillBytes+node.PendingCompactionBytes > 0 {
				lastBusy = time.Now()
			}
		}
		if time.Since(lastBusy) >= quietPeriod+2*extraDelay {
			return true, nil
		}
		return false, platform.Sleep(ctx, extraDelay)
	})
	if err == nil && !isSettled {
		r.addWarning("spill or compaction was still pending after %v, so server CPU time is too low", r.connection.timeout)
	}
	return err
}
