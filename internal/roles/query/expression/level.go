package expression

import (
	"slices"
	"strings"
	"unicode"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	// levelColumns are the columns that GetLevel reads.
	levelColumns = segment.ColumnKind | segment.ColumnRest | segment.ColumnAttributes | segment.ColumnResource | segment.ColumnBody
	// maxLevelNameBytes is the length of the longest key of levelsByName.
	maxLevelNameBytes = len("informational")
)

// LevelNames has the results of GetLevel. Those from index 1 to 6 are the ranges of four severity numbers.
var LevelNames = []string{"unknown", "trace", "debug", "info", "warn", "error", "fatal", "critical"}

// levelsByName maps the lower-case level names of common loggers to one of levelNames.
var levelsByName = func() map[string]string {
	levels := map[string]string{}
	for _, names := range []string{
		"trace trc finest finer verbose", "debug dbg fine", "info inf information informational notice", "warn wrn warning",
		"error err severe", "critical crit", "fatal ftl panic alert emerg emergency",
	} {
		level, _, _ := strings.Cut(names, " ")
		for name := range strings.FieldsSeq(names) {
			levels[name] = level
		}
	}
	return levels
}()

// levelKeys are the keys, in any letter case, of an attribute or a field of a line that states the level.
var levelKeys = strings.Fields("detected_level level lvl severity severity_text log.level log_level loglevel levelname")

// GetLevel returns the level of the log record row, which is one of levelNames. The first source that has one decides:
// the severity number, the severity text, an attribute, a resource attribute, a field of the body, and a word of the body.
func GetLevel(row *record.Row) string {
	if row.Kind >= 1 && row.Kind <= 24 {
		// OpenTelemetry has no range of its own for critical.
		level := LevelNames[1+(row.Kind-1)/4]
		if (level == "error" || level == "fatal") && parseLevel(string(GetSeverityText(row))) == "critical" {
			return "critical"
		}
		return level
	}
	if level := parseLevel(string(GetSeverityText(row))); level != "" {
		return level
	}
	for _, attributes := range [][]byte{row.Attributes, record.ResourceAttributes(row.Resource)} {
		if level := findAttributeLevel(attributes); level != "" {
			return level
		}
	}
	line := string(AppendText(nil, record.ParseValue(row.Body)))
	if level := findFieldLevel(line); level != "" {
		return level
	}
	return findLevelWord(line)
}

// parseLevel returns the level that text names, as "ERROR2" and "Warning" do, or "".
func parseLevel(text string) string {
	if text = strings.TrimRight(strings.TrimSpace(text), "234"); len(text) > maxLevelNameBytes {
		return ""
	}
	return levelsByName[strings.ToLower(text)]
}

func isLevelKey(key string) bool {
	return slices.ContainsFunc(levelKeys, func(levelKey string) bool { return strings.EqualFold(key, levelKey) })
}

func findAttributeLevel(keyValueList []byte) (level string) {
	record.ForEachAttribute(keyValueList, func(key []byte, value record.Value) bool {
		if value.Kind == record.StringValue && isLevelKey(string(key)) {
			level = parseLevel(string(value.Bytes()))
		}
		return level == ""
	})
	return level
}

// findFieldLevel returns the level in a field of line, which is JSON or logfmt, or "". A field whose name only
// ends in one of levelKeys, such as a nested one, counts if there is no other.
func findFieldLevel(line string) (level string) {
	visit := func(name []byte, value string) bool {
		candidate := parseLevel(value)
		if candidate == "" {
			return true
		}
		key := string(name)
		isExact := isLevelKey(key)
		if isExact || level == "" && isLevelKey(key[strings.LastIndexByte(key, '_')+1:]) {
			level = candidate
		}
		return !isExact
	}
	if !ForEachJSONField(line, visit) && level == "" {
		ForEachLogfmtField(line, visit)
	}
	return level
}

// findLevelWord returns the level of the first word of line that is marked as one, by upper case or by brackets. Without such
// a word it returns that of the first common level name, or "unknown". A key, as in error=nil, and a part of a path are no words.
func findLevelWord(line string) string {
	isWordCharacter := func(character rune) bool {
		return unicode.IsLetter(character) || unicode.IsDigit(character) || character == '_' || character == '/'
	}
	unmarkedLevel := "unknown"
	for rest := line; rest != ""; {
		word := strings.TrimLeftFunc(rest, func(character rune) bool { return !isWordCharacter(character) })
		rest = strings.TrimLeftFunc(word, isWordCharacter)
		// The end of an ANSI color code, such as "31m", can precede the word.
		word = word[:len(word)-len(rest)]
		if unprefixed := strings.TrimLeft(word, "0123456789"); unprefixed != word && strings.HasPrefix(unprefixed, "m") {
			word = unprefixed[1:]
		}
		level := parseLevel(word)
		switch {
		case level == "" || strings.HasPrefix(rest, "=") || strings.HasPrefix(rest, `":`):
		case word == strings.ToUpper(word) || strings.HasPrefix(rest, "]"):
			return level
		case unmarkedLevel == "unknown" && level != "trace" && (strings.EqualFold(word, level) || strings.EqualFold(word, "warning") || strings.HasPrefix(rest, ":")):
			unmarkedLevel = level
		}
	}
	return unmarkedLevel
}
