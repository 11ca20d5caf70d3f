package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/platform"
)

// Content is what a log holds.
type Content struct {
	// State has a Commit between the snapshot's index and the last index.
	State State
	// Snapshot is nil if neither Reset nor Compact was called.
	Snapshot *raftpb.Snapshot
	// Entries follow Snapshot without a gap.
	Entries []*raftpb.Entry
}

// parsedFile is the complete batches of a file.
type parsedFile struct {
	sequence uint64
	entries  []*raftpb.Entry
	// snapshotPayload is that of the last snapshot frame, or nil.
	snapshotPayload []byte
	lastTrailer     trailer
	// The bytes from validLength to contentLength are a torn tail; only zeros follow.
	validLength, contentLength int
}

func newCorruptionError(sequence uint64, format string, arguments ...any) error {
	return fmt.Errorf("%w: file %016x: %s", ErrCorrupt, sequence, fmt.Sprintf(format, arguments...))
}

// readFile allocates exactly the size of the file, because entries alias the result.
func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	platform.EvictCleanPages(file)
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, information.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

func parseFile(sequence uint64, data []byte) (parsedFile, error) {
	parsed := parsedFile{sequence: sequence}
	var entries []*raftpb.Entry
	var snapshotPayload []byte
	for offset := 0; ; {
		found, _, isValid := parseFrame(data[offset:])
		if !isValid {
			break
		}
		if found.version != formatVersion {
			return parsed, fmt.Errorf("file %016x has format version %d, expected %d", sequence, found.version, formatVersion)
		}
		end := offset + frameHeaderBytes + len(found.payload)
		if batchTrailer, ok := parseTrailer(found, sequence, offset); ok {
			parsed.entries, parsed.snapshotPayload = entries, snapshotPayload
			parsed.lastTrailer, parsed.validLength = batchTrailer, end
		} else if found.kind == snapshotFrame && len(found.payload) >= 8 {
			snapshotPayload = found.payload
		} else if found.kind == entryFrame {
			entry := &raftpb.Entry{Index: new(found.index), Term: new(found.term), Type: raftpb.EntryType(found.entryType).Enum()}
			if len(found.payload) > 0 {
				entry.Data = found.payload
			}
			entries = append(entries, entry)
		} else {
			return parsed, newCorruptionError(sequence, "unexpected frame of kind %d at offset %d", found.kind, offset)
		}
		offset = end
	}
	parsed.contentLength = len(data)
	for parsed.contentLength > parsed.validLength && data[parsed.contentLength-1] == 0 {
		parsed.contentLength--
	}
	var err error
	searchFrames(data, parsed.validLength, func(offset int, found frame, isPayloadValid bool) {
		later, ok := parseTrailer(found, sequence, offset)
		if ok && isPayloadValid && later.syncedLength > uint64(parsed.validLength) {
			err = newCorruptionError(sequence, "damage after offset %d, although %d bytes were synced", parsed.validLength, later.syncedLength)
		}
	})
	return parsed, err
}

func (l *Log) listSequences() ([]uint64, error) {
	if err := platform.CreateDirectory(l.env.FS, l.directory); err != nil {
		return nil, err
	}
	names, err := l.env.FS.List(l.directory)
	return parseSequences(names), err
}

// parseSequences returns the ascending sequences of the log files among names.
func parseSequences(names []string) (sequences []uint64) {
	for _, name := range names {
		if digits, ok := strings.CutSuffix(name, FileSuffix); ok && len(digits) == 16 {
			if sequence, err := strconv.ParseUint(digits, 16, 64); err == nil {
				sequences = append(sequences, sequence)
			}
		}
	}
	slices.Sort(sequences)
	return sequences
}

// readLiveFiles reads from the newest file back to the first one that the
// newest snapshot needs. It returns, in order, the files that have content.
func (l *Log) readLiveFiles(sequences []uint64) (files []parsedFile, snapshotPayload []byte, err error) {
	firstSequence := uint64(1)
	for _, sequence := range slices.Backward(sequences) {
		if sequence < firstSequence {
			break
		}
		data, err := readFile(l.env.FS, l.getPath(sequence))
		if err != nil {
			return nil, nil, err
		}
		file, err := parseFile(sequence, data)
		if err != nil {
			return nil, nil, err
		}
		if file.contentLength == 0 {
			continue
		}
		if snapshotPayload == nil && file.snapshotPayload != nil {
			snapshotPayload = file.snapshotPayload
			firstSequence = binary.LittleEndian.Uint64(snapshotPayload)
		}
		files = append(files, file)
	}
	slices.Reverse(files)
	if len(files) == 0 && len(sequences) > 0 && sequences[len(sequences)-1] > 2 {
		return nil, nil, newCorruptionError(sequences[len(sequences)-1], "no earlier file has content")
	}
	for position, file := range files {
		if expected := firstSequence + uint64(position); file.sequence != expected {
			return nil, nil, newCorruptionError(expected, "the file is missing or empty")
		}
		if position == 0 {
			continue
		}
		previous := files[position-1]
		if previous.contentLength > previous.validLength ||
			file.validLength > 0 && file.lastTrailer.previousLength != uint64(previous.validLength) {
			return nil, nil, newCorruptionError(previous.sequence, "damage after offset %d, although a later file exists", previous.validLength)
		}
	}
	return files, snapshotPayload, nil
}

// replayFiles builds the content of the log from files, which all have a complete batch.
func replayFiles(files []parsedFile, snapshotPayload []byte) (Content, []fileSummary, error) {
	var content Content
	if snapshotPayload != nil {
		content.Snapshot = &raftpb.Snapshot{}
		if err := proto.Unmarshal(snapshotPayload[8:], content.Snapshot); err != nil {
			return Content{}, nil, fmt.Errorf("%w: decode snapshot: %w", ErrCorrupt, err)
		}
	}
	snapshotIndex := content.Snapshot.GetMetadata().GetIndex()
	var summaries []fileSummary
	for _, file := range files {
		summary := fileSummary{sequence: file.sequence}
		for _, entry := range file.entries {
			index := entry.GetIndex()
			if index <= snapshotIndex || index-snapshotIndex-1 > uint64(len(content.Entries)) {
				return Content{}, nil, newCorruptionError(file.sequence, "entry %d does not follow %d entries after snapshot %d", index, len(content.Entries), snapshotIndex)
			}
			content.Entries = append(content.Entries[:index-snapshotIndex-1], entry)
			summary.addEntry(index)
		}
		summaries = append(summaries, summary)
		content.State = file.lastTrailer.state
	}
	if lastIndex := snapshotIndex + uint64(len(content.Entries)); content.State.Commit > lastIndex {
		return Content{}, nil, fmt.Errorf("%w: commit index %d exceeds last index %d", ErrCorrupt, content.State.Commit, lastIndex)
	}
	content.State.Commit = max(content.State.Commit, snapshotIndex)
	return content, summaries, nil
}

// load reads the log, removes what a crash left behind, and makes the rest
// durable: after a process crash, the last batch may be in the page cache only.
func (l *Log) load(minPosition uint64) (Content, error) {
	sequences, err := l.listSequences()
	if err != nil {
		return Content{}, err
	}
	files, snapshotPayload, err := l.readLiveFiles(sequences)
	if err != nil {
		return Content{}, err
	}
	if len(files) > 0 && files[len(files)-1].validLength == 0 {
		files = files[:len(files)-1]
	}
	var content Content
	if content, l.files, err = replayFiles(files, snapshotPayload); err != nil {
		return Content{}, err
	}
	if len(files) > 0 {
		last := files[len(files)-1]
		l.sequence, l.length, l.syncedLength = last.sequence, uint64(last.validLength), uint64(last.validLength)
	}
	if l.getPosition() < minPosition {
		return Content{}, newCorruptionError(minPosition>>positionShift, "%d bytes were synced, but the log ends at offset %d of file %016x",
			minPosition%(1<<positionShift), l.length, l.sequence)
	}
	if len(files) > 0 {
		if err := l.zeroTornTail(files[len(files)-1]); err != nil {
			return Content{}, err
		}
	}
	for _, sequence := range sequences {
		if len(files) == 0 || sequence < files[0].sequence || sequence > l.sequence {
			if err := l.env.FS.Remove(l.getPath(sequence)); err != nil {
				return Content{}, err
			}
		}
	}
	return content, l.syncDirectory()
}

func (l *Log) zeroTornTail(parsed parsedFile) error {
	file, err := l.env.FS.OpenReadWrite(l.getPath(parsed.sequence), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(make([]byte, parsed.contentLength-parsed.validLength), int64(parsed.validLength)); err == nil {
		err = l.checkSync(file.SyncData())
	}
	return errors.Join(err, file.Close())
}
