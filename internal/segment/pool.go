package segment

import "sync"

const (
	// maxFreeCount covers a few partitions that each fill one Builder while they
	// write another.
	maxFreeCount = 4
	// maxFreeBuilderBytes bounds the capacity of the unused Builders of a Pool.
	maxFreeBuilderBytes = 160 << 20
)

// Pool keeps Builders and Writers for reuse. A sync.Pool does not: segments are
// seconds apart, and two garbage collections empty it. The zero value is ready for
// use, and it is safe for concurrent use.
type Pool struct {
	mutex    sync.Mutex
	builders []*Builder
	writers  []*Writer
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
func (p *Pool) AcquireBuilder() *Builder { return popOrAllocate(p, &p.builders) }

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

func (p *Pool) releaseWriter(w *Writer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.writers) < maxFreeCount/2 {
		p.writers = append(p.writers, w)
	}
}
