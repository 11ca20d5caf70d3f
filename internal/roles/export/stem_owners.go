package export

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A row of appendStemOwners has the stems of its affixed IDs as owners, and the link.Bound of each owner that those stand for.

func isBound(owner record.Owner) bool { return link.GetKind(owner) == link.Bound }

// removeUnlinkedStems removes from the owners of rows each erased stem whose erasure has no subject with one of the
// bounds of its key. A shorter list is in new memory. Two subjects with one bound can remove a row, but never keep it.
func removeUnlinkedStems(view *tombstone.View, rows []record.Row) (isChanged bool, err error) {
	var subjectsByErasure map[logpos.Sequence][]record.SubjectDigest
	for rowIndex := range rows {
		row := &rows[rowIndex]
		if !slices.ContainsFunc(row.Owners, isBound) {
			continue
		}
		for index, stem := range slices.Backward(row.Owners) {
			erasure, isErased, err := view.Lookup(stem.Digest)
			if err != nil {
				return false, err
			}
			if !isErased || !slices.ContainsFunc(row.Owners, func(other record.Owner) bool { return other.Key == stem.Key && isBound(other) }) {
				continue
			}
			hasBound := func(digest record.SubjectDigest) bool {
				return slices.Contains(row.Owners, link.NewBound(stem.Key, digest))
			}
			if hasBound(stem.Digest) {
				continue
			}
			if subjectsByErasure == nil {
				subjectsByErasure = map[logpos.Sequence][]record.SubjectDigest{}
			}
			if subjectsByErasure[erasure] == nil {
				addSubject := func(digest record.SubjectDigest) {
					subjectsByErasure[erasure] = append(subjectsByErasure[erasure], digest)
				}
				if err := view.Truncate(erasure).ForEachAfter(erasure-1, addSubject); err != nil {
					return false, err
				}
			}
			if !slices.ContainsFunc(subjectsByErasure[erasure], hasBound) {
				row.Owners, isChanged = slices.Concat(row.Owners[:index], row.Owners[index+1:]), true
			}
		}
	}
	return isChanged, nil
}
