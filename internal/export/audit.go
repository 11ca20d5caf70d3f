package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/parquet-go/jsonlite"
	"github.com/parquet-go/parquet-go"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/otlp"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/wire"
)

// AuditFile calls visit for each row in the file at path, which may be any file
// in the directory of a Manager. It trusts no manifest. The row is valid during
// the call. A Parquet row arrives as a log record whose body lists its values.
//
// An unfinished Parquet or JSON file may be undecodable. That is an error only
// if its source file, which holds the same rows and is audited too, is missing.
func AuditFile(fs vfs.FS, path string, visit func(*record.Row)) error {
	data, err := platform.ReadFile(fs, path)
	if err != nil {
		return err
	}
	for format, audit := range map[string]func([]byte, func(*record.Row)) error{client.FormatParquet: auditParquet, client.FormatOTLPJSON: auditJSONLines} {
		if stem, hasSuffix := strings.CutSuffix(path, client.GetFileSuffix(format)); hasSuffix {
			err := audit(data, visit)
			if _, statErr := fs.Stat(stem + sourceSuffix); err != nil && statErr != nil {
				return fmt.Errorf("decode %s: %w", path, err)
			}
			return nil
		}
	}
	auditBlocks(data, visit)
	return nil
}

func visitRows(rows []record.Row, visit func(*record.Row)) {
	for index := range rows {
		visit(&rows[index])
	}
}

// auditBlocks finds the blocks in data by their magic.
func auditBlocks(data []byte, visit func(*record.Row)) {
	var batch record.Batch
	for {
		start := bytes.Index(data, []byte(blockMagic))
		if start < 0 {
			return
		}
		if decodeBlock(&batch, data[start:]) == nil {
			visitRows(batch.Rows, visit)
		}
		data = data[start+len(blockMagic):]
	}
}

func auditJSONLines(data []byte, visit func(*record.Row)) error {
	var batch record.Batch
	for line := range bytes.Lines(data) {
		// A request of another signal parses as an empty one.
		for _, signal := range record.Signals {
			body, err := otlp.ConvertJSON(signal, line)
			if err == nil {
				_, err = otlp.Parse(&batch, signal, body)
			}
			if err != nil {
				return err
			}
			visitRows(batch.Rows, visit)
		}
	}
	return nil
}

func auditParquet(data []byte, visit func(*record.Row)) error {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	reader := parquet.NewGenericReader[any](file)
	defer reader.Close()
	rows := make([]parquet.Row, blockRowCount)
	for {
		rowCount, err := reader.ReadRows(rows)
		for _, row := range rows[:rowCount] {
			var elements []byte
			for _, value := range row {
				if value.Kind() == parquet.ByteArray && !value.IsNull() {
					elements = wire.AppendBytes(elements, 1, convertColumnText(value.ByteArray()))
				}
			}
			visit(&record.Row{Signal: record.Logs, Body: wire.AppendBytes(nil, int(record.ArrayValue), elements)})
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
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
