package multiraft

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

const storeRetryDelay = 250 * time.Millisecond

// listDataEntries returns the stored entries after the index after that have data.
func (r *replica) listDataEntries(after uint64) (entries []Entry, err error) {
	stored, err := r.getEntries(max(after, r.snapshotIndex), r.lastIndex)
	for _, entry := range stored {
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			entries = append(entries, Entry{Index: logpos.Index(entry.GetIndex()), Term: entry.GetTerm(), Data: entry.Data})
		}
	}
	return entries, err
}

// reportUncommitted calls GroupConfig.OnUncommitted if the log has such entries.
func (r *replica) reportUncommitted() {
	entries, _ := r.listDataEntries(r.state.Commit) // The storage holds exactly this range.
	if len(entries) > 0 && r.config.OnUncommitted != nil {
		r.config.OnUncommitted(entries)
	}
}

// observeLeaderMessage precedes each message with which the leader of term may overwrite entries.
func (r *replica) observeLeaderMessage(term uint64) {
	if term < r.state.Term {
		return
	}
	if r.leaderMessageTick = r.tickCount; term > max(r.lastTerm, r.reportedTerm) {
		r.reportedTerm = term
		r.reportUncommitted()
	}
}

// storeUncommitted repeats GroupConfig.StoreUncommitted until it succeeds or the group stops.
func (g *Group) storeUncommitted() error {
	if g.config.StoreUncommitted == nil {
		return nil
	}
	for attempt := 0; ; attempt++ {
		err := g.config.StoreUncommitted()
		if g.writeErrors.RecordResult("write of uncommitted entries", err); err == nil {
			return nil
		}
		if attempt == 0 {
			g.logger.Error("write of uncommitted entries failed; retrying", "error", err)
		}
		if platform.Sleep(g.ctx, storeRetryDelay) != nil {
			return fmt.Errorf("store uncommitted entries: %w", err)
		}
	}
}

// ReportUncommitted calls GroupConfig.OnUncommitted for a replica that no leader contacts any more.
func (g *Group) ReportUncommitted() error {
	return g.callLoop(func(r *replica, result chan<- error) {
		r.reportUncommitted()
		result <- nil
	})
}
