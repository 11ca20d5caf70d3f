package tombstone

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
)

// KeptTrace states that an erasure leaves records in a trace that names its subject, because that trace names too many people.
type KeptTrace struct {
	Erasure   logpos.Sequence `json:"erasure"`
	TraceHash uint64          `json:"trace_hash"`
}

// ListKeptTraces returns, once each, the traces that are shared or have a link.Protection for an
// erasure of links, unless another of its links removes all linked records of that trace.
func ListKeptTraces(links []Link) []KeptTrace {
	var kept []KeptTrace
	isKept := map[KeptTrace]bool{}
	for index := range links {
		current := &links[index]
		trace := KeptTrace{current.Erasure, current.Trace.Hash()}
		if (current.IsShared || current.Protection != 0) && !current.IsVetoed && !current.InvalidatesOwner && !current.IsSubjectLink() && !isKept[trace] {
			kept, isKept[trace] = append(kept, trace), true
		}
	}
	for index := 0; index < len(links) && len(kept) > 0; index++ {
		if current := &links[index]; !current.IsShared && current.Protection == 0 {
			delete(isKept, KeptTrace{current.Erasure, current.Trace.Hash()})
		}
	}
	return slices.DeleteFunc(kept, func(trace KeptTrace) bool { return !isKept[trace] })
}
