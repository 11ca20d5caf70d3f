package encoding

import (
	"sync/atomic"
)

// ResultSet caches the result of a test for each index, in two bits. It is safe for concurrent use.
type ResultSet []atomic.Uint32

// The bits of a result.
const (
	ResultKnown = 1 << iota
	ResultMatch
)

// NewResultSet returns a set for the indexes below count, none of which has a result.
func NewResultSet(count int) ResultSet { return make(ResultSet, (count+15)/16) }

// Get returns the bits of the result for index, or 0 if it has none.
func (s ResultSet) Get(index uint32) uint32 {
	return s[index/16].Load() >> (index % 16 * 2) & (ResultKnown | ResultMatch)
}

// Set stores and returns the result for isMatch. It never clears ResultMatch.
func (s ResultSet) Set(index uint32, isMatch bool) (result uint32) {
	if result = ResultKnown; isMatch {
		result |= ResultMatch
	}
	s[index/16].Or(result << (index % 16 * 2))
	return result
}
