package expression

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The functions of a line, which is their operand, or without one the text of the body.
const (
	// FunctionLine is the line, and FunctionLength its size in bytes.
	FunctionLine   Function = "line"
	FunctionLength Function = "length"
	// FunctionDecolorize is the line without its ANSI escape sequences.
	FunctionDecolorize Function = "decolorize"
	// FunctionJSON and FunctionLogfmt are the first field of the line that has the name Text and a value.
	FunctionJSON   Function = "json"
	FunctionLogfmt Function = "logfmt"
	// FunctionJSONEmpty is "true" if the line has a field of FunctionJSON with the name Text and an empty string.
	FunctionJSONEmpty Function = "json_empty"
	// FunctionJSONPath is the value under the path Text, such as servers[0].name or headers["User-Agent"].
	FunctionJSONPath Function = "json_path"
	// FunctionJSONPathError is "true" if the value of FunctionJSONPath is malformed.
	FunctionJSONPathError Function = "json_path_error"
	// FunctionJSONError is Text if the line is no JSON object. If Member lists names of fields, separated
	// by commas, the line is read only until it has given all of them.
	FunctionJSONError Function = "json_error"
	// FunctionPattern and FunctionRegexp are the capture with the name Member of the expression Text.
	FunctionPattern Function = "pattern"
	FunctionRegexp  Function = "regexp"
	// FunctionContains is "true" if the line contains Text, else "false".
	FunctionContains Function = "contains"
	// FunctionContainsIP is FunctionContains for an IP address in Text, which is an address, a range or a CIDR prefix.
	FunctionContainsIP Function = "contains_ip"
	// FunctionIsIP is FunctionContainsIP for a line that is one address. Only a coordinator of release 0.4.0 sends it.
	FunctionIsIP Function = "is_ip"
)

// These start the Member of FunctionLogfmt for a field of a list, which is empty if its value has U+FFFD. The name of
// its label may follow. A field with that name sets the label too: the later one counts, or with DisplacedField the earlier.
const (
	ListedField    = "listed:"
	DisplacedField = "displaced:"
)

// StrictJSON is the Member of FunctionJSONError that reports each line which is no valid JSON. Release 0.4.0 ignores it.
const StrictJSON = "*"

// PathSeparator precedes each further path in the Text of FunctionJSONPath and FunctionJSONPathError. Those are the
// paths of the same list that have an index, which change how a malformed array is read.
const PathSeparator = "\n"

var (
	// escapeSequence matches what Loki 3.5.8 was observed to remove: a prefix, and then either
	// text up to a BEL, or parameters of up to 4 digits and a final character.
	escapeSequence = regexp.MustCompile(`[\x1b\x{9b}][#();?\[\]]*(?:[[:alnum:];]*\a|(?:\d{1,4}(?:;\d{0,4})*)?[0-9<=>A-PRZcf-nqrty~])`)
	patternCapture = regexp.MustCompile(`<[A-Za-z_][A-Za-z0-9_]*>`)
	jsonPathStep   = regexp.MustCompile(`^(?:\.([A-Za-z_][A-Za-z0-9_]*)|\[(\d{1,9})\]|\[("(?:[^"\\]|\\.)*")\])`)
	captureName    = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
)

// LineFunction is a compiled function of a line. It is safe for concurrent use.
type LineFunction struct {
	// Monitor may be nil.
	Monitor *RegexMonitor
	// Captures has the name of each capture of a pattern or a regular expression, or an empty string for an unnamed one.
	Captures []string
	// Literals has the text before each capture of a pattern, and that after the last.
	Literals []string

	function    Function
	text        string
	regex       *compiledRegex
	paths       [][]string
	hasIndex    bool
	first, last netip.Addr
}

// CompileLineFunction returns errors that do not hold text. After an error, the result computes nothing.
func CompileLineFunction(function Function, text string) (f *LineFunction, err error) {
	f = &LineFunction{function: function, text: text}
	switch {
	case len(text) > MaxValueBytes:
		err = errors.New("the string is longer than " + strconv.Itoa(MaxValueBytes) + " bytes")
	case function == FunctionPattern:
		err = f.compilePattern()
	case function == FunctionRegexp:
		if f.regex, err = compileRegex(text); err == nil {
			f.Captures = f.regex.captureNames
		}
	case function == FunctionJSONPath || function == FunctionJSONPathError:
		for path := range strings.SplitSeq(text, PathSeparator) {
			err = cmp.Or(err, f.compilePath(path))
		}
	case function == FunctionContainsIP || function == FunctionIsIP:
		err = f.compileAddresses()
	}
	for index, name := range f.Captures {
		if name != "" && (!captureName.MatchString(name) || slices.Contains(f.Captures[:index], name)) {
			err = errors.New("the name of a capture is repeated or is no label name")
		}
	}
	if err != nil {
		return new(LineFunction), err
	}
	return f, nil
}

func (f *LineFunction) compilePattern() error {
	f.Literals = patternCapture.Split(f.text, -1)
	for index, capture := range patternCapture.FindAllString(f.text, -1) {
		if index > 0 && f.Literals[index] == "" {
			return errors.New("the pattern has two captures without a literal between them")
		}
		if capture == "<_>" {
			capture = ""
		}
		f.Captures = append(f.Captures, strings.Trim(capture, "<>"))
	}
	return nil
}

// compilePath adds the path rest to f.paths, in which an index keeps its brackets.
func (f *LineFunction) compilePath(rest string) error {
	if !strings.HasPrefix(rest, "[") {
		rest = "." + rest
	}
	var path []string
	for rest != "" {
		match, step, err := jsonPathStep.FindStringSubmatch(rest), "", error(nil)
		switch {
		case match == nil:
			err = strconv.ErrSyntax
		case match[2] != "":
			step = match[0]
		case match[3] != "":
			step, err = strconv.Unquote(match[3])
		default:
			step = match[1]
		}
		if err != nil {
			return errors.New(`expected a JSON path such as servers[0].name or headers["User-Agent"]`)
		}
		path, rest, f.hasIndex = append(path, step), rest[len(match[0]):], f.hasIndex || strings.HasPrefix(step, "[")
	}
	f.paths = append(f.paths, path)
	return nil
}

// HasIndex reports whether a JSON path of f selects an element of an array.
func (f *LineFunction) HasIndex() bool { return f.hasIndex }

// ListParentKeys returns the keys in the first JSON path of f that another step follows.
func (f *LineFunction) ListParentKeys() []string {
	if len(f.paths) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.paths[0][:len(f.paths[0])-1]), func(step string) bool { return strings.HasPrefix(step, "[") })
}

func (f *LineFunction) compileAddresses() error {
	if prefix, err := netip.ParsePrefix(f.text); err == nil {
		last := prefix.Addr().AsSlice()
		for bit := prefix.Bits(); bit < 8*len(last); bit++ {
			last[bit/8] |= 0x80 >> (bit % 8)
		}
		f.first = prefix.Masked().Addr()
		f.last, _ = netip.AddrFromSlice(last)
		return nil
	}
	first, last, isRange := strings.Cut(f.text, "-")
	if !isRange {
		last = first
	}
	var firstErr, lastErr error
	f.first, firstErr = netip.ParseAddr(first)
	f.last, lastErr = netip.ParseAddr(last)
	if firstErr != nil || lastErr != nil || f.first.Is4() != f.last.Is4() || f.last.Less(f.first) {
		return errors.New("expected an IP address, a range FIRST-LAST or a CIDR prefix")
	}
	return nil
}

// Compute returns the result of f for line.
func (f *LineFunction) Compute(line, member string) (result string) {
	selectField := func(name []byte, value string) bool {
		if string(name) == f.text {
			result = value
		}
		return result == ""
	}
	switch f.function {
	case FunctionLine:
		return line
	case FunctionLength:
		return strconv.Itoa(len(line))
	case FunctionDecolorize:
		if !strings.Contains(line, "\x1b") && !strings.Contains(line, "\u009b") {
			return line
		}
		return escapeSequence.ReplaceAllLiteralString(line, "")
	case FunctionContains:
		return strconv.FormatBool(strings.Contains(line, f.text))
	case FunctionContainsIP:
		return strconv.FormatBool(f.containsAddress(line))
	case FunctionIsIP:
		return strconv.FormatBool(f.isAddress(line))
	case FunctionJSON:
		ForEachJSONField(line, selectField)
	case FunctionJSONEmpty:
		if strings.Contains(line, `""`) {
			ForEachJSONField(line, func(name []byte, value string) bool { return value != "" || selectField(name, "true") })
		}
	case FunctionLogfmt:
		return findLogfmtField(line, f.text, member)
	case FunctionJSONPath:
		result, _ = f.followPath(line)
	case FunctionJSONPathError:
		if _, isMalformed := f.followPath(line); isMalformed {
			return "true"
		}
	case FunctionJSONError:
		if hasJSONError(line, member) {
			return f.text
		}
	case FunctionPattern, FunctionRegexp:
		if index := slices.Index(f.Captures, member); index >= 0 {
			return blankInvalidCharacters(f.ListCaptures(line)[index])
		}
	}
	return result
}

// ListCaptures returns the text of each of f.Captures in line.
func (f *LineFunction) ListCaptures(line string) []string {
	values := make([]string, len(f.Captures))
	if f.function == FunctionRegexp {
		bounds := f.Monitor.findSubmatches(f.regex, []byte(line))
		for index := 0; bounds != nil && index < len(values); index++ {
			if start := bounds[2*index+2]; start >= 0 {
				values[index] = line[start:bounds[2*index+3]]
			}
		}
		return values
	}
	rest, isMatch := strings.CutPrefix(line, f.Literals[0])
	for index := 0; isMatch && index < len(values); index++ {
		if values[index] = rest; f.Literals[index+1] != "" {
			values[index], rest, isMatch = strings.Cut(rest, f.Literals[index+1])
		}
	}
	return values
}

// hasJSONError implements FunctionJSONError.
func hasJSONError(line, requiredFields string) bool {
	if requiredFields == StrictJSON {
		return !json.Valid([]byte(line))
	}
	var missing []string
	if requiredFields != "" {
		missing = slices.AppendSeq(make([]string, 0, 8), strings.SplitSeq(requiredFields, ","))
	}
	return !ForEachJSONField(line, func(name []byte, _ string) bool {
		missing = slices.DeleteFunc(missing, func(required string) bool { return required == string(name) })
		return len(missing) > 0 || requiredFields == ""
	})
}

func (f *LineFunction) isAddress(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && !address.Less(f.first) && !f.last.Less(address)
}

// containsAddress tests the candidates that Loki 3.5.8 was observed to test. Each is the whole run of address
// characters from the first start of an address, so punctuation such as a final period invalidates it.
func (f *LineFunction) containsAddress(line string) bool {
	for start := 0; start < len(line); start++ {
		characters := findAddressCharacters(line[start:])
		if characters == "" {
			continue
		}
		end := len(line) - len(strings.TrimLeft(line[start:], characters))
		if f.isAddress(line[start:end]) {
			return true
		}
		start = end
	}
	return false
}

// findAddressCharacters returns the characters of the kind of address that text starts with, or an empty string.
func findAddressCharacters(text string) string {
	const ipv4Characters, ipv6Characters = "0123456789.", "0123456789abcdefABCDEF:."
	hexCount := 0
	for hexCount < min(len(text), 4) && isHexDigit(text[hexCount]) {
		hexCount++
	}
	switch {
	case len(text) >= 4 && hexCount > 0 && text[0] <= '9' && strings.Contains(text[1:4], "."):
		return ipv4Characters
	case len(text) >= 5 && text[hexCount] == ':' && (hexCount > 0 || text[1] == ':' && isHexDigit(text[2])):
		return ipv6Characters
	}
	return ""
}

func isHexDigit(character byte) bool {
	return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'f'
}
