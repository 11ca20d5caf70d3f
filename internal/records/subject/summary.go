package subject

// textSummary is the result of one pass over a text. Each field but digitCount is 0 if the text has no such byte.
// The assembly knows the offsets.
type textSummary struct {
	// candidates are those of the prefilter.
	candidates uint32
	// triggers are "@" and the bytes that can start an escape.
	triggers uint32
	// lowerLetters are a to z.
	lowerLetters uint32
	// others are all bytes but a to z, digits, "-" and "_".
	others     uint32
	digitCount uint32
}

// The sets of bytes that a textSummary reports.
const (
	summaryTrigger = iota
	summaryLowerLetter
	summaryPlain
	summaryDigit
	summarySetCount
)

// summarySetsByByte has bit N set for a byte in set N.
var summarySetsByByte = func() (sets [256]uint8) {
	for character, windowSets := range setsByByte {
		switch {
		case windowSets&(1<<setAt|1<<setEscape) != 0:
			sets[character] = 1 << summaryTrigger
		case windowSets == 1<<setDigit:
			sets[character] = 1<<summaryPlain | 1<<summaryDigit
		case windowSets == 1<<setDash:
			sets[character] = 1 << summaryPlain
		case windowSets == 1<<setLetter && !isUpper(byte(character)):
			sets[character] = 1<<summaryPlain | 1<<summaryLowerLetter
		}
	}
	return sets
}()

// summarizePortable is summarize without vector instructions.
func (f *prefilter) summarizePortable(summary *textSummary, text []byte) {
	*summary = textSummary{candidates: uint32(len(text) - f.findCandidatePortable(text, 0))}
	for _, character := range text {
		sets := uint32(summarySetsByByte[character])
		summary.triggers |= sets & (1 << summaryTrigger)
		summary.lowerLetters |= sets & (1 << summaryLowerLetter)
		summary.others |= ^sets & (1 << summaryPlain)
		summary.digitCount += sets >> summaryDigit
	}
}

// isInert reports whether the text can hold no subject.
func (t *textSummary) isInert() bool {
	return t.candidates|t.triggers|t.digitCount/minTokenDigitCount == 0
}

// isNormalizedID reports whether text, of which t is the summary, is normalized and can hold no subject but itself.
func (t *textSummary) isNormalizedID(text []byte) bool {
	return t.candidates|t.others == 0 && len(text) > 0 && len(text) < windowBytes && isAlphanumeric(text[0]) && isAlphanumeric(text[len(text)-1])
}

// isToken reports whether text, of which t is the summary, is a normalized ID that is distinctive.
func (t *textSummary) isToken(text []byte) bool {
	return t.isNormalizedID(text) && t.lowerLetters != 0 && t.digitCount >= minTokenDigitCount && len(text) >= minTokenLength
}
