package platform

import (
	"bytes"
	"context"
	"os"
	"runtime/debug"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageAdviceInterval = time.Minute
	// Huge pages cover the lowest addresses of the heap, which the allocator keeps dense, up to
	// 1/hugeHeapDivisor of the memory limit. The runtime can return the rest page by page.
	hugeHeapDivisor = 2
)

// AdviseHugePages asks for transparent huge pages for the heap until ctx ends, if the kernel gives them only on request.
// It asks only after the heap has grown, so that the kernel merges the pages in the background: on a
// virtual machine the first use of a huge page can stall a request for 8 ms. See journal/write-path-costs.md.
func AdviseHugePages(ctx context.Context) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	self, err := procfs.Self()
	for err == nil && bytes.Contains(mode, []byte("[madvise]")) && Sleep(ctx, hugePageAdviceInterval) == nil {
		// A failure only costs CPU time.
		mappings, _ := self.ProcMaps()
		start, end := findHeapRange(mappings, uintptr(unsafe.Pointer(&mode[0])))
		sizeBytes := min(int64(end-start), debug.SetMemoryLimit(-1)/hugeHeapDivisor)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(sizeBytes), unix.MADV_HUGEPAGE)
	}
}

// findHeapRange returns the addresses [start, end) of the adjacent writable anonymous mappings around heapAddress.
func findHeapRange(mappings []*procfs.ProcMap, heapAddress uintptr) (start, end uintptr) {
	for _, mapping := range slices.DeleteFunc(mappings, func(m *procfs.ProcMap) bool { return !m.Perms.Write || m.Inode != 0 }) {
		if mapping.StartAddr != end && mapping.StartAddr > heapAddress {
			break
		} else if mapping.StartAddr != end {
			start = mapping.StartAddr
		}
		end = mapping.EndAddr
	}
	return start, end
}
