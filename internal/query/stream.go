package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/partition"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/transport"
)

const (
	// scanConcurrency is the number of partitions that Scan streams at once.
	scanConcurrency = 16
	// ScanOffsets streams offsetScanConcurrency partitions at once, of which
	// nodeScanConcurrency come from one node.
	offsetScanConcurrency = 128
	nodeScanConcurrency   = 2
	flushConcurrency      = 512
	// outageTimeout is how long FlushPartitions and ScanOffsets wait for a
	// partition that delivers nothing.
	outageTimeout = 10 * time.Minute
	maxRetryDelay = 2 * time.Second
)

// ScanRequest asks for all rows of Query, in no particular order.
type ScanRequest struct {
	Query
	// Columns is the set of fields that the caller reads; 0 means all. Time and
	// Position are always set. Other fields may be set, Attributes only in part.
	Columns segment.Columns
	// Distinct lets the scan omit a row if it delivers another with the same
	// Resource, Scope, Name, Kind, Attributes, bucket bounds and quantiles, as far as Columns has them.
	Distinct bool
	// MaxRowCount, unless 0, is the number of rows above which the scan fails
	// with status.LimitExceeded.
	MaxRowCount int
}

// Scan streams every matching row to visit exactly once. visit owns the rows, is
// called by one goroutine at a time, and ends the scan by returning an error.
// With AllowPartial, some rows of a missing partition may have been visited.
func (e *Engine) Scan(ctx context.Context, view *tombstone.View, request ScanRequest, visit func([]record.Row) error) (Coverage, error) {
	task, err := newTask(operationStream, view, request.Query)
	if err != nil {
		return Coverage{}, err
	}
	task.Columns, task.Distinct = request.Columns, request.Distinct
	var (
		visitLock = platform.NewSemaphore(1)
		rowCount  int
		visitErr  error
	)
	visitSerially := func(rows []record.Row) error {
		visitLock.AcquireUninterruptibly()
		defer visitLock.Release()
		if rowCount += len(rows); visitErr == nil && request.MaxRowCount > 0 && rowCount > request.MaxRowCount {
			visitErr = status.Errorf(status.LimitExceeded, "the query matches more than %d records: narrow the time range or add filters", request.MaxRowCount)
		}
		if visitErr == nil {
			visitErr = visit(rows)
		}
		return visitErr
	}
	return e.coordinate(ctx, task, request.AllowPartial, func(ctx context.Context, targets []target) ([]outcome, error) {
		outcomes := make([]outcome, len(targets))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(scanConcurrency)
		for index, target := range targets {
			group.Go(func() (err error) {
				outcomes[index], err = e.streamPartition(ctx, task, target, sourceTimeout, func(cluster.PartitionID, error) {}, visitSerially)
				return err
			})
		}
		return outcomes, group.Wait()
	})
}

// OutageFunc receives the cause of each failed attempt to read a partition, and nil
// once the partition answers again. It is called concurrently.
type OutageFunc func(partition cluster.PartitionID, cause error)

// FlushPartitions returns, for each partition in the order of IDs, a readable
// offset that no record acknowledged before the call exceeds. It retries for up
// to outageTimeout.
func (e *Engine) FlushPartitions(ctx context.Context, reportOutage OutageFunc) ([]uint64, error) {
	offsets := make([]uint64, len(e.cluster.Map().Partitions))
	if len(offsets) == 0 {
		return nil, errNoPartitions
	}
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(flushConcurrency)
	for index := range offsets {
		id := cluster.PartitionID(index)
		flush := func(ctx context.Context, leader cluster.NodeID) error {
			response, err := partition.FlushMethod.Call(ctx, e.transport, transport.To(leader), &partition.FlushRequest{Partition: id})
			if err == nil {
				offsets[index] = response.Offset
			}
			return err
		}
		group.Go(func() error {
			attemptTimeout := sourceTimeout
			for delay := retryDelay; ; delay = min(2*delay, maxRetryDelay) {
				// CallLeader retries until its context ends, and would report nothing meanwhile.
				attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
				err := e.router.CallLeader(attemptContext, id, flush)
				cancel()
				attemptTimeout = min(2*attemptTimeout, Timeout)
				if reportOutage(id, err); err == nil {
					return nil
				}
				if platform.Sleep(ctx, platform.AddJitter(delay)) != nil {
					return fmt.Errorf("flush partition %d: %w", id, err)
				}
			}
		})
	}
	return offsets, group.Wait()
}

// ScanOffsets streams to visit, exactly once, every matching row at or below
// offsets, which FlushPartitions returned. It has no timeout and continues on
// another copy when one fails. visit owns the rows and is called concurrently.
// The rows are masked by view, and not necessarily by later erasures.
func (e *Engine) ScanOffsets(ctx context.Context, view *tombstone.View, query Query, offsets []uint64, reportOutage OutageFunc, visit func([]record.Row) error) error {
	task, err := newTask(operationStream, view, query)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	slots, slotsByNode := semaphore.NewWeighted(offsetScanConcurrency), map[cluster.NodeID]*semaphore.Weighted{}
	for index, offset := range offsets {
		if offset == 0 {
			continue
		}
		fixed := target{Partition: cluster.PartitionID(index), MinThrough: offset, Through: offset}
		var node cluster.NodeID
		if nodes := e.listStorageNodes(fixed.Partition); len(nodes) > 0 {
			node = nodes[0]
		}
		if slotsByNode[node] == nil {
			slotsByNode[node] = semaphore.NewWeighted(nodeScanConcurrency)
		}
		nodeSlots := slotsByNode[node]
		group.Go(func() error {
			for _, limit := range []*semaphore.Weighted{nodeSlots, slots} {
				if err := limit.Acquire(ctx, 1); err != nil {
					return err
				}
				defer limit.Release(1)
			}
			result, err := e.streamPartition(ctx, task, fixed, outageTimeout, reportOutage, visit)
			if err == nil {
				_, err = checkCoverage([]outcome{result}, false)
			}
			return err
		})
	}
	return group.Wait()
}

// positionSet is a sparse bitmap of positions, in words of 64 ordinals.
type positionSet map[record.Position]uint64

// add adds position and reports whether it was absent.
func (s positionSet) add(position record.Position) bool {
	word, bit := record.Position{Offset: position.Offset, Ordinal: position.Ordinal / 64}, uint64(1)<<(position.Ordinal%64)
	bits := s[word]
	s[word] = bits | bit
	return bits&bit == 0
}

// partitionStream reads one partition. Copies store their rows in different
// orders, so after a failure it starts again and drops the rows it has seen.
type partitionStream struct {
	engine *Engine
	task   *task
	visit  func([]record.Row) error
	seen   positionSet
	// endOutage, unless nil, is called before the next new row is delivered.
	endOutage func()
	// lastDelivery is when visit last returned, or when the stream began.
	lastDelivery      time.Time
	firstFrameTimeout time.Duration
}

// streamPartition returns a failed outcome when no copy has delivered a
// new row for timeout. It returns an error only if that is fatal or ctx has ended.
func (e *Engine) streamPartition(ctx context.Context, task *task, target target, timeout time.Duration,
	reportOutage OutageFunc, visit func([]record.Row) error,
) (outcome, error) {
	stream := &partitionStream{engine: e, task: task, visit: visit, seen: positionSet{}, lastDelivery: time.Now()}
	// Only a query is urgent enough to leave a node that is merely slow.
	if timeout < outageTimeout {
		stream.firstFrameTimeout = 2 * hedgeDelay
	}
	for delay := retryDelay; ; delay = min(2*delay, maxRetryDelay) {
		result, err := stream.readStorage(ctx, target)
		if err != nil && !isFatal(err) && ctx.Err() == nil {
			var spillErr error
			if result, spillErr = stream.readSpillAndStorage(ctx, target); spillErr == nil || isFatal(spillErr) {
				err = spillErr
			} else {
				err = fmt.Errorf("%w; %w", err, spillErr)
			}
		}
		if reportOutage(target.Partition, err); err == nil || isFatal(err) {
			return result, err
		}
		stream.endOutage = func() { reportOutage(target.Partition, nil) }
		if sleepErr := platform.Sleep(ctx, platform.AddJitter(delay)); sleepErr != nil {
			return outcome{}, sleepErr
		}
		if time.Since(stream.lastDelivery) > timeout {
			return outcome{Partition: target.Partition, Error: status.FromError(err)}, nil
		}
		stream.firstFrameTimeout = 0
	}
}

func (s *partitionStream) newCall(read target) call {
	return call{
		method: scanMethod, request: scanRequest{Task: s.task, Targets: []target{read}},
		firstFrameTimeout: s.firstFrameTimeout, visit: s.deliver,
	}
}

func (s *partitionStream) deliver(rows []record.Row) error {
	rows = slices.DeleteFunc(rows, func(row record.Row) bool { return !s.seen.add(row.Position) })
	if len(rows) == 0 {
		return nil
	}
	if s.endOutage != nil {
		s.endOutage()
		s.endOutage = nil
	}
	err := s.visit(rows)
	s.lastDelivery = time.Now()
	return err
}

func (s *partitionStream) readStorage(ctx context.Context, read target) (outcome, error) {
	err := errNoStorageReplica
	for _, node := range s.engine.listStorageNodes(read.Partition) {
		call := s.newCall(read)
		call.node = node
		var result *partialResult
		if result, err = s.engine.execute(ctx, call); err == nil {
			if err = result.findFailure(); err == nil {
				return result.outcomes[0], nil
			}
		}
		if isFatal(err) || ctx.Err() != nil {
			break
		}
	}
	return outcome{}, err
}

func (s *partitionStream) readSpillAndStorage(ctx context.Context, read target) (outcome, error) {
	result, err := s.engine.callSpill(ctx, s.newCall(read))
	if err != nil {
		return outcome{}, err
	}
	spilled := result.outcomes[0]
	if prefixEnd := min(spilled.Start, spilled.Through); prefixEnd > 0 {
		_, err = s.readStorage(ctx, target{Partition: read.Partition, MinThrough: prefixEnd, Through: prefixEnd})
	}
	return spilled, err
}
