package cli

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/torvik/tombline/client"
)

// The meanings of a column, besides a subject key.
const (
	columnKey            = "key"
	columnValue          = "value"
	columnReference      = "reference"
	columnIdempotencyKey = "idempotency_key"
	columnIgnored        = "ignore"
)

const (
	// maxTitleRowCount is the most rows that may precede the header of a CSV file.
	maxTitleRowCount = 10
	// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
	spreadsheetDigitCount = 15
)

var (
	csvDelimiters = []rune{',', ';', '\t', '|'}
	// formattedNumber matches 1.23E+15, 1234.0 and 1,234,567, but not the hexadecimal 12e45.
	formattedNumber = regexp.MustCompile(`^[-+]?(\d+([.,]\d+)?[eE][-+]\d+|\d[.,]\d+[eE]\d+|\d+[.,]0+|\d{1,3}([,'’ \x{a0}\x{202f}]\d{3})+([.,]0+)?|[1-9]\d{0,2}(\.\d{3}){1,2})$`)
	placeholder     = regexp.MustCompile(`(?i)^(n/?a|n\.a\.|null|nil|none|nan|undefined|unknown|tbd|total|\\N|[^\pL\pN]+|#[a-z/0]+[!?]|#n/a)$`)
	// substitutedCharacter matches what is invisible, or what a word processor puts in place of a space, a hyphen, a quote or a digit.
	substitutedCharacter = regexp.MustCompile(`[\p{Cc}\p{Cf}\x{a0}\x{2000}-\x{201f}\x{202f}\x{ff10}-\x{ff19}]`)
	// quotedText matches the two ways to keep a spreadsheet from reading digits as a number.
	quotedText = regexp.MustCompile(`^(?:="(.*)"|'(\d+))$`)
)

// erasureFileOptions holds the flags that say how to read a file.
type erasureFileOptions struct {
	columnMappings     []string
	ignoreOtherColumns bool
	literal            bool
}

// erasureRow is one row of a file. If err is set, request must not be filed.
// No error holds a value.
type erasureRow struct {
	line    int
	request client.ErasureRequest
	err     error
}

// cell is a value with the name of its column.
type cell struct{ name, text string }

type erasureFileReader struct {
	erasureFileOptions
	spellings []string
	// meanings maps a folded column name to a subject key or a column constant.
	meanings map[string]string
	notes    []string
}

// readErasureFile parses a CSV or JSON Lines file. spellings lists the subject keys and
// aliases. A row that is ambiguous gets an error of its own; notes tell what was skipped.
func readErasureFile(content []byte, spellings []string, options erasureFileOptions) (rows []erasureRow, notes []string, err error) {
	reader := &erasureFileReader{erasureFileOptions: options, spellings: spellings, meanings: map[string]string{}}
	for _, name := range slices.Backward(slices.Concat([]string{columnKey, columnValue, columnReference, columnIdempotencyKey}, spellings)) {
		reader.meanings[foldName(name)] = name
	}
	for _, mapping := range options.columnMappings {
		separator := strings.LastIndex(mapping, "=")
		if separator < 1 || separator == len(mapping)-1 {
			return nil, nil, fmt.Errorf("--column %q is not NAME=KEY", mapping)
		}
		reader.meanings[foldName(mapping[:separator])] = mapping[separator+1:]
	}
	text, err := decodeText(content)
	if err != nil {
		return nil, nil, err
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	if strings.HasPrefix(strings.TrimSpace(text), "{") {
		rows = reader.readJSONLines(text)
	} else if json.Valid([]byte(text)) && strings.HasPrefix(strings.TrimSpace(text), "[") {
		return nil, nil, errors.New("the file is a JSON array, expected one object a line, as jq -c '.[]' writes")
	} else if rows, err = reader.readCSV(text); err != nil {
		return nil, nil, err
	}
	if len(rows) == 0 {
		return nil, nil, errors.New("the file has no rows")
	}
	reader.checkRounding(rows)
	return rows, reader.notes, nil
}

func decodeText(content []byte) (string, error) {
	decoded, _, err := transform.Bytes(textunicode.BOMOverride(encoding.UTF8Validator), content)
	if err != nil {
		return "", fmt.Errorf("line %d is not UTF-8 text: save the file as UTF-8", 1+bytes.Count(decoded, []byte("\n")))
	}
	return string(decoded), nil
}

// foldName makes "User ID", "user_id" and "user.id" equal.
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || strings.ContainsRune("._-", character) {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

// findMeaning returns what the column with name holds, or "" if that is unknown.
func (r *erasureFileReader) findMeaning(name string) string {
	folded := foldName(name)
	// Two keys can fold to one name. The exact spelling then decides, unless --column does.
	if name = strings.TrimSpace(name); foldName(r.meanings[folded]) == folded && slices.Contains(r.spellings, name) {
		return name
	}
	return r.meanings[folded]
}

func (r *erasureFileReader) isHeader(fields []string) bool {
	return slices.ContainsFunc(fields, func(name string) bool {
		return !slices.Contains([]string{"", columnKey, columnReference, columnIdempotencyKey, columnIgnored}, r.findMeaning(name))
	})
}

func isBlank(fields []string) bool { return strings.TrimSpace(strings.Join(fields, "")) == "" }

// findHeader returns a reader that has consumed the header. The delimiter is the
// one that yields the earliest header, then the one that yields the most columns.
func (r *erasureFileReader) findHeader(text string) (input *csv.Reader, header []string, titleRowCount int) {
	headerLine := 0
	for _, delimiter := range csvDelimiters {
		candidate := csv.NewReader(strings.NewReader(text))
		candidate.Comma, candidate.FieldsPerRecord, candidate.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		for skippedCount := 0; skippedCount <= maxTitleRowCount; {
			fields, err := candidate.Read()
			if errors.Is(err, io.EOF) {
				break
			}
			if err == nil && r.isHeader(fields) {
				if line, _ := candidate.FieldPos(0); input == nil || line < headerLine || (line == headerLine && len(fields) > len(header)) {
					input, header, titleRowCount, headerLine = candidate, fields, skippedCount, line
				}
				break
			}
			if err != nil || !isBlank(fields) {
				skippedCount++
			}
		}
	}
	return input, header, titleRowCount
}

func (r *erasureFileReader) readCSV(text string) ([]erasureRow, error) {
	input, header, titleRowCount := r.findHeader(text)
	if input == nil {
		return nil, fmt.Errorf(`found no header row: expected columns named "key" and "value", or named after subject keys (%s); `+
			`--column NAME=KEY maps another name. A JSON Lines file must start with an object`, strings.Join(r.spellings, ", "))
	}
	headerLine, _ := input.FieldPos(0)
	if titleRowCount > 0 {
		r.notes = append(r.notes, fmt.Sprintf("skipped the text above the header on line %d", headerLine))
	}
	if err := r.checkHeader(header); err != nil {
		return nil, fmt.Errorf("line %d: %w", headerLine, err)
	}
	columnCount := len(header)
	for strings.TrimSpace(header[columnCount-1]) == "" {
		columnCount--
	}
	var rows []erasureRow
	for {
		fields, err := input.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		// A header repeats where two files were concatenated.
		if isBlank(fields) || slices.Equal(fields, header) {
			continue
		}
		row := erasureRow{}
		row.line, _ = input.FieldPos(0)
		if len(fields) < columnCount || !isBlank(fields[min(len(fields), len(header)):]) {
			row.err = fmt.Errorf("its field count is %d and that of the header is %d", len(fields), columnCount)
		} else {
			cells := make([]cell, min(len(fields), len(header)))
			for index := range cells {
				cells[index] = cell{name: header[index], text: fields[index]}
			}
			row.err = r.addCells(&row.request, cells)
		}
		rows = append(rows, row)
	}
}

func (r *erasureFileReader) checkHeader(header []string) error {
	var unknownNames []string
	counts := map[string]int{}
	for _, name := range header {
		meaning := r.findMeaning(name)
		if counts[meaning]++; meaning == "" && strings.TrimSpace(name) != "" {
			unknownNames = append(unknownNames, name)
		}
	}
	switch {
	case counts[columnKey] != counts[columnValue] || counts[columnKey] > 1 || counts[columnReference] > 1:
		return errors.New(`the columns "key" and "value" must come together, and they and "reference" at most once`)
	case len(unknownNames) > 0 && !r.ignoreOtherColumns:
		return newUnknownColumnError(unknownNames...)
	case len(unknownNames) > 0:
		r.notes = append(r.notes, fmt.Sprintf("skipped the columns %q", unknownNames))
	}
	return nil
}

// newUnknownColumnError refuses what could be an identifier that would silently stay unerased.
func newUnknownColumnError(names ...string) error {
	return fmt.Errorf(`the columns %q are no subject keys: use --column NAME=KEY, --column NAME=reference or --ignore-other-columns`, names)
}

// addCells adds the content of one row to request.
func (r *erasureFileReader) addCells(request *client.ErasureRequest, cells []cell) error {
	var pair client.Subject
	var subjectError error
	for _, current := range cells {
		text := strings.TrimSpace(current.text)
		if match := quotedText.FindStringSubmatch(text); match != nil && !r.literal {
			text = strings.ReplaceAll(match[1], `""`, `"`) + match[2]
		}
		switch meaning := r.findMeaning(current.name); {
		case text == "" || meaning == columnIgnored || (meaning == "" && r.ignoreOtherColumns):
		case meaning == "":
			subjectError = cmp.Or(subjectError, newUnknownColumnError(current.name))
		case meaning == columnReference:
			request.Reference = text
		case meaning == columnIdempotencyKey:
			request.IdempotencyKey = text
		case meaning == columnKey && pair.Key == "":
			pair.Key = text
		case meaning == columnValue && pair.Value == "":
			pair.Value = text
		case meaning == columnKey || meaning == columnValue:
			subjectError = cmp.Or(subjectError, fmt.Errorf("it has %q twice", meaning))
		default:
			request.Subjects = append(request.Subjects, client.Subject{Key: meaning, Value: text})
		}
	}
	if pair != (client.Subject{}) {
		if pair.Key == "" || pair.Value == "" {
			return errors.New("its key or its value is empty")
		}
		if meaning := r.findMeaning(pair.Key); slices.Contains(r.spellings, meaning) {
			pair.Key = meaning
		}
		request.Subjects = append(request.Subjects, pair)
	}
	if len(request.Subjects) == 0 {
		return cmp.Or(subjectError, errors.New("it names no subject"))
	}
	for _, subject := range request.Subjects {
		subjectError = cmp.Or(subjectError, r.checkValue(subject))
	}
	return subjectError
}

// checkValue refuses a value that is probably not the identifier that was meant.
// Erasing it would report success and leave the person's records in place.
func (r *erasureFileReader) checkValue(subject client.Subject) error {
	var problem string
	switch {
	case strings.ContainsRune(subject.Value, utf8.RuneError):
		return errors.New("a value has a character that was lost in an earlier conversion")
	case r.literal:
		return nil
	case formattedNumber.MatchString(subject.Value):
		problem = "is a number as a spreadsheet formats it, which may have lost digits: export the column as text"
	case placeholder.MatchString(subject.Value) || placeholder.MatchString(subject.Key):
		problem = "is a placeholder or a spreadsheet error: leave the cell empty"
	case substitutedCharacter.MatchString(subject.Value):
		problem = fmt.Sprintf("has the invisible or typographic character %U: retype it", []rune(substitutedCharacter.FindString(subject.Value))[0])
	default:
		return nil
	}
	name := "a value"
	if slices.Contains(r.spellings, subject.Key) {
		name = "the value of " + subject.Key
	}
	return fmt.Errorf("%s %s, or pass --literal", name, problem)
}

// checkRounding looks for long numbers whose last digits a spreadsheet has set to
// zero. One such value can be real, so it takes four zeros in the file to refuse them.
func (r *erasureFileReader) checkRounding(rows []erasureRow) {
	var suspects []*erasureRow
	zeroCount := 0
	for index := range rows {
		for _, subject := range rows[index].request.Subjects {
			digits := strings.TrimLeft(subject.Value, "0")
			if len(digits) <= spreadsheetDigitCount || strings.Trim(digits, "0123456789") != "" {
				continue
			}
			if r.literal || digits != subject.Value || strings.Trim(digits[spreadsheetDigitCount:], "0") != "" {
				return // The file keeps long numbers exact.
			}
			suspects, zeroCount = append(suspects, &rows[index]), zeroCount+len(digits)-spreadsheetDigitCount
		}
	}
	for _, row := range suspects {
		if zeroCount < 4 {
			r.notes = append(r.notes, fmt.Sprintf("line %d has a number with only zeros after digit %d; check that no spreadsheet rounded it", row.line, spreadsheetDigitCount))
		} else {
			row.err = cmp.Or(row.err, fmt.Errorf("every long number in the file has only zeros after digit %d, as a spreadsheet rounds them: export the column as text, or pass --literal", spreadsheetDigitCount))
		}
	}
}

func (r *erasureFileReader) readJSONLines(text string) []erasureRow {
	var rows []erasureRow
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line != "" {
			row := erasureRow{line: index + 1}
			if !json.Valid([]byte(line)) || line[0] != '{' {
				row.err = errors.New("it is not one complete JSON object")
			} else {
				row.err = r.addObject(&row.request, []byte(line))
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// addObject adds a valid JSON object: a request as the API takes it, or a row with
// members for columns. It reads tokens, so that a repeated member is not lost.
func (r *erasureFileReader) addObject(request *client.ErasureRequest, object []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return errors.New("an element of subjects is not an object")
	}
	var cells []cell
	for decoder.More() {
		token, tokenError := decoder.Token()
		var value json.RawMessage
		if err := cmp.Or(tokenError, decoder.Decode(&value)); err != nil {
			return err
		}
		name, _ := token.(string)
		elements := []json.RawMessage{value}
		if value[0] == '[' {
			elements = nil
			if err := json.Unmarshal(value, &elements); err != nil {
				return err
			}
		}
		for _, element := range elements {
			var err error
			switch meaning := r.findMeaning(name); {
			case name == "subjects":
				err = r.addObject(request, element)
			case name == "allow_new_key":
				request.AllowNewKey = string(element) == "true"
			case string(element) == "null" || meaning == columnIgnored || (meaning == "" && r.ignoreOtherColumns):
			case element[0] == '"':
				cells = append(cells, cell{name: name})
				err = json.Unmarshal(element, &cells[len(cells)-1].text)
			case meaning == "" || strings.Trim(string(element), "-0123456789") == "":
				cells = append(cells, cell{name: name, text: string(element)})
			default:
				err = fmt.Errorf("%q is neither a string nor an integer; a number with a point or an exponent may have lost digits", name)
			}
			if err != nil {
				return err
			}
		}
	}
	return r.addCells(request, cells)
}
