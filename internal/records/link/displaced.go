package link

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// SplitDisplaced returns the owner lists of further link rows for subjects, which a Shared marker has replaced.
// The erasure of such a subject finds the trace by them. It reorders subjects, which may have repetitions.
func SplitDisplaced(subjects []record.Owner) [][]record.Owner {
	slices.SortFunc(subjects, func(first, second record.Owner) int {
		return cmp.Or(cmp.Compare(first.Key, second.Key), bytes.Compare(first.Digest[:], second.Digest[:]))
	})
	return slices.Collect(slices.Chunk(slices.Compact(subjects), MaxValueCount))
}
