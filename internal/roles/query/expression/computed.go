package expression

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// Function computes the text of a key from a log record. An empty text is an absent key.
type Function string

// The functions. The line is the text of the body.
const (
	// FunctionJSON and FunctionLogfmt are the first field of the line that has the name Text and a value.
	FunctionJSON   Function = "json"
	FunctionLogfmt Function = "logfmt"
	// FunctionJSONError is Text if the line is no JSON object.
	FunctionJSONError Function = "json_error"
	// FunctionContains is "true" if the line contains Text, else "false".
	FunctionContains Function = "contains"
	// FunctionFirst is the first of Operands that is present.
	FunctionFirst Function = "first"
	// FunctionLast is the last of Operands if all are present.
	FunctionLast Function = "last"
	// FunctionPresence is "true" if its operand is present.
	FunctionPresence Function = "presence"
	// FunctionSeconds converts the duration in its operand, such as 1.5ms, to seconds.
	FunctionSeconds Function = "seconds"
)

// Computation is the call of a Function. It is immutable.
type Computation struct {
	Function Function `json:"function"`
	Text     string   `json:"text,omitempty"`
	Operands []Key    `json:"operands,omitempty"`
}

// NewComputedKey returns the key whose value is the result of function.
func NewComputedKey(function Function, text string, operands ...Key) Key {
	return Key{Name: "computed", Computation: &Computation{function, text, operands}}
}

func newComputedAccessor(signal record.Signal, key Key) Accessor {
	computed := Accessor{key: key}
	for _, operand := range key.Computation.Operands {
		computed.operands = append(computed.operands, NewAccessor(signal, operand))
	}
	computed.field = &field{columns: segment.ColumnBody, appendText: key.Computation.appendFromLine}
	if function := key.Computation.Function; slices.Contains([]Function{FunctionFirst, FunctionLast, FunctionPresence, FunctionSeconds}, function) {
		computed.field = &field{appendText: func(dst []byte, row *record.Row) []byte {
			return combineOperands(dst, row, function, computed.operands)
		}}
	}
	return computed
}

func combineOperands(dst []byte, row *record.Row, function Function, operands []Accessor) []byte {
	var scratch []byte
	start := len(dst)
	for index := range operands {
		dst = operands[index].AppendText(dst[:start], row, &scratch)
		if isPresent := len(dst) > start; isPresent == (function == FunctionFirst) {
			break
		}
	}
	if function == FunctionPresence && len(dst) > start {
		dst = strconv.AppendBool(dst[:start], true)
	}
	if function == FunctionSeconds {
		duration, err := time.ParseDuration(string(dst[start:]))
		if dst = dst[:start]; err == nil {
			dst = appendDouble(dst, duration.Seconds())
		}
	}
	return dst
}

func (c *Computation) appendFromLine(dst []byte, row *record.Row) []byte {
	body := record.ParseValue(row.Body)
	line := body.Bytes()
	if body.Kind != record.StringValue {
		line = AppendText(nil, body)
	}
	appendIfSelected := func(name []byte, value string) bool {
		isSelected := string(name) == c.Text && value != ""
		if isSelected {
			dst = append(dst, value...)
		}
		return !isSelected
	}
	switch c.Function {
	case FunctionContains:
		return strconv.AppendBool(dst, bytes.Contains(line, []byte(c.Text)))
	case FunctionJSON:
		ForEachJSONField(string(line), appendIfSelected)
	case FunctionLogfmt:
		ForEachLogfmtField(string(line), appendIfSelected)
	case FunctionJSONError:
		if !ForEachJSONField(string(line), func([]byte, string) bool { return true }) {
			return append(dst, c.Text...)
		}
	}
	return dst
}
