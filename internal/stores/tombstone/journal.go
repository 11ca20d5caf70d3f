package tombstone

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
)

const (
	journalName      = "journal"
	frameHeaderBytes = 8
	// maxFrameTombstoneCount bounds what a read of a few sequences must decode.
	maxFrameTombstoneCount = 4096
	// checkpointIntervalBytes is the least distance between two journal checkpoints.
	checkpointIntervalBytes = 64 << 10
)

var errCorrupt = errors.New("checksum mismatch")

// isDamage reports whether a read has failed on a checksum, a truncated file or an unreadable sector.
func isDamage(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

// checkpoint is a frame boundary of the journal.
type checkpoint struct {
	offset int64
	// sequence and tombstoneCount describe the frames before offset.
	sequence       logpos.Sequence
	tombstoneCount int
}

func appendFrame(dst []byte, delta Delta) ([]byte, error) {
	start := len(dst)
	dst, err := delta.AppendBinary(append(dst, make([]byte, frameHeaderBytes)...))
	if err != nil {
		return nil, err
	}
	payload := dst[start+frameHeaderBytes:]
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(dst[start+4:], codec.ComputeChecksum(payload))
	return dst, nil
}

// scanJournal calls visit for each frame between start and endOffset until visit
// returns false. The lists of delta are valid during the call only. It
// returns errCorrupt at the first frame that is torn, damaged or out of sequence.
func scanJournal(file io.ReaderAt, start checkpoint, endOffset int64, visit func(delta Delta, frameBytes int) bool) error {
	remainingBytes := endOffset - start.offset
	input := bufio.NewReaderSize(io.NewSectionReader(file, start.offset, remainingBytes), int(min(remainingBytes, checkpointIntervalBytes)))
	var header [frameHeaderBytes]byte
	var payload []byte
	delta := Delta{Through: start.sequence}
	for remainingBytes > 0 {
		if remainingBytes < frameHeaderBytes {
			return errCorrupt
		}
		if _, err := io.ReadFull(input, header[:]); err != nil {
			return err
		}
		length := int(binary.LittleEndian.Uint32(header[:]))
		if remainingBytes -= int64(frameHeaderBytes + length); remainingBytes < 0 || length == 0 {
			return errCorrupt
		}
		payload = slices.Grow(payload[:0], length)[:length]
		if _, err := io.ReadFull(input, payload); err != nil {
			return err
		}
		if codec.ComputeChecksum(payload) != binary.LittleEndian.Uint32(header[4:]) {
			return errCorrupt
		}
		expectedAfter := delta.Through
		if err := delta.decode(payload); err != nil {
			return err
		}
		if delta.After != expectedAfter {
			return errCorrupt
		}
		if !visit(delta, frameHeaderBytes+length) {
			break
		}
	}
	return nil
}

// scanValidPrefix calls visit for each frame of file before the first invalid one. The first frame starts after sequence.
func scanValidPrefix(file vfs.File, sequence logpos.Sequence, visit func(delta Delta, frameBytes int) bool) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := scanJournal(file, checkpoint{sequence: sequence}, info.Size(), visit); !isDamage(err) {
		return err
	}
	return nil
}

// ReadRules returns the newest matching rules of the set in directory, or the
// default rules if it has none. It writes nothing.
func ReadRules(fs vfs.FS, directory string) (subject.Rules, error) {
	rules := subject.DefaultRules()
	file, err := fs.Open(fs.PathJoin(directory, journalName))
	if errors.Is(err, os.ErrNotExist) {
		return rules, nil
	}
	if err == nil {
		defer file.Close()
		err = scanValidPrefix(file, 0, func(delta Delta, _ int) bool {
			for _, change := range delta.RuleChanges {
				rules = change.Rules
			}
			return true
		})
	}
	if err != nil {
		return subject.Rules{}, fmt.Errorf("read tombstone journal in %s: %w", directory, err)
	}
	return rules, nil
}
