package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
)

// The format is described in docs/internals/format/sender-buffer.md.
const (
	bufferMagic           = "TLSB"
	bufferVersion         = 1
	bufferHeaderBytes     = 7
	bufferFileSuffix      = ".batch"
	bufferLockName        = "LOCK"
	defaultBufferMaxBytes = 256 << 20
)

// bufferSignals is indexed by the stored signal code minus 1.
var bufferSignals = []Signal{SignalTraces, SignalLogs, SignalMetrics}

// ErrBufferFull is returned by Buffer.Append at BufferConfig.MaxBytes.
var ErrBufferFull = errors.New("sender buffer is full")

var (
	errCorruptBatchFile    = errors.New("batch file is corrupt")
	errUnreadableBatchFile = errors.New("batch file is unreadable")
)

// BufferConfig configures a Buffer.
type BufferConfig struct {
	// MaxBytes bounds the total size of the batch files. The default is 256 MiB.
	MaxBytes int64
}

// Buffer is a queue of batches on disk, one file each. A batch is durable with
// its ingest ID when Append returns, and its file is deleted once it has been
// acknowledged. A Buffer is safe for concurrent use, and locks its directory.
type Buffer struct {
	fs        vfs.FS
	directory string
	maxBytes  int64
	lock      io.Closer
	// drainSemaphore admits one Drain at a time.
	drainSemaphore platform.Semaphore

	mutex        sync.Mutex
	files        []bufferFile
	sizeBytes    int64
	nextSequence uint64
}

type bufferFile struct {
	sequence  uint64
	sizeBytes int64
}

// OpenBuffer opens or creates the buffer in directory.
func OpenBuffer(directory string, config BufferConfig) (*Buffer, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	return openBuffer(identityLockFS{vfs.Default}, directory, config)
}

func openBuffer(fs vfs.FS, directory string, config BufferConfig) (*Buffer, error) {
	if err := platform.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(directory, bufferLockName))
	if err != nil {
		return nil, fmt.Errorf("lock sender buffer %s: %w", directory, err)
	}
	b := &Buffer{fs: fs, directory: directory, maxBytes: cmp.Or(config.MaxBytes, defaultBufferMaxBytes), lock: lock, drainSemaphore: platform.NewSemaphore(1)}
	if err := b.loadFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("open sender buffer %s: %w", directory, err), lock.Close())
	}
	return b, nil
}

// loadFiles lists the batch files and deletes the unpublished ones of a crash.
func (b *Buffer) loadFiles() error {
	names, err := b.fs.List(b.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, bufferFileSuffix+platform.TemporarySuffix) {
			if err := b.fs.Remove(b.fs.PathJoin(b.directory, name)); err != nil {
				return err
			}
		}
		digits, isBatchFile := strings.CutSuffix(name, bufferFileSuffix)
		sequence, err := strconv.ParseUint(digits, 16, 64)
		if !isBatchFile || err != nil {
			continue
		}
		info, err := b.fs.Stat(b.getPath(sequence))
		if err != nil {
			return err
		}
		b.files = append(b.files, bufferFile{sequence, info.Size()})
		b.sizeBytes += info.Size()
		b.nextSequence = sequence + 1
	}
	return nil
}

func (b *Buffer) getPath(sequence uint64) string {
	return b.fs.PathJoin(b.directory, fmt.Sprintf("%016x%s", sequence, bufferFileSuffix))
}

// Close unlocks the directory. No other call may be in progress.
func (b *Buffer) Close() error { return b.lock.Close() }

// Len returns the number of buffered batches.
func (b *Buffer) Len() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.files)
}

// Append makes batch durable and returns its ingest ID.
func (b *Buffer) Append(batch Batch) (ingestID string, err error) {
	if err := batch.prepare(); err != nil {
		return "", err
	}
	data := encodeBatchFile(batch)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	file := bufferFile{b.nextSequence, int64(len(data))}
	if b.sizeBytes+file.sizeBytes > b.maxBytes {
		return "", fmt.Errorf("%w: %d bytes held, %d more exceed MaxBytes %d", ErrBufferFull, b.sizeBytes, file.sizeBytes, b.maxBytes)
	}
	b.nextSequence++
	path := b.getPath(file.sequence)
	if err := platform.WriteFileAtomically(b.fs, path, data); err != nil {
		// At most one of the two files exists. The next open handles one that stays.
		_ = b.fs.Remove(path + platform.TemporarySuffix)
		_ = b.fs.Remove(path)
		return "", err
	}
	b.files = append(b.files, file)
	b.sizeBytes += file.sizeBytes
	return batch.ID, nil
}

// DrainResult counts the batches that Drain has removed.
type DrainResult struct {
	DeliveredCount int
	// RejectedCount batches can never be accepted: see IsRejected.
	RejectedCount int
	// CorruptCount files were missing or failed their checksum, and were not sent.
	CorruptCount int
}

// Drain passes the batches to deliver, oldest first, until none is left. It
// deletes a batch when deliver returns nil or an error for which IsRejected
// holds. Any other error ends Drain and keeps the batch. A file that cannot be read
// is kept too, and Drain returns its error after the others. After a crash a batch
// can be delivered again, with the same ID.
func (b *Buffer) Drain(ctx context.Context, deliver func(context.Context, Batch) error) (result DrainResult, err error) {
	if err := b.drainSemaphore.Acquire(ctx); err != nil {
		return result, err
	}
	defer b.drainSemaphore.Release()
	var readErr error
	for keptCount := 0; err == nil && b.Len() > keptCount; {
		if err = b.drainFile(ctx, keptCount, deliver, &result); errors.Is(err, errUnreadableBatchFile) {
			keptCount, readErr, err = keptCount+1, cmp.Or(readErr, err), nil
		}
	}
	err = errors.Join(err, readErr)
	if result != (DrainResult{}) {
		err = errors.Join(err, platform.SyncDirectory(b.fs, b.directory))
	}
	return result, err
}

// drainFile delivers and removes the file at index.
func (b *Buffer) drainFile(ctx context.Context, index int, deliver func(context.Context, Batch) error, result *DrainResult) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	b.mutex.Lock()
	file := b.files[index]
	b.mutex.Unlock()
	path := b.getPath(file.sequence)
	data, err := platform.ReadFile(b.fs, path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", errUnreadableBatchFile, err)
	}
	batch, err := decodeBatchFile(data)
	if err == nil {
		err = deliver(ctx, batch)
	}
	switch {
	case err == nil:
		result.DeliveredCount++
	case IsRejected(err):
		result.RejectedCount++
	case errors.Is(err, errCorruptBatchFile):
		result.CorruptCount++
	default:
		return fmt.Errorf("deliver %s: %w", path, err)
	}
	if err := b.fs.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	copy(b.files[1:], b.files[:index])
	b.files = b.files[1:]
	b.sizeBytes -= file.sizeBytes
	return nil
}

func encodeBatchFile(batch Batch) []byte {
	data := make([]byte, 0, bufferHeaderBytes+len(batch.ID)+len(batch.Body)+codec.ChecksumBytes)
	data = append(append(data, bufferMagic...), bufferVersion, byte(slices.Index(bufferSignals, batch.Signal)+1), byte(len(batch.ID)))
	data = append(append(data, batch.ID...), batch.Body...)
	return codec.AppendChecksum(data, 0)
}

// decodeBatchFile returns a Batch whose Body aliases data. An intact file of
// another version is not corrupt, so that a downgrade deletes nothing.
func decodeBatchFile(data []byte) (Batch, error) {
	content, isIntact := codec.CutChecksum(data)
	if !isIntact || len(content) < bufferHeaderBytes || string(content[:len(bufferMagic)]) != bufferMagic {
		return Batch{}, errCorruptBatchFile
	}
	version, signalCode, idLength := content[4], int(content[5]), int(content[6])
	if version != bufferVersion {
		return Batch{}, fmt.Errorf("batch file has version %d, expected %d", version, bufferVersion)
	}
	content = content[bufferHeaderBytes:]
	if signalCode < 1 || signalCode > len(bufferSignals) || idLength == 0 || idLength > len(content) {
		return Batch{}, errCorruptBatchFile
	}
	return Batch{ID: string(content[:idLength]), Signal: bufferSignals[signalCode-1], Body: content[idLength:]}, nil
}
