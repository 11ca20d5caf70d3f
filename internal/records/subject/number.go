package subject

import (
	"bytes"
	"math"
	"strconv"
)

// integerSuffixes mark the type of an integer literal.
var integerSuffixes = wordSet{"l", "n", "i", "ul", "ll", "ull", "i32", "i64", "u32", "u64", "_i32", "_i64", "_u32", "_u64"}

// appendInteger appends the decimal digits of the integer that literal writes in another
// way: 42.0, 4.2e+01, 0x2a, 42L. It appends nothing for any other text.
func appendInteger(dst, literal []byte) []byte {
	// Beyond maxExactInteger a float stands for several integers.
	const maxExactInteger, maxLiteralBytes = 1 << 53, 24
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
