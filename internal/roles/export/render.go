package export

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/execute"
)

// renderer writes rows in the format of an export.
type renderer interface {
	writeRows(rows []record.Row) error
	close() error
}

func newRenderer(output io.Writer, signal record.Signal, format string) renderer {
	if format == client.FormatOTLPJSON {
		return &jsonRenderer{output: output, signal: signal}
	}
	return newParquetRenderer(output, signal)
}

// render durably writes the downloadable file of v from its source file, and
// sets its size and checksums. The caller synchronizes the directory.
func (e *localExport) render(ctx context.Context, v *version) error {
	fs := e.manager.env.FS
	// A power loss must not leave a torn file without the source from which an audit reads its rows.
	if err := errors.Join(syncFile(fs, e.getSourcePath(v)), platform.SyncDirectory(fs, e.directory)); err != nil {
		return err
	}
	file, err := fs.Create(e.getOutputPath(v), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	hasher := newOutputHasher()
	output := bufio.NewWriterSize(io.MultiWriter(hasher, &offsetWriter{file: file}), 256<<10)
	renderer := newRenderer(output, e.signal, e.format)
	// A renderer keeps several copies of its largest record until its file is complete.
	hasLargeSlot := false
	defer func() {
		if hasLargeSlot {
			e.manager.largeRenderSlot.Release()
		}
	}()
	err = readSource(ctx, fs, e.getSourcePath(v), v.RowCount, func(batch *record.Batch, _ []byte) error {
		if !hasLargeSlot && len(batch.Buffer) > execute.LargeFrameBytes {
			if err := e.manager.largeRenderSlot.Acquire(ctx); err != nil {
				return err
			}
			hasLargeSlot = true
		}
		for rows := range splitByInheritedBytes(batch.Rows, e.format == client.FormatOTLPJSON) {
			if err := renderer.writeRows(rows); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = errors.Join(renderer.close(), output.Flush(), file.SyncData())
	}
	v.SizeBytes, v.SHA256, v.chunkChecksums = hasher.sizeBytes, hasher.formatSHA256(), hasher.chunkChecksums
	return errors.Join(err, file.Close())
}

// offsetWriter appends with WriteAt, which unlike vfs.File.Write keeps its argument intact.
type offsetWriter struct {
	file   vfs.File
	offset int64
}

func (w *offsetWriter) Write(data []byte) (int, error) {
	written, err := w.file.WriteAt(data, w.offset)
	w.offset += int64(written)
	return written, err
}

type jsonRenderer struct {
	output io.Writer
	signal record.Signal
	line   []byte
}

func (r *jsonRenderer) writeRows(rows []record.Row) error {
	capacity, _ := otlp.EstimateJSONBytes(rows)
	r.line = append(otlp.AppendRequestJSON(slices.Grow(r.line[:0], capacity), r.signal, rows), '\n')
	_, err := r.output.Write(r.line)
	return err
}

func (r *jsonRenderer) close() error { return nil }
