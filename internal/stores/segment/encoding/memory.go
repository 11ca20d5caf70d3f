package encoding

import (
	"unsafe"
)

const (
	// PrefetchDistance is the number of rows that are loaded ahead of their use.
	PrefetchDistance = 12
	// MaxPrefetchBytes leaves the rest of a long value to the hardware prefetcher.
	MaxPrefetchBytes = 1024
)

// PrefetchValue is Prefetch for the first MaxPrefetchBytes of value.
func PrefetchValue(value []byte) { Prefetch(value[:min(len(value), MaxPrefetchBytes)]) }

// PrefetchElements is Prefetch for the memory of elements.
func PrefetchElements[T any](elements []T) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), len(elements)*int(unsafe.Sizeof(elements[0]))))
}

// Resize returns a slice of length elements with unspecified content, in the
// memory of slice if it is large enough.
func Resize[T any](slice []T, length int) []T {
	if cap(slice) < length {
		return make([]T, length, length+length/4)
	}
	return slice[:length]
}

// IsSameSlice reports whether first and second have the same address and length.
func IsSameSlice(first, second []byte) bool {
	return len(first) == len(second) && unsafe.SliceData(first) == unsafe.SliceData(second)
}
