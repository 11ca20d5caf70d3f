package subject

import (
	"bytes"
	"math"
	"strconv"
)

// Beyond maxExactInteger a float stands for several integers.
const maxExactInteger = 1 << 53

// integerSuffixes mark the type of an integer literal.
var integerSuffixes = wordSet{"l", "n", "i", "ul", "ll", "ull", "i32", "i64", "u32", "u64", "_i32", "_i64", "_u32", "_u64"}

// appendInteger appends the decimal digits of the integer that literal writes in another
// way: 42.0, 4.2e+01, 0x2a, 42L. It appends nothing for any other text.
func appendInteger(dst, literal []byte) []byte {
	const maxLiteralBytes = 24
	end := 0
	for end < len(literal) && (isDigit(literal[end]) || literal[end] == '-') {
		end++
	}
	switch suffix := literal[end:]; {
	case end == 0 || len(suffix) == 0:
	case suffix[0] == '.' && len(suffix) > 1 && len(bytes.TrimLeft(suffix[1:], "0")) == 0, integerSuffixes.contains(suffix):
		return append(dst, literal[:end]...)
	case len(literal) > maxLiteralBytes:
	case hasPrefixAt(literal, 0, "0x"):
		if number, err := strconv.ParseUint(string(literal[2:]), 16, 64); err == nil {
			return strconv.AppendUint(dst, number, 10)
		}
	case suffix[0] == '.' && bytes.ContainsAny(suffix, "eE"):
		if number, err := strconv.ParseFloat(string(literal), 64); err == nil && number == math.Trunc(number) && math.Abs(number) <= maxExactInteger {
			return strconv.AppendInt(dst, int64(number), 10)
		}
	}
	return dst
}

// splitInteger is a 64-bit integer as protobufjs, BSON and the Neo4j driver print it: {low: 7, high: 0}. Each half may be signed.
type splitInteger struct {
	low, high       uint32
	hasLow, hasHigh bool
}

// addField takes value if name is that of a half, and reports whether that completes i.
func (i *splitInteger) addField(name, value []byte) (isComplete bool) {
	name = bytes.TrimSuffix(name, []byte("_"))
	if string(name) != "low" && string(name) != "high" {
		return false
	}
	half, err := strconv.ParseInt(string(value), 10, 33)
	if string(name) == "low" {
		i.low, i.hasLow = uint32(half), err == nil
	} else {
		i.high, i.hasHigh = uint32(half), err == nil
	}
	return i.hasLow && i.hasHigh
}

// probeSplitInteger records the complete long as a value of source, as an unsigned and as a signed number.
func (s *scanner) probeSplitInteger(source *pattern, long splitInteger, valueRank rank) {
	number := uint64(long.high)<<32 | uint64(long.low)
	s.converted = strconv.AppendUint(s.converted[:0], number, 10)
	if s.probe(source, s.converted, valueRank); int64(number) < 0 {
		s.converted = strconv.AppendInt(s.converted[:0], int64(number), 10)
		s.probe(source, s.converted, valueRank)
	}
}

// appendDisplayedDouble appends the text that queries show for number if that is not its exact decimal integer, which happens above maxExactInteger.
func appendDisplayedDouble(dst []byte, number float64) []byte {
	const minExponentNotation = 1e21
	switch magnitude := math.Abs(number); {
	case magnitude >= minExponentNotation:
		return strconv.AppendFloat(dst, number, 'e', -1, 64)
	case magnitude > maxExactInteger:
		return strconv.AppendFloat(dst, number, 'f', -1, 64)
	}
	return dst
}
