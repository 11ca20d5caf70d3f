package fanout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
)

// Node 1 leads every partition. Partition N and shard N are on the storage nodes with the indexes N and N+1.
const (
	leaderID cluster.NodeID = iota + 1
	firstStorageID
	// Each partition has one row at each offset from 1 through lastOffset.
	lastOffset        = 12
	slowFrameDuration = 200 * time.Millisecond
)

type fault int

const (
	noFault fault = iota
	// refusesCalls fails each call at once, and failsMidway after half of its rows.
	refusesCalls
	failsMidway
	// lacksOddSources fails the partitions and shards with an odd number.
	lacksOddSources
	isPaused
	// sendsOnlyHeartbeats stays alive without progress.
	sendsOnlyHeartbeats
	// isSlow takes slowFrameDuration for each row, which is below HedgeDelay.
	isSlow
	faultCount
)

// modelCluster is an Operation whose value is the positions of the rows. It has no transport and no store.
type modelCluster struct {
	cluster.View
	t           testing.TB
	clusterMap  cluster.Map
	layouts     layout.Publisher
	coordinator *Coordinator
	// Storage has the offsets through storedThrough, and the spill those after spillStart.
	storedThrough, spillStart logpos.Offset

	mutex  sync.Mutex
	faults map[cluster.NodeID]fault
	// roundEnds has the frontier of all partitions after each round. Round N is all of window N.
	roundEnds                             []logpos.Offset
	calls                                 []Call
	runningCallCount, maxRunningCallCount int
}

func newModelCluster(t testing.TB, partitionCount int) *modelCluster {
	c := &modelCluster{t: t, storedThrough: lastOffset, spillStart: lastOffset, faults: map[cluster.NodeID]fault{}, roundEnds: []logpos.Offset{0}}
	c.clusterMap.Partitions = make([]cluster.Partition, partitionCount)
	for index := range c.clusterMap.Partitions {
		partition := &c.clusterMap.Partitions[index]
		partition.ID, partition.Log = cluster.PartitionID(index), []cluster.Replica{{Node: leaderID, State: cluster.ReplicaActive}}
		for _, node := range c.listHolders(index) {
			partition.Storage = append(partition.Storage, cluster.Replica{Node: node, State: cluster.ReplicaActive})
		}
	}
	c.coordinator = NewCoordinator(Config{View: c, Router: routing.NewRouter(c), Layouts: &c.layouts})
	return c
}

func runCluster(t *testing.T, partitionCount int, test func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, newModelCluster(t, partitionCount)) })
}

func (*modelCluster) LocalID() cluster.NodeID                        { return leaderID }
func (c *modelCluster) Map() *cluster.Map                            { return &c.clusterMap }
func (*modelCluster) IsDown(cluster.NodeID) bool                     { return false }
func (*modelCluster) GuessLeader(cluster.PartitionID) cluster.NodeID { return leaderID }

func (c *modelCluster) listHolders(index int) []cluster.NodeID {
	nodeCount := len(c.clusterMap.Partitions)
	return []cluster.NodeID{firstStorageID + cluster.NodeID(index%nodeCount), firstStorageID + cluster.NodeID((index+1)%nodeCount)}
}

func (c *modelCluster) setFault(injected fault, nodes ...cluster.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		c.faults[node] = injected
	}
}

// commitRound moves the offsets through frontier into a new window of shardCount shards. Storage drops them at once.
func (c *modelCluster) commitRound(frontier logpos.Offset, shardCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.layouts.Layout()
	window := &layout.Window{ID: layout.WindowID(next.Committed + 1), After: next.Committed, Through: next.Committed + 1}
	for index := range shardCount {
		window.Shards[layout.RowShard] = append(window.Shards[layout.RowShard], layout.Shard{Holders: c.listHolders(index)})
	}
	next.Version, next.Committed, next.Windows = next.Version+1, window.Through, append(slices.Clip(next.Windows), window)
	next.Frontier, c.roundEnds = slices.Repeat([]logpos.Offset{frontier}, len(c.clusterMap.Partitions)), append(c.roundEnds, frontier)
	c.layouts.Publish(&next)
}

// readCopies returns what the node of call has of its targets.
func (c *modelCluster) readCopies(call *Call) (positions []record.Position, report Report, _ error) {
	isMissing := func(number int) bool {
		return !call.FromSpill && (!slices.Contains(c.listHolders(number), call.Node) || c.faults[call.Node] == lacksOddSources && number%2 == 1)
	}
	errMissing := status.FromError(errors.New("the copy is missing or lags"))
	for _, target := range call.Targets {
		var missing ShardListBuilder
		for id := range target.Shards.All() {
			if isMissing(int(id.Index)) {
				missing.Add(id)
			} else if round := logpos.Offset(id.Window); call.Rounds.After < round && round <= call.Rounds.Through {
				positions = c.appendShardRows(positions, id, call.Pin)
			}
		}
		result := TargetResult{Shards: missing.List, Partition: target.Partition, Through: cmp.Or(target.Through, lastOffset)}
		switch {
		case !target.IsPartition() && missing.List == nil:
			continue
		case !target.IsPartition() || isMissing(int(target.Partition)):
			result.Error = errMissing
		case call.FromSpill:
			result.Start = c.spillStart
		case slices.Max(c.roundEnds) > target.After:
			return nil, report, status.Errorf(status.StaleLayout, "a round has taken the rows")
		case c.storedThrough < result.Through:
			result.Error = errMissing
		}
		for offset := max(target.After, result.Start) + 1; result.Error == nil && offset <= result.Through; offset++ {
			positions = append(positions, record.Position{Partition: uint32(target.Partition), Offset: offset})
		}
		report.Targets = append(report.Targets, result)
	}
	return positions, report, nil
}

func (c *modelCluster) appendShardRows(positions []record.Position, id layout.ShardID, pin Pin) []record.Position {
	shardCount := uint64(len(c.layouts.Layout().FindWindow(id.Window).Shards[layout.RowShard]))
	for partition := range c.clusterMap.Partitions {
		for offset := c.roundEnds[id.Window-1] + 1; offset <= c.roundEnds[id.Window]; offset++ {
			isSelected := pin.PartitionOffsets == nil ||
				partition < len(pin.PartitionOffsets) && pin.PartitionOffsets[partition].After < offset && offset <= pin.PartitionOffsets[partition].Through
			if isSelected && (offset+logpos.Offset(partition))%logpos.Offset(shardCount) == logpos.Offset(id.Index) {
				positions = append(positions, record.Position{Partition: uint32(partition), Offset: offset})
			}
		}
	}
	return positions
}

// respond passes each row of call to deliver as one frame, which takes a millisecond.
func (c *modelCluster) respond(ctx context.Context, call *Call, deliver func(record.Position) error) (Report, error) {
	c.mutex.Lock()
	c.calls, c.runningCallCount = append(c.calls, *call), c.runningCallCount+1
	c.maxRunningCallCount = max(c.maxRunningCallCount, c.runningCallCount)
	injected := c.faults[call.Node]
	positions, report, err := c.readCopies(call)
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.runningCallCount--
	}()
	switch injected {
	case refusesCalls:
		return Report{}, errors.New("connection refused")
	case isPaused:
		<-ctx.Done()
		return Report{}, ctx.Err()
	case sendsOnlyHeartbeats:
		for err = nil; err == nil; {
			err = cmp.Or(platform.Sleep(ctx, 100*time.Millisecond), call.HandleFrame(false, ctx.Err))
		}
	default:
	}
	for index := 0; err == nil && index < len(positions); index++ {
		if injected == failsMidway && index > len(positions)/2 {
			return Report{}, errors.New("connection reset")
		}
		duration := time.Millisecond
		if injected == isSlow {
			duration = slowFrameDuration
		}
		if err = platform.Sleep(ctx, duration); err == nil {
			err = call.HandleFrame(true, func() error { return deliver(positions[index]) })
		}
	}
	return report, err
}

func (c *modelCluster) Call(ctx context.Context, call *Call) (result Result[[]record.Position], err error) {
	c.mutex.Lock()
	isDelegateUp := call.IsDelegated && (c.faults[call.Node] == noFault || c.faults[call.Node] == lacksOddSources)
	if isDelegateUp {
		c.calls = append(c.calls, *call)
	}
	if c.mutex.Unlock(); isDelegateUp {
		return NewRead(c.coordinator, Policy{IsHedged: true}, call.Pin, c).ReadDirectly(ctx, call.Targets)
	}
	result.Report, err = c.respond(ctx, call, func(position record.Position) error {
		result.Value = append(result.Value, position)
		return nil
	})
	return result, err
}

func (*modelCluster) NewValue() []record.Position { return nil }
func (*modelCluster) Discard([]record.Position)   {}
func (*modelCluster) Merge(first, second []record.Position) ([]record.Position, error) {
	return append(first, second...), nil
}

func (c *modelCluster) readAll(policy Policy) (positions []record.Position, coverage Coverage, err error) {
	ctx, allowsPartial := c.t.Context(), !policy.Deadline.IsZero()
	coverage, err = c.coordinator.ReadNewest(ctx, allowsPartial, func(pinned *layout.Layout, partitions []Target) (Report, error) {
		partitions, read := NewPass(pinned, partitions).Partitions, NewRead(c.coordinator, policy, NewPin(pinned), c)
		result, err := read.ReadAll(ctx, slices.Concat(partitions, c.coordinator.ListRowShards(pinned)))
		if err == nil && allowsPartial {
			result, err = read.AddSpill(ctx, result, partitions)
		}
		positions = result.Value
		return result.Report, err
	})
	return positions, coverage, err
}

// streamAll calls observeCount, unless it is nil, with the number of rows so far after each row.
func (c *modelCluster) streamAll(bulk *BulkOptions, observeCount func(int)) (positions []record.Position, err error) {
	var mutex sync.Mutex
	stream := Stream{
		Bulk: bulk,
		Call: func(ctx context.Context, call *Call, receiver *Receiver) (Report, error) {
			return c.respond(ctx, call, func(position record.Position) error { return receiver.DeliverRows([]record.Row{{Position: position}}) })
		},
		Visit: func(rows []record.Row, _ layout.Round) error {
			mutex.Lock()
			defer mutex.Unlock()
			if positions = append(positions, rows[0].Position); observeCount != nil {
				observeCount(len(positions))
			}
			return nil
		},
	}
	_, err = c.coordinator.ReadNewest(c.t.Context(), false, func(pinned *layout.Layout, partitions []Target) (Report, error) {
		return c.coordinator.RunStream(c.t.Context(), stream, pinned, partitions)
	})
	return positions, err
}

// requireEachRowOnce fails the test if err is not nil or positions is not exactly all rows.
func (c *modelCluster) requireEachRowOnce(positions []record.Position, err error) {
	c.t.Helper()
	var actual, expected []string
	for _, position := range positions {
		actual = append(actual, fmt.Sprint(position.Partition, "/", position.Offset))
	}
	for index := range len(c.clusterMap.Partitions) * lastOffset {
		expected = append(expected, fmt.Sprint(index/lastOffset, "/", index%lastOffset+1))
	}
	slices.Sort(actual)
	if slices.Sort(expected); err != nil || !slices.Equal(actual, expected) {
		c.t.Fatalf("the read returns %v and the error %v, expected %v", actual, err, expected)
	}
}

func (c *modelCluster) requireCompleteRead(policy Policy) {
	c.t.Helper()
	positions, _, err := c.readAll(policy)
	c.requireEachRowOnce(positions, err)
}

func (c *modelCluster) countCalls(isCounted func(Call) bool) int {
	return len(slices.DeleteFunc(slices.Clone(c.calls), func(call Call) bool { return !isCounted(call) }))
}
