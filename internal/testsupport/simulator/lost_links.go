package simulator

import (
	"cmp"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// findDestroyedLinkRows returns a function that reports whether a trace of the workload has a link row in the shards of two destroyed or damaged disks.
func (s *simulation) findDestroyedLinkRows() func(trace int) bool {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	digester := s.readDigesterLocked()
	firstHolders, isLost := map[record.TraceDigest]*AuditedDisk{}, map[record.TraceDigest]bool{}
	for _, removed := range s.removedDisks {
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

// readDigesterLocked takes the key of the cluster from a removed disk.
func (s *simulation) readDigesterLocked() (digester link.Digester) {
	for _, removed := range s.removedDisks {
		if clusterKey, err := membership.ReadClusterKey(removed.Disk, DataDirectory, s.secret); err == nil {
			digester = link.NewDigester(datadir.DeriveIndexKey(clusterKey))
		}
	}
	return digester
}

// findLostLinkShards returns a function that reports whether a trace of the workload belongs to a link shard that
// a recovery has given up, or to a window with damaged links. It accepts every trace once those windows have expired.
func (s *simulation) findLostLinkShards() func(trace int) bool {
	current := s.ReadNewestLayout()
	windows := slices.DeleteFunc(slices.Clone(current.Windows), func(window *layout.Window) bool { return !current.HasLostLinks(window) })
	s.AuditMutex.Lock()
	digester := s.readDigesterLocked()
	s.AuditMutex.Unlock()
	return func(trace int) bool {
		key := digester.DigestTrace(new(verify.DeriveTraceID(recorderName, trace))).Hash()
		return len(windows) == 0 || slices.ContainsFunc(windows, func(window *layout.Window) bool {
			return slices.Contains(current.DamagedLinkWindows, window.ID) || window.Shards[layout.LinkShard][window.RouteKey(layout.LinkShard, key)].IsLost
		})
	}
}

func (l lossList) mayRouteToLostLinks(trace int) bool {
	return l.hasLostLinkShard != nil && l.hasLostLinkShard(trace)
}

// ReadNewestLayout returns the newest layout on the disk of a storage node.
func (s *simulation) ReadNewestLayout() *layout.Layout {
	newest, env := new(layout.Layout), platform.NewSystemEnv()
	for _, m := range s.ListMachinesWithRole(cluster.RoleStorage) {
		env.FS = m.Disk
		if stored := catalog.OpenFollower(env, strings.TrimSuffix(GetDirectoryPath(datadir.Layout), "/")).Layout(); stored.Version > newest.Version {
			newest = stored
		}
	}
	return newest
}
