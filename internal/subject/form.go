package subject

import "bytes"

// Form describes a distinctive value without any of its characters: its length in the
// low 16 bits, then a bit for each of its first bytes that is no letter or digit.
// All email addresses have the form 1.
type Form uint64

func computeForm(token []byte) Form {
	const maxDescribedBytes = 36
	if bytes.IndexByte(token, '@') >= 0 {
		return 1
	}
	var w window
	w.classify(token)
	return Form((w[setDash]|w[setJoiner])&(1<<maxDescribedBytes-1)<<16) | Form(len(token))
}

// FindForm returns the form of value if that is distinctive.
func FindForm(value string) (form Form, isFound bool) {
	normalized := normalizeValue([]byte(value), new([]byte))
	if !isDistinctive(normalized, new([]span)) {
		return 0, false
	}
	return computeForm(normalized), true
}
