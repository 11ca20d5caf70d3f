package regroup

import (
	"bytes"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	minSlotCount = 1 << 8
	// probeBatchSize lookups overlap their cache misses.
	probeBatchSize = 32
)

// traceTable holds the link state of the traces of one link shard and round, without pointers.
type traceTable struct {
	// slots is a hash table with linear probing, nearly in the order of the digests. A slot
	// is 0, or the high half of a hash above an index of traces plus 1.
	slots  []uint64
	traces []traceState
	// owners holds the owner lists. A list that changes is appended again.
	owners, scratch []record.Owner
	// displaced holds the subjects that a shared marker has replaced.
	displaced map[record.TraceDigest]map[record.Owner]bool
	// loadedBits keeps the compiler from removing the loads of prefetch.
	loadedBits uint64
	// hasHistory is set once a trace has a roundSpan.
	hasHistory bool
}

type traceState struct {
	digest               record.TraceDigest
	ownerStart, ownerEnd uint32
	// pendingSeconds is the newest arrival of a pending marker, and oldestSeconds the oldest of any owner.
	pendingSeconds, oldestSeconds uint32
	// roundSpan is the number of rounds since the first one of the trace, up to math.MaxUint32.
	roundSpan uint32
}

func newTraceTable() *traceTable {
	return &traceTable{slots: make([]uint64, minSlotCount), displaced: map[record.TraceDigest]map[record.Owner]bool{}}
}

// reserve makes room for traceCount traces in the empty t.
func (t *traceTable) reserve(traceCount int) {
	t.slots = make([]uint64, max(minSlotCount, 1<<bits.Len(uint(2*traceCount))))
	t.traces, t.owners = make([]traceState, 0, len(t.slots)/2), make([]record.Owner, 0, len(t.slots)/2)
}

func (t *traceTable) getHomeSlot(hash uint64) uint64 {
	index, _ := bits.Mul64(hash&^math.MaxUint32, uint64(len(t.slots)))
	return index
}

// prefetch loads the slots and the traces that the lookups of at most probeBatchSize digests will need.
func (t *traceTable) prefetch(digests []record.TraceDigest) {
	var slots [probeBatchSize]uint64
	for index := range digests {
		slots[index] = t.slots[t.getHomeSlot(digests[index].Hash())]
	}
	for index := 0; index < len(digests) && len(t.traces) > 0; index++ {
		t.loadedBits ^= uint64(t.traces[max(uint32(slots[index]), 1)-1].ownerStart)
	}
}

func (t *traceTable) findSlot(digest *record.TraceDigest) *uint64 {
	hash := digest.Hash()
	for index := t.getHomeSlot(hash); ; index++ {
		if slot := &t.slots[index&uint64(len(t.slots)-1)]; *slot == 0 || (*slot^hash)>>32 == 0 && t.traces[uint32(*slot)-1].digest == *digest {
			return slot
		}
	}
}

// findTrace returns nil if t lacks digest.
func (t *traceTable) findTrace(digest *record.TraceDigest) *traceState {
	if slot := *t.findSlot(digest); slot != 0 {
		return &t.traces[uint32(slot)-1]
	}
	return nil
}

// addTrace returns the index of digest in t.traces.
func (t *traceTable) addTrace(digest *record.TraceDigest) uint32 {
	if 2*len(t.traces) >= len(t.slots) {
		t.grow()
	}
	slot := t.findSlot(digest)
	if *slot == 0 {
		t.traces = append(t.traces, traceState{digest: *digest, oldestSeconds: math.MaxUint32})
		*slot = digest.Hash()&^math.MaxUint32 | uint64(len(t.traces))
	}
	return uint32(*slot) - 1
}

func (t *traceTable) grow() {
	previous := t.slots
	t.slots, t.traces = make([]uint64, 2*len(previous)), slices.Grow(t.traces, len(t.traces))
	mask := uint64(len(t.slots) - 1)
	for _, slot := range previous {
		if slot == 0 {
			continue
		}
		index := t.getHomeSlot(slot)
		for t.slots[index&mask] != 0 {
			index++
		}
		t.slots[index&mask] = slot
	}
}

func (t *traceTable) getOwners(trace *traceState) []record.Owner {
	return t.owners[trace.ownerStart:trace.ownerEnd]
}

// setOwners replaces the owner list of trace with owners, into which that list and added were merged.
func (t *traceTable) setOwners(trace *traceState, owners, added []record.Owner) {
	for _, marker := range owners {
		if link.GetKind(marker) == link.Shared {
			t.addDisplaced(trace, marker.Key, t.getOwners(trace))
			t.addDisplaced(trace, marker.Key, added)
		}
	}
	if t.scratch = owners; !slices.Equal(owners, t.getOwners(trace)) {
		trace.ownerStart, t.owners = uint32(len(t.owners)), append(t.owners, owners...)
		trace.ownerEnd = uint32(len(t.owners))
	}
}

func (t *traceTable) addDisplaced(trace *traceState, key record.KeyID, owners []record.Owner) {
	for _, owner := range owners {
		if owner.Key != key || link.GetKind(owner) != link.Subject {
			continue
		}
		if t.displaced[trace.digest] == nil {
			t.displaced[trace.digest] = map[record.Owner]bool{}
		}
		t.displaced[trace.digest][owner] = true
	}
}

func isPending(owner record.Owner) bool { return link.GetKind(owner) == link.Pending }

func (trace *traceState) observeArrival(owners []record.Owner, arrivalSeconds uint32) {
	if len(owners) > 0 {
		trace.oldestSeconds = min(trace.oldestSeconds, arrivalSeconds)
	}
	if slices.ContainsFunc(owners, isPending) {
		trace.pendingSeconds = max(trace.pendingSeconds, arrivalSeconds)
	}
}

// addLink adds a link row of a partition.
func (t *traceTable) addLink(trace *traceState, owners []record.Owner, arrivalSeconds uint32) {
	trace.observeArrival(owners, arrivalSeconds)
	t.setOwners(trace, link.MergeOwners(append(t.scratch[:0], t.getOwners(trace)...), owners), owners)
}

// addHistory adds the newest link row of trace in the link shards, after all other link rows. Its
// owners come first, so that the trace keeps its clustering key. Any other owner is late.
func (t *traceTable) addHistory(trace *traceState, previous *historyRow, round layout.Round) {
	merged := link.MergeOwners(t.scratch[:0], previous.owners)
	for _, owner := range t.getOwners(trace) {
		if merged = link.AddOwner(merged, owner); !slices.Contains(previous.owners, owner) {
			merged = link.AddOwner(merged, link.NewLateMarker(owner.Key, uint64(previous.firstRound)))
		}
	}
	trace.observeArrival(previous.owners, previous.arrivalSeconds)
	trace.roundSpan, t.hasHistory = uint32(min(round-previous.firstRound, math.MaxUint32)), true
	t.setOwners(trace, merged, previous.owners)
}

// addLateMarkers marks as late, after addHistory, the subjects of each trace whose rows get no owners in round.
// It reports whether one of those is not shared under link.PersonKey.
func (t *traceTable) addLateMarkers(round layout.Round, omitsOwners func(*traceState, []record.Owner) bool, pace func()) (hasOmittedOwners bool) {
	const paceTraceCount = 1 << 12
	for index := range t.traces {
		if index%paceTraceCount == 0 {
			pace()
		}
		trace := &t.traces[index]
		if !omitsOwners(trace, t.getOwners(trace)) {
			continue
		}
		marked := append(t.scratch[:0], t.getOwners(trace)...)
		for _, owner := range t.getOwners(trace) {
			if link.GetKind(owner) == link.Subject {
				marked = link.AddOwner(marked, link.NewLateMarker(owner.Key, uint64(round)))
				hasOmittedOwners = hasOmittedOwners || !link.IsShared(marked, link.PersonKey)
			}
		}
		t.setOwners(trace, marked, nil)
	}
	return hasOmittedOwners
}

// fillLinkRow sets the fields that the link row of trace has in round. A link tombstone must not
// settle a later pending marker, and must settle a subject however late the round is.
func (t *traceTable) fillLinkRow(row *record.Row, trace *traceState, round layout.Round, oldestArrival time.Duration) {
	row.Signal, row.TraceID, row.Owners = record.Links, trace.digest, t.getOwners(trace)
	seconds := min(uint64(trace.oldestSeconds), uint64(oldestArrival/time.Second))
	if slices.ContainsFunc(row.Owners, isPending) {
		seconds = uint64(trace.pendingSeconds)
	}
	row.Time, row.Position = seconds*uint64(time.Second), record.Position{Offset: logpos.Offset(round), Ordinal: trace.roundSpan}
}

// appendDisplacedRows appends link rows with the displaced subjects of the trace of row, a result of
// fillLinkRow. Sources and abandoned runs still have those subjects, and lose one only by a link
// tombstone, so discovery must find it here. Position.Partition numbers these rows from 1.
func (t *traceTable) appendDisplacedRows(dst []record.Row, row record.Row) []record.Row {
	for _, row.Owners = range link.SplitDisplaced(slices.Collect(maps.Keys(t.displaced[row.TraceID]))) {
		// The marker retains the row. No store derives the link of a stored owner or a dropped record, by which a receipt would count the trace.
		row.Owners = link.InsertSharedMarker(row.Owners, row.Owners[0].Key)
		row.Position.Partition++
		dst = append(dst, row)
	}
	return dst
}

// listDigests returns the sorted digests. The insertion sort takes linear time, because the hash is keyed.
func (t *traceTable) listDigests(pace func()) []record.TraceDigest {
	const chunkSlotCount = 1 << 12
	digests := make([]record.TraceDigest, 0, len(t.traces))
	var indexes [chunkSlotCount]uint32
	for slots := range slices.Chunk(t.slots, chunkSlotCount) {
		sortedCount, count := len(digests), uint32(0)
		for _, slot := range slots {
			indexes[count], count = uint32(slot)-1, count+min(uint32(slot), 1)
		}
		for _, index := range indexes[:count] {
			digests = append(digests, t.traces[index].digest)
		}
		for next := sortedCount; next < len(digests); next++ {
			for index := next; index > 0 && digests[index].Hash() <= digests[index-1].Hash() && bytes.Compare(digests[index][:], digests[index-1][:]) < 0; index-- {
				digests[index], digests[index-1] = digests[index-1], digests[index]
			}
		}
		pace()
	}
	return digests
}
