// Package erasurefile serves POST /api/v1/erasures/file, the one reader of the lists
// that people type, paste or export. The console and "tombline erase" both use it.
//
// A row is refused if erasing it would probably miss the person, because that erasure
// would still complete. Responses name lines, and never a subject's value (I10).
package erasurefile

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/subject"
)

// The meanings of a column, besides a subject key.
const (
	columnKey            = "key"
	columnValue          = "value"
	columnReference      = "reference"
	columnIdempotencyKey = "idempotency_key"
	columnIgnored        = "ignore"
)

// referenceColumnNames are the folded names of columns that hold the reference.
var referenceColumnNames = strings.Fields("ref referenceno referencenumber case caseid caseno case# casenumber caseref casereference ticket ticketid ticketno ticket# ticketnumber")

// columnNamePattern matches the names that an error may repeat. Any other could be a misplaced value.
var columnNamePattern = regexp.MustCompile(`^[\pL _.()-]{1,40}$`)

var errTooManyRows = fmt.Errorf("the file has more than %d rows: split it", client.MaxErasureFileRowCount)

// fileRow is one row of a file. If err is set, request must not be filed.
type fileRow struct {
	line            int
	duplicateOfLine int
	samePersonLine  int
	request         client.ErasureRequest
	err             error
	rowOrigin
}

// rowOrigin tells which parts of a request are not in the file.
type rowOrigin struct {
	// hasDerivedKey is set if the idempotency key is that of deriveIdempotencyKey, without the additional subjects.
	hasDerivedKey         bool
	hasAdditionalSubjects bool
}

// cell is a value with the name of its column.
type cell struct{ name, text string }

// parsedFile has the rows that a request selects, of rowCount rows.
type parsedFile struct {
	rows     []fileRow
	rowCount int
	notes    []string
}

type fileReader struct {
	*client.ErasureFileRequest
	matcher *subject.Matcher
	// spellings lists the subject keys and aliases.
	spellings []string
	// meanings maps a folded column name to a subject key or a column constant.
	meanings map[string]string
	// headerMeanings has the result of findMeaning for each name of the header.
	headerMeanings map[string]string
	// isHeaderless is set if the columns are those that DefaultKey implies.
	isHeaderless bool
	notes        []string
	// subjectCount is the sum over the rows so far.
	subjectCount int
}

// readFile parses request.Content as CSV or JSON Lines. A row that is ambiguous gets an error of its own.
func readFile(request *client.ErasureFileRequest, matcher *subject.Matcher) (*parsedFile, error) {
	reader := newFileReader(request, matcher)
	rows, err := reader.readRows()
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("the file has no rows")
	}
	reader.checkRounding(rows)
	start, end := min(request.Offset, len(rows)), len(rows)
	if request.Limit > 0 {
		end = min(start+request.Limit, end)
	}
	if end-start > client.MaxErasureBatchSize {
		return nil, fmt.Errorf("offset and limit select %d rows, expected at most %d", end-start, client.MaxErasureBatchSize)
	}
	// Of the earlier rows, only one that shares a value with a selected row can be its first occurrence.
	firstRows, isSelectedValue := map[string]*fileRow{}, map[string]bool{}
	for _, row := range rows[start:end] {
		for _, item := range row.request.Subjects {
			isSelectedValue[foldValue(item.Value)] = true
		}
	}
	for index := range rows {
		row := &rows[index]
		if row.request.Literal = row.request.Literal || request.Literal; index >= start && index < end && row.err == nil {
			row.err = reader.checkRow(&row.request)
		}
	}
	reader.markSamePerson(rows[:end], isSelectedValue)
	for index := range rows {
		row := &rows[index]
		if row.request.Reference = cmp.Or(row.request.Reference, request.Reference); index >= end || row.err != nil || !isSelectedValue[foldValue(row.request.Subjects[0].Value)] {
			continue
		}
		contentKey := reader.computeContentKey(&row.request)
		if first := firstRows[contentKey]; first != nil {
			// The two may differ in letter case, and must still be one erasure.
			row.duplicateOfLine, row.request, row.rowOrigin = first.line, first.request, first.rowOrigin
			continue
		}
		firstRows[contentKey] = row
		reader.completeRow(row)
	}
	redactReferences(rows, rows[start:end])
	return &parsedFile{rows: slices.Clone(rows[start:end]), rowCount: len(rows), notes: reader.notes}, nil
}

func newFileReader(request *client.ErasureFileRequest, matcher *subject.Matcher) *fileReader {
	reader := &fileReader{ErasureFileRequest: request, matcher: matcher, meanings: map[string]string{}, headerMeanings: map[string]string{}, notes: []string{}}
	for _, rule := range matcher.Rules().Keys {
		reader.spellings = append(append(reader.spellings, rule.Key), rule.Aliases...)
	}
	for _, name := range referenceColumnNames {
		// With IgnoreOtherColumns, the caller has asked to skip such a column.
		if !request.IgnoreOtherColumns {
			reader.meanings[name] = columnReference
		}
	}
	for _, name := range slices.Backward(slices.Concat([]string{columnKey, columnValue, columnReference, columnIdempotencyKey}, reader.spellings)) {
		reader.meanings[foldName(name)] = name
	}
	for name, meaning := range request.Columns {
		reader.meanings[foldName(name)] = meaning
	}
	return reader
}

func (r *fileReader) readRows() ([]fileRow, error) {
	text, err := codec.DecodeText(r.Content)
	if err != nil {
		return nil, err
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	switch trimmed := strings.TrimSpace(text); {
	case strings.HasPrefix(trimmed, "{"):
		return r.readJSONLines(text)
	case strings.HasPrefix(trimmed, "[") && json.Valid([]byte(text)):
		return nil, errors.New("the file is a JSON array, expected one object a line, as jq -c '.[]' writes; before 1.7, jq rounds numbers of over 15 digits")
	}
	return r.readCSV(text)
}

// computeContentKey returns a key that is equal for requests with the same tombstones, reference and options.
func (r *fileReader) computeContentKey(request *client.ErasureRequest) string {
	subjects := make([]string, len(request.Subjects))
	for index, item := range request.Subjects {
		if digest, err := r.matcher.DigestSubject(item.Key, item.Value); err == nil {
			subjects[index] = string(digest[:])
		} else {
			subjects[index] = fmt.Sprintf("%q", item)
		}
	}
	slices.Sort(subjects)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %t %t %q", request.Reference, request.IdempotencyKey, request.Literal, request.AllowNewKey, slices.Compact(subjects)))
	return string(digest[:])
}

// completeRow applies the options of the file to row.
func (r *fileReader) completeRow(row *fileRow) {
	request := &row.request
	request.AllowNewKey = request.AllowNewKey || r.AllowNewKey
	derivedKey := deriveIdempotencyKey(request)
	if row.hasDerivedKey = request.IdempotencyKey == ""; row.hasDerivedKey {
		request.IdempotencyKey = derivedKey
	}
	additional := r.AdditionalSubjects[row.line]
	request.Subjects, row.hasAdditionalSubjects = append(request.Subjects, additional...), len(additional) > 0
}

// deriveIdempotencyKey sorts the subjects of request and returns its default idempotency key. That depends on the
// content of the row and not on its position, so that a corrected or extended file files only what is new.
// The ledger stores its digest, so its derivation must not change.
func deriveIdempotencyKey(request *client.ErasureRequest) string {
	request.Subjects = slices.SortedFunc(slices.Values(request.Subjects), func(a, b client.Subject) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
	})
	digest := sha256.Sum256(fmt.Appendf(nil, "%+q %+q", request.Reference, request.Subjects))
	return "file-" + hex.EncodeToString(digest[:16])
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

// foldValue has one result for all values that have one digest, and for some others.
func foldValue(value string) string {
	return strings.ToLower(norm.NFC.String(strings.TrimSpace(value)))
}

// findMeaning returns what the column with name holds, or "" if that is unknown.
func (r *fileReader) findMeaning(name string) string {
	if meaning, isCached := r.headerMeanings[name]; isCached {
		return meaning
	}
	folded := foldName(name)
	// Two keys can fold to one name. The exact spelling then decides, unless --column does.
	meaning := r.meanings[folded]
	if name = strings.TrimSpace(name); foldName(meaning) == folded && slices.Contains(r.spellings, name) {
		return name
	}
	return meaning
}

func (r *fileReader) isSubjectKey(key string) bool {
	_, isKnown := r.matcher.ResolveKey(key)
	return isKnown
}

// isSubjectColumn reports whether the column with name holds the values of subjects.
func (r *fileReader) isSubjectColumn(name string) bool {
	return !slices.Contains([]string{"", columnKey, columnReference, columnIdempotencyKey, columnIgnored}, r.findMeaning(name))
}

func formatColumnNames(names []string) string {
	formatted := make([]string, len(names))
	for index, name := range names {
		if formatted[index] = "..."; columnNamePattern.MatchString(name) {
			formatted[index] = name
		}
	}
	return fmt.Sprintf("%q", formatted)
}

// unknownColumnError is the result of newUnknownColumnError.
type unknownColumnError struct{ error }

// newUnknownColumnError refuses what could be an identifier that would silently stay unerased.
func newUnknownColumnError(names ...string) error {
	return unknownColumnError{fmt.Errorf(`the columns %s are neither subject keys nor "reference": rename or remove them, `+
		`or use --column NAME=KEY or --ignore-other-columns of "tombline erase"`, formatColumnNames(names))}
}

// addCells adds the content of one row to request.
func (r *fileReader) addCells(request *client.ErasureRequest, cells []cell) error {
	var pair client.Subject
	var subjectError error
	defer func(earlierCount int) { r.subjectCount += len(request.Subjects) - earlierCount }(len(request.Subjects))
	for _, current := range cells {
		text := strings.TrimSpace(current.text)
		switch meaning := r.findMeaning(current.name); {
		case text == "" || meaning == columnIgnored || (meaning == "" && r.IgnoreOtherColumns):
		case meaning == "":
			return newUnknownColumnError(current.name)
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
		if meaning := r.findMeaning(pair.Key); r.isSubjectKey(meaning) {
			pair.Key = meaning
		}
		request.Subjects = append(request.Subjects, pair)
	}
	if len(request.Subjects) == 0 {
		return cmp.Or(subjectError, errors.New("it names no subject"))
	}
	return subjectError
}
