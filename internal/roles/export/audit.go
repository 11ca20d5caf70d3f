package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/parquet-go/jsonlite"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// AuditFile calls visit for each row in the file at path, which may be any file
// in the directory of a Manager. It trusts no manifest. The row is valid during
// the call. A Parquet row arrives as a log record whose body lists its values, apart from a large resource.
//
// A Parquet or JSON file may be unfinished or damaged. That is an error only
// if its source file, which holds the same rows and is audited too, is missing or damaged.
// A damaged source file is an error if it is the only file of its part.
func AuditFile(fs vfs.FS, path string, visit func(*record.Row)) error {
	data, err := platform.ReadFile(fs, path)
	if err != nil {
		return err
	}
	for format, audit := range map[string]func([]byte, func(*record.Row)) error{client.FormatParquet: auditParquet, client.FormatOTLPJSON: auditJSONLines} {
		if stem, hasSuffix := strings.CutSuffix(path, client.GetFileSuffix(format)); hasSuffix {
			err := audit(data, visit)
			// A damaged file can still decode, to other values.
			if _, statErr := fs.Stat(stem + sourceSuffix); err == nil && statErr == nil && !isChecksumListed(fs, path, data) {
				err = errDamagedOutput
			}
			if err != nil && !isSourceIntact(fs, stem+sourceSuffix) {
				return confirmDamage(fs, path, data, err, visit)
			}
			return nil
		}
	}
	stem, isSource := strings.CutSuffix(path, sourceSuffix)
	if isIntact := auditBlocks(data, visit); isIntact || !isSource {
		return nil
	}
	for _, format := range []string{client.FormatParquet, client.FormatOTLPJSON} {
		if _, err := fs.Stat(stem + client.GetFileSuffix(format)); err == nil {
			return nil // The audit of that file decides.
		}
	}
	return confirmDamage(fs, path, data, errCorruptBlock, visit)
}

// HasUnreadableRows reports whether the file at path with the content data is a source file with a damaged or unfinished block.
func HasUnreadableRows(path string, data []byte) bool {
	return strings.HasSuffix(path, sourceSuffix) && len(bytes.TrimLeft(skipIntactBlocks(data), "\x00")) > 0
}

// confirmDamage returns cause if the file at path still holds data. A running node may have
// written or removed it and the other files of its part since data was read.
func confirmDamage(fs vfs.FS, path string, data []byte, cause error, visit func(*record.Row)) error {
	if current, err := platform.ReadFile(fs, path); err != nil || !bytes.Equal(current, data) {
		return AuditFile(fs, path, visit)
	}
	return fmt.Errorf("decode %s: %w", path, cause)
}

// isChecksumListed reports whether the manifest next to path has the SHA-256 of data.
func isChecksumListed(fs vfs.FS, path string, data []byte) bool {
	content, err := platform.ReadFile(fs, fs.PathJoin(fs.PathDir(path), manifestName))
	return err == nil && bytes.Contains(content, fmt.Appendf(nil, "%x", sha256.Sum256(data)))
}

func isSourceIntact(fs vfs.FS, path string) bool {
	data, err := platform.ReadFile(fs, path)
	return err == nil && len(skipIntactBlocks(data)) == 0
}

// skipIntactBlocks returns data from its first byte that starts no intact block.
func skipIntactBlocks(data []byte) []byte {
	var batch record.Batch
	for len(data) > 0 && decodeBlock(&batch, data) == nil {
		size, _ := measureBlock(data) // decodeBlock has validated it.
		data = data[size:]
	}
	return data
}

func visitRows(rows []record.Row, visit func(*record.Row)) {
	for index := range rows {
		visit(&rows[index])
	}
}

// auditBlocks finds the blocks in data by their magic. It reports whether all other bytes look like unfinished writes.
func auditBlocks(data []byte, visit func(*record.Row)) (isIntact bool) {
	var batch record.Batch
	isIntact = true
	// decodedEnd is the end of the last intact block.
	for start, decodedEnd := 0, 0; ; start += len(blockMagic) {
		distance := bytes.Index(data[start:], []byte(blockMagic))
		if distance < 0 {
			return isIntact && isTorn(data, decodedEnd, len(data))
		}
		if start += distance; decodeBlock(&batch, data[start:]) == nil {
			visitRows(batch.Rows, visit)
			size, _ := measureBlock(data[start:]) // decodeBlock has validated it.
			isIntact, decodedEnd = isIntact && isTorn(data, decodedEnd, start), max(decodedEnd, start+size)
		}
	}
}

// isTorn reports whether data[start:end] is empty, or what a crash leaves of appended blocks: it
// ends before its block does, or a sector has kept its zeros.
func isTorn(data []byte, start, end int) bool {
	const sectorBytes = 512
	if start >= end || end == len(data) && end-start < blockHeaderBytes {
		return true
	}
	if size, err := measureBlock(data[start:]); err == nil && end == len(data) && start+size > end {
		// With a right checksum, only the size is wrong.
		return end-start == blockHeaderBytes || codec.ComputeChecksum(data[start+blockHeaderBytes:]) != binary.LittleEndian.Uint32(data[start+8:])
	}
	for offset := start; offset < end; offset += sectorBytes - offset%sectorBytes {
		if len(bytes.TrimLeft(data[offset:min(end, offset+sectorBytes-offset%sectorBytes)], "\x00")) == 0 {
			return true
		}
	}
	return false
}

// auditJSONLines continues after a line that is a request of no signal, and then returns an error.
func auditJSONLines(data []byte, visit func(*record.Row)) (lineErr error) {
	var batch record.Batch
	for line := range bytes.Lines(data) {
		isDecoded := false
		for _, signal := range record.Signals {
			body, err := otlp.ConvertJSON(signal, line)
			if err == nil {
				err = otlp.ParseStored(&batch, signal, body)
			}
			if err == nil {
				isDecoded = true
				visitRows(batch.Rows, visit)
			}
		}
		if !isDecoded {
			lineErr = errors.New("a line is not an OTLP JSON request")
		}
	}
	return lineErr
}

func auditParquet(data []byte, visit func(*record.Row)) (err error) {
	// The footer and the page headers have no checksum, and the library panics on some damage to them.
	defer func() {
		if recover() != nil {
			err = errors.New("the Parquet metadata is damaged")
		}
	}()
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	for _, group := range file.Metadata().RowGroups {
		for _, chunk := range group.Columns {
			// The LZ4 decoder of the library allocates without bound for data of another codec.
			if codec := chunk.MetaData.Codec; codec != format.Zstd {
				return fmt.Errorf("a Parquet column has the codec %s, expected %s", codec, format.Zstd)
			}
		}
	}
	reader := parquet.NewGenericReader[any](file)
	defer reader.Close()
	rows := make([]parquet.Row, blockRowCount)
	resourceColumn, _ := file.Schema().Lookup("resource")
	var resources resourceConverter
	for unreadCount := file.NumRows(); ; {
		rowCount, err := reader.ReadRows(rows)
		unreadCount -= int64(rowCount)
		for _, row := range rows[:rowCount] {
			// The reader leaves out a column whose page header states too few values.
			if columnCount := len(file.Schema().Columns()); len(row) != columnCount {
				return fmt.Errorf("a Parquet row has %d values, expected %d", len(row), columnCount)
			}
			var elements, resource []byte
			for index, value := range row {
				if value.Kind() != parquet.ByteArray || value.IsNull() {
					continue
				}
				if index == resourceColumn.ColumnIndex {
					if resource = resources.convertIfLarge(value.ByteArray()); resource != nil {
						continue
					}
				}
				elements = wire.AppendBytes(elements, 1, convertColumnText(value.ByteArray()))
			}
			visit(&record.Row{Signal: record.Logs, Resource: resource, Body: wire.AppendBytes(nil, int(record.ArrayValue), elements)})
		}
		if errors.Is(err, io.EOF) && unreadCount == 0 {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// resourceConverter holds the last large text of the column "resource" and its conversion.
type resourceConverter struct{ text, resource []byte }

// convertIfLarge returns text as a Row.Resource, or nil unless it is a large JSON object.
func (c *resourceConverter) convertIfLarge(text []byte) []byte {
	if len(text) <= largeValueBytes {
		return nil
	}
	if !bytes.Equal(text, c.text) {
		c.text, c.resource = append(c.text[:0], text...), nil
		if value := record.ParseValue(convertColumnText(text)); value.Kind == record.MapValue {
			c.resource = wire.AppendBytes(nil, 1, value.Bytes())
		}
	}
	return c.resource
}

// convertColumnText returns text as an AnyValue: its structure if it is JSON,
// else a string.
func convertColumnText(text []byte) []byte {
	if json.Valid(text) {
		if value, err := jsonlite.Parse(string(text)); err == nil {
			return otlp.ConvertPlainJSON(value)
		}
	}
	return wire.AppendBytes(nil, int(record.StringValue), text)
}
