package platform

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestHeapRangeSpansMappingsThatAdviceHasSplit(t *testing.T) {
	newMapping := func(start, end uintptr, isWritable bool) *procfs.ProcMap {
		return &procfs.ProcMap{StartAddr: start, EndAddr: end, Perms: &procfs.ProcMapPermissions{Write: isWritable}}
	}
	for _, heapAddress := range []uintptr{30, 45} {
		mappings := []*procfs.ProcMap{newMapping(10, 20, true), newMapping(20, 30, false), newMapping(30, 40, true), newMapping(40, 50, true), newMapping(50, 60, false), newMapping(60, 70, true)}
		if start, end := findHeapRange(mappings, heapAddress); start != 30 || end != 50 {
			t.Errorf("findHeapRange(%d) = [%d, %d), expected [30, 50)", heapAddress, start, end)
		}
	}
}
