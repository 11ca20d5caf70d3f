package segment

import "bytes"

// containsText is bytes.Contains, which stops at each occurrence of the first byte of pattern.
func containsText(text, pattern []byte) bool {
	// Beyond maxCandidateCount, bytes.Contains keeps the time linear.
	const maxCandidateCount, stepBytes = 64, 32
	for count := 0; hasVectors && count < maxCandidateCount && len(pattern) > 1 && len(text) >= len(pattern)+stepBytes; count++ {
		if text = text[skipVectorMismatches(text, pattern):]; bytes.HasPrefix(text, pattern) {
			return true
		}
		text = text[1:]
	}
	return bytes.Contains(text, pattern)
}
