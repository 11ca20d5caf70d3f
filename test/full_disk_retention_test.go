package test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/test/harness"
)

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
				if err := segment.AuditFile(vfs.Default, path, segment.AuditVisitor{Row: func(row *record.Row) { counts[row.Signal]++ }}); err != nil {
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
