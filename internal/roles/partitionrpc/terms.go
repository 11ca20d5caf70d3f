package partitionrpc

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// A Terms keeps minTermCount elements, and up to maxTermCount that storage or a log replica has not passed.
	minTermCount = 16
	maxTermCount = 256
)

// Term is the committed entries of one leader, from the offset Start.
type Term = cluster.LogTerm

// Terms lists the recent terms of a log in order. It is replaced, never modified.
type Terms []Term

// AddEntry returns t after the entry at offset, which has the Raft term number. Every replica holds the offsets through durable.
func (t Terms) AddEntry(number uint64, offset, durable logpos.Offset) Terms {
	if len(t) > 0 && t[len(t)-1].Number == number {
		return t
	}
	for len(t) >= maxTermCount || len(t) >= minTermCount && t[1].Start <= durable {
		t = t[1:]
	}
	return append(slices.Clip(t), Term{Number: number, Start: offset})
}

// SetLastTag returns t, which must not be empty, with tag in its last term.
func (t Terms) SetLastTag(tag uint64) Terms {
	t = slices.Clone(t)
	t[len(t)-1].Tag = tag
	return t
}

// FindTerm returns the term of offset, or the zero value if t starts later.
func (t Terms) FindTerm(offset logpos.Offset) Term {
	for _, term := range slices.Backward(t) {
		if term.Start <= offset {
			return term
		}
	}
	return Term{}
}

func (t Terms) getEnd(index int) logpos.Offset {
	if index+1 < len(t) {
		return t[index+1].Start - 1
	}
	return math.MaxUint64
}

// FindCommonOffset returns the offset through which two logs with t and other are equal, as far
// as both reach. isKnown is false if they share no tag.
func (t Terms) FindCommonOffset(other Terms) (offset logpos.Offset, isKnown bool) {
	for index, term := range slices.Backward(t) {
		if otherIndex := slices.IndexFunc(other, func(candidate Term) bool { return candidate.Tag == term.Tag }); otherIndex >= 0 && term.Tag != 0 {
			return min(t.getEnd(index), other.getEnd(otherIndex)), true
		}
	}
	return 0, false
}
