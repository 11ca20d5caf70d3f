package scan

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// nestedKeySet is Selection.NestedKeys in the forms that a page is tested against.
type nestedKeySet struct {
	hashes        []uint64
	attributeKeys page.KeySet
	scope         symbolFilter
}

func (s *nestedKeySet) setKeys(signal record.Signal, keys []string) {
	for _, key := range keys {
		s.hashes = append(s.hashes, xxh3.HashString(key))
	}
	s.attributeKeys, s.scope.column = page.NewKeySet(keys...), page.SymbolScope
	s.scope.match = func(scope []byte) (isFound bool) {
		record.ForEachKeyValue(signal.Envelope().ScopeGroup, scope, func(keyValue []byte) {
			key, _ := record.SplitKeyValue(keyValue)
			isFound = isFound || slices.Contains(keys, string(key))
		})
		return isFound
	}
}

// canBeInRecords reports whether a body or a rest of the page with entry can have one of the keys.
func (s *nestedKeySet) canBeInRecords(entry *page.Entry) bool {
	return entry.IsVersion1 || slices.ContainsFunc(s.hashes, (*page.NestedKeyFilter)(&entry.Filter).CanContain)
}

// canHaveNestedKey reports whether the scope, body or rest of one of buffer.selected can have one of
// Selection.NestedKeys, or whether that is empty.
func (s *Scan) canHaveNestedKey(buffer *PageBuffer) (bool, error) {
	p := &buffer.Page
	if len(s.nested.hashes) == 0 || len(p.Rows) == 0 || s.nested.canBeInRecords(&p.Entry) {
		return true, nil
	}
	var err error
	buffer.fallbackRows, err = s.retainBySymbol(p, &s.nested.scope, append(buffer.fallbackRows[:0], buffer.selected...))
	return len(buffer.fallbackRows) > 0, err
}
