package regroup

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// listParts returns a part of sizeBytes and one offset for each arrival, in minutes.
func listParts(sizeBytes int64, nowMinutes time.Duration, arrivalMinutes ...time.Duration) []part {
	var listed []store.Part
	for index, minutes := range arrivalMinutes {
		listed = append(listed, store.Part{Offsets: store.Range{After: logpos.Offset(index), Through: logpos.Offset(index) + 1}, SizeBytes: sizeBytes, Arrival: minutes * time.Minute})
	}
	return orderParts(listed, nowMinutes*time.Minute, nowMinutes*time.Minute)
}

func TestOrderRemovesJumpsOfTheClock(t *testing.T) {
	for name, test := range map[string]struct{ arrivals, expected []time.Duration }{
		"steady":                  {[]time.Duration{70, 71, 90}, []time.Duration{70, 71, 90}},
		"outage of 10 minutes":    {[]time.Duration{80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90, 80, 81}, []time.Duration{70, 71, 72, 73, 74, 75, 76, 77, 78, 79, 80, 80, 81}},
		"nothing since an outage": {[]time.Duration{158, 159, 160}, []time.Duration{98, 99, 100}},
		"one wrong arrival":       {[]time.Duration{70, 71, 1e6, 73}, []time.Duration{70, 71, 73, 73}},
	} {
		var actual []time.Duration
		for _, ordered := range listParts(1, 100, test.arrivals...) {
			actual = append(actual, ordered.Order/time.Minute)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the orders are %d minutes, expected %d", name, actual, test.expected)
		}
	}
}

func TestLookaheadIsCompleteOrPassesTheMargin(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes         int64
		newestMinutes     time.Duration
		flushed, expected logpos.Offset
	}{
		"short backlog":                   {1 << 20, 1, 6, 6},
		"earlier flush":                   {1 << 20, 1, 5, 5},
		"flush within the delay":          {1 << 20, 1, 1, 3},
		"long backlog":                    {1 << 30, 1, 6, 4},
		"backlog of a few rounds":         {48 << 20, 1, 6, 4},
		"storage lags beyond the margin":  {1 << 20, 1, 7, 4},
		"storage lags within the margin":  {1 << 20, 4, 7, 0},
		"end of a long backlog is within": {1 << 30, 4, 6, 6},
	} {
		newest := listParts(1, 10, test.newestMinutes)[0]
		request := &lookaheadRequest{replicaRequest{MinThrough: test.flushed}, newest.Order, time.Minute}
		actual, isFound := selectLookahead(listParts(test.sizeBytes, 10, 1, 2, 3, 4, 5, 6), 6, request)
		if isFound != (test.expected != 0) || isFound && actual != test.expected {
			t.Errorf("%s: selectLookahead() = %d, %t, expected %d", name, actual, isFound, test.expected)
		}
	}
}

func TestPlanAdvancesAllPartitionsWithinItsLimits(t *testing.T) {
	for name, test := range map[string]struct {
		isDiskLow bool
		expected  []logpos.Offset
	}{
		"the others pass a full source by one segment":     {false, []logpos.Offset{2, 4, 4}},
		"nodes without free space reduce the total weight": {true, []logpos.Offset{1, 1, 1}},
	} {
		input := &planInput{frontier: make([]logpos.Offset, 3), descriptions: map[cluster.NodeID]*description{}, dueOrder: time.Hour, maxSpan: time.Hour}
		for index, sizeBytes := range []int64{50, 10, 10} {
			replica := replicaDescription{Partition: cluster.PartitionID(index), Offsets: store.Range{Through: 6}, Parts: listParts(sizeBytes, 10, 1, 2, 3, 4, 5, 6), IsCurrent: true}
			input.descriptions[cluster.NodeID(index+1)] = &description{MaxWeight: 100, MaxSourceWeight: 100, SpareBytes: 1 << 20, Replicas: []replicaDescription{replica}}
			if test.isDiskLow && index > 0 {
				input.descriptions[cluster.NodeID(index+1)].SpareBytes = -1
			}
		}
		planned, err := planRound(input)
		require.NoError(t, err)
		var actual []logpos.Offset
		for _, input := range planned.ranges {
			actual = append(actual, input.Offsets.Through)
		}
		if !slices.Equal(actual, test.expected) || !planned.hasBacklog {
			t.Errorf("%s: the plan ends at %v with backlog %t, expected %v and true", name, actual, planned.hasBacklog, test.expected)
		}
	}
}

func TestPartitionThatHasMissedRoundsDoesNotHoldTheOthersBack(t *testing.T) {
	// Each partition has a segment a second, of which a source takes 10.
	input := &planInput{frontier: []logpos.Offset{0, 30, 50}, descriptions: map[cluster.NodeID]*description{}, dueOrder: time.Hour, maxSpan: time.Hour}
	for index, frontier := range input.frontier {
		replica := replicaDescription{Partition: cluster.PartitionID(index), Offsets: store.Range{After: frontier, Through: 100}, IsCurrent: true}
		for offset := frontier; offset < frontier+12; offset++ {
			replica.Parts = append(replica.Parts, part{Part: store.Part{Offsets: store.Range{After: offset, Through: offset + 1}, SizeBytes: 10}, Order: time.Duration(offset) * time.Second})
		}
		input.descriptions[cluster.NodeID(index+1)] = &description{MaxWeight: 100, MaxSourceWeight: 100, SpareBytes: 1 << 20, Replicas: []replicaDescription{replica}}
	}
	planned, err := planRound(input)
	require.NoError(t, err)
	for index, expected := range []logpos.Offset{10, 40, 11 + logpos.Offset(maxLead/time.Second)} {
		if actual := planned.ranges[index].Offsets.Through; actual != expected {
			t.Errorf("partition %d ends at offset %d, expected %d", index, actual, expected)
		}
	}
}

func TestLinkRowHasTheTimeOfItsNewestPendingMarker(t *testing.T) {
	table, owner, marker := newTraceTable(), record.Owner{Digest: record.SubjectDigest{1}}, link.NewPendingMarker(0, 5)
	trace := &table.traces[table.addTrace(new(record.TraceDigest))]
	var withOwner, withMarker record.Row
	table.addLink(trace, []record.Owner{owner}, 40)
	table.fillLinkRow(&withOwner, trace, 9, time.Minute)
	table.addLink(trace, []record.Owner{marker}, 90)
	table.addHistory(trace, &historyRow{arrivalSeconds: 10, firstRound: 3}, 9)
	table.fillLinkRow(&withMarker, trace, 9, time.Minute)
	expected := []record.Owner{owner, link.NewLateMarker(0, 3), marker}
	if withOwner.Time != uint64(40*time.Second) || withMarker.Time != uint64(90*time.Second) || !slices.Equal(withMarker.Owners, expected) {
		t.Fatalf("the link rows are %+v and %+v, expected the times 40s and 90s and the owners %v", withOwner, withMarker, expected)
	}
}

func TestTraceTableListsItsDigestsInOrder(t *testing.T) {
	random, table := rand.NewChaCha8([32]byte{}), newTraceTable()
	expected := make([]record.TraceDigest, 20_000)
	for index := range expected {
		// Equal hashes at the end of the table wrap around.
		if _, _ = random.Read(expected[index][:]); index%1000 == 0 {
			copy(expected[index][:], bytes.Repeat([]byte{0xff}, 8))
		}
		if added, repeated := table.addTrace(&expected[index]), table.addTrace(&expected[index/2]); int(added) != index || int(repeated) != index/2 {
			t.Fatalf("addTrace() = %d and %d, expected %d and %d", added, repeated, index, index/2)
		}
	}
	slices.SortFunc(expected, func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
	if !slices.Equal(table.listDigests(func() {}), expected) {
		t.Fatal("listDigests() differs from the sorted digests")
	}
}

func FuzzJoinMessages(f *testing.F) {
	f.Add([]byte{0: linksMessage, digestBytes + 2: 3, digestBytes + 22: 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		if j := (&join{table: newTraceTable(), inputs: make([]joinInput, 1)}); len(message) > 0 && j.addMessage(&j.inputs[0], message, false) == nil && len(j.table.traces) > len(message)/digestBytes {
			t.Fatalf("%d bytes added %d traces", len(message), len(j.table.traces))
		}
		_, _ = new(historyRequest).UnmarshalBinary(message), new(historyResponse).UnmarshalBinary(message)
	})
}

func TestLaggingPartitionsGetSourcesOfTheirOwn(t *testing.T) {
	const sourceCount, plannedCount, segmentBytes, segmentCount = 175, 243, 4 << 20, 6
	input := &planInput{frontier: make([]logpos.Offset, plannedCount), descriptions: map[cluster.NodeID]*description{}, dueOrder: time.Hour, maxSpan: time.Hour}
	for node := range cluster.NodeID(sourceCount) {
		input.descriptions[node+1] = &description{MaxWeight: 1 << 30, MaxSourceWeight: 1 << 30, SpareBytes: 1 << 40}
	}
	for partition := range plannedCount {
		replica := replicaDescription{Partition: cluster.PartitionID(partition), IsCurrent: true}
		// The last round has omitted the source of every tenth partition.
		for offset := range logpos.Offset(segmentCount * (1 + codec.EncodeBool(partition%10 == 0))) {
			replica.Parts = append(replica.Parts, part{Part: store.Part{Offsets: store.Range{After: offset, Through: offset + 1}, SizeBytes: segmentBytes, RowCount: 1}})
			replica.Offsets.Through++
		}
		for _, index := range [...]int{partition * sourceCount / plannedCount, partition*sourceCount/plannedCount + 1 + partition%5} {
			described := input.descriptions[cluster.NodeID(index%sourceCount+1)]
			described.Replicas = append(described.Replicas, replica)
		}
	}
	planned, err := planRound(input)
	require.NoError(t, err)
	segmentCounts := map[cluster.NodeID]int64{}
	for partition, source := range planned.sources {
		segmentCounts[source] += planned.ranges[partition].RowCount
	}
	if actual := slices.Max(slices.Collect(maps.Values(segmentCounts))); actual > 2*segmentCount {
		t.Errorf("a source reads %d segments, expected at most %d", actual, 2*segmentCount)
	}
}
