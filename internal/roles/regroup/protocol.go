// Package regroup moves rows from the storage replicas of the partitions to shards by
// owner, in rounds. A Driver on the control leader plans, registers and commits each
// round. A Host on each storage node is a source, joins traces with their link rows, and
// builds runs. journal/regrouping.md has the design.
//
// Invariants (I12, I13):
//   - A round commits only if its builders have read as many rows, and its joins as many
//     traces and link rows, as its sources have sent.
//   - The join of a row sees every link row that was acknowledged before that row was sent.
//   - The link row of a trace and round lists the owners that the rows of that round got, and
//     those of the earlier link rows. It has a late marker if an earlier row lacks one of them.
//   - A node holds its watermark from before the first byte of an attempt until it has
//     freed the last, and every byte covers the held stamps of all nodes.
package regroup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/stores/store"
)

// The driver calls these, in this order.
var (
	describeMethod  = transport.NewMethod[describeRequest, description]("regroup.describe")
	lookaheadMethod = transport.NewMethod[lookaheadRequest, uint64]("regroup.lookahead")
	prepareMethod   = transport.NewMethod[prepareRequest, watermark.Stamp]("regroup.prepare")
	executeMethod   = transport.NewMethod[executeRequest, result]("regroup.execute")
)

// The nodes of an attempt call these.
var (
	tracesMethod  = transport.NewStreamMethod[streamRequest]("regroup.traces")
	ownersMethod  = transport.NewStreamMethod[streamRequest]("regroup.owners")
	slicesMethod  = transport.NewStreamMethod[streamRequest]("regroup.slices")
	historyMethod = transport.NewMethod[historyRequest, historyResponse]("regroup.history")
	copyMethod    = transport.NewMethod[copyRequest, store.SegmentInfo]("regroup.copy")
)

type describeRequest struct {
	Replicas []replicaRequest `json:"replicas"`
	// LimitDivisor reduces the size of the round.
	LimitDivisor float64 `json:"limit_divisor"`
}

type replicaRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Frontier  uint64              `json:"frontier"`
	// The replica waits a short time for MinThrough.
	MinThrough uint64 `json:"min_through,omitempty"`
}

type description struct {
	// MaxWeight bounds the parts that the node reads in one round.
	MaxWeight int64 `json:"max_weight"`
	// SpareBytes is what the disk can take before the node gets no further shard.
	SpareBytes int64 `json:"spare_bytes"`
	// Replicas lacks those that cannot be read.
	Replicas []replicaDescription `json:"replicas"`
}

type replicaDescription struct {
	Partition cluster.PartitionID `json:"partition"`
	// Offsets is what the replica has after the frontier.
	Offsets store.Range `json:"offsets"`
	// NewestOrder is the Order of the last intact segment.
	NewestOrder time.Duration `json:"newest_order"`
	// Parts is a prefix of Offsets.
	Parts     []part `json:"parts,omitempty"`
	IsCurrent bool   `json:"is_current,omitempty"`
	IsCorrupt bool   `json:"is_corrupt,omitempty"`
}

type part struct {
	store.Part
	// Order is Arrival without the jumps of the cluster clock. It never decreases within a partition.
	Order time.Duration `json:"order"`
	// HasRemainder is set for each piece of a divided segment but the last. All pieces have the newest arrival of the segment.
	HasRemainder bool `json:"has_remainder,omitempty"`
	// SegmentWeight is that of the whole segment, which a source decodes for each piece.
	SegmentWeight int64 `json:"segment_weight"`
}

// minRowWeight is the weight of a row that compresses to less.
const minRowWeight = 32

// getWeight returns a size in bytes that the memory and the time for p are proportional to.
func (p *part) getWeight() int64 { return max(p.SizeBytes, p.RowCount*minRowWeight) }

type lookaheadRequest struct {
	// MinThrough is the result of a flush after the rows of the round were logged.
	replicaRequest
	// NewestOrder is the highest part.Order of the round.
	NewestOrder time.Duration `json:"newest_order"`
	// Delay is how long a row waits for the rest of its trace.
	Delay time.Duration `json:"delay"`
}

// sourceRange is what a round takes of one partition.
type sourceRange struct {
	Partition cluster.PartitionID `json:"partition"`
	// Offsets may be empty. The link rows from its end through Lookahead only give owners.
	Offsets   store.Range `json:"offsets"`
	Lookahead uint64      `json:"lookahead"`
	RowCount  int64       `json:"row_count"`
}

type prepareRequest struct {
	Round   layout.Round     `json:"round"`
	Version layout.Version   `json:"version"`
	Sources []cluster.NodeID `json:"sources"`
	// Builders has the holder that builds the run of each row shard.
	Builders []cluster.NodeID `json:"builders"`
	// Ranges is the input of the callee.
	Ranges        []sourceRange `json:"ranges,omitempty"`
	OldestArrival time.Duration `json:"oldest_arrival"`
	NewestArrival time.Duration `json:"newest_arrival"`
	// The join reads the windows with an arrival of at least MinLinkArrival.
	MinLinkArrival time.Duration `json:"min_link_arrival"`
	// OmitsOwners is set for plan.omitsOwners, and while the join would read a window that has lost links.
	OmitsOwners bool `json:"omits_owners,omitempty"`
	// IsSmallest states that the round cannot be repeated with fewer rows.
	IsSmallest bool `json:"is_smallest,omitempty"`
	// IsBehind gives the round priority over scans.
	IsBehind bool `json:"is_behind,omitempty"`
}

type executeRequest struct {
	Round layout.Round `json:"round"`
	// Stamp is the maximum of the stamps that the nodes hold.
	Stamp watermark.Stamp `json:"stamp"`
}

// counts is what the sources have sent, or the other roles have received.
type counts struct {
	RowCount   int64 `json:"row_count"`
	TraceCount int64 `json:"trace_count"`
	LinkCount  int64 `json:"link_count"`
}

func (c *counts) add(other counts) {
	c.RowCount, c.TraceCount, c.LinkCount = c.RowCount+other.RowCount, c.TraceCount+other.TraceCount, c.LinkCount+other.LinkCount
}

type builtRun struct {
	catalog.Run
	Shard layout.ShardID  `json:"shard"`
	Stamp watermark.Stamp `json:"stamp"`
}

type result struct {
	Sent     counts     `json:"sent"`
	Received counts     `json:"received"`
	Runs     []builtRun `json:"runs"`
	Split    work       `json:"split"`
	Build    work       `json:"build"`
	// HasOmittedOwners is the result of traceTable.addLateMarkers for any join of the node.
	HasOmittedOwners bool `json:"has_omitted_owners,omitempty"`
	// IsNearLimit is set if the slices of a round of twice the size would not fit.
	IsNearLimit bool     `json:"is_near_limit,omitempty"`
	Failure     *failure `json:"failure,omitempty"`
}

// failure is an error with the node that has probably caused it.
type failure struct {
	Suspect cluster.NodeID `json:"suspect"`
	Message string         `json:"message"`
	// IsTooLarge is set if a smaller round may succeed.
	IsTooLarge bool `json:"is_too_large,omitempty"`
}

func (f *failure) Error() string { return fmt.Sprintf("node %s: %s", f.Suspect, f.Message) }

var errTooLarge = errors.New("the round is too large")

// attributeError returns err as a *failure of suspect, unless it is nil or wraps one.
func attributeError(suspect cluster.NodeID, err error) error {
	if err == nil {
		return nil
	}
	return asFailure(suspect, err)
}

func asFailure(suspect cluster.NodeID, err error) *failure {
	if attributed, isAttributed := errors.AsType[*failure](err); isAttributed {
		return attributed
	}
	return &failure{Suspect: suspect, Message: err.Error(), IsTooLarge: errors.Is(err, errTooLarge)}
}

type streamRequest struct {
	Round layout.Round `json:"round"`
	// LinkShard is unused by slicesMethod.
	LinkShard uint32 `json:"link_shard,omitempty"`
}

type copyRequest struct {
	Shard  layout.ShardID `json:"shard"`
	Rounds store.Range    `json:"rounds"`
}

// callNode is Method.Call, and attributes its error to node. A repeated round costs more than the
// wait for a slow node, so only a caller with an alternative uses transport.WithFailover.
func callNode[Request, Response any](ctx context.Context, t *transport.Transport, node cluster.NodeID, method transport.Method[Request, Response], request *Request) (*Response, error) {
	response, err := method.Call(ctx, t, transport.To(node), request)
	return response, attributeError(node, err)
}
