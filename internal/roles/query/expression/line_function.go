package expression

import (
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

// ListedField is the Member of FunctionLogfmt for a field of a list, which is empty if its value has U+FFFD.
const ListedField = "listed"

var (
	// escapeSequence is a control sequence, an operating system command or another escape sequence of ECMA-48.
	escapeSequence = regexp.MustCompile(`(?:\x1b\[|\x{9b})[0-?]*[!-/]*[@-~]|\x1b\][^\a\x1b]*(?:\a|\x1b\\)|\x1b[!-/]*[0-Z^-~]`)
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
	path        []jsonStep
	first, last netip.Addr
}

// jsonStep selects the member key of an object if index is negative, else an element of an array.
type jsonStep struct {
	key   string
	index int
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
		err = f.compilePath()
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

func (f *LineFunction) compilePath() error {
	rest := f.text
	if !strings.HasPrefix(rest, "[") {
		rest = "." + rest
	}
	for rest != "" {
		match, err := jsonPathStep.FindStringSubmatch(rest), error(nil)
		step := jsonStep{index: -1}
		switch {
		case match == nil:
			err = strconv.ErrSyntax
		case match[2] != "":
			step.index, err = strconv.Atoi(match[2])
		case match[3] != "":
			step.key, err = strconv.Unquote(match[3])
		default:
			step.key = match[1]
		}
		if err != nil {
			return errors.New(`expected a JSON path such as servers[0].name or headers["User-Agent"]`)
		}
		f.path, rest = append(f.path, step), rest[len(match[0]):]
	}
	return nil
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
		forEachLogfmtPair(line, selectField)
		if blanked := blankInvalidCharacters(result); blanked == result || member != ListedField {
			return blanked
		}
		return ""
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

// containsAddress tests each longest run of the characters of an address, also without the punctuation after it.
// A run that continues a word or is no address is also tested from its first colon on, as in client:2001:db8::1.
func (f *LineFunction) containsAddress(line string) bool {
	characters := "0123456789."
	if !f.first.Is4() {
		characters += "abcdefABCDEF:"
	}
	isMatch := func(run string) bool {
		return len(run) >= len("::") && (f.isAddress(run) || f.isAddress(strings.TrimSuffix(run, ":")))
	}
	for start := 0; start < len(line); start++ {
		end := start
		for end < len(line) && strings.IndexByte(characters, line[end]) >= 0 {
			end++
		}
		run := strings.Trim(line[start:end], ".")
		if isMatch(run) {
			return true
		}
		if _, rest, _ := strings.Cut(run, ":"); isMatch(rest) {
			if _, err := netip.ParseAddr(strings.TrimSuffix(run, ":")); err != nil || start > 0 && line[start-1]|0x20 >= 'a' && line[start-1]|0x20 <= 'z' {
				return true
			}
		}
		start = end
	}
	return false
}
