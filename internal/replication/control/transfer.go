package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	streamBufferBytes    = 256 << 10
	defaultMaxTableBytes = 64 << 20
	bloomBitsPerKey      = 10
)

// stateMethod streams one version of the whole database as length-prefixed
// keys and values in ascending order. appliedKey is the first.
var stateMethod = transport.NewStreamMethod[struct{}]("control.state")

func (g *Group) getIncomingDirectory() string { return g.env.FS.PathJoin(g.directory, "incoming") }

func (g *Group) sendState(_ context.Context, _ cluster.NodeID, _ *struct{}, w io.Writer) error {
	// Close must not wait for a receiver that has stopped reading, so the
	// database is read on a goroutine whose pipe Close can break.
	reader, writer := io.Pipe()
	defer context.AfterFunc(g.ctx, func() { reader.CloseWithError(errClosed) })()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		writer.CloseWithError(g.View(func(state Reader) error { return writeState(writer, state) }))
	}()
	_, err := io.CopyBuffer(w, reader, make([]byte, streamBufferBytes))
	reader.CloseWithError(err)
	<-finished
	return err
}

func writeState(w io.Writer, state Reader) error {
	applied, found, err := state.Get([]byte(appliedKey))
	if err != nil {
		return err
	}
	if !found {
		applied = encodeAppliedIndex(0)
	}
	buffered := bufio.NewWriterSize(w, streamBufferBytes)
	writePair := func(key, value []byte) bool {
		// A bufio.Writer keeps its first error, which Flush returns.
		for _, field := range [][]byte{key, value} {
			_, _ = buffered.Write(binary.AppendUvarint(buffered.AvailableBuffer(), uint64(len(field))))
			_, err = buffered.Write(field)
		}
		return err == nil
	}
	writePair([]byte(appliedKey), applied)
	return errors.Join(state.Scan(nil, nil, false, writePair), buffered.Flush())
}

// pairReader decodes the stream of stateMethod.
type pairReader struct {
	source     *bufio.Reader
	key, value bytes.Buffer
}

// readField grows field only as bytes arrive, whatever length is declared.
func (r *pairReader) readField(field *bytes.Buffer) error {
	length, err := binary.ReadUvarint(r.source)
	if err != nil {
		return err
	}
	if length > multiraft.MaxEntryBytes {
		return fmt.Errorf("field has %d bytes, limit is %d", length, multiraft.MaxEntryBytes)
	}
	field.Reset()
	for remaining := int(length); remaining > 0; {
		chunk, err := r.source.Peek(min(remaining, r.source.Size()))
		if err != nil {
			return convertEOF(err)
		}
		field.Write(chunk)
		remaining -= len(chunk)
		_, _ = r.source.Discard(len(chunk)) // Peeked bytes can always be discarded.
	}
	return nil
}

// readPair returns io.EOF at the end of the stream.
func (r *pairReader) readPair() error {
	if err := r.readField(&r.key); err != nil {
		return err
	}
	return convertEOF(r.readField(&r.value))
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// fetchState replaces the state with that of node from, unless it covers minIndex already.
func (g *Group) fetchState(ctx context.Context, from transport.Target, minIndex logpos.Index) error {
	if applied, err := readAppliedIndex(g.database); err != nil || minIndex <= max(applied, multiraft.BootstrapIndex) {
		// The log is about to be replaced, so the state must not be lost with it.
		return errors.Join(err, g.syncDatabase())
	}
	directory := g.getIncomingDirectory()
	if err := platform.CreateDirectory(g.env.FS, directory); err != nil {
		return err
	}
	defer func() { _ = g.env.FS.RemoveAll(directory) }() // Open removes what is left.
	stream, err := stateMethod.Open(ctx, g.transport, from, &struct{}{})
	if err != nil {
		return err
	}
	defer stream.Close()
	index, paths, err := g.writeTables(stream)
	if err != nil {
		return fmt.Errorf("receive control state from %s: %w", from, err)
	}
	if index < minIndex {
		return fmt.Errorf("control state of %s ends at index %d, expected at least %d", from, index, minIndex)
	}
	return g.installTables(ctx, index, paths)
}

// writeTables stores stream as tables. Each deletes the old keys of its range,
// and the ranges together cover every key.
func (g *Group) writeTables(stream io.Reader) (appliedIndex logpos.Index, paths []string, err error) {
	pairs := &pairReader{source: bufio.NewReaderSize(stream, streamBufferBytes)}
	if err := pairs.readPair(); err != nil {
		return 0, nil, convertEOF(err)
	}
	if pairs.key.String() != appliedKey {
		return 0, nil, errors.New("stream does not start with the applied index")
	}
	if appliedIndex, err = decodeAppliedIndex(pairs.value.Bytes()); err != nil {
		return 0, nil, err
	}
	for isLast := false; !isLast && err == nil; {
		paths = append(paths, g.env.FS.PathJoin(g.getIncomingDirectory(), fmt.Sprintf("%06d.sst", len(paths))))
		isLast, err = g.writeTable(paths[len(paths)-1], pairs)
	}
	return appliedIndex, paths, err
}

// writeTable writes the current pair and its successors to a durable table. If
// isLast is false, the current pair is then the first of the next table.
func (g *Group) writeTable(path string, pairs *pairReader) (isLast bool, err error) {
	file, err := g.env.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		TableFormat: g.database.TableFormat(), FilterPolicy: bloom.FilterPolicy(bloomBitsPerKey),
	})
	defer func() { err = errors.Join(err, table.Close()) }()
	start := bytes.Clone(pairs.key.Bytes())
	var previous []byte
	for tableBytes := 0; tableBytes < g.maxTableBytes; {
		if err := table.Set(pairs.key.Bytes(), pairs.value.Bytes()); err != nil {
			return false, err
		}
		tableBytes += pairs.key.Len() + pairs.value.Len()
		previous = append(previous[:0], pairs.key.Bytes()...)
		if err := pairs.readPair(); errors.Is(err, io.EOF) {
			return true, table.DeleteRange(start, []byte(endKey))
		} else if err != nil {
			return false, err
		}
		if key := pairs.key.Bytes(); bytes.Compare(key, previous) <= 0 || string(key) >= endKey {
			return false, errors.New("keys of the stream are out of order or out of range")
		}
	}
	return false, table.DeleteRange(start, bytes.Clone(pairs.key.Bytes()))
}

// installTables replaces the state in one atomic and durable ingestion.
func (g *Group) installTables(ctx context.Context, index logpos.Index, paths []string) error {
	g.applyLock.AcquireUninterruptibly()
	defer g.applyLock.Release()
	if g.isHalted.Load() {
		return errClosed
	}
	if index <= g.appliedIndex {
		return g.syncDatabase()
	}
	err := g.database.Ingest(context.WithoutCancel(ctx), paths)
	if err == nil {
		g.appliedIndex = index
		err = errors.Join(g.syncDatabase(), g.runRestoreHooks())
	}
	if err != nil {
		// After a failed ingestion it is unknown which state a restart finds.
		g.haltLocked(fmt.Errorf("install control state of index %d: %w", index, err))
	}
	return err
}
