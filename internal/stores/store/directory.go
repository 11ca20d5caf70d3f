package store

import (
	"fmt"
	"strings"

	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	stateFileName        = "state"
	redoFileName         = "redo"
	verificationFileName = "verification"
	// distrustNameFormat names an empty file. The segments through its number may be partly patched.
	distrustNameFormat = "distrust-%d"
	// obsoleteGapPrefix starts the names of empty files that earlier releases wrote.
	obsoleteGapPrefix = "gap-"
	// segmentNameFormat holds After, Through and the SegmentID. The name of a shard and chainSeparator precede it.
	segmentNameFormat = "%020d-%020d-%010d" + segment.FileSuffix
	chainSeparator    = "_"

	stateMagic        = "TLSS"
	redoMagic         = "TLSR"
	verificationMagic = "TLSV"
)

// segmentName is the content of the file name of a segment.
type segmentName struct {
	chain   string
	offsets Range
	id      SegmentID
}

func (n segmentName) String() string {
	name := fmt.Sprintf(segmentNameFormat, n.offsets.After, n.offsets.Through, n.id)
	if n.chain == "" {
		return name
	}
	return n.chain + chainSeparator + name
}

func parseSegmentName(name string) (parsed segmentName, isSegment bool) {
	numbers := name
	if chain, rest, hasChain := strings.Cut(name, chainSeparator); hasChain {
		parsed.chain, numbers = chain, rest
	}
	_, err := fmt.Sscanf(numbers, segmentNameFormat, &parsed.offsets.After, &parsed.offsets.Through, &parsed.id)
	return parsed, err == nil && parsed.offsets.After < parsed.offsets.Through && name == parsed.String()
}

func (s *Set) getPath(e *entry) string {
	return s.directory.JoinPath(segmentName{e.chain.name, e.offsets, e.id}.String())
}
