package expression

import (
	"strconv"
	"unsafe"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// Function computes the text of a key from a log record. An empty text is an absent key.
type Function string

// The functions of other keys.
const (
	// FunctionFirst is the first of Operands that is present.
	FunctionFirst Function = "first"
	// FunctionLast is the last of Operands if all are present.
	FunctionLast Function = "last"
	// FunctionPresence is "true" if its operand is present.
	FunctionPresence Function = "presence"
	// FunctionNumber is only a Filter.Conversion. It also reads NaN and the infinities.
	FunctionNumber Function = "number"
	// FunctionConversionError is Text if a Conversion fails in Filters, which compare texts and are evaluated from left to right.
	FunctionConversionError Function = "conversion_error"
	// FunctionSample is its operand after the conversion Text, or InvalidSample if that gives no finite number.
	FunctionSample Function = "sample"
	// FunctionLenientSample is FunctionSample, but absent for a text that does not convert.
	FunctionLenientSample Function = "lenient_sample"
	// FunctionSeconds converts the duration in its operand, such as 1.5ms, to seconds.
	FunctionSeconds Function = "seconds"
	// FunctionBytes converts the size in its operand, such as 1.5KB, to bytes.
	FunctionBytes Function = "bytes"
	// FunctionConcatenate joins Operands, up to MaxComputedBytes.
	FunctionConcatenate Function = "concatenate"
	// FunctionConstant is Text.
	FunctionConstant Function = "constant"
)

// MaxComputedBytes is the size at which the result of FunctionConcatenate is truncated.
const MaxComputedBytes = 4 << 20

// Computation is the call of a Function. It is immutable.
type Computation struct {
	Function Function `json:"function"`
	Text     string   `json:"text,omitempty"`
	// Member selects one of the results of a function that has several.
	Member   string   `json:"member,omitempty"`
	Operands []Key    `json:"operands,omitempty"`
	Filters  []Filter `json:"filters,omitzero" gate:"this LogQL query"`
}

// NewComputedKey returns the key whose value is the result of function.
func NewComputedKey(function Function, text string, operands ...Key) Key {
	return Key{Name: "computed", Computation: &Computation{Function: function, Text: text, Operands: operands}}
}

func newComputedAccessor(signal record.Signal, key Key) Accessor {
	c, computed := key.Computation, Accessor{key: key, field: new(field)}
	for _, operand := range c.Operands {
		computed.operands = append(computed.operands, NewAccessor(signal, operand))
	}
	operands := computed.operands
	switch c.Function {
	case FunctionConstant:
		computed.field.appendText = func(dst []byte, _ *record.Row) []byte { return append(dst, c.Text...) }
	case FunctionConversionError:
		// The coordinator has validated c.Filters, and invalid ones compute nothing.
		if compiled, err := compileAlternatives(signal, [][]Filter{c.Filters}); err == nil {
			computed.conditions = compiled.alternatives[0]
		}
		conditions := computed.conditions
		computed.field.appendText = func(dst []byte, row *record.Row) []byte {
			if _, hasFailed := evaluateInOrder(conditions, row, new([]byte)); hasFailed {
				return append(dst, c.Text...)
			}
			return dst
		}
	case FunctionSample, FunctionLenientSample:
		computed.field.appendText = func(dst []byte, row *record.Row) []byte {
			return convertSample(combineOperands(dst, row, FunctionFirst, operands), len(dst), Function(c.Text), c.Function == FunctionLenientSample)
		}
	case FunctionConcatenate:
		computed.field.appendText = func(dst []byte, row *record.Row) []byte { return concatenateOperands(dst, row, operands) }
	case FunctionFirst, FunctionLast, FunctionPresence, FunctionSeconds, FunctionBytes:
		computed.field.appendText = func(dst []byte, row *record.Row) []byte { return combineOperands(dst, row, c.Function, operands) }
	default:
		// The coordinator has validated c.Text, and an invalid function computes nothing.
		function, _ := CompileLineFunction(c.Function, c.Text)
		if computed.lineFunction = function; len(operands) == 0 {
			computed.field.columns = segment.ColumnBody
		}
		computed.field.appendText = func(dst []byte, row *record.Row) []byte {
			return append(dst, function.Compute(getLine(row, operands), c.Member)...)
		}
	}
	return computed
}

// getLine returns the text of the operand, or without one that of the body. It is valid as long as row.
func getLine(row *record.Row, operands []Accessor) string {
	if len(operands) > 0 {
		return string(operands[0].AppendText(nil, row, new([]byte)))
	}
	body := record.ParseValue(row.Body)
	if body.Kind == record.StringValue {
		return unsafe.String(unsafe.SliceData(body.Bytes()), len(body.Bytes()))
	}
	return string(AppendText(nil, body))
}

// SetMonitor makes the regular expressions of a report to monitor.
func (a *Accessor) SetMonitor(monitor *RegexMonitor) {
	if a.lineFunction != nil {
		a.lineFunction.Monitor = monitor
	}
	MonitorRegexes(a.conditions, monitor)
	for index := range a.operands {
		a.operands[index].SetMonitor(monitor)
	}
}

func concatenateOperands(dst []byte, row *record.Row, operands []Accessor) []byte {
	var scratch []byte
	maxLength := len(dst) + MaxComputedBytes
	for index := 0; index < len(operands) && len(dst) < maxLength; index++ {
		dst = operands[index].AppendText(dst, row, &scratch)
	}
	return dst[:min(len(dst), maxLength)]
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
	switch {
	case len(dst) == start:
	case function == FunctionPresence:
		dst = strconv.AppendBool(dst[:start], true)
	case function == FunctionSeconds || function == FunctionBytes:
		dst = convertSample(dst, start, function, true)
	}
	return dst
}
