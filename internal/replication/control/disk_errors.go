package control

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

const diskErrorPollInterval = time.Second

// AddWriteErrors adds the lasting errors of the log and the database to report.
func (g *Group) AddWriteErrors(report *cluster.Report) {
	report.AddWriteError(0, g.database.WriteErrors())
	if replica := g.Raft(); replica != nil {
		report.AddWriteError(0, replica.WriteErrors())
	}
}

// handOverOnDiskErrors passes the leadership on while the database waits for space or its reads fail,
// until Close. Such a leader applies no command, and so serves no read.
func (g *Group) handOverOnDiskErrors() {
	for platform.Sleep(g.ctx, diskErrorPollInterval) == nil {
		if _, err := g.database.WriteErrors().GetLastingError(); err == nil && !g.database.IsRetryingReads() && !g.isHalted.Load() {
			continue
		}
		current, _ := g.getLeadership() // It is nil on a follower.
		raftStatus := g.Raft().Status()
		if !raftStatus.IsLeader {
			// SetLeadership may wait behind a blocked command, and the nodes must turn to the new leader.
			if current != nil {
				current.cancel()
			}
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(raftStatus.CaughtUp), func(id uint64) bool {
			return id == raftStatus.Leader || !slices.Contains(raftStatus.Voters, id)
		})
		if len(candidates) > 0 {
			g.Raft().TransferLeadership(candidates[platform.RandomUint64()%uint64(len(candidates))])
		}
	}
}
