package regroup

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

// modelRecord is one acknowledged record. A trace or a rider of 0 is absent.
type modelRecord struct {
	position     record.Position
	trace, rider int
	// round is 0 until the record is regrouped. visibleCount records were acknowledged at the start of that round.
	round        layout.Round
	visibleCount int
}

// model is the history of a testCluster.
type model struct {
	records      []modelRecord
	erasedRiders []int
	// visibleCounts has the length of records at the reservation of each round.
	visibleCounts map[layout.Round]int
	// lookaheads, unless nil, has the last offset of each partition whose link rows a round has read.
	lookaheads map[layout.Round][partitionCount]logpos.Offset
}

func (m *model) recordCommit(committed *layout.Layout) {
	for index := range m.records {
		if r := &m.records[index]; r.round == 0 && r.position.Offset <= committed.Frontier[r.position.Partition] {
			r.round, r.visibleCount = committed.Committed, m.visibleCounts[committed.Committed]
		}
	}
}

// selectVisible returns the records whose link rows the round of the one at ownedIndex has read. It must have those that were acknowledged earlier.
func (m *model) selectVisible(ownedIndex int) (visible *model) {
	owned := m.records[ownedIndex]
	if m.lookaheads == nil {
		return &model{records: m.records[:owned.visibleCount]}
	}
	visible = new(model)
	for index, r := range m.records[:owned.visibleCount] {
		if r.trace == owned.trace && (index <= ownedIndex || r.position.Offset <= m.lookaheads[owned.round][r.position.Partition]) {
			visible.records = append(visible.records, r)
		}
	}
	return visible
}

// listOwners returns the sorted riders that the first recordCount records name in trace, or nil if it is shared.
func (m *model) listOwners(trace, recordCount int) (riders []int, isShared bool) {
	for _, r := range m.records[:recordCount] {
		if trace != 0 && r.trace == trace && r.rider != 0 && !slices.Contains(riders, r.rider) {
			riders = append(riders, r.rider)
		}
	}
	if slices.Sort(riders); len(riders) > link.MaxValueCount {
		return nil, true
	}
	return riders, false
}

func (m *model) isErased(rider int) bool { return slices.Contains(m.erasedRiders, rider) }

const riderCount = 40

func getTraceID(trace int) [16]byte { return [16]byte{byte(trace), byte(trace >> 8)} }

func encodeAttribute(key, value string) []byte {
	return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, []byte(key)), 2, wire.AppendBytes(nil, 1, []byte(value))))
}

func (c *testCluster) getOwner(rider int) record.Owner {
	digest, err := c.tombstones.View().Matcher().DigestSubject("user.id", fmt.Sprint("rider-", rider))
	require.NoError(c.t, err)
	return record.Owner{Digest: digest, Key: subject.ComputeKeyID("user.id")}
}

// logBatch acknowledges records in a random partition, which it sometimes cuts.
func (c *testCluster) logBatch(records []modelRecord, resource []byte) {
	id := cluster.PartitionID(c.random.IntN(partitionCount))
	c.appendBatch(id, c.clock.Now(), records, resource)
	if c.random.IntN(2) == 0 {
		_, err := c.cutPartition(c.t.Context(), id, 0)
		require.NoError(c.t, err)
	}
}

func (c *testCluster) appendBatch(id cluster.PartitionID, arrival time.Time, records []modelRecord, resource []byte) {
	c.cutLocks[id].AcquireUninterruptibly()
	defer c.cutLocks[id].Release()
	partition, view := &c.partitions[id], c.tombstones.View()
	if len(partition.rows) == 0 {
		partition.stamp = view.Stamp()
	}
	partition.offsets.Through, partition.arrival = partition.offsets.Through+1, arrival.Truncate(time.Second)
	for ordinal, added := range records {
		row := record.Row{
			Signal: record.Signals[ordinal%2], Time: 1, TraceID: getTraceID(added.trace), Resource: resource,
			Position: record.Position{Offset: partition.offsets.Through, Ordinal: uint32(ordinal)}, Attributes: encodeAttribute("badge", fmt.Sprint("b", added.trace)),
		}
		if added.rider != 0 {
			row.Attributes = append(row.Attributes, encodeAttribute("user.id", fmt.Sprint("rider-", added.rider))...)
		}
		view.Matcher().SetSubjects(&row)
		if partition.rows = append(partition.rows, row); added.rider != 0 && added.trace != 0 {
			partition.rows = append(partition.rows, record.Row{
				Signal: record.Links, TraceID: view.Digester().DigestTrace(&row.TraceID), Time: uint64(partition.arrival.UnixNano()),
				Position: row.Position, Owners: []record.Owner{c.getOwner(added.rider)},
			})
		}
		added.position, added.position.Partition = row.Position, uint32(id)
		c.layoutMutex.Lock()
		c.records = append(c.records, added)
		c.layoutMutex.Unlock()
	}
}

// logRandomBatches logs short traces, three that last and become shared, and records without a trace.
func (c *testCluster) logRandomBatches(batchCount int) {
	for range batchCount {
		records := make([]modelRecord, 1+c.random.IntN(12))
		for index := range records {
			r := &records[index]
			r.trace = [...]int{0, 1 + c.random.IntN(3), 4 + len(c.records)/6 + c.random.IntN(25)}[min(c.random.IntN(6), 2)]
			if rider := c.random.IntN(4 * riderCount); rider < riderCount && !c.isErased(rider) {
				r.rider = rider
			}
		}
		c.logBatch(records, nil)
		c.advanceTime(time.Duration(c.random.IntN(4)) * time.Second)
	}
}

func (c *testCluster) applyTombstone(digest record.SubjectDigest) {
	tombstonetest.ApplyErasure(c.t, c.tombstones, digest)
}

func (c *testCluster) eraseRandomRider() {
	if rider := 1 + c.random.IntN(riderCount-1); !c.isErased(rider) {
		c.erasedRiders = append(c.erasedRiders, rider)
		c.applyTombstone(c.getOwner(rider).Digest)
	}
}

// readShards returns the rows with signal that the holders with rank have.
func (c *testCluster) readShards(rank int, signals ...record.Signal) (rows []record.Row) {
	for _, window := range c.Layout().Windows {
		for id, placement := range window.AllShards() {
			if window.IsEmpty() {
				break
			}
			snapshot, err := c.nodes[placement.Holders[rank%len(placement.Holders)]-1].host.Shards.OpenShard(c.t.Context(), id, c.Layout().Committed)
			require.NoError(c.t, err)
			for _, signal := range signals {
				plan, err := snapshot.Plan(store.Selection{Signal: signal, Columns: segment.AllColumns | segment.ColumnOwners}, c.tombstones.View())
				require.NoError(c.t, err)
				for _, page := range plan.Pages {
					pageRows, err := plan.ReadPage(page, new(store.PageBuffer))
					require.NoError(c.t, err)
					rows = append(rows, pageRows...)
				}
			}
			snapshot.Release()
		}
	}
	return rows
}

// checkAgainstModel compares the rows and the link rows of one copy of all shards with the history.
func (c *testCluster) checkAgainstModel() {
	t, rank, riders := c.t, c.random.IntN(2), map[record.Owner]int{}
	t.Helper()
	for rider := range riderCount {
		riders[c.getOwner(rider)] = rider
	}
	listRiders := func(owners []record.Owner) (listed []int) {
		for _, owner := range link.KeyGroups(nil).AppendSubjects(nil, owners) {
			listed = append(listed, riders[owner])
		}
		return slices.Sorted(slices.Values(listed))
	}
	rows, links := map[record.Position][]record.Row{}, map[record.TraceDigest][]record.Row{}
	for _, row := range c.readShards(rank, record.Traces, record.Logs) {
		rows[row.Position] = append(rows[row.Position], row)
	}
	linkedRiders := map[record.TraceDigest][]int{}
	for _, row := range c.readShards(rank, record.Links) {
		// Discovery also finds a subject behind the shared marker.
		subjects := slices.DeleteFunc(slices.Clone(row.Owners), func(owner record.Owner) bool { return link.GetKind(owner) != link.Subject })
		if linkedRiders[row.TraceID] = append(linkedRiders[row.TraceID], listRiders(subjects)...); row.Position.Partition == 0 {
			links[row.TraceID] = append(links[row.TraceID], row)
		}
	}
	for index, r := range c.records {
		digest := c.tombstones.View().Digester().DigestTrace(new(getTraceID(r.trace)))
		if r.round != 0 && r.trace != 0 && r.rider != 0 && !slices.Contains(linkedRiders[digest], r.rider) {
			t.Fatalf("no link row has the rider of %+v, so discovery would leave it in the source", r)
		}
		visible := c.selectVisible(index)
		owners, isShared := visible.listOwners(r.trace, len(visible.records))
		stored := rows[r.position]
		if delete(rows, r.position); r.round == 0 || c.isErased(r.rider) || r.rider == 0 && slices.ContainsFunc(owners, c.isErased) {
			if len(stored) != 0 {
				t.Fatalf("%+v with owners %v is in a shard, expected none; erased: %v", r, owners, c.erasedRiders)
			}
			continue
		}
		if expected := slices.DeleteFunc(slices.Clone(owners), c.isErased); len(stored) != 1 || !slices.Equal(listRiders(stored[0].Owners), expected) {
			t.Fatalf("%+v is stored as %+v, expected one row with the owners %v", r, stored, expected)
		}
		if r.trace == 0 {
			continue
		}
		traceLinks := links[digest]
		if !slices.ContainsFunc(traceLinks, func(row record.Row) bool {
			return row.Position.Offset == logpos.Offset(r.round) && slices.Equal(listRiders(row.Owners), owners) && link.IsShared(row.Owners, c.getOwner(0).Key) == isShared
		}) {
			t.Fatalf("%+v has the link rows %+v, expected one of its round with %v, shared %t", r, traceLinks, owners, isShared)
		}
		for _, row := range traceLinks {
			isCovering := func(o record.Owner) bool {
				return link.GetKind(o) == link.Late && link.GetMarkerNumber(o) <= uint64(r.round)
			}
			if row.Position.Offset > logpos.Offset(r.round) && len(listRiders(row.Owners)) > len(owners) && !slices.ContainsFunc(row.Owners, isCovering) {
				t.Fatalf("%+v has only the owners %v, but the link row %+v has no late marker for it", r, owners, row)
			}
		}
	}
	if len(rows) > 0 {
		t.Fatalf("the shards have rows that were not logged: %+v", rows)
	}
	for _, traceLinks := range links {
		first := slices.MinFunc(traceLinks, func(first, second record.Row) int { return first.Position.Compare(second.Position) })
		for _, row := range traceLinks {
			if link.IsRetained(row.Owners) && len(listRiders(row.Owners)) > 0 && slices.Equal(listRiders(row.Owners), listRiders(first.Owners)) {
				t.Fatalf("the link row %+v is retained, although the first one has its owners", row)
			}
		}
	}
}
