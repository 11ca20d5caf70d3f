package segment

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
)

// nestedKeyFilter is a Bloom filter of the keys in Row.Body and Row.Rest. A key has one bit in each word.
type nestedKeyFilter [6]uint64

var fullNestedKeyFilter = nestedKeyFilter(slices.Repeat([]uint64{math.MaxUint64}, len(nestedKeyFilter{})))

func (f *nestedKeyFilter) addKeyValue(keyValue []byte) {
	key, _ := record.SplitKeyValue(keyValue)
	hash := xxh3.Hash(key)
	for index := range f {
		f[index] |= 1 << (hash >> (6 * index) & 63)
	}
}

func (f *nestedKeyFilter) canContain(hash uint64) bool {
	for index, word := range f {
		if word>>(hash>>(6*index)&63)&1 == 0 {
			return false
		}
	}
	return true
}

// nestedKeySet is Selection.NestedKeys in the forms that a page is tested against.
type nestedKeySet struct {
	hashes        []uint64
	attributeKeys keySet
	scope         symbolFilter
}

func (s *nestedKeySet) setKeys(signal record.Signal, keys []string) {
	for _, key := range keys {
		s.hashes = append(s.hashes, xxh3.HashString(key))
	}
	s.attributeKeys, s.scope.column = newKeySet(keys...), symbolScope
	s.scope.match = func(scope []byte) (isFound bool) {
		record.ForEachKeyValue(signal.Envelope().ScopeGroup, scope, func(keyValue []byte) {
			key, _ := record.SplitKeyValue(keyValue)
			isFound = isFound || slices.Contains(keys, string(key))
		})
		return isFound
	}
}

// canHaveNestedKey reports whether the scope, body or rest of one of buffer.selected can have one of
// Selection.NestedKeys, or whether that is empty.
func (s *Scan) canHaveNestedKey(buffer *PageBuffer) (bool, error) {
	p := &buffer.page
	if len(s.nested.hashes) == 0 || len(p.rows) == 0 || p.entry.isVersion1 || slices.ContainsFunc(s.nested.hashes, (*nestedKeyFilter)(&p.entry.filter).canContain) {
		return true, nil
	}
	if err := s.file.decodeRows(p, ColumnScope, buffer.selected); err != nil {
		return false, err
	}
	buffer.fallbackRows = s.nested.scope.retainRows(p, append(buffer.fallbackRows[:0], buffer.selected...))
	return len(buffer.fallbackRows) > 0, nil
}
