package wal

import (
	"context"
	"os"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/platform"
)

// sharedLog is an experiment: all groups of a process append to one file set
// and share its fsyncs. It cannot be read back, and Compact does not wait for the
// other groups, so its timings are an upper bound of what the design can gain.
// TOMBLINE_SHARED_LOG turns it on and sets how long a batch waits for others.
type sharedLog struct {
	writer
	linger   time.Duration
	requests chan *sharedRequest

	mutex          sync.Mutex
	firstSequences map[*Log]uint64
	firstSequence  uint64
}

type sharedRequest struct {
	entries    []*raftpb.Entry
	snapshot   []byte
	state      State
	isBoundary bool
	sequence   uint64
	done       chan error
}

var (
	sharedOnce sync.Once
	shared     *sharedLog
)

func getSharedLog(l *Log) *sharedLog {
	sharedOnce.Do(func() {
		linger, err := time.ParseDuration(os.Getenv("TOMBLINE_SHARED_LOG"))
		if err != nil {
			return
		}
		directory := l.env.FS.PathJoin(l.directory, "../../../shared-log")
		if err := platform.CreateDirectory(l.env.FS, directory); err != nil {
			panic(err)
		}
		shared = &sharedLog{
			writer: writer{env: l.env, directory: directory, onSync: l.onSync}, linger: linger,
			requests: make(chan *sharedRequest, 64), firstSequences: map[*Log]uint64{}, firstSequence: 1,
		}
		go shared.run()
	})
	return shared
}

func (s *sharedLog) run() {
	ctx, needsNewFile := context.Background(), true
	for first := range s.requests {
		time.Sleep(s.linger)
		batch := []*sharedRequest{first}
		for len(s.requests) > 0 {
			batch = append(batch, <-s.requests)
		}
		var err error
		if needsNewFile {
			err, needsNewFile = s.startNextFile(ctx), false
		}
		for _, request := range batch {
			if request.snapshot != nil && err == nil {
				err = s.writeFrame(ctx, frame{kind: snapshotFrame, payload: request.snapshot})
			}
			for _, entry := range request.entries {
				if err == nil {
					err = s.writeFrame(ctx, frame{kind: entryFrame, index: entry.GetIndex(), term: entry.GetTerm(), payload: entry.Data})
				}
			}
			request.sequence, needsNewFile = s.sequence, needsNewFile || request.isBoundary
		}
		if err == nil {
			err = s.finishBatch(ctx, first.state, true)
		}
		for _, request := range batch {
			request.done <- err
		}
	}
}

func (s *sharedLog) append(l *Log, state State, snapshot []byte, entries []*raftpb.Entry) error {
	request := &sharedRequest{entries: entries, snapshot: snapshot, state: state, done: make(chan error, 1)}
	request.isBoundary = len(entries) > 0 && l.isBoundaryEntry(entries[len(entries)-1])
	s.requests <- request
	if err := <-request.done; err != nil || snapshot == nil {
		return err
	}
	// A file goes when every group has compacted twice since it was written.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstSequence := request.sequence
	for _, sequence := range s.firstSequences {
		firstSequence = min(firstSequence, sequence)
	}
	s.firstSequences[l] = request.sequence
	for ; s.firstSequence < firstSequence; s.firstSequence++ {
		if err := s.removeFile(context.Background(), s.firstSequence); err != nil {
			return err
		}
	}
	return s.syncDirectory()
}
