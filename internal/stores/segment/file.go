package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

const (
	exclusiveWeight = 1 << 30
	// pageTableChunkCount page entries are read at a time.
	pageTableChunkCount = 1024
)

var errPartlyPatched = errors.New("segment is unreadable until its interrupted scrub is retried")

// File is an open segment. It is safe for concurrent use.
type File struct {
	file       vfs.File
	cache      *Cache
	indexKey   uint64
	findTokens TokenFinder
	header     atomic.Pointer[Header]
	// generation counts the patches that were applied since Open.
	generation atomic.Uint64

	// lock is a read-write lock on the bytes of the file and the fields below. It
	// is a semaphore because it is held during I/O, which a test may delay.
	lock *semaphore.Weighted
	// err, unless nil, is why the file cannot be read.
	err error

	transferMutex sync.Mutex
	transfers     map[*transfer]struct{}
}

// Open reads the header of file, and takes ownership of file if it succeeds.
// indexKey and findTokens are those of its WriterOptions.
func Open(file vfs.File, cache *Cache, indexKey uint64, findTokens TokenFinder) (*File, error) {
	f := &File{file: file, cache: cache, indexKey: indexKey, findTokens: findTokens, lock: semaphore.NewWeighted(exclusiveWeight)}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	frame := make([]byte, min(headerBytes, info.Size()))
	if err := f.readAt(frame, 0); err != nil {
		return nil, err
	}
	header, err := decodeHeader(frame)
	if err != nil {
		return nil, err
	}
	if err := header.validate(info.Size()); err != nil {
		return nil, err
	}
	if header.IndexKeyCheck != computeIndexKeyCheck(indexKey) {
		return nil, errors.New("segment was written with another index key")
	}
	header.summary = f.readTimeSummary(header.Times.Summary)
	f.header.Store(header)
	return f, nil
}

// Close waits for the reads in progress and closes the file. Later reads fail.
func (f *File) Close() error {
	f.lockExclusive()
	defer f.unlockExclusive()
	if errors.Is(f.err, os.ErrClosed) {
		return nil
	}
	f.err = fmt.Errorf("segment was removed: %w", os.ErrClosed)
	f.cache.removeFile(f)
	f.cache.linkFilters.removeFile(f)
	return f.file.Close()
}

// Header returns the current header, which must not be modified.
func (f *File) Header() *Header { return f.header.Load() }

// Generation returns a number that rises before a patch changes the content.
func (f *File) Generation() uint64 { return f.generation.Load() }

func (f *File) lockExclusive() { _ = f.lock.Acquire(context.Background(), exclusiveWeight) }

func (f *File) unlockExclusive() { f.lock.Release(exclusiveWeight) }

// lockShared takes the read lock unless it returns an error.
func (f *File) lockShared() error {
	_ = f.lock.Acquire(context.Background(), 1) // Acquire fails only if its context ends.
	if err := f.err; err != nil {
		f.unlockShared()
		return err
	}
	return nil
}

func (f *File) unlockShared() { f.lock.Release(1) }

// withSharedLock calls read under the read lock.
func (f *File) withSharedLock(read func() error) error {
	if err := f.lockShared(); err != nil {
		return err
	}
	defer f.unlockShared()
	return read()
}

func (f *File) readAt(buffer []byte, offset int64) error {
	count, err := f.file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO):
		return newCorruptionError("read %d bytes at byte %d: %v", len(buffer), offset, err)
	}
	return fmt.Errorf("read %d segment bytes at byte %d: %w", len(buffer), offset, err)
}

// blockReader holds the buffers for reading blocks and tables.
type blockReader struct {
	buffer  []byte
	index   indexCodec
	columns columnCodec
}

var blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}

func acquireBlockReader() *blockReader { return blockReaderPool.Get().(*blockReader) }

func releaseBlockReader(reader *blockReader) { blockReaderPool.Put(reader) }

// The read methods below require the read lock.

func (f *File) readBlockEntry(reader *blockReader, table blockTable, block uint32) (extent, error) {
	offset := f.Header().getBlockEntryOffset(table, block)
	reader.buffer = resize(reader.buffer, blockEntryBytes)
	if err := f.readAt(reader.buffer, offset); err != nil {
		return extent{}, err
	}
	return f.Header().parseExtent(reader.buffer, offset)
}

// readBlock returns the payload of a block, valid until the next use of reader.
func (f *File) readBlock(reader *blockReader, table blockTable, kind frameKind, block uint32) ([]byte, extent, error) {
	location, err := f.readBlockEntry(reader, table, block)
	if err != nil {
		return nil, extent{}, err
	}
	payload, err := f.readBlockAt(reader, kind, location)
	return payload, location, err
}

// readBlockAt is readBlock for a known location.
func (f *File) readBlockAt(reader *blockReader, kind frameKind, location extent) ([]byte, error) {
	reader.buffer = resize(reader.buffer, int(location.length))
	if err := f.readAt(reader.buffer, location.offset); err != nil {
		return nil, err
	}
	return parseLinkedFrame(reader.buffer, kind, location.checksum)
}

// forEachPageEntry visits the entries of the pages in [first, end) that have rows.
func (f *File) forEachPageEntry(first, end uint32, visit func(number uint32, entry *pageEntry)) error {
	header := f.Header()
	if end > header.Pages.Count {
		return newCorruptionError("page %d is beyond the %d pages", end-1, header.Pages.Count)
	}
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	var entry pageEntry
	for number := first; number < end; {
		offset := header.Pages.getEntryOffset(number, pageEntryBytes)
		reader.buffer = resize(reader.buffer, int(min(end-number, pageTableChunkCount))*pageEntryBytes)
		err := f.readAt(reader.buffer, offset)
		for start := 0; err == nil && start < len(reader.buffer); start, number = start+pageEntryBytes, number+1 {
			if entry, err = header.parsePageEntry(reader.buffer[start:], offset+int64(start)); err == nil && entry.rowCount > 0 {
				visit(number, &entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forEachListedPage is forEachPageEntry for the sorted page numbers.
func (f *File) forEachListedPage(numbers []uint32, visit func(number uint32, entry *pageEntry)) error {
	// Reading and checking a few entries in between is cheaper than another read.
	const maxGap = 12
	for len(numbers) > 0 {
		count := 1
		for count < len(numbers) && numbers[count]-numbers[count-1] <= maxGap {
			count++
		}
		run := numbers[:count]
		numbers = numbers[count:]
		if err := f.forEachPageEntry(run[0], run[count-1]+1, func(number uint32, entry *pageEntry) {
			for run[0] < number {
				run = run[1:]
			}
			if run[0] == number {
				visit(number, entry)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// loadPage reads the frames of a page that hold columns into p, and decodes
// nothing. p has no rows if all of them are erased.
func (f *File) loadPage(p *page, number uint32, columns Columns) error {
	header := f.Header()
	if number >= header.Pages.Count {
		return newCorruptionError("page %d is beyond the %d pages", number, header.Pages.Count)
	}
	offset := header.Pages.getEntryOffset(number, pageEntryBytes)
	p.number, p.frames = number, resize(p.frames, pageEntryBytes)
	err := f.readAt(p.frames, offset)
	if err == nil {
		p.entry, err = header.parsePageEntry(p.frames, offset)
	}
	if err != nil || p.entry.rowCount == 0 {
		p.reset(0, 0)
		return err
	}
	p.frames = resize(p.frames, int(p.entry.length))
	frames := p.frames
	if columns&detailColumns == 0 {
		frames = frames[:p.entry.summaryLength]
	}
	if err := f.readAt(frames, p.entry.offset); err != nil {
		return err
	}
	if err := p.parseSummary(frames); err != nil || columns&detailColumns == 0 {
		return err
	}
	return p.parseDetail(p.frames[p.entry.summaryLength:])
}

// parseSummary starts a new page from frames, which p.entry refers to.
func (p *page) parseSummary(frames []byte) error {
	payload, err := parseLinkedFrame(frames, framePageSummary, p.entry.checksum)
	if err == nil {
		err = p.loadSummary(payload)
	}
	if err == nil && (p.signal != p.entry.signal || len(p.rows) != int(p.entry.rowCount)) {
		err = newCorruptionError("page at byte %d differs from its table entry", p.entry.offset)
	}
	return err
}

func (p *page) parseDetail(frame []byte) error {
	payload, err := parseLinkedFrame(frame, framePageDetail, p.detailChecksum)
	if err != nil {
		return err
	}
	return p.loadDetail(payload)
}

// decodePage decodes columns of the loaded page p, after it has read the detail
// frame if they need it. It reads no dictionary block.
func (f *File) decodePage(p *page, columns Columns) error {
	if len(p.rows) == 0 {
		return nil
	}
	if err := f.prepareColumns(p, columns); err != nil {
		return err
	}
	return p.decode(columns)
}

// prepareColumns gives the loaded page p the frame and the dictionaries that decoding columns needs.
func (f *File) prepareColumns(p *page, columns Columns) error {
	if columns&detailColumns != 0 && !p.hasDetail {
		frame := p.frames[p.entry.summaryLength:]
		if err := f.readAt(frame, p.entry.offset+int64(p.entry.summaryLength)); err != nil {
			return err
		}
		if err := p.parseDetail(frame); err != nil {
			return err
		}
	}
	for column := range symbolColumnCount {
		if columns&^p.decoded&(1<<column) != 0 {
			p.dictionaries[column] = f.getDictionary(column)
		}
	}
	return nil
}
