package wal

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// EntryCopy is a normal entry with data that has an intact frame, whether or not it is still a part of its log.
type EntryCopy struct {
	Index, Term uint64
	Data        []byte
	// RecoveryCount is the State.RecoveryCount under which the entry was first written.
	RecoveryCount uint64
	// IsCommitted is set if the files show that the entry was committed.
	IsCommitted bool
}

// ReadEntryCopies returns each entry in the files of directory once, in the order of the writes, and the last State.RecoveryCount.
// It includes replaced entries and unfinished batches, skips damage, and changes no file. The log must not be open.
func ReadEntryCopies(filesystem vfs.FS, directory string) (copies []EntryCopy, recoveryCount uint64, err error) {
	names, err := filesystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	reader := copyReader{positions: map[[2]uint64]int{}}
	for number, sequence := range parseSequences(names) {
		data, err := readFile(filesystem, filesystem.PathJoin(directory, formatFileName(sequence)))
		if err != nil {
			return nil, 0, err
		}
		if number > 0 && sequence != reader.sequence+1 {
			reader.uncommitted = nil
		}
		reader.sequence = sequence
		reader.readFrames(data)
	}
	reader.finishBatch(State{RecoveryCount: reader.recoveryCount})
	return reader.copies, reader.recoveryCount, nil
}

// copyReader is the state of ReadEntryCopies.
type copyReader struct {
	sequence, recoveryCount uint64
	copies                  []EntryCopy
	// positions maps an index and a term to the position in copies.
	positions map[[2]uint64]int
	// finishedCount of copies precede the last trailer.
	finishedCount int
	// uncommitted has the positions of the copies that are known to be in the log above its commit index, by ascending index.
	uncommitted []int
}

func (r *copyReader) readFrames(data []byte) {
	for offset := 0; offset < len(data); {
		found, isHeaderValid, isPayloadValid := parseFrame(data[offset:])
		if !isHeaderValid || found.version != formatVersion {
			// Only a trailer proves its own position. Any other frame could be the content of a record.
			next := len(data)
			searchFrames(data, offset+1, func(candidateOffset int, candidate frame, isValid bool) {
				if _, isTrailer := parseTrailer(candidate, r.sequence, candidateOffset); isTrailer && isValid {
					next = min(next, candidateOffset)
				}
			})
			if len(bytes.TrimLeft(data[offset:next], "\x00")) > 0 {
				r.uncommitted = nil // The damage may hide their replacement.
			}
			offset = next
			continue
		}
		batchTrailer, isTrailer := parseTrailer(found, r.sequence, offset)
		switch {
		case found.kind == entryFrame:
			r.addEntry(found, isPayloadValid)
		case found.kind == snapshotFrame:
			r.uncommitted = nil // The snapshot may be of another history.
		case isTrailer && isPayloadValid:
			r.finishBatch(batchTrailer.state)
		}
		offset += frameHeaderBytes + len(found.payload)
	}
}

func (r *copyReader) addEntry(found frame, isPayloadValid bool) {
	for len(r.uncommitted) > 0 && r.copies[r.uncommitted[len(r.uncommitted)-1]].Index >= found.index {
		r.uncommitted = r.uncommitted[:len(r.uncommitted)-1]
	}
	if !isPayloadValid || len(found.payload) == 0 || raftpb.EntryType(found.entryType) != raftpb.EntryNormal {
		return
	}
	position, isKnown := r.positions[[2]uint64{found.index, found.term}]
	if !isKnown {
		position = len(r.copies)
		r.positions[[2]uint64{found.index, found.term}] = position
		r.copies = append(r.copies, EntryCopy{Index: found.index, Term: found.term, Data: found.payload})
	}
	r.uncommitted = append(r.uncommitted, position)
}

func (r *copyReader) finishBatch(state State) {
	for ; r.finishedCount < len(r.copies); r.finishedCount++ {
		r.copies[r.finishedCount].RecoveryCount = state.RecoveryCount
	}
	for ; len(r.uncommitted) > 0 && r.copies[r.uncommitted[0]].Index <= state.Commit; r.uncommitted = r.uncommitted[1:] {
		r.copies[r.uncommitted[0]].IsCommitted = true
	}
	r.recoveryCount = state.RecoveryCount
}
