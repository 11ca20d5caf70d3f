package segment

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// adviseHugePages asks the kernel to back the capacity of buffer with huge pages,
// which spares random accesses to it a page table walk each. It is only a hint.
func adviseHugePages[T any](buffer []T) {
	var element T
	data := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(buffer))), cap(buffer)*int(unsafe.Sizeof(element)))
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(data))) % hugePageBytes)
	if size := (len(data) - start) &^ (hugePageBytes - 1); size > 0 && unix.Madvise(data[start:start+size], unix.MADV_HUGEPAGE) == nil {
		// The heap may have reused memory that already has small pages.
		_ = unix.Madvise(data[start:start+size], unix.MADV_COLLAPSE)
	}
}
