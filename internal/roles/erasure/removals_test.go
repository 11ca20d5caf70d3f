package erasure_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
)

func formatRemoved(removed client.RemovedRecords) string {
	if removed.RemovedRecordCount == nil {
		return "unknown"
	}
	return fmt.Sprint(map[bool]string{true: "at least "}[removed.RemovedRecordCountIsLowerBound], *removed.RemovedRecordCount)
}

func TestRemovedCountIsExactOrLabelled(t *testing.T) {
	const otherIndex = controllerCount
	restartOther := func(c *testCluster) { c.startNode(otherIndex, c.crashNode(otherIndex), "/data") }
	stallOther := func(c *testCluster) {
		transport.NewMethod[struct{}, struct{}]("erasure.list_removals").Handle(c.nodes[otherIndex].transport, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*struct{}, error) {
			<-ctx.Done()
			return nil, errors.New("stalled")
		})
	}
	for _, test := range []struct {
		name                       string
		firstOffsets, otherOffsets []logpos.Offset
		fault                      func(*testCluster)
		expected                   string
	}{
		{"no row", nil, nil, func(*testCluster) {}, "0"},
		{"copies and repeated sweeps", []logpos.Offset{1, 2, 2}, []logpos.Offset{2, 3, 3}, func(*testCluster) {}, "3"},
		{"restart", []logpos.Offset{1, 2}, []logpos.Offset{3}, restartOther, "at least 2"},
		{"restart of the only node with rows", nil, []logpos.Offset{3}, restartOther, "unknown"},
		{"node does not answer", []logpos.Offset{1}, []logpos.Offset{3}, stallOther, "at least 1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, controllerCount+1, func(t *testing.T, c *testCluster) {
				first := c.nodes[0]
				first.holdBack(cluster.ConsumerReader, watermark.Stamp{})
				erasure := first.erase("user.id", "r-1")
				for index, offsets := range map[int][]logpos.Offset{0: test.firstOffsets, otherIndex: test.otherOffsets} {
					for _, offset := range offsets {
						c.nodes[index].tombstones.Removals().Add(c.nodes[index].findTombstone("user.id", "r-1"), 0, record.Position{Offset: offset})
					}
				}
				test.fault(c)
				first.setAdjustment(nil)
				status := first.waitForCompletion(erasure)
				receipt := must(must(first.api.GetReceipt(t.Context(), erasure.ID)).Verify(first.ledger.Receipts.GetReceiptKey().PublicKey))
				if formatRemoved(status.RemovedRecords) != test.expected || formatRemoved(receipt.RemovedRecords) != test.expected {
					t.Errorf("the status counts %s and the receipt %s, expected %s", formatRemoved(status.RemovedRecords), formatRemoved(receipt.RemovedRecords), test.expected)
				}
			})
		})
	}
}

func TestEachRowCountsForOneErasure(t *testing.T) {
	// A removal is one of the erasure with index, from the output of attempt. An offset of 0 is a match only.
	type removal struct {
		index, attempt uint64
		offset         logpos.Offset
	}
	for name, test := range map[string]struct {
		removals []removal
		expected string
	}{
		"row of both":         {[]removal{{0, 0, 1}, {1, 0, 0}}, "[1 unknown]"},
		"copies disagree":     {[]removal{{0, 0, 1}, {0, 0, 2}, {1, 0, 2}, {1, 0, 3}}, "[2 1]"},
		"round has not ended": {[]removal{{0, 0, 1}, {0, 9, 2}}, "[at least 1 0]"},
		"source is removed":   {[]removal{{0, 0, 1}, {0, 9, 1}}, "[1 0]"},
	} {
		for _, completesFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", completesFirst), func(t *testing.T) {
				runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
					first, values := c.nodes[0], []string{"r-1", "r-2"}
					first.holdBack(cluster.ConsumerReader, watermark.Stamp{})
					erasures := []*client.Erasure{first.erase("user.id", values[0]), first.erase("user.id", values[1])}
					for _, removed := range test.removals {
						if sequence := first.findTombstone("user.id", values[removed.index]); removed.offset == 0 {
							first.tombstones.Removals().AddMatch(sequence)
						} else {
							first.tombstones.Removals().Add(sequence, removed.attempt, record.Position{Offset: removed.offset})
						}
					}
					if completesFirst {
						first.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(erasures[0].Sequence)})
						first.waitForCompletion(erasures[0])
					}
					first.setAdjustment(nil)
					var counts []string
					for _, erasure := range erasures {
						counts = append(counts, formatRemoved(first.waitForCompletion(erasure).RemovedRecords))
					}
					if fmt.Sprint(counts) != test.expected {
						t.Errorf("the counts are %v, expected %s", counts, test.expected)
					}
				})
			})
		}
	}
}
