//go:build !amd64

package subject

// findCandidate returns an offset from offset to len(text), such that no pattern
// and no special byte starts between the two.
func (f *prefilter) findCandidate(text []byte, offset int) int {
	return f.findCandidatePortable(text, offset)
}
