package erasurefile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/torvik/tombline/client"
)

func (r *fileReader) readJSONLines(text string) ([]fileRow, error) {
	var rows []fileRow
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		if line = strings.TrimSpace(line); line != "" {
			if countSeparators(line) > maxRowSeparatorCount {
				return nil, fmt.Errorf("line %d: %w", lineNumber, errTooManySeparators)
			}
			row := fileRow{line: lineNumber}
			if !json.Valid([]byte(line)) || line[0] != '{' {
				row.err = errors.New("it is not one complete JSON object")
			} else {
				row.err = r.addObject(&row.request, []byte(line), true)
			}
			if _, isUnknown := errors.AsType[unknownColumnError](row.err); isUnknown {
				return nil, fmt.Errorf("line %d: %w", lineNumber, row.err)
			}
			if rows = append(rows, row); len(rows) > client.MaxErasureFileRowCount {
				return nil, errTooManyRows
			} else if r.subjectCount > maxFileSubjectCount {
				return nil, errTooManySubjects
			}
		}
	}
	return rows, nil
}

// addObject adds a valid JSON object: a request as the API takes it, or a row with
// members for columns. It reads tokens, so that a repeated member is not lost.
// isRow is false for an element of "subjects", which cannot nest further.
func (r *fileReader) addObject(request *client.ErasureRequest, object []byte, isRow bool) error {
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
			case name == "subjects" && isRow:
				err = r.addObject(request, element, false)
			case name == "allow_new_key":
				request.AllowNewKey = string(element) == "true"
			case name == "literal":
				request.Literal = string(element) == "true"
			case string(element) == "null" || meaning == columnIgnored || (meaning == "" && r.IgnoreOtherColumns):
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
