// Package wal stores the Raft log, snapshot and hard state of one group in a
// directory of numbered, append-only files. docs/internals/format/wal.md has the layout.
//
// Invariants:
//   - A batch is atomic: after a crash it is present as a whole or absent.
//   - A file is durable before the first byte of the next one is written, so
//     only the last file with content can have a torn tail. Open zeroes it.
//   - A file that held data is deleted, never reused.
//   - When Reset or the Removal of Compact returns, every file that was written
//     before or with the snapshot's entry is durably deleted.
package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/platform"
)

// maxFileBytes is the size at which a file ends without a boundary entry.
const maxFileBytes = 64 << 20

// ErrCorrupt marks damage to a log that is not a torn tail.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

// State is Raft's hard state and the group's count of recoveries from a lost quorum.
type State struct {
	Term, Vote, Commit, RecoveryCount uint64
}

// Options configures a Log.
type Options struct {
	// IsBoundary, if set, selects the normal entries after which a new file starts.
	IsBoundary func(entryData []byte) bool
	// OnSync, if set, is called after each fsync of a file or the directory.
	OnSync func()
	// OnDurable, if set, receives the position of the durable end of the log whenever it rises.
	OnDurable func(position uint64)
	// MinPosition is 0 or a position that OnDurable has received. It lets Open tell
	// the loss of the newest files or batches from a torn tail.
	MinPosition uint64
	// WriteErrors, if set, receives the failures of the writes and removals that are retried.
	WriteErrors *diskspace.ErrorTracker
}

// fileSummary tells which entries were written to a file. Both indexes are 0 if none was.
type fileSummary struct {
	sequence            uint64
	minIndex, lastIndex uint64
}

func (s *fileSummary) addEntry(index uint64) {
	if s.minIndex == 0 || index < s.minIndex {
		s.minIndex = index
	}
	s.lastIndex = index
}

// Log is an open log. It is not safe for concurrent use.
//
// A failed write, as on a full disk, is retried until ctx ends. A failed fsync
// calls Env.Fail. After a method has returned an error, only Close may be called.
type Log struct {
	writer
	isBoundary func([]byte) bool
	state      State
	// files lists the live files in order. The last one is the writer's.
	files []fileSummary
	// needsNewFile is set when the last file takes no more batches.
	needsNewFile bool
}

// Append writes entries, which are contiguous and replace every stored entry
// from their first index on, and state. Both are durable on return, except
// that a mere change of state.Commit is written without an fsync.
func (l *Log) Append(ctx context.Context, state State, entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		if state == l.state {
			return nil
		}
		previous := l.state
		previous.Commit = state.Commit
		return l.writeBatch(ctx, state, nil, nil, state != previous)
	}
	for len(entries) > 0 {
		count, batchState := len(entries), state
		boundary := slices.IndexFunc(entries, l.isBoundaryEntry)
		if boundary >= 0 {
			count = boundary + 1
			batchState.Commit = min(state.Commit, entries[boundary].GetIndex())
		}
		if err := l.writeBatch(ctx, batchState, nil, entries[:count], true); err != nil {
			return err
		}
		l.needsNewFile = l.needsNewFile || boundary >= 0
		entries = entries[count:]
	}
	return nil
}

func (l *Log) isBoundaryEntry(entry *raftpb.Entry) bool {
	return l.isBoundary != nil && entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && l.isBoundary(entry.Data)
}

// Removal durably deletes the files that a compaction has made obsolete. That can take
// far longer than an append, so it may run concurrently with Append. It must return
// before any other method of the Log is called.
type Removal func(ctx context.Context) error

// Compact durably replaces the entries through the index of snapshot with it.
// suffix must be the stored entries after that index. It is written again
// unless the snapshot's entry is the last one of a file.
func (l *Log) Compact(ctx context.Context, snapshot *raftpb.Snapshot, suffix []*raftpb.Entry) (Removal, error) {
	index := snapshot.GetMetadata().GetIndex()
	for position, file := range slices.Backward(l.files) {
		if file.lastIndex == index {
			l.needsNewFile = l.needsNewFile || position == len(l.files)-1
			return l.writeSnapshot(ctx, l.state, snapshot, nil, file.sequence+1)
		}
		if file.minIndex != 0 && file.minIndex <= index {
			break
		}
	}
	return l.rewrite(ctx, l.state, snapshot, suffix)
}

// Reset atomically and durably replaces the whole log.
func (l *Log) Reset(ctx context.Context, state State, snapshot *raftpb.Snapshot, entries []*raftpb.Entry) error {
	removeFiles, err := l.rewrite(ctx, state, snapshot, entries)
	if err != nil {
		return err
	}
	return removeFiles(ctx)
}

// rewrite writes the whole log to a new file.
func (l *Log) rewrite(ctx context.Context, state State, snapshot *raftpb.Snapshot, entries []*raftpb.Entry) (Removal, error) {
	l.needsNewFile = true
	return l.writeSnapshot(ctx, state, snapshot, entries, l.sequence+1)
}

// writeSnapshot writes a batch with snapshot and returns the removal of the files below firstSequence.
func (l *Log) writeSnapshot(ctx context.Context, state State, snapshot *raftpb.Snapshot, entries []*raftpb.Entry, firstSequence uint64) (Removal, error) {
	payload, err := proto.MarshalOptions{}.MarshalAppend(appendUint64s(nil, firstSequence), snapshot)
	if err != nil {
		return nil, fmt.Errorf("encode snapshot: %w", err)
	}
	if err := l.writeBatch(ctx, state, payload, entries, true); err != nil {
		return nil, err
	}
	var obsoleteSequences []uint64
	for ; l.files[0].sequence < firstSequence; l.files = l.files[1:] {
		obsoleteSequences = append(obsoleteSequences, l.files[0].sequence)
	}
	// The next file shares the directory fsync of the removal. If it cannot be
	// created now, startNextFile tries again.
	hasSpare, spareSequence := l.createSpareFile() == nil, l.sequence+1
	return func(ctx context.Context) error {
		for _, sequence := range obsoleteSequences {
			if err := l.removeFile(ctx, sequence); err != nil {
				return err
			}
		}
		err := l.syncDirectory()
		if err == nil && hasSpare {
			l.durableSpareSequence.Store(spareSequence)
		}
		return err
	}, nil
}

func (l *Log) writeBatch(ctx context.Context, state State, snapshotPayload []byte, entries []*raftpb.Entry, mustSync bool) error {
	if l.needsNewFile {
		if err := l.startNextFile(ctx); err != nil {
			return err
		}
		l.files = append(l.files, fileSummary{sequence: l.sequence})
	}
	if snapshotPayload != nil {
		if err := l.writeFrame(ctx, frame{kind: snapshotFrame, payload: snapshotPayload}); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		encoded := frame{kind: entryFrame, entryType: uint8(entry.GetType()), index: entry.GetIndex(), term: entry.GetTerm(), payload: entry.Data}
		if err := l.writeFrame(ctx, encoded); err != nil {
			return err
		}
		l.files[len(l.files)-1].addEntry(entry.GetIndex())
	}
	if err := l.finishBatch(ctx, state, mustSync); err != nil {
		return err
	}
	l.state, l.needsNewFile = state, l.length >= maxFileBytes
	return nil
}

// Close releases the files of l.
func (l *Log) Close() error { return l.closeFiles() }

// Open opens or creates the log in directory and returns its content, which
// is durable on return. The error wraps ErrCorrupt if data that had been
// synced is damaged or missing.
func Open(env platform.Env, directory string, options Options) (*Log, Content, error) {
	log := &Log{
		writer:       writer{env: env, directory: directory, onSync: options.OnSync, onDurable: options.OnDurable, writeErrors: options.WriteErrors},
		isBoundary:   options.IsBoundary,
		needsNewFile: true,
	}
	content, err := log.load(options.MinPosition)
	if err != nil {
		return nil, Content{}, fmt.Errorf("open log %s: %w", directory, err)
	}
	log.state = content.State
	return log, content, nil
}
