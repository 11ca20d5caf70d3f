package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestErasureRemovesLinkedRecordAfterNamingRecordExpires(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const rider, trace, config = "erased-rider", "long-trace", "cut_interval: 300ms\nretention: 60s\nregroup_delay: 0s\nregroup_interval: "
	for name, initialInterval := range map[string]string{"without rounds": "0s", "after rounds stop": "200ms"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Config: config + initialInterval})
			entry := cluster.Nodes[0]
			sendTraceBatch(t, entry, "root", trace, rider)
			time.Sleep(45 * time.Second)
			restartAfter(cluster, func(node *harness.Node) { node.SetConfig(config + "0s") })
			sendTraceBatch(t, entry, "child", trace, "")
			harness.WaitUntil(t, "the root has expired", func() error {
				if count := countRecords(t, entry, client.SignalTraces, "user.id", rider); count > 0 {
					return fmt.Errorf("%d spans name the rider", count)
				}
				return nil
			})
			time.Sleep(10 * time.Second) // The check for exports keeps the links of a window for 5 s.
			waitForCount(t, entry, client.SignalTraces, "session.id", trace, 1)
			waitUntilErased(t, entry, fileErasure(t, entry, rider))
			if count := countRecords(t, entry, client.SignalTraces, "session.id", trace); count != 0 {
				t.Errorf("trace %q has %d spans after the completion, expected 0", trace, count)
			}
		})
	}
}

// damageLastPage flips a bit in the summary of the last page of the segment at path, if it has at least minPageCount pages.
func damageLastPage(t *testing.T, path string, minPageCount int) (isDamaged bool) {
	const frameKindOffset, pageSummaryKind, payloadOffset = 13, 2, 15
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var offsets []int
	for offset := range len(data) - payloadOffset {
		if bytes.HasPrefix(data[offset:], []byte("TLSG")) && data[offset+frameKindOffset] == pageSummaryKind {
			offsets = append(offsets, offset+payloadOffset)
		}
	}
	if len(offsets) < minPageCount {
		return false
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	last := offsets[len(offsets)-1]
	_, err = file.WriteAt([]byte{data[last] ^ 1}, int64(last))
	require.NoError(t, errors.Join(err, file.Close()))
	return true
}

// No node has noticed the damage when the erasure removes the naming record.
func TestErasureBeforeRecoveryOfLinkPagesRemovesLinkedRecords(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const rider, trace = "erased-rider", "damaged-trace"
	for name, test := range map[string]struct {
		regroupInterval, pattern string
		minPageCount             int
	}{
		"storage replicas": {"0s", datadir.Storage + "/*/*", 2},
		"link shards":      {"30s", datadir.Shards + "/*.links.*", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 1, Config: "cut_interval: 300ms\nregroup_interval: " + test.regroupInterval})
			entry := cluster.Nodes[0]
			for index, userID := range []string{"", rider} {
				sendTraceBatch(t, entry, "span-"+userID, trace, userID)
				if waitForCount(t, entry, client.SignalTraces, "session.id", trace, index+1); test.regroupInterval != "0s" {
					regroupRecords(t, entry)
				}
			}
			// After this completion, both storage nodes have every segment.
			waitUntilErased(t, entry, fileErasure(t, entry, "other-rider"))
			for _, node := range cluster.Nodes[3:] {
				paths, err := filepath.Glob(filepath.Join(node.DataDirectory, test.pattern+segment.FileSuffix))
				require.NoError(t, err)
				isDamaged := false
				for _, path := range paths {
					isDamaged = damageLastPage(t, path, test.minPageCount) || isDamaged
				}
				if !isDamaged {
					t.Fatalf("no segment of %q has a link page", paths)
				}
			}
			erasureID := fileErasure(t, entry, rider)
			harness.WaitUntil(t, "the erasure is completed", func() error {
				current, err := entry.Client.GetErasure(t.Context(), erasureID)
				if err == nil && current.State != client.ErasureCompleted {
					_, err = entry.Client.RecoverPartition(t.Context(), 0)
					err = errors.Join(errors.New(current.Reason), err)
				}
				return err
			})
			if count := countRecords(t, entry, client.SignalTraces, "session.id", trace); count != 0 {
				t.Errorf("trace %q has %d spans after the completion, expected 0", trace, count)
			}
		})
	}
}
