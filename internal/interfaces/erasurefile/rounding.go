package erasurefile

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
const spreadsheetDigitCount = 15

// maxRoundingProbability is the probability below which the numbers of a key do not look rounded by chance.
const maxRoundingProbability = 0.005

// maxZeroBitCount is the most low bits of a number that are tested for zeros, one for each of its last digits.
const maxZeroBitCount = 4

// roundingEvidence describes the long numbers of one key for one way of rounding.
type roundingEvidence struct {
	// suspects has the row of each number that this rounding leaves unchanged.
	suspects []*fileRow
	// expectedCounts estimates the number of suspects that exact numbers would have by chance. Element n allows for
	// IDs whose n low bits are often 0, as in a Snowflake ID: such a number ends in n zeros 2^n times as often.
	expectedCounts [maxZeroBitCount + 1]float64
	hasExactValue  bool
}

// addNumber adds a number with lastDigits after digit 15. probability is that of a suspect among uniform numbers.
func (e *roundingEvidence) addNumber(row *fileRow, lastDigits string, isSuspect bool, probability float64) {
	lastDigits = lastDigits[max(len(lastDigits)-maxZeroBitCount, 0):]
	remainder, _ := strconv.ParseUint(lastDigits, 10, 64) // It has only digits.
	for index := range e.expectedCounts {
		// A rounded number has zero bits too, so only the others show whether the IDs do.
		if bitCount := min(index, len(lastDigits)); isSuspect {
			e.expectedCounts[index] += probability
		} else if bits.TrailingZeros64(remainder) >= bitCount {
			e.expectedCounts[index] += math.Ldexp(probability, bitCount)
		}
	}
	if e.hasExactValue = e.hasExactValue || !isSuspect; isSuspect {
		e.suspects = append(e.suspects, row)
	}
}

// isSignificant applies the Chernoff bound to the count of suspects.
func (e *roundingEvidence) isSignificant() bool {
	count := float64(len(e.suspects))
	return math.Pow(math.E*slices.Max(e.expectedCounts[:])/count, count) < maxRoundingProbability
}

func (e *roundingEvidence) refuseSuspects(cause string) {
	err := fmt.Errorf("a long number ends in zeros, as %s: export the column as text, or set literal", cause)
	for _, row := range e.suspects {
		row.err = cmp.Or(row.err, err)
	}
}

// checkRounding refuses the long numbers that may have lost their last digits. It judges each key by itself.
func (r *fileReader) checkRounding(rows []fileRow) {
	type keyEvidence struct{ spreadsheet, float roundingEvidence }
	evidenceByKey := map[string]*keyEvidence{}
	for index := range rows {
		row := &rows[index]
		for _, item := range row.request.Subjects {
			// A value with a leading zero was never a number.
			if r.Literal || row.request.Literal || len(item.Value) <= spreadsheetDigitCount || !isNumber(item.Value) || item.Value[0] == '0' {
				continue
			}
			if evidenceByKey[item.Key] == nil {
				evidenceByKey[item.Key] = &keyEvidence{}
			}
			evidence, lastDigits := evidenceByKey[item.Key], item.Value[spreadsheetDigitCount:]
			evidence.spreadsheet.addNumber(row, lastDigits, strings.Trim(lastDigits, "0") == "", math.Pow10(-len(lastDigits)))
			if number, err := strconv.ParseFloat(item.Value, 64); err == nil && number > 1<<53 {
				evidence.float.addNumber(row, lastDigits, strconv.FormatFloat(number, 'f', -1, 64) == item.Value, 1/(math.Nextafter(number, math.Inf(1))-number))
			}
		}
	}
	for _, evidence := range evidenceByKey {
		if !evidence.spreadsheet.hasExactValue || evidence.spreadsheet.isSignificant() {
			evidence.spreadsheet.refuseSuspects(fmt.Sprintf("a spreadsheet rounds it to %d digits", spreadsheetDigitCount))
		}
	}
	for _, evidence := range evidenceByKey {
		if evidence.float.isSignificant() {
			evidence.float.refuseSuspects("JavaScript and jq 1.6 round it to a double")
		}
	}
}
