package subject

import "golang.org/x/sys/cpu"

// findCandidate returns an offset from offset to len(text), such that no pattern
// starts between the two.
func (f *prefilter) findCandidate(text []byte, offset int) int {
	if cpu.X86.HasAVX2 {
		return findCandidateAVX2(f, text, offset)
	}
	return f.findCandidatePortable(text, offset)
}

// findCandidateAVX2 may read past the end of text, but not into another memory
// page: it returns the offset at which it would have to.
//
//go:noescape
func findCandidateAVX2(f *prefilter, text []byte, offset int) int
