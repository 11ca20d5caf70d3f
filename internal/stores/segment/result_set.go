package segment

import "sync/atomic"

// resultSet caches the result of a test for each index, in two bits. It is safe for concurrent use.
type resultSet []atomic.Uint32

// The bits of a result.
const (
	resultKnown = 1 << iota
	resultMatch
)

func newResultSet(count int) resultSet { return make(resultSet, (count+15)/16) }

func (s resultSet) get(index uint32) uint32 {
	return s[index/16].Load() >> (index % 16 * 2) & (resultKnown | resultMatch)
}

// set stores and returns the result for isMatch. It never clears resultMatch.
func (s resultSet) set(index uint32, isMatch bool) (result uint32) {
	if result = resultKnown; isMatch {
		result |= resultMatch
	}
	s[index/16].Or(result << (index % 16 * 2))
	return result
}
