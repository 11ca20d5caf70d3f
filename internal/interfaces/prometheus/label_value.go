package prometheus

import (
	"encoding/json"
	"math"
	"regexp"
	"strings"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
)

// formatLabelValue returns the text that Prometheus gives an attribute with value. It writes
// doubles, arrays and maps as encoding/json does, so the order of keys makes no other series.
func formatLabelValue(value record.Value) string {
	if value.Kind != record.DoubleValue && value.Kind != record.ArrayValue && value.Kind != record.MapValue {
		return compat.FormatValue(value)
	}
	converted := convertValue(value)
	if text, isText := converted.(string); isText {
		return text
	}
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(converted) // It fails only for a double that is not finite.
	return strings.TrimSuffix(encoded.String(), "\n")
}

// hasOwnText reports whether label may be a result of formatLabelValue that differs from the text that filters see.
func hasOwnText(label string) bool {
	return strings.HasPrefix(label, "{") || strings.HasPrefix(label, "[") || smallNumberPattern.MatchString(label)
}

var smallNumberPattern = regexp.MustCompile(`^-?[0-9.]+e-[0-9]$`)

func convertValue(value record.Value) any {
	switch value.Kind {
	case record.EmptyValue:
		return nil
	case record.BoolValue:
		return value.Bool()
	case record.IntValue:
		return value.Int()
	case record.DoubleValue:
		if double := value.Double(); !math.IsNaN(double) && !math.IsInf(double, 0) {
			return double
		}
	case record.ArrayValue:
		elements := []any{}
		value.ForEachElement(func(element record.Value) bool {
			elements = append(elements, convertValue(element))
			return true
		})
		return elements
	case record.MapValue:
		entries := map[string]any{}
		record.ForEachAttribute(value.Bytes(), func(key []byte, entry record.Value) bool {
			entries[string(key)] = convertValue(entry)
			return true
		})
		return entries
	}
	return compat.FormatValue(value)
}
