package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/test/harness"
)

func TestDamagedRedoLogIsRepairedWithoutASpareNode(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster, collectors, storage := startClusterWithStorageNodes(t, "cut_interval: 300ms\n")
	entry, sent := collectors[0], newSentRecords(workload.Config{Seed: 6})
	sent.startTraffic(t, collectors, 32, 0).waitUntilSent()
	sent.expectCounts(t, entry)
	waitForSpill(t, collectors, func(_, largest int64) bool { return largest == 0 })
	// With both storage nodes down, every collector holds a spill.
	storage[0].Kill()
	storage[1].Kill()
	sent.startTraffic(t, collectors, 32, 0).waitUntilSent()
	erasureID := sent.eraseNextRider(t, entry)
	waitUntilBlockedOnlyBy(t, entry, erasureID, storage)

	collectors[2].Kill()
	storageDirectories, _ := filepath.Glob(filepath.Join(storage[0].DataDirectory, "storage", "*"))
	spillDirectories, _ := filepath.Glob(filepath.Join(collectors[2].DataDirectory, "log", "*", "spill"))
	if len(storageDirectories) != 3 || len(spillDirectories) != 3 {
		t.Fatalf("directories = %q and %q, expected three of each", storageDirectories, spillDirectories)
	}
	for _, directory := range append(storageDirectories, spillDirectories...) {
		if err := os.WriteFile(filepath.Join(directory, "redo"), []byte("TLSR\x01 with a wrong checksum"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	collectors[2].Restart()
	storage[0].Start()
	storage[1].Restart()
	storage[0].WaitUntilReady()
	waitUntilErased(t, entry, erasureID)
	expectNoBytes(t, cluster, sent.listErasedIDs()...)
	waitForSpill(t, collectors, func(_, largest int64) bool { return largest == 0 })

	// The repaired replicas alone answer, also after another restart.
	storage[1].Kill()
	storage[0].Kill()
	storage[0].Restart()
	sent.expectCounts(t, entry)
}

// startClusterOnSmallDisks gives each node its own disk, and returns a path on each for fillDisk.
func startClusterOnSmallDisks(t *testing.T, config string) (*harness.Cluster, []string) {
	t.Helper()
	// Cleanups run in reverse order, and a node that loses its disk exits. So the mounts precede the cluster.
	root := t.TempDir()
	for _, name := range []string{"n1", "n2", "n3"} {
		mountSmallDisk(t, filepath.Join(root, name))
	}
	cluster := harness.StartCluster(t, harness.Options{Config: config})
	cluster.KillAll()
	var fillerPaths []string
	for _, node := range cluster.Nodes {
		mountPoint := filepath.Join(root, node.Name)
		if err := os.CopyFS(filepath.Join(mountPoint, "data"), os.DirFS(node.DataDirectory)); err != nil {
			t.Fatal(err)
		}
		node.DataDirectory = filepath.Join(mountPoint, "data")
		node.Command[slices.Index(node.Command, "--data-dir")+1] = node.DataDirectory
		fillerPaths = append(fillerPaths, filepath.Join(mountPoint, "filler"))
	}
	cluster.RestartAll()
	return cluster, fillerPaths
}

func TestFullDiskAcknowledgesNothingAndHeals(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster, fillerPaths := startClusterOnSmallDisks(t, "cut_interval: 300ms\n")
	entry, sent := cluster.Nodes[0], newSentRecords(workload.Config{Seed: 7})
	sent.startTraffic(t, cluster.Nodes, 32, 0).waitUntilSent()
	sent.expectCounts(t, entry)

	// The disks fill under load. The first node has room, so only its followers' errors can stop its partitions.
	running := sent.startTraffic(t, cluster.Nodes, 1<<30, 10_000)
	var refused []client.Batch
	for _, fullPaths := range [][]string{fillerPaths[1:], fillerPaths} {
		// A node may still write into space that it has allocated or freed, so the filler keeps growing.
		harness.WaitUntil(t, "every partition refuses batches", func() error {
			var errs []error
			for index := range 6 {
				for _, path := range fullPaths {
					fillDisk(t, path)
				}
				batch := newBatch(t, fmt.Sprint("full-", len(refused)), client.SignalLogs, slices.Repeat([]string{"rider-on-full-disk"}, 50)...)
				refused = append(refused, batch)
				answer := postOnce(t.Context(), cluster.Nodes[index%3], "/v1/logs", batch.Body, "Content-Type", "application/x-protobuf", "Idempotency-Key", batch.ID)
				if answer.statusCode == http.StatusOK {
					errs = append(errs, errors.New("a batch was acknowledged"))
				} else if answer.statusCode != http.StatusServiceUnavailable {
					t.Fatalf("answer = %+v, expected 503", answer)
				}
			}
			return errors.Join(errs...)
		})
	}

	// An erasure request needs the control database. Whatever its outcome, no node may stop.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, _ = entry.Client.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: workload.RiderKey, Value: "rider-without-records"}}})

	startedAt := time.Now()
	for _, path := range fillerPaths {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	for _, batch := range refused {
		sendBatch(t, entry, batch)
	}
	t.Logf("%d batches were accepted again %v after space returned", len(refused), time.Since(startedAt))
	running.stop()
	waitUntilErased(t, entry, sent.eraseNextRider(t, entry))
	// What was acknowledged must be on the disks, and not only in memory.
	cluster.KillAll()
	cluster.RestartAll()
	sent.expectCounts(t, entry)
	waitForCount(t, entry, client.SignalLogs, workload.RiderKey, "rider-on-full-disk", 50*len(refused))
	expectNoBytes(t, cluster, sent.listErasedIDs()...)
}

// mountSmallDisk mounts a tmpfs on a new directory at path, or skips the test without the privilege.
func mountSmallDisk(t *testing.T, path string) {
	t.Helper()
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", path).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() {
		if output, err := exec.Command("umount", "--lazy", path).CombinedOutput(); err != nil {
			t.Errorf("umount %s: %v: %s", path, err, output)
		}
	})
}

// fillDisk appends to the file at path until its filesystem has no free byte.
func fillDisk(t *testing.T, path string) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
}

func TestRecordsExpireOnFullDisks(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const retention = time.Minute
	cluster, fillerPaths := startClusterOnSmallDisks(t, fmt.Sprint("cut_interval: 300ms\nregroup_interval: 0s\nretention: ", retention))
	sent := newSentRecords(workload.Config{Seed: 7})
	sent.startTraffic(t, cluster.Nodes, 32, 0).waitUntilSent()
	sent.expectCounts(t, cluster.Nodes[0])
	time.Sleep(retention / 2)
	for _, path := range fillerPaths {
		fillDisk(t, path)
	}
	time.Sleep(retention / 2)
	for _, node := range cluster.Nodes {
		harness.WaitUntil(t, "the storage replicas hold only link rows", func() error {
			counts := map[record.Signal]int{}
			paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "storage", "*", "*"+segment.FileSuffix))
			for _, path := range paths {
				if err := audit.VisitFile(vfs.Default, path, audit.Visitor{Row: func(row *record.Row) { counts[row.Signal]++ }}); err != nil {
					return err
				}
			}
			if len(counts) != 1 || counts[record.Links] == 0 {
				return fmt.Errorf("the row counts of %s are %v", node.Name, counts)
			}
			return nil
		})
	}
}
