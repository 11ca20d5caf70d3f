package erasurefile

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure"
)

// monthName matches the abbreviations of months in English, German and the Scandinavian languages.
const monthName = `(jan|feb|m[aä]r|mrz|apr|ma[yij]|jun|jul|aug|sept?|o[ck]t|nov|de[csz])`

var (
	// formattedNumber matches 1.23E+15, 1234.0 and 1,234,567, but not the hexadecimal 12e45.
	formattedNumber = regexp.MustCompile(`^[-+]?(\d+([.,]\d+)?[eE][-+]\d+|\d[.,]\d+[eE]\d+|\d+[.,]0+|\d{1,3}([,'’ \x{a0}\x{202f}]\d{3})+([.,]0+)?|[1-9]\d{0,2}(\.\d{3})+(,0+)?)$`)
	// dateOrTime matches what a spreadsheet makes of values such as 1-45 and 3/4, and the dates of title rows.
	dateOrTime = regexp.MustCompile(`(?i)^(\d{1,2}[-./ ]+` + monthName + `\.?([-./ ]\d{2,4})?|` + monthName + `[-./ ]+\d{1,4}|\d{1,2}[./]\d{1,2}[./](\d\d){1,2}|` +
		`(19|20)\d\d[-./][01]\d[-./][0-3]\d([T ][\d:.+Z-]+)?|\d{1,2}:\d\d(:\d\d)?)$`)
	// escapeSequence matches the escapes of URLs, xlsx files and string literals that an export has left in a value.
	escapeSequence = regexp.MustCompile(`(?i)%(40|20|2b|2f|3a|7c|0a|0d|c3)|_x[[:xdigit:]]{4}_|\\[nrt]$|\\u[[:xdigit:]]{4}`)
	// identifierPrefix matches a label or an address before an identifier.
	identifierPrefix = regexp.MustCompile(`(?i)^((urn:)?(uuid|guid)[:=]|(id|e-?mail)[:=#]|https?://|/\pL+/)`)
	// substitutedCharacter matches what is invisible, or what a word processor puts in place of a space, a hyphen, a quote or a digit.
	substitutedCharacter = regexp.MustCompile(`[\p{Cc}\p{Cf}\x{a0}\x{2000}-\x{201f}\x{2026}\x{202f}\x{2212}\x{ff10}-\x{ff19}]`)
	// surroundingPunctuation matches what remains of the sentence, list or code that a value was copied from.
	surroundingPunctuation = regexp.MustCompile("^[\"'`<(\\[{«=*•,;#$€£]|[\"'`>)\\]}».,;:?!*%]$")
	// lostCharacter matches the question mark that an export writes for a letter that its encoding lacks.
	lostCharacter = regexp.MustCompile(`^[^/=]*\?\pL[^/=]*$`)
	// markup matches the emphasis, links, tags and entities of Markdown and HTML.
	markup = regexp.MustCompile(`\*\*|\]\(|</?[[:alpha:]]+ ?/?>|&[#[:alnum:]]+;`)
	// columnTitle matches the folded titles of columns with identifiers or references, and defaultTitle those that a spreadsheet assigns.
	columnTitle = regexp.MustCompile(`^(user|rider|driver|passenger|customer|client|account|member|person|subject|device|session|installation|case|ticket|full)?` +
		`(id|identifier|uid|uuid|guid|number|no|nr|e?mail|emailaddress|login|loginname|name|value|reference|phone|phonenumber|imei|idfa|idfv)?s?$`)
	defaultTitle = regexp.MustCompile(`(?i)^(column|col|kolonne|kolumn|spalte|sheet|ark|blad|tabelle|feuil|table|field|query|unnamed:?)[ _.]?\d{0,2}$`)
	// caseReference matches the usual numbers of cases, and ticketNumber those of any issue tracker.
	caseReference = regexp.MustCompile(`(?i)^(case|ticket|request|req|ref|dsar|dsr|sar|gdpr|ccpa|rtbf|privacy)[-_ #/:]*\d`)
	ticketNumber  = regexp.MustCompile(`^[A-Z]{2,}-\d+$`)
)

func isColumnTitle(text string) bool {
	folded := foldName(text)
	return len(folded) > 1 && columnTitle.MatchString(folded) || defaultTitle.MatchString(text)
}

// checkRow refuses a row whose values are probably not the identifiers that were meant,
// or whose own reference is probably a further identifier.
func (r *fileReader) checkRow(request *client.ErasureRequest) error {
	for _, item := range request.Subjects {
		if strings.ContainsRune(item.Value, utf8.RuneError) {
			return errors.New("a value has a character that was lost in an earlier conversion")
		}
		if err := r.checkValue(item, request.Reference); err != nil && !request.Literal {
			name := "a value"
			if slices.Contains(r.spellings, item.Key) {
				name = "the value of " + item.Key
			}
			return fmt.Errorf("%s %w; if it is a real identifier, set literal", name, err)
		}
	}
	switch {
	case !ticketNumber.MatchString(request.Reference) && hasFormOfSubject(request, request.Reference) &&
		(r.isHeaderless || erasure.GetIdentifierForm(request.Reference) != erasure.NumberForm):
		return erasure.ErrIdentifierInReference
	case r.isHeaderless && request.Reference != "" && !strings.ContainsFunc(request.Reference, unicode.IsDigit):
		return erasure.ErrIdentifierInReference // A case number has a digit, and a name has none.
	}
	return nil
}

// hasFormOfSubject reports whether text is another identifier of the kind of a value of request.
func hasFormOfSubject(request *client.ErasureRequest, text string) bool {
	form := erasure.GetIdentifierForm(text)
	return form != "" && slices.ContainsFunc(request.Subjects, func(item client.Subject) bool {
		return item.Value != text && erasure.GetIdentifierForm(item.Value) == form && (form != erasure.NumberForm || len(text) == len(item.Value))
	})
}

// checkValue extends erasure.CheckValue with the mistakes of people and spreadsheets.
func (r *fileReader) checkValue(item client.Subject, reference string) error {
	value, foldedKey := item.Value, foldName(item.Key)
	// 10.100.100.100 is also a number with separators.
	isAddress := slices.ContainsFunc(subject.SplitKeyWords(item.Key), func(word string) bool { return word == "ip" || word == "address" }) && net.ParseIP(value) != nil
	if formattedNumber.MatchString(value) && !isAddress {
		return errors.New("is a number as a spreadsheet formats it, which may have lost digits: export the column as text")
	}
	if err := erasure.CheckValue(value); err != nil {
		return err
	}
	if !r.isSubjectKey(item.Key) && erasure.CheckValue(item.Key) != nil {
		return errors.New("has a placeholder as its key")
	}
	isEmailKey, hasForm := strings.HasSuffix(foldedKey, "email"), erasure.GetIdentifierForm(value) != ""
	isSingleToken := isEmailKey || strings.HasSuffix(foldedKey, "id") || strings.HasSuffix(foldedKey, "hash")
	first, second, isPair := cutAny(value, "/|+&")
	prefix, _, hasPrefix := cutAny(value, "=:")
	switch {
	case substitutedCharacter.MatchString(value):
		return fmt.Errorf("has the invisible or typographic character %U: retype it", []rune(substitutedCharacter.FindString(value))[0])
	case lostCharacter.MatchString(value):
		return errors.New("has a question mark, which may replace a letter that an export has lost: save the file as UTF-8")
	case markup.MatchString(value):
		return errors.New("has Markdown or HTML markup")
	case escapeSequence.MatchString(value):
		return errors.New("has an escape sequence, such as %40 or _x000D_: decode it")
	case dateOrTime.MatchString(value):
		return errors.New("is a date or a time, to which a spreadsheet may have converted it: export the column as text")
	case r.findMeaning(value) != "" || isColumnTitle(value) || isSingleToken && subject.ClassifyValue([]byte(value), subject.SyntaxUnquoted) == subject.ClassNone:
		return errors.New("is the title of a column")
	case caseReference.MatchString(value) || r.isHeaderless && reference != "" && ticketNumber.MatchString(value) && !ticketNumber.MatchString(reference):
		return errors.New("looks like a case reference: check the order of the columns")
	case r.isHeaderless && isNumber(value) && len(value) < minLongNumberDigitCount && isNumber(reference) && len(reference) >= minLongNumberDigitCount:
		return errors.New("looks like a row number before an identifier: check the order of the columns")
	case r.endsWithColumnName(value):
		return errors.New("ends with the header, as where two files were joined without a line break")
	case hasPrefix && (r.isSubjectKey(r.findMeaning(prefix)) || isColumnTitle(prefix) && strings.HasSuffix(foldName(prefix), "id")) || identifierPrefix.MatchString(value):
		return errors.New("starts with a key, a label or a URL scheme, expected the identifier alone")
	case strings.Contains(value, ";") || hasForm && strings.Contains(value, ",") || isSingleToken && strings.Contains(value, " ") ||
		isPair && hasForm && erasure.GetIdentifierForm(first) == erasure.GetIdentifierForm(second):
		return errors.New("has several parts, expected one identifier: give each identifier and the reference a cell of its own")
	case (isSingleToken || hasForm) && surroundingPunctuation.MatchString(value):
		return errors.New("starts or ends with a quote, a bracket or punctuation")
	case isEmailKey && !strings.Contains(value, "@"):
		return errors.New("is not an email address: check the order of the columns")
	}
	return nil
}

// endsWithColumnName reports whether value is an identifier that is directly followed by a name of the header.
func (r *fileReader) endsWithColumnName(value string) bool {
	for name, meaning := range r.headerMeanings {
		if identifier, hasName := strings.CutSuffix(value, name); hasName && len(name) > 3 && r.isSubjectKey(meaning) && hasIdentifierForm(identifier) && !strings.HasSuffix(identifier, ".") {
			return true
		}
	}
	return false
}

// cutAny is strings.Cut at the first of the ASCII characters in separators.
func cutAny(text, separators string) (before, after string, found bool) {
	index := strings.IndexAny(text, separators)
	if index < 0 {
		return text, "", false
	}
	return text[:index], text[index+1:], true
}
