package erasure_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/interfaces/clusterapi"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowCountsOnceAcrossAnElection(t *testing.T) {
	var totalCount uint64
	runCluster(t, controllerCount+1, func(_ *testing.T, c *testCluster) {
		other := c.nodes[controllerCount]
		other.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		var erasures []*client.Erasure
		for _, value := range []string{"r-1", "r-2"} {
			erasures = append(erasures, other.erase("user.id", value))
			other.tombstones.Removals().Add(other.findTombstone("user.id", value), 0, record.Position{Offset: 1})
		}
		other.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(erasures[0].Sequence)})
		other.waitForCompletion(erasures[0])
		leaderIndex := c.findLeaderIndex()
		c.startNode(leaderIndex, c.crashNode(leaderIndex), "/data")
		other.setAdjustment(nil)
		for _, erasure := range erasures {
			if count := other.waitForCompletion(erasure).RemovedRecordCount; count != nil {
				totalCount += *count
			}
		}
	})
	if totalCount != 1 {
		t.Errorf("the erasures count %d records, expected 1", totalCount)
	}
}

func TestOverlappingErasuresKeepTheirCountsAcrossElections(t *testing.T) {
	for name, test := range map[string]struct {
		restartsAll bool
		expected    string
	}{"leader": {false, "[1 1 1 2]"}, "all controllers": {true, "[1 1 unknown unknown]"}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, controllerCount+3, func(t *testing.T, c *testCluster) {
				other := c.nodes[controllerCount]
				other.holdBack(cluster.ConsumerReader, watermark.Stamp{})
				var erasures []*client.Erasure
				for index, offsets := range [][]logpos.Offset{{1}, {1, 2}, {1, 2, 3}, {1, 2, 3, 4, 5}} {
					value := fmt.Sprint("r-", index)
					erasures = append(erasures, other.erase("user.id", value))
					for _, offset := range offsets {
						other.tombstones.Removals().Add(other.findTombstone("user.id", value), 0, record.Position{Offset: offset})
					}
				}
				var counts []string
				for index, erasure := range erasures {
					if index >= 2 {
						indexes := []int{c.findLeaderIndex()}
						if test.restartsAll {
							indexes = []int{0, 1, 2}
						}
						for _, restarted := range indexes {
							c.startNode(restarted, c.crashNode(restarted), "/data")
							time.Sleep(10 * time.Second)
						}
					}
					if index == len(erasures)-1 {
						other.setAdjustment(nil)
					} else {
						other.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(erasure.Sequence)})
					}
					counts = append(counts, formatRemoved(other.waitForCompletion(erasure).RemovedRecords))
				}
				if fmt.Sprint(counts) != test.expected {
					t.Errorf("the counts are %v, expected %s", counts, test.expected)
				}
			}, cluster.RoleController)
		})
	}
}

// countRemovedRows has the last node of c remove rowCount rows for the erasure of value, runs fault, and returns the count of the erasure.
func countRemovedRows(c *testCluster, value string, rowCount int, fault func()) string {
	holder, remover := c.nodes[controllerCount], c.nodes[len(c.nodes)-1]
	holder.holdBack(cluster.ConsumerReader, watermark.Stamp{})
	erasure := holder.erase("user.id", value)
	sequence := remover.findTombstone("user.id", value)
	for index := range rowCount {
		remover.tombstones.Removals().Add(sequence, 0, record.Position{Offset: 1, Ordinal: uint32(index)})
	}
	fault()
	holder.setAdjustment(nil)
	return formatRemoved(holder.waitForCompletion(erasure).RemovedRecords)
}

func TestElectionKeepsTheCountExactUnlessANodeHasLeft(t *testing.T) {
	runCluster(t, controllerCount+5, func(t *testing.T, c *testCluster) {
		holder := c.nodes[controllerCount]
		clusterapi.Register(holder.mux, holder.controlClient)
		destroyNode := func(index int) {
			id := c.nodes[index].agent.LocalID()
			c.crashNode(index)
			time.Sleep(10 * time.Second)
			if response := holder.send("POST", fmt.Sprint("/api/v1/nodes/", id, "/decommission"), `{"disk_destroyed": true, "attested_by": "ops"}`); response.Code/100 != 2 {
				t.Fatalf("the attestation gets %s, expected a success", response.Body)
			}
		}
		expectCountAfterElection := func(value, expected string, beforeElection func()) {
			if actual := countRemovedRows(c, value, 2, func() {
				beforeElection()
				leaderIndex := c.findLeaderIndex()
				c.startNode(leaderIndex, c.crashNode(leaderIndex), "/data")
				time.Sleep(10 * time.Second)
			}); actual != expected {
				t.Errorf("the erasure of %s counts %s, expected %s", value, actual, expected)
			}
		}
		expectCountAfterElection("r-1", "2", func() {})
		expectCountAfterElection("r-2", "at least 2", func() { destroyNode(controllerCount + 1) })
		expectCountAfterElection("r-3", "2", func() {})

		// The departure precedes a completion of the old leader, at which r-5 stays open.
		holder.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		earlier := holder.erase("user.id", "r-4")
		expectCountAfterElection("r-5", "at least 2", func() {
			destroyNode(controllerCount + 2)
			holder.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(earlier.Sequence)})
			holder.waitForCompletion(earlier)
		})
	}, cluster.RoleController)
}

func TestFirstStartOfANodeKeepsTheCountExact(t *testing.T) {
	runCluster(t, controllerCount+3, func(t *testing.T, c *testCluster) {
		holder, lastIndex := c.nodes[controllerCount], len(c.nodes)-1
		clusterapi.Register(holder.mux, holder.controlClient)
		// replaceLastNode attests its disk, and returns the function that starts it with an empty one.
		replaceLastNode := func() (start func()) {
			id := c.nodes[lastIndex].agent.LocalID()
			c.crashNode(lastIndex)
			time.Sleep(10 * time.Second)
			if response := holder.send("POST", fmt.Sprint("/api/v1/nodes/", id, "/decommission"), `{"disk_destroyed": true, "attested_by": "ops"}`); response.Code/100 != 2 {
				t.Fatalf("the attestation gets %s, expected a success", response.Body)
			}
			return func() { c.startNode(lastIndex, vfs.NewCrashableMem(), "/data") }
		}
		// expectCount has the holder remove row 0, and the last node rows 0 and 1 when fault calls remove.
		expectCount := func(value, expected string, fault func(remove func())) {
			holder.holdBack(cluster.ConsumerReader, watermark.Stamp{})
			erasure := holder.erase("user.id", value)
			sequence := holder.findTombstone("user.id", value)
			holder.tombstones.Removals().Add(sequence, 0, record.Position{Offset: 1})
			fault(func() {
				for ordinal := range uint32(2) {
					c.nodes[lastIndex].tombstones.Removals().Add(sequence, 0, record.Position{Offset: 1, Ordinal: ordinal})
				}
			})
			holder.setAdjustment(nil)
			if actual := formatRemoved(holder.waitForCompletion(erasure).RemovedRecords); actual != expected {
				t.Errorf("the erasure of %s counts %s, expected %s", value, actual, expected)
			}
		}
		expectCount("replaced", "at least 1", func(remove func()) { remove(); replaceLastNode()() })

		start := replaceLastNode()
		holder.waitForCompletion(holder.erase("user.id", "after-the-departure"))
		expectCount("added", "2", func(remove func()) { start(); remove() })

		start = replaceLastNode()
		holder.waitForCompletion(holder.erase("user.id", "after-the-second-departure"))
		expectCount("added-and-restarted", "at least 1", func(remove func()) {
			start()
			remove()
			c.startNode(lastIndex, c.crashNode(lastIndex), "/data")
		})
	}, cluster.RoleController)
}

func TestRemovedCountIsExactAfterARestartAndInABurst(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount    int
		isRestarted bool
	}{"restart": {2, true}, "burst": {1<<20 + 1, false}} {
		t.Run(name, func(t *testing.T) {
			var violation error
			runCluster(t, controllerCount+2, func(_ *testing.T, c *testCluster) {
				if actual := countRemovedRows(c, "r-1", test.rowCount, func() {
					if lastIndex := len(c.nodes) - 1; test.isRestarted {
						c.startNode(lastIndex, c.crashNode(lastIndex), "/data")
					}
				}); actual != fmt.Sprint(test.rowCount) {
					violation = fmt.Errorf("the count is %s, expected %d", actual, test.rowCount)
				}
			})
			require.ExpectFailure(t, "a node keeps its removed rows only in bounded memory", violation)
		})
	}
}
