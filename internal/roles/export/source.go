package export

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// The source file of a part holds its rows without loss, as a sequence of
// blocks: magic, payload size, CRC-32C of the payload, and an encoded batch.
const (
	sourceSuffix     = ".rows"
	blockMagic       = "TXB1"
	blockHeaderBytes = 12
	// maxBlockBytes leaves room for the largest record that ingest accepts.
	maxBlockBytes = 256 << 20
)

var errCorruptBlock = errors.New("corrupt block")

// encodeBlock replaces the content of buffer with the block of rows.
func encodeBlock(buffer []byte, rows []record.Row) []byte {
	block := record.AppendBatch(append(append(buffer[:0], blockMagic...), make([]byte, 8)...), rows)
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)-blockHeaderBytes))
	binary.LittleEndian.PutUint32(block[8:], codec.ComputeChecksum(block[blockHeaderBytes:]))
	return block
}

// measureBlock returns the size of the block that data starts with.
func measureBlock(data []byte) (int, error) {
	if len(data) < blockHeaderBytes || string(data[:4]) != blockMagic {
		return 0, errCorruptBlock
	}
	payloadBytes := binary.LittleEndian.Uint32(data[4:])
	if payloadBytes > maxBlockBytes {
		return 0, errCorruptBlock
	}
	return blockHeaderBytes + int(payloadBytes), nil
}

// decodeBlock decodes the block that data starts with.
func decodeBlock(batch *record.Batch, data []byte) error {
	size, err := measureBlock(data)
	if err != nil || size > len(data) || codec.ComputeChecksum(data[blockHeaderBytes:size]) != binary.LittleEndian.Uint32(data[8:]) {
		return errCorruptBlock
	}
	return record.DecodeBatch(batch, data[blockHeaderBytes:size])
}

// readSource calls visit with the rows and the bytes of each block of the file
// at path, which must hold rowCount rows. The arguments are valid during the call.
func readSource(ctx context.Context, fs vfs.FS, path string, rowCount int64, visit func(batch *record.Batch, block []byte) error) error {
	if rowCount == 0 {
		return nil
	}
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var (
		input = bufio.NewReaderSize(file, 256<<10)
		batch record.Batch
		block []byte
	)
	for rowCount > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		header, _ := input.Peek(blockHeaderBytes) // measureBlock refuses a short header.
		size, err := measureBlock(header)
		if err == nil {
			block = slices.Grow(block[:0], size)[:size]
			_, err = io.ReadFull(input, block)
		}
		if err == nil {
			err = decodeBlock(&batch, block)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		// An export uses every CPU, so requests must not wait for its preemption.
		runtime.Gosched()
		rowCount -= int64(len(batch.Rows))
		if err := visit(&batch, block); err != nil {
			return err
		}
	}
	return nil
}

// writeBlock writes block at offset of the file at path, which it creates if
// necessary. It does not synchronize. A part keeps no file open.
func writeBlock(fs vfs.FS, path string, offset int64, block []byte) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(block, offset)
	return errors.Join(err, file.Close())
}

func syncFile(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}
