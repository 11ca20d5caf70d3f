// Package regroup moves rows from the partitions to shards by owner, in rounds. A Driver on the
// control leader plans each round, gives its tasks to the Hosts and commits it. The exchange of
// a round (scan, join, split) leaves its results in memory, and may overlap with the writing of the
// runs of its predecessor (collect, build, copy). journal/decisions/round-tasks.md has the design.
//
// Invariants (I12, I13):
//   - A round commits only if its builds have read as many rows as the sources in the commit have
//     split, and each join as many traces and link rows as the scans have sent to it.
//   - Each join that gives owners reads the link rows of every partition, from its source or from another replica.
//   - The sources and the joins of a round are final before its first build, so every
//     run of one shard and round has the same rows, whichever node builds it.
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
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
)

// The driver calls these, in this order.
var (
	describeMethod  = transport.NewMethod[describeRequest, description]("regroup.describe")
	lookaheadMethod = transport.NewMethod[lookaheadRequest, logpos.Offset]("regroup.lookahead")
	prepareMethod   = transport.NewMethod[prepareRequest, watermark.Stamp]("regroup.prepare")
	// A call of executeMethod lasts as long as the attempt on its node.
	executeMethod = transport.NewMethod[executeRequest, taskResponse[struct{}]]("regroup.execute")

	scanMethod      = transport.NewMethod[scanRequest, taskResponse[struct{}]]("regroup.scan")
	joinMethod      = transport.NewMethod[joinRequest, taskResponse[joinResult]]("regroup.join")
	splitMethod     = transport.NewMethod[splitRequest, taskResponse[splitResult]]("regroup.split")
	stopSplitMethod = transport.NewMethod[taskRequest, taskResponse[struct{}]]("regroup.stop_split")
	collectMethod   = transport.NewMethod[collectRequest, taskResponse[collectResult]]("regroup.collect")
	buildMethod     = transport.NewMethod[buildRequest, taskResponse[buildResult]]("regroup.build")
	copyMethod      = transport.NewMethod[copyRequest, copyResponse]("regroup.copy")
)

// The driver calls avoidMethod at any time.
var avoidMethod = transport.NewMethod[avoidRequest, taskResponse[struct{}]]("regroup.avoid")

// The tasks call these. A stream can be read any number of times.
var (
	tracesMethod  = transport.NewStreamMethod[streamRequest]("regroup.traces")
	ownersMethod  = transport.NewStreamMethod[streamRequest]("regroup.owners")
	linksMethod   = transport.NewStreamMethod[streamRequest]("regroup.links")
	slicesMethod  = transport.NewStreamMethod[streamRequest]("regroup.slices")
	historyMethod = transport.NewMethod[historyRequest, historyResponse]("regroup.history")
)

type describeRequest struct {
	Replicas []replicaRequest `json:"replicas"`
	// LimitDivisor reduces the size of the round.
	LimitDivisor float64 `json:"limit_divisor"`
}

type replicaRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Frontier  logpos.Offset       `json:"frontier"`
	// The replica waits a short time for MinThrough.
	MinThrough logpos.Offset `json:"min_through,omitempty"`
}

type description struct {
	// MaxWeight is what the node can join and build in one round. MaxSourceWeight bounds the parts that it reads.
	MaxWeight        int64 `json:"max_weight"`
	MaxSourceWeight  int64 `json:"max_source_weight"`
	BuildConcurrency int   `json:"build_concurrency"`
	// SpareBytes is what the disk can take before the node gets no further shard.
	SpareBytes int64 `json:"spare_bytes"`
	// IsStarting is set for startPeriod after the start of the node, in which it catches up and has cold caches.
	IsStarting bool `json:"is_starting,omitempty"`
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
	Offsets   store.Range   `json:"offsets"`
	Lookahead logpos.Offset `json:"lookahead"`
	RowCount  int64         `json:"row_count"`
}

type prepareRequest struct {
	Round layout.Round `json:"round"`
	// After is the round whose frontier this one continues. It may not have committed yet.
	After       layout.Round                `json:"after"`
	Version     layout.Version              `json:"version"`
	ShardCounts [len(layout.ShardKinds)]int `json:"shard_counts"`
	Sources     []cluster.NodeID            `json:"sources"`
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

// taskRequest is the start of each request that needs a prepared attempt.
type taskRequest struct {
	Round layout.Round `json:"round"`
}

func (r taskRequest) getRound() layout.Round { return r.Round }

// taskResponse has either field.
type taskResponse[Result any] struct {
	Result  *Result  `json:"result,omitempty"`
	Failure *failure `json:"failure,omitempty"`
}

type executeRequest struct {
	taskRequest
	// Stamp is the maximum of the stamps that the nodes hold.
	Stamp watermark.Stamp `json:"stamp"`
}

// avoidRequest ends the streams of the callee from Nodes, and prevents further ones.
type avoidRequest struct {
	taskRequest
	Nodes []cluster.NodeID `json:"nodes"`
}

type scanRequest struct {
	taskRequest
	// LinkRange, unless nil, makes this a link scan: it reads only the link rows of one partition, in place of its source. Its Offsets are empty.
	LinkRange *sourceRange `json:"link_range,omitempty"`
}

// joinInputs is the departure of a join from prepareRequest.Sources.
type joinInputs struct {
	// LinkScans has the node with the link scan of each partition of ReplacedSources.
	ReplacedSources []cluster.NodeID                       `json:"replaced_sources,omitempty"`
	LinkScans       map[cluster.PartitionID]cluster.NodeID `json:"link_scans,omitempty"`
	// LacksPartition is set once every replica of a partition is lost. The join then gives no owners, as with prepareRequest.OmitsOwners, and has no LinkScans.
	LacksPartition bool `json:"lacks_partition,omitzero" gate:"regroup.lacks_partition"`
}

type joinRequest struct {
	taskRequest
	joinInputs
	LinkShard uint32 `json:"link_shard"`
	// Previous has the join of prepareRequest.After for LinkShard, until that round has committed.
	Previous joinLocation `json:"previous"`
}

// joinLocation names the join of one link shard that counts. Other nodes may have the output of an abandoned one.
type joinLocation struct {
	Joiner cluster.NodeID `json:"joiner"`
	// Nodes have its output, or are copying it.
	Nodes []cluster.NodeID `json:"nodes,omitempty"`
}

type joinResult struct {
	// HasOmittedOwners is the result of traceTable.addLateMarkers.
	HasOmittedOwners bool `json:"has_omitted_owners,omitempty"`
}

type splitRequest struct {
	taskRequest
	// JoinNodes lists for each link shard the nodes with the output of its join, the joiner first.
	JoinNodes [][]cluster.NodeID `json:"join_nodes"`
}

type splitResult struct {
	work
	// Through has for each of prepareRequest.Ranges the offset through which the slices have its rows.
	Through []logpos.Offset `json:"through"`
	// IsNearLimit is set if the slices of a round of twice the size would not fit.
	IsNearLimit bool `json:"is_near_limit,omitempty"`
}

// collectRequest copies results of the exchange into the memory of the callee, so that they outlive their nodes.
type collectRequest struct {
	taskRequest
	// Version is a layout that the callee waits for.
	Version layout.Version `json:"version,omitempty"`
	// RowShards are copied from every source but OmittedSources.
	RowShards      []uint32         `json:"row_shards,omitempty"`
	OmittedSources []cluster.NodeID `json:"omitted_sources,omitempty"`
	// ExtraRowShards are copied only from the source that is their key.
	ExtraRowShards map[cluster.NodeID][]uint32 `json:"extra_row_shards,omitempty"`
	Joins          map[uint32]joinLocation     `json:"joins,omitempty"`
	// Relay, unless 0, has collected the one element of RowShards, and supplies it in place of the sources.
	Relay cluster.NodeID `json:"relay,omitzero"`
}

type collectResult struct {
	// There is at most one failure for each source, and for each of collectRequest.Joins.
	SourceFailures []*failure `json:"source_failures,omitempty"`
	JoinFailures   []*failure `json:"join_failures,omitempty"`
}

// runRequest names the run of a round on a node that the layout with Version lists for its shard.
type runRequest struct {
	Shard   layout.ShardID `json:"shard"`
	Version layout.Version `json:"version"`
}

type buildRequest struct {
	taskRequest
	runRequest
	// OmittedSources are not in the commit. Join has the link rows, if Shard is a link shard.
	OmittedSources []cluster.NodeID `json:"omitted_sources,omitempty"`
	Join           joinLocation     `json:"join,omitzero"`
}

type buildResult struct {
	// The RowCount of a link shard is 0.
	work
	Run store.SegmentInfo `json:"run"`
	// IsNearLimit is set if the large values of a round of twice the size would not fit.
	IsNearLimit bool `json:"is_near_limit,omitempty"`
}

// copyRequest needs no prepared attempt, because a copy is scrubbed to the watermark of its receiver.
type copyRequest struct {
	runRequest
	Rounds store.Range    `json:"rounds"`
	Source cluster.NodeID `json:"source"`
}

type copyResponse = taskResponse[store.SegmentInfo]

// failure is an error with the node that has probably caused it.
type failure struct {
	Suspect cluster.NodeID `json:"suspect"`
	Message string         `json:"message"`
	// IsTooLarge is set if a smaller round may succeed.
	IsTooLarge bool `json:"is_too_large,omitempty"`
	// IsSilent is transport.IsSilent, and IsInconsistent stands for errInconsistent.
	IsSilent       bool `json:"is_silent,omitempty"`
	IsInconsistent bool `json:"is_inconsistent,omitempty"`
}

func (f *failure) Error() string { return fmt.Sprintf("node %s: %s", f.Suspect, f.Message) }

func (f *failure) Is(target error) bool { return f.IsInconsistent && target == errInconsistent }

// endsRound reports whether no other node can do better.
func (f *failure) endsRound() bool { return f.Suspect == 0 || f.IsTooLarge || f.IsInconsistent }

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
	return &failure{
		Suspect: suspect, Message: err.Error(), IsTooLarge: errors.Is(err, errTooLarge), IsSilent: transport.IsSilent(err), IsInconsistent: errors.Is(err, errInconsistent),
	}
}

type streamRequest struct {
	Round layout.Round `json:"round"`
	// slicesMethod uses RowShards, and the other methods LinkShard.
	LinkShard uint32   `json:"link_shard,omitempty"`
	RowShards []uint32 `json:"row_shards,omitempty"`
	// Partition, unless nil, selects a link scan for tracesMethod.
	Partition *cluster.PartitionID `json:"partition,omitempty"`
	// Joiner selects the join for ownersMethod and linksMethod. HasOwners adds its owner lists to its link rows.
	Joiner    cluster.NodeID `json:"joiner,omitzero"`
	HasOwners bool           `json:"has_owners,omitempty"`
	// IsDelimited adds an empty message after the symbols of the slices.
	IsDelimited bool `json:"is_delimited,omitempty"`
	// Source, unless 0, selects the slice that the callee has collected from that node. The stream is then delimited.
	Source cluster.NodeID `json:"source,omitzero"`
}

// callNode is Method.Call, and attributes its error to node. A repeated round costs more than the
// wait for a slow node, so only a caller with an alternative uses transport.WithFailover.
func callNode[Request, Response any](ctx context.Context, t *transport.Transport, node cluster.NodeID, method transport.Method[Request, Response], request *Request) (*Response, error) {
	response, err := method.Call(ctx, t, transport.To(node), request)
	return response, attributeError(node, err)
}

// callTask is callNode for a method whose response can attribute a failure to another node.
func callTask[Request, Result any](ctx context.Context, t *transport.Transport, node cluster.NodeID, method transport.Method[Request, taskResponse[Result]], request *Request) (*Result, error) {
	response, err := callNode(ctx, t, node, method, request)
	if err != nil {
		return nil, err
	} else if response.Failure != nil {
		return nil, response.Failure
	}
	return response.Result, nil
}
