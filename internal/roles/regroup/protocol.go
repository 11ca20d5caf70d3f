// Package regroup moves rows from the storage replicas of the partitions to shards by
// owner, in rounds. A Driver on the control leader plans, registers and commits each
// round. A Host on each storage node is a source, joins traces with their link rows, and
// builds runs. journal/regrouping.md has the design.
//
// Invariants (I12, I13):
//   - A round commits only if its builders have read as many rows, and its joins as many
//     traces and link rows, as its sources have sent.
//   - A row gets owners only if its join sees every link row that was acknowledged before that
//     row was sent. Offsets prove that, never arrivals.
//   - The link row of a trace and round lists the owners that the join of that round found, and those
//     of the earlier link rows. It has a late marker if a row of that round or an earlier one lacks one of them.
//   - A successor joins with the link runs of its predecessor, and writes no run before that has committed.
//   - A node holds its watermark from before the first byte of an attempt until it has
//     freed the last, and every byte covers the held stamps of all nodes.
package regroup

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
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
	// promoteMethod names the layout in which a successor has become the attempt, during its execution.
	promoteMethod = transport.NewMethod[layout.Version, struct{}]("regroup.promote")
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
	Parts     partList `json:"parts,omitempty"`
	IsCurrent bool     `json:"is_current,omitempty"`
	IsCorrupt bool     `json:"is_corrupt,omitempty"`
}

type part struct {
	store.Part
	// Order is Arrival without the jumps of the cluster clock. It never decreases within a partition.
	Order time.Duration
}

// partList is Base64 of varints in JSON. During a backlog, the driver of a large cluster receives 300,000 parts for each round.
type partList []part

// MarshalText implements encoding.TextMarshaler.
func (l partList) MarshalText() ([]byte, error) {
	var data []byte
	var previous part
	for _, p := range l {
		for _, number := range [...]int64{
			int64(p.Offsets.After - previous.Offsets.Through), int64(p.Offsets.Through - p.Offsets.After), p.RowCount, p.SizeBytes,
			int64(p.Arrival - previous.Arrival), int64(p.Order - p.Arrival),
		} {
			data = binary.AppendUvarint(data, uint64(number))
		}
		previous = p
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *partList) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	d := codec.Decoder{Data: data}
	var p part
	for *l = nil; len(d.Data) > 0 && !d.Failed; *l = append(*l, p) {
		p.Offsets.After = p.Offsets.Through + d.ReadUvarint()
		p.Offsets.Through, p.RowCount, p.SizeBytes = p.Offsets.After+d.ReadUvarint(), int64(d.ReadUvarint()), int64(d.ReadUvarint())
		for _, uptime := range [...]*time.Duration{&p.Arrival, &p.Order} {
			*uptime = p.Arrival + time.Duration(d.ReadUvarint())
		}
	}
	if d.Failed {
		return fmt.Errorf("a list of parts ends within a part, after %d bytes", len(data))
	}
	return err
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
	Round   layout.Round   `json:"round"`
	Version layout.Version `json:"version"`
	// Predecessor, unless 0, is the attempt of which Round is the layout.Layout.Successor.
	Predecessor layout.Round     `json:"predecessor,omitempty"`
	Sources     []cluster.NodeID `json:"sources"`
	// BuilderRanks has for each row shard the index of the holder that builds its run.
	BuilderRanks []uint8 `json:"builder_ranks"`
	// Ranges is the input of the callee.
	Ranges        []sourceRange `json:"ranges,omitempty"`
	OldestArrival time.Duration `json:"oldest_arrival"`
	NewestArrival time.Duration `json:"newest_arrival"`
	// The join reads the windows with an arrival of at least MinLinkArrival.
	MinLinkArrival time.Duration `json:"min_link_arrival"`
	// OmitsOwners is plan.omitsOwners.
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
	// PhaseEnds count from the start of the attempt.
	PhaseEnds [phaseCount]time.Duration `json:"phase_ends"`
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
