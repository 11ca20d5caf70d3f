package shard

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

func TestLaterAttemptReplacesAFailedOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[1]
		c.commitRounds(1)
		failed := c.runAttempt()
		n.requireRows(rowShard, 2)
		if _, err := n.readShard(rowShard, c.layout.Attempt); err == nil {
			t.Fatal("OpenShard() = nil for a round that is not committed")
		}
		oldLayout := c.layout
		c.runAttempt()
		// Even a node whose layout has the failed attempt as the newest refuses its delayed write.
		n.crash()
		n.start(oldLayout)
		if _, err := n.BuildRun(t.Context(), rowShard, failed, nil, watermark.Stamp{}, time.Now()); !status.Is(err, status.OutOfRange) {
			t.Fatalf("BuildRun() = %v for a lower attempt, expected %s", err, status.OutOfRange)
		}
		n.requireRows(rowShard, 2)
		c.commitAttempt()
		n.requireRows(rowShard, 2)
		c.nodes[2].requireRows(rowShard, 2)
	})
}

func TestOnlyTheRegisteredAttemptWritesARun(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		requireRefusal := func(round layout.Round, expected status.Code) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := c.nodes[1].BuildRun(ctx, rowShard, store.Range{After: 1, Through: logpos.Offset(round)}, nil, watermark.Stamp{}, time.Now()); !status.Is(err, expected) {
				t.Fatalf("BuildRun() = %v for round %d, expected %s", err, round, expected)
			}
			c.nodes[1].requireRows(rowShard, 1)
		}
		c.commitRounds(1)
		requireRefusal(2, status.Unavailable)
		c.changeLayout(func(l *layout.Layout, _ *layout.Window) { l.Attempt = 3 })
		requireRefusal(2, status.OutOfRange)
		c.closeWindow()
		requireRefusal(3, status.OutOfRange)
	})
}

func TestClosedWindowIsMergedOnceAfterTheGracePeriod(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.commitRounds(3)
		c.runAttempt()
		finishBackgroundWork()
		c.commitAttempt()
		c.runAttempt()
		c.closeWindow()
		time.Sleep(layout.GracePeriod - time.Second)
		first, second := c.nodes[1], c.nodes[2]
		rows, err := first.readShard(rowShard, 3)
		require.NoError(t, err)
		recordtest.RequireSameRows(t, rows, c.committed[rowShard][:120])
		if first.getPendingBytes() == 0 || second.getPendingBytes() == 0 {
			t.Fatal("a holder reports no pending compaction before its merge")
		}
		finishBackgroundWork()
		for _, n := range []*testNode{first, second} {
			n.requireRows(rowShard, 1)
			if _, err := n.readShard(rowShard, 3); !status.Is(err, status.StaleLayout) || n.getPendingBytes() != 0 {
				t.Fatalf("OpenShard() = %v with %d pending bytes, expected %s and 0", err, n.getPendingBytes(), status.StaleLayout)
			}
		}
		if first.getMergedBytes() == 0 || second.getMergedBytes() != 0 {
			t.Fatalf("the holders merged %v and %v bytes, expected only the first to merge", first.getMergedBytes(), second.getMergedBytes())
		}
		sizeBytes := first.findReport(rowShard).SizeBytes
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{1, 2}, SizeBytes: sizeBytes})
		finishBackgroundWork()
		if report := first.findReport(rowShard); sizeBytes == 0 || report.Version != 0 {
			t.Fatalf("reported %d bytes and then %+v, expected a size and then nothing", sizeBytes, report)
		}
	})
}

func TestHolderMergesWithoutTheFirstHolder(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.commitRounds(3)
		c.nodes[1].crash()
		c.closeWindow()
		finishBackgroundWork()
		c.nodes[2].requireRows(rowShard, 1)
	})
}

func TestLinkShardIsMergedInTiersAndKeepsRetainedRows(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.commitRounds(2*linkFanIn + 1)
		finishBackgroundWork()
		n := c.nodes[2]
		n.requireRows(linkShard, 3)
		n.requireRows(rowShard, 2*linkFanIn+1)
		c.changeLayout(func(_ *layout.Layout, window *layout.Window) { window.IsClosed, window.HasExpiredLinks = true, true })
		finishBackgroundWork()
		c.committed[linkShard] = slices.DeleteFunc(c.committed[linkShard], func(row record.Row) bool { return len(row.Owners) == 0 })
		n.crash()
		n.start(c.layout)
		finishBackgroundWork()
		n.requireRows(linkShard, 1)
		if byteCount := n.getMergedBytes(); byteCount != 0 {
			t.Fatalf("the restart merged %v bytes, expected 0", byteCount)
		}
	})
}

func TestShardMovesToAJoiningNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.commitRounds(3)
		c.runAttempt()
		c.nodes[2].crash()
		c.eraseRider(0)
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{1, 2}, Joining: []cluster.NodeID{3}})
		finishBackgroundWork()
		if report := c.nodes[3].findReport(rowShard); !report.IsCopied || report.IsCorrupt || report.Version != c.layout.Version {
			t.Fatalf("report = %+v, expected a finished copy as of version %d", report, c.layout.Version)
		}
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{3}})
		finishBackgroundWork()
		c.nodes[3].requireRows(rowShard, 3)
		if !c.nodes[1].findReport(rowShard).IsUnlisted {
			t.Fatal("node 1 has not kept the second copy")
		}
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{3, 2}})
		c.nodes[2].start(c.layout)
		finishBackgroundWork()
		c.nodes[2].crash()
		c.nodes[1].requireFileCount(rowShard, 0)
		if _, err := c.nodes[1].readShard(rowShard, c.layout.Committed); !status.Is(err, status.StaleLayout) {
			t.Fatalf("OpenShard() = %v on the former holder, expected %s", err, status.StaleLayout)
		}
		c.changeLayout(func(l *layout.Layout, _ *layout.Window) { l.Windows, l.ExpiredThrough = nil, 1 })
		c.nodes[2].start(c.layout)
		finishBackgroundWork()
		for _, n := range c.nodes {
			n.requireFileCount(rowShard, 0)
			n.requireFileCount(linkShard, 0)
		}
	})
}

func TestOlderLayoutDeletesNothing(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.commitRounds(1)
		layouts := []*layout.Layout{new(layout.Layout), c.layout}
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{1}, Joining: []cluster.NodeID{3}})
		finishBackgroundWork()
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{3, 1}})
		finishBackgroundWork()
		layouts = append(layouts, c.layout)
		n := c.nodes[3]
		for fileCount := 1; fileCount <= 3; fileCount++ {
			for _, older := range layouts {
				n.crash()
				n.start(older)
				finishBackgroundWork()
				n.requireFileCount(rowShard, fileCount)
			}
			c.commitRounds(1)
		}
		n.requireRows(rowShard, 4)
	})
}

func TestRunOfAFailedAttemptIsNeverRead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[2]
		c.commitRounds(1)
		c.runAttempt()
		rolledBack := n.disk.Clone()
		c.commitRounds(1)
		c.nodes[1].crash()
		n.crash()
		n.disk = rolledBack
		n.start(c.layout)
		if rows, err := n.readShard(rowShard, c.layout.Committed); err == nil {
			t.Fatalf("read %d rows from a copy that lacks the last round", len(rows))
		}
		c.nodes[1].start(c.layout)
		finishBackgroundWork()
		n.requireRows(rowShard, 2)
	})
}

// damageFile stops n and flips the byte at percent of the file of the row shard with fileIndex.
func (n *testNode) damageFile(fileIndex, percent int) {
	n.crash()
	path := n.listPaths(rowShard)[fileIndex]
	info, err := n.disk.Stat(path)
	require.NoError(n.owner.t, err)
	n.disk.FlipByte(path, int(info.Size())*percent/100)
}

func TestDamageIsRepairedFromACopyThatHasMergedOtherRounds(t *testing.T) {
	for name, damagedID := range map[string]cluster.NodeID{"block from runs": 1, "run from block": 2} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *testCluster) {
				c.commitRounds(3)
				c.nodes[2].crash()
				c.closeWindow()
				finishBackgroundWork()
				c.nodes[1].crash()
				c.nodes[damagedID].damageFile(0, 40)
				c.nodes[3-damagedID].start(c.layout)
				c.nodes[damagedID].start(c.layout)
				time.Sleep(time.Second)
				c.nodes[damagedID].requireRows(rowShard, len(c.nodes[3-damagedID].listPaths(rowShard)))
			})
		})
	}
}

func TestDamageInBothCopiesIsSalvaged(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.commitRounds(6)
		c.closeWindow()
		finishBackgroundWork()
		c.nodes[1].damageFile(0, 20)
		c.nodes[2].damageFile(0, 50)
		c.nodes[1].start(c.layout)
		c.nodes[2].start(c.layout)
		finishBackgroundWork()
		c.nodes[1].requireRows(rowShard, 1)
		c.nodes[2].requireRows(rowShard, 1)
	})
}

func TestRowsAreGivenUpOnlyWithConsent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.placeRows(layout.Shard{Holders: []cluster.NodeID{1}})
		c.commitRounds(2)
		n := c.nodes[1]
		n.damageFile(1, 40)
		n.start(c.layout)
		finishBackgroundWork()
		report := n.findReport(rowShard)
		if _, err := n.readShard(rowShard, 2); err == nil || !report.IsCorrupt || len(report.Damage) != 1 {
			t.Fatalf("read error = %v and report = %+v, expected an error and one damaged range", err, report)
		}
		c.changeLayout(func(l *layout.Layout, _ *layout.Window) { l.AcceptedDamage = []uint64{report.Damage[0].ID} })
		finishBackgroundWork()
		rows, err := n.readShard(rowShard, 2)
		if expected := 80 - int(report.Damage[0].LostRowCount); err != nil || len(rows) != expected || n.findReport(rowShard).IsCorrupt {
			t.Fatalf("read %d rows with error %v, expected %d and no report", len(rows), err, expected)
		}
	})
}

func TestAcknowledgementCoversAttemptsAndHeldStamps(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.commitRounds(2)
		c.runAttempt()
		n := c.nodes[2]
		requireWatermark := func(expected logpos.Sequence) {
			t.Helper()
			finishBackgroundWork()
			if actual := n.Acknowledge(); len(actual) != 2 || actual[0].Epoch != 2 || actual[0].Watermark.Sequence != expected {
				t.Fatalf("Acknowledge() = %+v, expected sequence %d under epoch 2", actual, expected)
			}
		}
		_, release := n.HoldStamp(watermark.Stamp{})
		c.eraseRider(3)
		requireWatermark(0)
		release()
		requireWatermark(1)
		if held, _ := n.HoldStamp(watermark.Stamp{}); held.Sequence != 1 {
			t.Fatalf("HoldStamp() = %v, expected the acknowledged sequence 1", held)
		}
		n.crash()
		rowCount := 0
		for _, path := range n.listPaths(rowShard) {
			require.NoError(t, audit.VisitFile(n.disk, path, audit.Visitor{Row: func(row *record.Row) {
				rowCount++
				if bytes.Contains(row.Attributes, []byte("rider-3")) {
					t.Errorf("%s holds an erased row", path)
				}
			}}))
		}
		if rowCount != 3*35 {
			t.Fatalf("the files hold %d rows, expected %d", rowCount, 3*35)
		}
	})
}

func FuzzParseShardID(f *testing.F) {
	f.Add("12.links.5", uint64(1<<40), true, uint32(191))
	f.Fuzz(func(t *testing.T, name string, window uint64, isLink bool, index uint32) {
		if id, isValid := parseShardID(name); isValid && id.String() != name {
			t.Fatalf("parseShardID(%q) = %v", name, id)
		}
		expected := layout.ShardID{Window: layout.WindowID(window), Index: index}
		if isLink {
			expected.Kind = layout.LinkShard
		}
		if actual, isValid := parseShardID(expected.String()); !isValid || actual != expected {
			t.Fatalf("parseShardID(%q) = %v, %t", expected, actual, isValid)
		}
	})
}

// Recovered controllers close the window at an earlier round, and continue with far higher round numbers.
func TestRoundsBeyondTheLayoutAreNeitherMergedNorDropped(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.commitRounds(4)
		n := c.nodes[1]
		n.crash()
		c.changeLayout(func(l *layout.Layout, window *layout.Window) {
			l.Committed, l.Attempt, window.Through, window.IsClosed = 1000, 1000, 2, true
		})
		n.start(c.layout)
		finishBackgroundWork()
		c.committed[rowShard] = c.committed[rowShard][:80]
		n.requireRows(rowShard, 4)
	})
}

func (c *testCluster) addSubjectKey(key string) {
	view := c.tombstones.View()
	rules, _, err := view.Matcher().Rules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: key}}})
	require.NoError(c.t, err)
	sequence := view.Stamp().Sequence + 1
	require.NoError(c.t, c.tombstones.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, RuleChanges: []tombstone.RuleChange{{Sequence: sequence, Rules: rules}}}))
}

func TestRandomHistoriesKeepTheCommittedRows(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 1))
				getHolders := func() []cluster.NodeID { return c.layout.FindShard(rowShard).Holders }
				disturb := func() {
					switch n := c.nodes[cluster.NodeID(1+random.IntN(3))]; random.IntN(8) {
					case 0:
						c.eraseRider(random.IntN(20))
					case 1:
						c.addSubjectKey([]string{"padding", fmt.Sprint("key", c.layout.Version)}[random.IntN(2)])
					case 2, 3:
						n.crash()
						time.Sleep(100 * time.Millisecond)
						n.start(c.layout)
					case 4:
						time.Sleep(time.Duration(random.IntN(12_000)) * time.Millisecond)
					}
				}
				for range 20 {
					c.runAttempt()
					disturb()
					if random.IntN(4) > 0 {
						c.commitAttempt()
					}
					disturb()
					rows, err := c.nodes[getHolders()[random.IntN(2)]].readShard(rowShard, c.layout.Committed)
					require.NoError(t, err)
					recordtest.RequireSameRows(t, rows, c.committed[rowShard])
				}
				c.closeWindow()
				for range 3 {
					holders := getHolders()
					joining := c.nodes[6-holders[0]-holders[1]]
					c.placeRows(layout.Shard{Holders: holders, Joining: []cluster.NodeID{joining.id}})
					disturb()
					require.WaitUntil(t, time.Minute, time.Second, "the copy", func() bool {
						report := joining.findReport(rowShard)
						return report.IsCopied && report.Version == c.layout.Version
					})
					c.placeRows(layout.Shard{Holders: []cluster.NodeID{holders[1], joining.id}})
					disturb()
				}
				finishBackgroundWork()
				for id, placement := range c.layout.Windows[0].AllShards() {
					for _, holder := range placement.Holders {
						n := c.nodes[holder]
						n.requireRows(id, 1)
						if actual, expected := n.Acknowledge()[0].Watermark, c.tombstones.View().Stamp(); actual != expected || n.getPendingBytes() != 0 {
							t.Fatalf("watermark = %v with %d pending bytes, expected %v and 0", actual, n.getPendingBytes(), expected)
						}
					}
				}
			})
		})
	}
}

// draftStall delays each write of a draft while isEnabled is set.
type draftStall struct{ isEnabled atomic.Bool }

func (s *draftStall) Intercept(kind simdisk.OperationKind, path string) error {
	if kind == simdisk.Allocate && strings.HasSuffix(path, segment.FileSuffix+platform.TemporarySuffix) && s.isEnabled.Load() {
		time.Sleep(30 * time.Second)
	}
	return nil
}

func (*draftStall) AvailableBytes() uint64 { return simdisk.TotalBytes }

func TestAbandonedMergeIsRepeated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.commitRounds(3)
		n, stall := c.nodes[1], new(draftStall)
		n.crash()
		stall.isEnabled.Store(true)
		n.disk.SetFaults(stall)
		c.closeWindow()
		n.start(c.layout)
		time.Sleep(2 * layout.GracePeriod)
		c.eraseRider(1)
		stall.isEnabled.Store(false)
		finishBackgroundWork()
		n.requireRows(rowShard, 1)
		if actual := n.shards[rowShard].fullMergeDelay; actual != minFullMergeDelay {
			t.Fatalf("fullMergeDelay = %v, expected %v after one abandoned merge", actual, minFullMergeDelay)
		}
	})
}
