package export

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// An export looks up or writes lookupConcurrency batches while it fills another.
	lookupConcurrency = 3
	// The running exports of a node share maxLookupBytes for their batches, and at
	// most the Go memory limit divided by lookupMemoryDivisor.
	maxLookupBytes      = 384 << 20
	lookupMemoryDivisor = 8
	// lookupDelay is the age at which a batch is looked up although it is not full.
	lookupDelay = time.Second
	// linkOutageTimeout is how long an export waits for unreadable link rows.
	linkOutageTimeout = 10 * time.Minute
)

// getLookupBatchBytes returns the size of a full batch of one running export.
func (m *Manager) getLookupBatchBytes() int {
	nodeBytes := int(min(maxLookupBytes, debug.SetMemoryLimit(-1)/lookupMemoryDivisor))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return nodeBytes / max(m.runningCount, 1) / (lookupConcurrency + 1)
}

// ownerStage gives scanned rows their owners, by which parts are clustered and downloads are
// recorded. Its rows hold no erasure back, because writer.appendBlock filters them.
type ownerStage struct {
	resolver      discovery.OwnerResolver
	getView       func() *tombstone.View
	getBatchBytes func() int
}

// resolveChunks passes each chunk of input to output, in any order. A lookup reads from every
// storage node, so the chunks that need one are batched, and the others do not wait for them.
func (s *ownerStage) resolveChunks(ctx context.Context, input <-chan discovery.Chunk, output chan<- []record.Row) error {
	group, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, lookupConcurrency)
	group.Go(func() error {
		for {
			chunks, err := s.collectBatch(ctx, input, output, slots)
			if err != nil || len(chunks) == 0 {
				return err
			}
			group.Go(func() error {
				defer func() { <-slots }()
				return s.resolveBatch(ctx, chunks, output)
			})
		}
	})
	return group.Wait()
}

// collectBatch returns chunks that need a lookup, with one of slots acquired, or none at the end
// of input. It sends the other chunks to output. A batch that waits for a slot grows until it is full.
func (s *ownerStage) collectBatch(ctx context.Context, input <-chan discovery.Chunk, output chan<- []record.Row, slots chan<- struct{}) (chunks []discovery.Chunk, err error) {
	var (
		sizeBytes int
		delay     <-chan time.Time
		// dueSlots is nil until the batch is due.
		dueSlots chan<- struct{}
	)
	for {
		select {
		case chunk, isOpen := <-input:
			switch {
			case !isOpen && len(chunks) == 0:
				return nil, nil
			case !isOpen:
				input, dueSlots = nil, slots
			case !s.needsLookup(chunk.Rows):
				if err := sendChunk(ctx, output, chunk.Rows); err != nil {
					return nil, err
				}
			default:
				if chunks = append(chunks, chunk); len(chunks) == 1 {
					delay = time.After(lookupDelay)
				}
				if sizeBytes += measureChunk(chunk.Rows); sizeBytes >= s.getBatchBytes() {
					input, dueSlots = nil, slots
				}
			}
		case <-delay:
			dueSlots = slots
		case dueSlots <- struct{}{}:
			return chunks, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *ownerStage) needsLookup(chunk []record.Row) bool {
	for index := range chunk {
		if s.resolver.NeedsOwners(&chunk[index]) {
			return true
		}
	}
	return false
}

func (s *ownerStage) lookUpOwners(ctx context.Context, chunks []discovery.Chunk) error {
	for startedAt := time.Now(); ; {
		err := s.resolver.ResolveOwners(ctx, s.getView(), chunks)
		if err == nil {
			return nil
		}
		if errors.Is(err, discovery.ErrLinksLost) || status.Is(err, status.Gone) || time.Since(startedAt) > linkOutageTimeout || platform.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("read the owners of the exported rows: %w", err)
		}
	}
}

func (s *ownerStage) resolveBatch(ctx context.Context, chunks []discovery.Chunk, output chan<- []record.Row) error {
	if err := s.lookUpOwners(ctx, chunks); err != nil {
		return err
	}
	for index, chunk := range chunks {
		chunks[index].Rows = nil
		if err := sendChunk(ctx, output, chunk.Rows); err != nil {
			return err
		}
	}
	return nil
}

func sendChunk[Chunk any](ctx context.Context, output chan<- Chunk, chunk Chunk) error {
	select {
	case output <- chunk:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// measureChunk estimates the memory of rows. Adjacent rows share an equal Resource or Scope.
func measureChunk(rows []record.Row) (sizeBytes int) {
	previous := &record.Row{}
	for index := range rows {
		row := &rows[index]
		sizeBytes += int(unsafe.Sizeof(*row)) + len(row.Name) + len(row.Attributes) + len(row.Body) + len(row.Rest)
		if !record.EqualBytes(row.Resource, previous.Resource) {
			sizeBytes += len(row.Resource)
		}
		if !record.EqualBytes(row.Scope, previous.Scope) {
			sizeBytes += len(row.Scope)
		}
		previous = row
	}
	return sizeBytes
}
