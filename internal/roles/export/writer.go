package export

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// maxBucketCount bounds the unfinished parts of an export, and so its memory.
	maxBucketCount = 64
	// unknownBucketCount is used when the rows cannot be counted within countTimeout.
	unknownBucketCount = 16
	countTimeout       = 5 * time.Second
	// A part of at most smallPartBytes is rendered without a slot, so that a small
	// export does not wait for a large one.
	smallPartBytes = 2 << 20
	// A block ends at blockRowCount rows or blockBytes of rows.
	blockRowCount = 512
	blockBytes    = 256 << 10
	// maxPartBytes is the size of the rows at which a part ends.
	maxPartBytes = 256 << 20
)

var errDiskLow = errors.New("the disk of the holder has reached its reserve")

// writer produces the parts of one export. It sends each row to a bucket by its
// clustering key, so that an erasure touches the parts of one bucket only.
type writer struct {
	export   *localExport
	request  *Request
	resolver discovery.OwnerResolver
	buckets  []bucket
	// filterRowCount is the number of rows that the filter of a new part is sized for.
	filterRowCount int64
	// largeBlockBytes is the size of the large values at which a block ends.
	largeBlockBytes int
	batchCount      atomic.Uint64
	sorter          resourceSorter
	passes          passSelector
}

// bucket is one unfinished part and the rows of its next block.
type bucket struct {
	lock      platform.Semaphore
	part      *part
	partBytes int
	// pending is not on disk yet, and is filtered when it is written.
	pending record.Batch
	// largeValues belongs to pending. The rows that use it have no Subjects.
	largeValues largeValueTable
	// pendingRules is the oldest rule version that the Subjects of pending come from.
	pendingRules logpos.Sequence
	block        []byte
}

// write reads the rows of input and publishes e.
func (e *localExport) write(request *Request, view *tombstone.View, input scanInput) error {
	engine := e.manager.config.Engine
	if err := platform.CreateDirectory(e.manager.env.FS, e.directory); err != nil {
		return err
	}
	e.readSequence = view.Stamp().Sequence
	w := &writer{export: e, request: request, resolver: input.resolver, filterRowCount: int64(request.RowsPerPart)}
	bucketCount := unknownBucketCount
	// The count only sizes the parts, so an export does not fail with it.
	countContext, cancel := context.WithTimeout(e.ctx, countTimeout)
	defer cancel()
	if counted, err := engine.Count(countContext, view, query.CountRequest{Query: request.Query}); err == nil {
		if counted.Count > MaxHeldRowCount {
			return fmt.Errorf("the export has %d rows, expected at most %d: split its time range", counted.Count, MaxHeldRowCount)
		}
		bucketCount = min(int(counted.Count)/request.RowsPerPart+1, maxBucketCount)
		w.filterRowCount = min(int64(counted.Count)/int64(bucketCount)+blockRowCount, 2*w.filterRowCount)
		e.mutex.Lock()
		e.estimatedRowCount = int64(counted.Count)
		e.mutex.Unlock()
	}
	if bucketCount > maxSmallBucketCount || int64(bucketCount)*w.filterRowCount > maxSmallRowCount {
		release, err := e.waitForStart(e.ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	w.largeBlockBytes = min(max(e.manager.getLookupBatchBytes()/bucketCount, blockBytes), maxLargeBlockBytes)
	w.buckets = make([]bucket, bucketCount)
	for index := range w.buckets {
		w.buckets[index] = bucket{lock: platform.NewSemaphore(1), pendingRules: math.MaxUint64}
	}
	w.sorter = resourceSorter{lock: platform.NewSemaphore(1), getMaxBytes: e.manager.getLookupBatchBytes, addRows: func(ctx context.Context, rows []record.Row) error {
		return w.addRowsInChunks(ctx, rows, make([][]int, bucketCount))
	}}
	w.passes = passSelector{maxBytes: e.manager.getLookupBatchBytes() * 3 / 4, passesByHash: map[record.ValueHash]int{}}
	for hasRows := true; hasRows; hasRows = w.passes.advancePass() {
		if err := w.copyRows(input); err != nil {
			return err
		}
		if err := w.sorter.flushLocked(e.ctx); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(e.ctx)
	group.SetLimit(e.manager.workerCount)
	for index := range w.buckets {
		group.Go(func() error {
			if err := w.flushBlock(ctx, &w.buckets[index]); err != nil {
				return err
			}
			return w.finishPart(ctx, &w.buckets[index])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return e.writeManifest(e.ctx, true)
}

// copyRows scans the rows and adds them on several goroutines. It waits for the
// rate limit without a lock, so a slow export delays no erasure.
func (w *writer) copyRows(input scanInput) error {
	manager := w.export.manager
	limiter, chunkRowCount := rate.NewLimiter(rate.Inf, 0), math.MaxInt
	if rowsPerSecond := w.request.RowsPerSecond; rowsPerSecond > 0 {
		chunkRowCount = max(rowsPerSecond/10, 1)
		limiter = rate.NewLimiter(rate.Limit(rowsPerSecond), chunkRowCount)
	}
	batches := make(chan []record.Row, manager.workerCount)
	group, ctx := errgroup.WithContext(w.export.ctx)
	for range manager.workerCount {
		group.Go(func() error {
			indexesByBucket := make([][]int, len(w.buckets))
			for rows := range batches {
				if err := w.addRows(ctx, rows, indexesByBucket); err != nil {
					return err
				}
			}
			return nil
		})
	}
	scanned := make(chan discovery.Chunk, manager.workerCount)
	stage := &ownerStage{resolver: input.resolver, getView: manager.config.Tombstones.View, getBatchBytes: manager.getLookupBatchBytes}
	group.Go(func() error {
		defer close(batches)
		return stage.resolveChunks(ctx, scanned, batches)
	})
	group.Go(func() error {
		defer close(scanned)
		return manager.config.Engine.ScanOffsets(ctx, input.plan, w.export.recordOutage, func(rows []record.Row, afterRound layout.Round) error {
			// Data points are stored by resource, so theirs do not alternate.
			if w.export.signal != record.Metrics {
				rows = w.passes.selectRows(rows)
			}
			rows, err := w.export.resolveTraceIDs(manager.config.Tombstones.View(), rows)
			if err != nil {
				return err
			}
			addChunk := func(chunk discovery.Chunk) error { return sendChunk(ctx, scanned, chunk) }
			if measureChunk(rows) > execute.LargeFrameBytes {
				// The queues are bounded in chunks, not in bytes. The engine decodes no other large record meanwhile.
				addChunk = func(chunk discovery.Chunk) error {
					if stage.needsLookup(chunk.Rows) {
						if err := stage.lookUpOwners(ctx, []discovery.Chunk{chunk}); err != nil {
							return err
						}
					}
					return w.addRows(ctx, chunk.Rows, make([][]int, len(w.buckets)))
				}
			}
			for chunk := range slices.Chunk(rows, chunkRowCount) {
				if err := limiter.WaitN(ctx, len(chunk)); err != nil {
					return err
				}
				if err := addChunk(discovery.Chunk{Rows: chunk, AfterRound: afterRound}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	return group.Wait()
}

// addRows adds rows to their buckets or to w.sorter. indexesByBucket is a reusable buffer.
func (w *writer) addRows(ctx context.Context, rows []record.Row, indexesByBucket [][]int) error {
	w.export.updateIncompleteArrival(w.resolver)
	rows, err := w.sorter.takeRows(ctx, rows)
	if err != nil {
		return err
	}
	return w.addRowsInChunks(ctx, rows, indexesByBucket)
}

func (w *writer) addRowsInChunks(ctx context.Context, rows []record.Row, indexesByBucket [][]int) error {
	for chunk := range splitByInheritedBytes(rows, false) {
		if err := w.matchAndAddRows(ctx, chunk, indexesByBucket); err != nil {
			return err
		}
		for index := range chunk {
			chunk[index].Subjects = nil // The buckets have copies.
		}
	}
	return nil
}

func (w *writer) matchAndAddRows(ctx context.Context, rows []record.Row, indexesByBucket [][]int) error {
	view := w.export.manager.config.Tombstones.View()
	var namings []record.Naming
	// A row with a large value is matched again with its block, so it needs no inherited tokens here.
	omitTokens := subject.ErasureFinder(func(record.SubjectDigest) logpos.Sequence { return 0 })
	for index := 0; index < len(rows) && omitTokens != nil; index++ {
		if !hasLargeValue(&rows[index]) {
			omitTokens = nil
		}
	}
	if _, err := view.Matcher().FillLoggedNamings(&record.Batch{Rows: rows, Digests: make([]record.SubjectDigest, 0, len(rows))}, &namings, math.MaxInt, omitTokens); err != nil {
		return err
	}
	// Rows without a clustering key stay together, which keeps their order for compression.
	batchHash := w.batchCount.Add(1)
	for index := range rows {
		hash := batchHash
		if fingerprint, isFound := findClusteringKey(&rows[index]); isFound {
			hash = fingerprint
		}
		indexes := &indexesByBucket[hash%uint64(len(w.buckets))]
		*indexes = append(*indexes, index)
	}
	if err := removeUnlinkedOwners(view, rows, namings); err != nil {
		return err
	}
	// The first pass skips the buckets that another worker is flushing, or all workers would queue behind it.
	for _, waits := range [...]bool{false, true} {
		for bucketIndex, indexes := range indexesByBucket {
			b := &w.buckets[bucketIndex]
			if len(indexes) == 0 || !waits && !b.lock.TryAcquire() {
				continue
			}
			if waits {
				if err := b.lock.Acquire(ctx); err != nil {
					return err
				}
			}
			err := w.addToBucketLocked(ctx, b, rows, indexes, view.Stamp().Rules)
			if b.lock.Release(); err != nil {
				return err
			}
			indexesByBucket[bucketIndex] = indexes[:0]
		}
	}
	return nil
}

func (w *writer) addToBucketLocked(ctx context.Context, b *bucket, rows []record.Row, indexes []int, rules logpos.Sequence) error {
	for _, index := range indexes {
		if row := &rows[index]; hasLargeValue(row) {
			b.largeValues.appendCopy(&b.pending, *row)
		} else {
			b.pending.AppendCopy(row)
		}
		b.pendingRules = min(b.pendingRules, rules)
		maxRowCount := blockRowCount
		if b.largeValues.sizeBytes > 0 {
			maxRowCount = largeBlockRowCount
		}
		if len(b.pending.Rows) < min(maxRowCount, w.request.RowsPerPart) && len(b.pending.Buffer) < blockBytes && b.largeValues.sizeBytes < w.largeBlockBytes {
			continue
		}
		if err := w.flushBlock(ctx, b); err != nil {
			return err
		}
	}
	return nil
}

// flushBlock appends the pending rows of b to its part, and finishes a full part.
func (w *writer) flushBlock(ctx context.Context, b *bucket) error {
	if len(b.pending.Rows) == 0 {
		return nil
	}
	manager := w.export.manager
	if manager.config.DiskSpace != nil && manager.config.DiskSpace.IsLow() {
		return errDiskLow
	}
	if manager.heldRowCount.Load() > MaxHeldRowCount {
		return fmt.Errorf("the holder has reached its limit of %d exported rows: delete other exports", MaxHeldRowCount)
	}
	if b.part == nil {
		if err := w.addPart(b); err != nil {
			return err
		}
	}
	rowCount, err := w.appendBlock(ctx, b)
	if err != nil {
		return err
	}
	b.partBytes += len(b.pending.Buffer) + b.largeValues.sizeBytes
	if b.pending.Reset(); cap(b.pending.Buffer) > 2*blockBytes || b.largeValues.sizeBytes > 0 {
		b.pending, b.largeValues, b.block = record.Batch{}, largeValueTable{}, nil
	}
	b.pendingRules = math.MaxUint64
	if rowCount < 2*int64(w.request.RowsPerPart) && b.partBytes < maxPartBytes {
		return nil
	}
	return w.finishPart(ctx, b)
}

func (w *writer) addPart(b *bucket) error {
	e := w.export
	b.partBytes, b.part = 0, newPart(version{PartInfo: PartInfo{ID: newPartID(e.id)}})
	b.part.stamp, b.part.filter = e.manager.config.Tombstones.View().Stamp(), e.manager.newSubjectFilter(w.filterRowCount)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.parts) >= MaxPartCount {
		return fmt.Errorf("the export has more than %d parts: raise rows_per_part", MaxPartCount)
	}
	e.parts = append(e.parts, b.part)
	return nil
}

// appendBlock returns the new row count of the part of b.
func (w *writer) appendBlock(ctx context.Context, b *bucket) (int64, error) {
	e, p := w.export, b.part
	if err := p.lock.Acquire(ctx); err != nil {
		return 0, err
	}
	defer p.lock.Release()
	// A sweep with a newer view than this one comes after this lock is released.
	view := e.manager.config.Tombstones.View()
	if err := e.checkTraceIDs(view.Matcher(), b.pending.Rows); err != nil {
		return 0, err
	}
	rows := b.pending.Rows[:0]
	filterRows := func(chunk []record.Row) error {
		kept, _, err := e.removeErasedRows(chunk, view)
		if err == nil {
			p.filter.addRows(view, kept)
			rows = append(rows, kept...)
		}
		return err
	}
	var err error
	if b.pendingRules != view.Stamp().Rules || b.largeValues.sizeBytes > 0 {
		// The matcher and OTLP JSON share a resource only among adjacent rows.
		record.GroupByLargeResource(b.pending.Rows)
		err = matchInChunks(view.Matcher(), &b.pending, filterRows)
	} else {
		err = filterRows(b.pending.Rows)
	}
	e.limitFilterLocked(p)
	if err == nil && e.signal != record.Metrics && view.ExpiredLinkSequence() > e.readSequence {
		err = errLinksExpired
	}
	if err != nil || len(rows) == 0 {
		return p.RowCount, err
	}
	b.block = encodeBlock(b.block, rows)
	if err := writeBlock(e.manager.env.FS, e.getSourcePath(&p.version), p.sourceBytes, b.block); err != nil {
		return 0, err
	}
	p.sourceBytes += int64(len(b.block))
	e.manager.heldRowCount.Add(int64(len(rows)))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p.RowCount += int64(len(rows))
	return p.RowCount, nil
}

// finishPart renders the part of b, if it has one.
func (w *writer) finishPart(ctx context.Context, b *bucket) error {
	e, p := w.export, b.part
	if p == nil {
		return nil
	}
	b.part = nil
	if b.partBytes > smallPartBytes {
		if err := e.manager.renderSlots.Acquire(ctx); err != nil {
			return err
		}
		defer e.manager.renderSlots.Release()
	}
	if err := p.lock.Acquire(ctx); err != nil {
		return err
	}
	defer p.lock.Release()
	if p.RowCount == 0 {
		return nil
	}
	finished := p.version
	if err := e.render(ctx, &finished); err != nil {
		return err
	}
	e.mutex.Lock()
	p.version = finished
	e.mutex.Unlock()
	e.limitFilterLocked(p)
	return nil
}
