package tombstone

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// maxUnindexedLinkCount is the most link tombstones of one trace that a check visits in turn.
const maxUnindexedLinkCount = 32

// linkIndex holds ascending indexes into the link tombstones of one trace. A shared trace has one for each
// erased subject, of which a row needs only those of its own owners and any one of each key.
type linkIndex struct {
	unshared      []int
	sharedByOwner map[record.Owner][]int
	sharedByKey   map[record.KeyID][]int
	// releasesByProtection has those with InvalidatesOwner, by their Protection.
	releasesByProtection map[link.Protection][]int
}

func newLinkIndex(links []Link) *linkIndex {
	x := &linkIndex{sharedByOwner: make(map[record.Owner][]int, len(links)), sharedByKey: map[record.KeyID][]int{}}
	x.releasesByProtection = map[link.Protection][]int{}
	for index := range links {
		if protection := links[index].Protection; links[index].InvalidatesOwner && protection != 0 {
			x.releasesByProtection[protection] = append(x.releasesByProtection[protection], index)
		}
		if owner := links[index].Owner; links[index].IsShared {
			x.sharedByOwner[owner], x.sharedByKey[owner.Key] = append(x.sharedByOwner[owner], index), append(x.sharedByKey[owner.Key], index)
		} else {
			x.unshared = append(x.unshared, index)
		}
	}
	return x
}

// selectLinks returns, of links[start:end], the tombstones that are not shared, those of owners,
// the last of each key, and the first release of each link.Protection.
func (x *linkIndex) selectLinks(links []Link, start, end int, owners []record.Owner) []Link {
	sliceVisible := func(indexes []int) []int {
		first, _ := slices.BinarySearch(indexes, start)
		count, _ := slices.BinarySearch(indexes[first:], end)
		return indexes[first : first+count]
	}
	indexes := slices.Clone(sliceVisible(x.unshared))
	for _, owner := range owners {
		indexes = append(indexes, sliceVisible(x.sharedByOwner[owner])...)
	}
	for _, ofKey := range x.sharedByKey {
		if visible := sliceVisible(ofKey); len(visible) > 0 {
			indexes = append(indexes, visible[len(visible)-1])
		}
	}
	for _, releases := range x.releasesByProtection {
		if visible := sliceVisible(releases); len(visible) > 0 {
			indexes = append(indexes, visible[0])
		}
	}
	slices.Sort(indexes)
	selected := make([]Link, 0, len(indexes))
	for _, index := range slices.Compact(indexes) {
		selected = append(selected, links[index])
	}
	return selected
}
