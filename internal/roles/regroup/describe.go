package regroup

import (
	"cmp"
	"context"
	"runtime/debug"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A source reads maxCoreWeight for each of at most two cores in a round. Its slices
	// take about 1.5 times that, and a join or a builder no more.
	maxCoreWeight = 192 << 20
	// While the limit is reduced, one source may read this multiple of it. A partition that was left out of a round so catches up.
	// Every node waits for the largest source.
	sourceWeightFactor = 2
	// On a node with little memory it reads this share of the Go memory limit.
	weightMemoryDivisor = 12
	// A segment above the reduced limit, or 1/partsPerRound of the full one, is divided into pieces of 1/partsPerRound of the former. That decodes pages.
	partsPerRound = 4
	// maxDescribedPartCount bounds the segments of one partition in a round.
	maxDescribedPartCount = 512
	catchUpTimeout        = 2 * time.Second
	startPeriod           = 20 * time.Second
	// No stamp is held while a source waits lookaheadTimeout for the segments of a flush.
	lookaheadTimeout = 20 * time.Second
	// A lookahead ends at its flush and its delay if more than minSkippedWeight follows. It reaches the flush unless
	// that adds more than maxLookaheadWeight to layout.LookaheadMargin, or storage lags beyond that margin. The round
	// then omits owners, so its cost does not grow with the backlog, and wrong arrivals affect only that choice.
	minSkippedWeight   = 512 << 10
	maxLookaheadWeight = 64 << 20
	// The arrivals of one partition go back by less than maxClockSkew when its leader changes.
	maxClockSkew = 10 * time.Second
)

func getMaxWeight() int64 {
	return min(maxCoreWeight*int64(min(platform.GetCoreCount(), 2)), debug.SetMemoryLimit(-1)/weightMemoryDivisor)
}

// openReplica returns a snapshot of a storage replica. It waits for request.MinThrough until deadline.
func (h *Host) openReplica(ctx context.Context, request replicaRequest, deadline time.Time) (snapshot *store.Snapshot, isCurrent bool, err error) {
	for {
		if snapshot, isCurrent, err = h.Replicas.OpenStorage(ctx, request.Partition, request.MinThrough); err != nil {
			return nil, false, err
		}
		err = h.Replicas.CheckFrontier(snapshot, request.Partition, request.Frontier)
		if err == nil && (snapshot.Through() >= request.MinThrough || !time.Now().Before(deadline) || ctx.Err() != nil) {
			return snapshot, isCurrent, nil
		}
		if snapshot.Release(); err != nil {
			return nil, false, err
		}
	}
}

// orderParts sets the Order of each of listed. The cluster clock stops while the controllers are
// down and the collectors extrapolate it, so their arrivals go back by the length of that outage.
// Moving the earlier ones back by as much keeps the order among partitions. All of listed were stored at the uptime listedAt.
func orderParts(listed []store.Part, listedAt, now time.Duration) []part {
	parts, next, shift := make([]part, len(listed)), listedAt, time.Duration(0)
	for index, current := range slices.Backward(listed) {
		if lead := current.Arrival - shift - next; lead > maxClockSkew {
			shift += lead
		} else if lead < -shift/2 {
			// Only the later arrivals were too high.
			shift = max(current.Arrival-next, 0)
		}
		next = max(min(next, current.Arrival-shift), 0)
		parts[index] = part{Part: current, Order: next}
		parts[index].Arrival = min(current.Arrival, now)
	}
	return parts
}

// listing holds the first uptime at which a storage replica has ended at the offset through.
type listing struct {
	through  logpos.Offset
	listedAt time.Duration
}

// listOrderedParts returns the parts of snapshot, a replica of partition, after the offset start. The
// last part keeps its Order from call to call, so it becomes due although its arrival lies in the future.
func (h *Host) listOrderedParts(snapshot *store.Snapshot, partition cluster.PartitionID, start logpos.Offset) []part {
	now := time.Duration(h.Clock.Now().UnixNano())
	current := listing{snapshot.Through(), now}
	h.mutex.Lock()
	if known := h.listings[partition]; known.through == current.through {
		current.listedAt = min(known.listedAt, now)
	}
	h.listings[partition] = current
	h.mutex.Unlock()
	return orderParts(snapshot.ListParts(start), current.listedAt, now)
}

func (h *Host) describeReplicas(ctx context.Context, _ cluster.NodeID, request *describeRequest) (*description, error) {
	maxWeight, deadline := int64(float64(h.maxWeight)/request.LimitDivisor), time.Now().Add(catchUpTimeout)
	response := &description{
		MaxWeight: maxWeight, MaxSourceWeight: min(sourceWeightFactor*maxWeight, h.maxWeight), SpareBytes: h.GetSpareBytes(), BuildConcurrency: h.buildConcurrency,
		IsStarting: time.Since(h.startedAt) < startPeriod,
	}
	for _, replica := range request.Replicas {
		// The driver reports a partition without a readable replica.
		if described, err := h.describeReplica(ctx, replica, response, deadline); err == nil {
			response.Replicas = append(response.Replicas, described)
		}
	}
	return response, nil
}

func (h *Host) describeReplica(ctx context.Context, request replicaRequest, limits *description, deadline time.Time) (replicaDescription, error) {
	snapshot, isCurrent, err := h.openReplica(ctx, request, deadline)
	if err != nil {
		return replicaDescription{}, err
	}
	defer snapshot.Release()
	start := max(request.Frontier, snapshot.Start())
	described := replicaDescription{Partition: request.Partition, Offsets: store.Range{After: start, Through: max(start, snapshot.Through())}, IsCurrent: isCurrent}
	intactThrough, weight, wasFull := start, int64(0), false
	for _, whole := range h.listOrderedParts(snapshot, request.Partition, start) {
		// The planner needs the arrival of the segment after the one that exceeds the limit.
		if intactThrough, described.NewestOrder = whole.Offsets.Through, whole.Order; wasFull || len(described.Parts) >= cmp.Or(h.MaxDescribedPartCount, maxDescribedPartCount) {
			continue
		}
		pieces := []store.Part{whole.Part}
		if wasFull = weight > limits.MaxSourceWeight; !wasFull && whole.getWeight() > min(limits.MaxWeight, h.maxWeight/partsPerRound) {
			if pieces, err = snapshot.DividePart(whole.Part, int(whole.getWeight()*partsPerRound/limits.MaxWeight)+1); err != nil {
				return replicaDescription{}, err
			}
		}
		for _, piece := range pieces {
			added := part{Part: piece, Order: whole.Order, HasRemainder: piece.Offsets.Through < whole.Offsets.Through, SegmentWeight: whole.getWeight()}
			described.Parts, weight = append(described.Parts, added), weight+added.getWeight()
		}
	}
	described.IsCorrupt = intactThrough < described.Offsets.Through
	return described, nil
}

// findLookahead returns the offset through which the source of a partition sends link rows,
// or one below request.MinThrough if the round should omit owners.
func (h *Host) findLookahead(ctx context.Context, _ cluster.NodeID, request *lookaheadRequest) (*logpos.Offset, error) {
	snapshot, _, err := h.openReplica(ctx, request.replicaRequest, time.Now().Add(lookaheadTimeout))
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	parts, intactThrough := h.listOrderedParts(snapshot, request.Partition, request.Frontier), max(snapshot.Start(), min(request.Frontier, snapshot.Through()))
	if len(parts) > 0 {
		intactThrough = parts[len(parts)-1].Offsets.Through
	}
	through, isFound := selectLookahead(parts, intactThrough, request)
	if !isFound {
		return nil, status.Errorf(status.Unavailable, "the storage replica of partition %d is intact through offset %d, expected at least %d", request.Partition, intactThrough, request.MinThrough)
	}
	return &through, nil
}

// selectLookahead is findLookahead for a replica that has parts and ends at through.
func selectLookahead(parts []part, through logpos.Offset, request *lookaheadRequest) (lookahead logpos.Offset, isFound bool) {
	isComplete := through >= request.MinThrough
	sufficient := slices.IndexFunc(parts, func(p part) bool {
		return p.Offsets.Through >= request.MinThrough && p.Order > request.NewestOrder+request.Delay
	})
	if sufficient >= 0 && sumWeights(parts[sufficient+1:]) > minSkippedWeight {
		parts, through = parts[:sufficient+1], parts[sufficient].Offsets.Through
	}
	last := slices.IndexFunc(parts, func(p part) bool { return p.Order > request.NewestOrder+layout.LookaheadMargin })
	if last < 0 {
		return through, isComplete
	}
	if isComplete && sumWeights(parts[last+1:]) <= maxLookaheadWeight {
		return through, true
	}
	return parts[last].Offsets.Through, true
}

func sumWeights(parts []part) (weight int64) {
	for index := range parts {
		weight += parts[index].getWeight()
	}
	return weight
}
