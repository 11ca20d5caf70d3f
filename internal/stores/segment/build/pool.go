package build

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxFreeCount covers a few partitions that each fill one Builder while they
	// write another.
	maxFreeCount = 4
	// maxFreeBuilderBytes bounds the capacity of the unused Builders of a Pool, which have no chunks.
	maxFreeBuilderBytes = 96 << 20
	// maxFreeChunkCount covers a run of a million rows, or the largest ranges of two partitions.
	maxFreeChunkCount = 2048 << 20 / chunkBytes
	// writerLifetime bounds how long a Writer is reused. It holds the symbols of earlier segments, which no erasure reaches.
	writerLifetime = 5 * time.Minute
)

// Pool keeps Builders and Writers for reuse. A sync.Pool does not: segments are
// seconds apart, and two garbage collections empty it. The zero value is ready for
// use, and it is safe for concurrent use.
type Pool struct {
	mutex    sync.Mutex
	builders []*Builder
	writers  []*Writer
	chunks   [][]byte
}

func popOrAllocate[T any](p *Pool, free *[]*T) *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(*free) - 1
	if last < 0 {
		return new(T)
	}
	value := (*free)[last]
	(*free)[last], *free = nil, (*free)[:last]
	return value
}

// AcquireBuilder returns an empty Builder.
func (p *Pool) AcquireBuilder() *Builder {
	b := popOrAllocate(p, &p.builders)
	b.Pool = p
	return b
}

// acquireChunk returns an empty chunk with room for size bytes. p may be nil.
func (p *Pool) acquireChunk(size int) []byte {
	if p != nil && size <= chunkBytes {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if last := len(p.chunks) - 1; last >= 0 {
			chunk := p.chunks[last]
			p.chunks[last], p.chunks = nil, p.chunks[:last]
			return chunk
		}
	}
	return make([]byte, 0, max(size, chunkBytes))
}

// releaseChunks takes ownership of the elements of chunks. p may be nil.
func (p *Pool) releaseChunks(chunks [][]byte) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, chunk := range chunks {
		if cap(chunk) == chunkBytes && len(p.chunks) < maxFreeChunkCount {
			p.chunks = append(p.chunks, chunk[:0])
		}
	}
}

// ReleaseBuilder takes ownership of b.
func (p *Pool) ReleaseBuilder(b *Builder) {
	b.Reset()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	capacityBytes := b.getCapacityBytes()
	for _, free := range p.builders {
		capacityBytes += free.getCapacityBytes()
	}
	if len(p.builders) < maxFreeCount && capacityBytes <= maxFreeBuilderBytes {
		p.builders = append(p.builders, b)
	}
}

// acquireWriter returns a Writer that is younger than writerLifetime. p may be nil.
func (p *Pool) acquireWriter() *Writer {
	if p == nil {
		return new(Writer)
	}
	w := popOrAllocate(p, &p.writers)
	if w.expiresAt.IsZero() {
		w.expiresAt = time.Now().Add(writerLifetime)
	}
	return w
}

// releaseWriter takes ownership of w. p may be nil.
func (p *Pool) releaseWriter(w *Writer) {
	if p == nil || w.encoder.IsOversized() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.writers) >= maxFreeCount/2 || w.isExpired() {
		return
	}
	if p.writers = append(p.writers, w); !w.hasExpiryTimer {
		w.hasExpiryTimer = true
		time.AfterFunc(time.Until(w.expiresAt), p.dropExpiredWriters)
	}
}

func (w *Writer) isExpired() bool { return !time.Now().Before(w.expiresAt) }

func (p *Pool) dropExpiredWriters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writers = slices.DeleteFunc(p.writers, (*Writer).isExpired)
}
