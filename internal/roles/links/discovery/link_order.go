package discovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/stores/tombstone"
)

// groupLinks returns links in the order of Findings.Links. Those of one erasure and owner keep their order.
// There are far fewer of those than links, so it sorts only them.
func groupLinks(links []tombstone.Link) []tombstone.Link {
	// nextIndexes has the size of each group at first.
	nextIndexes, groups := map[owner]*int{}, make([]*int, len(links))
	for index := range links {
		key := owner{links[index].Owner, links[index].Erasure}
		if groups[index] = nextIndexes[key]; groups[index] == nil {
			groups[index] = new(int)
			nextIndexes[key] = groups[index]
		}
		*groups[index]++
	}
	start := 0
	for _, key := range slices.SortedFunc(maps.Keys(nextIndexes), func(first, second owner) int {
		if first.erasure != second.erasure {
			return cmp.Compare(first.erasure, second.erasure)
		}
		return cmp.Or(cmp.Compare(first.Key, second.Key), bytes.Compare(first.Digest[:], second.Digest[:]))
	}) {
		next := nextIndexes[key]
		*next, start = start, start+*next
	}
	grouped := make([]tombstone.Link, len(links))
	for index, next := range groups {
		grouped[*next] = links[index]
		*next++
	}
	return grouped
}
