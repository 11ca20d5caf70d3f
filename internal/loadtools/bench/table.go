package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// metric describes one row of the Table.
type metric struct {
	name, unit string
	// reference names what Tombline is compared with, if anything.
	reference      string
	isHigherBetter bool
	// limit bounds the median unless it is 0.
	limit float64
	// minAdvantage is the least factor by which the median must beat that of the
	// reference, unless it is 0.
	minAdvantage float64
}

type row struct {
	metric
	values, references []float64
}

// Table holds the measurements of Run.
type Table struct{ rows []*row }

func (t *Table) getRow(m metric) *row {
	for _, existing := range t.rows {
		if existing.metric == m {
			return existing
		}
	}
	t.rows = append(t.rows, &row{metric: m})
	return t.rows[len(t.rows)-1]
}

// WriteMarkdown prints the median and the range of each measurement beside its target.
func (t *Table) WriteMarkdown(output io.Writer) error {
	var text strings.Builder
	text.WriteString("| Measurement | Unit | Tombline | Compared with | Advantage | Target | Result |\n|---|---|---|---|---|---|---|\n")
	for _, row := range t.rows {
		var reference, advantage string
		if len(row.references) > 0 {
			reference = row.reference + " " + formatRange(row.references)
		}
		if factor, found := row.computeAdvantage(); found {
			advantage = formatNumber(factor) + "×"
		}
		target, result := row.evaluateTarget()
		fmt.Fprintf(&text, "| %s |\n", strings.Join([]string{row.name, row.unit, formatRange(row.values), reference, advantage, target, result}, " | "))
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// computeAdvantage returns a factor that is above 1 if Tombline is the better one.
func (r *row) computeAdvantage() (factor float64, found bool) {
	if len(r.values) == 0 || len(r.references) == 0 {
		return 0, false
	}
	if factor = computeMedian(r.values) / computeMedian(r.references); !r.isHigherBetter {
		factor = 1 / factor
	}
	return factor, true
}

func (r *row) evaluateTarget() (target, result string) {
	isMeasured, isMet := len(r.values) > 0, false
	switch {
	case r.minAdvantage > 0:
		var factor float64
		factor, isMeasured = r.computeAdvantage()
		target, isMet = "≥ "+formatNumber(r.minAdvantage)+"×", factor >= r.minAdvantage
	case r.limit == 0:
		return "", ""
	case r.isHigherBetter:
		target, isMet = "≥ "+formatNumber(r.limit), computeMedian(r.values) >= r.limit
	default:
		target, isMet = "≤ "+formatNumber(r.limit), computeMedian(r.values) <= r.limit
	}
	switch {
	case !isMeasured:
		return target, "not measured"
	case isMet:
		return target, "met"
	}
	return target, "**missed**"
}

// computeMedian returns NaN for no values.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

func formatRange(values []float64) string {
	switch len(values) {
	case 0:
		return ""
	case 1:
		return formatNumber(values[0])
	}
	return fmt.Sprintf("%s (%s to %s)", formatNumber(computeMedian(values)), formatNumber(slices.Min(values)), formatNumber(slices.Max(values)))
}

// formatNumber keeps three significant digits.
func formatNumber(value float64) string {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'e', 2, 64), 64)
	switch {
	case value >= 1e6:
		return strconv.FormatFloat(value/1e6, 'f', -1, 64) + "M"
	case value >= 1e4:
		return strconv.FormatFloat(value/1e3, 'f', -1, 64) + "k"
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}
