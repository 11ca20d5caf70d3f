package segment

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Patch is a set of in-place writes that takes a file from one consistent state
// to the next. It must be durable elsewhere before Apply, so that ReplayPatch can
// complete it after a crash. It holds no byte of a removed row.
type Patch struct {
	// RemovedRowCount is the number of rows that the patch removes.
	RemovedRowCount int
	// RemovedFingerprints holds, in order, each fingerprint that loses its last entry in the subject index.
	RemovedFingerprints []uint64
	// AddedFingerprints holds the fingerprint of each entry that it adds to the subject index.
	AddedFingerprints []uint64

	Header Header
	// appends extend the file, in order. overwrites replace live bytes.
	appends, Overwrites []frame.Write
}

// SizeBytes returns the number of bytes that Apply replaces or appends.
func (p *Patch) SizeBytes() int {
	size := 0
	for _, writes := range [...][]frame.Write{p.appends, p.Overwrites} {
		for _, w := range writes {
			size += w.GetLength()
		}
	}
	return size
}

// GetMaxEncodedBytes returns an upper bound of the size of the output of AppendTo.
func (p *Patch) GetMaxEncodedBytes() (sizeBytes int) {
	const maxWriteHeaderBytes = binary.MaxVarintLen64 + 2*binary.MaxVarintLen32
	for _, writes := range [...][]frame.Write{p.appends, p.Overwrites} {
		for _, w := range writes {
			sizeBytes += maxWriteHeaderBytes + len(w.Data)
		}
	}
	return sizeBytes
}

// AppendTo appends the encoding of p that ReplayPatch takes. It has no checksum.
func (p *Patch) AppendTo(dst []byte) []byte {
	return frame.AppendWrites(frame.AppendWrites(dst, p.appends), p.Overwrites)
}

// ReplayPatch applies the output of Patch.AppendTo to a file that is not open as
// a File. It is idempotent and does not sync.
func ReplayPatch(file io.WriterAt, encoded []byte) error { return frame.ReplayWrites(file, encoded) }

// Apply writes patch, which was planned on the current content of f, and calls
// sync. After an error the caller must retry with the same patch; reads may fail
// until then. Apply does nothing if f is closed.
func (f *File) Apply(patch *Patch, sync func(file vfs.File) error) error {
	if err := f.applyExclusively(patch); err != nil {
		return err
	}
	if err := f.WithSharedLock(func() error { return f.Frames.SyncWith(sync) }); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

func (f *File) applyExclusively(patch *Patch) error {
	f.lockExclusive()
	defer f.unlockExclusive()
	if errors.Is(f.err, os.ErrClosed) {
		return nil
	}
	f.generation.Add(1)
	// Only an append needs free space, and its failure leaves the file readable.
	if err := f.Frames.ApplySeparateWrites(patch.appends); err != nil {
		return err
	}
	f.err = errPartlyPatched
	if err := f.Frames.ApplyJoinedWrites(patch.Overwrites, f.Header().SizeBytes); err != nil {
		return err
	}
	header := patch.Header
	header.Summary = f.readTimeSummary(header.Times.Summary)
	f.err = nil
	f.header.Store(&header)
	f.Cache.RemoveFile(f)
	f.recordPatch(patch)
	return nil
}

// ReplaceExtent adds the writes that replace the content of previous with a copy
// of frames, and returns its new extent. Frames that have grown move to the end
// of the file. The rest of previous is zeroed.
func (p *Patch) ReplaceExtent(previous frame.Extent, frames []byte) frame.Extent {
	frames = append([]byte(nil), frames...)
	if len(frames) > int(previous.Length) {
		location := frame.NewExtent(p.Header.SizeBytes, frames)
		p.appends = append(p.appends, frame.Write{Offset: location.Offset, Data: frames})
		p.Header.SizeBytes += int64(len(frames))
		p.ReplaceExtent(previous, nil)
		return location
	}
	p.Overwrites = append(p.Overwrites, frame.Write{Offset: previous.Offset, Data: frames, ZeroCount: int(previous.Length) - len(frames)})
	if len(frames) == 0 {
		return frame.Extent{}
	}
	return frame.NewExtent(previous.Offset, frames)
}

// ReplaceBlock adds the writes that replace a block of table, which is at previous, and its entry.
func (p *Patch) ReplaceBlock(table frame.BlockTable, block uint32, previous frame.Extent, encoded []byte) {
	offset := p.Header.GetBlockEntryOffset(table, block)
	entry := frame.AppendBlockEntry(nil, p.ReplaceExtent(previous, encoded), offset)
	// In a slot the entry precedes the block, and ApplyJoinedWrites joins only ascending writes.
	p.Overwrites = slices.Insert(p.Overwrites, len(p.Overwrites)-1, frame.Write{Offset: offset, Data: entry})
}

// ReplacePageEntry adds the write that replaces the entry of the page with number.
func (p *Patch) ReplacePageEntry(number uint32, entry *page.Entry) {
	offset := p.Header.Pages.GetEntryOffset(number, page.EntryBytes)
	p.Overwrites = append(p.Overwrites, frame.Write{Offset: offset, Data: page.AppendEntry(nil, entry, offset)})
}
