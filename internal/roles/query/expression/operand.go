package expression

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/records/otlp"
)

// maxEnumValue is the highest named value of any enumeration.
const maxEnumValue = 24

// parseEnum returns the value of the enumeration format that text names, in either case or by number.
func parseEnum(fieldName string, format func(int32) string, text string) (int32, error) {
	var names []string
	for value := range int32(maxEnumValue + 1) {
		name, digits := format(value), strconv.Itoa(int(value))
		if name == digits {
			continue
		}
		if strings.EqualFold(name, text) || digits == text {
			return value, nil
		}
		names = append(names, name)
	}
	return 0, fmt.Errorf("%s must be one of %s", fieldName, strings.Join(names, ", "))
}

// parseOperand converts the operand of a comparison to the type of its key. It refuses
// one that no record could have, which would silently match nothing.
func (c *Condition) parseOperand() error {
	switch {
	case c.key.Scope == ScopeDerived && c.key.Name == DerivedLevel:
		if len(c.text) > 0 && !slices.Contains(LevelNames, string(c.text)) {
			return fmt.Errorf("the level must be one of %s", strings.Join(LevelNames, ", "))
		}
	case c.compareText:
	case c.field != nil:
		return c.parseFieldOperand()
	case c.path != nil:
		return c.parseMemberOperand()
	}
	return nil
}

func (c *Condition) parseFieldOperand() error {
	switch name := c.key.Name; {
	case c.field.isNumber && !c.hasNumber:
		return fmt.Errorf("%s needs a number", name)
	case c.field.formatEnum != nil && (c.operator == Equal || !c.hasNumber):
		value, err := parseEnum(name, c.field.formatEnum, string(c.text))
		c.number, c.hasNumber = number{isInteger: true, integer: int64(value)}, true
		return err
	case c.field.idBytes > 0:
		if id, err := hex.DecodeString(string(c.text)); c.operator == Equal && (err != nil || len(id) != c.field.idBytes) {
			return fmt.Errorf("%s must be %d hexadecimal digits", name, 2*c.field.idBytes)
		}
		c.text, c.hasNumber, c.operandIsNumber = bytes.ToLower(c.text), false, false
	}
	return nil
}

// parseMemberOperand accepts any operand for a bare key that is also a common attribute key.
func (c *Condition) parseMemberOperand() error {
	isAmbiguous := c.key.Name == "time" || c.key.Name == "type" || c.key.Name == "start_time" || c.key.Name == "end_time"
	if c.path.isTime() {
		instant, err := time.Parse(time.RFC3339Nano, string(c.text))
		if err == nil {
			c.instant = &instant
		} else if !isAmbiguous {
			return fmt.Errorf("the value for %s is not an RFC 3339 time", c.path.member)
		}
		return nil
	}
	format := map[string]func(int32) string{
		"kind": otlp.KindName, fieldStatus: otlp.StatusName, "severity": otlp.SeverityName,
		"type": otlp.MetricTypeName, "aggregation_temporality": otlp.TemporalityName,
	}[c.path.member]
	// A record displays a number without a name as that number.
	if format == nil || c.path.subpath != "" || isAmbiguous || c.hasNumber && format(int32(c.number.integer)) == string(c.text) {
		return nil
	}
	value, err := parseEnum(c.path.member, format, string(c.text))
	c.text, c.hasNumber, c.operandIsNumber = []byte(format(value)), false, false
	return err
}
