package loki

import (
	"context"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
)

// Until expression.LogQLGate opens, a replica can be of release 0.4.0, which lacks some functions and
// computes others wrongly for some lines. A request is then rewritten for that release, and is refused
// if its range has a line on which the releases can differ.

// probe selects the lines on which the releases can differ in construct.
type probe struct {
	construct string
	filters   []expression.Filter
}

// downgrade collects the probes of the keys and filters that it rewrites.
type downgrade struct {
	probes []probe
	// changeCount also counts the repetitions of a probe.
	changeCount   int
	needsMetadata bool
}

// adaptRequest makes selection and keys safe for every node of the cluster, or fails.
func adaptRequest(ctx context.Context, r *compat.Request, selection *query.Query, keys ...*expression.Key) error {
	gateErr := r.Engine.CheckGate(expression.LogQLGate)
	if gateErr == nil {
		return nil
	}
	// The limit on filters also bounds the probes.
	if err := plan.Validate(*selection, r.View); err != nil {
		return err
	}
	d := new(downgrade)
	unchanged := d.rewriteRequest(selection, keys)
	if d.needsMetadata {
		return status.Errorf(status.Conflict, "a range has a series for each combination of all labels, unless it is in sum by or has keep: %v", gateErr)
	}
	for _, p := range d.probes {
		probed := *selection
		probed.Filters = slices.Concat(unchanged, p.filters)
		if rows, err := r.Engine.SearchToLimit(ctx, r.View, query.SearchRequest{Query: probed, Limit: 1}); err != nil {
			return err
		} else if len(rows) > 0 {
			return status.Errorf(status.Conflict, "the previous release evaluates %s differently for a selected line: %v", p.construct, gateErr)
		}
	}
	return nil
}

// rewriteRequest returns the filters of selection that both releases evaluate alike for every line.
func (d *downgrade) rewriteRequest(selection *query.Query, keys []*expression.Key) (unchanged []expression.Filter) {
	var filters []expression.Filter
	for _, filter := range selection.Filters {
		changeCount := d.changeCount
		if filters = append(filters, d.rewriteFilter(filter)); d.changeCount == changeCount {
			unchanged = append(unchanged, filter)
		}
	}
	selection.Filters = filters
	for _, key := range keys {
		*key = d.rewriteKey(*key)
	}
	return unchanged
}

func (d *downgrade) addProbe(construct string, filters ...expression.Filter) {
	added := probe{construct, filters}
	if d.changeCount++; !slices.ContainsFunc(d.probes, func(p probe) bool { return reflect.DeepEqual(p, added) }) {
		d.probes = append(d.probes, added)
	}
}

func newTextFilter(key expression.Key, operator expression.Operator, value string) expression.Filter {
	return expression.Filter{Key: key, Operator: operator, Value: value, CompareText: true}
}

// rewriteConversion returns the key of the finite number in key, and adds the probe for other texts.
func (d *downgrade) rewriteConversion(construct string, conversion expression.Function, key expression.Key) expression.Key {
	converted := key
	hasFailed := newTextFilter(key, expression.NotRegex, `^[-+]?(?:\d{1,200}\.?\d*|\.\d+)(?:[eE][-+]?\d\d?)?$`)
	if conversion != expression.FunctionNumber {
		converted = expression.NewComputedKey(conversion, "", key)
		hasFailed = newTextFilter(converted, expression.Equal, "")
	}
	d.addProbe(construct, newTextFilter(key, expression.NotEqual, ""), hasFailed)
	return converted
}

func (d *downgrade) rewriteFilter(filter expression.Filter) expression.Filter {
	alternatives := filter.Alternatives
	filter.Key, filter.Alternatives = d.rewriteKey(filter.Key), nil
	for _, alternative := range alternatives {
		var rewritten []expression.Filter
		for _, nested := range alternative {
			rewritten = append(rewritten, d.rewriteFilter(nested))
		}
		filter.Alternatives = append(filter.Alternatives, rewritten)
	}
	if filter.Conversion == "" {
		return filter
	}
	filter.Key, filter.Conversion = d.rewriteConversion("a numeric comparison", filter.Conversion, filter.Key), ""
	if filter.Operator != expression.NotEqual {
		return filter
	}
	// A negated filter would pass without the label.
	less, greater := filter, filter
	less.Operator, greater.Operator = expression.Less, expression.Greater
	return expression.Filter{Alternatives: [][]expression.Filter{{less}, {greater}}}
}

func (d *downgrade) rewriteKey(key expression.Key) expression.Key {
	if strings.HasPrefix(key.FallbackPath, attributesPath) {
		// 0.4.0 reads an array if several attributes have the displaced label, as both releases do in this scope.
		values := key
		values.Scope = expression.ScopeAttributes
		d.addProbe("a label with "+displacedSuffix, newTextFilter(values, expression.Regex, `^\[.*,`))
	}
	if d.needsMetadata = d.needsMetadata || key == getMetadataKey(); key.Computation == nil {
		return key
	}
	c := *key.Computation
	key.Computation, c.Operands = &c, slices.Clone(c.Operands)
	line := getBodyKey()
	for index, operand := range c.Operands {
		c.Operands[index] = d.rewriteKey(operand)
		line = c.Operands[0]
	}
	matchLine := func(regex string) expression.Filter { return newTextFilter(line, expression.Regex, regex) }
	switch c.Function {
	case expression.FunctionConversionError:
		// Its filters have their own probes, so no conversion fails.
		d.changeCount++
		return newFirstKey()
	case expression.FunctionSample:
		return d.rewriteConversion("unwrap", expression.Function(c.Text), line)
	case expression.FunctionLenientSample:
		if conversion := expression.Function(c.Text); conversion != expression.FunctionNumber {
			return expression.NewComputedKey(conversion, "", line)
		}
		d.addProbe("unwrap", matchLine(`^(?i:[-+]?(?:nan|inf|infinity|0x.*p.*|[\d.e+-]*\d_[\d_.e+-]*))$`))
		return line
	case expression.FunctionJSON, expression.FunctionJSONError:
		c.Member = ""
		d.addProbe("json", matchLine(`^\s*\{`), newJSONProbe(line))
	case expression.FunctionJSONPathError:
		d.addProbe("json with a list of fields", matchLine(`^\s*[{\["]`), newJSONPathProbe(line, c.Text))
		return newFirstKey()
	case expression.FunctionJSONEmpty:
		// The label ends as the innermost key does, apart from punctuation.
		name := strings.TrimRight(c.Text, "_")
		d.addProbe("a numeric comparison", newTextFilter(line, expression.Contains, `""`), matchLine(name[strings.LastIndex(name, "_")+1:]+`[^"[:alnum:]]*"\s*:\s*""`))
		return newFirstKey()
	case expression.FunctionLogfmt:
		d.addProbe("logfmt", matchLine(`\\|\x{fffd}`), matchLine(`(?s)\\'|="(?:[^"\\]|\\.)*[\x00-\x1f]|`+invalidCharacter))
		if _, label, _ := strings.Cut(c.Member, ":"); label != "" {
			// The label form of a key has none of the Unicode white space around it.
			const separators = `\x00-\x20\x{85}\pZ`
			d.addProbe("logfmt with a renamed field", matchLine(`(?:^|[`+separators+`"])`+strings.ReplaceAll(label, "_", `[^[:alnum:]\x00-\x20=]*`)+`(?:[`+separators+`=]|$)`))
		}
	case expression.FunctionPattern, expression.FunctionRegexp:
		d.addProbe("U+FFFD", matchLine(`\x{fffd}`))
	case expression.FunctionDecolorize:
		d.addProbe("decolorize", matchLine(`\x{9b}|\x1b(?:[^\[]|\[[0-9;]*(?:[^0-9;mK]|\d{5}|$|[[:alnum:];]*\a))`))
	case expression.FunctionContainsIP:
		if strings.Contains(c.Text, ":") {
			d.addProbe("ip", matchLine(unclearIPv6))
		} else {
			d.addProbe("ip", matchLine(unclearIPv4))
		}
	case expression.FunctionJSONPath:
		d.addProbe("json with a list of fields", matchLine(`^\s*[{\["]`), newJSONPathProbe(line, c.Text))
		c.Text, _, _ = strings.Cut(c.Text, expression.PathSeparator)
	}
	return key
}

// unclearIPv4 and unclearIPv6 match the addresses that adjoin other characters of an address, and a short one that ends the line.
const (
	unclearIPv4 = `(?:\.\d+|\d{4}|[[:xdigit:]:]:[[:xdigit:]:.]*\d)(?:\.\d+){3}|\d(?:\.\d+){3}\.`
	unclearIPv6 = `(?:\.|[[:xdigit:]]{5}|` + addressBoundary + `:)[[:xdigit:]:.]*` + ipv6Groups + `|` + addressBoundary + `(?:::|[[:xdigit:]]::[[:xdigit:]]$)|` +
		ipv6Groups + `[[:xdigit:]:]*(?:\.|:` + addressBoundary + `)|::` + addressBoundary
	ipv6Groups      = `(?:::|(?::[[:xdigit:]]+){6})`
	addressBoundary = `(?:^|$|[^[:xdigit:]:.])`
)

// invalidCharacter matches U+FFFD, a byte that is no UTF-8, and the escapes that can stand for one.
const invalidCharacter = `\x{fffd}|\\u(?i:fffd|d[89a-f])`

// truncatedObject matches an object of plain members that ends within a string.
const truncatedObject = `^\{(?: ?"[\w.-]*": ?(?:"[ !#-\[\]-~]*"|[1-9]\d{0,17}|true|false|null),)* ?(?:"[\w.-]*": ?)?"[^"\\]*$`

// newMalformedFilter selects the lines that the replica does not take for a JSON object. The parser
// of 0.4.0 skips arrays, but its path function validates the whole line.
func newMalformedFilter(line expression.Key) expression.Filter {
	array := expression.NewComputedKey(expression.FunctionConcatenate, "",
		expression.NewComputedKey(expression.FunctionConstant, "["), line, expression.NewComputedKey(expression.FunctionConstant, ",1]"))
	return expression.Filter{Alternatives: [][]expression.Filter{
		{newTextFilter(expression.NewComputedKey(expression.FunctionJSONError, jsonError, line), expression.NotEqual, "")},
		{newTextFilter(expression.NewComputedKey(expression.FunctionJSONPath, "[1]", array), expression.NotEqual, "1")},
	}}
}

// newJSONProbe selects the objects whose fields or errors the releases can read differently.
func newJSONProbe(line expression.Key) expression.Filter {
	return expression.Filter{Alternatives: [][]expression.Filter{
		{newTextFilter(line, expression.Regex, invalidCharacter+`|,\s*\}`)},
		{newMalformedFilter(line), newTextFilter(line, expression.NotRegex, truncatedObject)},
	}}
}

// newJSONPathProbe is newJSONProbe for the value under the first of paths, which 0.4.0 reads only from a line that is valid as a whole.
func newJSONPathProbe(line expression.Key, paths string) expression.Filter {
	path, _, hasOtherPaths := strings.Cut(paths, expression.PathSeparator)
	matchLine := func(regex string) expression.Filter { return newTextFilter(line, expression.Regex, regex) }
	opening, defect := `\{|"\s*:`, `\}\s*[^\s,\]}]|^\s*\{[^{]*\}\s*\S|[^\s}\]]\s*$|NaN|Infinity`
	if strings.Contains(path, "]") {
		// An upgraded replica does not look for a malformed member within an array.
		defect += `|"\s*:\s*[^\s"{\[\d-]`
	}
	if strings.HasPrefix(path, "[") && !strings.HasPrefix(path, `["`) {
		opening = `^\[`
	}
	value := expression.NewComputedKey(expression.FunctionJSONPath, path, line)
	isAbsent := newTextFilter(value, expression.Equal, "")
	alternatives := [][]expression.Filter{
		{matchLine(`^\s|` + invalidCharacter)},
		// 0.4.0 keeps the escapes in an array.
		{matchLine(`\\`), newTextFilter(value, expression.Regex, `^\[`)},
		// 0.4.0 keeps the white space before an object or an array in the value.
		{matchLine(`[:,\[]\s+[{\[]`), newTextFilter(value, expression.Regex, `^\s*[{\[]`)},
		{matchLine(`(?s)^(?:"|[{\[].*[\]}]).*(?:"\s*:|\[)`), isAbsent, newMalformedFilter(line)},
		{matchLine(opening), isAbsent, newMalformedFilter(line)},
		{matchLine(opening), isAbsent, matchLine(defect)},
	}
	// The rewritten request has no errors and no other paths, so a defect in an array matters on an upgraded replica too.
	strictError := expression.NewComputedKey(expression.FunctionJSONError, jsonError, line)
	strictError.Computation.Member = expression.StrictJSON
	isInvalid := newTextFilter(strictError, expression.NotEqual, "")
	if hasOtherPaths {
		alternatives = append(alternatives, []expression.Filter{matchLine(`(?s)^\{.*\[|^\[.*["{]`), isInvalid})
	}
	alternatives = append(alternatives, []expression.Filter{matchLine(`(?s)\].*(?:"\s*:|\[)`), isAbsent, isInvalid})
	// 0.4.0 reads only one of two members with the same key.
	compiled, _ := expression.CompileLineFunction(expression.FunctionJSONPath, path)
	if parents := compiled.ListParentKeys(); len(parents) > 0 {
		for index, key := range parents {
			quoted := `"` + regexp.QuoteMeta(key) + `"\s*:`
			parents[index] = quoted + `.*` + quoted
		}
		alternatives = append(alternatives, []expression.Filter{isAbsent, matchLine(`(?s)` + strings.Join(parents, "|"))})
	}
	return expression.Filter{Alternatives: alternatives}
}
