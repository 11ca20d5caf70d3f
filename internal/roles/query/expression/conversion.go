package expression

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/record"
)

// LogQLGate guards Filter.Conversion, FunctionConversionError, FunctionJSONEmpty, both functions of samples, the Member of FunctionJSONError and DerivedLogMetadata.
var LogQLGate = version.NewGate("this LogQL query", 3)

// operatorConverted is the Condition.operator of a filter with a Conversion. No index serves it.
const operatorConverted Operator = "converted"

// convertText returns text as a number in the unit of conversion.
func convertText(conversion Function, text []byte) (_ number, isValid bool) {
	switch conversion {
	case FunctionSeconds:
		duration, err := time.ParseDuration(string(text))
		return number{double: duration.Seconds()}, err == nil
	case FunctionBytes:
		byteCount, err := humanize.ParseBytes(string(text))
		if byteCount < 1<<63 {
			return number{isInteger: true, integer: int64(byteCount)}, err == nil
		}
		return number{double: float64(byteCount)}, err == nil
	}
	if value, isFinite := parseNumber(text); isFinite {
		return value, true
	}
	double, err := strconv.ParseFloat(string(text), 64)
	return number{double: double}, err == nil
}

// InvalidSample is the least number, so that Statistics.Min shows it without a second scan.
const InvalidSample = -math.MaxFloat64

// convertSample replaces dst from start on as FunctionSample does, or with isLenient as FunctionLenientSample.
func convertSample(dst []byte, start int, conversion Function, isLenient bool) []byte {
	if len(dst) == start {
		return dst
	}
	switch value, isValid := convertText(conversion, dst[start:]); {
	case !isValid && isLenient:
		return dst[:start]
	case !isValid || math.IsNaN(value.double) || math.IsInf(value.double, 0):
		return appendDouble(dst[:start], InvalidSample)
	case value.isInteger:
		return strconv.AppendInt(dst[:start], value.integer, 10)
	default:
		return appendDouble(dst[:start], value.double)
	}
}

func (c *Condition) compileConversion(filter Filter) error {
	c.operator, c.isNegated, c.compareText = operatorConverted, false, true
	c.conversion, c.comparison = filter.Conversion, filter.Operator
	if !c.hasNumber || !slices.Contains([]Operator{Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual}, c.comparison) {
		return errors.New("a filter with a conversion needs a comparison with a number")
	}
	return nil
}

// testConverted evaluates a filter with a Conversion on text.
func (c *Condition) testConverted(text []byte) (isMatch, hasFailed bool) {
	if len(text) == 0 {
		return false, false
	}
	value, isValid := convertText(c.conversion, text)
	if !isValid {
		return true, true
	}
	order, isOrdered := value.compare(c.number)
	if c.comparison == NotEqual {
		return !isOrdered || order != 0, false
	}
	return isOrdered && acceptsOrder(c.comparison, order), false
}

// evaluateInOrder evaluates all conditions on row, and the alternatives of each up to the first that holds.
func evaluateInOrder(conditions []*Condition, row *record.Row, scratch *[]byte) (isMatch, hasFailedConversion bool) {
	isMatch = true
	for _, c := range conditions {
		var holds, hasFailed bool
		switch {
		case len(c.alternatives) > 0:
			for index := 0; index < len(c.alternatives) && !holds; index++ {
				holds, hasFailed = evaluateInOrder(c.alternatives[index], row, scratch)
				hasFailedConversion = hasFailedConversion || hasFailed
			}
		case c.operator == operatorConverted:
			holds, hasFailed = c.testConverted(c.AppendText(nil, row, scratch))
		default:
			holds = c.testText(c.AppendText(nil, row, scratch)) != c.isNegated
		}
		isMatch, hasFailedConversion = isMatch && holds, cmp.Or(hasFailedConversion, hasFailed)
	}
	return isMatch, hasFailedConversion
}
