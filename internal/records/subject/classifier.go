package subject

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ValueClass tells whether a value of a subject key identifies a person. A value of any class matches its tombstone.
type ValueClass uint8

// The classes, from the least evidence to the most. Doubt resolves towards erasure.
const (
	// ClassNone is a placeholder or an expression. It links nothing, and an erasure request needs "literal" for it.
	ClassNone ValueClass = iota
	// ClassUncertain may be an ID, a variable or a word. It links its trace, but keeps no record in that of an erased subject.
	ClassUncertain
	// ClassCertain is an ID. It links its trace, and keeps its record in that of another subject.
	ClassCertain
)

// ValueSyntax tells how a value is written.
type ValueSyntax uint8

// The values of ValueSyntax.
const (
	// SyntaxWhole is the value of an attribute or of an erasure request.
	SyntaxWhole ValueSyntax = iota
	// SyntaxQuoted is a string literal in a text.
	SyntaxQuoted
	// SyntaxUnquoted is any other value in a text, or an element that may be the name of a column.
	SyntaxUnquoted
	// SyntaxArgument is the argument of a function, a subscript, the width of a type, a flag or a word of a sentence.
	SyntaxArgument
)

var (
	// placeholderWords holds what software or a spreadsheet writes for everyone without an identifier, in lower case.
	placeholderWords = func() map[string]bool {
		phrases := strings.Split(`na,n/a,n.a,null,nil,none,nan,undefined,unset,missing,empty,blank,default,unassigned,unauthorized,true,false,tbd,total,`+
			`redacted,filtered,masked,hidden,removed,scrubbed,sanitized,obfuscated,no value,no user,no auth,logged out,signed out,object object,optional.empty,user id,user.id,`+
			`not set,not available,not applicable,not provided,not found,not authenticated,not logged in,not signed in`, ",")
		for _, adjective := range []string{"anon", "anonymous", "guest", "unknown", "unauthenticated", "deleted", "system"} {
			phrases = append(phrases, adjective, adjective+" user")
		}
		isPlaceholder := map[string]bool{}
		for _, phrase := range phrases {
			for _, separator := range []string{"", " ", "_", "-"} {
				isPlaceholder[strings.ReplaceAll(phrase, " ", separator)] = true
			}
		}
		return isPlaceholder
	}()
	// symbolicPlaceholderPattern matches punctuation, the null of database dumps, spreadsheet errors and templates that were not expanded.
	symbolicPlaceholderPattern = regexp.MustCompile(`(?i)^(?:[^\pL\pN\p{So}]+|\\N|#(?:ref|value|name|num|div/0|spill|calc|error)[!?]|%[sdv]|[$#]?\{+ ?[a-z_.]+ ?\}+)$`)

	// serviceAccounts are more often software that acts for anyone than the name of a person.
	serviceAccounts = wordSet{"nobody", "root", "admin", "service", "internal", "daemon", "worker", "cron", "scheduler", "batch", "bot", "public", "pending", "invalid"}
	// visitorPrefixes start the temporary ID of a visitor, who may be the person of the trace before signing in.
	visitorPrefixes = wordSet{"anon", "anonymous", "guest", "unknown"}
	// identifierSuffixes end the name of a column, a field or a variable that holds an identifier.
	identifierSuffixes = wordSet{"id", "ids", "uid", "uuid", "guid", "pk", "userid", "username", "email"}
	// variableStems form the name of a variable with an index, as in arg0.
	variableStems = wordSet{"arg", "param", "p", "v", "var", "val", "value", "id", "col", "column", "field", "tmp"}
	// fieldDescriptions are string literals that describe a field in a sort order, a schema or an error.
	fieldDescriptions = wordSet{"asc", "desc", "ascending", "descending", "required", "optional", "keyword"}
	// messageWords are in the message about an invalid field, and in no name of a person.
	messageWords = wordSet{"is", "must", "should", "cannot", "can't", "not", "be", "been", "does", "expected", "invalid", "missing", "field", "value", "already"}
	// typeWidths follow one of scalarTypes, as in int64 and varchar2.
	typeWidths = wordSet{"8", "16", "32", "64", "128"}
)

// ClassifyValue returns the class of value, which has no surrounding white space. It is the
// only definition of "identifies a person": matching, links and erasure requests all use it.
func ClassifyValue(value []byte, syntax ValueSyntax) ValueClass {
	switch {
	case isUsualID(value, syntax == SyntaxWhole):
		return ClassCertain
	case isPlaceholder(value):
		return ClassNone
	case mayStandForAnyone(value), describesField(value):
		return ClassUncertain
	case syntax == SyntaxWhole:
		return ClassCertain
	case isEmailAddress(value) && bytes.LastIndexByte(value, '.') > bytes.IndexByte(value, '@'):
		return ClassCertain
	}
	// In t0.owner only the part after the qualifier tells an ID from a name.
	name := value[bytes.LastIndexByte(value, '.')+1:]
	hasDigit, isName := bytes.ContainsAny(name, "0123456789"), isQualifiedName(value)
	isExpression := isName && !hasDigit && (identifierSuffixes.containsLastWord(name) || len(name) > 1 && isScalarType(name))
	switch {
	case syntax == SyntaxQuoted && (isExpression || isName && isNumberedName(name) || isCompoundName(value) || isSentence(value)):
		return ClassUncertain
	case syntax == SyntaxQuoted:
		return ClassCertain
	case isExpression:
		return ClassNone
	case !hasDigit && !isDigit(value[0]), isName && isNumberedName(name), isCompoundName(value), isAddressOrQuantity(value),
		syntax == SyntaxArgument && (isIndex(value) || isLetter(value[0]) && len(value) <= len("c10") && isIndex(value[1:])):
		return ClassUncertain
	}
	return ClassCertain
}

// isUsualID reports whether value is a long number after at most two letters and a separator. With allowsHex
// the number can be hexadecimal and have dashes, as a UUID does. No recognizer accepts such a value, so it skips them.
func isUsualID(value []byte, allowsHex bool) bool {
	start := 0
	for start < 2 && isLetter(getByte(value, start)) {
		start++
	}
	if separator := getByte(value, start); start > 0 && (separator == '-' || separator == '_') {
		start++
	}
	var kinds uint8
	for _, character := range value[start:] {
		kinds |= digitKinds[character]
	}
	return len(value)-start >= minProseDigitCount && (kinds == kindSignificant || allowsHex && kinds == kindSignificant|kindHex)
}

// The bits of digitKinds. The digit 0 has none.
const (
	kindSignificant = 1 << iota
	kindHex
	kindOther
)

var digitKinds = func() (kinds [256]uint8) {
	for index := range kinds {
		switch character := byte(index); {
		case character == '0':
		case isDigit(character):
			kinds[index] = kindSignificant
		case character == '-' || decodeHexDigit(character) >= 0:
			kinds[index] = kindHex
		default:
			kinds[index] = kindOther
		}
	}
	return kinds
}()

// isPlaceholder reports whether value stands for many people or for none.
func isPlaceholder(value []byte) bool {
	hasSignificantDigit := false
	for offset, character := range value {
		if character == '*' && getByte(value, offset+1) == '*' {
			return true // The value is masked, as in r-10***50.
		}
		hasSignificantDigit = hasSignificantDigit || character-'1' < 9
	}
	switch {
	case hasSignificantDigit:
		return string(value) == "-1"
	case len(bytes.Trim(value, "0:.-")) == 0, len(value) >= 3 && len(bytes.Trim(value, "xX")) == 0:
		return true
	}
	var buffer [len("unauthenticated user")]byte
	if word := bytes.TrimFunc(value, isPunctuation); len(word) <= len(buffer) {
		for offset, character := range word {
			buffer[offset] = toLower(character)
		}
		if placeholderWords[string(buffer[:len(word)])] {
			return true
		}
	}
	first, _ := utf8.DecodeRune(value)
	return isPunctuation(first) && symbolicPlaceholderPattern.Match(value)
}

// mayStandForAnyone reports whether value may be an ID, but more often is a service account, a visitor, a partly masked ID, a
// negative code, a status or a formatting error of Go.
func mayStandForAnyone(value []byte) bool {
	wordEnd := 0
	for isLetter(getByte(value, wordEnd)) {
		wordEnd++
	}
	switch {
	case wordEnd == len(value) && serviceAccounts.contains(value), visitorPrefixes.contains(value[:wordEnd]):
		return true
	case value[0] == '-':
		return isIndex(value[1:])
	}
	return hasPrefixAt(value, 0, "%!") || bytes.Contains(value, []byte("xxxx")) || startsWithStatus(value) || isServicePrincipal(value)
}

func isPunctuation(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsNumber(character)
}

// isQualifiedName reports whether value has the form of a variable or a column, such as req.params.userId.
func isQualifiedName(value []byte) bool {
	for offset, character := range value {
		if !hasClass(value, offset, classWord) && character != '.' && character != '$' {
			return false
		}
	}
	return !isDigit(value[0])
}

// isNumberedName reports whether name is a variable, a column or a type with a short number, such as arg0, address_line1 or int64.
func isNumberedName(name []byte) bool {
	stem := bytes.TrimRight(name, "0123456789")
	number := name[len(stem):]
	if !isIndex(number) || !isLetter(getByte(stem, len(stem)-1)) || bytes.ContainsAny(stem, "0123456789") {
		return false
	}
	return len(number) == 1 && (variableStems.contains(stem) || bytes.IndexByte(stem, '_') > 0) || isScalarType(stem) && (len(stem) > 1 || typeWidths.contains(number))
}

// mayBeFieldName reports whether value is a word with one digit or a bit width, or several words with
// a short number, such as line1, base64 and phone_e164, other than user7.
func mayBeFieldName(value []byte) bool {
	const minStemLength = 3
	stem := bytes.TrimRight(value, "0123456789")
	number := value[len(stem):]
	return isIndex(number) && len(stem) >= minStemLength && isLetter(stem[len(stem)-1]) && isQualifiedName(stem) &&
		!bytes.ContainsAny(stem, "0123456789") && !personNouns.containsLastWord(stem) && !isGeneratedID(value) &&
		(len(number) == 1 || typeWidths.contains(number) || wordSet{"256", "512"}.contains(number) || len(splitWords(string(stem))) > 1)
}

// isGeneratedID reports whether value has both letter cases, and changes between those and digits more often than words do.
func isGeneratedID(value []byte) bool {
	const minChangePercent = 45
	changeCount := 0
	for offset := 1; offset < len(value); offset++ {
		if first, second := value[offset-1], value[offset]; isAlphanumeric(first) && isAlphanumeric(second) && (isUpper(first) != isUpper(second) || isDigit(first) != isDigit(second)) {
			changeCount++
		}
	}
	return 100*changeCount >= minChangePercent*len(value) && slices.ContainsFunc(value, isUpper) && slices.ContainsFunc(value, isLower)
}

// isAddressOrQuantity reports whether value is a pointer, the default text of a Java object, or a short number with a word, such as 30s or 2fa.
func isAddressOrQuantity(value []byte) bool {
	const maxPointerBytes = len("0x") + 16
	if class, hash, isFound := bytes.Cut(value, []byte("@")); isFound {
		return isUpper(getByte(class, bytes.LastIndexByte(class, '.')+1)) && decodeHex(hash, len(hash)) != -1
	}
	end := skipDigits(value, 0)
	if unit := bytes.TrimLeft(value, "0123456789."); end > 0 && len(unit) > 1 && durationUnits.contains(unit) {
		return true
	}
	return hasPrefixAt(value, 0, "0x") && len(value) <= maxPointerBytes || isIndex(value[:end]) && end < len(value) && len(value) < minTokenLength && !bytes.ContainsAny(value[end:], "0123456789")
}

// isCompoundName reports whether value is a name with a short number before its last word, such as h3_cell and x-b3-traceid.
func isCompoundName(value []byte) bool {
	const letters, minWordLength = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", 3
	if !isLetter(value[0]) || !isLetter(value[len(value)-1]) {
		return false
	}
	stem := bytes.TrimRight(value, letters)
	separator := getByte(stem, len(stem)-1)
	return len(value)-len(stem) >= minWordLength && (separator == '_' || separator == '-') && isIndex(bytes.Trim(stem, letters+"_-"))
}

// describesField reports whether value is one of fieldDescriptions, ends in one, or is an error message.
func describesField(value []byte) bool {
	lastWordStart := bytes.LastIndexByte(value, ' ') + 1
	return fieldDescriptions.contains(value[lastWordStart:]) || lastWordStart > 0 && isSentence(value) && slices.ContainsFunc(bytes.Fields(value[:min(len(value), MaxPatternBytes)]), messageWords.contains)
}

// isSentence reports whether a word after a space of value is in lower case, unlike those of a person's name.
func isSentence(value []byte) bool {
	for offset, character := range value {
		if character == ' ' && isLower(getByte(value, offset+1)) {
			return true
		}
	}
	return false
}

// limitRank returns valueRank, or the best rank that the class of value allows if that is worse.
func limitRank(valueRank rank, value []byte, syntax ValueSyntax) rank {
	if valueRank >= rankRecordOnly {
		return valueRank
	}
	return max(valueRank, [...]rank{ClassNone: rankRecordOnly, ClassUncertain: rankUncounted, ClassCertain: rankAttribute}[ClassifyValue(value, syntax)])
}
