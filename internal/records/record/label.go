package record

import "unicode/utf8"

// AppendLabelName appends the label form of key: each character other than an
// ASCII letter or digit becomes an underscore.
func AppendLabelName(dst, key []byte) []byte {
	for _, character := range key {
		if utf8.RuneStart(character) {
			dst = append(dst, toLabelCharacter(character))
		}
	}
	return dst
}

func toLabelCharacter(character byte) byte {
	if lower := character | 0x20; (lower >= 'a' && lower <= 'z') || (character >= '0' && character <= '9') {
		return character
	}
	return '_'
}

// HasLabelName reports whether label is the label form of key.
func HasLabelName(key []byte, label string) bool {
	remainder, hasPrefix := CutLabelPrefix(label, key)
	return hasPrefix && remainder == ""
}

// CutLabelPrefix is strings.CutPrefix with the label form of key as the prefix.
func CutLabelPrefix(label string, key []byte) (remainder string, hasPrefix bool) {
	for _, character := range key {
		if !utf8.RuneStart(character) {
			continue
		}
		if label == "" || toLabelCharacter(character) != label[0] {
			return "", false
		}
		label = label[1:]
	}
	return label, true
}
