package simulator

import (
	"cmp"
	"strings"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// findDestroyedLinkRows returns a function that reports whether a trace of the workload has a link row in the shards of two destroyed or damaged disks.
func (s *simulation) findDestroyedLinkRows() func(trace int) bool {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	var digester link.Digester
	firstHolders, isLost := map[record.TraceDigest]*AuditedDisk{}, map[record.TraceDigest]bool{}
	for _, removed := range s.removedDisks {
		if clusterKey, err := membership.ReadClusterKey(removed.Disk, DataDirectory, s.secret); err == nil {
			digester = link.NewDigester(datadir.DeriveIndexKey(clusterKey))
		}
		for _, file := range s.Disks.ListDurableFiles(removed.Disk)[0] {
			if !removed.isDestroyed || !IsShardPath(file.Path) || !IsSegmentPath(file.Path) || !strings.Contains(file.Path, ".links.") {
				continue
			}
			scratch := new(simdisk.Group).NewDisk()
			if err := cmp.Or(platform.WriteFileAtomically(scratch, "/links.seg", file.Data), audit.VisitFile(scratch, "/links.seg", audit.Visitor{Row: func(row *record.Row) {
				firstHolders[row.TraceID] = cmp.Or(firstHolders[row.TraceID], removed)
				isLost[row.TraceID] = isLost[row.TraceID] || firstHolders[row.TraceID] != removed
			}})); err != nil {
				s.Failf("decode %s: %v", file.Path, err)
			}
		}
	}
	return func(trace int) bool {
		return isLost[digester.DigestTrace(new(verify.DeriveTraceID(recorderName, trace)))]
	}
}
