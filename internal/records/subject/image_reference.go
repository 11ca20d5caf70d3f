package subject

import (
	"bytes"
	"slices"
	"time"
)

// This file recognizes references to container images, such as ghcr.io/torvik/user:sha-3f9a71c.

// endsInImageName reports whether text ends in a relative path of several elements, unlike a URL or a route.
func endsInImageName(text []byte) bool {
	start := len(text)
	for start > 0 && (isKeyByte(text[start-1]) || text[start-1] == '/' || text[start-1] == ':') {
		start--
	}
	return bytes.IndexByte(text[start:], '/') > 0 && !bytes.Contains(text[start:], []byte(":/"))
}

// isImageTag reports whether value starts with a date as YYYYMMDD or YYYY-MM-DD, or ends in a short or a full Git hash.
func isImageTag(value []byte) bool {
	// The last group of a UUID has 12 digits.
	const minShortHashLength, maxShortHashLength, fullHashLength = 7, 11, 40
	if hash := value[bytes.LastIndexByte(value, '-')+1:]; (len(hash) >= minShortHashLength && len(hash) <= maxShortHashLength || len(hash) == fullHashLength) &&
		len(bytes.Trim(hash, "0123456789abcdef")) == 0 && slices.ContainsFunc(hash, isLetter) || hasPrefixAt(value, 0, "sha-") {
		return true
	}
	return hasPrefixAt(value, 0, "20") && slices.ContainsFunc([]string{"20060102", "20060102150405", time.DateOnly}, func(layout string) bool {
		if len(value) < len(layout) || isAlphanumeric(getByte(value, len(layout))) {
			return false
		}
		_, err := time.Parse(layout, string(value[:len(layout)]))
		return err == nil
	})
}
