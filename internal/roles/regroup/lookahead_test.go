package regroup

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// requireSafeOwners checks what must hold after any lookahead. A row that follows 9 values has no owner. Any other has
// each rider of its trace as an owner, or a retained link row leads discovery from that rider to its round. It returns
// the numbers of both kinds of links.
func (c *testCluster) requireSafeOwners() (ownerCount, lateCount int) {
	c.t.Helper()
	rows, links := c.readShards(0, record.Traces, record.Logs), c.readShards(0, record.Links)
	if len(rows) != len(c.records) {
		c.t.Fatalf("the shards have %d rows, expected %d", len(rows), len(c.records))
	}
	for index, r := range c.records {
		stored := rows[slices.IndexFunc(rows, func(row record.Row) bool { return row.Position == r.position })]
		if _, mustStay := c.listOwners(r.trace, index); mustStay && len(stored.Owners) > 0 {
			c.t.Fatalf("%+v follows 9 values and has %d owners, expected 0", r, len(stored.Owners))
		}
		riders, isShared := c.listOwners(r.trace, len(c.records))
		digest := c.tombstones.View().Digester().DigestTrace(&stored.TraceID)
		if isShared && !slices.ContainsFunc(links, func(row record.Row) bool {
			return row.TraceID == digest && link.IsShared(row.Owners, c.getOwner(0).Key)
		}) {
			c.t.Fatalf("no link row has the shared marker for %+v", r)
		}
		for _, rider := range riders {
			owner := c.getOwner(rider)
			if slices.Contains(stored.Owners, owner) {
				ownerCount++
				continue
			}
			lateCount++
			isCovering := func(o record.Owner) bool {
				return o.Key == owner.Key && link.GetKind(o) == link.Late && link.GetMarkerNumber(o) <= uint64(r.round)
			}
			if !slices.ContainsFunc(links, func(row record.Row) bool {
				return row.TraceID == digest && row.Position.Offset >= logpos.Offset(r.round) && slices.Contains(row.Owners, owner) && slices.ContainsFunc(row.Owners, isCovering)
			}) {
				c.t.Fatalf("%+v lacks the owner %d, and no link row has a late marker for it", r, rider)
			}
		}
	}
	return ownerCount, lateCount
}

// logSegment logs records as one segment of partition id, with the given arrival.
func (c *testCluster) logSegment(id cluster.PartitionID, arrival time.Duration, records ...modelRecord) {
	c.appendBatch(id, time.Unix(0, int64(arrival)), records, nil)
	_, err := c.cutPartition(c.t.Context(), id, 0)
	require.NoError(c.t, err)
}

func TestSharedTraceGetsNoOwnerAcrossAControllerOutage(t *testing.T) {
	// Each seed is the minute of the outage at which the storage replicas of partition 0 end.
	const outageMinuteCount = 12
	for lastMinute := 4; lastMinute < outageMinuteCount; lastMinute++ {
		runWithCluster(t, uint64(lastMinute), func(t *testing.T, c *testCluster) {
			outageStart := c.clock.GetUptime()
			for minute := 1; minute <= outageMinuteCount; minute++ {
				arrival, namingRecords := outageStart+time.Duration(minute)*time.Minute, make([]modelRecord, link.MaxValueCount)
				for index := range namingRecords {
					namingRecords[index] = modelRecord{trace: minute, rider: index + 2}
				}
				if minute <= lastMinute {
					c.logSegment(0, arrival, namingRecords...)
				} else {
					c.appendBatch(0, time.Unix(0, int64(arrival)), namingRecords, nil)
				}
				c.logSegment(1, arrival, modelRecord{trace: minute, rider: 1}, modelRecord{trace: minute})
			}
			// The arrivals go back, which only the replicas of partition 1 show.
			c.logSegment(1, outageStart, modelRecord{})
			c.advanceTime(5 * time.Minute)
			c.term.FlushPartition = func(_ context.Context, id cluster.PartitionID, _ time.Duration) (logpos.Offset, error) {
				return c.partitions[id].offsets.Through, nil
			}
			c.laggingPartitions[0].Store(true)
			if _, err := c.term.runStep(t.Context()); err != nil || c.Layout().GetFrontier(1) < outageMinuteCount {
				t.Fatalf("runStep() = %v with the frontier %v, expected a round during the lag", err, c.Layout().Frontier)
			}
			c.term.flushers.Wait()
			c.laggingPartitions[0].Store(false)
			c.term.FlushPartition = c.cutPartition
			c.compact()
			c.requireSafeOwners()
		})
	}
}

// Wrong arrivals, as those of a partition that has failed with the controllers, can end a lookahead at any offset.
func TestOwnersAreSafeWithAnyLookahead(t *testing.T) {
	var totalOwnerCount, totalLateCount int
	for seed := range uint64(2) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			for _, n := range c.nodes {
				n.host.maxWeight = 12 << 10
				lookaheadMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *lookaheadRequest) (*logpos.Offset, error) {
					if (request.Frontier+logpos.Offset(seed))%5 == 0 {
						return new(min(request.Frontier+logpos.Offset(seed), request.MinThrough)), nil
					}
					return n.host.findLookahead(ctx, from, request)
				})
			}
			// The clocks of the partitions differ by minutes, so rounds take the values of a trace in any order.
			for index := range 4 * 30 {
				id, batch := cluster.PartitionID(c.random.IntN(partitionCount)), slices.Repeat([]modelRecord{{trace: 1000 + index/4}}, 4)
				for ordinal := range 3 {
					batch[ordinal].rider = 1 + index%4*3 + ordinal
				}
				c.logSegment(id, c.clock.GetUptime()-time.Duration(id)*5*time.Minute, batch...)
			}
			c.logRandomBatches(60)
			if failureCount := c.compact(); failureCount > 0 {
				t.Fatalf("%d attempts have failed, expected 0", failureCount)
			}
			ownerCount, lateCount := c.requireSafeOwners()
			totalOwnerCount, totalLateCount = totalOwnerCount+ownerCount, totalLateCount+lateCount
		})
	}
	if totalOwnerCount == 0 || totalLateCount == 0 {
		t.Errorf("the rows have %d owners and lack %d, expected some of each", totalOwnerCount, totalLateCount)
	}
}

func TestLinksExpireOnlyBehindWholeSegmentsOfCurrentReplicas(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.host.maxWeight = 12 << 10
		}
		// One segment has the batches of an hour, as after a merge, so rounds divide it.
		firstArrival := c.clock.GetUptime()
		for index := range 60 {
			c.appendBatch(0, c.clock.Now(), slices.Repeat([]modelRecord{{trace: index + 1}}, 40), nil)
			c.advanceTime(time.Minute)
		}
		c.logSegment(0, c.clock.GetUptime(), modelRecord{})
		c.advanceTime(5 * time.Minute)
		hasBacklog, err := c.term.runStep(t.Context())
		if err != nil || !hasBacklog || c.Layout().GetFrontier(0) > 30 {
			t.Fatalf("runStep() = %t, %v with the frontier %v, expected a round with part of the segment", hasBacklog, err, c.Layout().Frontier)
		}
		if c.term.recordedUptime > firstArrival {
			t.Errorf("the rows are noted as regrouped through %v, expected at most the arrival %v of the first", c.term.recordedUptime, firstArrival)
		}

		lagging := &plan{ranges: make([]sourceRange, 1), replicas: []*replicaDescription{{}}, orders: make([]time.Duration, 1), wholeOrders: make([]time.Duration, 1)}
		lagging.addPart(0, &part{Order: 3 * time.Hour})
		c.term.regroupedThrough = []time.Duration{time.Hour}
		if c.term.recordRegrouped(lagging, []logpos.Offset{1}, 4*time.Hour); c.term.recordedUptime != time.Hour {
			t.Errorf("a lagging replica is regrouped through %v, expected 1h", c.term.recordedUptime)
		}
	})
}

func TestRoundGivesNoOwnersAfterALossOfLinks(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logBatch([]modelRecord{{trace: 1}}, nil)
		c.compact()
		c.snapshot.DamagedLinkWindows = append(c.snapshot.DamagedLinkWindows, c.snapshot.Windows[0].ID)
		c.logBatch([]modelRecord{{trace: 2, rider: 1}, {trace: 2}}, nil)
		c.compact()
		if ownerCount, lateCount := c.requireSafeOwners(); ownerCount != 0 || lateCount != 2 {
			t.Errorf("the rows have %d owners and lack %d, expected 0 and 2", ownerCount, lateCount)
		}
	})
}
