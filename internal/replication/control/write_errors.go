package control

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

const writeErrorPollInterval = time.Second

// AddWriteErrors adds the lasting errors of the log and the database to report.
func (g *Group) AddWriteErrors(report *cluster.Report) {
	report.AddWriteError(0, g.database.WriteErrors())
	if replica := g.Raft(); replica != nil {
		report.AddWriteError(0, replica.WriteErrors())
	}
}

// handOverOnWriteError passes the leadership on while the database waits for space, until ctx ends.
// Such a leader applies no command, and so answers no read.
func (g *Group) handOverOnWriteError(ctx context.Context) {
	for platform.Sleep(ctx, writeErrorPollInterval) == nil {
		if _, err := g.database.WriteErrors().GetLastingError(); err == nil {
			continue
		}
		raftStatus := g.Raft().Status()
		candidates := slices.DeleteFunc(slices.Clone(raftStatus.CaughtUp), func(id uint64) bool {
			return id == raftStatus.Leader || !slices.Contains(raftStatus.Voters, id)
		})
		if len(candidates) > 0 {
			g.Raft().TransferLeadership(candidates[platform.RandomUint64()%uint64(len(candidates))])
		}
	}
}
