package wal

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// FileSuffix ends the name of every log file.
	FileSuffix = ".wal"
	// Every write covers whole blocks, as direct I/O requires.
	blockBytes = 4096
	// bufferBytes is the largest write. Go aligns an allocation of this size to a block.
	bufferBytes   = 512 << 10
	retryInterval = 250 * time.Millisecond
	// positionShift places the sequence of a file above its length in a position.
	positionShift = 30
)

// writer appends frames to the newest file and creates and deletes files.
type writer struct {
	env         platform.Env
	directory   string
	onSync      func()
	onDurable   func(position uint64)
	writeErrors *diskspace.ErrorTracker

	// sequence is the number of the newest file with content. file is nil if
	// that file was written before Open.
	sequence uint64
	file     vfs.File
	// spare, if not nil, is the empty file sequence+1. Its creation is durable once
	// durableSpareSequence has that number.
	spare                vfs.File
	durableSpareSequence atomic.Uint64
	// length includes the frames in buffer.
	length, syncedLength, previousLength uint64
	// buffer holds the end of the file from a block boundary on.
	buffer []byte
}

func (w *writer) getPath(sequence uint64) string {
	return w.env.FS.PathJoin(w.directory, formatFileName(sequence))
}

// retryOperation repeats operation until it succeeds or ctx ends. Concurrent operations have different names.
func (w *writer) retryOperation(ctx context.Context, name string, operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if err != nil || attempt > 0 {
			w.writeErrors.RecordResult(name, err)
		}
		if err == nil {
			return nil
		}
		if attempt == 0 {
			w.env.Logger.Error("log write failed; retrying", "directory", w.directory, "error", err)
		}
		if platform.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("write log %s: %w", w.directory, err)
		}
	}
}

func (w *writer) writeFrame(ctx context.Context, written frame) error {
	if w.buffer == nil {
		w.buffer = make([]byte, 0, bufferBytes)
	}
	var header [frameHeaderBytes]byte
	for _, data := range [...][]byte{written.appendHeader(header[:0]), written.payload} {
		for len(data) > 0 {
			count := min(len(data), bufferBytes-len(w.buffer))
			w.buffer, data = append(w.buffer, data[:count]...), data[count:]
			w.length += uint64(count)
			if len(w.buffer) == bufferBytes {
				if err := w.flushBuffer(ctx); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// flushBuffer writes the buffer, padded with zeros to a whole block, and keeps
// the partial block at its end, which the next write repeats.
func (w *writer) flushBuffer(ctx context.Context) error {
	blocks := w.buffer[:(len(w.buffer)+blockBytes-1)/blockBytes*blockBytes]
	clear(blocks[len(w.buffer):])
	offset := int64(w.length) - int64(len(w.buffer))
	err := w.retryOperation(ctx, "log write", func() error { return platform.WriteBlocks(w.file, blocks, offset) })
	w.buffer = append(w.buffer[:0], w.buffer[len(w.buffer)/blockBytes*blockBytes:]...)
	return err
}

func (w *writer) finishBatch(ctx context.Context, state State, mustSync bool) error {
	encoded := trailer{
		state: state, sequence: w.sequence, offset: w.length,
		syncedLength: w.syncedLength, previousLength: w.previousLength,
	}.encode()
	if err := w.writeFrame(ctx, encoded); err != nil {
		return err
	}
	if err := w.flushBuffer(ctx); err != nil || !mustSync {
		return err
	}
	return w.syncFile()
}

func (w *writer) syncFile() error {
	w.syncedLength = w.length
	err := w.checkSync(w.file.SyncData())
	if err == nil && w.onDurable != nil {
		w.onDurable(w.getPosition())
	}
	return err
}

// getPosition returns a number that rises with the durable end of the log.
func (w *writer) getPosition() uint64 { return w.sequence<<positionShift + w.syncedLength }

func (w *writer) syncDirectory() error {
	return w.checkSync(platform.SyncDirectory(w.env.FS, w.directory))
}

func (w *writer) checkSync(err error) error {
	if err != nil {
		err = fmt.Errorf("sync log %s: %w", w.directory, err)
		w.env.Fail(err)
	} else if w.onSync != nil {
		w.onSync()
	}
	return err
}

// createSpareFile creates the next file. The caller must sync the directory.
func (w *writer) createSpareFile() error {
	if w.spare != nil {
		return nil
	}
	file, err := w.env.FS.Create(w.getPath(w.sequence+1), vfs.WriteCategoryUnspecified)
	if err == nil {
		platform.BypassPageCache(file)
		w.spare = file
	}
	return err
}

func (w *writer) startNextFile(ctx context.Context) error {
	if w.syncedLength < w.length {
		if err := w.syncFile(); err != nil {
			return err
		}
	}
	if w.spare == nil || w.durableSpareSequence.Load() != w.sequence+1 {
		if err := w.retryOperation(ctx, "log write", w.createSpareFile); err != nil {
			return err
		}
		if err := w.syncDirectory(); err != nil {
			return err
		}
	}
	previous := w.file
	w.file, w.spare = w.spare, nil
	w.sequence++
	w.previousLength, w.length, w.syncedLength, w.buffer = w.length, 0, 0, w.buffer[:0]
	if previous != nil {
		return previous.Close()
	}
	return nil
}

// removeFile removes the file with sequence if it exists.
func (w *writer) removeFile(ctx context.Context, sequence uint64) error {
	return w.retryOperation(ctx, "log removal", func() error {
		if err := w.env.FS.Remove(w.getPath(sequence)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (w *writer) closeFiles() error {
	var err error
	for _, file := range []vfs.File{w.file, w.spare} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	w.file, w.spare = nil, nil
	return err
}

func formatFileName(sequence uint64) string { return fmt.Sprintf("%016x%s", sequence, FileSuffix) }
