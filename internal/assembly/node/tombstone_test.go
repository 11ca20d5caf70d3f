package node

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// periodicMethods are called by time or for each segment, whatever the records name.
var periodicMethods = []string{"controller.heartbeat", "membership.probe", "token.revocations", "partition.poll", "partition.probe_storage", "spill.fetch", "storage.wait_for_merge", "storage.fetch"}

// countCalls returns the number of calls that the nodes have made, by method.
func (c *restorableCluster) countCalls() map[string]int {
	counts, pattern := map[string]int{}, regexp.MustCompile(`(?m)^tombline_transport_calls_total\{method="(.+)"\} (\d+)$`)
	for _, host := range restorableHosts {
		for _, match := range pattern.FindAllStringSubmatch(c.fetchMetrics(host), -1) {
			count, err := strconv.Atoi(match[2])
			require.NoError(c.t, err)
			counts[match[1]] += count
		}
	}
	return counts
}

// sendBatch sends batch with a new ingest ID. Consecutive values of index select the nodes in turn.
func (c *restorableCluster) sendBatch(index int, batch *workload.Batch) client.Ack {
	host := restorableHosts[index%len(restorableHosts)]
	sender, err := client.NewSender(client.SenderConfig{URLs: []string{"https://" + host + ":4318"}, Token: c.adminToken, HTTPClient: c.httpClient})
	require.NoError(c.t, err)
	defer sender.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	ack, err := sender.Send(ctx, client.Batch{Signal: client.Signal(batch.Signal.String()), Body: batch.Body})
	require.NoError(c.t, err)
	return ack
}

// The observation lies between two searches for late links in virtual time, whatever the speed of the machine.
func TestTombstoneCheckMakesNoRPC(t *testing.T) {
	const (
		tombstoneCount, batchCount = 30_000, 300
		// observationTime also covers the cut, the build and the transfer of the batches.
		observationTime = 4 * time.Second
		// One call for each batch that a single node leads exceeds maxPeriodicCallCount.
		maxPeriodicCallCount = 60
	)
	configure := func(c *config.Config) { c.Partitions, c.RegroupInterval = len(restorableHosts), 0 }
	runConfiguredCluster(t, configure, func(t *testing.T, c *restorableCluster) {
		load := workload.New(workload.Config{Seed: 4, BatchSize: 100})
		var erasureID string
		for first := workload.Rider(0); first < tombstoneCount; first += 1000 {
			var request client.ErasureRequest
			for rider := first; rider < first+1000; rider++ {
				request.Subjects = append(request.Subjects, client.Subject{Key: workload.RiderKey, Value: load.RiderID(rider)})
			}
			erasure, err := c.admin.FileErasure(t.Context(), request)
			require.NoError(t, err)
			erasureID = erasure.ID
		}
		c.waitForReceipt(erasureID)
		// After a restart, the tombstones come from the disk of each node.
		c.restart(c.copyDisks(), nil)
		// A local call is not counted, so a lookup on any one node must be remote for some leader.
		require.WaitUntil(t, 5*time.Minute, time.Second, "each node leads a partition", func() bool {
			description, err := c.admin.GetCluster(t.Context())
			return err == nil && !slices.ContainsFunc(restorableHosts, func(host string) bool {
				return !slices.ContainsFunc(description.Partitions, func(p client.Partition) bool { return p.Leader == host })
			})
		})
		// These batches show each node every leader.
		var batch workload.Batch
		workload.New(workload.Config{Seed: 5, BatchSize: 10}).NewGenerator(0).Next(&batch, time.Now())
		for index := range batchCount / 2 {
			c.sendBatch(index, &batch)
		}
		const passMetric = "tombline_erasure_discovery_seconds_count"
		passCount := c.readMetric(passMetric)
		require.WaitUntil(t, time.Minute, time.Second, "a search for late links has ended", func() bool { return c.readMetric(passMetric) > passCount })

		before, endTime := c.countCalls(), time.Now().Add(observationTime)
		generator, isErased := load.NewGenerator(0), func(rider workload.Rider) bool { return rider < tombstoneCount }
		var rejectedCount int64
		for index := range batchCount {
			generator.Next(&batch, time.Now())
			tally := workload.NewTally(isErased)
			tally.AddBatch(&batch)
			ack := c.sendBatch(index, &batch)
			if expected := tally.CountErased(batch.Signal, isErased); ack.RejectedCount != expected {
				t.Fatalf("%d records of batch %d were rejected, expected the %d of erased riders", ack.RejectedCount, index, expected)
			}
			rejectedCount += ack.RejectedCount
		}
		if rejectedCount < 5000 || time.Now().After(endTime) {
			t.Fatalf("%d records were rejected with %v left, expected at least 5,000 within %v", rejectedCount, time.Until(endTime), observationTime)
		}
		time.Sleep(time.Until(endTime))
		after := c.countCalls()
		if after["partition.append"] == before["partition.append"] {
			t.Fatalf("call counts = %v, expected forwarded batches among them", after)
		}
		for method, count := range after {
			maxCount := 0
			if method == "partition.append" {
				maxCount = batchCount
			} else if slices.Contains(periodicMethods, method) {
				maxCount = maxPeriodicCallCount
			}
			if count -= before[method]; count > maxCount {
				t.Errorf("%s was called %d times while %d batches were checked, expected at most %d", method, count, batchCount, maxCount)
			}
		}
	})
}
