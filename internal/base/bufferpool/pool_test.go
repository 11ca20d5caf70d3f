package bufferpool

import "testing"

func TestRecycledBufferIsLargeEnough(t *testing.T) {
	(*Buffer)(nil).Release()
	for _, size := range []int{0, 1, 511, 512, 513, 1000, 1024, 1 << maxSizeLog2, 1<<maxSizeLog2 + 1} {
		(&Buffer{Bytes: make([]byte, max(size-1, 0))}).Release()
		buffer := Get(size)
		if len(buffer.Bytes) != size || cap(buffer.Bytes) < RoundUp(size) {
			t.Errorf("Get(%d) has length %d and capacity %d, expected a capacity of at least %d", size, len(buffer.Bytes), cap(buffer.Bytes), RoundUp(size))
		}
		buffer.Release()
	}
}
