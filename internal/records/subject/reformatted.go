package subject

import "strings"

// This file recognizes an ID that a database or a formatter has written in another form.

const digitsPerGroup = 3

// groupSeparators are those of the usual locales. A plain space also separates fields, so it is none.
var groupSeparators = [...]string{",", ".", "\u00a0", "\u202f", "’", "'"}

// skipGroupedNumber returns the offset after the number with group separators at start, such as 48,213,007, or start.
// mayBeList is set if commas may as well separate two numbers, or with allowsLongList any number of them.
func skipGroupedNumber(text []byte, start int, allowsLongList bool) (end int, mayBeList bool) {
	if end = skipDigits(text, start); end == start || end-start > digitsPerGroup || text[start] == '0' || hasClass(text, end, classWord|classSpace) {
		return start, false
	}
	for _, separator := range groupSeparators {
		groupCount, hasLeadingZero := 1, false
		for hasPrefixAt(text, end, separator) && isDigit(getByte(text, end+len(separator))) {
			groupStart := end + len(separator)
			if end = skipDigits(text, groupStart); end-groupStart != digitsPerGroup || hasClass(text, end, classWord) {
				return start, false
			}
			groupCount, hasLeadingZero = groupCount+1, hasLeadingZero || text[groupStart] == '0'
		}
		if groupCount > 1 && strings.IndexByte(".,-", getByte(text, end)) >= 0 && isDigit(getByte(text, end+1)) {
			return start, false
		} else if groupCount > 1 {
			return end, separator == "," && !hasLeadingZero && (groupCount == 2 || allowsLongList)
		}
	}
	return start, false
}

// removeGroupSeparators returns the digits of number in new memory.
func removeGroupSeparators(number []byte) (digits []byte) {
	for _, character := range number {
		if isDigit(character) {
			digits = append(digits, character)
		}
	}
	return digits
}

// restoreUUID returns the UUID whose 32 hexadecimal digits are value, or nil. It must have
// a version and the variant of RFC 9562, which excludes seven of eight trace IDs and hashes.
func restoreUUID(value []byte) []byte {
	const digitCount, versionIndex, variantIndex = 32, 12, 16
	if len(value) == len("0x")+digitCount && hasPrefixAt(value, 0, "0x") {
		value = value[len("0x"):]
	}
	if len(value) != digitCount || value[versionIndex]-'1' >= 8 || strings.IndexByte("89abAB", value[variantIndex]) < 0 {
		return nil
	}
	uuid := make([]byte, 0, uuidBytes)
	for index, character := range value {
		if index == 8 || index == 12 || index == 16 || index == 20 {
			uuid = append(uuid, '-')
		}
		uuid = append(uuid, toLower(character))
	}
	if !isUUID(uuid) {
		return nil
	}
	return uuid
}
