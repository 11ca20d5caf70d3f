package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/wal"
)

// recoveryRandomBitCount is the number of random bits in a recovery count.
const recoveryRandomBitCount = 20

// newRecoveryCount returns the identity of a recovery at now. Of any two recoveries, one supersedes the other.
func newRecoveryCount(now time.Time) uint64 {
	return uint64(max(now.UnixMilli(), 0))<<recoveryRandomBitCount | platform.RandomUint64()%(1<<recoveryRandomBitCount)
}

// AnnounceRecovery stops the replica on node if the recovery of this one has superseded it.
func (g *Group) AnnounceRecovery(node transport.Target) {
	if replica := g.Raft(); replica.Status().RecoveryCount > 0 {
		replica.AnnounceRecovery(node, uint64(node.ID))
	}
}

// CheckSameRecovery returns status.Unavailable if node runs a replica with the log of another recovery.
func (g *Group) CheckSameRecovery(ctx context.Context, node transport.Target) error {
	other, err := g.callProgress(ctx, node)
	if recoveryCount := g.Raft().Status().RecoveryCount; err == nil && other.LastIndex > 0 && other.RecoveryCount != recoveryCount {
		g.AnnounceRecovery(node)
		return status.Errorf(status.Unavailable, "the control replica of node %s has the recovery count %d, expected %d", node.ID, other.RecoveryCount, recoveryCount)
	}
	return nil
}

// EntryID identifies a log entry and all before it. Term is 0 if it is unknown.
type EntryID struct{ Index, Term uint64 }

// ApplyWholeLog replaces Start on a superseded replica. It applies every entry, also those whose
// commit the replica has not learned, and returns the last one with a command. A corrupt log is skipped.
func (g *Group) ApplyWholeLog() (last EntryID, err error) {
	log, content, err := wal.Open(g.env, g.getLogDirectory(), wal.Options{})
	if err == nil {
		err = log.Close()
	} else if errors.Is(err, wal.ErrCorrupt) {
		content, err = wal.Content{}, nil
	}
	if err = errors.Join(err, g.runRestoreHooks()); err != nil {
		return last, err
	}
	snapshot := content.Snapshot.GetMetadata()
	last = EntryID{snapshot.GetIndex(), snapshot.GetTerm()}
	if err := g.checkStateCovers(logpos.Index(last.Index)); err != nil {
		return last, err
	}
	if uint64(g.appliedIndex) > last.Index+uint64(len(content.Entries)) {
		return EntryID{Index: uint64(g.appliedIndex)}, nil
	}
	for _, entry := range content.Entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
			continue
		}
		if last = (EntryID{entry.GetIndex(), entry.GetTerm()}); last.Index <= uint64(g.appliedIndex) {
			continue
		}
		if err := g.applyEntry(multiraft.Entry{Index: logpos.Index(last.Index), Term: last.Term, Data: entry.Data}); err != nil {
			return last, fmt.Errorf("apply control entry %d: %w", last.Index, err)
		}
	}
	return last, nil
}

func (p *progressResponse) hasEntry(id EntryID) bool {
	for _, start := range slices.Backward(p.TermStarts) {
		if start.Index <= id.Index {
			return start.Term == id.Term && id.Index <= p.LastIndex
		}
	}
	return false
}

// HasEntry reports whether the log of the controller that has answered the last call is known to have the entry with id.
func (c *Client) HasEntry(ctx context.Context, id EntryID) (bool, error) {
	progress, err := Call(ctx, c, progressMethod, &struct{}{})
	return err == nil && progress.hasEntry(id), err
}
