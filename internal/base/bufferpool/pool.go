// Package bufferpool recycles byte buffers by size class. A buffer is not
// cleared between uses, so its owner must expose only bytes that it wrote.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minSizeLog2 = 9
	// maxSizeLog2 excludes rare large buffers, which would stay allocated for
	// two garbage collections.
	maxSizeLog2 = 22
)

var pools [maxSizeLog2 - minSizeLog2 + 1]sync.Pool

// Buffer holds a recyclable slice. Its owner may reslice Bytes or append to it.
type Buffer struct {
	Bytes []byte
}

// RoundUp returns the capacity of a new buffer of length size.
func RoundUp(size int) int {
	if size > 1<<maxSizeLog2 {
		return size
	}
	return 1 << bits.Len(uint(max(size, 1<<minSizeLog2)-1))
}

// findPool returns the pool of the largest size class that capacity covers, or nil.
func findPool(capacity int) *sync.Pool {
	if capacity < 1<<minSizeLog2 || capacity > 1<<maxSizeLog2 {
		return nil
	}
	return &pools[bits.Len(uint(capacity))-1-minSizeLog2]
}

// Get returns a buffer of length size with unspecified content.
func Get(size int) *Buffer {
	capacity := RoundUp(size)
	if pool := findPool(capacity); pool != nil {
		if buffer, ok := pool.Get().(*Buffer); ok {
			buffer.Bytes = buffer.Bytes[:size]
			return buffer
		}
	}
	return &Buffer{Bytes: make([]byte, size, capacity)}
}

// GetEmpty returns a buffer of length 0 with at least capacity.
func GetEmpty(capacity int) *Buffer {
	buffer := Get(capacity)
	buffer.Bytes = buffer.Bytes[:0]
	return buffer
}

// Release recycles b, which may be nil. Nothing may use b or its bytes afterwards.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	if pool := findPool(cap(b.Bytes)); pool != nil {
		pool.Put(b)
	}
}
