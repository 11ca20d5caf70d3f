package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/platform"
)

const (
	// FileSuffix ends the name of every log file.
	FileSuffix = ".wal"
	// A payload of directWriteBytes or more is written without being copied,
	// and the buffer is written when it holds as much.
	directWriteBytes = 256 << 10
	retryInterval    = 250 * time.Millisecond
)

// writer appends frames to the newest file and creates and deletes files.
type writer struct {
	env       platform.Env
	directory string
	onSync    func()

	// sequence is the number of the newest file with content. file is nil if
	// that file was written before Open.
	sequence uint64
	file     vfs.File
	// spare, if not nil, is the empty and durably created file sequence+1.
	spare vfs.File
	// length excludes buffer, which holds frames that are not written yet.
	length, syncedLength, previousLength uint64
	buffer                               []byte
}

func (w *writer) getPath(sequence uint64) string {
	return w.env.FS.PathJoin(w.directory, fmt.Sprintf("%016x%s", sequence, FileSuffix))
}

// retryOperation repeats operation until it succeeds or ctx ends.
func (w *writer) retryOperation(ctx context.Context, operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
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
	w.buffer = written.appendHeader(w.buffer)
	if len(written.payload) >= directWriteBytes {
		if err := w.flushBuffer(ctx); err != nil {
			return err
		}
		return w.writeBytes(ctx, written.payload)
	}
	w.buffer = append(w.buffer, written.payload...)
	if len(w.buffer) >= directWriteBytes {
		return w.flushBuffer(ctx)
	}
	return nil
}

func (w *writer) flushBuffer(ctx context.Context) error {
	data := w.buffer
	w.buffer = w.buffer[:0]
	return w.writeBytes(ctx, data)
}

func (w *writer) writeBytes(ctx context.Context, data []byte) error {
	offset := int64(w.length)
	w.length += uint64(len(data))
	return w.retryOperation(ctx, func() error {
		_, err := w.file.WriteAt(data, offset)
		return err
	})
}

func (w *writer) finishBatch(ctx context.Context, state State, mustSync bool) error {
	encoded := trailer{
		state: state, sequence: w.sequence, offset: w.length + uint64(len(w.buffer)),
		syncedLength: w.syncedLength, previousLength: w.previousLength,
	}.encode()
	w.buffer = append(encoded.appendHeader(w.buffer), encoded.payload...)
	if err := w.flushBuffer(ctx); err != nil || !mustSync {
		return err
	}
	return w.syncFile()
}

func (w *writer) syncFile() error {
	w.syncedLength = w.length
	return w.checkSync(w.file.SyncData())
}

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
	if w.spare == nil {
		if err := w.retryOperation(ctx, w.createSpareFile); err != nil {
			return err
		}
		if err := w.syncDirectory(); err != nil {
			return err
		}
	}
	previous := w.file
	w.file, w.spare = w.spare, nil
	w.sequence++
	w.previousLength, w.length, w.syncedLength = w.length, 0, 0
	if previous != nil {
		return previous.Close()
	}
	return nil
}

func (w *writer) removeFile(ctx context.Context, sequence uint64) error {
	return w.retryOperation(ctx, func() error { return w.env.FS.Remove(w.getPath(sequence)) })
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
